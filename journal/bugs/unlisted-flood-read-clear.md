# A flood on its way to an unlisted address read clear

**Found by** an independent review of the changed limits and tests, run by a model.

**How it showed.** Full links raised no alarm, where 0.6.0 raised one.

**Cause.** [A fix](unprotected-traffic-flooded-links.md) excused unlisted addresses together with exempt ones. Only an exemption says that traffic is harmless.

**Fix.** Links excuse only exempt addresses.

**What did not work.** Excusing outbound traffic by its source was dropped on paper: a flood can forge that.

**Cost.** An outbound flood that fills links is an attack again, as in 0.6.0.

**Test.** `a_flood_that_fills_links_on_its_way_to_an_unlisted_address_is_an_attack` in `lab/rig/tests/rig/links.rs`. Three tests had pinned the clear, and now exempt those addresses.

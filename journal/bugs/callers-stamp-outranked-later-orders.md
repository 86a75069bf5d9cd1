# A caller's stamp let an older order win

**Found by** reading, and shown on real processes by an independent tester. One order with a stamp a day ahead was enough: in a later cut, a blackhole outranked its own release in every zone.

**Cause.** A zone took the hubs' header from any operator or provisioner, up to a century ahead. Hubs then counted on from that stamp, so stamps no longer followed the time.

**Fix.** A hub sends its own token beside each stamp. Without that, a zone takes no stamp that is over a second ahead. A hub refuses a key whose stamp is over a minute above any that it would give.

Refusing every stamp from the future, and ignoring those that are stored, was the first plan. But a zone whose clocks were once ahead has such ranks too, and a hub that ignored them could not release that zone's blackholes.

**Test.** `only_a_hub_stamps_a_change_ahead_of_the_time`.

**Left.** Wrong clocks can still put stamps ahead, and so can keys that are forged a minute at a time.

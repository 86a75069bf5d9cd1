# A silence of the routers hid a short flood on whole links many seconds later

**Found by** an independent test under faults, run by a model.

**How it showed** In one run a flood of 2 s with the usual mix was not recorded. Its record was not kept, and two reruns of its seed passed. A direct trial then lost every such flood that began 0.7 to 4 s after a silence of 3 s or more, on c7cb81b too.

**Cause** A link takes a silence for a stall, and is owed up to 4.5 s for it. Calm traffic paid that off in 9 s. Since [debts are held](backlog-that-stood.md), each sampled delivery that fell short by chance renewed the hold, which made it longer still. That fits a loss on the newer build alone, but is not proof that this was the run's cause.

**Fix** A stall is a shortfall of 16 samples, counted apart from the debt. Once the link has only kept up for 2.5 s after the last, it is owed nothing. A block that comes too fast extends that.

**What did not work** My first guess was that a victim's attack had explained the links. My first count of the shortfall skipped the deliveries that borrowed time, so chance alone kept renewing the hold.

A flood within those 2.5 s is still missed. A sender with no clock that stalls, keeps up and then drains sends the same datagrams as a flood. Datagram numbers could tell a loss from a stall; that was not built.

**Cost** None measured. No figure of `evaluate stalls` rose, and eight fell by one to three of 169.

**Test** `a_silence_excuses_no_flood_once_the_link_has_only_kept_up_for_a_while`, and `known_bug_a_short_flood_of_the_usual_mix_just_after_a_silence_is_missed`.

# A lag is a queue until another clock says otherwise

**Problem.** A router's uptime that loses 3 s gives the same datagrams, at the same times, as a queue that grows to 3 s. 0.7.0 forgave a lag that had stood level for 15 minutes, if few samples had seemed missing while it grew. One level queue in 60 passed that count, and then supported clear. Three rules of this kind had been tried before ([the last](bugs/slewed-router-was-late-for-hours.md)), and each traded hours of `late` for a false clear.

**Decision.** The guess is deleted: 147 lines. Such a router is `late`, and its region reads unknown if the quorum lacks it.

**What really tells the two apart** is a clock that did not take part. Nothing in the pattern of arrivals can, since a longer path can copy any pattern.

| evidence | used? |
|---|---|
| Our own crystal (`CLOCK_MONOTONIC_RAW`), when it is *our* clock that is slewed forward | **Yes, new.** This is the case that makes all routers late at once. It used to cost 15 minutes, and would now have cost nine hours for 3 s. It now costs nothing |
| IPFIX's wall clock agrees with ours again | Yes, as before |
| The lag falls, or the sender restarts | Yes, as before |
| Two crystals could have drifted that far apart: a second in three hours | Yes, as before. It is the bound by which every lag ends by itself |
| NetFlow's wall clock, beside its uptime | No. Those exports nearly all come from caches, which never support clear, and a clock that is ahead would newly hide a queue |
| The count of samples while the lag grew | No. A slew of 1.2 s at 150 samples a second is under three deviations, and a flood raises traffic just when queues grow |
| A lag with no jitter | No. A full queue, or a longer path, has none either |
| TCP timestamps in the sampled packets of long flows | No, on paper. They are true clocks, but the flood's sender can write them |
| A ping to the router | No. It does not pass the router's own queue of exports |

**Cost.** An sFlow router whose uptime is slewed back by 3 s is late for about six hours, where most were for 15 minutes. It takes a host whose time daemon slews by over a second, and faster than one part in 64. ntpd steps its clock in that case, which leaves the uptime alone. `relearn --force` ends it at once. In that time its samples are also dated 3 s early.

**Tests.** Two tests asked for the guess, and now ask for the opposite. One shows that the lag of 1.3 s ends by itself within 100 minutes.

## An end whose last exports are overtaken

If a flood's last 2 s of exports are held up for 6 s, and newer ones pass them, its end is dated 2 s early. That is a limit. When the calm has lasted long enough to end the attack, those exports have not come, and the datagrams so far are just those of a loss. Waiting for them would delay every end after a loss by the longest delay that we allow, which is two minutes. Dating the end at the start of the calm would date it late after every real loss. And a verdict that has been shown cannot change.

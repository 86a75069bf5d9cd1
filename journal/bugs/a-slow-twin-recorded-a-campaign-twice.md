# A slow twin had a campaign recorded twice

**Found by** an independent tester.

**How it showed** One collector of a pair shared its core with 20 busy loops during floods on 1,000 hosts. Its twin ended all of them in time. Seconds later most victims got a second attack, and the region went from clear back to attack.

**Cause** A heartbeat said that every active run had gone on until that moment. But a busy tracker's floods wait seconds for their next turn, and nothing had looked at them. So each run seemed to outlast the attack that the twin had ended.

**Fix** The tracker gives its outbox the time at which its next turn of a flood is due. No heartbeat speaks for a later time. Two more paths had the same mistake: a run that was sent again was dated by its batch, and an end counted as held up only from when it was found.

**Test** `however_late_its_turns_are_no_heartbeat_makes_a_flood_outlast_its_end`, and for the opposite case `its_new_flood_is_recorded_at_once_all_the_same`.

# Routes that a crash left unsaved waited for ever behind reminders

**Found by** an independent tester, on real processes. 0.8.0 has it too.

**How it showed.** The controller was killed once in a campaign, with its folder intact. Its webhook took 250 ms an event, and had 300 standing routes. 46 blackholes stayed there for all of the 240 s that were watched, with a hold of 2 s.

**Cause.** In a backlog, routes are sent up to a second before they are saved. After a crash, the ledger gives those back as strays: routes that an earlier run may have sent. Strays ranked last of all, and at that webhook a reminder was always due.

**Fix.** Strays get every second turn that no withdrawal or new route needs. Ranking them first was rejected: a long absence leaves thousands that never were sent, and a receiver may drop a route that it is not reminded of. Ranking them among the reminders by age gives them one turn in each round of those, which was 75 s here.

**Test.** `routes_that_a_crash_left_unsaved_are_withdrawn_although_a_reminder_is_always_due`.

**Still open.** A stray has no row and no place in the budget. After such a crash the webhook held 175 routes in a budget of 100, until their holds were over. Giving each stray a place would make new floods wait behind routes that were never sent.

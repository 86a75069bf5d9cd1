# Restarting a cell's senders together ended thin floods

**Found by.** An independent test, run by a model.

**How it showed.** Eight lone vantages restarted at once. Attacks ended, and began again 2 to 7.5 s later.

**Cause.** A sender tells of its progress at once, but forwards a key only when that has risen again. The judges took the time between for calm.

**Fix.** For its first window of 9.6 s, a sender marks its progress as one with unread records. A judge already lets such a witness vouch for an end only once it has shown the flood again.

**Second fix.** At three samples a second, a key need not rise within that window. So a judge now asks each witness's sender for the keys of its unheard and adopted floods. In the rig, 9 of 60 seeds had a wrong number of attacks before, and none after. The test is `restarted_senders_are_asked_for_the_floods_that_do_not_rise_again`.

**Cost.** The first fix [joined floods](restarted-sender-joined-floods.md) that lay up to 11 s apart.

**Test.** `lab/rig/tests/rig/hearing.rs`: `senders_that_restart_together_end_no_thin_flood`.

# What the last record of requests showed

**Found by** an independent check of clients' records against the promises, run by a model on `7f0c9ac`, and its checkers on `f6eb0d9`.

**How it showed.** No shown verdict was lost or changed, and no reader went backwards. These promises were broken, once each unless said:

| what | faults |
|---|---|
| A flood of 1 s has no attack. It repeats: 7 of 16 were lost, and 3 of 16 at `31c581a` | No quorum, a flood on that host about 2 s before, and a third afterwards through another cell. None is lost without the third, or with a quorum |
| An end came 8 to 15 s late, with the right date, four times | A deaf server. The others followed restarts of servers or a collector, and are known |
| An end on whole links was dated 12 s late | A restart of all servers, which is known |
| A carpet's end was dated 2 s late | Moved routers and judges, maintenance and a pause |
| A UDP carpet gained `syn` | A /26 inside it had stopped 0.8 s before |
| A carpet of 1 s had a wrong size | A twin was paused |
| A /26 was also recorded as a /27 | A dead server. This one is [known](open-faults-of-victims.md) |

**Cause.** Not traced. Only the lost flood was held against an earlier build.

**Fix.** None.

**What did not work.** Nothing was tried: these showed after the last fixes.

**Cost.** The bugs are open.

**Test.** Only the two lengths have a `known_bug_` test.

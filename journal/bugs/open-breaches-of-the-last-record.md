# What the last record of requests showed

**Found by** an independent check of clients' records against the promises, run by a model on `7f0c9ac`, and its checkers on `f6eb0d9`.

**How it showed.** No shown verdict was lost or changed, and no reader went backwards. These promises were broken, once each unless said:

| what | faults |
|---|---|
| A flood of 1 s on an IPv6 host has no attack | Five servers were split three from two |
| An end came 8 to 15 s late, with the right date, four times | A deaf server, an emptied one, or the death of all |
| An end on whole links was dated 12 s late | One server stopped, one was paused, and one cut off |
| A carpet's end was dated 2 s late | Moved routers and judges, maintenance and a pause |
| A UDP carpet gained `syn` | A twin lost its state |
| A carpet of 1 s had a wrong size | A twin was paused |
| A /26 was also recorded as a /27 | A dead server. This one is [known](open-faults-of-victims.md) |

**Cause.** Not traced, and none was held against an earlier build.

**Fix.** None.

**What did not work.** Nothing was tried: these showed after the last fixes.

**Cost.** The bugs are open.

**Test.** Only the two lengths have a `known_bug_` test.

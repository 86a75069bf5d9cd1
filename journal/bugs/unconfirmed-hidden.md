# One cell's unconfirmed flood hid another's

**Found by** an independent test of the readers, run by a model.

**How it showed.** With five servers, floods entered two cells through one router each. Every status listed only one of them.

**Cause.** A server kept one list for a region, that of the judge with the longest. With over three servers, each judge lists only its own cells.

**Fix.** It keeps each judge's list, and a status has the 16 best-supported of them all, each victim once.

**What did not work.** Nothing else was tried.

**Cost.** A sort of up to 16 entries for each judge, in each status. Not measured.

**Test.** `a_status_lists_the_best_supported_unconfirmed_floods_of_all_judges`, in `crates/node/tests/node/sizes.rs`.

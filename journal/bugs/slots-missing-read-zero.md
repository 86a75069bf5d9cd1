# `disk_slots_missing` read 0 on a server that lacked nearly everything

**Found by** an independent test of the runbooks, run by a model.

**How it showed.** A script replaced three disks in turn, and waited for `/readyz` and for the gauge to be 0, as the runbook says. A million verdicts were lost.

**Cause.** The disk's upkeep set the gauge four times a second, and first on the empty disk. A wiped member is ready sooner than that.

**Fix.** The log counts what it lacks, and the gauge is set just before the server says whether it is ready. A gap counts until the write that fills it is synced. Until a server has caught up, it cannot know, and says 1 at least.

**What did not work.** Nothing else was tried.

**Cost.** A server that cannot start for a quarter of an hour now also fires the alert on missing history.

**Test.** `a_new_disk_counts_no_slot_missing_only_once_it_holds_them_all` in `lab/modelcheck/tests/history.rs`.

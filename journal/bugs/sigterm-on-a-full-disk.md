# A server that started on a full disk ignored SIGTERM

**Found by** an independent test of the server, run by a model.

**How it showed.** The server logged that its disk was full, and still ran 10 s after SIGTERM.

**Cause.** It took over the signals, and then waited for space on the thread that was to read them. The check of a long ledger of 0.3.0 had the same fault.

**Fix.** The folder is opened on another thread, while the first listens. A SIGHUP that comes meanwhile is obeyed afterwards.

**What did not work.** Nothing else was tried.

**Cost.** None.

**Test.** `a_server_that_starts_on_a_full_disk_can_be_stopped` in `tests/runbooks/damage.rs`.

# After a rotation a running controller diverted nothing

**Found by** an independent test of the operator's tools, run by a model.

**How it showed** Its new file was handed out by the runbook. At the next rolling restart it logged `UnknownIssuer` for ever, and did not exit. Replacing the servers in turn did the same.

**Cause** It read its file again only on SIGHUP, or when its token was refused.

**Fix** Any other failure to reach a server has it read the file too. It changes over if the file differs and the cluster answers by it, so a wrong or half-written file takes nothing away.

**What did not work** Nothing else was tried.

**Cost** A new flood can wait a second or so longer, once. `watch` still keeps the file that it started with.

**Test** `a_controller_that_reaches_no_server_takes_up_a_new_file`.

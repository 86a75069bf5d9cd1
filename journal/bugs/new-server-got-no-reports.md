# A server's replacement got no reports from a running controller

**Found by** an independent test of the clients, run by a model.

**How it showed** The third server was replaced, and the controller's file changed. The new one listed no controller.

**Cause** The file was read again only when a stream or the orders failed, and those were on the other two.

**Fix** A report that does not reach its server has it read again too.

**What did not work** Nothing else was tried.

**Cost** While any server is down, the files are read each second.

**Test** `it_takes_up_a_new_file_when_a_server_that_it_does_not_follow_is_gone`.

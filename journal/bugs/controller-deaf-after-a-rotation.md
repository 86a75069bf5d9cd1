# A running controller went deaf after a rotation

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** After the rotation's steps and a rolling restart, the controller logged an unknown issuer for ever, and diverted nothing. So it went after all members were replaced.

**Cause.** It reads its client file at its start, at a reload, and when its token is refused. No step said to reload it.

**Fix.** Both runbooks now do.

**What did not work.** Nothing else was tried.

**Cost.** None.

**Test.** The tester's script passes with the reload. The repository has no test of it.

# `apply --dry-run` left out changes

**Found by** an independent test of the operator's tools, run by a model. Its script was lost, so the test below was written from its report.

**How it showed.** A revision that changed a router's exporter, a key's generation or a cell's region listed no change.

**Cause.** The list named what was added or removed, and few things that were altered. A judge that was only dropped did not count.

**Fix.** It also names changed regions, judges, failure domains, routers' names and addresses, keys, collectors' routers, ids and settings, tunnel ends and identity headers.

**Cost.** None.

**Test.** `no_change_goes_unsaid` in `tests/setup.rs`.

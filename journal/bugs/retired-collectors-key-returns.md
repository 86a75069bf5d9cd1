# A retired collector's key counted again

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** Where revisions were applied through the API, a new collector at a retired one's address got its id and key. The retired machine's file then supported clear.

**Cause.** The deployment's folder brings back what it believes to be still in force, and only `floodwatch apply` tells it otherwise. The servers took any list of collectors.

**Fix.** A server refuses a revision that gives routers to an id which is retired in the one in force, and says how to mend the file.

**What did not work.** The folder alone cannot tell an unapplied retirement from one that went through the API.

**Cost.** The operator edits one table. A retired collector's table that is deleted by hand still frees its id.

**Test.** `a_retired_collectors_id_is_not_given_out_again`, in `tests/runbooks/routers.rs`.

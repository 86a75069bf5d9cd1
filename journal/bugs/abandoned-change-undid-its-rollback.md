# An abandoned change undid the request that took it back

**Found by** an independent test, run by a model.

**How it showed** `remove` timed out at a stalled server. `add` of the same row got 200 from another. The first server resumed, and the row was gone.

**Cause** The second request changed nothing, so it took no version, and left the number to the stalled draft.

**Fix** A server looks for a closed connection again once a majority holds its draft. A request that changes nothing asks a majority for such a draft, and takes its number if there is one.

**What did not work** A version for every repeated request would be simpler, but a provisioner that repeats its whole list would fill the log.

**Cost** One more round trip for a request that changes nothing. Behind a proxy that hides the closed connection, the stalled request is still drafted again.

**Test** `a_request_that_changes_nothing_takes_the_number_of_a_version_that_is_under_way`. The second look at the connection has only the finder's script.

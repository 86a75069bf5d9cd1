# A relative socket stranded the routes of a former output

**Found by** an independent test, run by a model.

**How it showed** The router kept a blackhole that read `withdrawing`.

**Cause** The saved path was not resolved against the rules' folder.

**Fix** It is. The saved spelling stays, since it names the receiver.

**What did not work** Nothing else was tried.

**Cost** None.

**Test** `a_former_outputs_relative_socket_starts_at_the_rules_folder`.

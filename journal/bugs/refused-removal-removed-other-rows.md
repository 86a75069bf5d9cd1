# A refused removal removed its other rows

**Found by** an independent test, run by a model.

**How it showed** `prefixes remove ROW PART` exited 2, and ROW was gone.

**Cause** The command learned of the part from the answer to the change.

**Fix** It checks a removal of several prefixes by a dry run first.

**What did not work** A refusal by the server was dropped on paper. After `zones-missed`, the zone that had removed a nested row would refuse each further try, and the others would keep it.

**Cost** One more request for such a command.

**Test** `a_removal_that_names_a_part_of_a_row_removes_no_other_row`.

# A server that was cut off recorded a flood on whole links a second time

**Found by** an earlier test, run by a model, which left no script. A test of the node shows one way to it.

**How it showed** The majority recorded a flood on whole links, and a victim's attack took its place. When the third server returned, a second attack on whole links was recorded for the same time.

**Cause** That server had heard of no victim, so it marked the flood as unexplained. No victim's attack could cover a flood with that mark.

**Fix** The mark holds only against the attacks that the server knew of. A later one explains the flood by the usual rule, or by having replaced its attack.

**What did not work** Applying the usual rule to every attack was rejected on paper: a small attack that began by chance as the mark was made would hide the flood.

**Cost** The kept floods' format is now 3. The ledger's state does not remember an ended attack's routers, so each server notes them as it reads the end. One that skips that end for a checkpoint cannot tell that a large attack which began over 5 s earlier explains the links.

**Test** `a_server_that_was_cut_off_records_no_flood_that_a_victims_attack_has_explained_meanwhile` and `a_server_that_was_cut_off_records_no_flood_that_an_earlier_large_attack_explained`, with `known_bug_it_does_if_it_catches_up_from_a_checkpoint`.

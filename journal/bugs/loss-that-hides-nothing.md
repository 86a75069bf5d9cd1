# A loss that could not hide a flood held its attack

**Found by** reading, after [the fix for faults near a flood's end](fault-near-a-floods-end.md).

**How it showed.** If most datagrams were lost from the moment that a heavy flood stopped, its attack stayed open while the loss lasted.

**Cause.** Any loss of over half counted as a silence. It also counted as one fault with a template that never came, and with itself as it grew worse, so neither was then new.

**Fix.** Where the weights make up for a loss, it only thins the samples. A router vouches again once the window that last showed the flood would have filled four times over, if that is within the longest. Loss is a fault of its own, and a new one each time that the share which comes has halved.

**What did not work.** Nothing else was tried.

**Cost.** A thin flood, or a loss that no weights make up for, as with NetFlow 9 and caches, still holds an attack as a silence does.

**Test.** `a_loss_that_begins_as_a_flood_ends_holds_its_attack_only_if_it_could_hide_that`, and `a_loss_only_thins_the_samples_where_their_weights_make_up_for_it` in `crates/flow/tests/all/missing.rs`.

# The last report did not give held routes back

**Found by** an independent test, run by a model, and the reference model.

**How it showed** With a lost folder, a held route was withdrawn if the speaker had stopped first, or if the output had a new `neighbor`. The reverse happened after a pause ran out unseen: a route that only an order kept was taken for a held one.

**Cause** Only rows that read `announced` or `held` counted, whatever kept them, and only for their own receiver.

**Fix** A row's memo says whether the route is wanted, and whether only by an order. A new output shares in all that was reported, as it does at a reload.

**Cost** None.

**Test** `a_hold_outlasts_the_folder_though_the_speaker_stopped_first`, `a_hold_outlasts_the_folder_and_a_new_neighbor_at_exabgp`, `a_start_holds_no_diversion_for_an_attack_that_a_pause_had_released`.

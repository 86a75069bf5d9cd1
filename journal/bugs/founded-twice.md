# Rebuilt machines founded the ledger again under the same identity

**Found by** two independent tests, of the ledger and of the runbooks, each run by a model.

**How it showed.** Every disk was lost, and the machines were rebuilt from the deployment's folder. They began again at `seq` 1, and the statuses' `ledger` did not change, so no reader could notice.

**Cause.** The founding token was the identity. Each server spent only its own copy. Those in the deployment's folder were spent by `apply`, which the deployment's steps never ran.

**Fix.** The first member that has a token founds, and the others take its ledger up as empty disks do. The identity is a hash of the token and of the numbers that the other members drew at their starts.
The deployment's steps now end with `apply`, so rebuilt servers stop and say that no member holds a ledger.

**What did not work.** The first version founded beside a learner that still held the history, if the members' heartbeats came before the learner's. The old code had survived that race only by its fault: with the same identity,
it took the learner's slots, and then saw a lost majority. The founder now waits up to 2 s to hear from every learner. That version also had the others fetch the founding slot, and the simulator found first starts
0.1 s too slow on a round trip of 65 ms. They now make the slot themselves, from the identity in the founder's heartbeat.

**Cost.** A first start takes half a round trip more, and 2 s more if a learner is down. Servers with an unspent token still cannot know of an earlier founding, so they begin a history of another identity.

**Test.** `one_token_never_founds_two_ledgers_of_one_identity` in `lab/modelcheck/tests/history.rs`, and `machines_that_are_rebuilt_from_the_deployments_folder_never_reuse_the_identity` in `tests/runbooks/loss.rs`.

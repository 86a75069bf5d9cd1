# A jump of a site's clock in an outage recorded a flood twice

**Found by** the simulator, in 1 of 100,000 seeds that were bent towards it.

**How it showed.** A site's clock and its server's jumped 5 s ahead in a flood, and the quorum stayed lost for longer than that. The flood was recorded again, under the wrong date.

**Cause.** A server that is alone cannot check a stamp. By the time that it could, the stamps lay in the past.

**Fix.** The server carries the last known time by its monotonic clock, and notes when evidence arrives ahead of that. It tells no peer of such a flood until the time is known
again. If the evidence was indeed ahead of its arrival, it is dated by that. If the machine had only been paused, it stands.

**What did not work.** Dropping such evidence had been rejected before, since that loses floods whenever most clocks are slow together. Dating it anew loses none. My first version did that as soon as the time was
known, and a machine that had just been restored dated a flood a second early by its old time (seed 40020544). It now waits for a second, and for a quorum that has lasted.

**Cost.** None measured. A server that restarts in the outage has no time to carry, and still takes the stamps as they are.

**Test.** `stamps_that_jumped_in_an_outage_are_dated_by_their_arrival_even_once_they_have_come_true`, in `crates/node/tests/node/covered.rs`.

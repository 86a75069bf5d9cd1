# A server whose tick took over 50 ms never read an input again

**Found by** rerunning the case of 12,000 victims, once the collector could name them all.

**How it showed.** The servers answered "stalled" for the ten minutes that we watched, each with a core busy and 1.7 to 2.4 GB of memory.

**Cause.** The driver polls the node until it has no action left, and reads the clock for each call. With thousands of floods waiting, a tick took longer than its period. So each call ticked again, and queued more actions than it took.

**Fix.** A run of calls has one tick. Its proposal is made at once, and no other while a tick is overdue, since a tick is what notices a pause.

**What did not work.** We first took it for a shortage of cores, and had judges repeat their floods less often.

**Cost.** None measured. A tick still reviews every waiting flood.

**Test.** `a_server_whose_ticks_take_longer_than_their_period_gets_back_to_its_inputs`, in `crates/node/tests/node/time.rs`.

# Two ports whose pools ran level hid each other's drops

**Found by** the decoder's author, a model.

**How it showed.** Both ports' traffic doubled and their samples did not. The router read half of its traffic.

**Cause.** Pools that lie close together were taken for one that threads share, so each port's excess was put down to the other's samples.

**Fix.** `own_pool.rs` notes when a pool grew by just its own samples. If that was true of both at once, they are two pools.

**What did not work.** On paper: a shared pool never steps back, but threads send their datagrams out of order. And one window of 16 samples is too noisy to tell one from two.

**Cost.** 32 bytes for each port. Two level ports that have dropped samples ever since the collector's start are still taken for threads.

**Test.** `two_ports_whose_pools_run_level_do_not_hide_each_others_drops` in `crates/flow/tests/all/weights.rs`.

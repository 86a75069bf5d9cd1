# One liar raised the normal that routers share, and hid thin floods

**Found by** listing the bounds, and then shown in virtual time.

**How it showed.** A liar sent one heavy sample for a host every 6.6 s. Nine minutes later, 120,000 SYNs a second at 1 in 8,192 had no name.

**Cause.** A router's small normal joins the pool. The limit of 0.3 samples a second held for each fold, so the pool grew to some 14 for each liar.

**Fix.** In each fold a router adds at most what keeps up 0.9 samples a second. The rest stays its own normal, which is trimmed like any other.

**What did not work.** Keeping larger normals out of the pool altogether was dropped on paper: every router that ever had three samples in a fold would keep one for good.

**Cost.** A normal that has become small takes up to eight folds more to leave.

**Test.** `a_liars_heavy_samples_do_not_fill_the_normal_that_routers_share`, in `lab/replay/tests/traps/liars.rs`.

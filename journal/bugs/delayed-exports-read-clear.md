# Samples that were seconds old supported clear

**Found by.** An independent test of detection, run by a model.

**How it showed.** A queue delayed all exports by 5 s, as the routers' uptimes showed. The region read clear, and went on doing so for 5 s into a
flood.

**Cause.** One estimate served two ends: where to count a sample, and how old its calm is. For the first it is right to give up on an uptime that is
over 3 s late or stays late, or the flood would never be counted. The second then forgot the delay too. NetFlow's uptime was not used at all.

**Fix.** `timing/lag.rs` measures the delay by itself, and a router's calm is that much older. A clock is believed once it is surely within 1/128 of
ours, which takes longer the coarser it is. Up to 250 ms then fade at 1/64, as drift or a longer path. More fades only at the clock's measured drift
plus 100 ppm.

**What did not work.** With the old allowance for drift, 1/256, a standing delay of 1.5 s would have read clear again after two minutes (calculated).
A fixed allowance of 100 ppm would have left a slow clock late for ever after one long stall, so the drift is measured. The first measure took the
start of the delay itself for drift, and lost 1 ms of it each second; its own error is now taken off. A coarse clock that was 0.6% slow entered belief
with 3 s of old drift counted as delay.

**Cost.** An uptime that stops for some seconds and goes on, as in a paused virtual router, cannot be told from a queue. That router is `late` for
about three hours for each second, or until it or the collector restarts. Beyond two minutes it is taken for the clock. IPFIX has no uptime, and its
wall clock may be stepped, so its delay is not known.

**Test.** `crates/flow/tests/all/timing.rs`: `delayed_samples_support_no_clear_for_as_long_as_the_delay_stands`, and the two after it.

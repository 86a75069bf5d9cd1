# An open attack showed a lower peak than its end recorded

**Found by** an independent test, run by a model.

**How it showed** Of 28 attacks, 21 had a higher peak after their end than the wall had last shown, by up to 25%.

**Cause** A peak that rose by under a quarter was a minor change, and each of those waits twice as long as the last. A noisy flood soon waited minutes.

**Fix** A sure peak that has risen by 5% is sent within a second.

**What did not work** On paper, showing the live size as the peak: a restart could then lower it.

**Cost** A slow ramp gets a verdict for each 5%, at most one a second. That was not measured. A rise in the last second, or one of under 5%, still shows only at the end.

**Test** `the_open_attack_of_a_noisy_flood_has_the_peak_that_its_end_records`.

In a browser, `record.test.js` compares the wall's last peak with the search's. Builds from before the fix pass that too, with each of five shapes of flood that were tried.

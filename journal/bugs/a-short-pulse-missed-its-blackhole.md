# A short pulse missed its blackhole

**Found by** an independent tester, before the release.

**How it showed.** Three of eight pulses of 0.4 s, at 4.5 times a blackhole's threshold, got no route.

**Cause.** The flood was first measured on one bin of 125 ms, which counts for a sixth, since it may be a batch. Its rate then stayed the same, so the tracker saw no need to measure again until the attack had ended.

**Fix.** A stretch that counted only in part is measured again at the next step. That is one or two more measurements of under a second of samples for each flood.

**A wrong guess.** By reading, the tracker sent the present trimmed size where it should have sent the peak. `/v1/growth`, read 50 times a second, showed that the figure never rose above 0.5 Gbit/s, so there was no peak to send.

**Test.** `a_pulse_of_under_half_a_second_is_sent_with_much_of_its_trimmed_size_wherever_it_begins`.

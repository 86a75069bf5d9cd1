# A slow twin's undecided lull passed for more of the flood

**Found by.** An independent tester.

**How it showed.** One collector of a pair had a fifth of the time, in a campaign on 4,000 hosts. Between 54 and 868 of them got a second attack, 6 to 16 s after their flood.

**Cause.** A run tells the fold how long its end takes, and the fold takes the flood to have lasted until that long ago. The figure went by the flood's own sampling rate. Thinning and loss kept the test undecided for seconds longer, so the slow twin seemed to see the flood after the sound one had ended it.

**Fix.** The delay is never less than the lull that has been tested so far.

**Test.** Only the tester's script on real processes shows it. The rig thins no collector.

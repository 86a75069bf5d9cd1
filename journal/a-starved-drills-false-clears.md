# A starved drill's false clears

In CI, at a load of 180 to 400 on 16 cores, drills reported "clear while it was flooded or blind", and attacks that "began after their flood". Starvation may cost time, but never a right answer. Both came from the drill. One true false clear was found on the way, in virtual time.

## Finding them

Busy loops were a poor tool. With 4 beside three drills on 2 cores, all passed. With 16 beside six, the generators fell up to 65 s behind, and most regions never read clear.

So one kind of process at a time was stopped at random, with SIGSTOP, in the scenarios of `tests/drill.rs`. Stalls of up to 1.5 s gave no wrong answer in 20 drills. Stalls of up to 5 s gave some in 4 of 35. Stalled readers gave none, and stalled servers and collectors only one that the tool had caused, by waking a collector that the drill had paused. That was the hint for the first row.

| stalled | reported | cause | cure |
|---|---|---|---|
| The drill, for 0.9 s round a planned pause of both collectors | 42 false clears, at the first try | The collectors were paused late, so the region was not yet blind. The judge went by the plan | The drill records how late it was, and the judge moves a blind time's start by that |
| The generator | Floods dated up to 5.5 s late, one in two parts, and "began after its flood" | Its senders' clocks are the simulated time, but they got receipts from the true present. So they took their clocks for slow, and corrected their dates. No network delivers an answer before its question has left | An answer waits until the fleet's time has reached its arrival |
| The whole machine | "Began after its flood", for an attack with the right dates that began and ended in one verdict | Lateness was counted as a false alarm | It breaks the deadline, so the drill still fails, but it is no wrong verdict |

The first guess for the second row was the fold: that it took a page's wait in a socket for a wrong clock. It does not, since a batch says what its sender's receipts have shown.

With the cures, 14 drills with such stalls of the drill, the generator or all processes gave no wrong verdict. The deadlines allow for neither lag. An attack that is shown open after its flood is still a false alarm, unless the measured lag explains it.

## The true one

A change to the relay's repeats made a test read clear for 20 ms, five seconds into a flood. The owners had heard no samples for 6 s. When the repeats came, the flooded host's key was resting from a weighing of its first sample, and a tracker vouches for calm while a key rests. That is harmless while the samples are fresh, and wrong after a blind time. Before the change the test had passed by its timing. An owner that was deaf now vouches for nothing until its holes are filled and a key's longest rest has passed, or for 400 ms.

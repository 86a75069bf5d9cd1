# When a tracker's room is full

## The problem

0.5.0 had room for 16,384 keys in a cell, and a system of trials and sketches for the rest. It still missed floods when the room was full. The plan was to size the table by memory, give each router a plain quota, and delete the rest. The default is now about 106,000 keys.

## What a plain quota did

We ported the old tests at twice a room of 416 keys. Four of nine failed, and in one a flood of 8 million packets a second still had no name after 0.6 s.

| cause | change |
|---|---|
| Keys from the common half counted against their routers' quotas, so the busiest routers had no reserve. | The accounts are separate. |
| The counter that picks keys stopped at four, so a flood on a busy host never looked sudden. | A counter takes 12 bytes, not 8. |
| A campaign, or the start itself, used up the reserve at once. | The last third of a quota is given out over 13 s. Each key goes to the next sample, so the largest floods come first. |
| Services that were once sudden stayed in the reserve. | It is only lent, until the key has had the time to show a flood. |
| One class had a sixteenth of the counters, so quiet hosts shared theirs with busy ones. | Half of the counters are for whichever class needs them. |
| After a restart, one refusal made every address cold. | Only the /16s that had refusals are. |

## Thinning the logs

When the samples outgrow their room, they are thinned with known weights. A sample leaves a log only after ten seconds, so this is a control loop with a long delay.

| law | result |
|---|---|
| Up to 24 halvings, as soon as the common room is full | Standing services were named, 14 in one test. |
| The same, growing with the overflow | A flood of 49 samples a second took 9 s to name. |
| Thin calm samples before risen ones | 3 to 11 false attacks in each test: baselines were learned from few samples, and then tested against many. |
| That, with more doubt in the baselines | None false, but floods were late or missed. At a cold start every key has risen, so the doubt grew seventyfold. |
| **All samples alike, and gently** | Chosen. All nine tests pass. |

The cost is that a thin flood is thinned too. Beside 416 services with 15 samples a second each, a flood of 10 samples a second took 9.5 s to name.

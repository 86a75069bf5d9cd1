# Parts of a carpet that got names of their own

## The problem

In 2 of 4,822 generated floods, liars made hosts of a flooded /26 into attacks of their own. We took that for rare, but few of those floods are small carpets.
A scene of nothing but /26s, with liars that hide and forge, showed it for about one carpet in a hundred. All figures are from the rig, in virtual time.

## Causes

| symptom | cause | change |
|---|---|---|
| A host was named 20 to 80 ms before its carpet | Four amplified answers name a host, and a carpet needs some 24. A liar takes the loudest router's place, so the host loses no honest sample | A host in an undecided prefix waits until it stands out, by the test that an open carpet uses |
| The same, though the block had chosen its name | The carpet lacked only time. Hosts waited for that only in a rise's first 300 ms, and a liar had begun the rise earlier | Hosts wait for a young carpet too |
| The same, in 1 of 4,500 carpets after those changes | The undecided prefix was the other half | The wait covers the prefix that is one bit wider |
| A host was named again 1.9 s after its carpet stopped | Its long window was held against the carpet's latest rate, which was zero | Each window is held against the rate of its own time |
| A /26 was first named as a /25 | A lucky half beat the /26, and lost to the /25, whose other half only liars showed | Each half of a name needs a sample that outlasts the trimming |
| A restarted judge named /24s of an open /22, in 21 of 72 carpets | It got the /24s' backlog 0.7 s before it had enough fresh samples of the block | The fold takes such a run for an alias, if another owner followed the carpet and named no such part. None of the 72 has one now |
| A /24 was named 60 ms before its /23 | Its block weighed only the shortest window, and forgot what a longer one had left undecided | Only a weighing that reaches back to the onset can decide a prefix |
| The same, with 28 of the first 35 samples in one half | The block was undecided about that half alone, and the half's own key got its next sample first | If the other half has samples too, the undecided prefix is the whole |
| A denser /24 in an open /22 was named as two /25s, in about 37 of 400 | The luckier /25 stood out first, and was released alone | A release takes in a sibling that has over half as many samples. None of the 400 is split now |
| A carpet returned for the time of a later flood on one host, after a collector had paused for 75 s | Over the whole backlog, that host was under its floor, so it was not released | A backlog is also reviewed in slices of 2.5 s |

We did not make every host wait for its block, since that would slow campaigns. A host with most of its block's rise never waits, and in a thin block one waits only for its sixth or seventh sample.
We did not make a restarted judge wait for its blocks either. If the flood has stopped, their samples never come.

## Two tests that had passed by luck

Each ran on one seed, and failed when another change moved the tracker's random draws.

| scene | false attacks before | after | change |
|---|---|---|---|
| A sudden upload of 20 Gbit/s, with one push in 40 packets and a new port in each | 28 in 100 runs | 3 in 200 | Like [a tunnel](one-try.md), it gets one try. Once pushes have risen with full segments, those need 1,536 unexplained samples and not 128 |
| 14 bursts of 50 ms, half of them on a trickle | 20 in 100 runs | 3 in 100 | Traffic is also one burst if 31 of 32 of its samples, beyond the calm ones, came in the last 40 ms |

While the upload needed three pushes to be known, 8 in 200 were named. The rest have hardly a push in their first 300 samples, so only a slower alarm for real floods would spare them.
The price falls on a flood of full segments that has a few pushes, which now needs up to twelve times the samples. One of the three bursts had a trickle of nearly three times its baseline. We did not trace the others.

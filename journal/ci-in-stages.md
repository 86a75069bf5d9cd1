# CI in two stages

**The problem.** `.ci/run` took 33 minutes on 32 cores, mostly with few of them busy. Cargo runs its 83 test programs one after another, and the release build began only after the last.

| part, at a39e51b2 | CPU minutes | its longest piece |
|---|---|---|
| The tests' build | 58, with the changes below | |
| The rig | 48 | An ignored storm on 100,000 hosts, which is mostly one thread |
| The links' evaluation | 20 | |
| Runbooks and zones, on real processes | 21 | They mostly wait |
| All other tests | 27 | The ledger's random runs: 3 minutes on one thread |

These were taken once, on a machine that others shared.

## Options

| option | result |
|---|---|
| cargo-nextest | Not tried. It gives each test a process, and the tests of zones bound their fleets within one |
| One `cargo test -p` for each lane | Each selection unifies features differently, and so builds the dependencies again |
| A list of programs for each lane | A new program would be in none |
| **The same `cargo test` in every step, with a runner that claims each program once** | Chosen. No test can be dropped |
| No optimisation for cold crates | Kept for the hub, the client, the speaker, the page, `repair`, `trial` and the root's tests. Taken back for `setup`, where one test then took 57 CPU-seconds |
| No debug information; `experiments/` in its own workspace | Kept. Neither was timed alone |

## A wrong guess

I took all ignored tests for ones that need root and mostly wait. Two are the rig's storms, and they held up the real processes' step for 512 s. They now run with the tests in virtual time.

## Result

On 32 cores and from a clean clone, the first stage took 355 s, of which the last 164 were the release build alone. In the second, the tests of real processes ended after 261 s, the page's after 421 and the rig's after 430. The ignored storm took 8.5 to 12 minutes and ended last, so it now starts as soon as the tests are built.

## The drills run alone

With the relay, five steps of real processes on 16 cores reached a load of 180 to 400. In two runs of three, four or five drill tests then failed, with generators up to 250 ms behind and collectors that waited for a core for half of their time. So the drills now run before the other tests, where they passed. Four steps side by side, with six tests at a time in each, still reached a load of 270, and eleven tests failed. So those steps now follow each other, which has not been timed. No drill was changed. That a starved drill reports false clears and late attacks, and not only unknown, [was traced later](a-starved-drills-false-clears.md).

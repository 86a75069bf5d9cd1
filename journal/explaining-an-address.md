# Explaining an address

## The problem

In a trial, a new video service was diverted, and nothing said which test had fired. The first `explain` (removed by c0872820) took a survey of samples and applied its own copy of three conditions: the floor, three times the baseline, and "otherwise the shape". The rule has some ten tests, for each shape in four windows, so the copy drifted.

## How the tracker answers

| option | for | against |
|---|---|---|
| Each key stores its last ruling | It is exactly what was decided | A store on every weighing, and memory for 100,000 keys. A calm key is never weighed, so the commonest question has no answer. |
| A second function with the same tests | No change to the rule | That is what drifted |
| **Run the rule again, and have each ruling carry its reason** | One rule. A new way to say no does not compile without a reason. | The tracker stands still meanwhile |

`weigh_victim` notes each ruling if its `Outcome` has a list for them, which only a question gives it. A host is weighed without the gate, since the gate exists to skip calm traffic.

The test `a_calm_sample_takes_little_work_whether_the_tracker_is_cold_or_warm` took 4,216.33 million instructions before and 4,216.39 million after, under cachegrind. Floods' weighing was not counted.

## What I got wrong

**Blocks cannot skip the gate.** To look for panics, a temporary patch made the rig's trackers explain four keys in one poll out of 32. It also timed each answer, on a busy machine.

| version | slowest answer |
|---|---|
| Every risen class of every block, in windows of up to 16,384 samples | 124 ms, within the first 20 tests |
| Blocks through the tracker's own gate, and up to 4,096 samples | 42 ms, in 210 tests and over 800,000 questions |

The time went on a block's division into carpets, so a host with 19 samples was as slow as its /16. All 210 tests still passed, so asking changes nothing that they check.

**The rule's order is not the reader's.** It takes the baseline off before it asks what other traffic explains, so usual traffic fails as "explained". The answer says "no rise" if the rise fails too.

**Without the loudest router, a flood through one router has no samples,** and the reason was "too few samples" beside 40 Gbit/s. Such a row now has the figures and the ruling with all routers, and says so.

My first browser test sent a SYN flood beside as many downloads, and waited for a flood that never came. The rule lets two downloads explain one SYN.

## Reaching the trackers

Collectors are asked over the evidence datagrams, and a server's own owners directly. Other judges cost a TLS handshake, so they are asked only for the groups that have not answered within 30 ms. That needs no knowledge of which cells are split.

| median of 7 to 21, in ms | 10 customers | 20,000 customers |
|---|---|---|
| `GET /v1/explain` | 20 | 18 |
| `floodwatch explain` | 58 | 62 |
| The page | 99 | 100 |

That was on loopback, in a test build on four cores of a busy machine, with three servers, twin collectors and 42 Gbit/s through one router. With one collector dead the API took 18 ms.

## Left out

The ledger has no baseline, so a past attack shows only its first size, vectors and routers. Recording the rule's figures would change the format of runs and verdicts.

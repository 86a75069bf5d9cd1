# The simulator, and what it found

The code is `crates/sim`. Seeds are those of the code at the time: a seed fixes the plan, but the course of
a run shifts when any part changes.

## Choices

**Small and many.** A seed costs about 10 ms, for about 5.5 simulated seconds. Cells of 5 to 7 vantages
keep it there, and tolerate one liar, so the rules are all in play. A run ends as soon as the cluster has
healed, rather than after a fixed wait.

**The audit is the drill's.** It was written apart from the node, and sees only what a client sees. That
paid twice: it disagreed with the node about a null `seq`, and about a held alarm's targets (see
[leases and statuses](leases-and-statuses.md)).

**Three weathers.** With faults drawn freely, almost every run has two servers out at some time, and then
no deadline can be demanded. So 40% of seeds keep to one fault at a time, where everything binds, with only
600 ms between one server's return and the next one's failure.

**Storms strike at writes.** A commit is open for a few round trips, so faults at random times
seldom land in one. A storm adds faults when a write starts or ends, and cuts all power at the instant
when a verdict is first shown.

**Mistakes in the wiring.** Most checkers are shown to fail by making the simulator's shell misbehave, so
the product holds no code for those.

## Bugs found

| seeds | rate | where | bug |
|---|---|---|---|
| 6, 13, 413 | 9% | vantage | When two floods overlapped, the alarm named a whole innocent /16. A wide prefix was named whenever its listed children did not explain its growth. The scenarios in use had one flood at a time in a region. |
| 58 | 1 in 3,000 | ledger | With all three members healthy, two rival alarms leapfrogged through seven rounds: 290 ms at a 65 ms round trip, and a missed deadline. Rivals are the normal case, since each judge's evidence differs. |
| 15502, 22515 | 2 in 30,000 | node | After a restart, a stalled link's old findings made a server distrust its own right clock, and vouch for a lease that had ended. |
| 4296 | 1 in 30,000 | node | My first fix for that: a backlog from one peer set the clock back while another peer confirmed the quorum. |
| 11233, 17345, 19125, 27042 | 4 in 30,000 | node | A server whose clock was behind told readers too early a time, so they kept a status up to 450 ms past its end. |
| 182408 | 1 in a million | vantage | A false alarm, described below. |
| 171405 | 1 in 200,000 | ledger | A duel across a cut link, described below. |

No seed has lost, changed or reordered a verdict.

## The million

Seeds 0 to 999,999 on commit 3a6a9f1 took 913 s on 12 threads: 10,178,191 faults, 1,149,746 timed floods,
4,045,442 verdicts and 1,545 simulated hours. One failed.

In seed 182408 the generator's shared, heavy-tailed noise nearly doubled a whole region's UDP share for a
second or two, at an unchanged packet rate, and three of four honest vantages became witnesses. I first
guessed a baseline that was too young; printing the generator's factors showed the draw. A flood adds
traffic, so the UDP axis is now capped at three times the rise in packets or bits, with room for sampling.
The quick `targets` and `smallest` tables of the evaluation came out identical with and without the cap.

The audit reported it only as an alarm that lingered, because it began 2.8 s after a real flood, and the audit
allows any alarm within 3 s of one. Much of a short run lies that close to a flood, so the simulator is a
poor measure of the false-alarm rate. The evaluation's calm days are the measure.

## Checks that were wrong, and how they changed

| seeds | the check said | why it was changed |
|---|---|---|
| 165, 1663, 1689 | an innocent target | It was a real flood's, which had waited through the same outage. The audit now allows targets of floods that began before the verdict was shown. |
| 16425 | unknown with no cause, for 60 ms of a 2.4 s run | A server that hears but cannot speak passed on two verdicts 30 ms before the reader's other server did. The reader must show unknown then, by its own rule. Holding the verdict back would delay alarms. In runs with faults, gaps of up to one round trip and a tick are now not blamed. Without faults none is allowed for. |
| 14130 | a screen outlasted a lease | The only server in reach had a wrong clock, and so nobody could know the time. With wrong clocks in a storm, or with two servers, a screen now gets one lease of doubt; and a server's own statuses are held to the millisecond only while all clocks are right. |

## What the sabotage showed about the simulator

Two of my first mistakes on purpose were caught by 0 of 500 seeds.

- *Dating a flood by the server's clock* was meant to raise ghosts. Reading why it did not showed two holes:
  the audit allows any alarm within 3 s of a flood, so it cannot see a ghost in so short a run, and no fault
  lasted long enough for a server to miss both an alarm and its clear. I added an insider's check and faults
  of up to 5 s, and changed the mistake to dating a kept flood anew. Now 3 seeds in 1,000 catch it.
- *Not repeating a kept flood to the members* matters only when a judge that is no member is alone in seeing
  it. The node's own tests cover that. I replaced it with throwing findings away in an outage.

The ledger's five subtle bugs stay out of reach. In 10,000 seeds each, the owned ballot missed 24 deadlines,
and none of the five lost a verdict. A run has about four commits, and its messages spread every tick, where
those bugs need a slot held half-decided through several recoveries. I considered a weather with made-up
findings and a new partition every few milliseconds, and left it: that is the ledger's own random search.

## Torn writes

The real store came through 50,000 power cuts with sectors torn at random, many of them during its own
repair, and was never set aside as corrupt. With its syncs turned into no-ops the same test fails at the
first or second cut.

## A second duel

A rerun of 200,000 seeds after the million found seed 171405. The link between two members was cut in
mid-commit, each had voted for a different alarm, and the third ran between them: on each one's promise it
took the other for dead, and opened a new round. Eight rounds took 596 ms against a deadline of 420. Which
round a member opens never affects safety.

| a member leaves a round at once | result |
|---|---|
| always | that seed, 1 in 200,000 |
| in round 1 only | 13 missed deadlines in 100,000 |
| **in rounds 1 to 3** | those 14 seeds pass, and so do 20,000 others |

The second million, below, ran with this change.

## The bug that it missed

A drill found that a flood which returns while its clear is being agreed left that clear standing, to be chosen
seconds later. A million seeds had not, for four reasons:

- The window is one network delay wide, and lies 2 s after a flood's end. Most runs stop their traffic before that.
- Each drawn flood had its own target. A new target brings an attack verdict, which outbids the clear. With the timing
  right but two targets, 1,000 runs on the old rule still showed nothing.
- The audit could not have seen it. The flood began under an open alarm, so no deadline applied, and its late alarm
  came within the 3 s that are allowed after a flood.
- The model check gave every proposal for a slot the same epoch, and demanded progress only of attacks. So it could not
  reach the fix's branch either.

Now the audit refuses a clear that is 2 s old when first shown, unless a server was faulty meanwhile, and one seed in 16
plays the rebound. With `outdates` turned off, 7 of seeds 0 to 1,999 fail (559 is the first); with it, none. The model
check's clears differ in epoch, and half of its healings must commit a majority's clears.

One case remains by design: a member that has voted for the clear and is then cut off or paused. Its vote must be
honoured when it returns, so that clear may be late.

## The second million

Seeds 0 to 999,999 on eac8619 played 9,394,680 faults, 1,150,773 timed floods and 4,052,196 verdicts. None was lost,
changed, false or late. Two seeds failed, 644235 and 945654, in the same way: a server that had lost the time took a stalled
finding for fresh, and a reader believed that stream's clock, so an open alarm's expired lease stayed on its screen. The lease's
`valid_until_ms` was right. A reader now holds each lease against the latest time that either stream has proved. Both seeds
pass with that; the million was not run a third time.

## Reaching the recovery bugs

I had thought that they needed better faults. They needed a better check as well. A bug in recovery leaves a shown verdict on
too few disks, and it is lost only if just those are left out of the next majority. The simulator can count disks, so it now does,
whenever a verdict is first shown or a member has recovered. The siege is a weather that opens a few links at a time, and robs a
member of a vote that only a few have heard.

| seeds that catch it | the count alone, of 4,000 seeds | with the siege, of 20,000 sieges |
|---|---|---|
| `ShowBeforeSync` | 3,308 (19 in 1,000 before) | most |
| `StartersVouch` | 2 | 49 |
| `NoPurge` | 0 | 53 |
| `IncarnationFromDisk` | 0 | 31 |
| `MergedVoteCounts`, `OwnedBallot` | 0 | 0 |
| the real ledger | 0 | 0 |

The last two bugs leave the verdict on enough disks, and break the order of ballots. Only a second choice shows that.
A disk now counts as harmed until its recovery is synced, not until its server's first confirmed status, so the next one may be
taken sooner than before.

## The third million

Seeds 3,000,000 to 3,999,999 on 6e7ff23, with the new catch-up, the count of disks and the sieges, played 9,399,073 faults,
1,156,359 timed floods and 4,054,776 verdicts. None was lost, changed, false or late. One seed failed, 3907424.

Of two servers, one had its clock stepped back by 2.2 s while no reports came. Its judge took its last reports for fresh again,
so its clock seemed to be one that vantages agree with, and had two votes. The healthy server set its own clock back, and for
150 ms vouched for a clear whose `valid_until_ms`, which was right, had passed 1.7 s before. Revived reports have stamps that
stand still, so a clock now has its second vote only for 250 ms after a new stamp. The judge still revives them.

## Two seeds in 750,000

Seeds 4,000,000 to 4,749,999 ran on that fix. No verdict was lost or changed. Two failed, as they do without the fix.

| seed | what it was |
|---|---|
| 4120803 | **A duel that one fault kept going.** Of five members, one heard only s4 and was heard only by s2 and s3. Two rival alarms ran through 70 rounds in the 1.7 s until the cut healed. |
| 4450650 | The audit called a real target innocent: see [evidence.md](evidence.md#a-real-target-that-the-audit-called-innocent). |

On 5e44f07 a further million, from seed 20,000,000, had no failure, and seed 4120803 passed. Nothing had been done about the duel: other changes had only
moved its path. A test of the ledger alone, with such cuts, then met it within 3,000 seeds, and [it is fixed](ledger.md#members-that-only-some-can-hear).
A fault that the whole simulator meets once in millions can be common in a small model that is aimed at it.

## Two more, after the duel's fix

A second reader's 120,000 fresh seeds had two failures. Seed 7011566 was [the fix's own wait](ledger.md#members-that-only-some-can-hear).

In seed 7102397 one of two servers had its clock 1.6 s slow, while every report came 1 to 1.6 s late. Its peer's clock corrected it until they were cut apart. Then it
fell back on its own clock with 0.4 s of quorum left, and vouched for a lease that had ended 1.2 s before. A silent peer's clock is now remembered for 2 s, for setting ours
forward only. That alone did not mend the seed: the late reports seemed to back the slow clock, two votes to one. A silent peer cannot show its own backing, so it now has two
votes as well. If the peer is heard and has no backing, the slow clock still wins. That cannot be told from a fast clock at the peer, and is a stated limit.

## One seed that still fails

Seeds 60,000,000 to 60,699,999 on 735ea31 played 6,286,872 faults, 809,766 timed floods and 2,798,880 verdicts. None was lost, changed, false or late.
Seed 60484568 fails: a reader showed unknown for 70 ms that the audit finds no cause for, in a storm that left it almost no unexcused time. One member is paused at the
start, and another is wiped 0.18 s later. The cause was found later: see [the second simulator](simulating-attacks.md#seed-60484568).

## What a seed plays and checks in 0.6

The simulator runs the shipped code from the collectors' outboxes to the client. One seed in about 20 also runs real collectors and judges on generated packets, with liars; `--real` does so wherever possible. The other seeds script what the collectors report.

A seed draws 2 to 6 servers, one or two cells, round trips of 0.2 to 65 ms, 1.5 to 5 s of floods, and these faults:

| part | faults |
|---|---|
| machines | crashes, stopped processes, pauses, and restores from a snapshot |
| clocks | steps of 0.3 s to a year |
| disks | lost writes, failing syncs, and disks that are slow, empty, rolled back or damaged |
| network | loss, duplication, reordering, full queues, and partitions in either direction |
| operators | rolling restarts, changes of members, and repeated `apply`, `relearn` and `start-without` |

In 40% of the seeds the faults are within what the cluster tolerates, and every promise must hold. In the rest, any faults may come at once, and the cluster must stay safe and heal afterwards. At least half of the members always keep their disks, and every slot keeps a readable copy.

Once the faults are undone, every server must be ready within 2 s. Within 5 s it must have the right members and the whole history, and have told every stream that all regions are clear. Real judges get 15 s to end a flood, whose onset, vectors and peak are then not checked.

Besides the [drill's checks](drill.md#the-checks-and-faults-of-06), the simulator checks the cluster's inner state:

- There is one chain of slots, and each slot that was shown is always on a majority of its voters' disks.
- Every flood that a judge reported is recorded, unless its server lost it within 0.6 s, lost its disk, or had been removed.
- Each attack is dated to a real flood, and ends only after calm. It neither repeats a flood nor merges two that a server saw apart.
- No server or reader shows a status whose lease has expired, beyond the time that a paused machine lost.

`lab/sim/tests/sabotage.rs` shows that each checker can fail, by planting mistakes such as showing a verdict before its sync. Those inside the product need the cargo feature `planted`, which the `floodwatch` binary does not use.

### What it does not cover

- **The ledger's subtlest mistakes,** which need many steps in one exact order, and **copying a long history.** `lab/modelcheck` covers both.
- **The real store.** A simulated write lands whole or not at all. `crates/store/tests` shows that the real store does that.
- **Sockets, threads, TLS, HTTP and load.** Computing takes no virtual time. Drills cover these.
- **Large cells, sampling and weak floods,** which the rig covers.
- **The servers' side of `apply`,** which the simulator imitates, and backups, `recover` and upgrades. `tests/runbooks` plays those on real processes.

## After the switch to the relay

Three seeds with the real detector failed, for two reasons.

**Cold owners (7011566, 100347).** The senders used to hold the victims' baselines, and the warm-up taught those. Now the servers' owners hold them, and they started cold, so an early flood got no name. That was the simulator's fault. The warm-up's owners now keep what they save, and the run's owners borrow it as they would from another server. Their recalls reach the senders too, though these two seeds pass without that.
A first attempt gave the baselines as a file on disk, with no cell so that no replay would be awaited. No cell means the guards' owner, so the cell's never took them. Owners in the simulator still keep no file of their own.

**A lease from a stepped clock (7000412).** That was the product's fault. A server admitted pages by its own right clock, and then took the time of the only ledger member, which was 5 s fast. Its owner dated "heard until" by the new clock, so the alarm was valid for 5 s too long. The judge now caps that date by the newest stamp that more routers than may lie have reached, as forwarding did.

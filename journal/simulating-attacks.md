# Simulating attacks, members and machines

The [first simulator](simulator.md) passed millions of seeds, and 0.3.0 still lost verdicts: to operators' commands, damaged pages and restored
machines, none of which it played. It also knew only alarms, where the ledger now records attacks with dates. Seeds below are those of the code at the time.

## Choices

**Script the detector in most seeds.** I expected the real collectors to be too slow: they need 16 s of warm-up, for 5 s of run. In the end a real seed costs
about 52 ms and a scripted one about 45, in a debug build on a busy machine, since the detector was made ten times cheaper meanwhile and the servers' own messages dominate. The script
stayed for what it can do. Its judges can be copied, so a machine can be restored with its memory. It can play a judge that hears too few routers, a carpet that narrows, and a site whose clock is a year ahead. And its dates are exact, so they are checked to
150 ms rather than 1.1 s. The judge of whole links is the real one in both. Real seeds keep the plans that they had in 0.3.0, so the named seeds still mean what they did.

**Check attacks by their own dates.** The audit goes by when a verdict was shown, and so must excuse whatever an outage delays. In a storm that is nearly everything. The new checks hold
each attack's dates against the true floods, and each flood that a judge told of against the ledger. They found four of the bugs below.

**Aim, or planted bugs go unseen.** Random faults were not enough:

| planted bug | seeds in 1,000, as first ported | after | what it took |
|---|---|---|---|
| `NoClockCheck` | 0 | 6 | Three steps in order, with the storm held off until they are done. Inside a storm: still 0. |
| `NoPurge` | 0 | 7 of the sieges | A member now proposes only while a majority answers, so a siege opened hardly any slots. It now opens all links now and then, and has a new victim every 150 ms. |
| `IncarnationFromDisk` | 0 | 0.7 of the sieges, and later 0 of 600 | The same. Rolling disks back to their last start did not help. The search for it took minutes, so the test is left to the model check, which finds it at once. |
| `StartersVouch` | 0 | 3 of the sieges | Robbing all holders of a slot as it is first shown. |
| `LoneEnd` | 0 | 2 | A judge that hears too few routers, cut off from just the other judges. I first counted 30, which were a checker's false alarms. |

## Bugs found

Until [the million](#a-million-seeds), no seed of the simulator lost or changed a shown verdict. One of the model check did show a slot that was never chosen.

| seeds | rate | where | bug |
|---|---|---|---|
| 295, 448 | 1 in 180 | log | Only voters give out checkpoints, but a wiped member asked every server in turn, with waits of up to 0.8 s. Healing took over 2 s. It now asks a voter each time. |
| model check | 1 in 40,000 | log | A voter far behind, whose fellows had all left, got no checkpoint at all, and the new voters waited for it for good. After 0.7 s with no voter at work, anyone's will do. |
| 3702 | 1 in 5,000 | log | Only members noticed that they were restored. A learner counted an answer to a read of its former life, and then lost its quorum until its own numbers caught up. |
| 1310 | 1 in 3,000 | node | A server that had missed an attack's end took a new flood for the old one, and dropped it on catching up. |
| 19, 1214 | 1 in 300 | node | With a member down, one slow clock dated a begin. |
| 909 | 1 in 3,000 | node | Stamps are cut to milliseconds, so the late end of the time could be 2 ms early. |
| 16 | 1 in 3,000 | node | After a jump to a checkpoint, an end lowered the recorded peak. |
| 7730 | 1 in 10,000 | node | While clocks disagreed, one verdict opened two attacks on one victim. |
| 14376, 70 | 1 in 2,000 | node | A member that had been away dated an end by the last that it had heard, even by the flood's start. |
| 110266 | under 1 in 25,000 | node | A flood that was passed on by a server with a slow clock was recorded as over, and then again. |
| 152754 | under 1 in 25,000 | node | Just after an outage, a member that had heard only a flood's start recorded it as over, before the judges' word reached it. Floods that are over now wait 250 ms. |
| 132254 | 1 in 50,000 | node | A dead member's wrong clock was remembered for 5 s, and made a majority with the next to go wrong. It now counts for one lease. |
| 703571 | 1 in 14,000 | node | Two kept parts of one flood stayed two after its middle was heard. |
| 359085 | 1 in 30,000 | node | An attack whose last sighting was stamped far ahead never ended: its judge gave that sighting as now, again and again. |
| model check | 1 in 200,000 | log | A machine was saved while it synced a vote. That vote and its peer's were then both lost. Restored, it finished the sync, added the vote that it remembered, and showed the slot. A member now counts its own vote only after it has heard a voter since. That costs 0.01 round trips at the median. |
| real processes | | node | After every server had restarted, an end was dated by the restart, since that is when the judges' calm began. Judges now say whether they saw the flood, and servers keep their last sightings through an outage. The simulator checks only that an end is not too early. |
| real processes | | log | One member on another history stopped the majority for good. A server now stops only if half of its voters contradict it. |

Seed 403027 still fails. With the real detector, a carpet of five times every link's rate lasts 0.3 s in a small cell with a liar. Two of its four honest vantages never confirm the step, and their slow scores reach only 4 of 15, so three witnesses are not found and no attack is recorded.
That is one of about 12,000 real seeds. Why they do not confirm is not known.

## A million seeds

At `bcb4e3b`, 58 of 1,007,000 seeds failed. These concern the log.

### A pause hides a restore

Seed 1323410 showed one verdict in two forms. It has three members.

| time, s | event |
|---|---|
| 0.27 | s0's machine is paused, clocks and all. |
| 0.32 | s1's machine is saved. |
| 0.95 | s1 and s2 choose slot 4, and show it. |
| 1.92 | s1 goes back to its snapshot, memory and disk. s2 is restarting, and so has lost its figures for the others' clocks. |
| 1.98 | s0 and s1 go on, 1.71 s and 1.66 s behind. |
| 2.04 | They choose another slot 4. At 2.11 s, s2 sees the contradiction and stops. |

A restored machine learns what it is only from a peer whose clock has gone further. These two clocks differ by 51 ms, under the slack of 100. Seed 1502446 is alike, with lags of 1.72 and 1.64 s, and gave a stale read.

Only one disk was old, which the promises allow. The plan does break their assumption that a majority of the members have right clocks. But they name wrong time as the only price of that, and say that a
shown verdict lasts however many servers stall. So I count it as a broken promise, and the checker stays as it is.

No rule among the members can cure it while two of three may commit. What s0 and s1 hold and hear is exactly what they would if s2 had died at 0.32 s and no time had been lost. The cure needs a witness outside the machine:

| witness | what it gives |
|---|---|
| The hypervisor's generation ID, which changes at a restore. Read it before each vote is sent, and recover if it has changed. | It closes the hole, where the hypervisor has one. |
| The collectors' stamps, which leap by the time that was lost. | It narrows the hole only, since a vote can come before the first report. |

The first is now built, and so is a better second, the hardware clock. [Restored machines](restored-machines.md#what-peers-cannot-tell) has those, and the proof.

### A pause delayed the copy of history: fixed

Seed 1109384 said that a verdict was gone. The only member had it all along, but a learner had not copied it back within 5 s. One page had waited out the member's pause of 1.65 s, and was taken for the link's round trip.
A lost request is repeated after four of those, so a pause of an hour would have cost four. A page that comes later than we would have waited is no longer measured.

### A leaving member with a stray file: fixed

In seeds 1262041, 1323113, 1434937, 1440345, 1523433 and 1620345 a new member never became ready. Two voters were left, and one of them was to leave. It had been restarted with a later file that was never applied, and that does not list the newcomer.
A server lets in a stranger only if that has a newer revision than its own, so the newcomer never got its second welcome. No verdict is lost.

The cure is to let in a peer that runs the revision that the log names. With that rule in the simulator's links, all six passed. The real links now have it, and also let in any member that the log has or wants.
Seeds 3193881, 3194505 and 3434441 of a later sweep were the same fault. Simply letting in everyone until a file is applied would not do: a wiped member has no log, and only its file keeps retired members out.

### A start that was too late

A server now gives a flood no grace in its first second in touch. The simulated ones started 0.9 s before the traffic, so 27 of 3,000 seeds showed some 50 ms of unknown at an early flood. We first started them 1.5 s before it.
That shifted every run, so most of the 58 seeds then passed, fixed or not, and a reviewer rightly refused it: it changed a fault test's timing to make it pass.
The start is 0.9 s again. The checker now excuses what the promise withdraws: 500 ms of unknown from the onset of a flood in the first lease. A second reviewer had found our first such excuse, of 2.1 s, too wide.

## Checks that were made stricter

| check | before | now |
|---|---|---|
| An end's date | Only not too early | Not after its flood either, unless the sites have restarted since. It found about 35 failures in 100,000 seeds, and those that I traced were [one fault](dating-attacks.md#stamps-that-cannot-be-checked). |
| An end's delay | 5 s | 3 s and the network's delay, in scripted seeds with no outage |
| Leases of a machine that has stood still | Not checked for 1.4 s | Checked within the time that it lost. With no other fault, within 250 ms and a round trip once it has heard a peer. |
| UDP and carpet victims | Owed from four times the ceiling | From twice, averaged over 0.6 s. At the ceiling itself 17 of 8,000 real seeds fail, all under 1.7 times by that measure: too few samples fall in a window. |
| A real flood's victim | Its /24 | The host that the generator chose. Seed 3386453 had two hosts of one /24, and the check took them for one flood. |

Three checks asked more than the promises do. A victim just behind a burst of 150 was held to 150 ms (4081942). Late reports had to be refused even while most clocks were slow,
though the leases that they give are true. And the record of a kept flood was taken for an end in the middle of the next.

`IncarnationFromDisk` is still left to the model check. Plain sieges caught it once in 3,000, which is a minute of four cores. I tried two aims: relaying a recovered member's promise (0 of 3,000),
and scripting the model check's four steps (0 of 400). With time running, the robbed member hears the bid again while it recovers, and casts the same vote. The mistake then
needs a rival ballot and a late message as well.

## Seed 60484568

On 0.3.0 it showed 70 ms of unknown with no cause. The trace on that release gives the cause. One member is wiped at 0.18 s, and needs both others to start. The second is paused, and
from then on hears nobody until the run ends at 4.437 s. So two of three are out all along. But the simulator counted a restart as over 600 ms after the process came up, and so saw one fault where there were two.
Its excuse for the first overlap ran out at 4.369 s, and the last 68 ms were blamed.

The product kept its promise, which counts a restarted server as failed until it is ready. It behaves the same today, until a member has been dead for a minute. The count of faults was wrong: a restart now lasts
through any unbroken run of its peers' faults. So that nothing hides there, every server must be ready 2 s after the last fault. That check found the first bug above. The schedule is a test.

## Checks that were wrong

| the check said | why it changed |
|---|---|
| A screen showed a lease that had run out. | With all clocks wrong, the reader's too, nothing can tell the time, and only the limit of one lease after the last event holds. [A new reader](bugs/alarm-outlasted-a-pause.md) shows an alarm on its server's word alone, so after a pause of that machine it can outlast its lease by under a second. A clear cannot. |
| An attack was misdated, or ended in mid-flood. | Most clocks were wrong together. Two of three that jump ahead can still record a live flood as over, and then again. |
| A region was clear while blind. | Reports came 1,001 ms late from a clock that was 10 ms ahead, and the lease was 5 ms long. |
| No alarm named a target. | Short UDP packets of one length could be voice, so the detector names their victim only above its ceiling, and the check then asked that from four times the ceiling. At twice, 7 floods in 12,000 seeds were too short to show it. They still raise an attack on whole links in time. I first took this for a fault in naming carpets. |
| A real seed did not heal within 5 s. | An end may now take 15 s of calm, if the flood was seldom sampled or the judge was restarted. Real seeds with faults get that long. Scripted ones keep 5 s. |
| A kept flood was never recorded. | The run had stopped as soon as all read clear, within the 250 ms for which such a flood waits. A healed cluster must now stay so for half a second. |
| A flood was recorded twice, or not at all. | A step of a site's stamps in mid-flood cuts it in two. And an attack that begins within 2 s of a flood's end stands for both. |
| An attack was ended without calm. | My stand-in for a judge that hears too few routers found calm at once after a silence, which the real one does not. It is no longer drawn together with lost reports. |
| A flood was never recorded. | Its only witness had been removed from the cluster before it saw the flood. A real server exits then, and the simulated one runs on. |

## Two more, in the next million

**Seed 8474377 stopped for good, saying that most disks were lost.** A newcomer lost its disk just after its addition was proposed, and was ready again as a learner a round trip before it had recovered. The addition was chosen in that
gap, every server crashed, and a member was wiped. Two of three had then never joined on their present disks, which no start can tell from a lost majority. The stop was right, but the newcomer had said that it was ready, and that is
an operator's word to go on. A server that is wanted as a member now finishes its first read only once it has joined.

**Seed 8862947 found a slot on too few disks, wrongly.** A machine was restored to the middle of a recovery. The simulator took "not ready" to mean that it had noticed, and so counted its disk as made good 5 ms before it heard a peer and began again.
It had cast no vote. The disk now counts as old until the log's nonce has changed, as in the model check.

## Holds in the stand-in

In seed 40078074 one carpet came through two cells, and was ended 1.6 s after it had stopped in the second. The real judges of that cell would have held it, but the stand-in
gave no holds. It does now. The check is the same.

In seed 50099089 the stand-in panicked on a kept flood with no entrances. A server has such a flood if it hears only from a peer that one has returned. The real judge then takes any cell's calm,
and the stand-in does too. If no other server keeps that flood, it is recorded with no size.

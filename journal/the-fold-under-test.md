# The fold under test

[The fold](runs-and-one-fold.md) had passed 40,000 histories and all but 7 of 7,000 simulated runs. But the simulator
excused one breach, 39 older tests of the node were skipped, and nobody had upgraded a real deployment to it. Each of
those hid bugs. All figures are from the development build, on three cores of a busy machine.

## The 39 skipped tests

They had been put down as tests of rules that the design changes. Most did assume such a rule somewhere. Porting them
one by one **still found seven bugs**, among them these:

- A flood that a fast clock had dated was recorded twice, and a clock that had been set back kept an alarm from opening.
- A kept flood whose routers nobody heard was opened after 7 s, not one. Now it is opened at once if no owner listens.
- An attack on whole links was recorded with the wrong evidence, and did not end after its 2 s of calm.
- A kept flood was not held by silent witnesses, as an open attack is.

Five of the tests that did run gave their late news through a call that a folding node ignored, and so tested nothing of it.

Four ports are looser than their originals:

| situation | 0.5.0 | now |
|---|---|---|
| Most members' clocks are wrong | waits for right clocks | records the flood once, with its true length, under the wrong time |
| One datagram from a slow clock | records it | waits until its owner has been told the time, since a long delay gives the same bytes |
| A size rises by 13% | shown in 0.3 s | 1.1 s, since only changes travel |
| A flood reaches a second cell | added in 1 s | up to 4 s, since a heartbeat must show that it did not just move |

## Peaks after a pause

An independent test, run by a model, pauses and kills real collectors. Peaks then read up to 15 times their size.

A waking collector moved its routers' watermarks to the present while their datagrams still waited in its sockets. One
stretch of time then seemed to have been heard for 0.2% of its length, and its samples were scaled up to match. The rig
had never shown this, because it handed over a whole backlog at once. It now reads one in sweeps, as the daemon does.

| change | wrong details in the test's two seeds, of 90 s each |
|---|---|
| None | 7 and 17 |
| Hold each watermark at the time of the last datagram read | not run: in the rig it lost pulses, and made a false attack |
| Conclude nothing until the backlog has been read, and date a silence from its start | 3 and 2 |

The five that remained had two causes. A deaf twin's heartbeats lengthened its last flood, which then joined the next.
And the gaps between the sweeps of a backlog became attacks of their own. Both now have tests in the rig.

A later campaign, with no fault at all, gave an attack the entrances of the next flood on its victim. That flood began in
another cell 2.16 s after the first had stopped, and before its run was closed. The fold presumed that the open run went
on, and recorded the two as one until the close parted them. The first fix let no run be presumed to go on once its
size had fallen to nothing. Its test passed, but a tracker's run says no such thing before its close. So now whatever a
verdict has joined on that presumption stays one attack. The gap can then be 4 s if the close is delayed on its way.

Six campaigns with five members then read peaks under half, on cores that also built the code. The test's own routers had
stalled for up to 21 of its 45 s, and send nothing for a stall. The one that was played again on quiet cores passed.

Before that last change, 25 of 30 fresh campaigns of 45 s passed, with 2,746 floods in all. None lost a flood. Three peaks read
just over double, and two under half. One carpet's attack ended 1.2 s before its smaller vector did. These are still open.

## The upgrade

Real daemons of 0.5.0, with open attacks and a kept flood, were upgraded under load.

| order | result |
|---|---|
| The servers first | Floods are unseen from the servers' stop until the collectors' restart. |
| One collector of each pair, the servers, the other collectors | All 14 floods had their dates, but two were recorded twice. |
| The same, after the fix below | All 14 were recorded once, with their dates. |

The new collectors had kept runs of floods that the old servers had recorded from their twins. The fold now reads the
spans of 0.5.0's attacks too. Its test opens a stored disk of 0.5.0, so that it outlives the old code.

An attack through two cells also came out at 1.5 times its size. 0.5.0 knew only its total, which was put in one cell, and
the other cell's new run was added to that. The test above showed this and passed, since it allowed double. An independent
test, run by a model, caught it. Nothing adds to such a total now.

## A deaf judge held an attack

The drill `wan.toml` makes a server deaf 2.5 s after a flood behind lone vantages, and servers then still said attack 5 s
after it. It looked like a flood on whole links, but a victim's attack was open. With a tenth of the routers the drill
passed, until the deafness was moved to 1.8 s after the flood, just before that judge would have closed its run.

An attack ends only when each live owner has closed its run, or has said that it cannot hear. A deaf judge's watermarks
stood still for 2.4 s, in case pages were only late, and its tracker then waited for 2 s of silence.

| option | outcome |
|---|---|
| End the attack on the other judges' calm | It is the planted bug "one close ends a leg". |
| Give a run up after less silence | The 2.4 s alone take too long. |
| Give a run up when its watermark is 2 s behind | Caches and queues are that far behind all day. |
| A judge that has had no page for 1.2 s gives up its runs | Chosen. A judge of whole links does the same. |

A judge that goes deaf to only some of a cell's senders still takes the long way.

## The simulator

Its checks had excused any late end while some twin was silent, and any date while some clock was wrong. They now do so
only where that fault touches the flood. Three allowances remain that 0.5.0 did not need: the wait for a silent twin,
the second attack that late word of an earlier onset makes, and a cell whose only judge is not a member.

| causes that the stricter checks found |
|---|
| A judge's tracker dated nothing before its own start, so forwarded samples of a flood that was over seemed new. |
| A peer's wrong clock dated a flood on whole links. |
| A judge passed on the stamp of the last page that it took, so a liar could renew an alarm's lease. |
| A sender's restart counted as time in which it had been heard, and silence counted toward the 2 s of calm. |
| A flood on whole links just after a victim's end was taken for that victim's. |
| The judge on a removed server held an attack open. |
| A judge whose machine had stood still took its backlog for a new flood on whole links. |
| A server that had stood still without knowing it took a collector's clock for fast, and dated a flood 0.3 s early. |

Two more were faults of the simulator itself: its scripted owner never went idle, and a checker read a wrong clock.

| fresh seeds | failed |
|---|---|
| 3,000, with the stricter checks | 4 |
| 12,000, midway | 3 |
| 16,000, later | 4 |
| 4,000, before the last two fixes | 2 |
| 8,000, after them | 2, which are now tests of known bugs |

Each row follows the fixes for the row above. A core plays about 25 seeds a second, so the
aim of a million takes 11 core-hours, and has not been met.

## Wrong records through faults

Independent tests of the daemons, run by a model, and `rig gate faults` found these. Each cause has a test that failed before its fix.

| wrong record | cause | cure |
|---|---|---|
| An attack on whole links, of no length, when the servers return | The links wait for a victim only if the region has one. That was asked of the state before the fold, so victims that came in the same fold did not count | Count them |
| The same when all collectors die in a large flood: 5 of 6 tries | The victim explained the links only until its last heartbeat, but link reports go on until the death | It explains them while its owner counted as live |
| The same when a region returns from another zone | Copied attacks do not keep their number of routers | They explain the links anyway, since that zone had its own judges |
| A service is named after both collectors lose their disks: probably 3 of 24 stories | A server with an empty disk answered first, and that settled the baselines. The daemon asks all, but did the same if the others were out of reach | Only a majority can say that there are none |
| Clear in a flood while 95% of the exports are lost | Single fresh datagrams renewed the lease | See below |
| An end is dated when silent routers return | Two samples from before the silence were divided by the first 60 ms after it | Old samples begin no run |
| A cached flood is split at its second vector, after an outage | Another victim's end was unacknowledged, so none of the sender's runs was presumed to go on | A run that has just been sent is |
| A hole of 1.5 s before a twin's attack | A killed collector's last sight is a guess | It reaches an attack that follows within 2 s |

`rig gate faults` failed in 5 of 24 fresh stories of 20 minutes. After the fixes for the links, the baselines and the loss, it failed in 2 of at most 60 others; that run was cut short.
One of each set is left. A restarted collector could not see a queue, which is a limit, and a carpet took the first fragments of a flood on one of its hosts.

For the loss, a carpet was played 20 times in each case, with routers that flush after 20 ms and after 150 ms.

| a router abstains | reads clear, with 95% lost | with 90% | calm reads unknown, with 90% lost | with 80% |
|---|---|---|---|---|
| Never | 18, 11 | 0, 5 | 0, 2% | 0, 0% |
| From a datagram that stands for eight times its samples, until one stands for twice | 2, 0 | 0, 0 | 44, 81% | 0, 3% |
| Chosen: from such a one after a pause, until one follows no loss, or for 3 s | 0, 0 | 0, 0 | 64, 90% | 0, 12% |

One cure was taken back. A wrong clock is not corrected for the runs of an earlier boot that was never told the time. So the next boot made them its own, if its clock seemed to have run on.
Simulator seed 14001233 then recorded two false attacks: a right clock had been stepped by 2 s across a restart. The file and the new clock are the same in both cases.

The two things that the fold reads [beside the ledger](runs-and-one-fold.md) stay. None of these faults came from them, and each way to do without them delays ends or adds slots.

## Wrong guesses

- **The late end came from forwarding.** A test had been written around that reading. The cause was the tracker's clock.
- **A run on whole links that nobody owns should keep its waiting time.** It mended one test and broke others.
- **After an outage the victims' runs came too late for the links.** Three longer waits were designed. One scene in the rig showed that both were recorded in the same step.
- **The old tests that the fold failed were out of date.** See above.

## Still on the consensus thread

[The scribe](servers-in-a-campaign.md) has since taken most of this.
Entries are applied there, and checkpoints are encoded there. With 16,000 open attacks a checkpoint takes 33 ms on
average, and took 156 ms at worst. The ledger expects a checkpoint of its head before its next step, so moving the work
means that it must accept one of an older slot.

# A second review

One reader, a model that had written none of the code, went over the catch-up, the detour, the changes to sFlow and capture,
and the faults that [had been left](assumptions.md). The machine was a busy 32-core AMD EPYC VM.

## Faults fixed

**A hairpin hid a port's traffic.** To count a packet once, a port that samples a packet which came in by it is taken to sample
all that enters, and other ports' samples of that traffic are left out. But on a router that samples only what leaves, a packet
that leaves by its own entrance looks the same. One such sample in 1.2 s hid everything else that entered there, floods included.
Such a sample now says nothing about its port. With both directions sampled it counts twice, as it did.

**A feed that never had traffic read clear.** An operator who forgot the mirror session expects unknown. Treating the source as dead
until its first packet was rejected: it would learn no baseline, and then take a flood that is its first traffic for normal. So it learns, and
only its calm reports abstain. A switch sends LLDP to any port, so the proof is an IP packet, or more than 16 of any kind in a slot. The proof is not
saved, so a vantage that restarts on a silent link abstains until the next packet. A stray IP packet on a dead mirror still counts.

**A kill between a failed sync and the cache drop.** Dropping at every start makes all starts cold. Instead the lock file has a length of 1
during each sync, and a start that finds that drops the cache. Nothing happens after the failure any more, so there is no moment at which a
kill matters. Without the drop at the start, the test keeps 0 of 1,201 verdicts. The two `ftruncate` calls take 9 us on ext4, in a loop
of their own. Only a kill in mid-sync now gives a cold start.

**One user for all units.**

| option | why not |
|---|---|
| One user, with `InaccessiblePaths` | A process can reach another of its user through `/proc`. |
| A new user for the controller | Its commands may rely on files anywhere, and would fail only at the next flood. |
| Change owners when the package is installed | The old processes still run then, and scripts that install files for the old user would break the server. |

So the server and the vantages got new users, and each unit takes over its files when it starts. Under `systemd-nspawn` (Debian 12), a server, two
vantages and a controller were deployed by the old docs, upgraded and restarted, and then deployed afresh. All ran, the server was ready, and only its user could
read its file. No traffic was played.

## Read, and found to hold

- **Catch-up.** Votes and answers still leave only from what is synced, and recovery waits for the welcomes' heads. A history grows only through `Run::after`. What
  is asked for, held or unwritten is bounded, and so are the source's queues.
- **The detour.** A key belongs to one process and one peer, so no nonce repeats. Nothing is answered. A former life's messages fail the ledger's check of
  incarnations, findings merge in any order, and `Relearn` is not sent twice. Under 270,000 junk datagrams a second on the peer port, the node's thread
  went from 2 to 7% of a core, and the median read stayed at 1.8 ms (one run of 3 s).
- Left: a late copy over TCP can put a cell's gauges back until the next view. And a captured datagram that is replayed is refused, but does not
  make the reader rest as junk does, so it costs the node's thread a decryption each time. Both are by reading.

## Checks that had been changed

| check | judgement |
|---|---|
| Congestion's allowance, from 6 to 8 s | Looser. It is 6 s again, and passes. With the pause removed, all three cases fail. A harsher trial, in which the flood also took 75 or 90% of a link of 0.6 calm loads, failed at 6 s; the 90% passed at 8 s. |
| Many targets, from 20 to 14 | **Looser, and still a miss.** At 20, sampled cells of 12 leave targets out in 24 of 80 trials. No other cell does. |
| `a_clear_needs_a_third_of_the_honest_and_no_liar` | Exactly a third is all that can be had with 40% lying. Below that it now demands more. |
| `changes_go_to_all_judges_and_renewals_in_turn` | Rightly replaced, as the behaviour changed. It counts exactly, and fails if a return to calm goes to one judge. |
| The simulator's sabotage, from 5,000 seeds to 20,000 | Looser. Only the three new, rarer bugs get the longer search now. |
| `a-third-lie`, and the host targets | Fair, since the failing cases are kept as scenarios of their own. |
| `lone-vantages`, `drowning-far-away` | More onsets are timed. But the second no longer has 40% of a cell late for 24 s on end. |
| An alarm raised by distance | Rightly accepted, but any distance over 2 passed. An opening alarm must now be beyond the honest radius. |
| The other corrections to `tools/blackbox` | Fair: they excuse only the recorder's own pauses, a busy output and the run's end. |

## A later reading: recovery, duels and an alarm's targets

Another model read the roll call, the waiver, the rule for leaving a ballot, and the audit of targets. Each fault below was played, and all are older than those changes but the last.

| fault | schedule | found by |
|---|---|---|
| One member's attack is not enough | Of three, s0 votes for a clear, tells only s1, and dies. s1 has promised a higher clear, and s2 wants none. Knowing of a vote, s1 bids nothing; short of promises, it cannot leave. It lasts until s2 wants something. | reading, then 1 run in 20,000 |
| A start waits for a dead member's verdict | Of five, only s1's welcome names a verdict, and s1 dies. The others learn it during a short cut. Running members are never asked again, so the starter has no source until the region's next verdict. | reading |
| Growing reads as a lost majority | `replace` from one member to three: the kept disks are fewer than the new overlap. | reading, then real processes |
| Shrinking hides a lost disk | `replace` from five to three, or three to two, with one staying disk empty. The marks are counted against the new, smaller overlap, and **a verdict changes**. | reading |
| A waiver among two members | It leaves no majority, yet was accepted. It is used before any peer can void it, so an old copy reads ready. If the other disk is then lost, **a verdict changes**. | reading |
| The roll call waits for the excused | A member that was declared dead answers once while starting, and dies again. | reading |

The searches had missed them because `wander` healed every member before it asked for progress, and knew no operator's command.

Five are fixed, each with a test. The shrinking is only guarded: `replace` refuses on the disk that is empty or not caught up, and an operator who starts the others anyway
loses the verdict. To have the ledger notice, the staying members would have to tell the empty one that its mark is needed, and a welcome has no field for that.

What held, with throwaway searches on the ledger alone:

- **Duels.** A connected majority, any fixed one-way cuts among the rest, round trips of 2 to 550 ms, loss, slow disks, and slots left half done by clears and restarts.
  Of 480,000 runs each, these had no commit in 60 s: 36 with the old rule, 4 with old and new members mixed, and 1 with the new rule, which is the first fault above.
  No verdict changed. The waiting has a price on long links: at 550 ms the p99.9 of three members rose from 1.9 to 2.3 s.
- **Waivers.** 180,000 runs of restarts, wipes, old disks and waivers, with three and five members, lost nothing, and every member started once all were healed. Old disks
  met waivers only on the waiver's own member, since the rest is the stated risk. The waiver's test fails on the code before its fix, and passes after.
- **0.1.0 beside 0.2.0.** If five mixed members all restart at once, the roll call does reach old ones, which drop the link as malformed. All 24 such starts
  on loopback finished, most in 0.3 s and the slowest in 2.8 s, against 0.1 s unmixed.

**The audit of targets.** The old check was wrong to fail seed 4450650: its two floods were 0.7 s apart, and a server takes those for one. The new check
was stricter about clears: a build that adds ended floods' targets to an alarm fails it in 8 of 4,000 seeds, and never failed the old one. But it was looser about outages.
It passed an alarm that named a flood which had ended 7 s, or any time, before, even one that was over before the outage began. Now floods must also
lead from that one to the alarm, with no gap of over 3 s. That still fails the 8 seeds, and passed 100,000 fresh ones. A gap of 2 to 3 s inside an outage is still excused,
as findings outlast their flood.

## A third reading: skipped findings, notes and remnants

Another model read the cures for [overload](overload.md), the [remnant](holding-an-alarm.md#a-remnant-asked-for-late) and the [kinds](kinds.md). Four faults are fixed, each with a test that failed first.

| fault | schedule | fix |
|---|---|---|
| A clear less than 2 s after a flood | Under an open alarm nothing repeated a flood. Members that skip a judge's news miss a pulse, or a remnant, which is one finding, and take the calm on both sides for one stretch. The pulse's targets are lost too. | For 2 s a calm finding travels with the flood before it. My first version did so with no alarm open too, which dated a late alarm to its flood's end. The test loses the news in the node's own rig, since no rig in virtual time runs `backlog.rs` with a node. |
| Targets skipped | A slow node kept only the first and last of its own findings of a flood. The first may name none, the last none, and those between six at a time. | A finding that adds a target stays. |
| Liars reopen an alarm | Servers count the calm from a finding's `seen`, and the judge timed its last call from the finding itself. Liars who make up a remnant's count with stamps 750 ms old let the clear come first. Their next remnant is a new alarm with no witness. | The last call ends by `seen` as well. Of 200 sampled ramps in cells of 12, two flapped before and after. |
| A judge stops asking | It drops datagrams for a second during 95% loss, and says *overloaded*. It still believes the vantages to be at the top level, and the reports that would correct it are lost. A calm cell read unknown for 2 s more, against 0.5 s at 64acdb1. | Saying so ends that belief, and it is 0.5 s again. Of the 192 tight hosts below, four then never recover, not two: all have a fifth to spare, and a note that costs five reports. |

**Liars can lengthen a hush, and I left that.** They need only pass for vantages that have yet to stop repeating, and it stands for 2.5 s: the rule that was turned down for
this very risk. The figures are from the model in `network.rs`, with 95% of reports lost and 25 liars who feign the top level. Hosts are the 192 runs of the overload table, replayed with onsets of my own. All are from before the fourth fix.

| | 64acdb1 | kept | with the liars taken off that count |
|---|---|---|---|
| a calm cell known, when the loss rests in each pause | 100% | 72% | 100% |
| the same for a flooded cell | 100% | 87% | 100% |
| a calm cell unknown, when the loss returns after 0.5 s | 0 | 343 ms | 0 |
| the same for a flooded cell | 0 | 169 ms | 0 |
| tight hosts that never recover, with no liar | not run | 2 | 8 |

A few honest stragglers fill a tight link just as well as the liars could, so the judge cannot tell them apart. An open alarm stays open meanwhile, and a host that never recovers is worse.

**Tests that were changed.** Of the detector's 66 earlier tests, 62 pass unchanged on the new code, all of `congestion.rs` among them, so its move to the shared model hides nothing.

| fails unchanged | ruling |
|---|---|
| Three that expected no vote for `volume`, or `volume` with no votes | Rightly replaced, as the behaviour changed. The new ones demand the vote too. |
| `repetition_is_bounded_and_stops_for_an_overloaded_judge` | Its note asked for repeats and named a report of that same moment, which no judge does: it asks after seven beats of silence. Dating it 300 ms back is fair, the assertions are the same, and the loss tests with a real judge pass unchanged. |

**Read, with no fault found:** the turns of the peers' links cannot be held for good, each queue has a bound, a skipped or delayed finding can only shorten a lease, and a kind still needs f + e + 1 votes.
A replayed *overloaded* note works for 15 s, as stated, but a new witness's first reports still go to every judge.

A sweep of 60,000 fresh seeds also found 7011566, which fails with and without these fixes: of five members one dies in mid-commit, votes cross until round 4, and that round's wait makes the alarm take 430 ms.
So does 7102397, in the next 60,000. A server's clock is 1.6 s back and all reports are late, so they look fresh. Cut off, it loses its peer's time after 500 ms but keeps its quorum for 900,
and in between gives a lease that ended 1.2 s before. The reader with the wrong clock shows it.

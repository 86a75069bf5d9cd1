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

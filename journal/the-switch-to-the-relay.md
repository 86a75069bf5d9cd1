# The switch to the relay

Split cells, lone vantages and guards that span cells are [relayed](the-relay.md), in the daemons as in the rig. Forwarding is deleted. **Its last commit is 6485f7c8,** where it is still the default, and `FLOODWATCH_RELAY=1` chooses the relay. This page is about the servers' side.

## Where the owners run

| question | chosen | the other way |
|---|---|---|
| Who drives a group | The region's judge holds its `Owners`, so the daemon, the rig, the simulator and `evaluate` run one piece of code. | Beside the judge, as the rig first had them, each of five shells needed its own glue for keys, calm and revisions. The rig's glue had already gone wrong twice: it dropped unconfirmed floods, and read a whole collector's filtered stream as its cell's. |
| What a judge waits for | Nothing. It posts revisions, maintenance and handovers, and reads the last turn's `Progress`. | Forwarding took the trackers' lock for each of those, under the lock of all judges. |
| How many owners | All three judges. | Two would save a third of the work. The note has the flag for it, and nothing sets it. |
| How far calm counts | For each sender, until its newest relayed record. | The rig first used the time at which more than f routers were heard. If only the other senders' large datagrams were lost, their links then read clear beside a flood that nobody weighed. The strict rule ends a clear about 0.1 s sooner. |
| The owner's clock | The server's monotonic clock plus a day, with real dates. | A server's clock starts at zero, so a gap from before a restart could not be expressed. With the dates of 1970 that forwarding used, a handover's onset lay in the far future, so nothing was ever unlearned, and daily peaks aged wrongly. |
| When a server is ready | When each owner that hears its routers is warm, or has asked the other servers and found nothing newer. | Waiting for warmth alone keeps all servers of a new cluster unready for 16 s, though none could do better. |

## Gaps

The rig kept one time for each group, and lost a gap at a revision, at a restart, or if its sender went away again. Now each sender has its own missed time. A replay hands back what it has not played, whether its sender stopped answering, a revision came, or an urgent gap took its place.

- **A sender's restart is a hole.** It may have been cut off before it went down, and its numbers then show nothing. A replay ends at once if the ring has nothing of that time, and pauses where the missed senders have nothing for 20 s.
- **One turn a minute for the holes of f routers or fewer was too few.** Four vantages that restarted 3 s apart each had such a hole. The first took the turn, and the flood, which needs two, was still not recorded after 45 s. Four turns can now be saved up.
- **Live runs wait up to 3 s for a replay, as they did for tapes.** The first form waited for a saved copy of the baselines before it held anything, and so let a restarted owner's first run out. The second asked that the senders be heard, but the first page that arrives can be a repeat that is 3 s old. Both recorded floods in two parts.
- **Holding all runs or none was too coarse.** With one vantage cut off, a flood that needed it was always recorded in two parts, since a liar must not be able to hold every alarm up. Now a gap of few routers holds just the floods that f others or fewer show. Liars could hide those anyway. A held end goes out as unheard meanwhile.
- **A replay goes on for 3.5 s after its gap, and not 1.5.** A flood that ended with the gap was left unheard, and joined to the next: 4 of 1,241 pulses.
- **An owner saves every second while it is cold.** Saving once, when the tracker became nearly warm, kept only the first lone vantage's baselines. A restart then learned a flood that had just begun.
- **After over a minute away, an owner skips what another has weighed.** Otherwise a server that was down for a day would replay the rings' whole reach against today's baselines. It learns that from the baselines that it borrows. The ledger's watched time would not do: it is a minute old, and says nothing of single senders or of guards.
- **Time that no ring holds needs no message.** The second instance reports the time in which it heard most routers, as a live one does, and the rest stays unwatched.
- A replay gets 8,192 samples of work in each turn. Restoring its baselines is still one call.

## What the switch made worse

| symptom | cause | cure |
|---|---|---|
| A deaf owner's attack was shown 0.7 to 1.3 s too long | Its clock stands still while it waits for repeats, so its runs stayed active | It reports them as unheard as soon as it waits, and again while it is deaf. Without the second, its last samples revived a run 3.5 s later, which could join two pulses |
| After a server's death, an end was shown 4 s late | Only forwarding's trackers said that they had heard their whole group calm, which is what lets the fold stop waiting | Every tracker says it |
| An owner that heard 3 routers of 8 joined floods that were 8 s apart. The first guess was the fold's comparison of owners | Only forwarding's trackers gave up a run when they heard too little of their group | Every tracker does. At first that delayed a whole cell's end by 0.2 s when three routers fell silent, so it now waits a second longer than an ordinary end takes |
| After a pause of 3 s of all senders, an alarm came 0.9 s late | The rig gave an owner one turn in each step, so a backlog took a second | The rig goes on while there is work, as the daemon does |
| Overloaded owners lost 6 of 1,241 pulses, and joined 12 | Pages waited in the queue while the tracker's clock ran on. No record was missing, so nothing was replayed | A page that the clock has passed by a second is dropped, and so becomes a hole |
| On real sockets, replays took 4 to 6 s, and 9 of 480 floods were recorded in two parts | A server reads four sockets in turn, so a sender's answers overtook each other. A replay took only the next in order, which gave it about one page for each question. The rig delivers in order, and never showed it | Early answers are kept, and each turn's pages are sorted |

Still worse: a carpet that widens in an outage is dated as ended 0.9 s early in one scene. The tracker takes the wider carpet's share off all the time since it last tested the narrow one, so the error depends on the phase of its tests.

## Figures

`cargo run --release -p floodwatch-rig --example outages FIRST_SEED SCENES FAULTS` plays pulses through random faults, a sixth of them behind twins. Alarms on whole links are not counted.

| | pulses | lost | joined, parted, misdated or missized |
|---|---|---|---|
| One fault, forwarded | | | about 3 in 1,000 |
| One fault, just after the switch (7001, 48) | 1,241 | 6 | 19 |
| The same, with the cures above | 1,241 | 0 | 0 |
| Three faults, forwarded | | | up to 5% |
| Three faults (8001, 72), before the hold for few routers | 1,885 | 0 | 3 |

The rows for forwarding are the known issues of 0.7.0, and were not measured again.

Twelve scenes of lone vantages and split cells on real processes all give the right record. An independent checker also played split cells on real processes, for 300 s each, with up to three faults at once:

| | floods | faults | lost, false or clear | wrong details |
|---|---|---|---|---|
| Just after the switch | 480 | 38 | 0 | 21, and an alarm with no victim |
| With the cures | 559 | 34 | 0 | 2 peaks under half, both while the machine itself stalled |

Runs with many outages of all servers, on a machine that others kept busy, did worse than 0.7.0: 24 wrong details in 153 floods against 8, and one pulse lost. Replays ended 4 to 8 s after the servers' start, so the 3 s hold ran out first. The rig's replays take no CPU, and never showed that. Why they are so slow is not measured. A replay weighs the gap, up to 5 s since the last save, and 13.5 s around those, and all three owners do so at once from one sender's budget.

So a flood that was there when the gap ended, and an end, now wait up to 10 s. The calm that ends an attack which the owner has never seen waits up to 30 s, even at a cold owner, and alarms on whole links wait with the floods. **That gain is not shown.** The one run with it had a load of 100 to 300 on 32 cores: replays took up to 30 s, and 553 floods had 20 wrong details, where the same seed had had 14. None was lost. The next things to try are a shorter lead-in, one owner that replays for all, and a fold that lets an attack's onset move.

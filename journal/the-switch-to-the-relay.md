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
- **After over a minute away, an owner skips what another has weighed.** Otherwise a server that was down for a day would replay the rings' whole reach against today's baselines. It learns that from the baselines that it borrows. The ledger's watched time would not do: it is a minute old, and says nothing of single senders or of guards.
- **Time that no ring holds needs no message.** The second instance reports the time in which it heard most routers, as a live one does, and the rest stays unwatched.
- A replay gets 8,192 samples of work in each turn. Restoring its baselines is still one call.

## What the switch made worse

| symptom | cause | cure |
|---|---|---|
| A deaf owner's attack was shown 0.7 to 1.3 s too long | Its clock stands still while it waits for repeats, so its runs stayed active | It reports them as unheard as soon as it waits |
| After a server's death, an end was shown 4 s late | Only forwarding's trackers said that they had heard their whole group calm, which is what lets the fold stop waiting | Every tracker says it |
| An owner that heard 3 routers of 8 joined floods that were 8 s apart. The first guess was the fold's comparison of owners | Only forwarding's trackers gave up a run when they heard too little of their group | Every tracker does. At first that delayed a whole cell's end by 0.2 s when three routers fell silent, so it now waits a second longer than an ordinary end takes |
| After a pause of 3 s of all senders, an alarm came 0.9 s late | The rig gave an owner one turn in each step, so a backlog took a second | The rig goes on while there is work, as the daemon does |


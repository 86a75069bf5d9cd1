# The record's older known faults, traced

**Found by** the simulator's last million seeds, and earlier checks on real processes. A model traced them for this release.

**How it showed, and its cause.**

| what was seen | cause | outcome |
|---|---|---|
| Seed 10440217: a flood was never recorded | One server saw it, in one late report. Its link carried 10 kB a second and lost 37%, and it was taken out of the cluster 0.3 s later. Nothing that it said of the flood arrived | No fix. To remove a server is to give up its disk, and must work when it cannot be heard |
| Seed 10955019: a flood was never recorded | It was recorded, a year ahead. The site's clock and a member's were both that far ahead, and every server had just restarted | No fix. Nobody remembered the time, two of the three clocks in reach agreed, and an attack must begin meanwhile. With a time to carry, [such stamps are dated anew](stamps-that-come-true.md) while no quorum answers |
| Seeds 10593373 and 10627675: alarms 87 and 23 ms late | The commit took 3 ms. In a cell of four or five with a liar, a quiet link was needed as a witness, and its flood was at or under its part of the floor | Open: it is the detector's rule for [small cells](../whole-links.md) |
| Seed 9238099: a flood in two parts, around 2 s with its vantages down | Not traced on its own code. It is what [ending a kept flood on silence](kept-flood-ended-by-silence.md) looks like | That is fixed |
| Two of five clocks ahead read unknown | The entry was out of date | `two-clocks-ahead.toml` holds on 0.4.0 too, and has left `limits/` |
| A verdict that was proposed as the quorum went is shown later, as open | A vote that was cast may be part of a majority that has shown the verdict | No fix. To drop it could lose a shown verdict. Its old `epoch` tells readers |
| An end is dated by the restart, if all servers and collectors restart | Whoever saw the end had not written it down | No fix for an end while all are down: nobody saw it. For one just before, it would take a sync for each sighting |
| Most members' clocks jump together | The time is what a majority says | No fix in general: that cannot be told from a pause of all their machines. A kept flood is no longer ended by the time alone |
| A server dies within 0.6 s of a flood in an outage | It had not reached the disk | [Cut to the promised quarter of a second](kept-flood-written-late.md). Some window remains with any disk. The collector repeats a flood that goes on |
| More than 16,384 victims wait in a region, or one that only a cut-off judge saw waits for 4,096 later ends | Memory and the checkpoint are bounded, and an outage is not | No fix without some bound. A seventeenth flood on one victim lengthens the last, and is not dropped |
| An end takes up to 4.2 s if a collector falls silent just after the flood | Silence is not calm | No fix: until it is heard again, nothing tells this from a flood that goes on. The end has the right date |
| An upgrade in mid-flood recorded a short attack on whole links | The converted /24 gave way to its host | [Fixed](nameless-attack-as-a-carpet-narrows.md). In a large cell the links show a flood [before any victim can](../onset-to-reader.md), so only a missed deadline would spare that record |

**Fix.** The simulator had missed [every way](kept-floods-lost.md) in which kept floods were lost, for two reasons. Its runs lasted under 4.5 s, too short for a flood to come and go in an
outage. And its checker shared the product's mistake: any attack with a common address stood for a flood. It now has a weather of one long outage, and asks for cover of both
addresses and time.

**What did not work.** The new weather does not reach the 4,096 remembered ends, which would cost a hundred times a usual seed. A test of the node does.

**Cost.** The checker no longer calls two floods merged if no server that saw the first could hear the calm between them. Silence ends nothing, so they are one.

**Test.** `lab/sim/src/plan/outage.rs`, in 1 of 32 seeds.

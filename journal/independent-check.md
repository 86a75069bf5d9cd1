# The independent check

The checkers were models that read the brief, the contract and `docs/`, and none of the product's source but for the tests that they reviewed. This page has
[the second check of 0.4](#the-second-check-of-04), [the first](#the-check-of-04), and [those of earlier releases](#the-checks-of-01-to-03).

## The second check of 0.4

The first check left three gaps. It had never run on separate machines, it left whole features unchecked, and nobody had traced the 33 runs that failed on its last build.

### What was added

The [first check's table](#the-promises-and-how-each-was-checked) still holds. These promises had no check from outside. Names are stories or functions in `lab/blackbox`.

| promise | from | checked by |
|---|---|---|
| Nothing that clients saw is lost on separate machines, through power loss, cuts, lost disks and changes of members | brief | `hosts/`, with every check |
| Routes, blackholes and Flowspec rules reach a router with their next hops and communities. They outlast the controller, and return after ExaBGP's or the router's restart | docs | `bgp`, with real ExaBGP and BIRD |
| Policies by prefix, customer and size; `confirm`; `never`; budgets and who is displaced; a reload; `release --all` and `resume` | docs | `bgp` |
| IPFIX with and without packet sections, and NetFlow 9, alarm in time and vouch for calm. Cached NetFlow 5 alarms, is `slow`, and abstains. Templates outlast a restart | docs | `formats`, with exporters written from the specifications |
| Each role may do just what is listed, and orders bear its name. A revoked token's stream ends, and no server takes it again | docs | `tokens` |
| A flood through f routers is listed and never recorded, whatever restarts. What is listed is real | contract | `lone`; `unconfirmed_floods_are_real` |
| With one of three members dead, a restart takes `start-without` for a minute, and no command after that | runbooks | `bereaved` |
| A collector that was cut off from its routers dates nothing wrongly | contract | `gaps` |

Still not checked from outside: the page; the upgrade from 0.3.0; the webhook, Alertmanager and syslog outputs; longer holds for a flood that returns; `--forward`; a company's
certificates; IPv6 routes; and machines that are resumed with their memory.

### Separate machines

`lab.blackbox.hosts` draws a timetable and issues every revision beforehand. Each machine then follows its own part, and takes it up again after a power cut, so nothing
has to reach a machine during the run. Power and the network are cut from outside. Three choices mattered:

- **A disk is lost only when the runbook would allow it:** the machine first reads every member's metrics. If they are not all ready and whole within 6 s, it is a kill. Every other
  fault falls at any time.
- **A dead member that has not been replaced after 20 s comes back on an empty disk.** Without that, a restart of one of the other two waits for an operator, as the promises say.
- **No deadline binds until the faults end,** since the record knows nothing of the network's. Every other check does, with the dates of attacks and that each flood is recorded.

There were five servers' machines and two collectors' of one core each, and one of three or four cores for 24 routers, the clients and a controller. All were AMD EPYC VMs, 1 to 2 ms apart,
with TLS and tokens. Their clocks were set together first, and drifted by up to 40 ppm. Members went from three to five and back, with a dead one replaced after each step: nine changes in 540 s.

| build | faults by timetable, and from outside | verdicts | floods recorded once | lost, changed or backwards | other breaches |
|---|---|---|---|---|---|
| ccda907 | 134, 80 | 806 | 460 of 460 | none seen, but the HTTP clients reached only the first five servers | Findings 1, 10, 13 and 14 |
| 5661589 | 134, 44 | 828 | 465 of 465 | 0 | None of the product's |
| 2959909 | 179, 47 | 845 | 468 of 468 | 0 | Finding 18, three times |
| **14b4de8, the final code** | **175, 46** | **869** | **467 of 467** | **0** | Finding 18, four times |

The last run's 221 faults were 72 kills, 80 pauses, 17 wiped and 6 old disks; 18 power cuts, three of them of all servers; 9 freezes of all servers; 11 cuts both ways and 4 one way; and 4
spells of 25% loss. A few fell on a machine that had no server just then. All nine changes of members took effect, and all 357 orders were kept. Half of the floods were named within 101 ms. The slowest took 16 s:
a member had restarted while another of three was dead. Dates were at most 0.02 s early for a begin, 0.63 s early for an end, and 1.2 s late.

### New findings

| | what happened | shown by | outcome |
|---|---|---|---|
| 4 | **It was the check.** 28 real steps of a collector's clock, of 1 to 5 s either way, dated none of 149 attacks early | separate machines | `clock.c` now moves the kernel's arrival stamps too |
| 1 | Still there: after a power cut of all servers, 14 ends of 460 were dated up to 4.2 s late | separate machines, `recovery`, `tokens` | Fixed. Rechecked: 0.7 s at most |
| 10 | It needed no fault. An end that just missed another attack's verdict waited half a second more | `lone`, `formats` | Fixed. Rechecked |
| 13 | **A victim whose attack had just ended was listed as unconfirmed,** for 0.25 s, or for 2 s with a slow exporter among its entrances. A policy with `unconfirmed` would have diverted it again | `lone`, `formats` | Fixed. Rechecked |
| 14 | **An attack was dated 2 s early** if it began as a collector's cut from its routers healed. The lost samples were made up for, and laid back into the gap | separate machines; now `gaps` | Fixed. Rechecked |
| 15 | A flood with the normal mix, aimed at one host, alarmed with no victim, so nothing was diverted. The scenarios date from releases that named its /24 | `on-the-heels`, `thin-siege` | Fixed. The first fix ended that attack in mid-flood, in `thin-siege` and `flood-on-flood`. Both rechecked |
| 16 | A carpet that doubles sampled links for 1.7 s alarms in time, but got no target in 2 of 6 pulses | `late-alarm` | **Open** |
| 17 | `ca.pem` is good only for the servers' names of its revision, so `curl` refuses a new server on an old host. The runbook did not say so | separate machines | It does now |
| 18 | **A size can read two to three times too large,** when a collector is paused for 1 to 3 s during the flood, though its twin is right. A policy with a threshold could act on it | separate machines, 7 of 935 floods | **Open** |
| 19 | An IPv6 carpet on a /44 is named as /48s that begin and end every few seconds, so one can end in mid-flood. The region's alarm stays open | `full-size`, 3 runs of 5, each on a full machine | **Open** |
| 20 | **A restarted controller withdraws a route whose victim is under attack again,** if the output had not acknowledged that withdrawal before the crash. It sends that before it reads the verdicts that it missed. The route was back after 0.06 s once, and not within 2 s at a slow output | `power-full-size`, `five-die-in-commit`, once each | **Open** |
| 21 | `divert` exited 2 and said that every controller refused the order. One had, and the other, whose rules allowed it, was restarting | `bgp`, once | Fixed after the last run; not rechecked |

### Why the first check's last run failed

The same scenarios on its release build, ccda907, with four cores for each job, held in 88 of 103.

| cause | runs | how it was told |
|---|---|---|
| The product | 12 | The generator was on time, or the fault was no matter of time: five clears leased into ACK floods, findings 1, 11 and 15, the controller's clock, and an attack in `full-size` that ended in mid-flood |
| One generator thread was full | 2 | `late-alarm` and `rolling-restarts` lagged by 713 and 377 ms at p99, on a machine that was half idle. Liars that spam sent 120,000 datagrams a second from two processes. The drill now spreads them |
| The machine was full | 1 | `power-full-size` left a tenth of 8 cores idle, and five alarms were up to 36 ms late |

**One of the four VMs lost 26% to 49% of its time to the hypervisor,** and the others 2% to 5%. Three drills missed deadlines on it, and held when they were played again on another; they count as held above.
That may be what the earlier runs met, but nobody had measured it. Each record now has the machine's idle and stolen time, and a broken run prints them beside the recorder's longest stall.

### The final code

**14b4de8 held in 103 of 109:** the 16 stories, 24 drawn scenarios with power cuts, `mixed/` with `root/`, and `routers/collectors.toml`. They ran two at a time on VMs of 8 cores, and the three of full size alone.
No verdict was lost, changed or reordered, no read went back, no attack was false, and no clear was leased into a flood. Each of the 31 checks caught a corrupted record.

| broke | why | played once more, with more room |
|---|---|---|
| `late-alarm` | Finding 16 | |
| `bgp` | Finding 21 | |
| `full-size` | Finding 19. Four alarms were late, with 6% of the machine idle and the generator 69 ms behind | Held, on 32 shared cores |
| `power-full-size` | 16 alarms were late, with no core idle and the generator 68 ms behind | Every deadline was met on 32 shared cores. Finding 20 |
| `many-regions` | 40 alarms were late, one by 56 ms, beside `late-alarm`, with the generator 27 ms behind | Held alone: 130 ms at most, of 180 |
| `five-die-in-commit` | Nine alarms took up to 228 ms, of 200. The generator was on time, and the machine at worst 30% idle, so **the cause is not shown** | Every deadline was met alone: 165 ms at most. Finding 20 |

On the way, 5661589 held in 84 of 89, and 2959909 in 102 of 109. The run with loss between servers on one machine, `--peer-loss`, was not repeated.

### Checks that were replaced, and this checker's mistakes

| what | why it was wrong | now |
|---|---|---|
| `faint-and-long` owed an alarm for the normal mix at 2.7 times | The manual says that chance decides from 2.6 to 3 | It owes one at 3 times, and a new region must stay clear at 2.5. Another author reviewed it |
| A stream seemed silent for 1.3 s as a run ended | The recorder had stopped noting its own stalls before its clients had | It notes them to the end, and Python's collector no longer goes through the record |
| In the first run on separate machines, the HTTP clients reached none of the later servers | They trusted `ca.pem` (finding 17) | They trust the authority in `reader.toml` |
| NetFlow 9 routers turned `slow` | The exporter read its clock twice, so a few one-packet flows lasted 1 ms | It reads it once. That one such record costs a router 30 s of abstaining was not pursued |
| A flood with four times the packets displaced no route | Its drawn vector gave it half the bits, by which the controller ranks | Those floods have one vector |
| A revoked token's stream stayed open | On loopback anyone may read | `tokens` adds a server that asks for a token |

### Tests that others replaced meanwhile

| change | judgement |
|---|---|
| The simulator checks the dates and speed of ends, names hosts in place of their /24, and holds a woken server to its leases | Stricter. The new check of dates was then eased twice: after the sites restart, and under an open carpet |
| It owes UDP victims from twice the ceiling over a window, not four times | Stricter, but for floods under 0.3 s |
| It lets a victim wait behind a burst of 60; lets a victim's attack explain the links' flood for 5 s, not 2; and takes late reports while most clocks are wrong | **Looser,** each as far as the promises already said |
| A restored machine gets a sign of that, always where it and others that lost as much time are a majority | **A narrower model of faults.** A test shows that with no sign those machines hold and hear just what they would if the third had died |
| A restored disk counts as harmed until its server starts to recover | Right |
| The audit takes an earlier kept flood's record for no end in the next flood | As strict: the next is still owed its own |
| A restarted judge waits for calm, with the routers silent from 0.5 s after the flood, not 1.9 s | As strict. It had passed only by a second hold, which was the fault |
| Three of the readers' cases with wrong clocks get one more status before clear | As strict at the lease's end |
| A file that was never applied stops no server | Stricter: it had waited for the refusal that was the fault |
| A spamming vantage overflows only its own lane | Back, and stricter |
| ACKs that sink under the ceiling are named within 12 s, not 7 | The test was new, and had never passed at 7 |
| A host with the normal mix is named from a larger flood, within 2 s and not 0.5 | **Looser,** with the rule that spares crowds. The test was new |
| The simulator owes no UDP or carpet victim in time if an outage falls inside its flood | Looser, as far as the promises say. Judged by its description |
| A drill's reader times a status that is already in memory by the event before it | Right. Verdicts keep their own times |
| A pause that is too short to notice lasts 190 ms, not 200; Flowspec rules come in another order; the page waits 250 ms with a wrong clock | As strict: each follows a change in the product |

## The check of 0.4

The old check attached clients to drills. A drill cannot change members, restore a backup or damage a file, and the last release's losses were
all there, and found by hand. So `lab/blackbox` now also plays operators' *stories* on a deployment of its own, with sFlow from routers that it
writes from the specification. One set of checks judges both. The checker had 40 minutes.

### The promises, and how each was checked

Names in code font are functions in `lab/blackbox`. Times allow the recorder 0.25 s, so the drill's own audit, which is part of each drill's result, is what holds the 150 ms deadline.

| promise | from | checked by |
|---|---|---|
| A shown verdict never changes and is never lost; `seq` has no gap; `epoch` rises | brief | `verdicts_never_change`, over streams, pages, commands and backups; `histories_are_complete` |
| No read is behind what anyone was shown | brief | `reads_are_never_behind` |
| A cursor resumes on any server with no gap, repeat or step back; another ledger's is refused | contract | `streams_lose_nothing`, `clients_keep_running` |
| No quorum or no fresh data reads unknown; a lease is at most 1 s; unknown hides no alarm | brief | `leases_are_short`, `no_clear_in_a_flood`, `commands_show_nothing_stale`, `statuses_match_verdicts`, `status_exits_truthfully`, `readiness_is_honest` |
| One failed server, or two of five, or one collector, costs no answer | docs | `one_failure_is_not_felt`, `regions_are_known`, `verdicts_are_prompt`, `streams_keep_beating` |
| One wrong clock moves no lease and dates no verdict | docs | `stepped_clocks_are_outvoted`; the story `clocks` |
| A real attack is named in time, and after an outage under its own date | brief, docs | `every_flood_is_named` |
| Liars begin no attack; a victim is as narrow as its flood, with its vector and size | brief, contract | `no_attack_is_false`, `kinds_and_sizes_are_right` |
| An attack begins once, changes and ends only while open, and `status` and `targets` follow | contract | `attacks_keep_their_order` |
| It ends about 2 s after its flood, never during it, and is dated by it | contract | `attacks_end_with_their_floods` |
| The open list and its cursor leave no gap; pages list every attack once | contract | `open_lists_join_their_streams`, `every_server_lists_every_attack` |
| Each victim is diverted, within `allow`, and released after its hold and never under unknown | docs | `attacks_and_orders_are_diverted`, `diversions_are_justified`, `releases_wait_for_the_hold`, `holds_stand_still_under_unknown` |
| Outputs get every verdict, in order, through kills | docs | `outputs_get_every_verdict` |
| An order is durable, and counts once however often it is sent | docs | `orders_count_once_and_last`; the story `orders` |
| `apply`, `maintenance`, `rotate`, `backup`, `restore` and `recover` are safe twice and out of order | runbooks | `commands_do_as_documented`, and every check above, in the stories |
| A damaged, old or lost disk needs no command | runbooks | the stories `damage`, `losses`, `restores` and `ghosts` |

Not checked from outside then: BGP, Flowspec and blackholes; budgets and policies; NetFlow and IPFIX; named tokens; the page; the upgrade from 0.3.0; and `unconfirmed`.

### Findings

"Rechecked" means that the checker saw the fix work. A fix without it was landed by its owner, and not played again here.

| | what happened | shown by | outcome |
|---|---|---|---|
| 1 | After every server restarted, attacks that had ended up to 9 s before were dated by the restart | `orders`, `recovery` | Fixed. Rechecked |
| 2 | `ledger restore` told the operator to renumber the server's stale `cluster.toml`. Doing so succeeded, and took three routers off the roster | `recovery` | The error and the runbook now name the current file |
| 3 | **The ledger forked.** Two retired members booted from snapshots, were told of their removal, and waited on. When a member then lost its disk, the three served the old history and reused shown numbers. The true majority then stopped for good | `ghosts`, 3 runs of 3 | A server that is told of its removal exits, and one diverged member is shut out. Rechecked twice. **Retired members that never hear of it can still do this,** and the promises now count their disks as lost |
| 4 | An attack was dated 2 s early, just after a collector's clock was put right | `clocks`, 2 runs of 3 | Put down to the check: `clock.c` does not move the kernel's arrival stamps, as a real step does. [Later shown](#new-findings) |
| 5 | **20 Gbit/s of full-sized ACKs was missed** in 6 of 24 drawn scenarios, once for all of its 12 s. Another such attack ended in mid-flood | `draw --routers`, seeds 0, 1, 3, 11, 14, 22 | Fixed. Rechecked on seed 0, where each flood was then named |
| 6 | After power cuts of all five members, one verdict began two attacks on one victim in one flood | seed 9 | Fixed. It did not recur in one more run |
| 7 | **Clear in a flood.** Just after most servers returned, one leased clear up to 3.7 s into a flood, for up to half a second | 8 of 24 drawn scenarios | Fixed |
| 8 | A flood on counters that returned soon after its attack's end raised an alarm with no victim | `flapping`, `pulse-waves`, `lossy-links` and others | Fixed |
| 9 | Five drills of 95 died because their port was taken, on machines whose ephemeral ports seem to start lower | | Fixed |
| 10 | An end can take 3.3 to 3.55 s if one server restarts or has its clock put right meanwhile. The check allows 3.26 | `rolling`, `clocks`, one run each | Open |
| 11 | In small cells, UDP and amplification floods were called `volume`; a faint flood was missed; one after a spike took 357 ms of 180 | `tiny-cells`, `kinds-in-small-cells`, `faint-and-long`, `spikes-then-floods` | Reported; not rechecked |
| 12 | With all three clocks 5 s ahead for 50 ms at an onset, clear was leased to 1.44 s into the flood | seed 2, once | Reported; not rechecked |

### Runs

The one full run was on ed0d129, before any fix, on machines of 8 cores with two to four runs at once on each.

| played | held | the others |
|---|---|---|
| The ten stories, twice each | 10 of 20 | Findings 1, 3, 4 and 10, ends that waited for a collector, and one port that was taken |
| 24 drawn scenarios with real sFlow and power cuts | 5 of 24 | Findings 1, 5, 6, 7 and 9 |
| `lab/scenarios/mixed/` | 35 of 63 | Findings 8, 9 and 11; a generator that lagged by 60 ms to 11 s; one stall of all five servers, cause not shown; one listing that the check cut short |
| `root/`, and `routers/collectors.toml` | 3 of 6 | Findings 8 and 9, and a lagging generator |
| 5% loss between servers, with TLS | 0 of 2 | Finding 8 |

Only `ghosts` lost, changed or reordered a verdict, or read backwards. No attack named an innocent victim. Each of the 30 checks caught a corrupted record in some run.

After the fixes the checker had only a 32-core VM at a load of 100 to 120. There `ghosts` (twice), `members`, `recovery` and seeds 0 and 9 kept every verdict, list and order, and **all six failed
on times or sizes**. In `ghosts` the recorder itself stood still for up to 60% of a second, and all floods shrank together, so a starved generator is likely. Seed 0 also leased clear 1.27 s into an ACK flood,
on a build without the last fix for finding 7. Those runs say nothing for the deadlines.

### The repeat on the final code

The same jobs and checks on 11f9ee8, started by someone other than the checker, held in 82 of 115. No verdict was lost, changed or reordered, and no read went back.
Slightly earlier code, e134ecb, had held in 92 on the same machines, and many of the late runs differ between the two, so load is part of it. None of the failures was played again, or traced.

| what broke | runs | what is known |
|---|---|---|
| An alarm or a victim's name was late, or readers were not served | about 18 | In `full-size`, alarms were 4.7 s late, and the drill's audit also counted a false alarm and a false clear. An overloaded generator is likely, and not shown. The earlier run of it had ended an attack in mid-flood |
| Clear was leased into a flood | 6 | Of those read, each was granted in the flood's first half second or so. The one that was traced before was an ACK flood that takes 0.45 s to name |
| An end was late, or dated late, by 3.4 to 7 s | 9 | Finding 10, and **finding 1 again,** in `recovery` and `orders` |
| An attack was not diverted in time | 5 | Two are in `clocks`, with the controller's clock wrong. Its new wait of 3 s for late verdicts is the likely cause |
| An attack was false | 1 | In `clocks`; probably finding 4 |
| Amplification was called `volume` | 1 | Finding 11 |

A run can be in several rows.

### Checks that were replaced, and the checker's own mistakes

No limit, seed or workload was changed to make a run pass. These checks blamed the product wrongly, and were corrected:

| what | why it was wrong | now |
|---|---|---|
| Verdicts differed between `watch` and the stream | The commands add `decided_at`, as documented | All other fields are compared |
| A removed server was not ready; `watch` was late when the only server in its file was down | Neither is promised | Only present servers must be ready, and `watch` is owed a verdict while one that it knows is up |
| Two ends took 3.3 and 3.5 s, of 3.26 | Each time a collector had just fallen silent, and silence ends nothing | One lease more, only if a collector fails meanwhile |
| A frozen `watch` died of `SIGHUP` | Its shell had ended | It has a session of its own |
| A release came 13 ms too early | The recorder had stalled, and so dated the end late | The outputs' own times date a verdict too |
| At 65 ms between servers, the last listing was cut off | Twelve pages of seven took too long | Pages grow after the first |
| A story's new server found its port taken | The check's ports were ephemeral ones there | They lie below that range |

0.4 has no promise that targets only grow or that `pps` is a lower bound, so those three checks went. The checks of attack records take their place.
After finding 2, `recovery` also expects that refusal, and then copies the current `cluster.toml`. After finding 3, `ghosts` and `members` expect a removed server to exit,
and `ghosts` starts both again as the disk is lost.

### Tests that their authors replaced

| change | judgement |
|---|---|
| The reader's merge, as shared cases | Right. The changed cases read unknown sooner, or drop a time floor that one wrong clock could poison |
| Setup, runbooks, cursors, capture and daemon tests | As strict. The revoked key and the files' modes are still checked |
| Quiet routers abstain | Right: a dead router was vouched for 3 s |
| The model check's random search | **Looser.** Its floor of 3,000 slots is back, but five members take 400 seeds to reach it, not 300. It no longer shows that it can find a bug in recovery unaided. The first boot is exhausted in fewer orders |
| A spamming vantage overflows only its own lane | **A weaker successor:** spam in one lane spares the others. Pages now take the sockets in turn, so a liar with a key that fills them costs every sender. [Since mended](#tests-that-others-replaced-meanwhile) |
| Calm traffic under 50% loss on 24 ports | **Fitted to the result.** It may read 40% low |
| Floods and bursts inside long lumps | **Looser.** Each 10 ms was held steady, and now each 25 ms is within 0.5 to 1.75 times the truth |
| The simulator owes UDP and carpet victims only above four times the ceiling, does not check expiry dates after a machine stops, and lost one sabotage | **Looser** |
| Ten pinned seeds for votes that cross in flight | **Looser.** 3,000 arbitrary seeds stand for them |
| A new stream on a lagging server; a status ahead of the store | Gone from the node's tests, and checked here from outside |

## The checks of 0.1 to 0.3

The checker, a model, read the requirements, the API's specification and `docs/`, and no source, test or journal. It had 45 minutes
on a 32-core VM whose load stood between 30 and 140. A second checker, under the same rules but with this page, had an hour
for what was promised since, at a load of up to 55. A third had 70 minutes for five members, power cuts, the runbooks and the upgrade.
Three judges saw each scenario in `scenarios/mixed/`:

- **the observer**, an HTTP-only script that was written apart from the project;
- **the drill's** own audit;
- **blackbox**, `tools/blackbox`, written for what the other two never run: the commands and the controller.

### The promises, and how each was checked

Names in code font are functions of `tools/blackbox/checks.py`.

| promise | from | checked by |
|---|---|---|
| A shown verdict never changes and is never lost; `seq` has no gap; `epoch` rises | requirements | observer; `verdicts_never_change`, over streams, pages, commands and backups |
| No read is behind what anyone was shown | requirements, API | observer; `reads_are_never_behind`, which adds new streams and `status` |
| A stream has each verdict once and in order, from any cursor on any server | API | observer; `streams_lose_nothing`, with cursors from mid-burst and from the run's start |
| A history is complete or 503; `history` and `backup` exit 0 only if whole | API, docs | `histories_are_complete`, asked just short of the newest verdict |
| Liars neither raise nor hide an alarm, nor choose its targets | requirements | observer, under all ten strategies; `evidence_is_sound` |
| A real attack is flagged within the deadline, with any one server out | requirements | observer |
| With five members, so it is with two out, or cut one way | docs | observer and audit, on `five-*` and `three-one-way`; `five-full-size` has 10,000 vantages |
| A power cut loses no verdict | requirements | every check, on `root/`; `power-full-size` has 10,000 vantages |
| A server whose clock alone jumps still passes on alarms, and soon reads as the others do | docs | `stepped_clocks_are_outvoted`; `five-clock-and-neighbour` |
| A kind is never wrong, and a plain flood has one | docs | `kinds_are_right`; `kinds-*` and `kind-follows-kind` |
| A faint flood is one alarm | docs | `faint-and-long`, counted by hand: 24 floods, 24 alarms |
| Repeats and spared judges hide no flood, nor does a member that is short of CPU | docs | `spared-judges`; `starved-member`, counted by hand: 24 of 24 |
| `backup` goes on from the next server | docs | `one_failure_is_not_felt`; `backups-cut-short`; by hand |
| The runbooks lose no verdict, and 0.2.0 works with this release | docs | [by hand](#by-hand) |
| No quorum or no fresh data reads unknown; a lease is at most 1 s | requirements | observer; `leases_are_short`, `commands_show_nothing_stale` |
| Unknown has a reason and hides no open alarm | API | `statuses_match_verdicts` |
| A read answers in 1 s; a status comes every 250 ms | API | observer; `streams_keep_beating` (allows 500 ms) |
| Clear comes about 2 s after a flood, and not sooner | API | `alarms_close_on_time` (allows 1.8 to 3 s) |
| Verdicts are not dropped, nor held back without cause | requirements, docs | floods inside outages; `verdicts_are_prompt` |
| An open alarm's targets only grow | docs | `evidence_is_sound` |
| They grow at most once in 500 ms, and take in a second flood's | docs | `targets_are_added_slowly`, `every_flood_is_named` (allows 2 s) |
| `pps` is a lower bound | docs | `rates_are_lower_bounds`, where all vantages are of one size |
| Steady witnesses, which report to one judge in turn, keep an alarm open through loss and failing judges | docs | all three judges, on `drowning-midway`, `hush-then-loss` and `thin-siege` |
| Spikes raise no alarm and hide none; a flood's end is seen | docs | `spikes-then-floods`, `crowd-after-flood`, `on-the-heels`, `rough-endings`, `sampled-endings` |
| A long history is copied fast, and a broken copy loses nothing | docs | `copies-under-fire`, `copies-cut-short`, with 1 and 1.5 million verdicts |
| Servers work through loss between them, with TLS and tokens | docs | every check and the audit, with `--peer-loss`. The observer speaks no TLS |
| `/readyz` follows the quorum | docs | `readiness_is_honest` |
| `watch` loses nothing when frozen, and no time when a server fails | docs | `streams_lose_nothing`, `one_failure_is_not_felt` |
| `status` exits 0, 1, 2 or 3 as documented | docs | `status_exits_truthfully` |
| The controller reports every verdict, in order, through `kill -9`, a takeover and refusals | docs | `outputs_get_every_verdict` |
| It diverts what alarms name, within `allow`, and releases only after the hold | docs | `open_alarms_are_diverted`, `diversions_are_justified`, `releases_wait_for_the_hold` |
| The hold stands still under unknown | docs | `holds_stand_still_under_unknown` |
| No client dies, and no server refuses a true cursor | docs | `clients_keep_running` |
| `run.json` is 1 s early; nothing outlives a killed drill; a bad key exits 2 with its line; HTTP refusals; `demo --for-s`; `inspect --sflow` | API | once, by hand |
| Twelve paths answer 401 or 403 as documented, with each of four tokens; plain HTTP is refused; junk on the UDP peer port is counted, and drops no link | docs | once, by hand |

Each of the 25 checks is also given a corrupted copy of a real record (`corrupt.py`), and each catches it.

Not checked: the page, live capture, the BGP, webhook and Alertmanager outputs, `bps` as a lower bound, rolling changes of
rosters and keys, fleets above 30,000, a full link or host, and replayed or reordered datagrams between servers (this kernel has no `netem`).

### What was played

Besides the committed scenarios: 32 probes of the format's edges, about 20 probes around findings, 80 random scenarios
with one fault at a time (76 held; the rest gave findings 10, 11 and 12), and 36 with overlapping faults (all held).
The random ones found the bug that a hand-written pulse wave, aimed at that very moment, had missed: its round trip
of 10 ms left too small a window. Generator lag was under 4 ms at p99 in every run that missed a deadline.

The second checker added 17 scenarios, five probes, and 92 random ones: 60 with chains of overlapping floods, drowning and
faults, 20 with sampling and crowds too, and 12 with 25% loss between the servers. None lost, changed or reordered a verdict,
or raised a false alarm. The random chains gave findings 17, 18 and 20, which its hand-written floods on floods had missed:
in those the second flood came while the first was still fresh.

The third checker added 14 scenarios and 59 random ones, 11 of them with 10,000 vantages. The first 24 were as `tools.blackbox.draw`
writes them but for their size, and all held. Over the other 35 it laid other liars, strengths, cell sizes and drowning, and 32 held. None lost, changed or reordered
a verdict. One failure was finding 22. One was the stated limit of two clocks ahead. One alarm took 200 ms of 160 with no fault, in a run whose generator
lagged by up to 246 ms; the record does not say when, so that cause is likely and not shown.

#### By hand

Real processes in a private network, with TLS, tokens, a quarter lying and two floods a second. Each server was polled 20 times a second, and
`watch` of both releases and a controller ran throughout. At the end all that they had seen was compared with every server's history.

| steps, as the docs give them | vantages | result |
|---|---|---|
| Members 1, 2, 3, 5, 3, a dead one swapped, 2, 1; `start-without` two of five | 2,000 | No verdict lost or changed. From 1 to 3, and `start-without` on two members, are refused |
| A lost, an old and a corrupt disk; `start-without`; a lost majority, restored from a learner | 2,000 | The same. Floods that came and went while most disks were lost are not recorded, as stated |
| From 0.2.0 and back, one server at a time, with wipes and a kill of all while mixed; readers and backups of both releases | 10,000 of both releases on three members; 2,000 on five | The same, and no alarm was late |
| The same with null kinds | 96 | The `watch` and controller of 0.2.0 accept them |
| Real vantages on sFlow, changed to the other release in mid-flood, both ways | 8 | They kept their baselines, and the alarm stayed open |

### Findings

| | what happened | scenario | outcome |
|---|---|---|---|
| 1 | **Verdicts lost.** Two servers had one member. Wiped, it reused `seq` 1 to 3, and the other refused for ever | `two-servers-first-dies` | Fixed: both are members. Rechecked |
| 2 | A wiped member votes only after copying the history. 2 s later, a second failure missed the deadline: 528 ms of 420 with 400,000 verdicts, 4 s with 2,000,000, none with 100,000 | `rolling-restarts` | [Fixed](catching-up.md). Rechecked with 400,000. A longer history remains a stated limit |
| 3 | A clock step on one of two servers made every region unknown | `two-servers` | Fixed, by its owner's run |
| 4 | The drill demanded a target of a look-alike flood that has none | `crowds-and-floods` | Fixed. Rechecked |
| 5 | A /32 is named as its /24, which both judges called innocent | `host-targets` | The drill accepts it now. **The observer does not** |
| 6 | A flood inside an outage is recorded when it heals, and the observer calls that a false alarm | `flood-in-blackout` | **Kept**: verdicts may not be dropped |
| 7 | Eight scattered /24s were named as their /16. Fourteen targets, or a carpet on a /12, got no target | `many-targets` | Fixed. The observer passes it |
| 8 | A flood on 45% of a cell reads clear when a third suppress; the docs' "5% to 30%" counts honest witnesses only | `limits/too-few-witnesses` | The limit cannot be lifted. The docs now say so |
| 9 | The drill refuses a bare address as a target, a ramp longer than its surge, a fault of 0 s, 45% liars and an empty cell | | Left: each error is clear |
| 10 | **A false alarm with no fault.** A flood that began as a clear was being agreed left it half voted. It was chosen up to 19 s later, and the flood that had ended was then shown as new | `flood-meets-clear`, `late-alarm` | Fixed. Rechecked |
| 11 | Under sampling a clear takes up to 3.3 s, against 2.45 s without | `sampled-pulses` | Fixed there; one clear once took 3.04 s in `thin-samples`, which held in the last two runs |
| 12 | A slow sync outlasted the fault that began it, so the next fault made two | `slow-disk-handover` | Fixed in the drill. Rechecked |
| 13 | A woken `watch` printed a status 1 ms before its verdict | `all-at-once` | Documented, and the check now allows it |
| 14 | Above a quarter, liars can fill the quorum for a clear while 70% of the honest are silent: a cell of 12 at a third, or of 100 at 0.4 | `liars-fill-the-quorum` | Fixed: the quorum takes a third of the honest. Rechecked |
| 15 | Since fix 1, two servers stop when either does | `two-servers` | **Kept**; the observer fails both scenarios with two servers |
| 16 | `/v1/regions` ignores an unknown query parameter, though the docs said otherwise | | The docs are corrected |
| 17 | **Stale evidence.** A verdict that added a target repeated the kind and rates of a larger flood that had ended 7 s before: `syn` at 899 Mpps, for UDP at 80 | `peak-lingers` | Fixed. Rechecked |
| 18 | Targets were added 400 ms apart, not 500 | `targets-in-a-row` | Fixed. Rechecked |
| 19 | The `kind` can be wrong. A weak amplification flood that begins in a microburst was called `udp` in 1, 4 and 0 of 15 alarms, in three runs. So was a look-alike flood under rough noise, in 2 of 64, in the last run. Targets and times were right | `spikes-then-floods`, `rough-endings` | [Fixed](kinds.md): the kind is right or null. Rechecked. On faint, sampled floods 0.2.0 gave 33 wrong kinds for 180 floods, and this code none for 270 |
| 20 | A look-alike flood that ends in a crowd, under twice the usual shared noise, can clear late: 3.2 to 4.05 s, for 3 of 192 in three runs. With the usual noise the longest of 64 was 2.26 s | `rough-endings` | [Fixed](holding-an-alarm.md#after-a-plain-flood), but for about one in 1,000. Rechecked: the longest of 192 took 2.45 s |
| 21 | With 25% to 30% loss between servers, a wiped member takes up to about 10 s to be ready, with only 20,000 verdicts. `readiness_is_honest` allows 3 s | `lossy-restarts` | A stated limit |
| 22 | **A missed deadline.** When two of five members were killed in mid-commit, 3 alarms of 768 took 233 to 245 ms, of 200. One kill never did that, in 1,920. After a first change, 2 of 2,304 still took 201 and 204 ms | `five-die-in-commit` | Fixed in a2b6acf. Rechecked: 157 ms at most, in 5,760 |
| 23 | A faint, sampled flood can clear late while a third of the cell claim a flood: 5 of 270 took 3.04 to 3.3 s. On 0.2.0 none of 180 took over 2.93 s | `limits/kinds-sampled` | A stated limit |
| 24 | A `backup` whose server freezes in mid-copy took 32 s, against 1.5 s if it is killed. The copy was whole | by hand | The docs now say so |
| 25 | A drill's `history` marks a learner's disk as a member's, so it refuses to start after a change of members. Real learners start | by hand | Reported; not rechecked |
| 26 | A verdict that added the target of a UDP flood of 40 Mpps said `syn` at 168, 0.96 s after a SYN flood 30 times as large had ended. The check allows 3 s, so the records were read by hand | `peak-lingers` | [Fixed](kinds.md#after-a-far-larger-flood) in 735ea31. Rechecked: five runs of five said `udp`, at 13 to 23 Mpps. A build from before it said `syn`, at 142 to 288, in three of four. All nine verdicts came 0.27 s after the SYN flood; one as late as the first did not recur |

Five of the second checker's trial runs missed the deadline of 160 ms, once each, at a load of 30 to 55:

| run | took | generator lag, p99 and longest | |
|---|---|---|---|
| `lossy-restarts`, with no loss and with 10% | 181 and 174 ms | 2.8 and 29 ms | In the same second, as a server restarted. A probe with 384 onsets around restarts had none over 109 ms |
| `lossy-restarts`, with 30% | 168 ms | 2.8 and 23 ms | The deadline is not promised under loss |
| `lossy-links`, with 10% | 175 ms | 2.9 and 188 ms | |
| a random one, with no fault at the time | 212 ms | 1.0 and 7 ms | Decided after 60 ms, and shown 150 ms later |

The shared disk is the suspect, since a probe later saw single syncs of up to 118 ms, but that was not shown. Once, while
the 30,000 ran beside it, a restarted controller took 1.5 s to divert.

Seen and not filed: reports 1,001 ms late, from clocks up to 30 ms ahead, counted as fresh in 5 reads. That is the
stated error of a lease. And an output takes one event at a time, at 20 to 30 ms each on the busy disk, so 32 regions
alarming together took about 2 s to divert. That was [timed later](controller-reconciliation.md#many-regions-at-once).

### Checks that were loosened

The third checker judged three changes against the docs.

| change | judgement | now |
|---|---|---|
| A controller may release one lease late, with over three servers and two faulty | The docs allow it, but only while both of its servers are cut off. The check took any two faults, even healed ones, and counted from the alarm | Two servers must be stopped or cut at that moment, the controller's first two must both have failed, and the second counts from the cut. The run that prompted it still holds |
| The audit owed a reader nothing in the first 0.6 s of a clock step, and for 3 s more | Too loose: that server reaches a majority, so the deadline binds | The audit excuses only unknown. `stepped_clocks_are_outvoted` checks it from outside |
| An attack's kind may be null | The docs said only when that is common. They now promise a kind for a plain flood | A wrong kind always fails. A null fails for a plain flood that is alone, unsampled and heard by a working cluster |

In the full run on a2b6acf, 1 of 1,859 verdicts for floods of 4x or more had no kind. Its judges had been deaf until that flood was over.
Of the 843 other attack verdicts, 32 had none, nearly all for faint, sampled floods.

### The checker's own mistakes

Five scenarios were changed after they failed. [A second review](second-review.md#checks-that-had-been-changed) judged whether that was fair.

- `a-third-lie` demanded that a flood with fewer honest witnesses than liars is never clear, which no system that stays
  available can give. The original is `limits/too-few-witnesses`; the copy's flood reaches 70% of the cell.
- `tiny-cells` and `crowds-and-floods` had host targets. Those moved to `host-targets`, so as not to hide new failures.
- `lone-vantages` and `drowning-far-away` kept a cell short of its quorum between floods, so alarms rightly stayed
  open and a third of the onsets went untimed. Now all are timed.

Four checks blamed the product wrongly, and were corrected: for a pause of the recorder itself, an output that was still
busy with earlier events, a `history` that outlasted the cluster, and an alarm raised by distance with few witnesses.
The flaky output also stops refusing at the scenario's end, since it could not drain 40 regions' events in time.

The third checker's first runs met a load of up to 900, under which processes in four runs at once took up to 14 s to exit. Those broke `commands_show_nothing_stale` and,
in one, `open_alarms_are_diverted`. In a fifth the recorder stalled itself on a long backup, and so blamed a release; it now reads line by line.
No check was changed for them. `evidence_is_sound` once refused a sound verdict, with 4 witnesses of 12 and a distance of 1.74: it asks for 2 in an open alarm, and the docs for 1.72. It stays.

Four of the second checker's random runs are void. In each, a process that the run had frozen died in the second in which the
shell that had started them ended. Three showed `SIGHUP`. Played again from a living shell, none lost a process.

### The last full run

On 735ea31, in memory, in 737 s, by a fourth checker, with ten drills at once. Beside them ran up to three other drills, one of them for finding 26.
No scenario or check was changed, and no failure was played again. No verdict was lost, changed or reordered, no read went back, and no check found a wrong kind.

| judge | held |
|---|---|
| observer, on `scenarios/mixed/` | 54 of 63 |
| blackbox, with the drill's audit, on those and `root/` | 67 of 68 |
| the same on `limits/` | 0 of 3, as stated. `kinds-sampled` had three late clears (23) |

| the observer failed | why | whose |
|---|---|---|
| `five-die-in-commit`, `five-disks-in-turn`, `five-neighbours`, `five-stranded-controller` | Alarms were up to 3.2 s late at a reader whose two servers were both out. The observer follows every pair | A stated limit |
| `two-servers`, `two-servers-first-dies` | Finding 15 | A stated limit |
| `flood-in-blackout` | Finding 6 | The judge's |
| `host-targets` | Finding 5 | The judge's |
| `kind-follows-kind` | Half of its floods begin in an open alarm, by design, and the observer wants more of them timed | The scenario's |

**Blackbox failed `many-regions`, which is new.** Two `status` commands took 1.4 s each, and were recorded about 0.4 s after their leases had ended; `commands_show_nothing_stale` allows 0.25 s.
The check times the recorder's receipt, not the printing. In those seconds the recorder's other requests were slow too, up to 0.9 s for `/readyz`, while the drill's own readers
had every alarm within 88 ms. So a stall of the recorder is likely, and not shown. The audit held, and so did the observer's run of that scenario.

The run before, on a2b6acf, held 55 of 64 with the observer, with the same nine failures, and 69 of 69 with blackbox; both counts include a stray copy of `limits/kinds-sampled`, since removed.
The first three rows under [by hand](#by-hand) were last played on a2b6acf, with the same results. `large/thirty-thousand` and `--peer-loss` were last
played on f7f2869, and held.

## The late alarms, on idle cores

0.4.0's check had alarms up to 28 ms late for no cause that was shown. We played `full-size`, `five-full-size`, `many-regions` and `five-die-in-commit` on a machine of 32 cores that ran nothing else,
three times each with 0.4.0 and with 0.5.0 at `1fcfd35`, in turn. All 24 runs held, with some 3,900 attacks. So the lateness did not come back with either build, and its cause is still not shown. A busy host is the likeliest.
`root/power-full-size` was not played.

## What 0.5.0's fixes cost

[The earlier figures](figures-before-0.7.md#what-the-fixes-of-050-cost) have the table. Over all five workloads, a run's CPU time rose from a median of 1,549 s (1,509 to 1,559) to 1,644 s (1,611 to 1,723), generators included.
Cores in calm rose in 14 of 15 pairs, mostly in the collectors. One seed's median over the mix rose from 1,258 to 1,315 ms. No fix was timed by itself, and the loss in sizing was not traced.

A second comparison, on `61ce2e2`, replaced that table. It added two mixes, and the carrier. Cores in calm rose in 10 of 12 pairs.
Sizes were worse in all three seeds with guards of four. That run began before [the fix of a wrapped age](bugs/largest-floods-sized-too-high.md), which is the one cause that we found.
The mix with single routers as guards had not been played since 0.4.0, and gave four wrong verdicts. We should have played every mix after each batch of fixes.

## The configuration, the planner and the speaker of 0.6

An independent test, run by a model, played three campaigns of 8 minutes on a release build with the default pipeline: three and five members, 134 faults, 2,977 floods and 55,672 requests.

| promise | result |
|---|---|
| No shown verdict is lost, changed or reordered; no reader goes backwards; never clear in a flood | Held, over 4,245 verdicts |
| Acknowledged orders and changes last; a revoked token stays refused | Held, over 420 orders, 4,604 changes and 5,658 uses |
| BIRD ends with just the wanted routes | Held |
| A route lasts its hold | Broken 50 times, when the controller and the speaker both lost their folder. 0.5.0 does the same with ExaBGP |
| Floods are rightly described | 108 wrong details, such as floods joined across an outage. On equal seeds, an earlier build had 68 and 0.5.0 had 74 |

An upgrade from 0.5.0 with 67 routes in force changed none of them. It tried no wrong clocks, liars, damaged files, slow links, cached flows or large fleets.

## Running the black-box check

`python3 -m lab.blackbox FILE` plays each scenario as a drill, reads it through the API, the commands and a controller, and checks the record against the promises. Meanwhile it freezes a `watch`, keeps killing the controller, and makes one output refuse a third of its deliveries.
Each check is also run on a corrupted copy of the record, to show that it can fail. Allow four idle cores for each job, and over eight for `*full-size`.

A name in place of a file plays a **story**, in which an operator follows this manual during floods. Most commands are run twice, and first in the wrong order.

| stories | subject |
|---|---|
| `members`, `ghosts`, `bereaved` | Members are added, replaced, killed, and booted from snapshots |
| `damage`, `losses`, `restores`, `recovery` | Files are damaged, disks are lost, and backups are restored |
| `rolling`, `tokens`, `maintenance`, `orders` | Routine commands are given while servers are down |
| `clocks`, `gaps`, `formats`, `lone` | Clocks are wrong, a collector loses its exporters, routers send IPFIX and NetFlow, and a flood enters by one router |
| `bgp` | Routes reach BIRD through ExaBGP while each is killed. It needs both programs |

```sh
python3 -m lab.blackbox.draw target/drawn --first 0 --count 20 --routers --power-cuts
python3 -m lab.blackbox --jobs 3 --out /dev/shm/blackbox target/drawn/*.toml
```

This draws scenarios whose faults strike as alarms are being agreed. `--routers` uses real sFlow and fails collectors too. Keep `--out` in memory, because a busy disk can stall every server's sync at once and break the deadline.

With `--peer-loss PERCENT`, as root, it plays a drill on counters in a private network, with TLS and tokens, and drops that share of the packets
between servers. `lab/scenarios/mixed/large/` needs about 8 cores, and `lab/scenarios/mixed/root/`, which
[cuts power](drill.md#power-cuts), needs root.

Records and logs stay in `target/blackbox/`; name a run's folder to judge it again. `lab/scenarios/mixed/limits/` holds scenarios
that go beyond [what is promised](../docs/promises.md#what-is-not-promised), and may fail. Lint with `ruff check lab` and `mypy --strict lab/blackbox`.

### Zones

`lab/hubs` plays hubs and moving readers in virtual time, under random cuts, kills, lost disks, destroyed zones and regions that move. In one test, a zone is a whole cluster of the simulator. `SEEDS=0..1000` plays more.
As root, `python3 -m lab.blackbox.continents BINARY` times alarms from 10,000 routers on three continents, with real packets between network namespaces.

### Provisioning and upgrades

```sh
python3 -m lab.blackbox.provisioning target/release/floodwatch            # times changes of a million prefixes
python3 -m lab.blackbox.upgrading OLD_BINARY target/release/floodwatch    # from 0.4.0 or 0.5.0, during an attack
```

# The switch from claims to runs

Claims lose floods, so 0.7.0 detects and records by runs. Runs had three times been made the only pipeline, and each time failed [the gate](one-rig.md) and were taken back.
The gate was then withdrawn: the bugs that runs cure are worse than those known in them. [The features that were built on them](features-left-out-of-0.7.md) stay out.

## What the switch cost

An outside load generator played 0.6.0 and runs in turn, on 32 idle cores, with the same fresh seeds. It checks every answer. Runs were those of "End no attack because its routers moved or its senders restarted".

| workload | 0.6.0 | runs |
|---|---|---|
| 10,000 hosts at once, three runs: never recorded | 865, 573, 3,108 | 0, and no other wrong answer |
| The last is named | never | 1.64, 1.62, 1.66 s |
| The region reads unknown | 23, 17, 28 s | 0 |
| **From verdict to webhook, p99** | 8 and 9 ms in two runs | **220, 431, 365 ms,** where the workload allows 100 |
| 9,500 floods through two outages, one run: the slowest fresh flood afterwards | 3.6 s | 0.39 s. Neither had a wrong answer |
| 16,000 hosts in eight regions, one run: the last is named; unknown; wrong | 18 s; 7.7 s; one innocent /24 | 3.0 s; 0; none |
| 26 floods, one run: the median; a server's cores | 133 ms; 0.05 | 115 ms; 0.06 |

Routes wait longer after their verdict because one verdict now begins thousands of attacks. Counted from the flood, they come much sooner.
The other costs were measured at the tries below, and not again: large split cells take the servers 15 cores where claims took 6.3, and a calm carrier takes 6.9 cores and 3.4 GB, against 4.2 and 1.6.
Every format changed, so all processes upgrade together. `growth.toml` fails on both.

## What it cured

[The tests that went with the claims](vanished-tests.md) pairs each `known_bug` test of 0.6.0 with the test that plays its scene now. These bugs had no such test:

| bug of 0.6.0 | test |
|---|---|
| A flood is lost while every server is down | `a_flood_that_no_server_heard_outlasts_a_restart_of_its_collectors`, `floods_that_end_while_no_judge_hears_are_recorded_afterwards` |
| Thousands of victims are never recorded | `a_storm_on_10_000_hosts` |
| A host's flood in or after a carpet is lost | `a_host_in_a_carpet_is_an_attack_of_its_own_and_adds_nothing_to_the_carpet`, `a_host_that_outlasts_its_carpet_is_under_a_name_throughout` |
| First samples that arrive together inflate the sure peak | `a_flood_whose_first_samples_arrive_together_has_its_true_peak` |
| A short flood reads half its size | `a_flood_of_one_second_has_its_size`, `a_carpet_of_one_second_has_its_size` |
| A returning collector names a service that grew meanwhile | `a_twin_that_returns_names_no_service_that_grew_meanwhile` |
| With most exports lost, a carpet reads clear | `no_carpet_reads_clear_while_nearly_all_exports_are_lost` |
| A search names no unwatched time | `a_time_in_which_neither_twin_watched_is_named_and_so_is_a_long_silence` |

One outside check, of a peak that falls when servers restart, can no longer set its scene: it needs a peak that is shown but not recorded, and runs record each rise of 5%. A copy that asks only for the peak to be shown passed.

**The wrong guess** this time was that ported tests would show what claims had got right. Independent tests, run by models, found over twenty regressions, nearly all in scenes that neither tree had played.

## The third try

**Two things fail.**

| what fails | figures | next step |
|---|---|---|
| The drill of 100,000 vantages, most of them in split cells | Median 141 to 261 ms and p99 775 to 1,392, with 11 to 18 wrong verdicts, in six runs of six builds. 0.5.0 takes 100 and 121. The servers need 15 cores, not 5.5 | [Profile the full drill](the-drills-milliseconds.md#100000-vantages). The judges' trackers take half of that CPU |
| A restart adds no wrong record | 3 surplus attacks inside carpets and one wrong vector, in three of eight two-hour stories: `rig gate intervals --seed 850003`, `850008` and `850004`. No address had other intervals. That build lacked a fix for a carpet's backlog, and the seeds were not replayed with it | Replay them |

The rest held as far as it was run. These are single runs, on several commits before the last changes for large split cells.

| what holds | runs | claims or 0.5.0 |
|---|---|---|
| Outside scripts | 182 of 184 right. The other two need their reviewed copies, which were not run. Some 20 had first failed or stalled on an overloaded machine, and were run again. Only 39 controls were run to a result | 176 of 184 |
| A kill at each onset: median; p99 | 66; 69 ms | 66; 71 ms |
| The drills `first`, `junk`, `breakdown`, `wan` and `kestrel`: p99 | 73, 76, 79, 165, 82 ms, on 16 cores and with a changed generator | 75, 94, 81, 164, 81 ms, on 8 cores |
| False attacks | None in 6.8 region-days, nor among the services of 15 more in `calm-dense` | 0.4.0 had none in 32 |
| Caught in `unguarded`, `guarded` and `coarse`, one seed | 82.4, 86.5, 91.1%; no wrong record | 81.8, 86.5, 91.7%; 10 wrong records |
| Liars, in eight two-hour stories | No failure in 3,172 floods | |
| Slow ramps on hosts with other dates after a restart | 0 of 960; it was 15 of 1,080. Ramps of carpets can still differ | |
| 10,000 victims: the last is named; a large new flood among them, at worst | 1.6 s; 123 ms | With claims, 309 are never recorded, and the region reads unknown for 25 s |
| An independent test of the daemons, run by a model | No verdict or flood lost in 130 faults and 6,856 floods; 52 wrong details | |

The ten populations on real processes were void again, because the host took the cores away.

**The wrong guess** was again that we knew what was left. We had run three of the nine large drills, and spent our effort on their last milliseconds. The two largest did not even start.
The first try had already taught us to make the dearest check runnable first.

**We did not change the drill.** It halves large cells only to spare its own threads, and the manual recommends whole cells. With whole cells it took 117 and 151 ms on a noisy host, with 5 of 512 floods late.
But an independent review, run by a model, ruled that this removes the very load that has regressed.

**This tree's claims fail that drill too,** which we learned only after going back to them. Two runs took 181 and 385 ms, and 154 and 329, and were 88 and 90% available. The second had no wrong verdict.
Its servers took 6.3 cores, but the generator and its collectors took 17.5, where 0.5.0's took 12.4, and fell 18 s behind. That is not traced.

Most carriers would probably prefer runs. The gate was agreed beforehand, though, so setting it aside is a decision for those who agreed it.

One fault that the stories found has no other entry. A host's flood that began 2 s after its carpet's end dated that end, if a review fell among its first few samples. They were too few to set the host apart, but enough for a sight of the carpet.
We first blamed stray fragments. Such samples now wait for the next review.

## The second try

Figures are single runs, on several commits. None is of the last one, which shards a cell over threads.

| what holds | runs | claims or 0.5.0 |
|---|---|---|
| Outside scripts, without their controls | 178 right of 180 that finished; the other two are the ones with reviewed copies | 176 of 184 |
| The five small drills that had failed, and `wan.toml` | pass, after [forwarding once](forward-once.md) | pass |
| A population in split cells; behind lone vantages. One seed | 97.4; 97.4% caught, none wrong | 95.7; 95.7% |
| A population in the rig, three seeds | 95.7, 93.1, 98.3% | 95.7, 90.5, 98.3% |
| Ten times the attacks, in instructions: all work; an idle tick; the controller's plan | 8.7; 1.06; 9.7 times | |
| Liars' failures in 470 floods, and moved intervals in 2,360 cases, by an independent review, run by a model | 0; 0 | 11; 103 |

| what fails | figures | next step |
|---|---|---|
| No more false attacks | 2 in 10.7 region-days of `calm-trusting`: a live stream (seed 835005) and a web surge (835013). Claims were not run on those seeds | Trace them. The rule for ramps changed shortly before |
| | A burst after a trickle, 3 in 100, and an upload, 3 in 200. One fixed seed had hidden both | [Parts of a carpet](parts-of-a-carpet.md) |
| The same intervals within 1 s | About 1% of slow ramps in `rig gate ramps`; it was 110 in 360 | [One try](one-try.md) |
| Liars change nothing | A wrong vector at `rig gate liars --seed 94100 --minutes 20`. No long run since the last fixes | |
| Drills are no slower | Median and p99: `first` 71 and 74 ms against 70 and 72; `junk` 71 and 79 against 70 and 75; `wan` 124 and 188 against 117 and 170 | `first` is equal in virtual time, so trace real processes |
| Ten populations on real processes | Void: thirteen ran at once, and their senders fell behind. 0.5.0 had fitted, and caught 95.3% on seeds 8310 to 8319 | Run five at a time |

**The wrong guess** was that the list of failures was complete. Each wider search found new ones: two moved intervals in 459 addresses were a third of all slow ramps. We also built the features on the switch's branch,
so they cannot ship before it. A reviewer advised waiving the rest, since claims fail the same properties far more often. We did not, since the gate was agreed beforehand, and the false attacks showed only afterwards.

## The first try

The figures are from several commits, and most are single runs. [What calm and haste cost](what-calm-and-haste-cost.md), [dating an onset](dating-an-onset.md), [forwarding](forwarding.md)
and [the fold under test](the-fold-under-test.md) have their methods.

| what holds | runs | claims or 0.5.0 |
|---|---|---|
| A population of floods, ten seeds in the rig: caught | 95.6% | 93.9% |
| A kill at each onset, two seeds: median; p99 | 67, 69; 79, 82 ms | 68, 68; 78, 104 ms |
| Cached floods named within 200 ms of their proof | 490 of 490 | 114 of 127 |
| A flood's peak, if its first 0.15 s of samples arrive together ([sizing a flood](sizing-a-flood.md)) | at most 1.3 times the truth in the rig; it was 2.5 | not measured |
| Ten times the open attacks | 9.5 times the work | 19 times |
| An independent test of the daemons, run by a model: random faults | none lost of 5,349 floods, in 115 faults | 22 lost of 2,932, in 61 faults; 21 while their servers were down |

| what fails | figures | cause |
|---|---|---|
| `wan.toml` | 3 of 3, and 0.5.0 passes. A server says attack 5 s after a flood | [A deaf judge held the attack](the-fold-under-test.md#a-deaf-judge-held-an-attack). That is fixed, but the whole drill was not run again |
| `relay-race` and `pulse-waves`, which have split cells | Attacks end over 5 s late, and availability is 92 to 94% | Forwarded samples probably use up the budget |
| Other drills are no slower | In virtual time, 4 of 26 medians are 2 to 5 ms slower | partly the rule against bursts |
| No more false attacks | One surge of a VPN in 11.7 calm region-days, and none with claims on that seed | Chance, at the threshold. The tracker takes such chances twice as often: see below |
| A population behind lone vantages, on real processes | 3 wrong records against none. One likely cause is fixed, and it was not run again | |
| The same intervals within 1 s | 2 slow ramps of 459 addresses, and a move that joins two pulses | see the entries above |
| An idle tick costs the same | 1.4 to 2.1 times as much with ten times the attacks | mostly the sizes that arrive |

A calm carrier also takes 6.9 cores and 3.4 GB, against 4.2 and 1.6.

**The VPN** passed in the window of 9.6 s, with 61 samples of one size. Its baseline and its other traffic accounted for 22, and the rest just reached the 40 that the rule needs.
Both pipelines have that rule, and it allows for a VPN with 70% of full packets. To compare them, we started 600 fuller VPNs of 150,000 packets a second, on the same datagrams and with f = 0.
With 80% of full packets runs named 9 and claims 4, and with 84% they named 147 and 78. So the difference is no accident of one seed. The likely cause is that the tracker weighs
a sliding window more often, and so meets more lucky ones. That is not proved, and not fixed: asking for more samples would also delay real floods of one size, which needs a population to judge.

**The wrong guess** was that the gate's last rows would follow the first. The rig had shown runs to be right more often than claims, so the deletion went ahead beside the checks.
But the drills with split cells and distant servers could not run until their generator was cheap enough, and those were the ones that failed. Make the dearest check runnable first.

One cost of going back remains: the node's tests and the simulator were ported, and play only the fold. Claims are still tested in the collector, the judge, the replay and on real processes.

## Porting found bugs that the new tests had not

Each old test was ported, or was found to test only dead internals or a rule that had changed. A port that failed was also run on claims in the same rig, to tell a
regression from a difference between the rigs. These were real, and are fixed:

- An attack ended on the calm of routers whose records could not be read.
- A flood that was over before a collector's stall ended was shown as open.
- A flood that moved between cells and back was added to itself.
- Behind a clock of whole seconds, the second after a stall read 2.8 times its rate for 250 ms, and then almost nothing. The decoder's tests had run only with the
  dating that the claims used, so this showed only when that was deleted.

Five of the node's tests still passed with their floods ignored, since they told them in the old way. So delete the old path before trusting the tests of the new one.

## Ports that are looser than their originals

These were the bounds when each was ported. Since then the DNS answers, the scattered networks, the large split cell, the ten minutes, the kept flood and the forging liars have met their originals',
and a listed part ends within 18 s. A lossy cache's end has 26 s, where the original had 25.

| test | original | port |
|---|---|---|
| A flood is named | 0.1 s | 0.12 to 0.2 s, now through real datagrams and a ledger |
| A carpet gets its narrowest name; a /16 of large DNS answers | 0.3 s; 0.6 s | 0.5 s; 1.0 s |
| Scattered networks under their floor are covered | 2 s | 5 s |
| A listed part of a carpet has ended | 17 s | 25 s |
| A large split cell names, and ends | 0.15 s, 3.0 s | 0.16 s, 3.6 s |
| An end after ten minutes of silence | 2 to 4 s late | 8 s late |
| A kept flood after a restart | 1 s | 8 s |
| Forging liars; the full key table; thin carpets | 100 of 400; 16,384 keys; 300 runs | 20 of 80; 416 keys; 120 runs |
| A thin flood is shown soon after its last samples | 0.15 s, 80 runs | 0.2 s, 27 runs |
| Two carpets behind lone vantages | 40 seeds | 4 seeds |
| An end after records could not be read | | 2.2 s later in two tests, which claims also needed in this rig |
| A flow that floods again is named | 0.5 s from its records | 2.5 s from the flood's end, through real caches |
| A storm on 100,000 hosts | a known bug | no test; the rig's example `storm` plays it |

The gate's own check of cached flows was eased once: an export proves a flood only if it also shows twice the floor in one second.

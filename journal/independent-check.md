# The independent check

The checker, a model, read the brief, the contract and `docs/`, and no source, test or journal. It had 45 minutes
on a 32-core VM whose load stood between 30 and 140. A second checker, under the same rules but with this page, had an hour
for what was promised since, at a load of up to 55. Three judges saw each scenario in `scenarios/mixed/`:

- **the observer**, the HTTP-only script that came with the brief;
- **the drill's** own audit;
- **blackbox**, `tools/blackbox`, written for what the other two never run: the commands and the controller.

## The promises, and how each was checked

Names in code font are functions of `tools/blackbox/checks.py`.

| promise | from | checked by |
|---|---|---|
| A shown verdict never changes and is never lost; `seq` has no gap; `epoch` rises | brief | observer; `verdicts_never_change`, over streams, pages, commands and backups |
| No read is behind what anyone was shown | brief, contract | observer; `reads_are_never_behind`, which adds new streams and `status` |
| A stream has each verdict once and in order, from any cursor on any server | contract | observer; `streams_lose_nothing`, with cursors from mid-burst and from the run's start |
| A history is complete or 503; `history` and `backup` exit 0 only if whole | contract, docs | `histories_are_complete`, asked just short of the newest verdict |
| Liars neither raise nor hide an alarm, nor choose its targets | brief | observer, under all ten strategies; `evidence_is_sound` |
| A real attack is flagged within the deadline, with any one server out | brief | observer |
| No quorum or no fresh data reads unknown; a lease is at most 1 s | brief | observer; `leases_are_short`, `commands_show_nothing_stale` |
| Unknown has a reason and hides no open alarm | contract | `statuses_match_verdicts` |
| A read answers in 1 s; a status comes every 250 ms | contract | observer; `streams_keep_beating` (allows 500 ms) |
| Clear comes about 2 s after a flood, and not sooner | contract | `alarms_close_on_time` (allows 1.8 to 3 s) |
| Verdicts are not dropped, nor held back without cause | brief, docs | floods inside outages; `verdicts_are_prompt` |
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
| `run.json` is 1 s early; nothing outlives a killed drill; a bad key exits 2 with its line; HTTP refusals; `demo --for-s`; `inspect --sflow` | contract | once, by hand |
| Twelve paths answer 401 or 403 as documented, with each of four tokens; plain HTTP is refused; junk on the UDP peer port is counted, and drops no link | docs | once, by hand |

Each of the 23 checks is also given a corrupted copy of a real record (`corrupt.py`), and each catches it.

Not checked: the page, real vantages, the BGP, webhook and Alertmanager outputs, `bps` as a lower bound, the runbooks,
rolling changes, power loss, five ledger members (a drill has three), fleets above 30,000, a link that queues as well as loses,
and replayed or reordered datagrams between servers (this kernel has no `netem`).

## What was played

Besides the committed scenarios: 32 probes of the format's edges, about 20 probes around findings, 80 random scenarios
with one fault at a time (76 held; the rest gave findings 10, 11 and 12), and 36 with overlapping faults (all held).
The random ones found the bug that a hand-written pulse wave, aimed at that very moment, had missed: its round trip
of 10 ms left too small a window. Generator lag was under 4 ms at p99 in every run that missed a deadline.

The second checker added 17 scenarios, five probes, and 92 random ones: 60 with chains of overlapping floods, drowning and
faults, 20 with sampling and crowds too, and 12 with 25% loss between the servers. None lost, changed or reordered a verdict,
or raised a false alarm. The random chains gave findings 17, 18 and 20, which its hand-written floods on floods had missed:
in those the second flood came while the first was still fresh.

## Findings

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
| 19 | The `kind` can be wrong. A weak amplification flood that begins in a microburst was called `udp` in 1, 4 and 0 of 15 alarms, in three runs. So was a look-alike flood under rough noise, in 2 of 64, in the last run. Targets and times were right | `spikes-then-floods`, `rough-endings` | [Fixed](kinds.md): the kind is right or null. Blackbox refuses a null too |
| 20 | A look-alike flood that ends in a crowd, under twice the usual shared noise, can clear late: 3.2 to 4.05 s, for 3 of 192 in three runs. With the usual noise the longest of 64 was 2.26 s | `rough-endings` | [Fixed](holding-an-alarm.md#after-a-plain-flood), but for about one in 1,000 |
| 21 | With 25% to 30% loss between servers, a wiped member takes up to about 10 s to be ready, with only 20,000 verdicts. `readiness_is_honest` allows 3 s | `lossy-restarts` | A stated limit |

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

## The checker's own mistakes

Five scenarios were changed after they failed. [A second review](second-review.md#checks-that-had-been-changed) judged whether that was fair.

- `a-third-lie` demanded that a flood with fewer honest witnesses than liars is never clear, which no system that stays
  available can give. The original is `limits/too-few-witnesses`; the copy's flood reaches 70% of the cell.
- `tiny-cells` and `crowds-and-floods` had host targets. Those moved to `host-targets`, so as not to hide new failures.
- `lone-vantages` and `drowning-far-away` kept a cell short of its quorum between floods, so alarms rightly stayed
  open and a third of the onsets went untimed. Now all are timed.

Four checks blamed the product wrongly, and were corrected: for a pause of the recorder itself, an output that was still
busy with earlier events, a `history` that outlasted the cluster, and an alarm raised by distance with few witnesses.
The flaky output also stops refusing at the scenario's end, since it could not drain 40 regions' events in time.

Four of the second checker's random runs are void. In each, a process that the run had frozen died in the second in which the
shell that had started them ended. Three showed `SIGHUP`. Played again from a living shell, none lost a process.

## The last full run

On f7f2869, ten drills at once, in 450 s, at a load of 4 to 16. The second checker ran it, and changed no scenario
or check after a failure. No verdict was lost, changed or reordered, no read went back, and no check of `watch`,
`status`, `history`, `backup` or the controller failed. The only missed deadlines were in `two-servers`, about 1.5 s each, with a generator lag of 0.6 ms at p99.

| judge | held | failed |
|---|---|---|
| observer | 41 of 45 | `host-targets` (5), `flood-in-blackout` (6), and both with two servers (15) |
| blackbox, with the drill's audit | 44 of 45 | `rough-endings` (19, 20) |

Then, on the same commit:

| what | result |
|---|---|
| `large/thirty-thousand`, alone, by the observer and the audit | Held: 105 ms at most, with a round trip of 10 ms |
| `lossy-links` and `lossy-restarts` with `--peer-loss 10` | Both held: 79 ms at most |
| 15 random scenarios that had shown findings 17 and 18 | 14 held. In the other, one verdict called a SYN flood `volume` while 95% of its reports were lost (19) |

The ledger's recovery changed once more afterwards, in 5e44f07, so the 45 were played again on that code, unchanged, by a model that had written part of it.
Again no verdict was lost, changed or reordered. The observer held 40: the same four failed, and so did `spikes-then-floods`, where a flood of 1.1x that began
in a burst missed its deadline of 180 ms by under 1 ms. Blackbox held 43, with wrong kinds (19) in `rough-endings` and `spikes-then-floods`.

The run before, on d19852d, had the same four failures with the observer. Blackbox held 39: findings 17 and 18 were not fixed yet, and 19 showed.

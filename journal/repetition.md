# Getting reports through a flooded link

**The problem.** When telemetry shares a link with the flood, 95% of it may be lost. A clear needs 87% of the honest vantages heard
within the lease, and an alarm needs 40% within the deadline. Sending more helps, unless the loss is a server's own overload, which it feeds.

At commit d095cb7, `cargo run --release -p floodwatch-reporting-trials -- repetition` plays the real code for one cell of 1,250 with silent liars. Loss
begins abruptly and lasts 9 s, with a flood in the last second. Readers get a status every 250 ms. `ToAll(k)` is k copies of every report to
every judge. One run for each row.

| loss | route | notes | sent/s by a vantage | notes/s to it | unknown | alarm |
|---|---|---|---|---|---|---|
| 0% | InTurn | none | 20 | 0.0 | 0 ms | 65 ms |
| 0% | ToAll(1) | none | 60 | 0.0 | 0 ms | 65 ms |
| 0% | ToAll(2) | none | 120 | 0.0 | 0 ms | 65 ms |
| 0% | ToAll(4) | none | 240 | 0.0 | 0 ms | 65 ms |
| 0% | InTurn | 0% lost | 20 | 0.2 | 0 ms | 65 ms |
| 80% | InTurn | none | 20 | 0.0 | 7330 ms | 90 ms |
| 80% | ToAll(1) | none | 60 | 0.0 | 0 ms | 90 ms |
| 80% | ToAll(2) | none | 120 | 0.0 | 0 ms | 75 ms |
| 80% | ToAll(4) | none | 240 | 0.0 | 0 ms | 67 ms |
| 80% | InTurn | 0% lost | 222 | 1.6 | 0 ms | 84 ms |
| 80% | InTurn | 80% lost | 289 | 2.7 | 0 ms | 81 ms |
| 95% | InTurn | none | 20 | 0.0 | 7375 ms | 230 ms |
| 95% | ToAll(1) | none | 60 | 0.0 | 7287 ms | 237 ms |
| 95% | ToAll(2) | none | 120 | 0.0 | 6738 ms | 140 ms |
| 95% | ToAll(4) | none | 240 | 0.0 | 0 ms | 101 ms |
| 95% | InTurn | 0% lost | 598 | 2.4 | 0 ms | 106 ms |
| 95% | InTurn | 95% lost | 593 | 2.7 | 341 ms | 105 ms |
| 98% | InTurn | none | 20 | 0.0 | 8128 ms | 940 ms |
| 98% | ToAll(1) | none | 60 | 0.0 | 8042 ms | 965 ms |
| 98% | ToAll(2) | none | 120 | 0.0 | 7540 ms | 393 ms |
| 98% | ToAll(4) | none | 240 | 0.0 | 7280 ms | 170 ms |
| 98% | InTurn | 0% lost | 600 | 15.3 | 40 ms | 182 ms |
| 98% | InTurn | 98% lost | 546 | 15.2 | 2905 ms | 189 ms |

Four fixed copies would do at 95%, for twelve times the load at all times. **Kept: notes drive the repeats.** That costs nothing while all is well,
and holds at 98%. It overshoots: at 80% it sends 222 a second where 60 would do. The levels are coarse because a vantage has only about
half a second between its first missed reports and the end of the lease.

## Choices inside it

- **The judge says more or less, not how many it got.** A count needs two notes that both arrive, and a judge that has not restarted between them.
- **Notes are lost too.** My first version asked every 100 ms, and each judge had to get through by itself. With 95% of notes lost, a
  starved fleet's availability was 89.8% over 30 s. Asking in every tick, and letting one judge's note speak for those not heard from, made it 99.0%.
- **"No note means repeat more" is too slow to matter.** A send costs as much as five receives. Routine notes every 6 s were 6% of the servers' CPU (the server
  author's profile), so they come every 12 s, and silence can mean something only after that. It is kept as a fallback, to the first level only.
- **A judge that was away must not ask.** After a pause every vantage looks missing, and asking them all would bring 2 million datagrams a second
  down on it. So a judge counts only ticks in which it ran, heard somebody, and dropped nothing itself.
- **A new witness repeats without being asked.** Loss that begins with the flood is 350 ms from being noticed, so the rows with no notes
  are what such a flood gets. With three extra reports, the alarm at 95% loss took 384 ms. With seven it takes 230 ms.

## Repeats that fed their own loss

**The problem.** The table above takes loss as given. On real machines the reports themselves filled links, judges saw loss that was not
their sockets', and the repeats kept the links full for good: 4 to 10 times the traffic, and availability down to 19% (not my measurement).
No test had a link with a capacity. `crates/detect/tests/all/congestion.rs` now has: three cells of 100, three judges each, a queue that drops at
its tail, and a flood of 5 s in two cells. These are the load, in calm loads, and the time with a finding, over 12 s that begin 6 s (before) or
8 s (after) past the flood. The link is the senders'; one for each server gave nearly the same. One seed, no liars; three of the cases are kept as tests.

| capacity, in calm loads | queue | before | after |
|---|---|---|---|
| 2 | 20 ms | 1.0, 100% | 1.0, 100% |
| 2 | 300 ms | 27, 100% | 1.0, 100% |
| 2 | 1.2 s | 4.5, 0% | 1.0, 100% |
| 1.2 | 20 or 300 ms | 30, 100% | 1.0, 100% |
| 1.2 | 1.2 s | 12, 0% | 1.0, 100% |
| 0.6 or 0.85 | 20 or 300 ms | 30, 100% | 1.0, 100% |
| 0.6 or 0.85 | 1.2 s | 11 to 12, 0% | 1.0, 0%: single copies keep the queue full |
| 0.4 | 20 or 300 ms | 30, 100% | **23 to 24**, 100% |
| 0.4 | 1.2 s | 30, 0% | **20**, 0% |

**Kept: all vantages pause their repeats together, and a judge that hears single copies then hushes its cell.** The wire format is unchanged.
Reports are matched to the pause by their stamps, so a queue does not blur it. Rejected on paper, not run:

- **A limit on total arrivals.** The top level at 95% loss delivers 1.5 calm loads, and so does a full link of that size.
- **Each judge tests whether more copies bring more.** On a shared link they do, at the other cells' cost. The test must be made by all at once.
- **Late reports mean overloaded.** A short queue has no late reports, and a flood's queue has them too.

What went wrong on the way:

- **A judge whose reports were all late sent no notes at all**, since a late report did not count as hearing somebody. Vantages kept their level for ever.
- **Cells woke each other.** Behind 1.2 s of queue, one cell's repeats reached another's judge as gaps after they had ended, and it asked
  in its turn: load 10, no findings. Waiting for the cell's own old reports to drain changed nothing. Now late vantages count like repeating ones, and
  such a hush stands until the next pause.
- **A hush ended by chance** at capacity 0.6 when three missed reports counted as missing (load 13 to 15), so it takes four. Asking a third of the
  vantages beyond the liars to be heard in the pause left load at up to 2.8, so it is a quarter.
- I first allowed 6 s for recovery. With 1.2 s of queue that gave 95%, since the queue must drain at 0.2 s a second after the hush. The test allowed 8 s, until a steady witness stopped sending to every judge. It now passes at 6 s.

**The price**, by the command above (its table is from before the pause): at 95% loss the alarm takes 107 ms, against 106, and with 95% of the notes lost
too the cell is unknown for 491 ms, against 341. **A flood whose first reports fall in a pause is slower**: with the onset moved there
(`ONSET_MS` 7973), the alarm took 90, 141 and 194 ms at 80, 90 and 95% loss. The pause is 7.5% of the time. In `floodwatch evaluate loss`, the slowest alarms at 95% went from
143, 126 and 110 ms to 116, 118 and 111, with a finding 100% of the time in both; its onsets seem to miss that worst case.
Drills of 10,000 vantages still kept every promise, with 99.99% availability at 95% loss.

This was not enough where notes and reports share a host's capacity: see [overload](overload.md).

**Left open.** At 98% loss both ways, the cell is unknown for 3.4 s before enough notes get through. A link under half of its load still draws repeats.
The pause needs vantages' clocks to agree to well within its 150 ms. During a hush, heavy loss is answered after 600 ms instead of 350, or after up to 2.5 s behind a long queue.

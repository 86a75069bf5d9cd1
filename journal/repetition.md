# Getting reports through a flooded link

**The problem.** When telemetry shares a link with the flood, 95% of it may be lost. A clear needs 87% of the honest vantages heard
within the lease, and an alarm needs 40% within the deadline. Sending more helps, unless the loss is a server's own overload, which it feeds.

`cargo run --release -p floodwatch-reporting-trials -- repetition` plays the real code for one cell of 1,250 with silent liars. Loss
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

**Left open.** At 98% loss both ways, the cell is unknown for about 3 s before enough notes get through.

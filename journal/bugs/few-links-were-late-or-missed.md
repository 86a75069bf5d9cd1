# A flood on a few links was flagged late, missed or lost

**Found by** an independent review of the changed limits and tests, run by a model.

**How it showed.** Promise 3 asks for f + e + 1 witnesses. So few waited 500 ms, were missed unless they tripled, and were lost in an outage of the judges. Short UDP and the usual mix had been taken out of the promise. In a cell of seven, a service on two links and a liar raised an alarm.

**Cause.** A report said only that a link was over its limit. So the judge had to guess how large a flood was, and whether it had a victim or was a service.

**Fix.** A witness and a spell carry one more byte: the rise, and whether it is aimed at one block. The [rules](../../docs/links.md#in-the-judge) use both, alike for the present and the past.

**What did not work.** With the f largest rises counted as the next, liars made an alarm of a crowd of 10 times on 15% of the links. The usual mix now leaves them out. The sum alone still alarmed on that crowd, so the average link must grow as much. Three options were dropped on paper.

- Four spare bits would have kept an entry at six bytes, but give a rise only to within 40%.
- Holding the usual mix against what other links have lost lets f liars hide it: they claim a failover. And a crowd that comes through three peers loses nothing either. So it must triple the cell's sum.
- With no wait for an aimed flood, [17 of 18 carpets](links-needed-a-quarter.md) first raise an attack with no victim. That wait stays.

**Cost.** A page holds 192 routers, not 224. A failover from another cell that triples this one's sum now alarms on few links too. The time for each sample was not measured.

**Test.** The last four tests of `crates/judge/tests/links.rs`, `in_a_small_cell_a_service_on_two_links_and_a_liar_raise_no_alarm` there, and `a_flood_with_no_victim_on_a_few_links_is_flagged_in_time` and the next in `lab/rig/tests/rig/links.rs`.

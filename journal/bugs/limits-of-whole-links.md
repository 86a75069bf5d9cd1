# Limits of the test of whole links that stay open

**Found by** the project's own evaluation, and independent checks run by models.

**How it showed.** A crowd of 2.5 to 3 times raises an alarm. So can exports that fall behind as a crowd comes, and in a cell of under ten a service on two links with one liar.
A quiet link can delay a small cell's alarm. A ramp can close its alarm as it passes the limit, and a very slow one is learned.

**Cause.** A link has only its counts, and in each case a flood and something harmless give the same ones. Whatever a rule says of the one, it says of the other.

| the harmless history | the flood that looks the same |
|---|---|
| A crowd of 2.9 times | A flood of the usual mix of 2.9 times, which is flagged today. With a quarter lying, so does one of 3 times |
| A crowd of 2 times whose exports leave at half speed for 4 s, and then catch up, with no clock to show it | Calm for 4 s, and then a flood of the usual mix |
| A service on two links, and a liar | A flood on three links. The judge gets the same reports, and the promise says that it is flagged |
| A small service on a quiet link, one on a busy link, and a liar | A flood on a quiet link and two busy ones, which a liar denies |
| A flood that ends in a crowd of 2.3 times | A ramp that wavers there |
| A morning | A flood that grows as slowly |

**Fix.** None for these. [A backlog that stands](backlog-that-stood.md), [a missed end](links-missed-a-floods-end.md) and [a plain flood at a cold start](plain-flood-learned-at-a-cold-start.md) were
once on this list, and are fixed.

**What did not work.** Each of these was built and measured, and taken out again.

| change | what it cured | what it cost |
|---|---|---|
| Scores average over 1.2 s, and the distance must pass 10.6 | No alarm for crowds up to 2.9 times, where all 4 runs had one | `--quick targets` missed 44 trials, not 15. Exact floods of 3 times took 4 to 5.7 s, and 4 of 6 sampled ones were never flagged |
| A margin of two in small cells | A service on two links and a liar | Of 40 floods of 5 times on half of a cell of seven, 22 were missed, not 15 |
| An open alarm holds down to 70%, not 85% | Sampled ramps of ten minutes reopened 2 times in 120 runs, not 9 | Of 12 floods that ended in a crowd of 2.25 times, attack findings ran on for up to 4.4 s, not 0.4 s |
| Limits follow at 0.12% a minute, not 1.2% | A flood that grows by 0.5% a minute is a witness | So is a morning that grows by half in an hour, after 3 hours |

With no floor, [2 of 47 harmless events alarmed](../whole-links.md) in a cell of four, which is the price of the quiet link. Excusing a backlog that built up unseen would have to excuse
every flood of the usual mix for its first seconds, so that was not built.

**What no longer shows.** Faint sampled floods under liars once took over 3 s to clear. That was measured on the scorer of 0.3. In 1,446 alarms for floods of +30 to +80%, in cells of 12 with
a third claiming a flood, the last finding came at most 0.45 s after the flood, and the clear follows 2 s later.

**Cost.** None.

**Test.** The `limit_` and `known_bug_` tests in `lab/evaluate/src/studies/stalls.rs`, `crates/score/tests/link.rs`, `crates/judge/tests/links.rs` and `lab/sim/tests/seeds.rs`.

# Sizes, totals and gaps as people see them

## The problem

An independent test, run by a model, found three ways in which a true record misled people:

- A flood that entered 90/5/5 through three routers read under a fifth of its size, since the only size was the one that a liar cannot inflate.
- A victim that two regions saw was two rows, each of half the flood.
- A search over a time in which no collector ran said "No attack matches".

## Two sizes

People see the plain sum, and the sure size beside it if that is a quarter lower or more. Folded verdicts hold both. Verdicts that are made from claims have no room for the sum,
and I did not give that format a new variant, since the fold is to replace it. So with claims each server adds up the entrances that it hears of, and keeps the peak with its chart.

**What failed.** At first an ended attack took that peak from the chart too. I had guessed that servers would nearly agree. In an independent test, run by a model, the peaks of 13 to 35% of ended attacks differed
between servers for good, by up to 1.8 times. A history must not depend on who is asked. An ended attack now has only what the ledger holds, and its page takes the reported peak from the chart.
So with claims, searches and CSV files still give an uneven flood's lower size.

## One row for a victim

The readers add regions up, and the API does not. An attack's id, orders and verdicts belong to one region, and a program that follows the API must go on getting them so.
Attacks share a row if they are on the same victim, in different regions, and were all on at some moment. The row's peak is the sum of their peaks, which is too high if they peaked at different times.
The Rust client and the page each have this rule, in a dozen lines.

The page read the whole list of open attacks less often as it grew: by its own pacing, every 20 s with 10,000 open. The server now sorts by peak on request, and the page reads the 200 largest each second.

## Times that nobody watched

Each collector's heartbeat says when it heard most of a cell's routers, and the fold keeps those times. A search names the gaps between them, in `unwatched`. That needs runs, so with claims no gap is named.

An idle collector's heartbeat comes once a minute, since each stays in the log. So a gap that still lasts is named only after 65 s. No gap is named before a cell was first watched, because an upgraded ledger knows nothing of that time.

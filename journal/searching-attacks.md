# Searching attacks, and where their sizes are kept

## The problem

A post-mortem starts from a customer, a prefix or a time. The store could find an attack only by its id, or newest first. It also needs the course of
the attack's size, and the log holds only the begin, each doubling and the peak.

## Search

| option | a search through 5 million attacks | cost |
|---|---|---|
| Read each attack from its slots | 100 attacks took about 4 ms, so minutes (not run) | none |
| Trees by customer, prefix and time | a few milliseconds (not built) | Three random writes for each attack. One damaged inner page hides its leaves, which is why the store left trees. "Inside or around" and "on at some moment between" are interval queries, and combining them needs a planner. |
| **A flat row of 28 bytes for each attack** | 0.46 to 0.57 s cached, 0.67 to 0.93 s from disk | 140 MB of 1,343. It is one more table of the kind that the scrub already checks and rewrites. |

The figures are for 10 million verdicts, with a development build on a machine at a load of 80. One million took 57 to 84 ms. A search that finds its 100
early stops early: 49 ms for a customer at either size.

A row holds the begin, the end, the first 46 bits of the victim, and hashes of the region and the customer. It only rules attacks out. Each one that passes
is read from its slots and tested again, so a collision costs a read and never a wrong answer. A test compares 60 random searches with a look at every attack.

- **A request reads a million rows at most,** and then gives a `next`. A server runs two store queries at a time, and streams that catch up share those turns. The API
  already allowed empty pages, so no client had to change.
- **The end is written into the row,** so that "what was on at 03:00" finds an attack that began the day before. That makes it the only row that changes. A reader that
  meets a half-written one would call it damage, so it looks again under the writer's lock first.
- **Wrong guess:** 30 ns a row, and so 150 ms. It is about 100 ns. The row's own checksum is the suspect, since 32 bytes are too few for the fast CRC; that was not profiled.
  If 100 million verdicts must be quick, a summary for each 4,096 rows (first begin, last end, a Bloom filter) is the next step.

`history --since` needed nothing from the server. Epochs rise with `seq`, so the client halves its way there in 21 requests: 47 ms with 10 million verdicts, the printing of 1,000 included.

## Sizes

In the log, 500 open attacks would add 43 million points a day to a history that is never cut, each through consensus. But every server already hears each flood's size
twice a second, so each notes it for itself, in memory.

- A series has 256 steps at most. When it is full, neighbours merge and keep the larger, so a one-second spike survives a day-long attack. A ring would have lost the onset, which a post-mortem wants most.
- A server keeps 20,000 series, which comes to under 60 MB (worked out, not measured). The page asks three servers and takes the fullest, so one restart loses nothing.
- **What it costs:** at first, a rolling upgrade of all servers lost the charts of attacks that had ended. They now have [a file](bugs/restarts-lost-the-charts.md).

The same sample feeds the metrics. Their labels are the region and the vector. A customer label was left out: there may be 20,000, and a top ten would still churn through them all.

## The page

- Rows were patched by their place in the list. With a button in each row, a new attack would have turned the focused *Acknowledge* into another attack's. Rows now have keys, and are
  sorted by peak, since sizes now reshuffle them every second.
- Charts were scaled to their box, which shrank their text on a phone. They are now drawn at the box's own width, and a test fails on any text under 12 px as drawn.
- Cells' gauges name 32 suspects, four times a second. To name them all, a flag rides on each router's state, which goes once a second.
- The manual's nginx block is the one that the test runs, so it cannot go stale.

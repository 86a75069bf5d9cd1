# Playing counters through collectors

**The problem.** Drills of 100,000 vantages play generated counts, since real sFlow for 10,000 routers alone takes about nine cores. But victims are found from
samples, vantages now stand behind collectors, and a router there has no key to lie with.

## What was kept

- **One reporter plays both collectors of a pair,** and each page is sealed twice. Servers get the real load, and loss is drawn for each copy. The two never disagree, so the louder
  of two copies is tried only by the judge's own tests and by drills from sFlow.
- **Liars forge traffic,** and the real reporter turns that into reports and claims. Those that abuse the transport run a reporter of their own.
- **Counts are exact, and samples are thin.** Without a tracker, 10,000 vantages took 0.23 cores. The tracker's cost follows the samples, and so does the time to alarm.

One cell of 1,250 with a quarter forging, 29 s in virtual time, its three judges included:

| samples a second at each router | SYN flood of 6x named after | CPU seconds |
|---|---|---|
| 8 | 97 ms | 3.3 |
| 16 | 85 ms | 5.5 |
| 32 | 79 ms | 8.2 |
| 64 | 77 ms | 12.2 |

So a fleet describes 400,000 packets a second, and each vantage at least 8: that is 40 each for 10,000, and 8 for 100,000. **The large drill's time to alarm is therefore
about 20 ms worse than real routers would give.** Forging liars made most of the samples, so a vantage also has a limit, as a router does: an onset is described in full, and
what lasts at 1.5 times the usual rate, with larger weights.

## Wrong guesses

- I started senders 5 s before t0, which is enough for a link's normal. The tracker needs 16 s before it can tell some floods from services, so early UDP floods had no victim. Senders now play 14 s of their past first.
- I dealt vantages to processes by their number. A thousand lone liars then put four processes 4 s behind. A lone vantage now counts as 13.
- With slots that arrive out of order, the scorer counted a late slot's packets but not its time. That was found by reasoning about the generator's delays, and has a test.

Sampling hostile classes more finely than downloads would be cheaper still. It was not tried, since the tracker takes a router to have one rate.

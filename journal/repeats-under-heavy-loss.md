# Repeats under heavy loss

With the budget of a fleet of 10,000 routers and 95% of all pages lost, [the relay](the-relay.md) named 0 to 19% of thin floods. The design suggested repeating first the samples whose destination recurs.

## What is possible

A router behind a collector has 5,300 bytes a second, of which 265 arrive. A sample in a record of its own takes 26. So ten samples a second arrive at best, and with blind repeats two thirds of that. A calm router relays about 50, and a busy one 200. No order of repeats can name a flood of 10 samples a second at each router, unless the calm samples make way.

**Priority alone would be wrong.** An owner divides what it has by the share of time that it heard. Samples that are repeated more often than their neighbours would be overstated by as much, so each busy host would rise when the loss began. The others are thinned instead, with known weights, and all that stays is repeated alike.

## Which samples make way

Sixteen routers, 95% lost each way at three servers, three seeds. Each cell has the share of floods that were named within 10 s: 48 SYN floods, or 12 of ACKs. Each variant thins up to sixteenfold.

| fleet; samples a second | none | the common classes | those, unless the host recurs | any whose host is new | **new hosts, and common classes under 3 a second** |
|---|---|---|---|---|---|
| split, calm; SYN, 10 | 6% | 20% | 20% | 22% | 27% |
| lone, calm; SYN, 10 | 18% | 37% | 37% | 70% | 62% |
| lone, busy; SYN, 10 | 2% | 18% | 18% | 18% | 31% |
| split, calm; SYN, 30 | 18% | 70% | 70% | 64% | 93% |
| split, busy; SYN, 30 | 10% | 25% | 25% | 18% | 87% |
| lone, busy; SYN, 30 | 18% | 93% | 93% | 100% | 100% |
| split, calm; ACK, 200 | 41% | **8%** | 100% | 100% | 100% |
| lone, busy; ACK, 200 | 41% | **0%** | 100% | 100% | 100% |

The first guess was to go by class alone, which needs no counts. It loses ACK floods. Telling the tracker that the router had become coarser named about as many floods, but ended none of the thin ones within 15 s.

## What was built gains less

Three things were added to the last column, and each costs some of its gain:

- **Blocks recur too,** or a carpet would be thinned without its tracker knowing, and could end early.
- **A loud download is kept,** since it can pass a ceiling.
- **Silence starts nothing.** An outage of the judges is far more common than such loss, and would end with 3 s of heavy samples. So an ack must first show two holes, and over half lost. A lone vantage gets one only every 13 s or so.

These floods began 40 s into the loss, and not 10 s, so the baselines were also learned under it:

| fleet; flood | none | as built |
|---|---|---|
| split, calm; SYN, 10 | 0% | 18% |
| split, busy; SYN, 30 | 0% | 8% |
| lone, calm; SYN, 10 | 18% | 20% |
| lone, busy; SYN, 10 | 4% | 18% |
| lone, busy; SYN, 30 | 18% | 95% |
| lone, calm; SYNs to a /16, 60 | 25% | 75% |
| lone, calm; NTP to a /24, 20 | 100%, after 4.5 s | 100%, 4.2 s |
| lone, calm; ACKs to a /16, 1,000 | 100%, after 4.2 s | 100%, **5.7 s** |
| lone, busy, beside 18 services; four SYN floods of 20, twelve seeds | 8 of 48 | 29 of 48 |
| split, the same | 0 of 48 | 0 of 48 |

No run had a false attack or an early end. A thin flood is mostly still open 15 s after its end, with or without this. A busy collector gains little, since its budget has thinned all samples alike before. The rig's collectors have a few routers each. With hundreds, more of their hosts and blocks recur, so they will gain less. That was not measured.

The price is noise: at 90% loss, the rate of all that does not recur was off by 4% over 100 s, and 3% high, where it had been within 1%. The ring has records of its own, so a replay loses nothing.

## A bias that this showed

The test of true rates passed at 97% loss only by its seed. Over 24 seeds, rates were 5.8% high, give or take 3.6%. A mark reached back 4 s, and for a ninth of the time none arrived that soon, so samples came whose time counted as unheard. Marks now reach back 12 s, which gives 0.5% low, give or take 0.6%. That test's samples now go to one host, so that none is shed, and a second test covers those that are.

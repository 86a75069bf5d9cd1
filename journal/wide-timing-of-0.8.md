# Wide timing of 0.8.0

Each command, API path and screen was timed on a small deployment and on a large one that nobody had tuned to. The worst gap was in no answer: **a few ordinary changes in a campaign blinded a collector for up to a minute and a half.** The timing found it only because it ran `expect`, `routers add` and `apply` one after another, while the floods went on.

## Method

- **Large:** two zones of three servers, one hub, two collectors and a controller. 10,000 routers send sFlow, 8,000 of them to one collector. A million prefixes belong to 20,000 customers. One zone has a year of a million diverted attacks, from `preload --attacks --routes`. 10,000 attacks are open, each with its route, and 2,980 orders stand.
- **Small:** the same processes, with 40 routers, 10 prefixes, 100 past attacks and 4 open ones.
- Release builds without LTO, on loopback, with data in memory, so no figure includes a disk's sync. All processes and the browser shared eight cores, on a machine whose load was 80 to 160. Repeats differed by a factor of two or three, and once by ten: read the figures for their size only.
- The paths came from `/openapi.json`. A GET is the median of three. Commands and screens ran once. A screen counts from navigation in a new tab of headless Chromium until its first row.
- The large deployment's routers gave too few samples to show calm, and it had no unconfirmed floods and only minutes of traffic records. `relearn`, `confirm`, `guards`, `rotate` and `ledger` were not timed.

## Results

In the small deployment, no GET took over 17 ms, no command over 0.2 s, and no screen over 1.2 s. These are the large one's seconds, before the fixes:

| what | server | hub |
|---|---|---|
| Statuses, verdicts, routers, coverage, orders, sizes, an open attack's profile and effect, `/v1/top`, `/v1/traffic` | under 0.04 | under 0.04 |
| One attack; the newest 100; `/metrics` | 0.01 | 0.15 to 0.18 |
| All open attacks (20 MB); attacked customers; all routes | 0.17; 0.12; 0.06 | 0.31; 0.24; 0.11 |
| A search of the year by customer, prefix or time | 0.03 to 0.11 | 0.23 to 0.55 |
| A year-old attack's effect or routes | 0.19 | 0.19 |
| A customer's report for a year; for one with 20,000 attacks | 0.27; 1.2 | 0.25; 1.6 |
| `/v1/explain` | 0.2 | 0.2 |
| `/v1/release-preview` for one address | **0.8** | **0.9** |
| All prefixes (57 MB); the whole `cluster.toml` | 1.5; 1.6 | 1.3; 1.6 |
| An order, eight at a time | 0.05 | 0.07 to 0.17 |
| `status`, `vantages`, `diversions`, `maintenance`, `divert`, `filter`, `acknowledge`, `top` | under 0.5 | under 0.6 |
| `traffic`; `explain` | 0.1 to 0.4; 0.1 to 0.6 | 1.0; 0.4 to 0.8 |
| `expect`, `prefixes add`; `routers add` | 0.1; 0.3 | 0.3 to 0.5; 0.8 |
| `attacks`; `release`; `release --all` | 1.4; 1.0; not timed | 1.6; 1.2; 1.8 |
| `attacks --all --csv` | **over 60, and 4.5 GB** | **no row in 60** |
| `history --csv` of 500,000 verdicts | 16 | 17 |
| `prefixes list`; `export`; `apply` | 4.5; 4.2; not timed | 6.2; 3.9; 2.1 |
| `changes`, back to the log's start | 5.8 | 5.6 |
| `backup` | 24 | 31 |
| Ready after a kill in the campaign | 7.5 | 4.5 |
| A hub with an empty disk copies the history | | 20 |
| The wall; a region; an attack; mitigation; routers | 2.3; 1.3; 1.5; 1.8; 1.3 | 2.5; 0.8; 1.8; 1.9; 1.4 |
| The screens for search, traffic, explanations and a customer's report | 0.5 to 1.3 | 0.5 to 1.9 |
| A search for a customer that has no attack | **82 MB, and the tab froze for 1.1 to 1.4** | **the same** |

On the folder of two zones, `init` took **23 s**, `init --update` 9, `token add` 5, `check` 3 to 4, and `token list` 2.

## The blind collector

Two faults multiplied each other.

1. A revision gave each cell new recorders of evidence, which had forgotten how far to thin the floods' samples. The evidence thread rests nine times as long as it has worked, and only a taken batch thins. So a revision made a batch of every sample, that batch made the next rest longer, and the next revision filled that rest too. The collector grew by up to 50 MB a second.
2. The evidence thread, the saver of baselines and the weighers held one lock for reading, and a revision waited to write it. A waiting writer holds up later readers, so all weighing stopped until the slowest reader was done. The revision then weighed that backlog while the sockets overflowed.

Now a recorder's successor keeps its thinning, and a revision first waits for the slow copies at a lock that no weigher takes.

| `expect` every 3 s, in the campaign | before, three runs | after, one run |
|---|---|---|
| changes | 49, 5 and 3 | 46 |
| the longest wait for a change | 5.7, 31 and over 60 s | 2.3 s, during which weighing goes on |
| the longest pause in reading | 1.7, 18 and over 20 s | 0.28 s |
| the collector's memory | up to 11.7 GB | 1.7 to 2.1 GB |

One change every 30 s also stopped the weighing for 48 s. Servers did list the pauses as time that nobody watched. The run with the fix listed none.

My first guess blamed the saver alone, since a profile of one `apply` showed it. But changes that were aimed at the saver waited only 2 s, and in the long stalls its thread was idle. A profile of page faults then showed the recorders and the evidence thread.

## The other fixes

| gap | cause | now |
|---|---|---|
| `attacks --all --csv` | It held every attack as a JSON tree before it wrote a row. | A million rows in 40 s and 39 MB, with no floods running. `attacks` takes 50 MB, and took 317. |
| The same at a hub | For each page, every region was asked for a whole page. | Each gives an even part, and more only if it holds the page up: 0.13 s a page, and 100,000 rows in 8 s. |
| A search that finds no attack | The page fetched all prefixes, to suggest similar names. | `/v1/prefixes?name_part=` answers in about 0.1 s. |
| A release's preview | It compared every route with every order. | 0.2 to 0.3 s |
| `init` with zones | It built the whole list again for each zone. | 15 s |

## Left as it is

- `changes` reads the whole log if that has fewer changes than it may print. Half of the time is decoding, so only an index would cure it. The newest changes come at once.
- With attacks open, a hub waits for all their sizes before any answer about attacks, even ended ones. A search for something rare reads its index once for each region.
- Every screen of the operators' page loads all open attacks and routes, which is 26 MB of JSON here.
- The page's search for an unknown customer took 5.6 s at the hub in its one run in the campaign after the fix, and 1.6 s at a server. With no floods running, three repeats at the hub took 1.2 to 1.6 s. The slow run is not traced.
- `backup` and `history` grow with the history, and `init` and `token add` with the prefixes.
- `preload` gives every ledger the same identity. With two preloaded zones, a hub therefore refused changes as being of another ledger.

# The manual, tried and rewritten

The manual had grown from 31,000 words to 48,000, because each change had added its exceptions and its benchmark to the page that a user reads. So we first ran
its commands, as a new user would, and then rewrote the pages that a user needs. A model did both. It had read none of the code, but had seen the project's plans.

## What was tried

A release build, in network namespaces on a busy 32-core VM, with ExaBGP 4.2, BIRD 2.0 and Chromium. A script played the routers. No systemd unit was started.

| trial | result |
|---|---|
| The demo | It showed each of its five events as described. |
| 50 routers on two collectors, and [the incident](../docs/incident.md) | It worked at the first try, to the post-mortem on the page. |
| Tokens, a proxy, a company's CA, rotations, three members to five and back, a lost disk, a damaged slot, a lost majority | All as written. |
| Guards from BIRD's table, softflowd, pmacct, a capture, RTBH, the other outputs, and three drills | All as written. |
| 153 variants of the roster, the prefix list and the rules, as spreadsheets and editors save them | None was misread. Two ordinary forms were refused, with their line: a vantage of `1E+00`, and one customer in two Unicode spellings. |
| 0.3.0 upgraded by the changelog, in a UDP flood on one host, with 12 lone vantages | BIRD's log has one announcement before the upgrade, and one withdrawal after the flood and its hold. Moving to collectors worked, and so did going back. |

The faults were all in what an operator is told, which no check of verdicts looks at.

| fault | now |
|---|---|
| The three ingress routers of a confirmed flood were listed as suspect after 5 s, and the alert for that advises revoking them. Their links showed a flood while the cell's were calm. | Fixed, and seen on a second run |
| With the controller stopped and the servers restarted, `diversions` said "Nothing is diverted" while BIRD had three routes. | It says that this is not known |
| An order that every controller refused exited 0. | It exits 2 |
| The dry run advised a ceiling for a plain NTP flood, which no ceiling affects. | Fixed |
| The rule for fragments was sent first. On a quiet session the second rule follows about 40 ms later, probably for a delayed ACK. | The vector's own rule goes first. The slowest of 11 fell from 127 to 91 ms, and the median was 82 and then 80 ms |
| A route reads `announced` while ExaBGP's session is down. | Open, and stated in the manual |
| A webhook that only opens tickets lists routes as `announced`, unless it has `actions = []`. | The example now has that |
| Alertmanager's summary and the demo's table name the /24, and not the victim. | Fixed: [the alert](bugs/alert-named-the-24.md), [the demo](bugs/demo-named-the-24.md) |
| `init --update` can drop the comments in `cluster.toml`. A server that was down honours a revoked token until it has caught up. | Open, and stated in the manual |
| The upgrade's brief attack on whole links, which [the rehearsal](upgrade-rehearsal.md) met, came in both runs. | Open. It diverts nothing |

## What changed in the manual

| option | for and against |
|---|---|
| Delete the exceptions | Shortest, but someone needs each of them at three in the morning. |
| Keep one page for each program | That is how it grew: `routers.md` began with settings and went on to sequence numbers. |
| **One page for each task, with the example first** | Chosen. What a user must do stays. What Floodwatch does unasked went to `exports.md`, `clients.md` and `ledger.md`, and lab runs came here. |

The thirteen pages that a user needs went from 23,500 words to 18,900. Over half of that was moved, so the whole manual shrank only from 48,700 to 47,100.

User pages now say router, server, baseline, batch and CA where they said vantage, judge, normal, lump and authority. The old words stay where a command, a file or the API uses them.

## Figures from a busy machine

These stood in the user pages. All are of development builds on a loaded 32-core AMD EPYC VM, so take them as upper bounds.

### The controller

From a verdict's sending to its route's arrival at the far end, over 200 floods. Optimised `dev` build, on a 32-core VM at a load of 50 to 150:

```sh
cargo build -p floodwatch -p floodwatch-controller --bins --examples
target/debug/examples/verdict_to_route target/debug/floodwatch exabgp 5000
```

| output | attacks open | median | p99 |
|---|---|---|---|
| the ExaBGP relay's socket | 0 | 1.4 ms | 4.0 ms |
| | 5,000 | 3.1 ms | 8.2 ms |
| | 50,000 | 3.6 ms | 27 ms |
| webhook | 5,000 | 3.3 ms | 7.1 ms |
| command, with the program's start | 0 | 6.4 ms | 14 ms |
| | 5,000 | 7.9 ms | 20 ms |

From the relay to BIRD's table, a Flowspec rule takes another 2 to 3 ms at the median, and at most 49 ms of 80, with either ExaBGP.

### Searches

The whole command, in milliseconds, with the history in the page cache and then with it dropped from there. Half of the verdicts begin an attack.

| command | 1 million verdicts (139 MB) | 10 million (1.3 GB) |
|---|---|---|
| `attacks ID` | 10, 15 | 11, 14 |
| `attacks --customer`, the newest 100 | 70, 189 | 49, 140 |
| `attacks --prefix`, through the whole history | 74, 193 | 531, 925 |
| `attacks --since --until`, a minute near its start | 84, 139 | 540, 898 |
| `attacks --customer --csv`, 122 and 1,220 rows | 60, 296 | 441, 2,067 |
| `history --since`, the last 1,000 of a region | 41, 50 | 47, 79 |

The load was 80. A search reads 28 bytes for each attack that it passes, so its time
grows with the history. To make such a history for a stopped server:

```sh
cargo run --release -p floodwatch-repair --example preload -- server-s0.toml 10000000 --attacks
```

### The page

In Chromium at 1920 x 1080, against a scripted server, on a busy 32-core machine:

| open attacks, each diverted | regions | silent routers | first rows shown | the wall, of one core | Mitigation | Routers |
|---|---|---|---|---|---|---|
| 500 | 8 | 1,000 | 0.6 s | 16% | 15% | 4% |
| 5,000 | 64 | 10,000 | 0.8 s | 25% | 14% | 4% |

Each open page fetches about 0.7 KB for each open attack, every second. Over 500 attacks it fetches less often, so that stays near 350 KB a second.

### A revision at a collector

| change | at the collector after | its traffic waits for |
|---|---|---|
| ten more routers, among 250 with 5,000 prefixes | 0.11 to 0.22 s | 0.3 ms at most |
| more prefixes, there | 0.17 to 0.27 s | 0.2 ms |
| ten more routers, among 2,500 with 200,000 prefixes | 0.25 to 1 s | 2.5 ms |
| more prefixes, there | 2.3 to 2.6 s | 3.7 ms |

The times run from the end of `apply`, which itself took 0.1 s and 3 s. There was no traffic.

### `init`

With 100,000 routers on 80 collectors, 20,000 guards and 200,000 prefixes, `init` took 7 s of one core, `--update` 9 s and `check` 2 s, in 500 MB at most. Each collector's file was then 7 MB.

## The second rewriting, for 0.6

By 0.6 the manual had 59,500 words, by `wc -w`, which also counts the bars of tables. Each fix had left its corner case on a user's page, and each attempt to stay short had taken out nouns and verbs instead of facts. The aim was 35,000. A model rewrote every page but the promises and the four pages of bugs, limits and measurements.

| option | for and against |
|---|---|
| Tighten the sentences | That had been tried, and it is where riddles such as "no hold keeps what only an order has put in force" came from. |
| Move detail to deeper pages | That was the first rewriting, which saved 1,600 words in all. |
| **State each rule once, in a full sentence, and drop its corner cases** | Chosen. Those pages went from 52,500 words to about 29,500. The cost is that rare behaviour, such as what a collector does with another collector's state file, is now stated only by its test. |

| pages | before | after | what went |
|---|---|---|---|
| the API | 5,500 | 3,100 | A table of paths that repeated the sections, and examples that repeated the tables of fields |
| the ledger, testing, drills and scenarios | 9,300 | 3,650 | Timings, lists of checks, and descriptions of how the tools work |
| detection and whole links | 5,800 | 3,000 | Worked examples, and the figures of 0.5.0 |
| runbooks, operations and provisioning | 4,300 | 2,250 | What the servers do unasked. Every step that a person takes stayed |

About 3,500 of the 23,000 words were moved rather than deleted: to [one-log](one-log.md#commit-times), [ledger-format-2](ledger-format-2.md#starting-with-a-long-history), [ledger-checking](ledger-checking.md#running-the-searches), [simulator](simulator.md#what-a-seed-plays-and-checks-in-06), [drill](drill.md#the-checks-and-faults-of-06), [independent-check](independent-check.md#running-the-black-box-check), [real-machines](real-machines.md#running-the-checks-on-several-machines) and [whole-links](whole-links.md#the-evaluation-of-050).

Three checks guarded against losing what a user needs:

- A script listed each identifier that the old pages had in code type and the new ones lacked. It showed that the first draft had dropped `/v1/growth`, `[voucher]` and pmacct's settings, which went back in.
- The deployment page was followed, without systemd or routers, on three servers and a collector in a network namespace. The example lists and rules were cut from the pages themselves, and some 30 of the manual's commands were run. All worked.
- Every path in that cluster's `/openapi.json` and every metric that it served was looked up in the new pages.

One guess was wrong. The page on whole links said that its figures from 0.5.0 still held, since the test was the same. Playing the study of loss again gave nearly the same times, except that with 95% lost, the slowest alarm in a cell of 12 took 245 ms instead of 134. That is one seed, and its cause was not traced. The table of how soon each flood is named was also stale: at 1,000 samples a second it read 0.08 s, and now reads 0.06.

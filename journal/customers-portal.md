# What a customer's token reads, and where its report is built

## The problem

Every read token saw every customer and every router. The monthly report was a CSV with a row for each region, and no mitigation or totals. A first portal was built and removed before 0.7.0. Since then the API had gained profiles, pcaps, effects and merged rules, and each is a new way to leak.

## Who filters

| option | why not, or why |
|---|---|
| Each handler checks the caller | A new path or field leaks until somebody remembers. The hub has handlers of its own, so all would be written twice. |
| **One portal asks the API inside the process, and copies listed fields** | New things are closed by default, and server and hub share it. It costs a second JSON pass: a page of 100 attacks takes 36 ms in all, with the search. |

Parameters are listed too, since a later filter such as `vantage=` would tell a router by what it returns. A test walks the whole OpenAPI document at a server and a hub, and searches bodies and headers for what must not be there.

## Leaks that the list of fields does not stop

| leak | remedy |
|---|---|
| A merged rule's or a /24's prefix covers a neighbour. Its start and end date the neighbour's attacks. | A route that touches another customer is cut down to the victim, and to the attack's own time. |
| A carpet's samples go to a customer that is listed inside it. An open attack goes on after its prefix has changed hands. | Samples are kept only if their destination is the attack's customer's now. The list has no history, so the former owner loses its old samples too. Only the zone has the samples, so the portal sends a header, which can only narrow an answer. |
| Searches and `/v1/traffic` take a name in either case, and `acme` and `ACME` may both be listed. | The portal compares the answer's name exactly. |
| A search that gives up names any attack as `next`. A cursor counts all regions' verdicts. | The portal reads on until it has a whole page, and gives an empty cursor. |
| Refusals and a hub's headers name zones and servers. | Only a bad parameter's text is passed on. |

Wrong guess: that the pcap would need scrubbing of MAC addresses and VLANs. Its frames are built anew from a dozen fields.

## The report

The first portal built it twice, in the command and in the page, with one request for each attack. Each such request reads the ledger's past routes back to its attack: 110 ms for one that is a year old. For 238 attacks that would be 13 s, and for 20,000 some 18 minutes (estimated at half of 110 ms each). Now the server reads those rows once for all of a customer's victims. A hub asks each zone for its part, since only zones have the steps.

The history was `preload ... 2000000 --attacks --routes`: a million attacks and a million routes in 347 days, with 20,000 customers and tokens. The small one had 1,000 attacks and 10 customers. Three servers, a hub and the client shared five cores of a machine at a load of 70, in a release build without LTO. Times are the median and the worst of five, in ms. No attack had a profile on file, so reading those is not in the figures.

| request | small | a customer with 238 attacks a year | the same, at a hub | one with 20,012 | the same, at a hub |
|---|---|---|---|---|---|
| A month's report | 13, 16 | 73, 77 | 246, 378 | 176, 224 | 450, 603 |
| A year's report | 5, 7 | 159, 161 | 487, 695 | 1,433, 1,759 | 2,402, 2,983 |
| The newest 100 attacks | 5, 5 | 36, 45 | 609, 674 | 37, 54 | 68, 84 |
| The oldest attack, with its mitigation | 12, 18 | 112, 116 | 212, 397 | 216, 329 | 276, 481 |
| The year's page, from a cold browser (three runs) | 742, 766 | 1,030, 1,268 | | 2,276, 2,934 | |

The store has two turns, which controllers that catch up need too. So the portal lets two requests of one customer in at once, and eight in all. Beside 16 connections that asked for the largest report without a pause, `/v1/regions` took 9 and 31 ms, a page of verdicts 17 and 288, and another customer's month 329 and 434 (of 20).

## 20,000 tokens

- Three checks of a revision searched the list of tokens for each token. They now use maps.
- `token add` takes 1.3 to 1.7 s against 0.05, and `apply` 2 to 4 s against 0.15. The profile is flat, in TOML and the allocator. So adding all one by one would take hours, and `token import` does it in one revision, in 1.7 s in a development build. In that build `token add` takes 3 to 4 s and `apply` 6 to 10 s.
- `prefixes add` took 0.19 to 0.32 s against 0.05 to 0.10. Wrong guess: that this came from sending all tokens to every hub with each version, and building the servers' and hubs' tables again. That now happens only for a new revision, but a development build still took 0.53 to 0.82 s against 0.06. A profile showed a table of all tokens built to check each change's one token, and all tokens compared for its summary. Without those it takes 0.31 to 0.34 s, and 0.73 s just after an `apply`. Each version still copies the list of tokens several times.
- A hub built its whole table for each request with a wrong token, which anybody can send. Now it first scans for the digest.

## Expiry

An expiry belongs to each token, not to its name. Otherwise a rotation would revive an expired token, or prolong the old one. A successor needs an explicit expiry, so that none becomes permanent by a forgotten option. One admin token must never expire, since nobody could apply its successor.

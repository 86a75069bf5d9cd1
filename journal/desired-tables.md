# Each output's table as a pure function

## The problem

A review by a model found the controller, ExaBGP or blackholes in 118 of 432 bug files, and three causes. The controller sent differences to receivers that it could not read back. What it wanted depended on what it had sent.
And conflicts were settled twice, in the plan and in the relay. An independent test, run by a model, restarted 0.5.0 25 times on an old state folder, and it announced 365 released routes again. On an empty folder it left 64 behind.

## The design

`desired(victims, orders, rules)` gives every output's whole table. A victim's state holds its *grants*: what a budget has admitted, delivered or not. A hold can only keep grants, so it announces nothing new.
`delivery` compares that table with what an output may have, and nothing flows back.

| question | options | choice |
|---|---|---|
| Recompute everything, or a part? | A start, which builds and delivers everything, costs over 0.1 ms of CPU for each attack. That is too much for each verdict | Replace one source's requests at a time. After each step the tests assert that a fresh `desired` gives the same tables |
| Who keeps a place in a full budget? | By size alone, routes of like attacks would flap. By what was sent, delivery would feed back | Whoever has a grant. It yields to twice its size |
| What of a route that an earlier run may have sent? | To announce it brings released blackholes back. To withdraw it cuts a hold short | It is *tolerated* for a hold: kept where it is, and never announced |
| An output is re-aimed with routes in force | 0.5.0 refused the rules, which wedged a controller with a mistyped neighbor | The former receiver is drained under another name |
| Two controllers on one ExaBGP | It needs a fence by epochs, the second place where conflicts were settled | Dropped. Each controller has its own session |
| `release` without a terminal | Refusing would break every script | It names the attacks that lose their protection, and goes on |

## Bugs that went with the old plan

- Released routes came back from an old folder, and an empty folder stranded routes.
- `give_up` left blackholes in the relay, and put diversions in the place of another output's blackholes.
- An unsaved route stayed if its output was replaced after a crash. So did that of an unconfirmed flood, if both state files were damaged.
- A wide blackhole lost to another output's diversion inside it.
- A confirmation widened a route that enough routers had seen.
- An alert fired for a week after its controller died or its `url` changed.
- A threshold never fired for a flood that entered unevenly or through two regions, and a second victim in a region never paged.

What was left is in [the next entry](controller-follows-changes.md).

## Checks

| check, on real processes | 0.5.0 | now |
|---|---|---|
| One seed of an independent campaign, 150 s with 14 faults of controllers and ExaBGP: routes sent again from an old folder, and left by an empty one | 3 and 30, of 471 | 0 and 0, of 460 |
| Two more seeds, with 18 and 19 faults | not run | 0 and 0, of 467 and 555 |
| 20 seeds of 16 rounds of crashes, reloads, resets and old folders: BIRD's table is the wanted one | | 320 of 320 |
| An upgrade from 0.5.0, and one from 0.4.0, with ten routes and rules in BIRD | | no withdrawal, and none left afterwards |

## Speed

`crates/controller/examples/verdict_to_route.rs` plays one server on loopback. With `bird` it times a route until a real BIRD has logged it, through `floodwatch bgp`. All ran on four idle cores of a busy VM. Ranges are over three runs.

| open attacks | build | one new route: median, p99 in ms | 10,000 new routes, s | CPU of a start, s | idle, % of a core |
|---|---|---|---|---|---|
| 1,000 | dev | 1.2 to 2.6, 1.6 to 10.1 | 0.46 to 0.57 | 0.17 to 0.21 | 1.0 to 1.3 |
| 10,000 | dev | 1.3 to 1.6, 3.1 to 4.2 | 0.46 to 0.62 | 1.64 to 1.74 | 3.5 to 3.6 |
| 10,000 | release | 1.1 to 1.4, 2.1 to 6.5 | 0.46 to 0.51 | 1.17 to 1.59 | 2.8 to 3.3 |
| 100,000 (one run, under `perf`) | dev | 1.5, 21.1 | 0.79 | 20.5 | 1.0 between two reads of the sizes |

Ten times the attacks cost about 9 times the CPU up to 10,000, and 12 times from there to 100,000. That last start took 10.7 s.

An idle tick does not grow with the attacks, but reading their sizes does. At 100,000, a read each second took 20% of a core. The pause between reads now grows by a second for each 10,000 attacks.
Sizes on the stream would remove that cost, and were not built. Nor were reports of differences: each change still sends the servers the whole list.

Webhooks are no faster than before, and may be slower. With 1,000 open attacks and release builds in turn, 10,000 new routes took 0.93, 0.85 and 1.07 s on 0.5.0, and 1.71, 0.97 and 1.03 s now. The medians for one route were 1.3 to 1.5 ms, and 1.4 to 2.1.

## Wrong guesses

- **The code would shrink.** The review expected 3,000 lines to go and 1,300 to come. Without tests, the crate grew from about 8,200 lines to 10,500. Webhooks and commands still cannot be read back, so the sweep through history and the copy of the routes had to stay.
  ExaBGP stayed too, and alerts, sizes and a migration came.
- **Group alerts once 20 attacks are open.** A flood that hops from host to host never has 20 open, and would page for each host. Alerts are now counted over ten minutes: an hour with 240 hops makes 21.
  A group that is already critical also hid a far larger flood, which was the first bug again. So an attack of over twice the recent record gets its own alert.
- **A small file can be saved on any thread.** The outputs' addresses were written beside the state's own writer, with no order between two reloads and no retry. A test that kills the controller in a save found two drafts. One thread now writes both.
- **Polling the orders did only that.** It was also how a test's controller noticed a revoked token. A real server ends such a stream, and the tests' server now does too.
  And the stream lists an order until its expiry is logged, so after an outage it could bring back a blackhole that had run out. The plan takes up no order that is already past its time.

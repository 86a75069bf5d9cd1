# The bounds between the socket and the ledger

A bound that all routers share is a way for f liars to hide a flood, or to raise one. So each should be charged to the router that fills it. This is the list, made by reading, with n routers at a collector. The tests are in `lab/replay/tests/traps/bounds.rs` unless it says otherwise. "No" means that it was not tried at twice its size for this list.

| where | bound | charged to | beyond it | tried at twice its size |
|---|---|---|---|---|
| socket | The kernel's buffer | nobody | Datagrams are lost, and count as a loss | No |
| collector | 500,000 samples a second for each thread, and 7,000 a router at least | the router | Its datagrams are dropped while the collector is behind | No. `crates/collector/tests/reporting.rs` passes it |
| | 262,144 cached flows that wait, for 10 s | the router, up to half | The rest are dropped. A known issue | No |
| decoder | Sessions, streams, templates, samplers, scopes, ports and long flows | the router: each has its own decoder | Only that router is misread | No |
| tracker | 131,072 counters for each class | nobody | More keys are picked, never fewer | Passed by the decoys, to an unmeasured degree |
| | 16,384 + 32 n keys | the router that makes a key busy | Trials | Yes, by liars and by honest routers |
| | An even share of those on trial, and half as many that have risen | the router that picked it | The oldest leave | Yes |
| | The sketch of keys with no room | the router | Its normals read too high | No: the tests fill a quarter |
| | 8,192 + 131,072 / n samples | the router | Its samples are thinned | Yes. [Thinning starved a carpet](bugs/neighbours-hide-a-carpet.md) |
| | Four times as many cached flows in play | the router | They are laid in the past | Yes |
| | Normals, at twice the samples' share | the router | None any more | Yes. [It raised attacks](bugs/dropped-normals-raise-attacks.md) |
| | 0.9 samples a second in a key's pool | the router | The rest is its own normal | Yes, in `liars.rs`. [It did not hold](bugs/liar-fills-the-pool.md) |
| | 16,384 samples weighed in a poll, and as many folded | nobody, but the shortest window never waits | Long windows wait their turn | Yes, by 32,768 victims |
| | 2,048 samples in a band of a window | the router, by its own count | Every so-manieth stands for the rest | Yes, by any heavy flood |
| | One length or port for each class | f + 1 of them in a split cell | | [One liar hid a flood](bugs/liar-picks-the-length.md) |
| | 8 carpets in a block | only confirmed ones count | The block is named | Yes |
| pages | The budget of pages | routers take turns | Claims wait | Yes, in `outbox.rs` |
| | 1,200 bytes for a claim | routers take turns | Tables are left out | Yes. [Liars hid a flood](bugs/liars-tables-fill-a-page.md) |
| | 24 rows, and 32 entrances | the loudest are kept | [Findings are added up](split-cells.md) | Yes, in `split.rs` |
| | 32 runs of silent routers | pages take turns | | Yes, in `silence.rs` |
| judge | 16,384 words of a sender, and as many again | the least burdened router | Its word lapses | Yes, by the decoys |
| | 16 unconfirmed floods | routers take turns | Not listed | Yes, by the decoys, with no check of the list |
| | 60 victims and 32 routers in a note | notes take turns | | Yes |
| node, ledger | 16,384 kept victims, 30 new ones in a tick, 4,096 spans | only confirmed floods, which liars cannot cause | [The promises](../docs/promises.md) say | No |

The searching liar of `lab/replay/tests/traps/moves.rs` forges decoys, ordinary traffic to the victim, silences, sampling rates and pages. A second search there fills the room twice over first. It found none of the bugs above. Three came from reading this list, one from a search with no liar, and one from an independent test.

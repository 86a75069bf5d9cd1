# Faults of victims that are still open

Each has a test in `lab/replay/tests/traps/open.rs` that is expected to fail. They were found by independent tests, run by a model, and by reading. Nothing was built for any of them unless it says so.

| fault | why it stays |
|---|---|
| A flood that is too small for a cold tracker is learned. So is one that begins within 16 s of its routers' move to another collector. | With no history, its samples are those of a standing service, and those must raise nothing. For a move there is a way: the old collector could hand its normals over, through the servers. A twin that keeps the routers names it today. |
| A flood that begins in the 8 s after its routers run out of room, or after their collector's restart, must be three times their busiest key with no room. | The same, for [the sketch](overrun-router-forgets-its-keys.md), which is not saved. |
| A thin flood on a host is named some time after the carpet around it has ended. | Hosts are not followed inside a carpet, so its samples start anew. [The last attempt](host-unnamed-as-its-carpet-ends.md) closed the gap for floods that take up to 1.1 s. Holding the carpet open while any host rises would delay most ends in a busy /16. Following the hosts that stand out of a carpet is the next thing to try. |
| Three carpets in one block are named by the prefix around them. | Halves are tried apart only if each has an empty quarter. Spread evenly enough, they are one carpet with holes, and no rule for where that begins has been tried. |
| A thin flood is named up to 2 s after its last samples. | A long window is weighed a few times in its length, and the last samples of a thin flood look like any pause between two. Demanding newer ones would lose such floods altogether. |
| A service that starts with a hostile shape, or above the ceiling, is named. | The test's service and a GRE flood from 200 sources are the same samples. No rule can name one and not the other. |
| A flood of the usual mix that fills no links has no name. | It is the same samples as a crowd. |
| A flood of full segments takes half a second. | It takes 128 samples to rule out an uploader that pushes once in 64 KB. |
| Where only the judges' sum confirms a flood, no sender withholds its calm. | A lone vantage cannot tell its part of a flood from a forgery or a local surge. If each withheld calm on those, honest routers would make the region unknown for traffic that is no attack. |
| A flood whose samples are all over 2 s late has no name. | It looks like one that is over. Placing the samples nearer would squeeze a backlog into a spike. Its routers vouch for no calm meanwhile. |

By reading only, and with no test: an attack on a service that had no room is weighed with no normal, so a service of the same kind could hold it open.

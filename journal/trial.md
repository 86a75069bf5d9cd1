# A trial that writes its own roster

**Problem.** Seeing Floodwatch on one's own traffic took a roster, three commands and half an hour of reading. A router that was missing from the roster, or exported wrongly, showed only in a collector's log.

**Design.** `floodwatch trial` runs the shipping server and collector in one process, on an ordinary deployment's folder. It adds each exporter through `POST /v1/admin/routers`, as a provisioning system would.
So a trial detects just what a deployment does, and the daemons have no trial mode. They gained two hooks: more paths in the API, and a tap on the collector's datagrams.

| question | chosen | instead of | why |
|---|---|---|---|
| Who measures the exporters? | The trial, with a second decoder for each | Counters in the collector's own decoders | Strangers need a decoder too, to say what is wrong with them. And the collector's path for each sample stays as it is. A trial pays by decoding twice |
| How does a cell begin? | With a placeholder, which the first router's request removes | Letting a cell be empty | Every bound assumes at least one router |
| When is a sender a router? | With its second valid datagram | Its first | Scattered forged sources then enrol nothing. They pass through 256 places, and a real router gets one within a second or two |
| What if the page is opened to the network? | TLS and a token, from then on | Back to plain HTTP on loopback | The ledger's revision must still be able to run when the next one is applied |
| What becomes of a silent router? | It stays, and the region can read unknown | Dropping it after a while | `clear` would then cover traffic that nobody sees |

**Templates come too early.** A router sends its templates as it begins to export, which is before it is on the roster, and may not repeat them for half an hour. So the tap hands what its decoder has learned to the collector's.
The browser test's IPFIX router sends its template only once, and so also shows that a restart keeps it.

**Measured,** once each, on loopback. Five routers were on the roster and read 0.2 s after their first datagrams. 3,000 exporters at five datagrams a second filled the 1,000 places in 11 s. The process stayed near 100 MB and a seventh of a core.

**A wrong guess.** A decoder calls every IPFIX export a flow cache for its first moment, and the trial passed that on as advice. It now waits 3 s.

**A bug that it showed.** A router's address counts as a tunnel end, and new tunnel ends made every router learn its destinations anew. So each router that joined blinded the whole fleet to floods that look like services, in a deployment too.
A router now starts anew only once the new ends have given one of its own packets another victim.

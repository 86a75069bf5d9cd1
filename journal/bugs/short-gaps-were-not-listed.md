# A few seconds that nobody watched were not listed

**Found by** an independent record of real processes under faults.

**How it showed** When all collectors of a split cell were down for 2 to 5 s, a search listed no unwatched time, so floods of that time left no trace. The rig showed the same in a replay of an outage, and in a whole cell whose routers were all silent for 3 s.

**Cause** An owner reported as watched all the time between two arrivals of most routers' watermarks. It broke that off only once it had given the routers up for a second, and it gives a relayed router up after 3.5 s, since repeats may still come. A whole cell's collector was right about its own restart only because a new owner has no earlier arrival.

**Fix** `owner/src/hearing.rs` keeps each router's last unbroken stretch of heard time. After a pause of over a second, the watch goes back only as far as those stretches reach. A pause whose time came late, by repeats or from a socket's backlog, is still no gap.

| not chosen | why |
|---|---|
| Any pause of over a second is a gap | Cuts of under 3 s are filled by repeats and never replayed, so they would be listed for good |
| The watermarks' own times | A flow cache's are a minute or two behind, so its cell would always end in a gap |

**What failed** The first fix still missed silent routers in a split cell. A sender rounds its watermarks, so the last 13 ms before the silence arrived after it, and counted as 3 s of hearing. A stretch now accounts for at most twice its length of waiting.

**Cost** 32 bytes for each router. The second pass over the routers is made only after such a pause.

**With it** A cell whose judges have all been out of reach for 5 s is listed at once, where that took 65 s. Its gap begins at the last heartbeat, so up to a minute early, and shrinks or goes when the judges return.

**Tests** `lab/rig/tests/rig/unwatched.rs`, and `a_cell_whose_judges_are_all_down_is_named_as_unwatched_within_seconds`.

# A copy of a datagram that came over 3 s late counted again

**Found by** the author of [an earlier fix](late-copies-counted-again.md), a model.

**How it showed.** Copies that came 5 s late counted as traffic.

**Cause.** The same bytes may also come from a sender that has begun again, so older datagrams were forgotten.

**Fix.** A sender whose new datagrams keep coming has not begun again. While they do, it remembers two minutes or 16,384 datagrams at least. A known copy is also not forwarded again.

**What did not work.** Waiting only for twice the longest recent pause let a copy through by chance, and all later ones with it. So a sender that is known to be copied waits two minutes. Knowing a copy by its number and uptime alone was dropped on paper: a line card that started later has the same ones.

**Cost.** 4 bytes for each datagram of the last two to four minutes, and 128 KiB for a sender at most. A capture that is played in a loop loses twice its longest recent pause at each turn.

**Test.** `a_copy_that_comes_thousands_of_datagrams_later_counts_once` in `crates/flow/tests/all/sessions.rs`.

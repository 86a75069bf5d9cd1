# Calm read a third too low when datagrams of many ports were lost

**Found by.** The decoder's author, a model. Its test was then fitted to the result, as a review said.

**How it showed.** With 24 ports and half of the datagrams lost, traffic read 0.67 of the truth.

**Cause.** A port learns of a loss only at its next sample. Only the share that fitted that datagram's span was counted, so as to make no spike, and
the rest was dropped.

**Fix.** The rest is owed to the sender, and is paid out where its datagrams' own numbers show a gap that is not made up for. It now reads 0.96, and
the test has one bound for all cases.

**Cost.** None measured.

**Test.** `crates/flow/tests/all/weights.rs`: `lost_datagrams_are_made_up_for_and_copies_count_once`.

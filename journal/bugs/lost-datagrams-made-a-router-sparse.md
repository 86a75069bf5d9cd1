# Routers that were cut off left the quorum

**Found by.** An independent test of detection, run by a model.

**How it showed.** Ten of twelve busy routers lost their link. One datagram of each got through after 3.5 s, and another after 7 s. The region then
read clear for 30 s, through a flood on those ten.

**Cause.** Two long silences in a row made a router `sparse`, and three pauses made it `slow`. A judge leaves both kinds out of the quorum. Nothing
asked whether the silences were the router's own: the code for weights forgets loss after 1.2 s, and the code for pauses took its word.

**Fix.** A pause in which the numbers show loss is no sign of a habit, and ends any habit that was held. In sFlow that takes a gap in the datagrams'
numbers that the ports' own numbers do not refute, since some agents always skip. NetFlow's numbers count once eight have followed each other, and
then stay proven; before, the second survivor of a cut never counted as loss, because the first had not been in order. A cache whose latest datagram
followed a loss is not `slow` either.

**What did not work.** An old test numbered its cached records in the order in which it made them, not that in which it sent them. That now reads as
loss, so it sorts them first.

**Cost.** A sparse or slow router that loses a datagram at a pause counts against the quorum until it has shown its habit again.

**Test.** `crates/flow/tests/all/timing.rs`: `pauses_in_which_datagrams_were_lost_make_no_router_sparse_or_slow`, and the two after it.

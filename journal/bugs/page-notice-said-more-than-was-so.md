# The page called an order done that had not done what was asked

**Found by** an independent test of the clients, run by a model.

**How it showed.** A release of a /24 in a blackholed /23 read "Nothing inside it is in force". A blackhole that was sent again "for 15 min", after a try with no answer, read green, though the endless first try had been recorded.

**Cause.** The notice looked only at routes inside the prefix. And both tries have one key, so that the order counts once.

**Fix.** A release stays amber under a wider route, and names it. An order that was sent with different times says when it ends.

**What did not work.** We decided against cutting the wider route up: a host's release would turn a /24 into eight routes that few networks accept, and end the diversion of the rest. The manual could be read to promise that, and now says what happens.
A key for each time would leave the endless order standing under the timed one.

**Cost.** None.

**Test.** `a release is not done while a wider route stays` and `an order that is sent again with another time`, in `crates/page/tests/truth.test.js`.

# Ten sources counted as seven

## The problem

An independent test, run by a model, replayed a real UDP flood from ten bots at 6.4 Gbit/s, through four of six routers. It stayed unconfirmed. That shape needs eight sources.

Sources were dealt out among the routers that show them, so that an echoing liar gets only its turns. The largest hand was then dropped as a possible lie. Four routers that each showed all ten had hands of 3, 3, 2 and 2, which left seven. The earlier test of ten bots used eight routers, and so lost only two.

## The cure

A source that more than f routers show cannot be invented, so it counts whoever holds it. Only the others are trimmed. The test of a carpet's addresses already counted in that way.

Liars gain nothing: the count is never more than the honest routers saw, which is also what they could reach before by taking the largest hand. A property test checks that bound, and that the new count is never lower than the old.

We did not lower the eight sources. That was tried before, and named [a test of one port](bugs/real-floods-had-too-few-sources.md).

## What is left

If each of the ten bots enters through only one of the four routers, seven remain. Seven testers and a liar that adds three give the same samples, so that flood stays unconfirmed until its rate lowers the demand.

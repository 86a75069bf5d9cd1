# Readers: one set of rules, and the open attacks

## Problem

The Rust client and the page merged streams by different rules, and each had faults that the other lacked. The page never noticed
a restore. The client let one wrong clock blind every region. Neither left a server that only said unknown.

The page now has the client's rules, and 25 cases in one JSON file hold both to them. This replaces the bound by request in
[page-leases.md](page-leases.md); its reasons for the shared streams still hold.

## Time

The client took the longest lease as evidence of the time, and shared that among streams. So a site an hour ahead ended every
other region's lease, and a server 0.8 s fast ended its neighbour's. Each stream now has only its own stamps, and each lease is
cut to a second from its stamp.

That leaves servers that were all paused: they cannot know it, and a new stream has no earlier stamp to compare with.

| option | against it |
|---|---|
| believe the reader's clock | A wall display that is a second fast would read unknown for ever. |
| believe the servers | Stale data reads clear for up to a second. |
| **if the clocks disagree, wait for reports newer than the stream** | Chosen. It costs such a reader up to a second at each connection, and no attack waits. |

## Which server to leave

Leaving any server that says unknown would have both streams hop for ever when a region really is, and an alarm could fall in the
gap. So the merged reading decides: one stream moves, and only one whose leases the other has too.

## Slow links

A controller on a slightly slow link reported none of 20 attacks. Three of the client's own limits each suffice for that: an
answer had 5 s in all, an event had 1 s, and verdicts were held until a replay ended. Worse, a slow answer was asked for again from
every other server, over the same link. Limits now count silence, and servers race only until one begins to answer.

## The open attacks

A replay shows each old flood as open for a moment, and a controller would divert it. So replayed verdicts are held, and applied
together. A replay that takes longer than a snapshot is given up for one.

I first ended the hold at the stream's next confirmed status. But a server sends statuses during a replay, and confirms the
regions that are already up to date, so the others' old floods got through. The hold is now for each region.

The page and `watch` need live sizes, which no verdict has. They fetch the list every second, less often when it is long.

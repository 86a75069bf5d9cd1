# One estimate of time

The code is `crates/node/src/clock.rs`.

## The problem

0.3.0 estimated time from reports' stamps, from peers' clocks, from its own, and from the head's epoch, with a rule for each disagreement
([leases-and-statuses](leases-and-statuses.md)). Outside checks still found stale data reading clear beside a slow clock and after a pause, and one site's clock
dating a region's verdicts a year on. The causes were two. A clock heard one way has only a lower bound, since delay makes any clock look behind. And "moving time
forward is always safe" is true of leases, but not of epochs, which never come back.

## What replaced it

Each message carries its sender's two clocks and echoes the last that it heard, as NTP does. That bounds the peer on both sides. The time is the interval that a majority
of the members allow, with an unheard member counted as wrong. Each use takes the end that is safe for it:

| use | end |
|---|---|
| granting a lease | earliest |
| a lease running out, `now_ms`, and refusing a stamp from the future | latest |
| an epoch, and an order's expiry | the server's own clock, moved into the interval. If that is wide, [the last known time, carried on](bugs/slow-clock-revives-orders.md); failing that, the earliest |

Reports' stamps no longer tell the time at all. Late reports and a slow clock look alike, and that was the hole.

The bounds are kept on the peer's *monotonic* clock, which never steps. So they can be intersected over many exchanges, one late message widens nothing, and a stepped wall
clock is followed at once. The same bounds show a pause: a peer's clock that has passed its upper bound means that ours stood still.

## Two clocks

With two members, or three less a dead one, a clock that is 5 s off makes the interval wide, and regions read unknown. 0.3.0 broke that tie by asking which clock the reports
agreed with, and was fooled by late reports. Giving up would have lost what its check had asked for: two servers stay available when one clock is stepped.

A step, though, is a fact that each server knows about itself. So it sends how far it has been stepped since a majority last agreed with it. If the clocks disagree, they are asked again
without their steps. A clock that was wrong from its start still makes regions unknown.

## Wrong guesses

- I meant to drop log messages whose echo was over 2 s old, against restored snapshots. That starves a slow link of its pages, and the log checks clocks itself.
- I cut an attack's date to the time that dates epochs. While two clocks disagree that is the slower one, which then misdated attacks (simulator seed 19). Stamps are now cut only to the late end.
- Stamps are whole milliseconds, so the late end could be 2 ms early (seed 909). Peers' bounds are 3 ms wider.
- My first test of a pause passed with the check switched off: by the time that a read had ended, every peer had been heard anew. The check matters for streams, when only one peer
  answers and the other's remembered clock would outvote it. That has its own test now.
- When *all* machines are paused, no server can know. I looked at voiding leases when reports arrive stamped in the future. A request that waited through the pause is answered before any such report
  is read, so that only narrows the hole. `valid_until_ms` is still true then, and the reader's own clock closes it.
- I kept the tightest bound on each peer for good. A pause that is shorter than the round trip then leaves it wrong, so [it expires](rare-seeds.md#fixed).

With the interval replaced by the server's own clock, six tests fail. Without the refusal of future stamps two do, and without the steps one.

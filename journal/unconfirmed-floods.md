# Unconfirmed floods leave a trace

The code is `crates/server/src/unconfirmed/` and `crates/judge/src/unconfirmed.rs`.

## The problem

A flood that enters through f routers or fewer may be a lie, so it is no attack. It was only a part of the present status. An independent test, run by a model, sent 22 Gbit/s through
one router, and found nothing afterwards. An operator who was asked about it the next day would have said that there was no flood.

## Options

These were argued, and only the last was built.

| option | why not |
|---|---|
| Put them in the ledger | One liar could then write to the log without end, and delay every alarm's sync |
| Keep them at the collectors | Readers know only the servers, and a lone vantage is not trusted to keep anything |
| Send each to every server at once | A liar would set the traffic on the links that carry votes. A server that was down would still need to catch up |
| **Each server keeps its own, and copies the others' in turn** | Chosen. One mechanism brings other cells' floods, missed ones, and those of a lost disk |

Rows merge in any order and any number of times, so copying needs no agreement. The room has 100,000 places, and a flood takes one for each router that shows it. When it is full,
the router with the most places loses its oldest. So a liar pushes out only its own floods.

Most attacks are unconfirmed for their first moments. So a flood is kept only if no attack has taken its place within 10 s.

## What it costs

A flood reaches the disk about 12 s after its start, and is lost if all of its judges die before that. Servers can differ for a few seconds. Backups do not hold these floods.

The same test now finds its flood on every server after a restart, with its dates and its router: 21.9 Gbit/s with claims, and 23.2 with runs.

## The same copying for dead controllers

A server that was away while a controller came and died listed none of that controller's routes. It now asks its peers in turn for any later last report. Copying would bring back
a controller that an operator has retired, so each server remembers when it was told to forget one.

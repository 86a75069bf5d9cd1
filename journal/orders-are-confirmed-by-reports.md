# An order is done when a controller's report says so

## The problem

The command and the page both judged an order by lists that could be older than the order.

- The command exited 0 unless it could show that every controller had been down before and after the order. A controller counts as up for 5 s after its death, so an order in that time succeeded. It also exited 0 if no server answered.
- The page compared an order with its last list of routes, which it fetches every 7 s at 3,600 routes. A release of a route that this list lacked read "Nothing inside it is in force", for good, while the route stood. One controller's route made a diversion green while the other was down.

## Options

| option | why not |
|---|---|
| A report that is later than the order | A controller that is cut off from the streams still reports. It is a guess from timing again |
| The report lists the standing orders that it has | A `resume` never stands, nor does an order that the next one ends at once. Up to 9,000 ids would go out each second |
| The highest id that it has seen | A zone and the hubs give one order different ids, and a hub's ids do not rise in the order of arrival |
| The same, by zone name | A zone's servers do not know their zone's name |
| **The last id of each ledger, by the ledger's identity** | Chosen. It is the same for a controller that follows a zone and one that follows the hubs, and a rebuilt ledger has another identity |

The stream's orders carry `last_orders`, and the controller repeats them in its report once its list shows their effect. It holds them back from a server that is still owed rows, and sends those rows with no rest meanwhile.

`GET /v1/diversions?order=ID` makes the comparison on the server, so that it is written once. A hub asks each zone by that zone's own id. The answer has only the rows that overlap the order's prefix, so the command and the page can ask often in a campaign.

That tied the acknowledgement to the number of rows, so a `release --all` of over 10,000 routes exited 3 on a busy machine. Each report of 2,000 rows also waited for the controller's next tick of 100 ms. Reports now follow each other at once, and name the order in `orders_taken` from the first. The command then waits for the rows, up to a minute. Exiting 0 on `orders_taken` alone would be quicker, but would hide a refusal.

I took that for the whole cure, and a real run showed otherwise: a `resume` amid 15,000 attacks on three cores still exited 3. The command asked every server for every row, ten times a second, and dropped each answer that took over 1.2 s. An order with no prefix is now judged by `rows=false`, and its rows are fetched only to be printed.

A `divert` at a hub took 1.24 to 1.27 s, most of it a fixed wait, and now takes 0.14 to 0.15 s (six each, on loopback).

## What a release takes

The page and the command left out the one attack on exactly the released prefix, and the policy's wider route for it, as "meant". But whoever presses Release beside a manual route may not know that a flood has begun under it. The guess is gone: every flood is named, at the price of one more click for whoever did mean it.

Withdrawing everything asks about attacks only once. Asking again for each new one would never end in a campaign, which is when it is needed.

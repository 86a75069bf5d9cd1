# What was done about an attack is in the ledger

**The problem.** A server knew an attack's routes only from each controller's list, which keeps its last 2,000 withdrawals. One campaign on 1,100 hosts, with two rules each, erased every earlier attack's routes in a minute, and the answer then read "Nothing is diverted". Orders left the state after 4,000 more, though their entries stayed in the log.

## Options

| option | why not, or why |
|---|---|
| A longer list | It moves the loss. The list is also saved and copied whole |
| A table beside the ledger, copied between servers as unconfirmed floods are | It needs its own repair, backup and restore, and would still be missing from hubs' copies |
| The controller posts batches until one is acknowledged | A new request, a new fact in the controller's journal, and a fan-out at hubs in which one cut-off zone holds up all others. A retry records twice |
| **Servers record what the reports already tell them** | Chosen. No new request, and 0.7.0's last 2,000 withdrawals are recorded at the upgrade with no migration. So are those that a restored backup lacks |

None of the losers was built.

## How it works

- Every server hears every withdrawal. Each looks in its store for the oldest that it holds, and proposes those that are missing. The node takes the proposal only if no such entry has been applied since that look, and drops it when one is. So three servers record a route once, with no mark in the state.
- An entry has 64 KiB at most, ranks last in its slot, and is proposed at most every 100 ms. That is about 2,000 routes a second. Its routes are JSON texts that nobody parses on the way to a verdict.
- The index has a row of 46 bytes for each action. One column is the latest end so far, so a query reads backwards only to its attack's time. A wrong clock makes it read more, and never less.
- An order that leaves the state waits there, in its final form, until the log has it. Replaying the log's orders for a query would not do: their ids depend on which were refused, and so on which attacks were open.

## What was wrong at first

I took the reports for complete. But the controller dropped the 2,001st withdrawal from its list at once, and a row that is added and removed between two reports was never sent. A server's backlog now keeps such rows until it has sent them.

That backlog was in memory, so a restart or a reload still lost it. The controller now forgets a withdrawal, in its list and its state, only once a server has acknowledged it, up to 100,000.

## What is left

A server's acknowledgement is no record, so a withdrawal is lost if all who heard it die in the next seconds, and 2,000 have followed. A hub acknowledges for the zones that it reaches, so a zone that is cut off gets only the last 2,000 afterwards. Waiting for every zone would let one dead zone keep 100,000 rows in every list.

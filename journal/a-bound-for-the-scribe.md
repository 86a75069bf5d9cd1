# A bound for the scribe's queue

The node hands each slot to the scribe, which keeps its own copy of the ledger's state for checkpoints. That queue had no bound, so a scribe that was slower than the node for long would have taken all memory. Nobody has seen that happen. It was found by reading.

It had been left so because of a circle: the scribe waited for room in the node's inputs to deliver a checkpoint, so a node that waited for the scribe could deadlock.

| option | verdict |
|---|---|
| Drop the backlog, and give the scribe a copy of the recorder's state | The copy is work that grows with the floods, on a thread for which alarms wait, just when the server is short of time. |
| Stop the server when the queue is full | A restart must apply the same slots again. |
| Break the circle, and let the node wait | Chosen. |

The ledger awaits only the last checkpoint that it has asked for. So the scribe puts each into a place for one, and never waits. The node waits once 1,024 tasks are queued. To its peers it is then a slow server, which they tolerate, and if all scribes are behind, the ledger goes at their pace.

The bound counts tasks, not bytes. A slot has a megabyte at most, so the worst case is a gigabyte, and the usual one a few megabytes. The wait was tested at the queue alone, and not with a starved scribe in a running server.

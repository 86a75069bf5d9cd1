# Links between servers

**Problem.** Findings and ledger messages must flow again quickly after a restart or a cut, a dead peer must
cost the others nothing, and servers that disagree about the cluster must not form a majority together.

## Choices

| question | chosen | instead of | why |
|---|---|---|---|
| connections | One TCP connection for each direction; a server sends only on what it dialled | One shared connection | No tie-break when both dial, and a one-way cut is a plain fault on one link |
| a link that is down or full | Drop the message | Buffer and replay | The node repeats what matters, so a buffer would only deliver stale findings. The queue holds 1,024 |
| a silent link | Redial after 1 s without a heartbeat | Leave it to TCP | TCP's backoff doubles, so after a long cut it can stay silent for as long again |
| a dial during a cut | A new attempt every 100 ms beside the earlier ones | One attempt a second | [Measured](real-machines.md): the link is back 0.02 s after the heal, not 0.44 s |
| a peer comes back | Its call wakes our dialler | Wait for the 100 ms redial | A starting member needs answers from both others before it may vote |
| the greeting | JSON | postcard, like the messages | Two releases can still tell each other why they disagree |

Only the dial during a cut was built both ways; the other reasons are arguments, not measurements.

## Who may talk

Each end sends its greeting before it judges the other's, so both logs name the conflict. The rule is symmetric:

- The cluster's name must agree. Up to 0.3.0 so did the list of members, since two lists could make two majorities; now [the log decides them](apply.md).
- At one revision, the topology and a fingerprint of the fleet secret must agree. That catches an edit that was
  copied to only some servers.
- At different revisions anything else may differ, but the newer must still list the older's server. That shuts out a
  retired server, whose certificate stays valid.

With TLS, the dialler checks the name that it wanted, and the listener checks that the certificate belongs to the name in the
greeting. Without the second check, any judging server could vote as a member.

## A wrong guess

Handshakes run on the node's thread, so the first version paced the listener to one accept in 2 ms. Writing the threat
model showed that this was itself the attack: one host that opens and closes over 500 connections a second fills the
backlog of 4,096, a real peer then waits 8 s in it, and its dialler gives up after 1 s, every time. This was found by
reading, and not reproduced. Now every connection is accepted at once. Those from a peer's address go straight through, and
only strangers queue, 64 at most (`peers/doorman.rs`).

## A full disk

The ledger's rule is that a failed write stops the server. But a stopped server answers nobody, and a server with a full
disk can still judge and learn. A write that found no space is safe to repeat, so the server waits and retries below the
store, and the ledger sees only a slow disk. A failed *sync* still stops it: the kernel may have dropped the pages.

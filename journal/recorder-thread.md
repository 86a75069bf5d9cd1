# A thread for recording, and one for consensus

The code is `crates/node/src/{recorder,node/recording.rs,lease.rs}` and `crates/server/src/recorder.rs`.

## The problem

One thread of a server voted, granted leases, answered reads, and turned news of floods into verdicts. The last job grows with a campaign. An independent test, run by a model,
showed that with 16,000 victims the servers lost their quorum from load alone.

## Options

| option | judgement |
|---|---|
| Make the work cheaper, with [runs and one fold](runs-and-one-fold.md) | Needed, but some campaign is always larger. It was also not ready to be the default |
| Slice the work on the one thread | Every loop over victims would need a bound and a place to resume. One that was missed would cost the quorum again. Not built |
| Share the state behind a lock | A vote would wait for whoever held the lock. Not built |
| **A recorder with its own copy of the state** | Chosen. It costs a second copy, and each entry is applied twice |

The node hands the recorder one round of inputs at a time, and takes back an outcome. Simulations run the same recorder inline, so they stay deterministic. A slow round is safe:

- Its proposal names the slot that it was made from, and is dropped if the log has moved on.
- The node counts every flood that it has handed over as unrecorded, until an outcome says otherwise. So a backlog reads unknown, never clear.
- An open alarm's lease rests on evidence that the node itself has seen go by.
- A list of open attacks takes its members from the node, and only its sizes from the recorder. It is sorted and encoded on neither thread.

## Measured

The load was 2,000 flooded hosts in each of 8 regions for 20 s, through two collectors. Every process had one core of an AMD EPYC VM, so the threads of a server shared that core.
That is a third of the servers' cores that the workload was written for, and half of its collectors. Each row is one run. The last two are development builds.

| | losses of the quorum, in the three logs | longest unknown | victims never recorded | busiest server, cores |
|---|---|---|---|---|
| 0.5.0 | 51 | 54 s | 10,187 | 0.96 |
| claims, with the recorder's thread | 0 | 23 s | 3,232 | 0.96 |
| runs, with the recorder's thread and an early tracker | not counted | 1.9 s | 13,700 | 0.18 |

The thread saves the quorum, but it makes no work cheaper: with claims the servers are still saturated. That run also read clear for 0.04 s beyond the 1.2 s that a flood is allowed.
The second row has other changes to detection too, so only its first figure is the thread's alone. With runs the servers were idle, and the collectors were the limit.

## What stays on the node's thread

It still decodes and applies each entry, and encodes checkpoints. Those grow with a campaign, though far more slowly. They were not timed with 100,000 victims.

## How runs reach the server

Batches go as sealed datagrams to the report port, and receipts come back the way that the collector's last page came. A TCP stream would have needed another port in every firewall,
and one lost segment would hold a new alarm behind a backlog. The outbox already numbers and repeats its batches. The stream was not built.

With 250 new victims a second and 2,000 open, these were the times from onset to a reader. Each is one run, with one core for each process and no controller.

| faults | median | slowest | unknown |
|---|---|---|---|
| A server, a collector, and then one of each die and return | 202 ms | 453 ms | 0 s |
| Fresh floods just after 12 s without a quorum | 212 ms | 479 ms | 0 s |

## Bugs that real processes showed

- **An idle collector's calm did not count for up to a minute after the ledger was founded again.** Its calm rested on a batch that the new ledger lacked, and only a heartbeat brought it a receipt.
  It now asks for a receipt each second, which adds nothing to the log.
- **A restarted server spent a fifth of a core for good.** It told the judge of claims about a checkpoint's open attacks, but never about their ends. I first guessed that it was fetching history; a profile showed the judge.
- **An open alarm blinked unknown once in some 600 readings.** Its lease of a second rested on sizes that came once a second. I first had the tracker measure a few floods four times as often.
  Three tests of sizes then failed, so I took that back. The tracker now repeats one size, and measures as before.

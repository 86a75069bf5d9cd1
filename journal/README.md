# Journal

One file for each key decision: the problem, the options and their numbers, and what went wrong. Figures here are as they
were measured at the time. The current ones are in [docs/](../docs).

| detection | decision |
|---|---|
| [aggregator](aggregator.md) | Count witnesses against the roster, beside a geometric median |
| [confirmation-rule](confirmation-rule.md) | Slots of 10 ms, and a report the moment that they confirm |
| [baseline](baseline.md) | What a vantage learns as normal, and when it may relearn |
| [shared-spikes](shared-spikes.md) | False alarms from noise that a whole region shares |
| [holding-an-alarm](holding-an-alarm.md) | Holding an alarm near the threshold, and letting it go |
| [evidence](evidence.md) | Kind, targets and rates that liars cannot steer |
| [kinds](kinds.md) | A right kind, or none |
| [fan-in](fan-in.md) | Steady reports to one judge in turn |
| [repetition](repetition.md) | Getting reports through a flooded link |
| [traffic-model](traffic-model.md) | What the generator makes |
| [generator-cost](generator-cost.md) | Playing 100,000 vantages on one machine |
| [searching-liar](searching-liar.md) | The adversary that optimises, and what the evaluation found |

| real traffic | decision |
|---|---|
| [sflow-decoder](sflow-decoder.md) | Our own decoder, and counting in constant memory |
| [lumpy-exporters](lumpy-exporters.md) | When a sampled packet passed |
| [real-traffic](real-traffic.md) | The scorer on real TCP |

| the ledger | decision |
|---|---|
| [ledger](ledger.md) | Paxos with no proposer |
| [ledger-against-raft](ledger-against-raft.md) | Why not openraft |
| [ledger-recovery](ledger-recovery.md) | Old and empty disks, and the operator's commands |
| [catching-up](catching-up.md) | Copying a long history quickly |
| [ledger-store](ledger-store.md) | The file on disk |
| [leases-and-statuses](leases-and-statuses.md) | From findings to verdicts, without trusting a server's clock |

| servers and readers | decision |
|---|---|
| [ingest](ingest.md) | Taking in reports cheaply |
| [junk](junk.md) | Junk on the report port |
| [peer-links](peer-links.md) | Links between servers |
| [full-links](full-links.md) | Datagrams beside TCP when a server's link is full |
| [overload](overload.md) | Notes, repeats and backlogs that kept a full host full |
| [memory](memory.md) | Why a server's size crept up |
| [stream](stream.md) | Serving a thousand subscribers |
| [merging-two-streams](merging-two-streams.md) | Readers with no failover gap |
| [page-leases](page-leases.md) | Leases in a browser |
| [controller-reconciliation](controller-reconciliation.md) | No orphaned diversion, and no missed one |
| [configuration](configuration.md) | One edited file, derived keys, and placement |

| checks and measurements | subject |
|---|---|
| [ledger-checking](ledger-checking.md) | The model check, and the ledger's bugs |
| [simulator](simulator.md) | The whole cluster in virtual time, and its finds |
| [drill](drill.md) | Faults on real processes, and the audit |
| [five-members-and-power-cuts](five-members-and-power-cuts.md) | Five members, one-way cuts and lost unsynced writes, on real processes |
| [real-machines](real-machines.md) | Power loss, partitions and scale on separate machines |
| [independent-check](independent-check.md) | Every promise, checked from outside |
| [assumptions](assumptions.md) | The code against the specifications that it relies on |
| [second-review](second-review.md) | A review of the code, the defaults and the checks that were changed |
| [first-use](first-use.md) | A deployment from the docs alone |
| [baseline-commit](baseline-commit.md) | The commit that speed is measured against |
| [speed](speed.md) | That comparison, and the profiles behind each miss |

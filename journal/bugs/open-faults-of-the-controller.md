# Open faults of the controller

**Found by** an independent test of the controller's fixes, run by a model. Each repeated on real processes, and passed without its trigger. No fix has been tried, and none has a test yet.

| trigger | what happens | cause |
|---|---|---|
| The controller is down while an attack begins and is acknowledged. That slot is lost on every disk, and `ledger recover` is run | Its outputs get no later verdict of that region | Recovery goes past a number that an order names, so the history has a gap for good. `plan/trail.rs` takes only the next number, and `daemon/intake.rs` takes the 503 for an empty page. Any lasting gap should do the same |
| Two outputs reach one peer, and ExaBGP stands still for 3 s | A diversion takes a blackhole's place until that is repeated | The relay hangs up on every output in a stall, and `Fence::on_gone` forgets what each wants |
| A power cut takes the controller, ExaBGP and the quorum, and damages `state.jsonl` | Nothing is announced until the quorum is back | `Entry::job` gives a route that was spared no job, so it is not restored either |
| A blackhole, a refused diversion, new rules, and a second diversion that runs out while the controller is down | The blackhole stays | `with_replaced_ended` counts only a diversion that it sees standing |

The same test saw two floods 7 s apart joined in an outage, once. Another saw an end on whole links dated 8.5 s late as collectors lost their state. That one repeats with its seed. Neither was traced.
A last check of clients' records saw a carpet gain `ntp` from a host's flood that began 1.7 s after it stopped.
A split cell whose collectors start cold in a carpet named a standing service inside it in half of the runs, once the carpet ended.

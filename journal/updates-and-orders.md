# Verdicts, statuses and orders as one event

The code is `crates/server/src/api/events.rs` and `crates/node/src/standing_orders.rs`.

## The problem

A verdict voids its region's status, and the new status was another event. So [a busy reader read unknown in between](bugs/busy-readers-read-unknown.md).
Orders could only be polled.

## Options

| option | judgement |
|---|---|
| Show the old lease under the new verdict | The reader would vouch for what no server has vouched for. Not built |
| Put the status into the default `verdict` event | Programs that follow the documented stream would get another shape. Not built |
| **An `update` event, for readers that ask for it** | Chosen. The page, `watch`, the controller and the library ask for it |

## Measured

This is `busy-readers.toml` with 125 readers, on eight idle cores of an AMD EPYC VM. The two release builds ran alternately, twice each.

| | availability | median time to alarm, ms | p99, ms | of the floods with a limit of 160 ms, late |
|---|---|---|---|---|
| 0.5.0 | 99.81, 99.74% | 81, 82 | 224, 236 | 0, 0 |
| with updates, and every other change since | 100.00, 100.00% | 94, 91 | 286, 379 | 3, 0 |

The gaps are gone, but **alarms are later in this scenario, and I did not find why.** I first suspected [the recorder's thread](recorder-thread.md). One development build ran with and without it:

| recorder | median, ms | p99, ms | late | servers' cores |
|---|---|---|---|---|
| on the node's thread | 93, 95 | 419, 289 | 0, 13 | 1.45, 1.48 |
| on its own thread | 101, 94 | 382, 380 | 10, 0 | 1.70, 1.58 |

So that thread costs about a tenth more CPU here, and does not explain the delay. Two guesses remain, and neither was tested:

- A reader now has a verdict only once the statuses of all 64 regions have come too, and one thread of the drill scans that whole event for each of its readers.
- The p99 probably belongs to the scenario's 192 small floods, whose time goes into detection, which has changed too.

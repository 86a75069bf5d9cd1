# Traffic that an operator expects

## The problem

A false alarm, such as a backup, could be cured only by an admin who raised the victim's floor. That also hid real floods on it.

## Options

| option | finding |
|---|---|
| Raise the floor for a while | Not built. It hides every flood below the new floor |
| Hide the attack at the servers | Not built. A flood that begins during the backup joins the hidden attack |
| Keep the expected samples from detection, in the collector | Chosen. All other traffic to the victim is judged as before |

`expect` is an order in the ledger. The judges pass it to the collectors in the notes that they send anyway, four to a note and 128 at most. A collector saves them, so that a restart raises no alarm.
With nothing expected, the cost is one test of an empty list for each delivery. The cost with a full list was not measured.

`dismiss` expects the protocol and port that 90% of an attack's samples share. If the attack ends within 20 s of the order, its routes go without their hold.

## What an independent test found

A model ran the daemons through restarts with expectations in force.

| fault | cause | cure |
|---|---|---|
| A flood whose expectation had ended got no mined rule. After restarts it got no diversion either | Telemetry records the expected samples, so they were the victim's calm traffic. After a restart they were all of it, and nothing seemed to leak | The server leaves out the calm headers that were expected then and are not now. The rule came 0.3 s after the onset, in one run |
| A collector on an empty disk raised attacks of 0.2 s, whose rules stood for a hold | It read traffic before any note had come. With 128 expectations the notes take 8 s | It first fetches the whole list, and waits 400 ms at most |
| `report` dated rules by the restart of a controller that had lost its folder | Servers filed a route only at its withdrawal or its attack's end, and by then the new run's list had replaced the old | They file the old list when a new run reports |
| A dismissed attack returned after 4,000 notes | The state kept only the last 4,000 remarks | It keeps the id of every dismissed attack, in about 10 bytes |

The same log showed a fault that the test had not flagged. A mined rule was withdrawn in mid-attack, because a job that began before the last report was read replaced the rules from it.

My first fetch changed nothing in that script. A collector's file lists no routers, so it had no cell yet to give the list to. My own test passed all the same, most likely because its routers came first.

A collector with a saved state waits only a hundredth of that state's age. A fixed wait would make it deaf for 400 ms in just the outage in which its outbox matters most.
The fold cannot refuse such runs instead, since a run does not say to which port its packets went. Dating a route by the last run's report was not built either: a withdrawal's key has that date in it, and could then be used twice.

A lone capture vantage's own counts are not sifted.

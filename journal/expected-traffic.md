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

A lone capture vantage's own counts are not sifted.

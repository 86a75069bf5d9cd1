# An order's scope is fixed once, in attacks

## The problem

An independent tester found thirteen ways in which an order did more or less than its giver had seen. Most had one cause: the scope was worked out again by each reader, from what was missing. A region that `up_to` left out meant "every verdict" to a ledger, and "go by dates" to a controller. A dismissal had no scope at all, and borrowed a release of the whole victim.

## Dismissals

| option | why not |
|---|---|
| A shorter release, as in 0.8.0 | The flood that joins still waits 120 s, and the false alarm is mitigated again if its row does not end it |
| A release that holds vectors and a peak | It still ends manual orders on the prefix, goes to every zone, and fails if one is cut off. The mark and the release can part |
| **The dismissal releases by itself** | Chosen. One order for each attack, in that attack's ledger, with one test for the mark and the routes |

It lapses at another vector, or above three times the sure peak. Three is what a row of expected traffic allows, so both give way at the same size. Lying routers can cause neither.

Three things were not in the first design:

- **It is kept with its attack at the controller,** as a confirmation is. Orders and verdicts are taken in apart, so the order can leave the list before the attack's end is read. The route would then return, and be held for 300 s.
- **It takes the routes of the victim's earlier pulses,** if those are within what was seen. Earlier attacks share the latest one's hold, so a pulsing false alarm would have kept its route for as long as it stayed open. The route of an earlier, different flood stays, but for `max_hold_s` at most.
- **It stands until its attack has ended and an hour has passed.** The hour lets controllers hear of the dismissal of an ended attack. With only the hour, a service would be mitigated again while it was marked as a false alarm.

The command and the page dismiss first and expect second. The other order adds a row even if the dismissal is then refused.

## Releases

`up_to` now has every region of the ledger. The giver's own `up_to` spans zones, and is stored apart. Merging the two would have saved a field, but a recovery reads `up_to` as verdicts that its own ledger once held, and one release ends another only if it has seen no less.

Controllers still go by dates for a region that an order does not list, which only orders from before 0.9.0 have, and for attacks of a ledger that has since been restored. Unconfirmed floods have no ids, and keep dates too.

## Cost

- A release stores one name and number for each region, up to 256, and twice that with a giver's `up_to`. A dismissal stores its vectors and peak.
- A release through a hub reads one verdict for each region, and about log2 of a region's verdicts if it is late.
- `dismiss` always waits until a new attack is 3 s old. Before, only `--expect` did.
- A dismissed attack that stays open is unmitigated with no end, where it was for an hour. A flood of its own vector is hidden until the sum is three times the dismissed peak.

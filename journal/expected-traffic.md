# Expected traffic, dismissals and notes

**The problem.** In a trial, a new video service of 1.7 Gbit/s got its /24 diverted. The only cure was to raise the prefix's floors, and a later NTP flood of 1 Gbit/s on that host then went unseen. An earlier `expect` (removed by `8861f949`) was an order. It reached collectors by three paths of its own, and hid matching traffic at any rate.

## Where the traffic is taken out

| option | outcome |
|---|---|
| In the sender's intake, as before | A sender of a split cell sees only its own routers, so it cannot apply a ceiling. Rejected. |
| In the tracker's rule, as an excuse for one shape | The service would still enter the baseline, and hide any flood of its class under three times its size. Rejected without building it. |
| **In the owner, before the tracker** | It sees the whole group, in a collector or a judge, and the tracker does not change. Chosen. |

The sender still marks matching samples as exempt for its link scores. Otherwise a large service would trade its attack for an alarm on whole links. Links apply no ceiling: above it the owner names the victim.

An owner has a sample's class, ports and length, but neither its protocol number nor its source. A signature is therefore a set of classes. That turned out to be wanted: `udp to port 5004` read literally also matches NTP answers that are aimed at that port, which is the trial's blind spot again. So amplifiers' answers, SYNs and resets match only if the row names them.

## The ceiling

Each router has six decaying sums, from 0.25 to 256 s. A row is lifted when one of them, without the f loudest routers, is four deviations above the ceiling. Counting the loudest as the next loudest would be more exact, but lets a liar double a service that enters by one router. Leaving them out alone would hide any flood through one router, so a router that passes the ceiling by itself loses the excuse for its own samples.

A sum cannot say when to excuse again: one of 4 s remembers a flood of 100 times the ceiling for 20 s. A plain mean over a period does that.

What failed, in virtual time with 8 routers and a service at half of its ceiling:

| | first version | with the change |
|---|---|---|
| Named at twice the ceiling | 0.56 s, dated 0.46 s late | 0.48 s, dated 0.20 s late |
| Named at 5.5 times, sampled 1 in 32,768 | 2.3 s | under 2 s |
| That attack's end | still open after 20 s | within 20 s |

The first two lost the samples that had been excused while the sum rose. A row now keeps its last 256, and hands over those of the window that rose. At 5.5 times the ceiling and the usual sampling, the attack is named in 0.08 s. The third waited for 32 samples of the thin service in each period, which now lasts as long as the ceiling takes to give 32.

**The default was first twice the attack's peak, and that was a wrong guess.** A script gives `expect` just after the alarm. On a real trial, the recorded peak of a flood of 10 to 200 samples a second was 0.60 to 0.71 of the truth after 2 s, and once still 0.64 after 5 s. That left the service at 83% of its ceiling. The command now waits until the attack is 3 s old, and takes three times the peak, which is also what a flood needs over a service that has been learned.

## Where the rows are kept

In `cluster.toml` they would have needed the three-way merge, exports, and an answer for `apply --replace`. They are beside the rows' writes in the ledger's configuration instead, so no file can lose them, and they use the prefixes' own code for bases, stamps and forwarding. Senders get them in their own part of a revision. Expiry goes by the wall clock of each turn. The owner's clock would not do, since it keeps the error that the machine had at its start.

## Cost

Instructions for each sample, by `valgrind --tool=cachegrind`, in a collector without its decoders: 50 routers, 100,000 samples a second in deliveries of 10, a release build without LTO.

| | before | first version | now |
|---|---|---|---|
| No row | 671 | 676 | 670 |
| 1,000 rows that match nothing | | 932 | 723 |
| The same, and a tenth of the samples is one row's | 982, as an attack | 1,106 | 925 |

The 5 more with no row came from a second call of `Tracker::on_thinned`, which stopped its inlining. With rows, each sample paid a binary search, which a test of its class and port now spares most of them.

Through a trial on three shared cores, in the tests' build:

| | 10 customers | 20,000 |
|---|---|---|
| `expect`, `dismiss`, `note` | 46, 58, 35 ms | 61, 84, 49 ms |
| From `expect` to the attack's end | 2.4 s | 2.5 s |
| From a removal to the attack | 0.7 s | 0.7 s |
| API: add 998 rows, list 1,000 | 49, 16 ms | 54, 17 ms |
| Page: load with 999 rows, open the dismissal | 1.3, 0.16 s | 1.2, 0.16 s |

## Dismissals and notes

Both are orders that never stand, so they last in the log's past actions and no controller plans with them. Every list of attacks must show a dismissal, so the state also holds those for good.

The old dismissal had a meaning of its own in the controller. Now the command and the page give an ordinary release, limited by `up_to` to the dismissed attack's verdict. The price is that an open attack whose traffic is not expected stays released for an hour, whatever joins it. The page therefore ticks the row by default, and a new vector lifts the mark, so that a real flood never drops out of a customer's report.

Taking the row did not close that gap. On real processes the attack ends 2.6 s after the row, and an NTP flood that began in between joined it and got no route. With the row, the release therefore lasts two minutes, which leaves room for a flow cache's timeout. The same flood was then diverted after 120 s, and the route of a false alarm that had ended did not return. Ending the release when a vector joins would be better, but the controller cannot tell a dismissal's release from any other.

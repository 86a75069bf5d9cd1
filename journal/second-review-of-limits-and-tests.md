# A second review of the changed limits and tests

This is an independent review, run by a model, of `d5f9306a..88b7cb1c`. It follows [the first](review-of-limits-and-tests.md). All of it is by reading: nothing was built or run. For most fixes it checked only that the named test exists.

## Limits and proofs

| claim | verdict |
|---|---|
| A queue that a rise in traffic makes look like a slew is not seen | **A choice, not a limit.** The datagrams are the same, but `d5f9306a` read unknown for both, for hours. Now both support clear after 15 minutes, and 1 of 60 queues did. [An earlier entry](bugs/slewed-uptime-was-a-queue.md) holds a false clear to be worse. It belongs among the known issues |
| [The bound on a sure size](the-bound-on-a-sure-size.md) | **Holds:** no rule keeps both sentences. But either can be kept, and today's rule keeps neither. T for blackholes alone would cure the inflation, so that stays an open bug |
| [A reader beside slow servers](a-reader-beside-slow-servers.md) | **Holds.** But `clients.md` says only that a wrong wall clock cannot extend a status |
| No server can refuse a held-up change that has no stamp and no `if_version` | **Refuted as worded.** It cannot be told from a fresh one, but a server can refuse both with 428. Or it can answer 307 with a stamp in the URL, which a client that has left never follows. Either breaks some scripts. Doing so only for rows that were lately written spares most, and covers delays up to that age. A later request that changed nothing can be protected too, by recording that it touched the row |
| FRR keeps no Flowspec rules through a speaker's stop | **Holds.** In five public copies of its header, the loop over the kept families ends before Flowspec. Debian's 8.4 itself was not read. Only a session that stays open helps, such as a second speaker's |
| [Routes](bugs/open-faults-of-routes.md): an import policy, and discards at f routers | **Both hold** |
| The same: a shared budget, a removed output, an early withdrawal | **Not shown to have no fix.** Twins need ask each other only for the last places. A BGP neighbor's address is no secret, and a URL can be stored encrypted. The third is only untraced |
| The open faults of [ends](bugs/open-faults-of-ends-and-dates.md) and [links](bugs/open-faults-of-whole-links.md) | These are trades, and no proofs |

## Weaker sentences

`promises.md` got stronger in both places.

| page | change |
|---|---|
| `controller.md` | Liars can now add to the size that blackholes go by. That is true, and a known issue |
| `controller.md` | An order within 5 s of the only controller's death exits 0 again, with a warning. [A fix was undone](bugs/order-exited-0-with-no-controller.md), and no known issue was added |
| `links.md` | Outbound floods alarm again, as in 0.6.0. So can a failover onto a few links. Both are recorded costs of fixes |
| `detection.md` | One large DNS answer in 17 was "never a flood", and now has a condition. That follows from a fix |
| `reports.md` | 100,000 routers get 21 link pages a second, not 40. That is a recorded cost, by calculation only |

## Entries taken off the known issues

Those not listed here have a fix and a named test.

| entry | verdict |
|---|---|
| A service on two links and a liar raise an alarm | **Partly fixed.** The new test demands that alarm at 200,000 packets a second on each link, or at 100,000 if it is not aimed |
| Floods are joined after a single outage | **Rarer.** [The last count](unheard-time.md) has 2 joined and 2 misdated of 6,223. The list now speaks only of several faults |
| An attack with no victim after all servers stood still | **Not shown.** A cause is fixed and tested, but the finder's case [never repeated](bugs/paused-servers-recorded-the-calm.md) |
| An attack ended 2 s early when a collector stopped hearing | **Not shown.** [A fix](bugs/deaf-forwarding-twin-cleared-a-flood.md) fits, but nothing ties it to that run |
| Inner carpets are recorded as halves in split cells and behind lone vantages | The named test runs only its default layout |

## Changed tests

| test | verdict |
|---|---|
| `tests/runbooks/damage.rs` | As strict. It damages the copy that is read |
| `tests/setup.rs` | As strict at the new limit, and it also checks a list that fits |
| `tests/zones/fleet.rs` | **Eased.** No assertion changed, but a third as many fleets run at once, so the fault tests meet less load. No entry says what failed, or why the product was right |
| `tests/zones/reading.rs` | **A little looser.** Any short line now passes, be it a warning or a broken row. It should parse standard output alone, and strictly |
| `a_flood_keeps_the_part_before_its_judges_returned` | **Looser** than its `known_bug`, though in more scenes. It checks the sum of the lengths, and neither the dates nor that there is no victim. The remaining `known_bug` has another fault |
| `nor_does_one_in_ipv6_however_close_it_lies` | More cases, but **looser** on the old one: further victims inside the /56 now pass |
| `in_a_small_cell_a_service_on_two_links…` | **Narrower,** as above |
| `an_ipfix_clock_that_stays_wrong…` | **Reversed,** back to 0.6.0's. See the first limit |
| `a_region_reads_clear_before_its_recorder…` | A fair replacement. It runs 1.3 s, not 2.5, but looks every 5 ms. The old one asked for clear beside a stuck recorder |
| Three tests of unlisted addresses | They now exempt those, as the manual says. A new test demands the alarm |
| The controller's model | As exact. It follows the new rule for partial approvals |
| `tape_half_of_a_flood` | Stricter: the record is due 10 s sooner |
| The deleted `known_bugs.rs` of the rig | `tracker/failovers.rs` takes its place |
| The other changed and renamed tests | As strict, or stricter |

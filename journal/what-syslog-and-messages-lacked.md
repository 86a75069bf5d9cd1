# What syslog and the messages lacked

## Orders

The streams carry only the orders that stand. A `resume` never does, and an order can end before a controller hears of it. So a controller with a syslog output reads `/v1/orders?all=true` whenever a ledger's last order changes, one read at a time. It keeps no place on disk: a new run tells the orders since its last report, less 5 s. A line may so come twice, but a restart loses none that the ledger still keeps.

## The customer

Only the verdict that begins an attack names its customer. Adding it to `changed` and `ended` would have changed the ledger's entries for a log line, and the planner forgets an attack before a slow output is told of its end. The syslog output therefore remembers the customers of open attacks, and after a restart reads their first verdicts. It waits a second at most.

## One region, with two regions' size

A flood's reported peak is the sum over all regions in which its victim is attacked. The message named the regions of its *incident*, and the two differ: in a campaign each region's attack was a line of its own, and only the first of two could stand out of a campaign. Each flood now notes the regions of the sum at the moment that it takes the sum, and the words come from those.

A flood on whole links had counted as the largest, so that it would stay among a campaign's five and make it critical. It now comes last, under its own heading, and one always keeps a place.

## An attack's last second as an unconfirmed flood

Two demos of 7 minutes left three such rows between them, all on a carpet, with 28 routers, and last seen 0.2 to 0.5 s before the attack's end. A tracker can report a sighting on a victim that has an open attack. The server dropped those for as long as the attack was open, but judges repeat a sighting for over 2 s, and the last repeat came after the end. The server now also drops a sighting that does not outlast its victim's attack.

Three demos of 7 minutes then left no such row.

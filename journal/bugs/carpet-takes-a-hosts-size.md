# A carpet took the size of a host's flood that came after it, or before

**Found by** an independent test, run by a model.

**How it showed** A carpet of 369,000 packets a second stopped, and 0.4 s later one of its hosts got 2.5 million. The carpet's peak read 1.7 million, and its whole /24 was blackholed. If the host's flood came first, and had its own attack, the carpet read 2.9 million.

**Cause** The report blamed the node, which adds a host's flood in another cell to any open carpet. That is one cause of four, and not the one that the test met, since both of its floods came through one cell. I saw that from the entrances, which the node never adds.

| where | what it did | fix |
|---|---|---|
| The node | It added a host's flood in another cell, whenever that began | Only if it began before the carpet was last seen |
| A tracker's intake | A block under attack took all of its hosts' samples | Not those of a host with an open attack of its own |
| A tracker's sizes | The windows show a carpet for 2 s after its end, and its size was that of all that had risen in them | A loud host is left out if most of its samples are newer than the carpet's last |
| A judge of lone vantages | A router that showed only one host counted as an entrance of the carpet | It has no share |

In a replay of 24 cases (one, two or eight senders; the carpet's vector or another; four onsets), the peak of a carpet of 400,000 was too high in 18, up to 3.6 million. The two changes in the tracker left three, all with lone vantages, and the change in the judge left none. The real programs now give 414,000 and 471,000, and blackhole only the hosts.

**What did not work**

- Taking the carpet's last sight from the rule. A host's flood of the same kind keeps that recent, so a peak still read 950,000. The other hosts' samples now have a say.
- Leaving such hosts out of all weighing. The carpet then ended sooner in a split cell, and a thin flood that outlasted it had no attack for 0.45 s. They are now left out of the size and the entrances alone.

**Cost** A sort of the samples for each weighing of a carpet, and one more weighing while it has such a host. A host's flood that begins *during* a carpet still adds to it, since it gets no attack of its own.

**Tests** `a_carpet_takes_no_size_from_a_hosts_flood_that_came_before_it_or_comes_after` and `nor_from_a_hosts_flood_that_begins_after_it_has_stopped`.

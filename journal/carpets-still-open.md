# Faults of carpets that stay open

Each was weighed while the others were fixed. Figures are from the rig.

| fault | what was tried, or why not |
|---|---|
| A carpet on a /12 that is under the floor of each /16 | Not built. Each /16 has one shard, so a /12's key would put sixteen of them on one core, and a /8 would have the same fault. Naming the /16s instead would name what is under its floor |
| A carpet around a busier host is named in pieces | Not built. The whole does not triple, so its end could not be told from a swing of that host. It needs a carpet with holes |
| A listed part is named as its hosts | With 3.5 times its baseline, the part needs a full window. Its hosts have no baselines, and pass in 2.5 s |
| Hosts or /24s beside a carpet after a pause or restart | It did not show in 36 scenes of 40 carpets, with pauses and restarts of 3 to 24 s. It does show in split cells and behind lone vantages, if all senders pause for 20 s. Most carpets of the first 10 s then have no name of their own, and hosts are lost too |
| Halves | None of 21,600 thin carpets was named wrongly, from /26 to /18, in three layouts, with an f of 1 and 4. The same search was not run before the fixes |
| A restart moves a slow carpet's date | Not built. Hosts are dated alike because twins weigh the same samples, and each twin thins its blocks with its own dice |
| A trickle in another cell holds a guard's attack open | Not built. The trickle is over the floor, and gives two samples a second. Letting the guard's calm end it would clear a flood that is diverted before the guard |
| Liars choose the median weight of the witnesses | Not built. With 2f witnesses or fewer, no rank is honest on both sides |
| Each liar delays a name | Not built. A router that claims one request among bare ACKs sends the same bytes as an honest one that has sampled a video cache's. With one request in fifty, 512 samples hold one at most eleven times as often as none. So any rule needs more samples then, though perhaps not 200 |
| A twin that loses 95% joins two pulses | Traced, in 3 of 60 scenes. Its samples make up for the lost ones, so 2 s of calm are 12 missing samples where an end needs 16. The next pulse's first samples are then dated up to 1.3 s early. The tracker cannot tell that loss from a router that backs off |
| A flood of 4 s reads 13% low in a guard | Eight seeds read 0.88 to 1.10 of the truth with a hiding router, and 0.94 to 1.11 without. So it is mostly the noise of a judge's merged samples. Nothing was changed |

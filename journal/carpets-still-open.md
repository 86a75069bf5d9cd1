# Faults of carpets that stay open

Each was weighed while the others were fixed. Figures are from the rig.

| fault | what was tried, or why not |
|---|---|
| A carpet on a /12 that is under the floor of each /16 | Not built. Each /16 has one shard, so a /12's key would put sixteen of them on one core, and a /8 would have the same fault. Naming the /16s instead would name what is under its floor |
| A carpet around a busier host is named in pieces | Not built. The whole does not triple, so its end could not be told from a swing of that host. It needs a carpet with holes |
| A wide carpet takes 0.22 to 0.41 s | It needs some 110 of its block's samples to rule scattered victims out, and a block keeps a quarter of them at 1 in 1,024. Finer samples for undecided blocks would fall on every campaign, so they were not tried |
| A listed part is named as its hosts | With 3.5 times its baseline, the part needs a full window. Its hosts have no baselines, and pass in 2.5 s |
| Hosts or /24s beside a carpet after a pause or restart | It did not show in 36 scenes of 40 carpets, with pauses and restarts of 3 to 24 s. The rig drops no samples for lack of time |
| Halves | None of 21,600 thin carpets was named wrongly, from /26 to /18, in three layouts, with an f of 1 and 4. The same search was not run before the fixes |
| A restart moves a slow carpet's date | Not built. Hosts are dated alike because twins weigh the same samples, and each twin thins its blocks with its own dice |
| A trickle in another cell holds a guard's attack open | Not built. The trickle is over the floor, and gives two samples a second. Letting the guard's calm end it would clear a flood that is diverted before the guard |
| Liars choose the median weight of the witnesses | Not built. With 2f witnesses or fewer, no rank is honest on both sides |

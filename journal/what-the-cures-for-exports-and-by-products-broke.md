# What the cures for exports and by-products broke

An independent test, run by a model, played the scenes next to those that 0.8.0's cures were made for. Scenes of detection ran in the rig of both 0.7.0 and 0.8.0, with one seed each. Scenes of exports ran only on 0.8.0's decoders, and 0.7.0's answer was read from its code.

## Three regressions, which are mended

| scene | what happened | cause |
|---|---|---|
| 50,000 NTP answers a second outlast a UDP flood of 10 million on the same host | They had no name for 10 s after it, and then became a second attack. 0.7.0 had one attack with both vectors | Two waits for each other. The end waits for a rise on its victim, and the rise was left out as a by-product, by the last size of a flood that had stopped. A window that lies in a flood's calm now holds nothing of it |
| A template gives the same addresses twice, or as both IPv4 and IPv6 | Each record was read as IP in IP, with no ports | Any second destination passed for a tunnel's inner one. It must now differ from the first |
| A sampler backs off from 1 in 1 | Its router forgot its baselines, just when a flood is likely | The cure for a rate that 0.7.0 had saved wrongly also applied to a rate that had been heard |

## Regressions that stay

- **A port that is sampled in part** abstains. A true sample pool would tell it from a wrong rate, but many agents reckon their pool by their rate, and then both send the same bytes. Telling a true pool from a reckoned one would be another guess.
- **A second, coarser IPFIX sampler** whose records go elsewhere makes its router abstain. Holding each sampler only to its own announced rate would miss a wrong rate in the records or the roster.
- **Random protocols cover every class.** 100,000 SYNs a second beside 10 million such packets get no vector, and 300,000 do. The host is named either way.
- **A thin carpet amid flooded hosts.** 20,000 NTP answers a second on a /28 lost their name when half of its hosts had floods of their own.
- **A crowd on many hosts.** 24 or 40 UDP servers of 150,000 to 300,000 packets a second, which start together in one /16, read unknown for 10 to 21 s. Up to 16 do not.
- **Exports lost in bursts** of 0.2 to 1 s. A flood that begins in one is now dated from the burst's end, where 0.7.0 was within 0.12 s, and its end is shown about a second later. In return its peak is within 2%, where it was up to 69% too high. Behind caches nothing has changed: a peak can be half of the truth, and an attack can stay open while the bursts go on.

## Two of those, mended later

- **The port that is sampled in part.** A true pool can be told from a reckoned one after all, and with no threshold: each step of a reckoned pool is a multiple of the rate. If most steps are not, and the pool agrees with the samples, a second count bears the rate out. What else the port counts then never reached the sampler. A port whose samples have once matched its counter is still held to it, which shows hidden drops. The test's agent had a pool that grew by multiples, so it now plays both kinds, and the reckoned one still abstains. It costs one division for each sampler in a datagram.
- **The second IPFIX sampler.** Counts are held against the records only if some record has named their sampler, or either names none. A wrong rate in the records or the roster still shows.

## The first peak

| flood, in packets a second | first size in 0.7.0 | now |
|---|---|---|
| 200,000 | 46% | 27% |
| 2 million | 84% | 28% |
| 20 million | 95% | 17% |

We looked for a way to keep the first sizes, by reading, and built none. A backlog that an uptime or a record's times show is already dated into its own past. One that is stamped as it leaves would still follow a hole in the router's calm samples. But [the case that was cured](sizing-a-flood.md#a-batch-that-catches-up-evenly) has no such hole, and its numbers are unbroken, so up to the alarm it is a flood of 22 million. A peak that could fall would mend the record, but the policy would have acted by then. The reported size is lowered too, since that case checks both.

## What held

- Counters that wrap, idle ports, and a busy port that takes no samples leave a router sound. So does a clock that is 0.02% to 0.5% slow, also after a stall of 0.4 s.
- Exports that are 3 to 60 s late give the same dates and sizes as in 0.7.0.
- Two liars of twelve that forge a hopping carpet cause no unknown, nor does one beside a crowd.
- 40 scenes of 12 to 100 hosts, each under its floor, name the same victims as in 0.7.0, and none stays unknown. Two neighbouring /24s keep their rows' floors and exemptions.

## Limits, or bugs

Sure sizes, pulses behind caches, a cache that shows no times, a revoked key and an overtaken end are now limits. These stay bugs, because the bytes do differ or nobody has shown that they cannot.

| entry | why |
|---|---|
| Late copies | A copy repeats its original byte for byte. The memory's size, and playing captures in a loop, are our choices |
| A crowd just before a carpet, or in a flood's place, and short answers in a DNS flood | The counts are alike, but onsets, sources or lengths need not be |
| 2% of thin floods unnamed, and 2% of VPNs named | Chance explains half of the first, and 0.6 points of the second |
| A carpet that narrows, and a trickle in another cell | The thin flood had samples before the end, which are not used |
| The usual mix on few links, and quiet links of a small cell | The first reads clear for 4 s. The second is a floor that larger cells do without |
| Thin carpets, and weak floods in small cells | Their limits are listed already. What is left is that drills and trials fail |

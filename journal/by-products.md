# What a named flood brings along

The code is `crates/tracker/src/onset/by_products.rs`. All figures are from the rig, unless they say otherwise.

## The problem

An independent test, run by a model, flooded one host in each /24 of eighteen /19s with UDP from the ports 1,024 to 4,999. About one /19 in four was also recorded as a reflection attack, and was diverted.

One such packet in 800 comes from an amplifier's port. Before a flood is named, its other packets explain those. Afterwards it takes its samples out of every log, and the strays stand alone. On each host they are under the floor, so they add up to a thin carpet.

The same cause had four more forms. Each has a test that fails without the change.

| flood | what was invented |
|---|---|
| The same campaign on /26s | A carpet on the /18 |
| 40 million packets a second on one host, /24 or /16 | Reflection vectors on that victim |
| Random IP protocols | The vectors `icmp` and `gre` |
| A campaign whose floods have 3% of ICMP, under each host's floor | A carpet of ICMP. This is no chance, but the block is just as innocent |

## Options

Only the last was built. The others were argued.

| option | why not |
|---|---|
| A named flood goes on explaining other shapes as it did before, by 1/32 or 1/8 | It would hide an NTP flood of 2 Gbit/s beside 100 of UDP, and any thin carpet amid a campaign |
| A flood takes the strays as they come, from a token bucket | It costs each sample a step, twins would take different samples, and the strays from before the name would remain |
| A flooded host's samples do not enter its blocks' logs | The blocks would unlearn that host's usual traffic in a long attack |
| Filter only the addresses from which a carpet's name is chosen | It leaves the false vectors on the victim itself |
| **Leave them out of each weighing, by victim** | Chosen. Nothing is stored, and a real flood keeps all its samples once it exceeds chance |

A block leaves out whatever goes to a flooded host, since that host's own key can name it. Otherwise a victim's strays count only if some window has more than three times 1/256 of the flood, in packets or in bits, beyond chance. That applies only to the classes that random ports or protocols can give. So a small SYN flood under cover of a large UDP flood is named as before.

## What failed

- **One test for all amplifiers together.** A real NTP flood then let the strays through, and its first samples named `rdp` too. Each port now has its own test.
- **Looking up each sample's claims in every weighing.** That took 3.5% of the CPU of a replay with ordinary floods, nearly all of it in blocks with no flood. A shard now knows which /16s have lately had one.

## What it costs

A reflection with under about 1.2% of the packets and of the bits of a UDP flood on the same victim gets no vector while that flood lasts. One with 5% is named, and so is a carpet of 100,000 packets a second amid a campaign of 40 million.

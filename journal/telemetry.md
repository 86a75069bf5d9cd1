# Profiles and traffic, beside the ledger

Operators could not see what a flood is made of, a controller had no samples to mine rules from, and no traffic was shown outside an alarm.
All three need data from the collectors that no verdict needs. It must not delay an alarm, or make a calm sample noticeably dearer.

## Who decides what is sent

| option | for | against |
|---|---|---|
| The tracker keeps a profile for each flood, and pushes it | It knows which samples are the flood's | Its entries keep only 16 bits of the source, and no interface. A split cell's tracker is in the judge, which has no headers. 100,000 floods need 100,000 profiles |
| **Servers ask, and senders answer from a sample of their own** | The tracker has no part in it. One path serves whole cells, split cells and lone vantages. The server knows which attacks are the largest | A round trip after the verdict |

This was argued, and only the second was built. A profile is only a weighted sample of headers. One thinning function bounds it at the sender, at the server and on disk, and the shares and the pcap are both made from it.

## What a calm sample costs

The first draft copied every sample for another thread, on a guess of 5 ns each. The work on the collector's cost had measured 45 ns just to read a sample on another core, so that draft was never run.
Now the reading thread draws the gap to its next pick, and a datagram with no pick costs one subtraction. It picks about 4,096 samples a second for each cell. The price is that a thin flood in a busy cell has few headers from before its alarm.

One run of 25 s in a development build, with 256 calm routers, 90,000 samples a second, 8 collectors and 3 servers on 8 quiet cores, before outbound floods were added:

| | telemetry threads | all threads |
|---|---|---|
| collectors | 0.022 cores | 0.76 |
| servers | 0.003 cores | 0.36 |

The picking inside the reading threads, and the servers' file writes, were not measured by themselves. `top` answered in 55 ms.

## Twins

Adding by router would take 20,000 customers times 1,250 routers. So routers that share their collectors form a set, and a server takes one account of each set.

| option for the graphs | against |
|---|---|
| The larger twin's figure, for each customer, set and step | Cached flows come minutes late, so all those figures stay in memory: by estimate 36 million for 1,000 lone vantages |
| The larger twin's total of what *arrived* in each step | A stalled twin's backlog is counted twice |
| **One twin owns each step and set, and sends late records as additions** | If it dies, the step lacks the cached flows that come later |

## The disk

A database's commits would sync the ledger's disk, so the archive is plain files that are never synced. Each has a rank that grows with what it holds, and members copy from each other until the ranks agree.
A browser test removes each server's files in turn, and still finds the profile, the chart and the route.

## Outbound floods

A rule of their own, such as "many UDP flows to one address", would take a media server for a botnet. A second, small tracker weighs the outbound picks instead. So they inherit the inbound rule, also its demand for several sources below the ceiling.
It has been tried only on the unit tests' floods and services, and its rate of false reports is not measured.

The links still count such a flood, so it can raise an attack with no victim, or take their quorum. We tried leaving out the samples from a listed source to an unlisted destination.
An independent review, run by a model, showed that an inbound flood on unlisted addresses could then hide by forging listed sources. A wrong clear is worse than a nameless alarm, so we took it back. A cure needs the direction of each interface.

## What the tests found

- A first report reached back a second before the onset, so calm packets took about half of its room.
- Recent rates were divided by the time up to now, and read 36% low just before a report. They now end at the last report.
- A cached flow's last millisecond went into the next step.
- The customer's page offered an empty CSV while it was loading.

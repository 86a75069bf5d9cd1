# Small pages against full ones, on a flooded link

**Problem.** A collector packs 224 routers into a page, because [packets are the cost](collectors.md). But a full queue that counts bytes
[drops large packets first](full-links.md), and a page grows from about 300 bytes to 1,400 in the very flood that fills the queue. We had never played the two together.

**The rig** is `experiments/reporting/flooded-uplink`: 1,792 vantages in 8 full pages with two collectors each, a quarter lying, and 24 floods in 21 s. All reports share
one link of 50 Mbit/s with junk, behind 20 ms of queue. It ran in network namespaces on one VM of 4 cores. The deadline is 168 ms.

| rival | patch in `experiments/reporting/losers/` | against |
|---|---|---|
| small: link pages of 32 routers, and claim pages of 200 bytes | `small-pages.patch` | 81fc1c2 |
| parts: a link page that has grown past 600 bytes goes in two or three, where the budget has room | `parts.patch` | 579d962 |

## Small against full

One run each: availability, and the slowest alarm.

| queue counts | junk | full | small |
|---|---|---|---|
| | none | 99.99%, 87 ms | 99.99%, 89 ms |
| bytes | 1,400 bytes, 3 times the link | 99.99%, 121 | 99.99%, 130 |
| bytes | 1,400 bytes, 8 times | 99.99%, 116 | 99.99%, 122 |
| bytes | 100 bytes, as much as the link | 99.99%, 132 | 99.99%, 135 |
| bytes | 400 bytes, 3 times | **96.3%**, 158 | 99.99%, 148 |
| bytes | 200 bytes, twice | **93.4%, 214** | 99.99%, 154 |
| packets | 1,400 bytes, 3 times | 99.99%, 136 | 99.99%, 139 |
| packets | 1,400 bytes, 15 times | 99.0%, **242** | **89.3%, 246** |

We expected any full queue of bytes to hurt full pages. It does so only when **the junk is smaller than the page**: large junk leaves room behind it that a page fits.
It is the link pages that matter, since small ones with full claim pages also gave 99.99%, and 157 and 161 ms. Pages of 82 routers lay between, with 99.99 and 99.92%, and 152 and 193 ms.

Where a queue counts packets and loses 93% of them, small pages are worse. We take the cause to be that a quorum needs nearly all of seven pages, not one; a larger cell would narrow that gap.

| 10,000 calm routers, on loopback | full | small |
|---|---|---|
| datagrams a second | 11,500 | 76,800 |
| servers' cores, without the kernel's receive path | 0.28, 0.29 | 0.32, 0.35 |
| snapshots a second that the budget would leave 100,000 routers (calculated) | 40 | 5 |

## Parts: the best of both, we hoped

They cost nothing in calm, and 8% more datagrams in these runs. Availability in each run:

| junk | whole | in parts |
|---|---|---|
| bytes; 400 bytes, 3 times | 97.3, 97.5, 96.9% | 99.2, 99.8, 98.7% |
| bytes; 200 bytes, twice | 96.2, 97.8, 92.1, 93.1, 91.9% | 99.9, 96.6, 86.9, 96.3, 84.2% |
| packets; 1,400 bytes, 15 times | 98.3% | 97.9% |

The first run said 99.9 against 96.2, and we nearly shipped it. Repeats showed a gain only where a part is about as small as the junk.

## What stays

**Full pages.** No size wins everywhere, the attacker picks the junk's, and only full pages fit a large fleet's budget. No verdict was wrong in any run: what is lost is
availability, and up to 50 ms. **This is a real weakness,** since SYN floods are small packets. We could not send enough of the smallest to overfill the link, and
expect them to shut out 200-byte pages too. The cure is a queue of their own for reports, with `dscp`, or a management network.

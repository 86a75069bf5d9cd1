# Distant readers in a campaign

## The problem

[On separate machines](the-carrier-on-separate-machines.md), the hubs' distant readers waited 2 to 4.5 s for a new flood when a campaign began, and when a cut healed.

## Method

One zone of `lab/blackbox/carrier` ran in network namespaces, with TUN devices, an MTU of 1,500 and BBR. Its three servers were 10 ms apart, a hub 160 ms from them, and the readers 160 ms beyond the hub. Each region had one collector, and the data were in memory. A campaign had 6,000 victims, and 3.6 large floods began each second. Then came 8 s of 2% loss, and a cut of 14 s between the zone and the hub. All shared 7 cores of a busy machine, and each row is one run.

## The bytes

| | plain | gzip 1 | gzip 6 | zstd 1, 128 KiB window | **zstd 1, 256 KiB** | zstd 1, 1 MiB |
|---|---|---|---|---|---|---|
| A reader's stream, MB | 13.7 | 2.7 | 2.1 | 1.9 | **1.6** | 1.6 |
| A hub's stream, MB | 11.7 | | | | **5.1** | |

The gzip figures include a flush after each event, and the zstd figures do not. With flushes, a reader's connection carried 1.9 MB in a somewhat longer time.

A reader's worst second had 2.9 MB, and the calm before it 50 KB. So TCP had to double its window six times. Half of that second was `began`, and most of the rest `changed`. Each verdict also repeats 4.6 KB of `targets`, which a window of 256 KiB finds again.

A hub is sent the ledger's slots, which hold every run of every victim: 1.4 KB for each in 28 s. Without base64 they would compress to 4.4 MB, which is not worth a new format.

## What each change gained

| ms from onset, median / worst | the campaign's first 5 s: at the hub | at the far reader | under loss: at the far reader | seconds from the heal until the far reader has the cut's floods |
|---|---|---|---|---|
| Before | 198 / 780 | 282 / 1,513 | 369 / 646 | 2.6 |
| zstd | 188 / 500 | 273 / 688 | 247 / 287 | 2.4 |
| zstd, and overlapping attempts to connect | 202 / 566 | 283 / 693 | not comparable | 2.0 |

In the last run the machine was starved during the loss, and the zone's own readers took 254 / 673 ms.

A harder run of the last build had 10,000 victims in the one zone, a hub 220 ms from it, and a cut of 32 s, on 9 cores. The far reader's worst was 863 ms at the onset and 429 ms under loss. It had the cut's floods 3.3 s after the heal, so **a heal still misses the target of 1 s.**

**Compression** halved the wait at the onset. The gain under loss was not expected. The likely cause is that a stream's copies in datagrams hold 32 pieces, and what does not fit is left to TCP. Copies are now made of the compressed bytes.

A compressor keeps about 1 MB, and compresses for one reader. So an API has 128, only for streams from 5 ms away or more, and the last 32 only for hubs and controllers. Compressing each verdict once for all readers would lose what repeats between verdicts. Chromium and `curl --compressed` read each event as it came, 160 ms from a real server. No other browser was tried.

**A heal** was noticed by a SYN that TCP repeats once a second. While a server is silent, a hub now begins another attempt every 200 to 300 ms. Readers do not, since thousands of them would add to the load of a server that is only slow. The rest of the 2 s is three round trips of handshakes, and about six of slow start for the slots that the hub has missed. The three servers' streams all carry the same slots then. Sharing them out would save 1.6 round trips at best, and was not built.

**Wrong guesses.** Distant connections already had BBR, which does not restart after idleness. No reader hung up for lag in these runs. The wait of 2.8 s in mid-cut was not reproduced, and is not explained.

## Inside the zone

| ms to the zone's slowest reader, four runs | median | worst |
|---|---|---|
| Calm | 87 to 91 | 98 to 112 |
| The campaign's first 5 s | 102 to 128 | 211 to 457 |
| Later in the campaign, but for the starved run | 91 to 104 | 122 to 179 |

Of the calm figure, 20 ms are the network: to a server, one round trip for the vote, and to the reader. That leaves the 68 ms that [a flood needs on loopback](onset-to-reader.md#from-sflow). Separate machines add the routers' hop, synced writes and the generator's lag, which were not timed apart. The slow floods all came in the campaign's first 1.3 s. Their verdicts were dated up to 120 ms later than in calm, and then took up to 200 ms to reach a reader, among slots with hundreds of victims. The 7 cores were short then, so this does not say what a server of its own would do. Nothing was changed there.

# A name is as narrow as its flood

## The problem

An outside load test flooded 330 separate /24s, and 0.5.0 named eight /16s. A controller diverts what is named, so 1,718 innocent /24s went to the scrubbers. Campaigns on thousands of hosts got such names too.

We played campaigns in virtual time (`lab/replay`: 8 routers, one liar tolerated) and found four causes:

1. **An eighth of the addresses made a carpet.** 41 flooded /24s are a sixth of a /16.
2. **The test of repeats had no error rate.** It waited for 4 √k samples, and then passed if they repeated no more often than k hosts would. That is a coin toss for k hosts, and it is tossed again at every weighing.
3. **A flood that has stopped looks thin.** The rate was taken up to now, so a second of silence halved it. Hosts that were over their floor then seemed too many to be named singly. Most wide names for hosts came 1.2 s after the floods' end. We had not guessed this one.
4. **A judge that adds up tables may hold only some senders'.** With two of eight, it sees an eighth of the rate after trimming, and takes loud victims for thin ones.

## The statistic

It is in `crates/rule/src/spread.rs`. A prefix must hit more than k hosts, and more than k of its /24s or /48s. Each k is the number that could be named singly, but at most an eighth of the addresses, or half of the parts.

| test of "more than k" | samples for an even carpet | why not |
|---|---|---|
| 0.5.0's | 4 √k | passes k hosts half of the time |
| 8 √k samples, and under half of the repeats | 8 √k | twice as late, and a liar that repeats one address blocks it for ever (argued) |
| pairs of samples in one part | about 5 √k | it weighs parts by their size, which is good; but one liar with a third of the samples makes any carpet look like nine parts (argued) |
| **the likelihood ratio of the distinct count** | **about 4.5 √k** | chosen |

The ratio passes k victims once in 10,000 tries. It becomes infinite once more than k destinations have been seen. That is the bound on liars: their repeats spoil the quick path, but k samples take only twice the sampling rate over the floor, which is 0.8 s at 1 in 8,192.

Two details mattered:

- **Trimming distinct addresses by router loses too many.** With two honest routers, dropping one leaves half of the parts, so "over half" could never hold. An address that more than f routers show now counts for certain, and only the others are trimmed.
- **One host in each /24 is not a hit on each /24.** A part counts only with a quarter of the hosts that a typical part has.

## In the detector of 0.5.0

Runs of ten with a name that was too wide, before and after, at 1 in 4,096:

| campaign | one collector | two | eight lone vantages |
|---|---|---|---|
| 16 /24s of a /16, at 28 million packets a second each | 0, 0 | 6, **0** | 10, **0** |
| 41 /24s at 3 million | 10, **0** | 10, **0** | 10, **0** |
| 41 /48s of a /40 at 3 million | 10, **0** | 10, **0** | 10, **0** |
| 12 /22s at 1 million | 10, **0** | 10, **0** | 10, 8 |
| 41 /24s at 200,000 | 10, **0** | 10, 10 | 10, 10 |
| 256 hosts at 100,000 | 0, 0 | 1, 1 | 10, 10 |
| 1,250 hosts of a /18 at 140,000 | 0, 0 | 10, 10 | 10, 10 |

Wide names for 2,040 hosts in eight /16s, in two runs behind one collector:

| each host | 0.5.0 | with the new test alone | and with the rate up to the last sample |
|---|---|---|---|
| 25,000 packets a second | 33 | 33 | **0** |
| the same, and the collector reads in lumps of 0.3 s | 61 | 61 | **0** |
| 140,000, of which 80% are lost | 37 | 35 | **0** |
| 50,000, of which 80% are lost | 40 | 99 | 136 |

In the last row the collector sees each host at half of its floor, so it names them together, as it should for such hosts. The names are now more often /20s than /16s. Only counting the loss can cure that.

True carpets are named as often and as exactly: 20 of 20 for each of nine prefixes at four rates, behind one collector. They cost no time at 150,000 or at 200 million packets a second. At 1 million the median went from 455 to 500 ms for a /16, and from 355 to 415 ms for a /24. At 10 million it rose by up to 40 ms.

**What failed: the full test where a cell is split.** A judge hears of a table only when it has doubled, so a few more samples cost a whole doubling, and four tests of carpets failed. It also cured little, since cause 4 remains. So there only the parts are tested, by what is likelier, which delays nothing.

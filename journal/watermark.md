# Time has a watermark

## The problem

0.5.0 filed samples by their arrival. Nine places estimated lateness or silence, and nothing said how complete a stretch of time was. A review, done by a model, put 19 known faults down to that.

## The design

`flow` alone dates each sample. On every tick it also gives each router's next complete stretch, with three figures:

| figure | who needs it |
|---|---|
| the share of the traffic that arrived | Rates are divided by it, and an end needs that much more time. |
| the longest hole | One lost datagram of a cache can hold all of a flood for a timeout. So on a lossy path, that much calm proves nothing. |
| the inactive timeout | That long after a flood has stopped, every cache has exported all of it. |

A sender's clock is held against ours by its quickest datagram, as in NTP's clock filter. Whatever comes later has waited, and is dated into its own past.

The claims weigh only the last seconds, and would miss a flood that is dated further back. So the decoders have two settings, `Dating::Recent` for the claims and `Dating::Exact` for the tracker. The first goes when the claims go.

## Floods through mixed caches

`rig gate exports --seed 1 --runs 3 --minutes 40` plays 251 floods through routers with timeouts of 1 to 60 s, beside a few that send sFlow.

| step | named over 200 ms after the proof | wrong |
|---|---|---|
| a key is weighed as of its last late sample | 34 | 12: ten too small, two missed |
| as of the busiest time that a sweep tells of; a short flood waits for the caches; an unconfirmed flood's samples are kept for them | 14 | 0 |
| every window is weighed after a late sample; the proof includes the floor | 0 | 1: NTP also named `udp` |

Each step has several changes, which were not measured apart. The last also changed the check. It used to take any 15 samples for a proof, but 15 samples in a second at 1 in 1,024 are under the floor. It now asks for twice the floor in one second too.

On eight fresh seeds, 661 of 663 floods were named within 200 ms of their proof, and the other two within 1 s. All had one attack, with the right vectors and a size within a factor of two. One end was dated 1.05 s late. After all the changes below, six more seeds gave 494 of 497 in time, and nothing wrong. The late ones took up to 1.04 s. Two such were [traced later](dating-an-onset.md), to clocks with whole seconds.

**A short flood waits for the caches.** In a cell with sFlow and caches, a flood of 7 s was named and ended by the sFlow routers alone. Its size read as little as a seventh, since an ended attack never changes.

| option | verdict |
|---|---|
| end at once | The size is wrong, and nothing can mend it. |
| wait for the whole group's watermark | Every end in a mixed cell is a minute late. |
| **wait for the inactive timeout, and only if the caches have not yet exported the flood's first ten seconds** | Chosen. A short flood's end is shown about 17 s late, or a timeout late if the caches do show it. Its date is right. It takes more than f caches, so liars hold nothing open. |

**The other parts of a mixed flood** were sought only in the ten seconds after its start, so never behind a slow cache. And they were held against a size that lacked the caches' share. They are now sought as of a time up to which the flood has been measured.

**Thin floods.** On `lab/scenarios/routers/cached.toml`, seed 11, the tracker caught 70 of 84 floods, and the claims 74. The claims play late records as if they were new, so they add up all routers. In the tracker, a quick router's samples had been learned before a slow one told of the same time. So one more test ends each cache's windows at the time that it has just exported. That alone took ten floods of 5.5 samples a second from none named to nine. On that seed the tracker now catches 74 too, with one misdated attack against 46. Its collectors take 1.7 times the CPU time there. The test is skipped for a rise that could be one burst, which the unlike delays would stretch.

**A cache that is behind is not silent.** A silent witness takes a place among the f loudest, since it may still carry the flood. A slow cache counted as one, so one liar could prolong an attack by 40 s. Such a cache now delays an end, but dates none.

## What else was wrong

Each is a test in `lab/rig/tests/rig/exports/`. The figures are peaks, as multiples of the truth. All are now between 0.8 and 1.25.

| scene | before | cause |
|---|---|---|
| sFlow is held for 8 s | 10.5 | The backlog's samples were divided by only the time that had been heard. |
| the same, with that mended | 2.1 | The run after the silence was dated back into the one before, and the fold added them. |
| a flood begins in a hole of 0.9 s | 4.1 | The first datagram after the hole stood for all of it, but was counted in 54 ms. An independent test, run by a model, found it. |
| a cache's datagrams overtake each other, and 30% are lost | 5.4 | Each jump forward in their numbers counted as a loss. The jumps back now cancel those. |
| records of single packets turn into longer flows | 4.4 | The sender of single packets passed for a dead line card, and took most of the coverage. |
| a cache with an inactive timeout of 1 s | 1.9 | The same. |
| IPFIX in lumps 5 s apart | 2.8 | Its header has whole seconds. Records that have waited are now dated by their own times. |
| flows whose samples are seconds apart | 1.29 | A flow's start and end *are* two of its samples. Spreading those like the rest made each flood bulge in its middle. |

## Clocks that lose time

A clock that is slewed back sends the same bytes as a queue that fills. We take it for the queue, since the other guess vouches for traffic that nobody has seen. 0.5.0 then kept the router `late` for hours.

The lag is now forgiven once it has stood level for a quarter of an hour with no loss. That rests on an assumption: a queue stands level only while it is full, and then it drops. The review proposed ten minutes. An existing test holds a level delay of ten minutes to be a queue, and we kept it. A lag that came at once is never forgiven, since a longer path does that too.

## Wrong guesses

- We expected the watermark to cure sizes by itself. Most wrong sizes came from its edges: samples that lay in time which had been passed as unheard.
- Our first cure for a backlog divided its router's samples by the whole time since the flood was last seen. After a cut of 100 s with 10 s of backlog, that ended an attack in mid-flood. An independent test showed it. A backlog's samples are now left out where the router was also heard.
- We took a window that ends at each router's own last sample for the simplest cure for late records. It puts a sample of every router into the shortest window, so a thousand calm caches would make a flood (argued).
- The time of an IPFIX export was taken from the datagram that came soonest after a second began. A cache that is swept once a second never sends such a one, so its floods were dated up to 1 s late. The middle of what is possible halves that.

## Bugs that it removed

With the tracker:

- A flood whose samples were all over 2 s late was named after 10 s, and one in lumps 5 s apart never.
- A cache's last sweep began a second attack, and an attack flapped before its long flows were first exported.
- A peak from cached flows read up to 1.4 times the truth.
- On a lossy path, a cached flood stayed open for ten minutes, or ended when one more datagram was lost.
- Sizes read under half while a collector dropped datagrams.
- An attack stayed open behind a router that had backed off to 1 in 128,000.

With the claims too:

- A router stayed `late` for hours after its clock was slewed.
- A cached flow whose start and end were swapped read 2.5 times its size.

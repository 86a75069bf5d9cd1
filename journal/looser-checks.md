# Checks that were made looser

Some checks were eased after they had failed. A model that wrote none of them held each against its earlier form and against
[the promises](../docs/promises.md). All runs were in virtual time. "Read" means that nothing was run.

| check | verdict | why |
|---|---|---|
| A host that fills most links with the usual mix is named within 2 s, not 0.5 | **A bug** | With 75% of the packets it took 1.2 to 2.5 s, and in one of 12 seeds was not named in a flood of 3 s. Its share is a mean that fades over 0.6 s, which no promise allows for. The earlier case is now a `known_bug` test |
| The simulator owes no flood whose only witness was removed, or died within 0.6 s | **Two bugs** | A flood is promised to be kept from 0.25 s on. The second is [fixed](bugs/kept-flood-written-late.md), and the check is back at 0.26 s. The first has a `known_bug` test in the node |
| Where a router is removed, a flood is owed its name by the rates of those that stay | **Restored** | No sender speaks for that router. A flood that was owed its name only with it is now raised until it is owed without, so the same floods are owed as before. Raising all floods hid the late alarm of seed 10593373 |
| The test of a fast clock reads only between ticks | **Restored** | It now reads on a tick and at each step between two |
| The simulator owes UDP and carpet victims from twice the ceiling | Stays | A flood must pass the ceiling beyond the noise of sampling, so none is owed at the ceiling itself. There, 17 of 8,000 seeds with the real detector once failed. 4,500 mixed seeds pass today, but only one in 16 has that detector. The factor of two is a margin, and is not derived |
| A flood in long lumps is within 0.5 to 1.75 times the truth in each 25 ms | Stays | It is already back at 10 ms, within 0.5 to 1.6. The first bound, 10%, was for exact counts. With random samples, lumps read 0.84 to 1.43, and an exporter with no lumps 0.61 to 1.49 |
| An end may take a lease more if a collector fails | Stays. Read | Silence is not calm, so its last report must lapse first |
| A peak's lower bound leaves out the f loudest routers | Stays | Liars must not inflate a size, so [those are clamped](../docs/detection.md#how-an-attack-ends). With three uneven entrances, 4 of 12 floods fail the earlier bound, and none the present one |
| A flood is plain only if it is so in each of its regions | Stays. Read | Groups are judged apart. The plain region's attack goes unchecked with the thin one, which is more than the promises excuse |
| Tests wait for a log line, or give tasks more turns | Stays. Read | They assert the same, and no time is promised |
| A test waits until a relearn is refused | Stays. Read | The links' finding is held back for 40 ms. An order that is taken before it is dropped |
| `clear` may stand for a flood's first second | Stays | That is the lease. At half a second, 7 of 200 seeds fail |
| Deadlines are waived in an outage and for 3 s after | Stays | They need a working cluster, and no time is promised for its recovery. At 1 s, one of 4,500 seeds fails: 102215 shows an attack after its flood |
| A victim may be 4 bits too wide | Stays | The promises set no width. With none allowed, 9 of 2,000 seeds fail, on names from a /19 to a /20. They were not traced |
| 1% of the time may be unknown with no cause | **Not settled** | With none allowed, 4,500 simulated seeds pass. That is too few to keep a sweep of 2,000 from failing by chance, and the drills on real processes share the limit |
| The two scenarios in `mixed/limits/` may fail | Stays. Read | One has too few honest witnesses, which is not promised. In the other a faint flood ends after 3 s, and a seldom sampled one may take 15 |

# 12,000 victims at once blinded a collector

**Found by** an independent test of the limits, run by a model.

**How it showed.** With floods on 12,000 hosts, a tenth were named, and a new flood of 8 million packets a second was not. Another region on that collector read unknown.

**Cause.** Once the table was full, nearly every sample evicted a key. None lived long enough to be confirmed, and the evictions took the whole thread.
Behind that lay a second bound: far beyond its share of memory, a router's samples were thinned millions of times, those of its largest floods first.

**Fix.** A router begins trials of new keys at a bounded rate, each lasts 2 s at least, and a key under attack takes no room. As its trials run out, its samples count towards a pick by chance, so the largest floods go first.
Thinning leaves each key 16 samples a second, and a few more for each doubling of its rate. A judge repeats unrecorded floods in turns when many wait.

**What did not work.** With the keys alone fixed, 16,300 of 32,768 victims were named, and over half of those then lost their samples. We first blamed the order in which samples took the trials.
The judge's turns did not keep the servers from stalling under the 12,000. That was [a bug of their own](slow-tick-never-ends.md).

**Cost.** A router far over its share keeps more samples than before: up to some hundreds for each key. A replay of `liars.toml` took 824 to 899 ns a sample, against 744 to 838 before, in three simultaneous pairs on a busy machine with the optimised debug build.
Three pairs in turn gave 650 to 910 against 581 to 884.

**It needs its cores.** With three servers, the collector and the generator on five cores, two of five runs were right, and on three none. We took that for a fault in the servers' tick.
A profile showed none: a server took 0.8 cores with 4,300 attacks open, and no function had over 6% of that.
On an idle machine, with 8 or 16 cores for all of them, six runs of six recorded all 12,002 victims, and named both large floods in 0.16 to 0.57 s.
In turn with those, 0.4.0 recorded 4,342 to 8,015, and took up to 20 s.

**Test.** `more_victims_than_there_is_room_for_are_all_named_and_a_large_one_at_once`, in `lab/replay/tests/traps/bounds.rs`, and `thousands_of_unrecorded_floods_are_repeated_in_turns`, in `crates/judge/tests/ends.rs`.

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

**Still open.** The servers' work in a tick grows with the floods that wait and the attacks that are open. With three servers, the collector and the generator on five cores, two of five runs were right.
One refused a read as stalled, one named the large floods after 5 s, and one had recorded 9,480 victims after 35 s.

**Test.** `more_victims_than_there_is_room_for_are_all_named_and_a_large_one_at_once`, in `lab/replay/tests/traps/bounds.rs`, and `thousands_of_unrecorded_floods_are_repeated_in_turns`, in `crates/judge/tests/ends.rs`.

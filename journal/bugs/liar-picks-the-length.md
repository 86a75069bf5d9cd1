# In a split cell, one liar chose the length that was tested

**Found by** an independent test of the core, run by a model.

**How it showed.** 2 Gbit/s of UDP of one size entered through one router at each of two collectors. A liar showed louder UDP of another size, and the region read clear throughout.

**Cause.** A sender tests one length or port, which it picks without its f loudest routers. With f or fewer of the flood's routers, every tally was zero, and the liar's louder one won the tie.

**Fix.** A sender with part of its group tests the f + 1 values that have risen most. Each router has one vote, so the flood's is among them.

**What did not work.** Counting each shape's table as news of its own did not make the alarm earlier, and was taken out.

**Cost.** Up to f more tables in such a claim.

**Test.** `a_liar_cannot_turn_its_collector_to_another_length_or_port`, in `lab/replay/tests/traps/split.rs`.

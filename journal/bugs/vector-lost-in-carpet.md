# A flood on one host of an open carpet was recorded nowhere

**Found by** an independent test of detection, run by a model.

**How it showed.** 15 Gbit/s of NTP hit one host inside a SYN carpet. No attack listed NTP, so no filter matched it.

**Cause.** Hosts inside a carpet are not weighed, and in the block a shape counted only if it was spread.

**Fix.** Once a carpet is confirmed, its addresses are weighed again with no demand that a shape be spread. What stands is added to its vectors. Judges do the same with the tables of a spread cell.

**What did not work.** The first version found nothing, because the cheap test before the weighing also leaves out a block's loudest host.

**Cost.** One more weighing of a carpet at each refresh. Such a flood must pass the carpet's floor, not the host's.

**Test.** `a_flood_on_one_host_of_a_carpet_is_among_its_vectors`, in `lab/replay/tests/traps/carpets.rs`.

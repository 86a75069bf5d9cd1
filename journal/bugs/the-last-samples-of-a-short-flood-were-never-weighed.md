# The last samples of a short flood were never weighed in the long windows

**Found by.** Playing the rig's tests with [other seeds](../tests-that-passed-by-luck.md).

**How it showed.** In a cell of 140 routers, 35 liars that claimed downloads hid one to three of eight carpets of 4.5 s, on 15 seeds of 24.

**Cause.** There were two. The window of 9.6 s is weighed only every 1.6 s, or when the samples have grown by half, and only a new sample schedules a weighing. So a flood that had enough samples only near its end was never looked at again. And a block thins its samples, although the trimming of 35 routers had already left too few to show the carpet's addresses.

**Fix.** A rise whose last weighing left windows out gets a last look at all of them, 0.3 s after its last sample and as of that sample. A block takes finer samples when it has a rise of which the trimming takes over half.

**Test.** `liars_that_claim_downloads_hide_no_short_carpet`, in the rig. With the first fix alone it failed on 2 seeds of 8, and with both on none.

**What that broke.** Two tests had a crowd named just after it stopped. A host's share of its links compared a window that had ended with the links' load of now, from which the crowd had faded. A key that waited in an overload had the same fault. Both figures now fade alike.

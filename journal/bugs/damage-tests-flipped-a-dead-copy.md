# The tests of damage sometimes flipped a bit that nobody reads

**Found by** two tests that failed once in a full run, on an overloaded machine.

**How it showed** No server noticed the flipped bit.

**Cause** By reading: a start appends each unsettled slot to the archive again. Whether a slot is settled at a kill depends on the upkeep's timer, and the test flipped the first copy. The product was right.

**Fix** The tests flip the last copy.

**What did not work** I first suspected the time of day, since both tests failed in the same second and twelve later runs passed.

**Cost** None.

**Test** The tests in `tests/runbooks/damage.rs`.

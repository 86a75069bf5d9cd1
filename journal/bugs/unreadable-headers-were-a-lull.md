# Headers that could not be read were learned as a lull

**Found by** an independent test of the core, run by a model.

**How it showed.** Three routers sampled too little of each header. Once that was mended, their standing VPN was named.

**Cause.** Samples with no destination counted as time in which the router was heard, and had nothing for any key.

**Fix.** A delivery that has only such samples counts as silence.

**What did not work.** Nothing else was built.

**Cost.** A router whose headers can be read for only some of its traffic still learns a lull for the rest.

**Test.** `headers_that_could_not_be_read_were_no_lull`, in `lab/replay/tests/traps/learning.rs`.

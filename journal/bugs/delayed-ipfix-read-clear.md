# IPFIX that was delayed in a queue supported clear

**Found by** the decoder's author, a model.

**How it showed.** Records that were 2.5 s old renewed the lease.

**Cause.** Only an uptime measured [a delay](delayed-exports-read-clear.md). IPFIX has only a wall clock, which was not used because it can be set back.

**Fix.** The time of the export serves as an uptime. A clock that is set back by a second or more goes backwards, which a queue never makes it do, and the measure begins again. An overtaken datagram is known by its number. A smaller step, a slew or a leap second does look like a queue, and is [told from one by our own wall clock](slewed-clock-was-a-queue.md).

**What did not work.** The uptimes' probation took too long for a clock of whole seconds, and missed a queue that formed in the first 4 s.

**Cost.** A queue that stands from before the collector's start is not seen, as with any format.

**Test.** `delayed_ipfix_supports_no_clear` and the one after it, in `crates/flow/tests/all/missing.rs`.

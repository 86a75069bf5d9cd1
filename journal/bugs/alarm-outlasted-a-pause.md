# After a pause of the servers, an alarm was shown past its lease

**Found by** the simulator.

**How it showed** Servers that woke with their clocks behind sent the lease from before the pause. A reader that had seen it run out showed the alarm again, for up to 1 s.

**Cause** A new stream takes its time from its server's stamps, and only `clear` needed a second witness.

**Fix** A reader whose clock the servers had confirmed shows no alarm whose lease has ended by that clock, unless its reports are newer than the stream. The region reads unknown, with its alarm open.

**What did not work** The rule for `clear` would hide a live alarm for as long as the servers are behind. A new reader still shows it: [nothing tells it whose clock is wrong](../merging-two-streams.md#servers-that-have-fallen-behind).

**Cost** While most servers' clocks are behind, an alarm shows about 250 ms later on a new stream.

**Test** The shared case "and their alarm from before a pause is not shown, but one on newer reports is", in the Rust client and the page.

# A replay cut cached floods short

**Found by** an independent tester.

**How it showed** Behind flow caches, the floods that were exported in the last 15 s of an outage ended early, some with a thirtieth of their size.

**Cause** A replay stopped 3.5 s after its gap, before its watermarks had passed those floods.

**Fix** It leads in and out by the lag of all but f routers, and goes on until the floods of the gap have ended or reached live time.

**Test** `a_replay_waits_for_the_watermarks_of_flow_caches`.

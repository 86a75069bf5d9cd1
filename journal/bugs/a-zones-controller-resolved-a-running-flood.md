# A zone's controller resolved a running flood

**Found by** an independent tester.

**How it showed** PagerDuty got `resolve` for a flood in another zone once the hubs' controller had been silent for 5 s, and for a flood in two zones when it left the first.

**Cause** A flood that was not in the controller's own list counted as over.

**Fix** An incident that goes on beyond its regions is left to the twin that follows those. See [the twins' rule](../controllers-that-know-less-than-their-twins.md).

**Test** The first two tests of `notify/tests/twins.rs`.

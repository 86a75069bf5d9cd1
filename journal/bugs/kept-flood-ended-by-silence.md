# Silence ended a kept flood

**Found by** an independent test of the ledger, run by a model.

**How it showed.** The servers lost each other, a flood began, and then the reports stopped too. The links came back a second before the reports. The ledger said `clear`
in mid-flood, and then recorded the same flood as a second attack.

**Cause.** A kept flood counted as over once no judge had told of it for 2 s. Judges find calm only for open attacks, so nothing better was to be had.

**Fix.** Half a second after a kept flood was last seen, the node tells its judges that it is open, and their ordinary calm ends it. That calm goes to disk and to the
peers with the flood. For whole links it is 2 s of calm in the cells that showed the flood. A flood with no calm is recorded as open: at once if some cell is not heard, and
otherwise after the longest hold. Two sightings with no calm between them are one flood, as they would be in an open attack.

**What did not work.** Taking the cells' calm for the victim's fell on paper: its witnesses can be silent in a cell that has its quorum. So did asking from the flood's start,
since a collector remembers an onset only while it gets no answer. My first version opened a silent flood as soon as the quorum was old enough. Members that had never lost
theirs then opened what a returning server greeted them with, before its calm had come. Each flood now waits 250 ms of its own.

**Cost.** The kept file has a second version, and the first is still read. If every server that kept a flood restarts before its calm, the region can read unknown until the judges
find that: 2 s, or up to 16 s for a thin flood with lone vantages. If no report arrives at all, the flood is opened, and ends when they do.

**Test.** `silence_ends_no_kept_flood` and the four after it, in `crates/node/tests/node/covered.rs`.

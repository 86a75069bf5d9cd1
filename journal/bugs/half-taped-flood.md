# A flood was lost if half of it came live, and half on a tape

**Found by.** An independent test, run by a model.

**How it showed.** One of two pairs of collectors was cut off for 25 s. A flood that neither pair confirmed alone was never recorded.

**Cause.** Tapes are played to a blank tracker, and a sender that is answered writes none.

**Fix.** A judge keeps the live pages from a window before the last time at which every router had a sender with no tape. It plays them beside the tapes, and gives out only the runs that have a taped witness.

**What failed.** Letting the answered senders tape too was dropped on paper. One dead sender would make all others tape for ever, and each tape would call for the others' earlier pages.

**Still open.** The pages are lost if all judges restart. Three cures were weighed, and none was built. Senders could tape while another is away, but one dead sender would then have each later outage replay hours of recorded floods. They could keep their live pages for a judge to ask for, but 2 MiB hold only minutes of those. Judges could save the pages, which changes no behaviour and seems best, but needs a new stored format.

**Cost.** A copy of each page from a sender that forwards, and up to 128 MiB for each of a judge's trackers. It has not been timed.

**Test.** `lab/rig/tests/rig/tapes.rs`: `a_flood_that_needs_a_tape_and_the_live_pages_of_another_sender_is_recorded`, and `live_pages_beside_a_tape_add_nothing_to_the_floods_that_they_confirmed_alone`.

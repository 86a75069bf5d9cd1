# A carpet that narrowed to a host left a brief attack with no victim

**Found by** a rehearsal of the upgrade from 0.3.0 in mid-flood, run by a model.

**How it showed.** The converted /24 gave way to its one flooded host. The same verdict began an attack on whole links, which ended half a second later.

**Cause.** A region's last attack waited while its links showed a flood, even if its end would begin another. Meanwhile the calm carpet explained nothing, and neither did the
host, which waited inside it. So after a second the links' flood became an attack, and only that let the carpet end.

**Fix.** A flood that waits inside a carpet explains the links like any other. And an attack is the last only if nothing is left of it.

**What did not work.** Nothing else was tried. Either half alone would hold the carpet open for good, or leave the race.

**Cost.** None known. It was shown in virtual time; the upgrade was not rehearsed again for it.

**Test.** `what_is_left_of_a_carpet_takes_its_place_and_explains_the_links`, in `crates/node/tests/node/links.rs`.

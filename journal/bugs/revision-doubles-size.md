# An `apply` in mid-flood doubled the size for good

**Found by** an independent test of the core, run by a model, which read the fix that added cells' sizes up.

**How it showed** Taking a cell's first router off the roster raised a peak from 4.9 to 9.8 million packets a second. 0.4.0 was right.

**Cause** A cell's part was named by its first router. The old judge and the new one work side by side for 2 s, so their parts were added as two cells.

**Fix** Each part carries a hash of how the region is divided into cells, and only parts of one division are added.

**What did not work** Naming a cell by its name would still count a router twice that moves between two cells. The revision's number would differ for good between a judge that was kept and one that was replaced.

**Cost** Up to five bytes for each cell in a flood's news. A judge is replaced whenever any cell of its region changes its roster.

**Test** `a_cell_from_before_a_revision_is_not_added_to_one_from_after_it`.

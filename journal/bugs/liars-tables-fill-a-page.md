# In a split cell, liars' tables crowded out a flood's

**Found by** trying each bound at twice its size, in virtual time.

**How it showed.** Four liars at one collector showed a dozen floods each on the victim. A real one through three routers at each collector was named only when they stopped.

**Cause.** A claim must fit in a page, and its tables were left out by their shape. The liars' samples also made their collector refresh from its short windows, while the other had room only for a long one. Judges add up only the same window.

**Fix.** Routers take turns with the tables. A collector that needs the judges' sum weighs all windows.

**What did not work.** The turns alone: the flood's table then came, but for the wrong window.

**Cost.** More work for a collector with part of a heavy flood. If one table for each liar already fills the page, the flood's can still be left out.

**Test.** `liars_whose_tables_fill_a_page_twice_hide_no_flood_in_a_split_cell`, in `lab/replay/tests/traps/bounds.rs`.

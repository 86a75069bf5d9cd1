# In IPv6, a busy host hid carpets in its /53 or /37

**Found by** the project's own tests.

**How it showed** 120,000 SYNs a second on a /56, /60, /40 or /44 were named in none of 48 scenes with a web service nearby. All 48 are now, within 3.5 s.

**Cause** A block learned where its traffic goes by the first five bits below it. A /48 or /32 has carpets that are 15 bits narrower.

**Fix** Such a block has three grids of areas, each for five of those bits. A carpet is held against the grid in which it has least.

**What did not work** More lengths of block were not built. They would double the work for each sample, and have no baselines after an upgrade. Busy addresses that match a carpet in each of the three grids can still hide it.

**Cost** 1,300 bytes more for each class of such a block, and 70 in some excerpts.

**Test** `nor_does_one_in_ipv6_however_close_it_lies`.

# A restart lost a kept flood whose prefix had gone

**Found by** an independent test, run by a model.

**How it showed** A collector kept a flood, its prefix was removed, and the servers restarted before the delivery. The flood was never recorded.

**Cause** A server had the earlier versions of the configuration only in memory.

**Fix** It keeps them on its disk, with the ledger's date of each replacement, and thins them by the same rule. The oldest go once they would double the tables' size. A server that never had the version, or has lost its disk, still drops the flood.

**What did not work** Trusting the collector's own version was weighed again. It would cover an empty disk, but cannot say whether the prefix changed hands before the flood or after it. An independent test broke my first fix in two ways. It dated versions by the server's own clock, so one fast clock lost the flood. And it kept 32 of any size, so a start with 100,000 routers took 9 s and 1.3 GB.

**Cost** Each change writes one more small file, after it is in force. A start reads up to 32 more versions, or as few as two of a very large configuration.

**Test** `a_kept_flood_outlasts_the_removal_of_its_prefix_and_a_restart_of_the_servers`.

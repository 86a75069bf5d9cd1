# A server that started while DNS was down found no peer

**Found by** a review of the daemons, which stated it as a limit.

**How it showed** With host names in `cluster.toml`, a server or collector that restarted while DNS was down connected to nobody.

**Cause** The last answer for each name was kept only in memory.

**Fix** It is also written to a file whenever it changes, and a start begins with that. As before, it is used only if a lookup fails or takes over 50 ms.

**Cost** One small file. A first start still needs DNS, and so do the controller and the command line.

**Test** `links_try_every_address_of_a_name_and_outlast_a_stall_and_a_restart_while_no_name_can_be_looked_up`, which needs root.

# `watch` read unknown for good after a rotation

**Found by** an independent test of the operator's tools, run by a model.

**How it showed** After a rotation, or once all its servers were replaced, it had to be restarted.

**Cause** It read its files once.

**Fix** While it hears no server with a quorum it reads them each second, by the controller's function, and changes over once the cluster answers by the new ones. Its board and its place in each region stay.

**Cost** None known.

**Test** `takes_up_a_new_file_when_its_token_and_servers_are_replaced_and_misses_nothing`.

# Servers did not link where no large packet passes

**Found by** a test of full links, run by a model, and then stated as a limit.

**How it showed** Behind a queue that dropped packets of over 500 bytes, a server that started never joined.

**Cause** TCP's own handshake passed, and the first full segment did not. Nothing tells the kernel to send smaller ones.

**Fix** A greeting is padded to 1,500 bytes, so it tests the path both ways. If a connection opens and its greeting is not answered, the dialler tries once more with segments of 400 bytes, which binds both ends.

**What did not work** On paper, remembering which links had stalled: an errand's answer flows the other way, so the end that must ask for small segments is not the one that sees the stall. Racing both sizes would let the loser replace the winner at the peer.

**Cost** A second for each connection on such a path. An errand to a frozen server fails after 2 s, where it was 1. A link that is made as its peer wakes can have small segments until it next breaks. A path that drops only jumbo frames is not noticed.

**Test** `servers_link_where_no_large_packet_passes`, which needs root.

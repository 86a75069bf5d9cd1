# Liars hid a flood to scattered ports by claiming every port

**Found by** a reading of the sums that are not trimmed, by a model.

**How it showed** With three liars among 12 routers, 300,000 packets a second of UDP to random ports were not named.

**Cause** That shape is of the ports that come up once, and all routers' samples counted for that.

**Fix** A router's samples beyond four times an honest one's count only for the ports that no other sample has.

**What did not work** Nothing else was tried.

**Cost** Two more passes over the window for that shape.

**Test** `liars_that_claim_every_port_hide_no_flood_to_scattered_ones`.

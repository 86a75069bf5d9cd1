# A router with no room for its busy hosts named no flood that could be a service

**Found by** an independent test of detection, run by a model. 0.4.0 named these floods.

**How it showed** One liar filled the common room. 240 kpps on a quiet host, behind routers with more busy hosts than their share, was never named, and the region read clear in a third of the reads.

**Cause** Any key that such a router picked was taken to have had a normal of unknown size, as at a cold start.

**Fix** A key that loses its room leaves its rate with the routers that made it busy, as in Space-Saving. Each router keeps the greatest of the last five to ten minutes. Busier keys are picked sooner, so no missed normal is far above that, and a new key is weighed against it. Only a router's own samples set its bound, so a liar cannot raise another's. A confirmed flood's samples are left out.

**What did not work** Nothing else was built. The shared counters could hold a rate for each key, but liars can add to those.

**Cost** A flood under three times the busiest key that had no room is still not named, and neither is a ramp that loses its room at each step. Both raise the doubt that withholds calm only while their key is followed. The bound is the greatest of many short measurements, so it is several times too high for thin services.

**Test** `an_overrun_router_names_a_flood_far_above_the_services_that_had_no_room` and `a_liar_that_fills_the_common_room_hides_no_flood_from_routers_beyond_their_share`.

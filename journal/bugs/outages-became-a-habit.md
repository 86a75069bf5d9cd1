# Three outages made a healthy router slow for 30 s

**Found by.** A scene of live faults, played by a model.

**How it showed.** Four routers' exports were lost for 7.5 s, three times. The region read unknown for 30 s after the last, and blamed late records.

**Cause.** That of [routers that were cut off](lost-datagrams-made-a-router-sparse.md). And a habit was held for 30 s whatever came next, so a router
that was busy again stayed outside the quorum even if it was then cut off.

**Fix.** Loss is no habit. A router that has not paused for 190 ms in 3 s has shed the one that it had.

**Cost.** None. The region now reads clear 0.4 s after each return.

**Test.** `crates/flow/tests/all/timing.rs`: `a_router_that_is_prompt_again_has_shed_its_habit`.

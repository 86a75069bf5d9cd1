# Behind flow caches, a flood that changed its shape became two attacks

**Found by.** A model, while it fixed the same for prompt routers.

**How it showed.** UDP of one size turned to varied sizes. With a timeout of 5 s or more, the attack ended, and a second began 7 s later.

**Cause.** An end waits for a rise that is about to be named. That rise was sought in the last 2.4 s, of which no cache has told yet, and the wait was over before the exports came.

**Fix.** Both go by the watermark of the flood's witnesses.

**Cost.** Behind caches too, an end can now wait for up to 9.6 s.

**Test.** `behind_flow_caches_a_flood_that_turns_to_a_slow_shape_is_one_attack_too`, in the rig.

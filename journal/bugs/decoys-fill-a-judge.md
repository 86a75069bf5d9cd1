# Liars' decoys filled a judge, and hid real attacks

**Found by** an independent test of detection, run by a model.

**How it showed.** Ten of 40 routers forged small floods on 17,400 addresses. Floods through the other 30 were not recorded.

**Cause.** A judge held 16,384 words for each sender, whichever router had caused them, and refused the next even if it was a confirmed flood. Words on open attacks counted too. The 16 unconfirmed floods that are listed were simply the largest.

**Fix.** A flood that a collector has confirmed, and a word on an open attack, always have room: liars can cause neither. Any other word is charged to the least burdened router that shows it. Once the common room is full, each router still has an equal share of as much again. Routers take turns on the list of unconfirmed floods.

**What did not work.** Nothing else was tried.

**Cost.** A judge can hold twice as many unconfirmed words for a sender. Confirmed ones that are not recorded yet are bounded only by the sender's budget of pages, since each lapses after 1.5 s.

**Test.** `a_liars_decoys_fill_only_its_own_share_of_a_judge` and `open_attacks_take_no_room_from_a_new_flood`, in `crates/judge/tests/ends.rs`.

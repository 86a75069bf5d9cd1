# A kept flood took the size and vector of the next

**Found by** an independent check of clients' records, run by a model. [The fix for judges' parts](kept-flood-has-one-share.md) had brought it in.

**How it showed** Two of three servers were paused for 11 s. A SYN flood in that time was recorded with the vector of an NTP flood that began 8 s after it, and at twice its size. It took about four tries.

**Cause** A resumed server read its peer's old news after its own judge had told of the new flood. Each word is completed with the other cells' parts, and only parts that were older than it were left out.

**Fix** A word that is 1.5 s older than another on its victim is not completed. Cached flows lag by more, so for them the time of the word counts.

**What did not work** Nothing else was tried.

**Cost** None measured.

**Test** `nor_does_late_news_of_a_kept_flood_take_anything_from_the_next`, in `crates/node/tests/node/sizes.rs`.

# A damaged MRT record lost paths in silence

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A wrong count, peer or length inside a record gave exit 0, and a proposal that lacked routers.

**Cause.** The parser logs such damage and returns the paths before it.

**Fix.** The lengths of each record must add up, and it must give as many paths as it states.

**What did not work.** The parser's own warnings are no test: real tables carry odd attributes from the Internet, and static routes lack required ones. A flipped bit in an address cannot be seen, since MRT has no checksum.

**Cost.** One more pass over each record's lengths. It was not timed.

**Test.** `a_record_whose_paths_do_not_add_up_is_refused`, in `tests/guards.rs`.

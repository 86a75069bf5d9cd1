# A large `apply`, or a large answer, was closed for memory

**Found by** an independent test of access and limits, run by a model.

**How it showed** With 200,000 named prefixes and one controller running, no `apply` got through, not even a revocation.

**Cause** A connection was charged twice all that it had received, though a body passes through a buffer of 64 KiB. Once it alone passed the room's 24 MiB, the next byte of any other client closed it. An answer over 24 MiB had the same fate.

**Fix** The charge for receiving stops at the buffer's size. One connection counts for an eighth of the room at most, so eight readers get an answer of any size at once.

**What did not work** Sparing every connection that still moves was considered. Then a token's holder could keep any amount of memory by reading slowly.

**Cost** Answers can take 24 MiB and eight large ones.

**Test** `a_large_file_is_applied_beside_another_client`, `answers_larger_than_the_room_reach_their_readers`.

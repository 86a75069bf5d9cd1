# A read token could lock a controller out

**Found by** a review of the code, and shown on real processes by an independent tester.

**How it showed.** A reader that sent `Floodwatch-Role: controller` filled every stream. A controller that started then mitigated nothing.

**Cause.** The listener believed the header, whatever the token.

**Fix.** The access check marks each response with the caller's role, and the header counts only if that role may report diversions. A
controller that runs on a reader's token loses the reserve.

**Test.** `crowds_lock_out_neither_probes_nor_a_controller_and_take_bounded_memory`.

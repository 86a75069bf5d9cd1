# A cut-off twin restored a released blackhole

**Found by** an independent tester.

**How it showed** A released blackhole returned at a shared webhook with the next reminder, and a second release did nothing. A dead twin's mined rules outlasted `release --all` likewise.

**Cause** A controller repeated its routes however long it had heard no order. Its twin withdrew only what it had sent itself.

**Fix** No blackhole is repeated without fresh orders, and each release also withdraws what a twin that is down has left. See [the twins' rule](../controllers-that-know-less-than-their-twins.md).

**Test** The first and the last test of `plan/tests/twins.rs`.

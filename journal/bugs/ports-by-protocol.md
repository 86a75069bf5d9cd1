# Zero ports were taken for fragments

**Found by.** An independent test of routers' exports, run by a model.

**How it showed.** With elements 180 to 183 in one template, all TCP read as later fragments, and a busy web server was named.

**Cause.** The UDP and TCP elements shared one field, and the first in the template won. Two zero ports always meant a fragment.

**Fix.** Each has its own field, chosen by the protocol. Zero ports mean a fragment only once the exporter has shown that it fills them in, as for
[flags](missing-tcp-flags.md).

**Cost.** An exporter's first 16 records cannot show a fragment by their ports alone.

**Test.** `crates/flow/tests/all/missing.rs`: `ports_that_are_left_zero_or_given_by_protocol_are_no_fragments`.

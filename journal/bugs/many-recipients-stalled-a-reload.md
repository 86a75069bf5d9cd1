# A reload with 200 mail recipients delayed routes

**Found by** an independent test, run by a model.

**How it showed** By 2 to 7 s on busy cores.

**Cause** Each recipient built the whole `To` header, one address at a time, and the library parses the header again for each. So the cost was cubic.

**Fix** A table builds it once, in one step.

**What did not work** Nothing else was tried.

**Cost** None known.

**Test** `the_recipients_of_a_table_share_its_headers`.

# A few trailing bytes cost a set its records

**Found by.** An independent test of routers' exports, run by a model.

**How it showed.** Sets that end in a few bytes of junk, as nProbe's do, were refused whole.

**Cause.** Four or more such bytes were taken for the sign of another template.

**Fix.** Up to seven bytes are padding, since sets may be aligned to eight.

**Cost.** A missed change of template goes unnoticed a little more often.

**Test.** `crates/flow/tests/all/missing.rs`: `a_few_trailing_bytes_cost_a_set_none_of_its_records`.

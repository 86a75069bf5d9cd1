# A mistyped webhook URL was shown whole

**Found by** an independent test of access and limits, run by a model.

**How it showed** A URL with no scheme put its secret in the log, in `/v1/diversions` and in `/readyz`.

**Cause** The URL library's error quotes its input. So does the parser's, for a string where a list belongs, as in `args`.

**Fix** Neither is quoted now. The line and the key remain.

**What did not work** Nothing else was tried.

**Cost** None.

**Test** `an_error_in_the_rules_does_not_quote_a_secret`.

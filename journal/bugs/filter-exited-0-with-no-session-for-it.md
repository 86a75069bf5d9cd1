# `filter` exited 0 though no router got the rule

**Found by** an independent tester.

**How it showed** One router took diversions and another Flowspec. The second was down.

**Cause** The command was content with any working output.

**Fix** An output must have taken the order's own route or rule. See [the decision](../what-counts-as-protected.md).

**Test** `a_filter_is_taken_only_once_an_output_has_its_rule`.

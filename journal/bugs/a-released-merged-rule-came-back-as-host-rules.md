# A released merged rule came back as host rules

**Found by** an independent tester, in a browser.

**How it showed** With `max_rules = 100` and 110 victims, the release of their merged rule read "It is withdrawn". It returned as 100 host rules, which pushed out another customer's rule.

**Cause** The release only forbade merging into that prefix. Each victim still asked for its own rule.

**Fix** The release of a rule takes its match from the attacks inside its prefix. [The preview](../one-preview.md) names them.

**Test** The last test of `crates/page/tests/previews.test.js`, and `a_released_merged_rule_returns_for_its_attacks_neither_merged_nor_as_their_own`, which replaces a test that asserted the fault.

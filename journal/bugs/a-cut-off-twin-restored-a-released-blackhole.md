# A cut-off twin restored a released blackhole

**Found by** an independent tester.

**How it showed** A released blackhole returned at a shared webhook with the next reminder, and a second release did nothing. A dead twin's mined rules outlasted `release --all` likewise.

**Cause** A controller repeated its routes however long it had heard no order. Its twin withdrew only what it had sent itself.

**Fix** Without fresh orders no blackhole is repeated, and beside a twin no rule, and each release also withdraws what a twin that is down has left. See [the twins' rule](../controllers-that-know-less-than-their-twins.md).

**Test** `a_controller_that_is_cut_off_repeats_no_blackhole_and_beside_a_twin_no_rule_until_it_is_back`, and `each_release_withdraws_what_a_twin_that_is_down_has_left_inside_its_prefix`.

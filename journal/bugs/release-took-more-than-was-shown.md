# A release took more than the operator was shown

**Found by** an independent test, run by a model. An attack that began while the warning was open lost its route unnamed. So did a second region's attack on the same prefix. The release of a /22 withdrew three ordered /24s with no warning. The release of `banana` warned of attacks.

**Cause.** The page asked only once, and left out every attack whose victim was the prefix. It ignored the preview's `withdrawn` and a hub's `missed`, and took a refusal for no answer. The command had the same faults but the last.

**Fix.** Both list every loss but the named route and its one attack. After a yes they read the preview again, and ask about whatever is new. That alone left a gap of one round trip, or of seconds if a server failed. So the order carries the preview's `up_to`, and is about no later attack.

**Test.** `a_release_is_not_about_an_attack_that_was_recorded_after_its_preview`, `crates/page/tests/releases.test.js`, and the tests in `crates/client/src/cli/losses.rs`.

**Cost.** While attacks keep beginning inside the prefix, the question keeps coming. A narrower prefix or `--yes` ends that.

# A row's Confirm approved every proposal

**Found by** an independent tester, in a browser.

**How it showed** Confirm beside a proposed diversion also announced the proposed blackhole. Its notice read as a success under a pause, and as "It is proposed" when only a later proposal waited.

**Cause** The dialog sent all of the attack's proposals. The notice looked at all its waiting rows but the refused ones. The command did not look at the approved routes either.

**Fix** The button sends its own row. The notice and the command's exit code go by what the order `approves`. *Take that back* is a confirmation that approves nothing.

**Test** `crates/page/tests/previews.test.js`, and `a_confirmation_is_taken_only_once_an_output_has_what_it_approves`.

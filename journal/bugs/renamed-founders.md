# Servers that were renamed before the first start could not found a ledger

**Found by** an independent test of the operator's tools, run by a model. Its script was lost, so the test below was written from its report.

**How it showed.** After all three were renamed, no member's file had a founding token.

**Cause.** Only a first `init` wrote the token, into files of the old names.

**Fix.** If an update would leave no member with a token, the unspent one of a dropped server goes to the new members. One that `apply` or a server has spent is not passed on.

**Cost.** In the folder of a running cluster where `apply` has never been run, new servers that replace all the old at once can found a second ledger. So could machines rebuilt from that folder before.

**Test.** `servers_that_are_renamed_take_over_the_founding_token_unless_it_is_spent` in `tests/setup.rs`.

# A backup was refused if its last revision had dropped a member

**Found by** an independent test of the runbooks, run by a model.

**How it showed.** A member was replaced, a backup taken, and every disk lost. `ledger restore` refused the right `cluster.toml`, and told the operator to renumber it.

**Cause.** A revision's hash also covers the addresses of the members that it drops. Neither the file nor the backup has those.

**Fix.** If the history has a voter that the file does not list, a file with the revision's number and members is taken, and recorded again under that number. Otherwise the hash must still match.

**What did not work.** Nothing else was tried.

**Cost.** In that case, another file with the same number and members would be taken too. The addresses cannot be guessed, so nothing more can be checked.

**Test.** `a_backup_is_restored_though_its_last_revision_dropped_a_member` in `tests/runbooks/loss.rs`.

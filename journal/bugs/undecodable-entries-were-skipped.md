# Entries that could not be decoded were skipped

- **Found by** an independent review, run by a model.
- **It showed** as a disk that `ledger show` called sound, and on which a server panicked. A recovery, a backup, the index, a resumed stream and the list of changes each left such an entry out in silence. An outbox took it for a torn end.
- **Cause.** Each caller chose for itself, mostly by `.ok()` or `flat_map`.
- **Fix.** One rule: bytes with a right checksum that cannot be decoded stop whoever needs them, with the slot's number. `store/src/contents.rs` does the store's decoding. An upgrade checks before it relabels the folder, so the old release still opens a refused one.
  A server that cannot read its kept floods logs an error and starts. Refusing was the other option, but the file's sequel has no checksum of its own, so mere damage could then keep a member down.
- **Tests.** `a_folder_of_the_trial_of_runs_is_refused_by_name_and_keeps_its_label`, `a_whole_frame_of_another_layout_is_no_torn_end`.
- **Cost.** `ledger show`, `recover` and `restore` decode the whole history. That was not timed.

# The ledgers and hub files of 0.6.0 did not open

- **Found by** an independent review and an independent test, each run by a model.
- **It showed** as a panic of every server at its start, after any `apply` under 0.6.0. Hubs refused their files with "missing field `revision`".
- **Cause.** `ConfigVersion` had gained `touched` in the middle of `Entry::Configured`, under the same tag and format number. Postcard stores no names. No fixture held such an entry.
- **Fix.** The old layout keeps its tag as `ConfiguredFormat5`, and the new one is appended. The hub's two keys are optional. The store's format is 6, the peers' protocol 5, and a server's kept file 6.
  The tags that only 0.6.0's trial of runs wrote are retired, since its folds have another layout that might decode by chance.
- **Tests.** `release_0_6.rs` in the store's tests, on folders and a backup that the released binary wrote. `the_hubs_file_that_0_6_issued_is_read`.
- **Cost.** The first start decodes its checkpoint twice. A hub with an old file keeps to that file's servers, which may be proxies, until the file is issued again.

# A mapped prefix and an absurd sampling rate were taken

**Found by** an independent test, run by a model.

**How it showed.** A dry run took `::ffff:198.51.100.0/120`, and a `sampling_rate` of 4,000,000,000.

**Cause.** Each was only parsed.

**Fix.** Both are refused in CSV files and in the API's edits. Stored revisions are not checked, so they still open.

**What did not work.** Nothing else was tried.

**Cost.** A file with such a row must be corrected.

**Test.** The tests of refused rows in `crates/setup/src/prefixes.rs` and `roster.rs`.

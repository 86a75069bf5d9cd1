# Commands dropped the comments of `cluster.toml`

**Found by** an independent test of the operator's tools, run by a model.

**How it showed** After `token add` or `init --update --max-liars 1`, the comments were gone.

**Cause** A file that changed in more than its number was written anew from its contents.

**Fix** Each comment is carried over to its key or table in the new text. Tables of a list are matched by their id, vantage, name or prefixes.

**What did not work** Nothing else was tried.

**Cost** One more library, `toml_edit`. A file with comments is parsed twice more. A comment goes with a key that is removed, or that has its default and is not written.

**Test** `a_command_that_changes_the_cluster_file_keeps_its_comments`, and the test in `crates/setup/src/comments.rs`.

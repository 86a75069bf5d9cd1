# A long export locked the deployment's folder

**Found by** an independent test, run by a model.

**How it showed** After an export of over a million prefixes, the folder could make no revision, and so revoke no token.

**Cause** The folder still kept to the 64 MiB that a server takes as text, though `apply` sends the list as tables.

**Fix** The folder checks the servers' real bounds. A file may have 256 MiB, which holds 2,000,000 prefixes whose tables fill a version.

**What did not work** Lowering the API's limit was weighed. A list of 0.6.0 may already be longer.

**Cost** A file of up to 256 MiB is read before it is refused.

**Test** `a_revision_is_written_unless_apply_would_refuse_it`.

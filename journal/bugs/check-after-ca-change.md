# `check` refused a valid certificate after a change of authority

**Found by** an independent test of the operator's tools, run by a model.

**How it showed** It exited 2 for a certificate with which the server ran.

**Cause** It took the authorities from the server's `cluster.toml`, which `apply` never updates.

**Fix** It reads the revision in force from the data folder, with no lock.

**What did not work** Nothing else was tried.

**Cost** The setup commands now depend on the store.

**Test** `a_spoilt_renewal_holds_up_no_revision_and_check_knows_the_authority_in_force`.

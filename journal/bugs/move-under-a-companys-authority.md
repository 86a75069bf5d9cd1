# Under a company's CA, a member could not move to another host

**Found by** an independent test of the operator's tools, run by a model.

**How it showed** The runbook for replacing a dead member at a new address never finished. `apply` waited for its vote, and its peers refused its certificate.

**Cause** A circle, made by [an earlier fix](moved-member-without-vote.md). A move is recorded only once the member votes, and a certificate had to name the host in the revision in force.

**Fix** A server that is handed a revision by `apply` also takes the hosts to which that moves servers, until another is handed to it or put in force.

**What did not work** On paper, believing the address in the member's own greeting: any host of the company could then vote under a member's name. So with no quorum, when nothing can be applied, the others need the new `cluster.toml` and a restart.

**What is left** A member that was down while all its peers were replaced refuses their certificates, until it is given the current `cluster.toml`. Such a certificate says only that a host is the company's, and nobody whom that member trusts is left to say which hosts are servers. A greeting's fingerprints prove nothing here, since any holder of a certificate is sent them. A `known_bug` test in `tests/runbooks/rotation.rs` shows it.

**Cost** A mistyped host in a refused `apply` is trusted until the next one, or a restart.

**Test** `under_a_companys_authority_a_dead_member_is_replaced_on_another_host`.

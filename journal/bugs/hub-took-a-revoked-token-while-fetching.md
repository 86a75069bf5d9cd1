# A hub took a revoked token until it had fetched the whole revision

**Found by** reading the fix for [the full disk](full-hub-took-a-revoked-token.md).

**How it showed** While the configuration was held up on its way from a zone, the revoked token could still have another zone's cell relearn.

**Cause** The tokens came only with the whole version, which can take two minutes with a long prefix list.

**Fix** A hub reads each zone's head twice a second, and says whose tokens it has. The answer brings any newer ones.

**What did not work** Refusing all callers until the fetch ends was weighed, and not built: a zone that is lost just then would close the hubs.

**Cost** The tokens cross the link once more for each version.

**Test** `a_revocation_does_not_wait_for_the_rest_of_its_revision`.

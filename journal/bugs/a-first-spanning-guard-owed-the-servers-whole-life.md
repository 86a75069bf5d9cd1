# The first guard that spans cells owed all the time since the server's start

**Found by** a test of new guards, once it was merged with the debts of missed time.

**How it showed** An attack ended 6 s after its flood, and not 2 s. Its end waited for a replay of the 40 s before the guard was listed.

**Cause** A server's first owners owe the time since its judge started, in which senders may have been relaying. A judge with only whole cells has nothing to own, but its time counted too.

**Fix** That time starts again with a revision, if the revision before gave the judge nothing to own.

**Test** `with_no_baselines_to_be_had_its_prefix_starts_cold`.

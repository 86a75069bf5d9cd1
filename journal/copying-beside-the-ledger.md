# When a member may go, given what lies beside the ledger

## The problem

Customers' traffic, profiles and unconfirmed floods are too large or too private for the ledger. In 0.8.0 a change of members or three
new disks [lost them all](bugs/new-members-lost-traffic-and-profiles.md), while every signal in the runbooks said that it was safe to go on.

## Options

Only the last was built. The others were rejected by argument.

- **Demand equal contents,** as for the ledger's history. Members prune profiles differently, and a liar's floods never end, so it may
  never hold.
- **One flag in each heartbeat,** cleared by a change of members. A member that is a few slots behind still shows its flag from before
  the change.
- **Ask that of the voters who stay after each step.** Those include old members that are about to leave. One that is no longer listed
  copies nothing, so three members could never become one. One that has only lost its vote keeps no traffic, and would say yes at once.
- **A slot number in each heartbeat.** It is the head at which the server's last finished passes began. A member is removed once a
  majority of the *wanted* members show a number at or after the change. Passes go on at leisure, so a voter that has restarted, and dates
  the change too late, is satisfied one round later.

## What a pass is

A pass with one peer brings all that the peer held when the pass began. It ends even while the peer keeps adding: profiles at the peer's
count of changes at the start, and floods after as many rows as there is room for. A pass is owed with each member that is heard, and those
must be a majority of the voters.

That alone [lost data](bugs/a-short-silence-let-the-only-holder-go.md), because new members vote before they have copied. So a server does
without an unheard voter only after passes with most of the *holders*, the members from before the change, or after the minute that makes a
member count as dead. A server that did not see the old members, because it is new or has restarted, takes the leavers for the holders.
Three other cures were rejected by argument:

- **No vote before the copy.** Every majority would then include a holder. But if the old members died during the copy, the ledger would
  stop for good.
- **Always wait a minute for an unheard leaver.** That slows the most common change, which is to replace one dead member of three.
- **A flag in each heartbeat that says "I hold the stores".** An old member that has just restarted could not raise it until it had passed.

If a member falls silent or leaves while its pass is owed, all passes begin again. Otherwise a slow new member could count its early
passes with other new members, which were empty then. A repeated pass copies nothing twice.

Only owed passes are hurried, at 5 MB a second at most, and with a rest as long as each errand. The others keep the old pace, so a liar's
floods take no more of a link than before. Hurried files are synced one by one, in batches. `syncfs` would be one call, but it waits for
everything else on a shared disk.

## Costs

- `apply` now waits for the copy: at least 20 minutes for a full 5.8 GB.
- `disk_slots_missing` is 1 for a moment after each start, and when a member is first heard.
- A dead member can hold up a change, or a new member's `disk_slots_missing`, for a minute. It does so when the new members are a majority
  and at least half of the leavers are dead.
- A departing member that is heard but whose disk hangs holds up its own removal until it is stopped. So do most of the new members, if their disks are nearly full.
- At leisure there is one errand every 2 s for all three stores, where there were up to three.

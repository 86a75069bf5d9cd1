# Changing the members with no stop

The code is `crates/server/src/{revisions.rs,api/apply.rs,peers}`.

**Problem.** In 0.3.0 the members came from each server's file, and changed by an offline command. Outside trials lost a verdict that way with every disk intact: 3 to 2 to 1 with no
start between left only the server that had missed it. Replacing a member cost two outages.

Now `apply` has a majority hold the file, and logs its hash. The log then changes one member a slot, and adds only a server that has caught up.

| question | chosen | instead of | why |
|---|---|---|---|
| Who says which members are wanted? | The log's entry | Each server's topology | My first plan. A new server starts on the new file and a lagging one on the old, and they would vote each other in and out. |
| Who takes the steps? | Every voter, from the entry | The server that took the request | It may die half-way. This way `apply` can be repeated, or not. |
| How does a dropped member stay in reach? | The revision carries its address | Each server remembers the last revision | From five to three it still votes for two slots. A member that is wiped just then knows no last revision, and would wait for ever. |
| A member at a new address, while the log has no quorum | A greeting with a newer revision gives its sender's address | Only logged addresses | With one dead and one restarted, the move cannot commit without the member that moved. |
| A new server does not answer | Refuse, and change nothing | Log it, and add the server when it comes | The usual cause is a wrong address, and exit 0 must mean that it votes. |
| How does a file travel? | On a connection of its own | In the links' queue | A list of 200,000 prefixes is 4.5 MB, and votes would wait behind it. |

These were argued, not built both ways. Greetings no longer compare members, since no file decides them.

## What the first test found

Growing from three to five passed, and then two members were killed, and the region went blind. Placement had moved two of the cell's three judges to the new servers, while its
vantages still sent to the old. I had guarded only against a cell that keeps no judge, which is how 0.3.0 failed from three servers to nine. One is not enough when five members promise
two failures. `init --update` now keeps every judge, and moves one only when asked. Collectors that follow a revision by themselves would be the real cure.

## Results

On loopback, on a busy 32-core VM. Four runs of 60 random steps on real servers lost and changed no verdict. A step was a restart of one or all, a wipe, a pause, flipped bits, a member replaced under a new
name, or three to five or back, and three in four were under an alarm. The slowest `apply` took 0.4 s. With 200,000 prefixes it took 1.7 s. With one of three members dead for 70 s, an alarm was
recorded 36 ms after another's restart. The random runs were a one-off; `tests/runbooks` has each step by itself.

## The ledger's revision, and no file's

Until 0.5.0 a server ran the higher of its file and the ledger's revision, so that a change could also be made by copying files and restarting. That let a dry run's file reach the collectors,
and let a server that was behind vouch for regions and tokens that were no longer true. Now `apply` is the only way, the log dates each revision, and the members record the first.
[unapplied-revision-spreads](bugs/unapplied-revision-spreads.md) and [status-misses-new-region](bugs/status-misses-new-region.md) have the details.

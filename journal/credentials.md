# Tokens, rotation, units and alerts

The code is `crates/config/src/{tokens,credentials}.rs`, `crates/server/src/{tls,api/access.rs,api/callers.rs}` and `crates/daemon/src/systemd.rs`. The tests are
`tests/runbooks/{access,rotation,alerts}.rs`. The choices here were argued, not built both ways.

**Problem.** In 0.3.0 people, Prometheus and the controller shared one token. The best order found for changing the fleet secret left a region unknown for 21 s, and
a stolen server's file meant a new deployment.

| question | chosen | instead of | why |
|---|---|---|---|
| Where do named tokens live? | Their digests, in `cluster.toml` | Each server's file | A revocation is then one `apply`, and reaches a server that was down. |
| What makes a proxy trusted? | A token of its own | Its source address | Any process on the proxy's host has that address. And the token carries a role. |
| May `reader.toml` report diversions? | Until a controller has its own token | Never, or always | A controller of 0.3.0 has nothing else. |
| How does a new fleet secret travel? | In the servers' files, switched on by a revision | Between the servers | The usual reason to rotate is a stolen server's file, and the thief's certificate is good until the end. |
| How is a peer known under a company's authority? | By its host | By `NAME.floodwatch.invalid` | No company issues that name. Either is taken, so a running cluster can move over. |
| Is a server with no quorum "started"? | No | Yes, once it listens | A rolling restart must stop at the first that does not come back. The price is `--no-block` at the first start. |
| How does a unit fail on a bad file? | Exit 78, under systemd only | No restart after exit 2 | A busy port and a failed sync exit 2 as well, and a restart cures those. |
| How long is the clock waited for? | A minute, once for each boot | For ever; or at each start | A flood may be what cuts off the time servers. |

A rotation has three moments, and one file copy. A server trusts the new authority once it has the file, shows the new certificate to peers once a revision names it, and
shows it to readers only when the old is retired. `apply` needs every server for the first of those revisions: one that missed it could not link to the others to learn of it.

## Wrong first versions

- `rotate finish` dropped the old secret from `secrets.toml`. An operator who had forgotten to apply the first step would have had no way back. It now stays until the next rotation.
- A start checked the server's file against its own `cluster.toml`, which `apply` never updates. A server would have run for months, and failed at its next restart.
- A server that a revision adds is dialled before that revision names its host, so under a company's authority it could never have been added.
- Gauges of a cell stayed for ever on a server that no longer judged it. That could not be seen while judges did not move.
- Routers in maintenance counted as missing, so the alert for lost coverage would have fired on every planned job.

## Alerts

One test causes each rule's failure on real processes, and waits for the rule to fire in Prometheus 2.42, with only `for` and the ranges shortened. The disks are small
tmpfs mounts, and `strace` delays the syncs. My first flipped bit raised nothing in 90 s, which looked like a fault of the scrub. It had hit a dead copy: a start appends the
journal's newest slots again. The test now spoils every copy.

The units pass `systemd-analyze verify`, and the daemons' notices are tested against a socket that stands in for systemd's. They were not run under systemd itself.

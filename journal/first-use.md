# First use, from the docs alone

A model that wrote none of the code installed the Debian package and followed the manual. The hosts were network namespaces on
one busy machine (load 35 to 100), with TLS and tokens: three servers, then four, and 12 to 21 vantages from a CSV roster. Eight were fed by pmacct, and the rest
captured an interface. The traffic was 10,000 real UDP packets a second, and a flood added 20,000. All the vantages saw the same link.
There was no running systemd, so each unit's own command line ran as the user `floodwatch`.

## What worked at the first try

| step | seen |
|---|---|
| The page in Chromium, trusting `ca.pem` | Two streams over TLS. Attack 225 ms after the sender was started. It never left attack when a followed server was killed. |
| ExaBGP as the user `exabgp`, to BIRD | The route with its next hop and community, and its withdrawal after the hold. |
| Adding a vantage or a judging server, rotating and revoking a key | `watch` recorded no change of status. |
| A lost disk, a dead member, other members, every disk lost | The history went on, with no gap. |
| The units | `systemd-analyze verify` is silent. Every system call that `strace` counted in the three daemons is in `@system-service`. |
| `cargo install --locked --git`, then `demo` elsewhere | Ran. |
| Missing, empty and 5 GB files, and folders, at 12 places that take a file; 28 respellings each of a scenario and of rules | No crash and no misreading. Each refusal named its cause. |

## Wrong answers

**A stalled exporter raised a false alarm.** Nobody sent a flood, and the history had one: `volume`, 742 Mbit/s, no target, from
exactly the seven live vantages behind pmacct. Starved of CPU, it had sent too little and then too much. My first three tries to repeat this with
SIGSTOP raised nothing, probably because those vantages had by then learned to mute spikes. With restarted ones, 2 of 4 stalls raised an alarm.
A vantage now remembers how many samples a long gap lacked, and leaves out that many extra ones if they come within 1.2 s. After
that, 0 of 8 stalls did. Putting the backlog where it belongs would be exact, but those slots have been reported. The cost: a flood just after a stall
shows once it has outweighed the backlog, or after 1.2 s.

**Three kinds of blindness read as calm.** The docs listed two of them as caveats.

| fault | now | rejected |
|---|---|---|
| Sampling is off, and counters still come | A datagram with no samples vouches for an idle link only if the ports' counters are too slow to give ten samples a second. This also stops a counter datagram from squeezing the next lump into less time. | Waiting for a poll interval with no sample: with slow polling, that is a minute of false calm. |
| The router drops samples and reports no drops, as sFlow allows | Samples are scaled to the growth of `sample_pool`, by the least shortfall of three half seconds. | Weighting each sample by the pool: an agent that updates it once a second would make spikes. |
| A mirror session is removed, and the link stays up | Under a hundredth of a busy baseline, the vantage abstains, but goes on measuring. | Treating the source as dead: after two hours its baseline would lapse, and a flood would be learned as normal. |

Following every sampler costs nothing measurable: 321 to 333 ns a sample before, 320 to 333 after, in three alternating runs of
`sflow_load 600000 6343 200000` on the busy machine. The first two were tested with made-up datagrams only. The third was seen live: unknown within 2 s of stopping the traffic.

## Losses and leaks

| found | fix |
|---|---|
| On a packaged host, `ledger restore` and `recover` without `--data-dir` made a second ledger under `/etc`, and said "Done". | The unit passes no `--data-dir`. The package links `/etc/floodwatch/data` to the real folder. |
| Run as root, they left a file that the server could not open. | They refuse root in another user's folder. |
| A server aborted when its log was on a full disk: the logger reported the failed write with `eprintln!`. | It drops the line. |
| A typo in a server's file printed the whole line, token or fleet secret included. | Errors give the line's number and key. |
| `check` said to delete the `[[key]]` of a vantage that had left the roster. Using its number again would have revived the revoked key. | `retired = true` keeps the number out of use. |
| The ledger's file followed the umask. New folders above it, and an offline backup's folder, were not synced. | Mode 0600, and synced. The syncs were found by reading, and have no test. |
| A purge left the keys in `/etc/floodwatch`. | It removes them, and keeps the ledger. |

## Rough edges

- Into a closed pipe, three commands aborted and three printed an error. `main` now ends quietly on that error if standard output
  is really closed. Restoring SIGPIPE would be shorter, but a peer that hangs up would then kill a daemon.
- A revoked or firewalled vantage logged `reporting` for ever. It now says that no judge answers.
- The page did not say that a token was wrong, and during a change of token its prompt would have covered a working wall.
- Adding a cell in the documented order gave 2.7 s of unknown, and changing the read token blinded the controller. The manual
  now starts vantages first (tried: no unknown), and switches readers after the first server (tried too).

## Read against the specifications

sFlow version 5 gave the first two kinds of blindness. redb commits with immediate durability by default, and checks every page at
a start; a damaged last commit falls back to the one before, which the ledger treats as an old disk. I found no mismatch in the
event stream or the socket options.

## Left

- The first verdict behind pmacct claimed 246 Mbit/s for a flood of 119, so `bps` was no lower bound there. A backlog may have
  been the cause. It was not isolated. One such flood after the fix, seen by the sFlow vantages alone, stayed below the truth.
- The units' sandbox was never enforced by a running systemd. A server and the controller did run with a read-only root.
- Restoring snapshots of most members at once still cannot be noticed. Nor can a flood in a new vantage's first 3 s.

# What we assumed of other people's software

One reader, who had written none of the code, held it against the specifications and sources of what it relies on, and
reread each caveat in the docs. Every fault in the first table had a test that failed before its fix. The machine was a
32-core AMD EPYC VM with Linux 7.3.

## Faults found and fixed

| what we assumed | what is so | effect, as the test showed it | fix |
|---|---|---|---|
| Exiting on a failed sync is enough. | Linux keeps the unwritten pages, marked clean. The next start checks them in the cache, finds them whole and builds on them. | Later syncs succeeded. After a remount **0 of 1,201 verdicts** were left on that server. | The next start drops the file from the cache. |
| Alertmanager ends an alert when it acknowledges a clear. | `Alert.Merge` keeps the later `endsAt` unless the new one is already past by its own clock. | With its clock 3 s behind, the alert went on firing; its end was a week away. By the source, a few tens of milliseconds are enough. | A confirmed clear is repeated, as alarms are. |
| Drops that a router declares are counted. | They were believed only as far as the pool had grown since the last sample, and what was not believed still excused the shortfall. | With either count updated once a second, **a tenfold flood read as calm**. | Only believed drops excuse a shortfall. |
| Lost datagrams and dropped samples are separate losses. | The next sample declares the lost ones' drops too. | 1.9 times the true rate, which is meant to be a lower bound. | Drops are shared out over the gap in the samples' numbers. |
| Operators sample one direction, as the docs asked. | Nothing enforced it. | Twice the true rate. | A sample is left out if its input port samples for itself. |
| A flow sample is a packet. | Hosts send applications' requests in the same form. | They counted as packets, and vouched for a dead source. | Ignored. |
| Operators turn receive offload off, as the docs asked. | It is on by default. | 500 kB of TCP, at least 345 packets, counted as 74. | `PACKET_VNET_HDR` gives the size of the segments. |
| A cooked packet socket names the protocol with which its data begins. | Since `vlan_get_protocol_dgram` it names the one behind all tags, and leaves the second tag in. | A SYN behind two tags had no protocol and no target. | A raw socket. |
| A note leaves from the address that the report went to. | On 0.0.0.0, which a host name then bound, the routes choose. | Notes came from another address. A stateful firewall would drop them, and `relearn` with them. | `IP_PKTINFO`, on that bind only. |

Purging the package also left its units enabled, as dangling links. That was seen by hand, and fixed.

### Choices, and wrong guesses

- **When to drop the cache.** At every start would also cover a process that is killed between the failed sync and the
  drop. But it makes every start a cold one, which [takes](ledger-store.md) up to twice as long on a fast disk. So it is now
  dropped at those starts that [follow an unfinished sync](second-review.md).
- My first test of it passed without the fix: the sync that failed was the one with which redb grows its file, which
  nothing refers to yet. `strace` showed that. With the fix, this kernel's default ext4 mount then refuses to read the
  lost blocks until a remount. The server does not start meanwhile, which is safe.
- **`IP_PKTINFO`** costs 48 to 61 ns a datagram in a bare `recvmmsg` loop (three runs), about 2.5% of what a server
  spends on one. It was not timed in a server.
- **Segments from the MTU** would need no raw socket, but are wrong for the small packets that floods are made of.
  With real receive offload on a veth pair, 83 frames counted as 2,078 packets, which was exactly the sender's count. A tun
  device, which has no link header, counted 10 of 10.
- My first fix for drops believed them only if the pool moved with every sample. That delayed by 1.5 s a router that updates
  it every 10 ms, which had been right before. Now a pool that moved within a tick is enough.
- **Dropping every sample taken on the way out** would blind a router that samples only there.

## Checked, and found to hold

| what | against | notes |
|---|---|---|
| sFlow: plain and expanded layouts, padding, interface counters, wraps and resets of every counter, several agents | InMon's `sflow.h`, and the specification as quoted in two other implementations. Only its first page was to be had. | `stripped` is rightly ignored. sFlow's lengths hold the checksum and capture's do not, so they differ by 4 bytes, and by 4 more for a VLAN tag. |
| The Rust reader of server-sent events | The source of sse-stream 0.3, and our property tests | It handles a byte-order mark, CR, CRLF and comments. The WHATWG text was not opened. |
| The page's reader | By reading | It takes only LF and one data line, which is all that the server writes. Anything else would read unknown. |
| ExaBGP's answers, the order of withdrawals, reloads and respawns | The source of 4.2.21, and live with BIRD | It says `done` even if no neighbor has the route's family. Now in the docs. |
| Alertmanager's labels and overlapping alerts | `provider/mem`, and 0.25 live | Its default `group_wait` swallows a flood of under 30 s. That is its setting, now in the docs. |
| Prometheus' format and content type | `promtool check metrics` on a live server | No complaint. |
| redb's one-phase commit and its check on opening | The source of 5.0.1 | A damaged last commit gives an older disk, which every start allows for. |
| Atomic files | By reading | Sync, rename, sync the folder. |
| The port's sorting program, ICMP errors, `TCP_USER_TIMEOUT`, mapped IPv4 addresses at the vantage | By reading, and the existing tests | No UDP socket for reports is connected or has `IP_RECVERR`, so ICMP errors reach none. |

## The units under a live systemd

The package was installed in a fresh Debian 12 under `systemd-nspawn` (systemd 252), by the steps of `docs/deployment.md`:
one server with TLS, four sFlow vantages, one capturing vantage, and a controller with a command and Debian's ExaBGP unit.
All ran as `floodwatch` under the system call filter; `systemd-analyze security` gives 1.5, and 1.9 for capture.

A flood raised an alarm, and BIRD got the route. 2 to 5 s after each of these, both were in place: SIGKILL of the
server, the controller, one vantage, all vantages and the relay; a restart and a reload of ExaBGP. The route went after
the hold. Installing a new build restarted nothing. After a reboot the units retried until their addresses existed, and then
flagged a flood that was under way, from their saved baselines.

## Left at first, and fixed later

None of these showed a wrong verdict. Each has a test that failed before its fix. Three more were fixed in the
[second review](second-review.md).

| fault | fix |
|---|---|
| A seventh tab of the page did not load. | [Tabs share their streams](page-leases.md#many-tabs). |
| A host name bound only IPv4, so servers with IPv6 names never formed a cluster. | A name binds `[::]` for both families, whatever `bindv6only` says. |
| A host with only IPv6 chose the IPv4 address of a name that has both. | An address with a route comes first. |
| On `[::]`, the routes chose the address that notes left from. | `IPV6_PKTINFO`, which serves IPv4 there too. |
| Each kill in a save or a backup left a draft for good. | A draft is locked while in use. A process's first write in a folder removes those that are not. |
| A new state folder was not synced into the one above. | One function makes folders and syncs them, for the controller, the server and `init`. |

- **Looking up the server's own name** to choose a family would make its start depend on DNS, and Debian maps a host's own
  name to 127.0.1.1 whatever others see. IPv4 still comes first for those who dial, since an older server listens on nothing else.
- **`[::]`** cost 14 to 72 ns a datagram more than 0.0.0.0, of about 680, in a bare `recvmmsg` loop (three runs). It was not
  timed in a server.
- **`O_TMPFILE`** leaves no draft, but NFS lacks it, and backups go there. One fixed name for each file's draft would not
  clear away Monday's backup on Tuesday. Drafts that 0.2.0 left, named `.tmp` and six characters, cannot be told from other
  programs' files, and stay.

## Known, and left

- sFlow headers of PPP or SONET count for their size only. etherparse does not read them, and there was no such exporter to
  test against. The limit is in the docs.
- `net.core.rmem_max` stays a step for the operator. Too little drops only telemetry.

Plumbing is meant to be one library call. The vantage's attempt to force its buffer past that limit is gone. These were each
looked at again, and removing any would cost users something:

| where | what | why it stays |
|---|---|---|
| `server/src/ingest/sockets.rs` | Goes on without its sorting program if the kernel refuses it | Envoy's issue 36005 reports such a refusal. A server that runs slower is better than none. |
| `config/src/address.rs` | Binds 0.0.0.0 for a name if there is no IPv6 socket | A host booted with `ipv6.disable=1` must still start. Seen with a preloaded library that refused the family. |
| `drill/src/wire.rs` | Turns segmentation offload off if a send fails | A device without checksum offload refuses it, and only a send shows that. From the kernel's rule; not met here. |
| `ledger/src/store/mod.rs` | Retries its lock | A killed server holds it a moment more, so a prompt restart would fail. See [the store](ledger-store.md). |
| `ledger/src/store/mod.rs` | Ignores folders above that it cannot sync | It syncs them all, since systemd or an operator may have just made them, and some are closed to it. |
| `page/assets/cluster.js` | Parses events by hand | `EventSource` cannot send a token, and the page has no build step. |
| `page/assets/share.js` | Reads its own stream if the browser gives it no locks | A proxy may serve the page over plain HTTP. |

## Not checked

A hardware router's sFlow. Offload in a card's own hardware. A frame whose merging the kernel
cannot describe, which is counted as one packet. A small `rmem_max`, since that setting is the whole machine's. Any file
system but ext4, and any kernel but this one. ExaBGP 5. Three servers under systemd. The sockets between servers, which
were being changed at the time.

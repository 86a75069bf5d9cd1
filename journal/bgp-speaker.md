# A BGP speaker of our own

## The problem

The controller sent differences to ExaBGP, which it could neither list nor reset. So it had to remember all that it might ever have sent.
An independent test, run by a model, restarted it 25 times on an old state folder, and it announced 365 long-released routes again. On an empty folder it left 64
routes that nothing ever withdrew.

BGP has the cure built in. A new session carries the whole table and then End-of-RIB, and the peer drops all else (RFC 4724). A speaker that owns its sessions needs no memory of the past.

## Libraries

| option | finding |
|---|---|
| `rustbgpd-wire` 0.27 and `rustbgpd-fsm` 0.14 | Chosen. No I/O, and Flowspec for both families. They break their interface about weekly, so they are pinned, and only `crates/bgp/src/wire` names them |
| NetGauze 0.13, routecore 0.7 | A review by a model found no way to build Flowspec NLRI in either. Not tried |

**The library's OPEN cannot be used as it is.** It clears the Forwarding State bit of graceful restart. With that bit clear, BIRD kept the routes through a crash and then dropped them the moment the speaker
came back, before the controller had spoken. The library also offers enhanced route refresh,
extended messages, extended next hops and RFC 8538, none of which this speaker implements, so those are taken out.

## Decisions

**A session replays the controller's changes in order.** The usual design keeps a set of dirty prefixes and a copy of what was sent. Working through it on paper showed that it can pass the peer's
prefix limit: of "withdraw C, announce D, withdraw B, announce C", merging cancels the first step, so D arrives while the table is full. Sending all withdrawals first cures that, but uncovers a victim
whose route is being replaced by a wider one. A plain queue has neither fault, and needs no copy. It is bounded by ending a session that is 100,000 changes behind. The merging design was not built.

**A starting speaker connects only once it has a table.** I first had it connect at once and send nothing, so that the peer's restart timer would not run out. An independent review, run by a model, measured what that cost on BIRD and FRR.
RFC 4724 has a peer drop stale routes at a second loss of the session, so two restarts 5 s apart dropped every route. And the stopped timer was a fault too: with no table and no controller, a stale blackhole was still there
after 20 s, with a restart time of 6 s. Now the peer's restart timer ends such routes.

**The socket is bound again if its file goes.** An independent test, run by a model, emptied the state folder under a running speaker, and the controller never reached it again.

**Graceful restart does not cover an expired hold timer.** RFC 8538 would, but the removal of a peer would then need a Hard Reset. That is not built.

**A stop sends no NOTIFICATION, and the removal of a peer does.** So an upgrade withdraws nothing, and a removed peer is emptied at once. New settings reconnect silently, unless the local address has changed:
the peer then sees another neighbor, whose End-of-RIB would not replace the old routes.

**The table is saved behind, once a second.** No route waits for a disk. The file only matters if the controller is away too, and is treated as possibly old in any case.

**It only dials.** It needs no privileged port and no handling of colliding connections, and no stranger can connect to it. The peer's UPDATEs are framed and dropped unparsed.

## Figures

10,000 entries in each of the four families, as one snapshot, from the controller's socket until BIRD 2.0.12 counts them. That includes writing and reading the JSON. The build was the optimized test build, with the test, the speaker and BIRD on two
cores of a busy machine. BIRD was asked every 20 ms.

| | announce, ms | withdraw, ms |
|---|---|---|
| one route in each UPDATE | 352, 341, 325 | 82, 72, 67 |
| up to 128 like routes in each | 305, 268, 243 | 94, 68, 83 |

I expected packing to matter more. On loopback it gains about a fifth, and nothing for withdrawals. It stays because it sends a router's control plane far fewer messages; no hardware router has been tried.

40 million damaged streams of OPEN, KEEPALIVE, UPDATE, ROUTE-REFRESH and NOTIFICATION caused no panic (`PROPTEST_CASES=1000000 cargo test -p floodwatch-bgp`). That is random damage, not coverage-guided fuzzing.

BIRD 2.0.12, GoBGP 3.10 and FRR 8.4 each read every family, component and action, over iBGP and eBGP.

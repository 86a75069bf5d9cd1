# A change that lay at a stalled server undid a later request

**Found by** reading: [earlier fixes](abandoned-requests-ran-late.md) left it as a known issue.

**How it showed** Behind a proxy, a removal lay at a paused server, and its client added the row again elsewhere. The server resumed, and removed it.

**Cause** There were two. A request that changes nothing leaves no trace, so the row seemed untouched. And the kernel dates only a connection's latest bytes: the first read made room for the rest of a large body, which then looked new. That showed in 3 of 3 tries with Ethernet's segments, and in none with loopback's, which my first test used.

**Fix** A server refuses any change of the configuration that it has left unread for half a second, as hubs do. It asks the kernel for the date before its first read. That also covers a request that waited for the TLS handshake.

**What did not work** The first fix looked only as the head was read. An independent test stalled a server after `100 Continue`: that request passed, and the next was refused in its place. A server now looks again after the body.

**Cost** Two more system calls for each request, which were not timed. A client that has waited out a stall gets 503, and must retry. So must one whose stamp is over 5 s old.

**Test** `a_removal_that_lay_at_a_stalled_server_undoes_no_later_request_that_changed_nothing` and `a_body_that_lay_at_a_stalled_server_after_its_head_was_read_is_refused_too`.

## What was weighed for the rest

None of these was built. The first three are for a request with no stamp that is held up before the server's machine.

| option | why not |
|---|---|
| 428 for a request with no stamp | It breaks every program that follows 0.6.0's manual. |
| 307 to a stamped URL, for rows that were lately written | `curl --fail` without `-L` exits 0 on that. A script that adds a row and removes it would lose the removal in silence, with no fault at all. |
| 503 for the first try on such a row, and success for the same body again | A proxy that retries passes it, as do two abandoned tries. Every second change of a row would fail once. |
| A version for a request that changes nothing, which counts as touching every row | A provisioner that repeats its rows would refuse every slow change. Naming the rows needs a new format. |
| Comparing a version's date in the log with the request's arrival, for a client that gives up within half a second | The kernel's date and the servers' clocks need a tick of slack, so it only narrows the time. It misses a removal and its rollback that the server skips together. Behind hubs, two changes that cross would refuse each other, and leave the zones different. |

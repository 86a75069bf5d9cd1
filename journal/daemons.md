# A log, a name lookup and a crowd

Three faults of 0.3.0 had one shape: something outside the process could make it wait, or grow, without limit.

## The log

A standard error that nobody read froze a server's main loop, and `/metrics` went on saying ready and clear. One hopping flood
wrote 19 MB in four minutes.

A queue and a thread stop the freeze. `tracing-appender` has those, but bounds no rate. One allowance for the whole log would let
the noisiest line crowd out the one that matters, so each statement has its own: 256 lines, then one a second. The last error and
a panic's message go through the same queue, with a second's patience, or a process that should exit would hang instead.
`/metrics` now asks the main loop first, and reads unknown if it gets no answer.

A panic now ends the process in every build. In a debug build, a collector had lived on with its one reading thread dead.

## Names

With DNS down, a stall of 2 s kept servers apart for good. With the first name server dead, a lookup took 5 s and the reader gave
up after 2 s, every time.

| option | against it |
|---|---|
| a resolver library that races name servers | It bypasses the system's own sources of names, and forgets an answer when its time is up. Not built. |
| longer timeouts | Every reconnection would wait 5 s, and DNS that is down is not helped. Not built. |
| **the system's resolver on a thread of its own, and the last answer kept** | Chosen. Only the first lookup is slow. Servers and collectors [keep the answers on disk](bugs/start-without-dns.md). |

The HTTP library tries a name's addresses one after another, so one that drops packets hid the rest. Racing them first costs one
spare connection. A webhook behind a dead first address, and a controller behind a dead first name server, were each told of a
flood about 0.1 s after it began.

## Connections

A failover that filled the 4,096 connections locked out probes and the controller, because the newcomer was the one refused. A
second port for probes would not help the controller, and is one more thing to open in a firewall.

Now only an event stream holds its place, streams cannot take all places, and the connection that has stood still longest makes
room. Memory is shared the same way: requests as they arrive, and answers not yet taken, count against 24 MB. That keeps the
documented 64 KiB for a request's head, which a smaller buffer for each connection would not.

| 4,000 requests that stop after 60 kB | peak memory, idle and then loaded |
|---|---|
| 0.3.0 | 11 and 304 MB |
| now | 22 and 38 MB |

Slow replays were not measured.

## Under a real systemd

The package was installed in a Debian 12 guest under QEMU, and docs/deployment.md followed there, with one server, a collector, two lone vantages, the controller
and ExaBGP as units. A flood was named and diverted. Reloads, restarts, the watchdog, exit 78, a reboot and a purge did as the manual says, and
`systemd-analyze security` gave 1.5 (1.9 with capture). Reading the units for it showed that the controller was sent its reload twice.

# Leases in a browser

## Problem

A wall display that keeps showing "clear" after its servers have gone is the worst failure that the page can have.
The API gives `valid_until_ms` in true Unix time, but a browser has no trustworthy clock. `Date.now()` may be hours
off. `performance.now()` may stand still while the machine is suspended. And a tab that wakes reads a backlog of
events that all seem to have just arrived.

## Options

The first three were rejected by reasoning, not built. Each has a test that it would fail.

| option | fails when |
|---|---|
| compare `valid_until_ms` with `Date.now()` | the clock is behind (stale clear for that long) or ahead (always unknown) |
| expire a fixed time after arrival | the backlog after a sleep reads as fresh |
| the smallest `arrival - now_ms` ever seen, as the clocks' offset | the first event was itself late, or either clock steps |
| **bound the offset by a request** | chosen |

A server writes `now_ms` after the request began, so `asked - now_ms` is a lower bound on the offset. An event was
then written no earlier than `now_ms + offset`, and its lease is counted from there, for 1 s at most. The bound is
renewed every 2 s. Every error ends a lease early. The price is that a lease looks shorter by the time that a read
takes, so a browser more than about half a second from both servers flickers to unknown.

The page's own clock is the monotonic one plus every forward jump of the wall clock, which catches a suspend.

## Many tabs

Each tab held a stream from two servers, and Chromium allows six connections to one. A seventh tab never loaded. Only the last
option was built.

| option | against it |
|---|---|
| HTTP/2 | Browsers use it only with TLS, so not for the demo or a tunnel. The server's limits on a client are all by connection. |
| hidden tabs let go | A hidden tab's title is its alarm. Seven windows on a wall are all visible. |
| a shared worker | It is not told when a tab dies, nor the tabs when it does. Its script must load from a server that may be down. |
| **a Web Lock for each stream, and a `BroadcastChannel`** | Chosen. The browser frees a closed tab's lock. Plain HTTP off loopback gets no locks, and works as before. |

Only events are shared. Each tab keeps its own token, bound on the clocks' offset, watchdog and highest `seq`, so an event that
another tab held up is just one more that waited in a buffer. A tab that joins a stream steals its lock. So a holder that hangs
is to the others a silent server: they leave it after 1.5 s, and take the stream with them.

Twenty tabs ran against three servers and twelve sFlow vantages, once on plain loopback and once with TLS, tokens and host names
that had only IPv6 addresses. No tab changed while the others opened, while six holders closed in turn, or when the page's own
server was killed. The 14 that were left all showed a flood within 151 ms of its start, and unknown within 715 ms of the last
servers' stop.

My first version passed on each event by itself. A draw could then fall between a verdict and its status, and show unknown for a
frame: 3 times in 140 changes. Events that arrive together are now passed on together, and it was 0 in 280.

## Other choices

- `fetch` and ten lines of parsing, in place of `EventSource`, which cannot send a token. A token in the URL would
  end up in proxies' logs.
- Two SVG polylines in place of uPlot. Vendoring a chart library costs more than the 50 lines that it would replace.
- No cursor. The page needs the newest state, and pages the history on demand.

## A mistake

The page draws every 40 ms, so the first version could show a lease for 1.04 s. Leases now end one draw early.

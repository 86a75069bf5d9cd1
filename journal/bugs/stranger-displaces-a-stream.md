# Strangers closed a stream, or a slow request

**Found by** an independent test of access and limits, run by a model.

**How it showed** 220 connections with no token, each with a head of 60 KB, closed a reader's stream that had a cookie of 3 KB.

**Cause** All connections shared one budget of memory, and the one that had stood still longest was closed, whoever it was.

**Fix** Connections that have shown no token have a budget apart, and make room among themselves. At the limit of connections a stranger goes first too, while there are over 128.

**What did not work** Sparing streams alone would leave a slow `apply` to strangers, and let a token's streams hold 512 MB. Always closing a stranger first would let newcomers displace each other before their first request, so 128 are spared.

**Cost** Up to 24 MiB more.

**Test** `strangers_close_neither_a_stream_nor_a_slow_request`.

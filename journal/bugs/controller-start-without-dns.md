# A controller that started while DNS was down found no server

**Found by** a review of [the servers' fix](start-without-dns.md), which stated it as a limit.

**How it showed** With host names in its files, it mitigated nothing until DNS was back.

**Cause** It kept the last answers only in memory.

**Fix** It keeps them in its state folder, as servers do.

**Cost** A first start still needs DNS.

**Test** `it_starts_again_while_no_name_can_be_looked_up`, which needs root.

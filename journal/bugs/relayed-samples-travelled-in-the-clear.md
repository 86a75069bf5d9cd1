# Relayed samples travelled in the clear

**Found by** an independent tester.

**How it showed** With a split cell and `mask_addresses = true`, a capture of a server's report port had the whole address, ports and length of a quiet host's packets. The threat model admitted only to victims and busy hosts.

**Cause** Reports had a tag, and no encryption. Relaying was added later, and put every sample into them.

**Fix** `Header::seal_in_place` encrypts every body with AES-GCM-SIV, so no kind of datagram can leave it out. [The choice and its cost](../encrypting-reports.md).

**Test** `no_body_shows_even_in_datagrams_with_one_header`.

# Encrypting the reports

## The problem

Datagrams between senders and servers had a SipHash tag and no encryption, but for the configuration and sampled headers, which had a second layer of ChaCha20-Poly1305 with a random nonce. So runs named victims in the clear, and a split cell relayed every calm sample's address and ports ([the bug](bugs/relayed-samples-travelled-in-the-clear.md)).

The header has no field that is unique under a key. Three judges answer a page with its own header, a sender counts anew after a restart, and questions have no stamp. With GCM or ChaCha20-Poly1305 one repeated nonce reveals both bodies and lets anyone forge. A random nonce would cost 12 bytes in every datagram, would need a generator in cores that have none, and repeats on a machine that is restored from a snapshot. So only ciphers that survive a repeated nonce were candidates. The other two are here as a floor.

## The options

`experiments/sealing`, on one core of a busy AMD EPYC with AES-NI and VAES. Nanoseconds to seal / open / refuse a forgery, by the body's length. Each is the least of 25 rounds, in the best of three runs. In the worst run RustCrypto's GCM-SIV was up to 55% slower, and AWS-LC's up to 15%. A fourth run, on a busier core, was up to 60% slower for AWS-LC, and kept the order of the two.

| cipher | survives a repeated nonce | 8 bytes: a lone vantage's link report | 54: the drill's junk | 400: a link page | 1,352: a full relayed page |
|---|---|---|---|---|---|
| SipHash-2-4, as before | encrypts nothing | 30 / 32 / 33 | 40 / 44 / 42 | 156 / 165 / 173 | 473 / 490 / 489 |
| **AES-GCM-SIV, AWS-LC** | yes | 117 / 178 / 186 | 161 / 205 / 210 | 221 / 226 / 239 | 479 / 427 / 470 |
| AES-GCM-SIV, RustCrypto | yes | 337 / 331 / 376 | 363 / 365 / 424 | 446 / 563 / 605 | 716 / 738 / 918 |
| AES-SIV, RustCrypto | yes | 519 / 526 / 592 | 875 / 640 / 716 | 1,086 / 1,075 / 1,270 | 2,760 / 2,534 / 2,796 |
| Deoxys-II, RustCrypto | yes | 773 / 777 / 797 | 1,710 / 1,743 / 1,716 | 8,468 / 8,382 / 8,305 | 27,477 / 27,507 / 27,419 |
| AES-GCM, ring | no | 83 / 119 / 119 | 107 / 132 / 133 | 124 / 156 / 163 | 257 / 295 / 312 |
| ChaCha20-Poly1305, ring | no | 220 / 243 / 245 | 234 / 260 / 264 | 356 / 431 / 444 | 779 / 847 / 887 |

The plan was RustCrypto's GCM-SIV, at a guessed one or two microseconds. AWS-LC's is about twice as fast, and on a full page costs no more than SipHash did. RustCrypto's also encrypts a forgery again after refusing it. The price of AWS-LC is a second library of C and assembly beside ring: the experiment's whole build took 48 s. It needs only the C compiler that ring needs.

Leaving link pages with SipHash, since they hold no addresses, would save 150 ns on the smallest. It would keep two mechanisms, and would not bound the cost of junk, whose sender picks the kind.

## What it costs

- **Sizes** are the same. Parts and evidence lose 28 bytes and their second layer.
- **Junk** with a wrong length, magic, sender, generation or cell is still refused before any cryptography. A small lookalike costs about 170 ns more to refuse. The dearest one, of 1,400 bytes, costs what it did.
- **A real server under junk,** at 120,000 to 210,000 lookalikes a second on loopback. Its whole CPU time for each, in three runs of each build in turn, was 2,025, 1,965 and 1,886 ns before, and 2,362, 1,760 and 1,969 ns after, at 102 bytes. At 1,400 bytes it was 2,837, 2,878 and 2,782 ns before, and 3,162, 3,050 and 2,503 ns after. The machine was busy, and the later build may have had other changes too. The drill's million a second was not run.
- **The relay,** by `relay_cost`, three runs of each in turn. Nanoseconds for each sample to send / receive. The first run of the new code was on another, busier core.

| traffic | SipHash | AES-GCM-SIV |
|---|---|---|
| a calm collector | 115 / 84, 169 / 95, 127 / 89 | 178 / 144, 138 / 90, 110 / 80 |
| full datagrams | 62 / 49, 70 / 55, 69 / 55 | 95 / 72, 74 / 55, 62 / 49 |
| a flood beyond the budget | 73 / 87, 80 / 99, 79 / 96 | 96 / 123, 83 / 101, 77 / 91 |
| a calm lone vantage | 423 / 263, 599 / 321, 507 / 312 | 730 / 466, 570 / 358, 508 / 325 |

Three later pairs gave 78 / 61, 59 / 49 and 78 / 60 for full datagrams before, and 86 / 64, 64 / 49 and 96 / 71 after. The machine's noise is larger than the difference. By the first table, a full page costs the same as before at both ends.

## The hardware's AES is used

`perf` shows AWS-LC's assembly (`aes128gcmsiv_dec`, `aes128gcmsiv_enc_msg_x8`, `aesgcmsiv_htable_polyval`), at about 3% of `relay_cost`. The library picks it at run time, so no build flag is needed. With AES-NI and carry-less multiplication masked by `OPENSSL_ia32cap='~0x200000200000000'`, a full page takes 7,400 ns, or 16 times as long, and the smallest 700 ns. No ARM machine was measured.

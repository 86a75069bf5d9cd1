# One IPv6 address kept every server from starting

**Found by** an independent test of the server, run by a model, which read how the journal is scanned.

**How it showed.** After an order for one particular address, and enough writes to go round the journal, every server and every `ledger` command refused the folder as that of a later release.

**Cause.** Frames were found by their mark, and what they held was not escaped. The 16 bytes of an address can spell a whole empty frame. Once a newer write had covered the head of its record, the scan found it, and could not decode it.
A damaged first copy in a small file laid its contents bare in the same way.

**Fix.** The journal's records are escaped, under a new mark, so that they hold no mark of either kind. A small file's two copies are found by their places, with no scan. Records of format 2 are still read, but only where
a record can begin, if they decode, and if they are older than every escaped one. Only the label now says that a format is later.

**What did not work.** The first new mark differed from the old in one bit, so one flip made an escaped record read as a plain one. The test that flips every bit found that.

**Cost.** Format 3. The label is raised at the first start, and 0.4.0 refuses the folder from then on. A record grows by one byte in 256. The time to escape it was not measured.

**Test.** Those in `crates/store/src/frame.rs`, and `a_journal_of_format_2_opens_though_what_it_held_spells_frames` in `crates/store/tests/store/formats.rs`.

# A collector that was paused tripled a flood's peak

**Found by** an independent check on separate machines, run by a model.

**How it showed.** With one of two collectors stopped for 1 to 3 s, peaks read 1.7 to 2.9 times the flood in 7 trials of 10. The other three floods were so large that the sockets overflowed.

**Cause.** A backlog is read lane by lane, so one router's old samples come after another's new ones. A key's log must be in order, and it moved such a sample to its newest time and lengthened its span. A size spreads each sample evenly over its span. So every old sample put a part of itself into the latest window.

**Fix.** A sample remembers how far it was moved, and gets its own time back when it is weighed.

**What did not work.** The first guesses were the making up for lost datagrams, and the kernel's stamps. The trials with no loss were the ones that failed. Inserting in order was dropped on paper, since a backlog makes it quadratic.

**Cost.** A sample takes 28 bytes instead of 24.

**Test.** `lab/replay/tests/traps/pauses.rs`.

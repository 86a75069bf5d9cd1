# With no TCP flags a SYN flood was named as an ACK flood

**Found by** the decoder's author, a model.

**How it showed.** The rule for `ack` lets SYNs through, so the controller announced a rule that matched nothing.

**Cause.** The decoder [guesses ACK](missing-tcp-flags.md), and nothing after it knew that this was a guess.

**Fix.** The sample is marked, and each router's row says whether its export lacks flags. If most of the evidence does, without the loudest, the vector is `tcp`, whose rule matches all TCP. Notes count `tcp` as the kind that `ack` is.

**What did not work.** A class of its own was dropped on paper. After an upgrade it would have no normal, and all such traffic would be new.

**Cost.** A byte in each row. A real ACK flood through such an export is called `tcp` too.

**Test.** `lab/replay/tests/traps/flags.rs`.

# A carpet took the vector of a flood that began just after it

**Found by** an independent check of clients' records, run by a model.

**How it showed** A carpet of NTP stopped, and 0.8 s later a SYN flood began inside it. The carpet's record had both vectors, and the second attack was dated up to 1.5 s late. A flood that was over within those 2 s had no record of its own.

**Cause** Three places joined the two. A sender or judge goes on finding a carpet for 2 s after its last samples, and added whatever it found on its hosts. The node added any flood that began within 2 s. And it added any flood while a judge held the carpet, which each judge does until it has heard calm.

**Fix** Everywhere, a flood is part of a carpet only if the carpet was seen after it began. One that began later with another vector keeps its own date, and gets its own attack when the carpet ends. A carpet that is still held 3 s after its flood takes the vectors all the same, since no other attack can have them while it is open.

**What did not work** The node's rule alone passed its tests, and changed no vector on real processes. Nor did the senders' rule beside it, until the hold was found. At first any flood that began later got its own attack. An independent test, run by a model, showed that to be a carpet's own tail where one cell's exports are later: it is told only once the carpet has faded, and dated by a short window. `nor_is_a_carpets_tail_in_a_cell_whose_exports_are_later_an_attack` guards that.

**Cost** A vector that only a host's own finding shows waits for the next word on the carpet, which is up to 450 ms.

**What is left** A thin carpet is held for up to 15 s, and takes the vector of a flood that lasts into that. Two carpets in one block within 2 s are one attack, with both vectors. And a prefix that was attacked lately is found within a wider carpet, so a flood on it just after that has the wider one's vector too. On paper, dropping the vectors of a shape that stopped before another began: a short window dates every flood late, so thin vectors would be lost beside heavy ones.

**Test** `a_flood_that_begins_after_a_carpet_has_stopped_is_no_part_of_it` and the two after it, in `crates/node/tests/node/covered.rs`, and `a_carpet_that_has_stopped_takes_no_vector_from_a_flood_on_its_host`, in `lab/replay/tests/traps/ends.rs`, with `known_bug_a_narrower_carpet_takes_the_vector_of_one_that_has_just_stopped` and `known_bug_a_carpet_whose_calm_takes_long_gains_the_vector_of_a_later_flood`.

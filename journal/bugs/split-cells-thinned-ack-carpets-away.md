# In a split cell, a carpet of bare ACKs needed 300,000 packets a second

**Found by** the project's own tests.

**How it showed** A third of that was named behind one collector, and never behind two.

**Cause** A block keeps one ACK in 16,384, and takes finer samples when the rule asks for them. A sender does not run the rule.

**Fix** A sender asks the same question of each block that it forwards, and then forwards the finer samples.

**What did not work** Lone vantages still miss such a carpet. Each has under one sample a second for the block.

**Cost** More samples are forwarded of a block whose ACKs nothing explains, within the same budget.

**Test** `a_carpet_of_bare_acks_is_not_thinned_away`.

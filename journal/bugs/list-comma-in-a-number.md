# A comma in a number moved every later column

**Found by** an independent test of access and limits, run by a model.

**How it showed** The guard `3,4` became router 3, with a ceiling of 4 bit/s. `1,250` became routers 1 and 250.

**Cause** Extra fields passed if they were empty, and only groups that begin with 0 were taken for thousands.

**Fix** An extra field is refused where two neighbours could be one number, or one name. `vantages` refuses what reads as thousands, and a rate refuses a leading zero. `cluster.toml` reads as before, so stored files open.

**What did not work** The first rule for names refused any list whose rows all end in a comma. The second refused a stray `;;`, which an existing test caught. It now needs a comma and a space, and rows that differ in length. A row that leaves out its last fields and has `1,250` in two rate columns still cannot be told from two rates.

**Cost** A guard written `101,102` needs a space.

**Test** `names_the_line_and_the_cause_of_a_bad_row`.

# An attack's page confirmed the wrong attack, and released one route of four

**Found by** an independent test of the clients, run by a model.

**How it showed.** A victim was flooded in two regions. The smaller attack's page offered Confirm for the larger one's proposal, and confirmed the smaller. On a carpet that `never` cut into four routes, Release withdrew only the widest.
A Confirm that named only a diversion later blackholed the host, as the flood grew.

**Cause.** The page took every row that overlaps the victim as the attack's own, and took the widest route to hold all the others. The dialog left out that a confirmation lasts.

**Fix.** Confirm needs a proposal for this attack. Release is for the victim or a route around it, whichever is wider. The dialog says that a confirmation also covers what comes later.

**What did not work.** We thought of confirming only the named action. The command has always been documented to hold as the attack grows, and scripts may rely on that.

**Cost.** None.

**Test.** `an attack's page confirms only its own proposal` and `an attack's Release reaches every piece of its route`, in `crates/page/tests/truth.test.js`.

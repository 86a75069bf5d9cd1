# A carpet that outlasted a wider one got further attacks

**Found by** an independent test, run by a model.

**How it showed** For up to a third of the /24s that outlasted a /22, an attack of 0.2 s was also recorded, dated at the /22's onset. In split cells, 3% were first named as a /23.

**Cause** The /24's key still held copies of the wider carpet's first samples, and the release made them its own. The /23 came from a window that held the wider carpet's last samples.

**Fix** The blocks inside a carpet drop their copies when it begins. Each half of a released part must have lasted longer than it has been gone.

**What did not work** A release now takes in a sibling unless that surely has fewer samples. That cured one of eight cases in which a judge names a released /22 by its parts, so the rest are a known issue.

**Cost** One pass over those blocks' logs, which was due anyway.

**Test** `a_carpet_that_outlasts_a_wider_one_gets_one_attack_and_its_own_name`.

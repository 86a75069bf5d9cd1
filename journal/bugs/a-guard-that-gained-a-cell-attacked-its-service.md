# A guard that gained a cell attacked its service

**Found by.** An independent tester.

**How it showed.** A steady service became a lasting attack when its guard gained a router of another cell: from the floor if the guard already spanned cells, and from the ceiling if not.

**Cause.** A cell relays only the prefixes whose guards reach into it. The guards' tracker had heard the new router all along, and so had a warm baseline of nothing for this prefix. A prefix that first came to span cells started cold. The cell's own baselines were never offered to it. A router that moved to another cell had the same effect.

**Fix.** The guards' owner takes the gained routers' baselines from their cell's owner, and weighs those prefixes only then. After 2 s without them the prefixes start cold.

**Not chosen.** Starting cold alone names a service that has grown past its ceiling. Learning the first seconds unweighed would hide the unconfirmed flood for which an operator adds a router. A cell's baselines are the guards' last choice otherwise, since a cell may have learned what only a guard can confirm.

**Cost.** Such a guard's floods wait up to half a second after the edit.

**Test.** `tracker::guards`, in the rig.

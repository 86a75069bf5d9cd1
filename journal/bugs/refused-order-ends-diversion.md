# An order that every controller refused withdrew a diversion

**Found by** an independent test of the controller, run by a model.

**How it showed.** An operator diverted a /24, and then tried to blackhole it. No output could, so the command failed, and the diversion left the routers in mid-flood.
A `divert --for 5m` likewise ended a diversion that was given until released.

**Cause.** The ledger ended a prefix's earlier order as it took the new one. It cannot know what controllers will accept: their rules are their own, and differ.

**Fix.** The longest-lasting diversion of the prefix stays beneath a later order, unless that is a diversion which lasts as long. A blackhole that a diversion replaces is
marked, and binds only controllers that refuse diversions. So a prefix has three orders at most. A release inside a wider order is noted on that order, so the piece does not
come back when the release expires.

**What did not work.** Two plans fell on paper. Listing all of a prefix's orders in `orders` would make a program written for 0.4.0 announce a diversion and a blackhole together, so
the earlier ones have a list of their own. Letting a replaced blackhole expire with its replacement would withdraw it after a diversion that was refused.

**Cost.** A shorter `divert` no longer shortens a diversion: release it first. An order remembers its 256 widest released pieces.

**Test.** `a_diversion_stays_beneath_a_later_order_and_resumes` and the two after it, in `crates/record/tests/orders.rs`.

# Defaults that protect

**The problem.** With BIRD as the router, a default diversion was a /24 with no local preference and no NO_EXPORT. It lost to the customer's own route for two victims of three, leaked to the transit, and read `announced`. A full `max_rules` left victims with nothing while `max_routes` stood empty. And one small pulse in each hold-down kept a blackhole for ever.

| question | chosen | what lost, and why |
|---|---|---|
| A diversion's length over iBGP | The victim's own prefix. A wider victim adds its /24s in the lowest class of the budget | Always the /24 loses to any longer route of the customer. Always hosts would spend 256 routes on a /24 |
| When hosts do not fit | The block with waiting hosts, and then the fullest, is merged into one route | Merging at once diverts innocent neighbours while there is room |
| Local preference | 1,000, and 2,000 for a blackhole | 200 was enough in the scene, but networks give customers a few hundred. Equal values would let a router choose between two controllers' actions by chance |
| Rules that do not fit | `otherwise` acts while any of the victim's rules is queued. A blackhole is only proposed | A campaign could otherwise fill the budget to have a victim blackholed |
| A blackhole in later, smaller attacks | It goes `max_hold_s` after the last attack that earned it, while the region is known | Ending it with the first hold would flap, since a blackhole hides its own flood |
| `rate_bps` with several rules | It stays each rule's, and the manual says so | Dividing it would change every rule at each new vector, and a confirmed rule would be proposed anew |

A narrow diversion inside its victim's wider blackhole would undo that blackhole, since routers take the longest prefix. Such requests are dropped.

**A wrong guess.** The test of the blackhole's age failed, and the code was suspected. The test had miscounted: it expected the blackhole 31 s after its attack, with a limit of 30.

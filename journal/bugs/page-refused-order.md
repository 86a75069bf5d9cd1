# The page showed a refused order as done

**Found by** an independent test of the page in Chromium, run by a model.

**How it showed.** Diverting a victim outside `allow` gave a green "Order 3 is recorded", and the attack's page listed no refusal.

**Cause.** The notice told only of the ledger, and the server left out of an attack's answer what had never been sent.

**Fix.** The server lists it. The notice follows the controllers' reports, and stays amber, with their reason, until the order is carried out.

**Cost.** A refused order's notice must be dismissed.

**Test.** `crates/page/tests/orders.test.js`, against a controller, ExaBGP and BIRD.

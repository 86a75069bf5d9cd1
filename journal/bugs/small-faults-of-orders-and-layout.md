# Small faults of orders and of the layout

**Found by** an independent test, run by a model. A refused order had no Release button. A diversion across `never` read "in force in part" with no reason. The API refused a bare address. The wall's last column was cut off at 1280 px, and a warning pushed the buttons off a phone. Release offered both "1 hour" and "1 h". The page rounded durations, and the commands rounded them down.

**Cause.** A controller gave a reason only if it refused the whole prefix. The others were oversights.

**Fix.** A controller lists the first part that it leaves out as refused, with the reason. Orders, searches and commands share one parser of prefixes. The wall's cells wrap on a laptop.

**Test.** `ordered_routes_name_their_customers_and_a_part_that_is_left_out_says_why`, `releases.test.js` and `lacks.test.js`.

# Usual traffic of one size hid a flood of another

**Found by** an independent test of detection, run by a model.

**How it showed.** A VPN gateway had packets of 1,400 bytes through 48 routers. A flood of 2.9 Gbit/s in packets of 1,000 bytes, through two, read clear most of the time.

**Cause.** Only the commonest length was tested. Each router had eight votes on it, and the baseline was not taken off. Source ports were chosen in the same way.

**Fix.** The length and the port with the most packets above the routers' normals, without the loudest routers, are tested too. The commonest stay, so no flood that was found is lost.

**What did not work.** A flood from one port must still be some five times the victim's other UDP, since no baseline is kept by port. The first test asked for less, and failed with the fix.

**Cost.** Up to three more shapes are weighed for a key whose UDP has risen.

**Test.** `usual_traffic_of_one_size_or_port_through_many_routers_hides_no_flood_through_two`, in `lab/replay/tests/traps/sizes.rs`.

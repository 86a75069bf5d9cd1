# Outside checks of routes that show no fault of Floodwatch

## FRR drops Flowspec rules when the speaker stops

FRR marks the families that it keeps in a loop, `FOREACH_AFI_SAFI_NSF`, when a session comes up. That loop ends at `SAFI_MPLS_VPN`, or in some versions at `SAFI_EVPN`. `SAFI_FLOWSPEC` comes after both, so no OPEN can have it kept. This was read in public copies of FRR's source, not in Debian's 8.4 itself. With GoBGP in the speaker's place, offering graceful restart for both families, FRR 8.4 likewise kept the route and dropped the rule within 2 s.

## A mistyped neighbor wedges the controller

The check waits for `announced` at a passive neighbor to which no router ever connects. The controller takes the corrected rules, and rightly lists the route as `sending`, with "ExaBGP has no BGP session up". The control fails for the same reason. A copy of the check that only adds a BIRD at the corrected address passes. `a_mistyped_neighbor_is_corrected_at_once_or_after_a_drain` plays the correction against a real BIRD.

## A small flood keeps a blackhole

The check wants a held blackhole to go while its victim has a new flood below the threshold. But a blackhole that upstream routers obey leaves just such a residue of a large flood, so that size shows nothing. The manual counts the hold-down from the last attack, and the reference model requires it. The price is that repeated small floods keep a victim blackholed until an operator releases it.

## A confirmation with nothing proposed

The random check of routes counts an attack as confirmed once the command exits 0. Since 0.8 a confirmation approves only what is proposed, so two of its first 115 rounds missed a blackhole: the controller was paused, or the attack was released. A copy that goes by the order's `approves` passed 359 rounds on three fresh seeds, with holds of 3 s.

# An attack ended 1.2 s after its records were readable again

**Found by.** A model, while it restored the bounds that a test had in 0.6.0.

**How it showed.** The test asks for 2 s of calm after the fault. Its port had allowed none.

**Cause.** Time in which records could not be read counted towards those 2 s.

**Fix.** It no longer does.

**Cost.** Such an attack ends about a second later.

**Test.** `only_the_routers_that_show_a_flood_through_their_fault_vouch_for_its_end`, in the rig.

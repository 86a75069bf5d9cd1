# Exports that stalled again and again held a thin flood's attack

**Found by** an independent test of [the fix for late witnesses](late-witnesses-end-attack.md), run by a model.

**How it showed** Routers held their exports back for 2 s in every 10. A thin flood's attack ended 599 s after it. Before that fix it took 16 s.

**Cause** After each stall its routers counted as silent for the attack's whole hold of 15 s, and the next stall came sooner.

**Fix** Late samples are not lost, so the windows are whole once they have come. After lateness a router counts as silent only for as long as that lasted, and a second. A long delay still costs the whole hold.

**What did not work** A second limit of ten minutes was added and taken out again, since there was one. On paper, joining the stalls into one fault: a lasting delay just after one harmless stall would then end an attack in mid-flood.

**Cost** Of a thin flood's 15 s of calm, a few may now lie in a stall. Stalls that leave less time between them than they take still hold an attack, as a silence does.

**Test** `lateness_hides_a_thin_flood_afterwards_for_as_long_as_it_took`, in `crates/victims/src/blindness.rs`, and `stalls_that_lose_nothing_neither_end_a_thin_floods_attack_nor_hold_it`, in `lab/replay/tests/traps/silence.rs`.

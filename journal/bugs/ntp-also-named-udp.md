# A heavy NTP flood was also named `udp`

**Found by** `routers evaluate` on `unguarded.toml`, with seed 65.

**How it showed.** Two NTP floods also listed the vector `udp`, whose Flowspec rule is for all UDP.

**Cause.** The rule for `ntp` spares short packets, so those had lost the name `ntp`. But some long answers end in a short packet, and in a heavy flood those few are a flood by themselves.

**Fix.** Short NTP packets are named `ntp` where their router has over eight long ones for each. A flood with more short ones is still `udp`.

**What did not work.** Nothing else was tried.

**Cost.** Up to a ninth of such a flood's packets can pass the rule for `ntp`.

**Test.** `an_ntp_flood_is_also_udp_only_if_much_of_it_is_short`, in `lab/replay/tests/traps/floods.rs`.

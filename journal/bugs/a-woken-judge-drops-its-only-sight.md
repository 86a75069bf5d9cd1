# A woken judge drops the only sight of a flood on whole links

**Found by** the simulator, with seed 93009280. It is open.

**How it showed** A judge found a flood of 0.8 s on whole links, which was never recorded.

**Cause** All reports were over a lease late, so judges refused them. One machine had been frozen for 0.6 s, and took such a report for fresh. Its finding was 1.25 s old. By reading, `LinkRuns::on_finding` drops that on purpose, so that a backlog makes no new flood. The checker wants each finding recorded.

**Fix** None was tried. Either the finding is recorded at its own date, or the checker is wrong to ask for a flood that only stale reports show. That is not settled.

**Test** `known_bug_a_woken_judge_drops_the_only_sight_of_a_flood`.

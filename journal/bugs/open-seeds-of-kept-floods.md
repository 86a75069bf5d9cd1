# What a sweep of the simulator still shows of kept floods

**Found by** the simulator, in over 350,000 fresh seeds. Each of these also fails at 1fcfd35.

| seeds | how it showed | cause | state |
|---|---|---|---|
| 50202002 | A kept flood was never recorded | Its machine was restored, and nobody could tell the time. By its clock the flood still went on, so it took a later attack for that flood's | Fixed: such a flood is doubtful until the time is known. Only the seed shows it. My test of the node passed without the fix, and was dropped |
| 50251522, 50260225, 50311241 | A flood on a /24 has no record, and the /20 around it is dated 0.4 to 0.6 s later | A wider attack covers a flood that began up to 2 s before it | Open, and not attempted. A carpet's hosts are dated a little apart from it, so an exact rule would give each its own attack |
| 50334104 | A flood was recorded twice | A site and a member were 5 s ahead as others restarted. The flood went on, so it was proposed under its stamps. Its other part had the right ones | Open. Either clock may be the right one, and an attack must begin meanwhile |
| 40098994 | Five new members read unknown for 0.08 s too long | Founding took some 14 round trips | Open. No promise bounds a start |

**Test** `a_restored_machine_takes_no_later_attack_for_its_kept_flood`, `known_bug_a_carpet_stands_for_a_kept_flood_that_began_up_to_two_seconds_before_it` and
`known_bug_a_flood_that_goes_on_while_the_clocks_disagree_is_recorded_under_its_wrong_stamps`.

# What is still wrong in kept floods, dates and ends

**Found by** independent tests and the simulator. A model went through them once more for this release.

| what happens | why it is not fixed | test, after `known_bug_` |
|---|---|---|
| A flood that only a removed server kept is lost | No fix is possible. A server that is heard repeats what it keeps in every tick, so this takes one that has been cut off since the flood. The only copy is then on a machine that cannot be reached, and a removal must work without it. If it returns it is no longer believed: a server may have been removed because it was captured | `a_flood_that_only_a_removed_server_kept_is_lost` |
| A kept flood is lost if most members' clocks stay set back for ten minutes | From inside, that is the same as clocks that were ahead and have been put right. To keep it for ever would record those floods a second time, once a restart has forgotten the wait | `a_kept_flood_is_lost_if_the_clocks_stay_set_back_for_ten_minutes` |
| Clocks that are wrong together misdate an attack | No fix is possible: the time is what a majority says | `clocks_that_are_wrong_together_date_an_attack` |
| An end is dated by the restart of all servers | Collectors remember the end of a victim's flood, but lone vantages and links do not. For servers to remember it, they would have to sync each sighting of each open attack. Not tried | `an_end_that_nobody_remembers_is_dated_by_the_restart` |
| A flood that returned is recorded with no size | The server learned of it only from a judge's later calm, which has a date and no size. Whoever heard the size was cut off or has lost it. To leave the flood out would be worse | `a_return_that_is_known_only_by_its_calm_has_no_size` |
| Parts that peak at different times are not added, if their servers cannot hear each other | It would take each cell's whole curve for each kept flood, and an outage has no bound. Not tried | `judges_that_were_cut_off_from_each_other_add_no_parts_that_peaked_apart` |
| After a restart an attack can stay open for 15 s | The ledger has a flood's rate, but not how often it was sampled. A shorter wait would end a thin flood's attack in mid-flood, and the figure needs a new format of verdicts. Not tried | `a_new_judge_asks_the_longest_calm_of_a_small_flood_that_was_well_sampled` |
| A template that never comes holds an attack for ten minutes, after a restart with no state file | No fix is possible: records that cannot be read may carry the flood, and only the lost state knew that they did not | `a_template_that_never_comes_holds_an_attack_that_is_older_than_the_tracker` |
| A new judge tells of the links only after 450 ms | Until the senders have repeated their claims, it would record a known victim's flood as one on whole links. That was a bug too, and is the worse one | `a_new_judge_tells_of_the_links_only_after_450_ms` |

Two more have files of their own: [floods that are joined in an outage](two-floods-in-one-open-attack.md), and [wrong stamps that come true](open-seeds-of-kept-floods.md).

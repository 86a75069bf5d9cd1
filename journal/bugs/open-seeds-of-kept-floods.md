# What sweeps of the simulator showed of kept floods

**Found by** the simulator, in sweeps of 350,000, 211,000 and 180,000 fresh seeds.

| seeds | how it showed | cause | state |
|---|---|---|---|
| 50202002 | A kept flood was never recorded | Its machine was restored, and nobody could tell the time. By its clock the flood still went on, so it took a later attack for that flood's | Fixed: such a flood is doubtful until the time is known. Only the seed shows it. My test of the node passed without the fix, and was dropped |
| 50251522, 50260225, 50311241 | A flood on a /24 has no record, and the /20 around it is dated 0.4 to 0.6 s later | A wider attack covered a flood that began up to 2 s before it | [Fixed](carpet-stood-for-an-earlier-flood.md) |
| 50334104 | A flood was recorded twice | A site and a member were 5 s ahead as others restarted. The flood went on, so it was proposed under its stamps. Its other part had the right ones | Fixed: evidence that is ahead of the time which the members carry begins an attack at its arrival. We had thought that either clock could be the right one. But a proposal needs a majority, and that shows a pause of the proposer's machine |
| 60200898 | A flood was recorded again, 5 s after it | A site and its server were 5 s ahead. The server wrote the flood, restarted, and reached no quorum until the stamps had come true | Open. We dropped a flood that no known time had ever allowed, once a quorum's time showed it to be ahead. An independent test, run by a model, then lost a real flood: after a power cut the first server kept it, and the others booted with slow clocks. The two cases look the same, so that was undone. It had not cured this seed either |
| 63032138 | Two kept floods, 2.2 s apart, were recorded as one | Not traced. Probably no calm was noted in the 0.2 s in which it was due, and a flood with no calm is joined to the next | Open. It fails at 31c581a too |
| 63035221 | An alarm took 296 ms | Not traced. It has the marks of [the quiet link](old-entries-of-the-record.md): a cell of five, a liar and a weak flood | Open. It fails at 31c581a too |
| 70012707 | A host's flood outlasted its carpet by 3 s, and has no record | The carpet's end waited for a quorum, so the host was sheltered. `Region::doubtful` writes a sheltered flood only once it has stopped, and all servers died 0.2 s after that | Open, by reading. Writing live ones in an outage would not cure this seed, since the quorum was back for its last 0.2 s. It came up too late for an outside test, so no fix was built. The seed passes at 31c581a, with other faults and a checker that allowed 0.6 s |
| 70074581 | A /24 that stopped 0.6 s before a /20 around it began has no record | It waited for calm inside the open carpet, and its servers restarted 0.1 s after that came. Not traced further | Open. [The fix](carpet-stood-for-an-earlier-flood.md) leaves this path. It passes at 31c581a, with other faults and a looser checker |
| 70067737 | A /24 was opened inside an open /20, 3 s late | By reading, the same fix: the /24 was confirmed first, so it is owed its own attack, but it should begin and end in one verdict | Open, and probably new with that fix. It stays, since the flood had no record before |
| 70112922 | A flood was recorded again | Not traced. A member restarted with its clock a year ahead, while another was paused | Open. It passes at 31c581a, with other faults |
| 70125136, 70137939 | Alarms took 185 and 1,503 ms | Not traced. The first is in a cell of five, and the second began 2 ms into its run | Open. Both fail at 31c581a too |
| 70035283, 70051666, 70060635, 70067798, 70178646 | Up to 0.17 region-seconds of unknown | Not traced. In the three that we read, a region had no first verdict yet when the run began | Open. All fail at 31c581a too |
| 40098994 | Five new members read unknown for 0.08 s too long | Founding took some 14 round trips | Open. No promise bounds a start |

**Test** `a_restored_machine_takes_no_later_attack_for_its_kept_flood`, `a_flood_that_goes_on_while_the_clocks_disagree_is_dated_by_its_arrival`,
`a_flood_that_the_first_server_to_boot_has_kept_outlasts_the_slow_clocks_of_the_others` and `known_bug_wrong_stamps_come_true_across_a_restart`. The open seeds are in `lab/sim/tests/seeds.rs`, one of each kind.

# An end restates its attack

## The problem

A verdict never changes, and until 0.8.0 neither did an attack's start, while its peak could only rise. So the fold had to guess when all word of a flood was in. After a gap, an owner held its live runs for 3, 10 or 30 s until the replay had come, and the fold had three more timers of that kind. A slow replay then [delayed every alarm](bugs/a-replay-delayed-new-alarms.md), and a slower one still [parted floods](bugs/a-late-replay-parted-a-flood.md).

## Options

| option | alarms | the record | |
|---|---|---|---|
| Longer holds | Later still | Right up to some length of replay | Argued |
| No holds, and nothing else | At once | Each flood that spans a gap is two attacks | The first history of the new test fails on it |
| Ends wait until their time is watched | At once | Right | Argued. Idle owners report watched time once a minute, so ordinary ends would wait |
| **Ends wait for declared debts, and restate** | At once | Right, unless an end is forced | Built |
| Amend an attack after its end | At once | Always right | Argued. See below |

## What was built

- Each heartbeat has the owner's whole list of debts, with a number. Changes alone would not do, since batches of two lanes overtake each other. A paid debt stays listed until the ledger has acknowledged the replay's runs. The list is at most 320 bytes, and claims more when it must be cut.
- A debt holds an end only if liars alone cannot cause it, or if the flood rests on those routers. `fold/debts.rs` has the rule.
- A late run that reaches the open attack moves its start back. What used to become an abutting attack now joins it, and the scraps that were dropped as errors of dating still are. So ordinary twins restate nothing.
- The fold lost three timers (200 ms for onsets, 3 s and 15 s for replays), and gained none. The owners lost their three.

## Where the first plan was wrong

- **Sizes cannot come from the runs alone.** A run keeps its exact peak, but only eight steps of its outline, and merges them downwards. So the moment at which two cells peaked together is soon lost, and only the record knows it. The recorded peak stands if the runs bear it out to within a quarter, or if their outlines are full and their own peaks add up to it. A run also lists only its present entrances.
- **Silence must not join backwards.** An unheard run joins the next flood for ten minutes, because a tracker was asked to listen for calm and could not. For a run that comes late, nobody was asked.
- **A replay is no slow twin.** An owner that confirms a flood later than another does not date it. But the rig lost 3 s of a cached flood by that rule, since the live owner had lacked its first samples.
- **The start moves only back.** A slow twin's earlier date may be the true one, so it is never taken away.
- **An attack must not reach back into another customer's time,** since its customer may read all of it.
- **The start is a name.** Profiles are filed under it, and incidents are called by it, because a restore can reuse an id. They keep the first date, which an ended attack has as `first_began_ms`.
- **Senders that are away may be dead.** They hold only their own cell's and guards' floods, and only until they have been away for ten minutes. Otherwise one dead collector would delay every end in its region for good.

## What it gained

On real processes, with a debug build on a busy machine, once each. Floods that began while a minute's outage was replayed were named in 0.1 to 0.3 s, where they had waited 3.3 s. After cuts of 2.7 to 10 s, none of 23 floods was parted or misdated, and each that still ran was shown within 0.22 s of healing. In 20,000 simulated histories, a late replay delayed no alarm and lost no flood.

## What it costs

- An open attack shows its first date until it ends.
- Near a gap, an end comes when the replay is over, and routes stay meanwhile. In a cell that has just lost over f routers, ends wait for up to ten minutes.
- An open attack takes in a later flood that silence joins to it, with its vectors and size, and gives them back at its end. Before, some of those waited for up to 15 s.
- A flood that also enters through another cell, whose senders are still away at its end, lacks that cell's size. That was 3 of 361 floods in one run with faults.

## Left open: word after an end

The victim's next flood ends the wait, since that flood must have its own attack at once. What the replay then finds beyond the first attack is another attack. So is the word of a collector that was cut off, which declares no debt.

Two cures were weighed. Keeping the first attack open through the second flood would always give the right record. But the second flood would have no id or message until the replay was over, and a release or dismissal of the first would cover it. A second end for one attack would cure all late word, but it is a new event for every client, and the fold would have to keep the runs of ended attacks. `known_bug_word_that_comes_after_an_attacks_end_makes_a_second_attack` shows what is left.

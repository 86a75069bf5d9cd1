# A judge that returns in a campaign

On separate machines, nine regions of 1,112 routers each had a campaign of SYN floods on 1,112 victims, through 10 routers each, and a large flood of 1.5 s on a new host every 1.93 s. One server of each zone lost power for 28 s. From 8 s after its return, the regions recorded 130 attacks with no victim, though every victim had been named.

## The cause

The campaign floods all links from its first second to its last, so each judge has one long run on whole links. The fold takes a victim's attack to explain such a run if the two began within 5 s, or if that one attack comes through a quarter of the run's witnesses. The campaign's attacks pass only the first test.

A server that returns begins a new run, dated by its return. So do all three judges when their only collector returns, as it did in three of the regions. No attack of the campaign began near that date. For 5 s the large floods coincided with the new run, and after that only the wide ones explained it. Each stretch between two wide floods became an attack: 0.43 s of pause, a narrow flood of 1.5 s and another pause make the typical 2.35 s.

Both first guesses were wrong. No judge needs to know the open attacks, and nothing is learned or expires 80 s into a campaign. The dates gave it away: the alarms began where a large flood ended, and ended where a wide one began.

## The cure

A new run inherits the onset of an earlier run of its cell, if all of this holds:

- Its judge heard no calm just before it. The run says so itself, because the ledger may lack that calm.
- The earlier run lasted into it, or fell silent with no calm heard since.
- The attacks that began at that onset, and are still open, together come through half of the earlier run's witnesses.

Attacks that began at either onset then explain it. The inherited onset is stored with the run, so it passes through any number of restarts. A run that has fallen silent under such a campaign is now held for up to nine and a half minutes, where it used to be dropped as explained.

In the node's tests in virtual time, with 60 victims on 2 routers each and 90 witnesses:

| scene | before | after |
|---|---|---|
| A server returns after 28 s | a false alarm | none |
| The collector returns three times, after 3, 40 and 10 s | a false alarm | none |
| It returns, and the links stay flooded after the campaign | an alarm dated 10 s early | an alarm from the campaign's end |
| It returns, and only 10 victims began with the links' flood | an alarm | the same |
| A flood begins on calm links beside the campaign, and the ledger lacks that calm | an alarm | the same |

The run on separate machines has not been repeated.

## Designs that were not built

- **Add up the routers of all open attacks.** It needs no stored onset, but a few dozen small old attacks would hide every flood with no victim, and in a cell of 12 three would.
- **Date the new run back.** An alarm that it does raise would then be dated into the silence, and a victim that began with the new run would no longer explain it.
- **Inherit from any earlier run.** One small attack that coincided by chance would then hide a flood that began in an outage.

## What is left

The rule still goes by time and routers, not by size. A flood with no victim that joins a campaign's flood on the links is hidden until the campaign ends, now also after a judge's return. By the same rule, which was read and not run, a campaign gets a false alarm if all its first victims give way to later ones, or if the links pause in it. Comparing the links' rise with the sum of the named floods would cure both, but a run on whole links has no size that can be trusted.

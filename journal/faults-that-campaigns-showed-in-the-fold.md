# Faults that campaigns showed in the fold

The tests of the first three sections were seen to fail without their fixes, but for the one of late receipts, which guards the other side.
On real processes, the outside scenes of those three faults pass.

## An owner that gets no receipts held every attack open

No change of a run was sent until the run was acknowledged, and none at all while the lane of changes stood still. Each new run kept the owner live.

| option | result |
|---|---|
| The fold stops believing an owner whose heartbeats lag by 5 s | Not built. A storm's backlog lags as much, and each run that the fold lets go of starts a new round |
| Ends go on in the lane of changes | Not built. A gap or a full window there would hold them, while new runs still kept the owner live |
| **Ends go with the new runs while that lane stands still** | One lane carries both, so an owner is either heard about its ends or counts as dead. It also serves a cell whose only collector is deaf |

In an outage those ends take places in the window. Random history 534 then split a flood, because only the oldest four batches were repeated, and the batch that dated the flood had become the fifth.
So the oldest four batches whose floods go on are repeated too. An end among the new runs also passed for an unrecorded flood, and made a region unknown; only a run that the ledger lacks does so now.

Test: `an_owner_that_gets_no_receipts_holds_no_attack_longer_than_a_dead_one`.

## A clock that was once fast added attacks

A fast stamp was corrected only if it still lay in the future when it arrived. Receipts gave only a lower bound on the time, and trusting that as an upper bound too would let one late receipt misdate a right clock's floods.
A receipt is made after the batch that it acknowledges has left, so a round trip gives a true upper bound. Each batch now carries it.

Tests: `a_fast_clocks_batch_that_waited_at_a_paused_server_keeps_its_true_dates`, and `late_receipts_move_no_date_of_a_right_clock` for the other side.

## A long campaign got attacks with no victim

A run on whole links was held against the last 4,096 ended attacks only. Asking all would cost a walk over 500,000 at each verdict, and would fail again once they are forgotten.
A run that has outlasted the older ones was held against them in their own time, so that time is now settled. A late run from before them is held against all, once.
A late run that spans that border loses any unexplained part before it.

Tests: `a_campaign_explains_its_flood_on_whole_links_however_many_of_its_attacks_have_ended`, `late_word_of_whole_links_is_held_against_the_attacks_of_its_own_time`.

## A server that never had the old configuration dropped a kept flood

It now takes a collector's word for a past flood from before the last change, if it has no version as old as the collector's. It may so record a real flood on a prefix that had just been removed, and it still cannot know the customer of that time.

## A dead twin was waited for after an outage

This is seed 93035530, and it is still open. An owner is live for 5 s from the fold of its last batch. I took up to 2 s off that for a batch that had waited over a lease, first counted from its arrival and then from its sending.
Both ended a hand-made history sooner, but the seed had the same 0.39 s of unknown with each. So the wait of the batch is not its whole cause, and the change was taken out.

## A reader could not tell that history was rewritten

A cursor now has four bytes of the hash of the last slot that it has entered. Slots are chained, so that stands for all before it. Cursors of 0.7.0 have none, and are taken on trust once.
A hub checks a cursor that is older than its newest 256 slots only by closing the stream, and not with 409.

## A returning judge adds an old vector

This is still open: 19 of 24 attacks had it with the rule for better informed owners. That rule sets a run aside only for an owner that has all of its vectors, since a vector that one owner alone has named may be real.
It was not traced further, since forwarding is to be replaced.

## What an outside load with faults still shows

Two fresh runs of 300 s in whole cells had 1,009 floods and nine breaches. All nine came from a crash of all of a cell's collectors: the end is dated 1.2 to 1.7 s before the crash.
One of them counted as a lost flood, since it followed another on its victim by 0.5 s, and lay wholly in that time and the outage. Two runs of 0.7.0 on other seeds had two such ends, and one flood that late word of its onset had parted.
The outbox's file knows only that a run was active, so `stop_hearing` guesses its last sight from the end delay. Any other guess is as wrong for a flood that had just ended.
The cure is for the tracker to state its last sights, for example the oldest of them in each frame. That was not built.

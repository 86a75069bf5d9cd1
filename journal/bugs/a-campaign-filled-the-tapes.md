# A campaign filled the tapes, and later floods were lost

**Found by** reading the code.

**How it showed** With all judges down, 100 floods filled a lone vantage's 2 MiB in 8 s. No later flood of that outage was recorded.

**Cause** The first floods could take all of the room.

**Fix** The room is twice as large, and a rise may go on only until half of what was left at its start is used. So the first floods keep what they had. While any rise is left out, the tape vouches for no calm.

**What did not work** Fewer samples for each excerpt were dropped on paper: the baselines alone would fill the tape within a minute. More room alone would only move the loss.

**Still open** The room is finite. A flood that outlasts its part is dated as ended early, and each such campaign halves what is left.

**Cost** A tape can take 4 MiB for each router, and twice as long to deliver. A judge can hold 256 MiB of tapes for a cell. It has not been timed.

**Test** `a_campaign_leaves_room_on_the_tapes_for_a_later_flood`.

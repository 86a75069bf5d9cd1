# Three bounds that judges lacked

**Found by.** A review of the code by a model. None was seen in a running cluster.

| cause | fix | test |
|---|---|---|
| Each router could hold 65,536 excerpts, so hundreds of liars could take gigabytes | Beyond a million in all, each has only its even share | `many_liars_share_a_bounded_room_and_leave_each_router_its_part`, of the formula alone |
| A sender that restarted with a slightly lower page number passed for overtaken, for up to 65,536 pages | A page that was written a lease after the last one in order is no latecomer | `a_sender_that_restarts_with_a_slightly_lower_number_is_followed_again` |
| Trackers took a wholly new prefix list at once, while all of the server's judges waited | They take it in steps beforehand, as collectors do | None, and it was not measured |

**Cost.** In a cell of 1,000 routers, a campaign on over 1,000 keys at every router now fills the room, and the cell then reads no calm. A long change of prefixes takes twice as long on a server with trackers.

**Left as it was.** The scribe's queue has no bound. The scribe waits for room in the node's inputs, so a node that waited for the scribe could deadlock.
The controller's two queues for speakers have none either, but its plan sends no update until the last is answered.

# While a split cell's owners were behind, floods on whole links raised no alarm

**Found by** an independent tester, who moved only the servers' weighing threads to a core with 60 busy loops.

**How it showed** Three to six of seven floods of 1 s on unlisted addresses raised no alarm, and were never recorded. The region read unknown.

**Cause** A judge dropped its findings of an attack while its owners said that they had victims to come. That is meant for a server that returns from an outage, whose links show a flood a moment before its owners have played the backlog that names the victim. But an owner says the same whenever it is behind, and a starved one is behind for most of the time.

**Fix** The judge waits only within 10 s of an outage of its own: a time of over 500 ms in which it had no relayed page from more routers than may lie, or left their pages in its sockets. It sees that itself, so no word of a starved owner can extend it.

**Cost** With starved owners, a victim's flood can be recorded twice: at once as a flood on whole links, and later under its victim.

**What is left** Within those 10 s a short flood on whole links can still pass while an owner replays. So it can on a server whose reading threads also stall for over 500 ms again and again.

**Test** `an_alarm_on_whole_links_does_not_wait_for_owners_that_are_behind`. The rig's `Fault::Overloaded` did not show the bug, since it gives an owner all the turns that it wants.

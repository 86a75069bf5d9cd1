# The thin part of an earlier pulse passed for a service

**Found by** an independent tester, as a regression of the trials.

**How it showed.** Two pulses of reflection were loud in one region, and under the floor in another region or zone. The second pulse's rule was withheld, and none of it was filtered.

**Cause.** A collector leaves out of the calm only the attacks that it has been told of. With every policy's fixed rules on trial this would have become common, since most attacks are never read.

**Fix.** If the calm of all regions has packets like the flood's, the controller asks the cluster for the victim's attacks of that time, and takes their vectors' packets out. Its own memory of attacks would not do: a short hold or a restart loses it.

**Cost.** One more request for such a read, which waits 0.5 s at most.

**Test.** `only_an_ended_floods_own_packets_leave_the_calm`.

# An alarm amid a campaign

## The question for separate machines

After the changes to the collectors, the servers and the streams, where does a large flood's time go on [the carrier](where-the-time-goes.md), and which of its three targets are met? One machine cannot hold its 154 cores, its distances or its losses of power.

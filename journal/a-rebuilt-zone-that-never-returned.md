# Two faults that were seen once, on a busy machine

## A rebuilt zone that never returned at the hubs

It was seen in one run of seven, and no log survived. Twenty replays of the scene on 0.7.0, four at a time on three cores, all passed. So load on the processors alone is not the cause.

Reading gave a guess. A hub checks a zone's history against all that it has *received*, but makes a backup from what it has *stored*. If its disk is behind when the zone dies, the backup lacks the last slots. The zone that is rebuilt from it then writes other slots under those numbers, and the hub reads unknown for good: "its history contradicts this hub's copy". Both hubs of the scene share a disk.

With each `fsync` of the hubs held for 4.5 s, 0.7.0 showed just that at the first try, and the same scene with a quick disk did not. That the first sighting had this cause is likely, but not proved.

| option | why not |
|---|---|
| Let the hub drop the slots that no reader has seen | They may hold orders that the zone has acknowledged, and they are on the hub's disk a moment later |
| **The backup waits for the disk** | Chosen. After 10 s it is refused, with the reason |

With that, the same scene returns at both hubs, and so did 20 replays of the first. The command chooses between the hubs by the slots that they have received. By stored slots it chose the shorter copy if one hub had missed the zone's last slots and the other had yet to store them.

## Routes that stayed `sending`

It was seen in one of 669 rounds, after a controller's start with an empty folder. The speaker's socket lies in that folder, and the speaker binds again when the file at its path is no longer the one that it bound. If the file vanished between the bind and the look at it, the speaker remembered "no file", found no file ever after, and so never bound again. With the file removed at just that moment, the speaker of 0.7.0 had no socket 3 s later, and the mended one had. The window is a few microseconds unless the speaker loses the processor in it, which fits the rarity, but no log proves that this was the cause.

# Faults of ends, dates and services that are still open

They were found by independent tests, run by a model. Only the last idea was built. The others were rejected by argument.

| fault | cause | idea, and why not |
|---|---|---|
| An end is dated early if the flood's last exports come after 2 s of newer calm | The verdict has been given by then, and is never changed | Waiting for each gap in the sequence would delay every end after a loss. A second attack for the late samples would notify and divert after the flood |
| Cached pulses 5 s apart become one | In the rig they stay apart if each packet is a flow, or the timeout is 5 s. With long flows and 15 or 60 s they join, probably since one record spans both | Such a record has only a first and a last time |
| A VPN with 88% of full packets is named | By calculation, its first 40 samples are all full in 0.6% of cases, and its first 48 have one other in 1.2% | Any higher demand leaves thin floods of one size unnamed. On the VPNs' usual ports alone, it would tell an attacker which ports to use |
| QUIC from port 80 of many caches is named | It has the samples of a reflection | Connections that come back take hundreds of samples to show, and a reflection is named with 20 |
| A trickle in another cell holds a guard's attack 15 s | The trickle is over the floor, and so is a thin flood | Letting the guard's calm end it would clear a flood that is diverted before the guard |
| A restart redates a slow carpet | Twins learn a ramp differently, and each thins a block's samples by its own dice | [The cure for hosts](../one-try.md#a-third-look) needs the same samples at both |
| Ends during an upgrade are dated late | By reading: 0.6.0 stores no last sight, so the takeover puts that at the new server's start | An earlier guess would record calm in a flood |
| 2% of the floods with 15 samples have no name | [Mostly shapes that a service could send](../one-try.md#the-floods-that-are-still-missed) | [One cause](thin-fragments-had-no-name.md) is mended |
| A late report opens an attack 3 s after its flood | It was sent before its sender had heard 2 s of calm | We let judges hold a run for a second if its last sample was 2 to 4 s old. The test still failed, probably since its run is a collector's own, so that was dropped |

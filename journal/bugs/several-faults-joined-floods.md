# Floods were joined or misdated when outages overlapped

**Found by** a random campaign in the rig, written by a model.

**How it showed** With three faults at once, about one pulse in a hundred was joined to the next, recorded in two parts, or ended a second early.

**Cause** There were four. A judge with no quorum gave up waiting for tapes, which come only with a quorum. The fold ended attacks in the moment between the quorum and the tapes. It took the lag of a paused judge for time in which that had followed the flood. And it moved a taped end back to where another run said that a silence had ended.

**Fix** The wait counts from the quorum. A late end waits 3 s if only silence joins its runs. A run that fell silent holds later ones for 3 s at most, and keeps its last sight.

**What did not work** Moving the end of the silence in the tracker still left a case, so the fold does it. Some joins remain, mostly where a new flood forces the end.

**Cost** Such an end is shown up to 3 s later.

**Test** `so_do_pulses_round_three_faults_at_once`.

# A sender's restart joined floods that lay 11 s apart

**Found by** an independent test, run by a model. [An earlier fix](restarted-senders-ended-thin-floods.md) had caused it.

**How it showed** One collector of a split cell restarted, or two twins did so 4 s apart. Attacks then stayed open for 12 s, and took in their victims' next floods.

**Cause** A sender vouched for no calm in its first 9.6 s, since a thin flood can take that long to rise again.

**Fix** Judges ask such a sender for the keys of all their floods. It vouches again once they have answered it for 1.5 s, and asked for no new key. In the rig, none of 2,000 thin floods was parted by a restart, also with lost pages or restarted judges.

**What did not work** Waiting for the judges' usual question was dropped on paper: an excerpt from before the restart puts that off by up to 4 s.

**Still open** The sender waits the whole 9.6 s if one of its routers is silent, or if the judges keep asking for 32 keys or more.

**Cost** A starting sender asks for an answer to each page of progress.

**Test** `restarted_senders_soon_vouch_for_the_calm_between_two_floods`.

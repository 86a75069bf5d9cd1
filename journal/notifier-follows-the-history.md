# The notifier follows the history

**Problem.** The notifier read `AttackFeed`, which is made for routes: it says what is open now, and hides what has passed. Independent tests, run by a model, showed missed floods after a cut, and false ends after a stale hub's snapshot and after a restore.

**Options.** Only the last was built, and none was timed.

- Have the feed hand out the verdicts that it replays. It gives up a long replay for a snapshot, and replays nothing after a restart, so gaps would remain.
- Keep the feed, and take absence for an end only while the region is watched. One hub can vouch for a region while the snapshot came from the other, so false ends would remain.
- Save a place in each region's history with the attacks that are open there, and take verdicts strictly in order. Nothing is inferred from absence.

**How it works.** The stream is a shortcut, and pages of history fill any gap. After a start or a restore, the verdict at the place is read again. If that is gone or has another epoch, or there is no place, the region is surveyed: its open attacks from a server that is in touch with it, and the floods that have ended since.

**Cost.** The saved file grows with the open attacks. After a long absence, the missed floods come as a campaign. A flood that runs just then is told apart, if the history is read within the 2 s of gathering.

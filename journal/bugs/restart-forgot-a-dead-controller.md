# A restarted server forgot the routes of a controller that was down

**Found by** a trial of the manual, run by a model. It was then kept as a limit.

**How it showed** With a controller stopped and the servers restarted, `diversions` listed none of the routes that the router still had.

**Cause** Servers kept the controllers' reports only in memory.

**Fix** Each server keeps them in `controllers.json` in its data directory, and lists them as down after a start until they report again. Beside a controller that is down, the command no longer says that nothing is diverted.

**What did not work** Nothing else was tried. Asking every server would not outlast a rolling restart.

**Cost** A new stored format. A synced write when a list changes, at most once a second and about 1 MB a second, and one a minute for each controller otherwise. Not measured.
A server that was away, or died before it saved, lists an older report, with that report's time. For up to a second after a start, a controller that is up reads down.

**Test** `the_routes_of_a_dead_controller_are_listed_after_every_server_has_restarted`, `saved_reports_open_as_down_and_damaged_or_later_ones_as_none`.

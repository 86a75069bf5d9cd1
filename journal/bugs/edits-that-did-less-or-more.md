# Edits reported success, but did less or more than was asked

**Found by** an independent test, run by a model.

**How it showed** A CSV body with `Prefix,Mask` protected one address. Removing half of a row said that this was so already. `prefixes add` with one column dropped the row's customer and guard. `routers remove` left a cell with only routers in maintenance, or let one router get anything diverted, with no word.

**Cause** The API dropped the list of unread columns, took any removal of no row for a repeat, and checked the routers in service only when a window began.

**Fix** Every reader of a list refuses bare addresses beside a column of lengths. The answer has `unread_columns` and `not_removed`, and the command fails on the latter. The commands need `--replace` to empty a column. One check of the routers in service guards windows and rosters.

**What did not work** The API cannot refuse half of a row: the retry of a nested row's removal is the same request.

**Cost** Repeating `prefixes remove` for a row inside another exits 2.

**Test** `a_change_that_would_do_less_or_more_than_it_seems_to_says_so`.

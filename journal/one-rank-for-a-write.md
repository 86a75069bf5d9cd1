# One rank for a write in all zones

## The problem

Zones settle each row by the highest stamp, and a hub gives its change one stamp for all of them. `apply` did not: each zone stamped the file when it arrived. So the same edit ranked below a later change in one zone and above it in another, and nothing ever evened them ([the bug](bugs/a-repeated-apply-undid-a-removal.md)).

## The options

- **Hubs forward a file's rows, as they do the API's.** A file's rows differ by zone, in their guards and routers, and come with servers and tokens that a hub must not be able to replay. Dropped on paper.
- **One stamp for each revision,** which was the plan. It fails one step later. A zone that has missed revision 2 sees that revision's rows as changes of revision 3, with the newer stamp.
- **Replay the missed revisions in turn.** Revision 3 may exist because 2 was wrong. Dropped on paper.
- **A stamp for each row, kept in the folder.** This was built. A zone's folder notes the first stamp that it has not confirmed, the file that was tried last, and the rows that each later revision has changed. So the usual `apply`, which reaches every zone, compares no lists for this.

The stamp comes from the zones' dry runs, and not from the operator's clock, so it is above every write that they have.

`every_zone_ends_with_the_last_write_of_each_row` plays random revisions, cuts, exports and rebuilds on three zones. It fails if the stamps are left out. It was written with the fix, and not run against the code before.

## What it costs

One copy of `cluster.toml` for each zone is written and removed in each `apply`. That was not timed with a large list.

## What is left

- `apply --replace` is a new write in each zone, as its purpose demands. A change by the API between two zones' turns is undone only in the second.
- A second copy of the folder does not have the first one's stamps.
- If a later revision changes a row that the API has also set in the zone that missed the first, that zone reports a conflict which the others did not have. That is a refusal, and loses nothing.

# Only a request that knew of a change may undo it

Independent tests, run by a model, undid acknowledged changes in three ways: from an older copy of the folder, from an export after a recovery, and by a request that lay at a stalled server. The options below were weighed by argument, and only the chosen ones were built.

## Folders

| option | verdict |
|---|---|
| Compare revisions' numbers | What 0.6.0 did. Every copy counts by itself. |
| The folder's base must be in force | It refuses a rightful folder after an `apply` that was cut off, a `PUT`, or a recovery from its own file. |
| The revision in force must be one that the folder ever had | **Chosen.** 33 bytes for each revision. |

A bare `cluster.toml` has no past, and `--replace` waives it. So revocations have their own guard, a list in the configuration. It is in `cluster.toml`, and not in the manifest, so that the folder still has it after a restore of an older backup.

## Late requests

A request of 0.6.0's API names no base, and must keep working. So its base is the version in force when it reached the server's kernel, which `TCP_INFO` dates even if the process was stopped.

| option | verdict |
|---|---|
| Refuse if the connection is closed | Kept, since it also covers a later change that altered nothing. But a proxy hides it. |
| Refuse if any version came between | Concurrent provisioners would refuse each other. |
| Compare the request's rows in the base and now | It misses the very case: the retry removes a row, and the client adds it again. |
| Store each row's last version | A new format, and either unbounded or with false refusals. |
| Each server remembers the rows that each of its steps changed | **Chosen.** A step that skips versions after a stall counts as changing all. |

The refusal is 503, so a client that still waits retries, and thereby knows. A request that is held up before it reaches the server looks new, so the commands date theirs with a stamp of that server's own clock. A base version would not do at a hub, where each zone has its own.

## Refusals that stay

Three known issues were refusals or delays that are right, and only their advice was changed.

- A CSV list that lacks another folder's rows knew no more of them than of the API's. The message now names both, and a way to undo only those rows.
- Removing a nested row twice is the same request as removing half of a prefix, which must fail. The message now covers both.
- After `apply --zone`, a new zone has the rows that are in force in the others. Fewer would leave a prefix unwatched there that the hubs list as protected.

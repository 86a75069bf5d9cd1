# Two renamed notifiers shared one queue

**Found by** an independent test, run by a model.

**How it showed** With one destination and different `customers`, the messages of one came twice and those of the other never.

**Cause** Each new name took the first removed notifier with its destination.

**Fix** Each takes the one that it is most like, by all keys and then by `customers`, and none is taken twice.

**What did not work** Nothing else was tried.

**Cost** None known.

**Test** `renamed_tables_with_one_destination_each_keep_their_own_messages`.

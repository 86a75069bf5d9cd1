# A customer's mail went to another, and a rename lost messages

**Found by** an independent test, run by a model.

**How it showed** An edited table sent acme's waiting mail to beta's address. A renamed table dropped its queue.

**Cause** A queue went with its table's name alone.

**Fix** It goes with its destination first. When that changes, only what is about the present `customers` stays.

**Cost** None.

**Test** `a_new_recipient_is_owed_only_the_floods_of_its_own_customers`, `a_renamed_table_keeps_its_messages`.

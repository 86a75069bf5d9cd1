# Joining two notifiers lost the messages of one

**Found by** an independent test, run by a model.

**How it showed** Two tables with one address were replaced by one. The messages that waited in one of them were never sent.

**Cause** A table could succeed only one other, and only if its own name was new.

**Fix** A removed table that has no successor leaves each incident, with its messages, to the first table that has its address and covers its customer.

**What did not work** On paper, dropping the messages that both queues have. That can put a `began` after its `ended`.

**Cost** An open attack of the removed table gets a second `began`, under the same incident.

**Test** `a_table_that_replaces_two_of_one_destination_gets_the_messages_and_incidents_of_both`.

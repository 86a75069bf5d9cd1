# A released blackhole reached the router after a gap in BGP

**Found by** an independent test of the controller, run by a model.

**How it showed** While the router was out of reach, a prefix was blackholed, diverted and released. The router then got the blackhole, and kept it.

**Cause** ExaBGP 4.2 files what it has yet to send by attributes. An announcement leaves the earlier one in its file, and the files go out in the order in which they were made.

**Fix** Only a withdrawal takes a route out of its former file. So the relay sends one, with the new attributes, before each change of attributes. ExaBGP then has one pending change for a route.

**What did not work** My first plan was to withdraw with the old attributes. ExaBGP's source shows that this withdrawal can then go out after the new announcement.

**Cost** A route whose action changes is missing for the time between two lines. Not measured.

**Test** `a_change_of_attributes_is_preceded_by_a_withdrawal_with_the_new_ones`.

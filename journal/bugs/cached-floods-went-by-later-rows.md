# Cached floods went by later rows

**Found by** an independent tester.

**How it showed.** Three hosts got 5 s of traffic through NetFlow routers. Before the export, one's prefix went to another customer, one's exemption was lifted, and one's row of expected traffic expired. The first flood was booked to the next customer, and the other two hosts had attacks.

**Cause.** A flow was dated by its own times, but listed by the rows in force at its export.

**Fix.** A cached flood belongs to the customer at its onset. The fold refuses one that lay wholly in an exemption, and admits it once it outlasts that. An owner matches a cached flow against the rows of expected traffic of its own time, and keeps a row that has ended for as long as such a flow can come.

**Left.** Floors and ceilings still go by the export. So does a prefix that has been removed or made exempt by then, whose samples its senders drop. This fix brought two bugs of its own: [a leak](a-returning-server-booked-floods-to-the-former-customer.md) and [a delay](a-lifted-exemption-waited-a-timeout.md).

**Test.** `cached_flows_go_by_the_rows_of_their_own_time`.

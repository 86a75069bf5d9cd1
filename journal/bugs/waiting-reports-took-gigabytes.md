# Waiting reports took gigabytes

**Found by** an independent tester.

**How it showed** Twenty clients a second asked for the report of a customer with 10,000 attacks. The server grew by 1.5 GB in 15 s.

**Cause** Each request gathered all of the customer's attacks, and held them while it waited for a core. Only a finished answer counted against the API's memory.

**Fix** Two reports are gathered at a time, and a request holds nothing until then. [Those for the same report share it](../one-answer-for-a-crowd.md). The server now grew from 162 to 375 MB, and the last twenty had the report within 0.7 s.

**Cost** A third customer's report waits for one of the two.

**Test** `few_reports_are_gathered_at_once_they_hold_up_no_list_and_they_end_with_their_readers`.

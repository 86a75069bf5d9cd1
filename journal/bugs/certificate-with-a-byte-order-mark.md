# A certificate with a byte order mark was refused

**Found by** an independent test, run by a model, as a lead.

**How it showed** The error was "found no PEM certificate".

**Cause** Each reader of a file removed the mark by itself, and this one did not.

**Fix** `read_text` removes it.

**What did not work** Nothing else was tried.

**Cost** None.

**Test** `a_byte_order_mark_is_no_part_of_the_text`.

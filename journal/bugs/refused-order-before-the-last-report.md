# A refused blackhole went out for 0.1 s

**Found by** an independent test, run by a model.

**How it showed** In 8 of 15 starts with an empty folder and no way to the servers.

**Cause** The wait for the last report, which has the refusals, ran from the start, and so was over when the orders came.

**Fix** Orders that the folder lacks wait for that report, for up to 10 s from when they first came.

**What did not work** On paper: holding back only those orders. A policy could then blackhole a prefix that an order diverts.

**Cost** Beside a frozen server, such a start acts after 2 s instead of 1 s.

**Test** `a_refused_order_waits_for_the_last_report_however_late_the_cluster_answers`.

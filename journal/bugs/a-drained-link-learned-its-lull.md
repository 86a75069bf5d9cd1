# A drained link learned its lull

**Found by.** An independent tester.

**How it showed.** `relearn` while routers were drained raised a lasting alarm when their traffic returned. A window of many hours would have done so by itself.

**Cause.** Only the tracker was told of maintenance, and the links went on learning.

**Fix.** A link in maintenance keeps its normal, and ignores orders to relearn.

**Test.** `a_link_that_is_drained_in_maintenance_keeps_its_normal_however_long_and_whatever_is_ordered`, in `score`.

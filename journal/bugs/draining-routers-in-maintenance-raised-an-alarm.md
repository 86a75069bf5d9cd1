# Draining routers in maintenance raised an alarm

**Found by.** An independent tester.

**How it showed.** Four of seven routers were put in maintenance and drained. The other three took their traffic, and raised a lasting alarm. With no window there was none.

**Cause.** Without the routers in maintenance, the standby links were most of the cell.

**Fix.** Routers in maintenance count as normal in the median if their normals come to four fifths of the others' rises. A larger rise is still an alarm. Their own reports still count for nothing.

**Cost.** A flood of the usual mix that is no larger than the drained traffic reads unknown, and raises no alarm.

**Test.** `a_rise_beside_routers_in_maintenance_is_a_flood_only_if_it_is_more_than_they_carried`, in the judge.

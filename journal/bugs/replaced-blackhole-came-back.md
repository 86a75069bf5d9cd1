# A replaced blackhole came back when its diverting output was drained

**Found by** an independent test of the clients, run by a model.

**How it showed** A blackhole was replaced by a diversion, which ran out. Days later a drain could announce the blackhole again, for good.

**Cause** A replaced blackhole [still binds a controller that refuses the diversion](refused-order-ends-diversion.md), and that was judged by the rules of the moment.

**Fix** Once its rules accept the diversion, a controller marks its own copy of the order as ended, and saves that.

**What did not work** I weighed letting a replaced blackhole only keep a route. A controller that can only blackhole, and reads both orders at once, would then do nothing.

**Cost** A controller that has never had rules that accept the diversion still obeys the blackhole.

**Test** `a_replaced_blackhole_does_not_return_when_nothing_can_divert`.

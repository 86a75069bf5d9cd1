# A long timeout ended a running flood

**Found by** an independent tester.

**How it showed.** Behind flow caches with an active timeout of 120 s, which the roster stated, a steady flood's attack ended between each two exports.

**Cause.** A cache's timeout was capped at 65 s, so its watermark passed time whose records it still held. The cap is there for exporters that repeat a flow's first start in every record.

**Fix.** The cap stays for a timeout that is worked out from records. One that the roster or the exporter states counts up to 120 s.

**Left.** A longer timeout, and one of over 65 s that nobody states, are still misread. An owner weighs no sample that is older than 128 s.

**Test.** `a_timeout_of_two_minutes_holds_the_watermark_back_for_as_long`.

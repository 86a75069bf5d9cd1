# A start in a cut never said "Unprotected"

**Found by** an independent tester.

**How it showed** A controller that started at the hubs while one zone was down said nothing of mitigation in its messages about the other zone.

**Cause** The notifiers got the list of routes only once the history of every region had been read.

**Fix** They get it 3 s after the open attacks were listed, as a BGP speaker gets its table.

**Test** `messages_may_tell_of_routes_soon_after_a_start_though_some_history_cannot_be_read`.

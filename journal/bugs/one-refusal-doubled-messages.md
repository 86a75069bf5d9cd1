# One rejected message doubled all later ones

**Found by** an independent test, run by a model.

**How it showed** Both controllers sent every message. The younger one's reload could also send a beginning after its end.

**Cause** A notifier did not count as working while it kept a rejected message. An end that was left to the older controller was not kept beside its rejected beginning.

**Fix** It counts as working from its next delivery on. Such an end is kept, and a second try is never left to the other.

**What did not work** Keeping the end was not enough on real processes: at the second try it was left to the older controller again.

**Cost** None.

**Test** `a_notifier_that_works_again_after_a_refusal_is_relied_on_for_later_messages` and the one after it.

# A carpet that began in a cold start left an attack on a service inside it

**Found by** an independent test, run by a model.

**How it showed** The senders had lost every baseline. When a SYN carpet on a /24 ended, a /28 of web servers in it became an attack that did not end.

**Cause** The carpet had kept its SYNs from being learned. A collector learns anew when such a flood ends, but the /28 was released and named before that. Senders never learned anew.

**Fix** What a cold carpet releases is weighed as cold. A sender learns anew after a flood that began while it was cold, and its excerpts say which classes it is relearning.

**What did not work** Calling the whole key cold while all its risen classes were relearning did nothing, since every class rises in a cold start.

**Cost** Up to three bytes in each whole excerpt.

**Test** `a_carpet_that_begins_in_a_cold_start_leaves_no_attack_on_a_service_inside_it`.

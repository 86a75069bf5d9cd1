# A repeated beginning had no end

**Found by** an independent test, run by a model.

**How it showed** A controller came back from a cut, repeated `began`, and was restarted. That stayed the last message.

**Cause** Now the younger, it left the end to its twin, which had sent that long before.

**Fix** A notifier that tells of a flood that is already over sends its end too, and saves that duty.

**What did not work** On paper: whoever sends a beginning sends its end. Every restart in an attack would then double a message.

**Cost** None known.

**Test** `whoever_tells_a_beginning_after_the_flood_also_tells_its_end`.

# A held route was lost with the folder if its release had been taken back

**Found by** an independent test, run by a model.

**How it showed** An attack was released, confirmed and ended. A start with an empty or old folder withdrew its route in the hold-down.

**Cause** The release still stands then, but the confirmation does not. The release took the grants before the past orders were read.

**Fix** A start that has missed a release of a saved victim reads the past orders first. A recovered confirmation makes the routes of its attack possible again.

**Cost** Such a start acts one read later.

**Test** `the_hold_of_an_attack_whose_release_was_taken_back_outlasts_the_folder`.

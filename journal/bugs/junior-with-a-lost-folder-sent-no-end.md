# A second controller that lost its folder sent no end

**Found by** an independent test, run by a model.

**How it showed** It had just repeated `began` for a flood that was over. That was the incident's last message.

**Cause** Only the folder said that it had told of the flood late, so the next run left the end to the older controller, which had sent it long before. Also, a past flood did not count as owed in the 2 s before its first message.

**Fix** A run with a lost folder sends `ended` itself for each flood that it reads again, and that had ended within 5 s of the last report. A past flood is owed from when it is read.

**What did not work** On paper, a mark in the report. The controller can die before that is sent, and no message may wait for it.

**Cost** After the loss of its folder, a second controller repeats the ends of its last minute.

**Test** `a_junior_with_a_lost_folder_repeats_only_the_ends_that_its_last_run_may_have_owed`, `a_past_flood_is_owed_even_before_it_has_a_message`.

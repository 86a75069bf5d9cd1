# An alarm before its victim's name

Links can confirm a flood a moment before the search for victims names it. The record then has an attack with no victim, length or size beside the real one, and a reader counts two floods.

Delaying the alarm would cost every flood on whole links that time, and a verdict cannot be taken back. So the alarm is labelled when it is read, from the verdict that ends it. Nothing new is stored, and old histories and hubs' copies get the label too.

On real processes, a server and both hubs gave the same label. In a control, the flood on the links stopped and a victim's flood began 60 ms after the alarm: that got no label, because the victim's flood must have begun by the alarm's end.

The rule goes by time alone. A flood on unprotected addresses that starts together with a small one on a victim is labelled with the small one, since the record has no size for links to compare.

A draft hid the alarm's row in the table if the victim's attack was listed. That was dropped: for the reason above the label can be wrong, and the table would have differed from the CSV and the page.

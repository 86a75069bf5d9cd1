# After one ACK flood, a web server was blind to the next

**Found by.** An independent test, run by a model.

**How it showed.** A second flood, 23 s after the first, was missed 3 times in 5 after a collector's restart. In the rig, 14 of 16 were missed.

**Cause.** While a flood keeps its class from being learned, that class's baseline grows by what the growth of other traffic explains. One request explains 200 ACKs, so the noise of a young mean added a quarter of the flood's rate.

**Fix.** Where the class has a sample a second, it grows only in proportion to the other traffic, or by as many packets as that.

**Cost.** A host whose mix turns to far more ACKs during an ACK flood can be named afterwards.

**Test.** `a_second_flood_of_acknowledgements_on_a_web_server_is_named`, in the rig.

**Wrong guess.** The restart had no part in it. We first played 21 restarts on an idle host, and every second flood was named.

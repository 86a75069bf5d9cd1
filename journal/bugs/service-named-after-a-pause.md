# A service that paused came back as an attack

**Found by** a review, done by a model. A standing GRE service of 100,000 packets a second paused for seven minutes. In the next hour it was named 119 times.

**Cause.** A baseline was a mean over five minutes, so it forgot the service in its pause. The false attack then froze that mean, and the service stayed at three times it.

**Fix.** A shape that a service can have is also held against half of the highest mean of the last 7 to 14 days. The baseline of each packet length needed its own peak, and an idle host now keeps its key while there is room.

**Cost.** A flood in such a shape must reach one and a half times its victim's recent peak. Generated floods were caught as often as before ([shapes.md](../shapes.md)), but their victims have no such peak, so that says little.

**Checked** on real processes, for GRE and for UDP of one size: no attack after the pause, and a flood on another host was named. The tests are in `lab/replay/tests/traps/returns.rs`.

# Baselines that remember

## The problem

A baseline in 0.5.0 was a mean of five minutes. A review, done by a model, showed both ways in which that fails. A service that paused for seven minutes came back as over a hundred false attacks in an hour. And a flood that doubled every three minutes reached 10 million packets a second with no name.

## The design

Each router's rate of each class keeps its recent mean, and that mean's peak on each of eight days.

| bound | for | what it costs |
|---|---|---|
| At least half of the week's peak | every shape that a service can have | While a service is away, a flood of its class must be 1.5 times its peak. |
| At most the peak from before yesterday, plus the floor | SYN, RST, odd flags and amplifiers' answers | Nothing that we found, since other traffic may explain more. |
| The same, plus the ceiling | the other hostile shapes | A service of such a shape is named if it grows to three times that within two days. |

With a GRE hub of 100,000 packets a second away, a flood of 300,000 was named after 1.2 s, at its whole size. A SYN flood that doubles every three minutes was named at about 80,000 packets a second. The allowance has since [fallen to a quarter of the floor](dating-an-onset.md). The scenarios of the evaluation are too short to have peaks, so they do not measure the first cost.

## Wrong guesses

- **We kept the peak for handshakes too.** A web server with 80,000 SYNs a second then hid a SYN flood of 50,000 18 minutes after it was switched off. A service that returns explains its own handshakes, so their peak gains nothing.
- **We capped only the shapes that no service has.** A ramp of fragments to a million packets a second got no name, and ramps of ICMP and UDP got theirs only after 17 minutes.
- **We froze a flood's class, and thought no more of it.** A crowd that came during a SYN flood was learned without its handshakes. Those were named 2 to 6 s after the flood's end, and stayed an attack. A frozen class's threshold now grows by what the other traffic explains.
- **We took a router for warm once it had been heard for long enough.** But a key may not have learned that time yet. Routers that began to export late, a stall just after that, and a new prefix behind flow caches each raised a false attack. A router is now warm for a key only by what that key has learned of it.
- **We made a prefix cold when its floor was lowered.** That hid a flood of 100,000 packets a second. Only keys that were too small for the old floor are unknown, so they start with that bound.
- **We made every key cold that was picked in the first ten seconds.** A host that has been quiet for over five of them is now known to have been quiet.

## A prefix list that changed while a collector was down

A snapshot says that every key which it lacks was quiet. That is false where the list has changed since.

| how a snapshot knows its list | why, or why not |
|---|---|
| One hash, as in 0.5.0 | It cannot say where the change is. |
| 4,096 sums of the rows' hashes | It finds new rows, but not those that have gone, and a block that gained their addresses raised a false attack. It also took a pass over the list for each snapshot. |
| **For each /16, the exclusive or of its rows** | Chosen. One changed row is recovered exactly, and more make just that /16 cold. A change costs as much as its rows. |

## What no baseline can tell

A small flood that is there when its router is first heard sends the same samples as a standing service.

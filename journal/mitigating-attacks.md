# Planning on attacks

## The problem

The controller of 0.3 planned on each region's last verdict, and chose every event by a review of all regions and all prefixes. Seven
faults were reported against it. They had three roots:

- **A prefix had no life of its own.** Its hold ran only while its region's verdict spared it, a missing region counted as calm, and a full
  budget knew nothing of which floods were over.
- **Every step cost as much as all that was open.** 5,000 victims took 1.9 s to plan (reported, not measured again), and each diversion rewrote the whole state file.
- **One delivery at a time, from the stream's beginning.** A hung command, a lost acknowledgement or an hour's history stood before the live flood.

Policies, Flowspec and orders would each have multiplied that review, so the planning was written anew. What
[controller-reconciliation](controller-reconciliation.md) decided about deriving events from what should be in force still holds.

## The shape

A victim has a **claim**: open, held, released. Rules and orders turn a claim into **wants**, each for one target at one output. An output's **table** files each
target in ordered sets: queued and placed by rank, and due by urgency. One function changes an entry, and refiles it, journals it and reports it. So an input
costs a few look-ups, whatever is open. Only a snapshot, a reload and an order look at every claim.

| choice | other option | why |
|---|---|---|
| One feed and one plan | A worker for each output, as before | N snapshots of 5,000 attacks, and no one place for orders or the report. Outputs still cannot hold each other up, since the plan never waits. |
| A place is taken from before the announcement until the withdrawal's acknowledgement | Count what is wanted | The peer's limit is about what the peer holds. The price: a displaced route must go first, and if that fails another goes, up to 8. |
| Rank by peak, and displace an open attack only at over twice its size | Rank by live size | Mitigation shrinks the live size of just those that have a place, so two floods would swap for ever. Argued, not run. |
| A clock for each region that runs only while it is known, saved every 200 ms | A counter for each hold | One write however many are held, and holds end in the order of a sorted set. |
| A missing region is unknown for an hour | For ever | A region that was really removed would keep its routes. |
| One run of a command at a time, unless it takes over 250 ms | Always side by side; never | Scripts were promised solitude, and quick ones keep it. Cutting a slow run short would fail slow scripts for ever. |
| New words for new actions (`blackhole`, `filter`) | `divert` with a field | An old script would divert a /32, and take a filter's end for a diversion's. |

## The disk

Verdict to the relay's socket with 5,000 open, 200 floods, `examples/verdict_to_route.rs`, on a shared VM at a load of 50 to 150:

| | median | p99 |
|---|---|---|
| state in memory (tmpfs), which is about what not waiting would give | 0.55 ms | 6.7 ms |
| **append, and wait up to 2 ms for the sync** | 3.1 ms | 8.2 ms |
| one `fdatasync` of 900 bytes by itself, on that disk | 0.5 ms | 5.3 ms |

So nearly all of the median is the wait, and the tail is the scheduler's. Waiting without a limit was not built: a route can queue behind the sync in flight, which
doubles the tail, and a disk that hangs would stop all mitigation. Not waiting at all is nearly safe, because the ledger is itself a log of intent: after a crash
the controller reads the verdicts and orders after its saved mark, and withdraws whatever they could have caused. The same sweep covers a full disk and, from the first verdict, [a damaged state file](bugs/damaged-state-stopped-the-start.md). It
needs the rules of that time, and cannot see unconfirmed floods, so [all that it could not find waits for the disk](bugs/unsaved-routes-were-sent.md).

A command misses 10 ms at p99 on that machine (20 ms), and also with nothing open (14 ms): that is the start of a process.

## A flood that its route hides

With a hold of 3 s and 2 s to see the end, an unbroken flood was released 7 times in 40 s. Doubling the hold at each return would release it at 5, 13 and 27 s
(computed). Four times gives 5, 19 and 69 s, and a test holds those. A floor of a minute after the first return would give one release, but overrules an operator
who chose a short hold. No rule gives none: only a release can tell a hidden flood from one that has ended.

A new attack within the hold keeps what is in force. Otherwise an attacker who adds a vector would lift the rule that hides the first. It first did so by inheriting the old one's
vectors, peak and confirmation, which [earned blackholes that nobody had allowed](bugs/confirmation-carried-over.md).

## What no controller can do

- **Tell a hidden flood from one that has ended.** If routers sample after they divert or discard, both give the same samples for as long as the route stands. A controller that ever
  withdraws after the one also does after the other.
- **Never withdraw after a new alarm.** An alarm can be recorded while the withdrawal is on its way, however fresh the status that allowed it.
  [A read](bugs/stale-clear-ended-a-hold.md) shows that none was recorded within the hold, so such an alarm is a new attack after a whole hold. The route comes back as soon as it is read.
- **Order two controllers' events at a receiver that does not.** A release can be delayed after it has left. Only the receiver can drop it, which the relay does by its epoch, and Alertmanager cannot.
- **End an alert at the right time after its own death.** Alertmanager hears the same silence whether the flood goes on or has ended. Any end that is set ahead is either early, which reads as the
  flood's end, or late. It is set late, and the next controller to start corrects it.
- **Share a peer's budget with a twin that it cannot hear.** Each must be able to use its whole budget when the other is dead, and cannot tell dead from cut off.
  A shared relay could count for both. Three ways were worked through, and none was built, since each gives another wrong answer once the twins disagree. If the relay refuses a route beyond the budget, a twin that is
  cut off from the cluster blocks every new flood, because its holds stand still. That was [reported as a bug](bugs/paused-twin-blocked-a-route.md) when a paused twin did it. If the relay drops the other's route, a flood is let through
  while its controller lists it as announced, and the two take turns at each repeat. If the refused controller takes the other's choice, both go back to the old route at each displacement.
- **Make a blackhole win at a receiver that it does not reach.** A command or webhook does not say which routers it drives. To withdraw another output's diversion for a wide blackhole would let the flood through
  wherever the two lead to different routers, as an upstream's blackhole and a scrubber do. At one BGP peer the blackhole is put on the diversion, but that needs a place: taking one [cost another attack its own](bugs/wide-blackhole-ate-a-budget.md).
- **Withdraw what no file and no ledger names.** An unconfirmed flood is in no ledger, so its route is lost with both state files. So is the way to a receiver whose output was replaced while nothing could be saved.
- **List, at one server, the reports that it has missed.** A controller may reach only one server, and both may die. Only a report that waits for a quorum would always be known, and reports must go on without one. Readers
  [take the newest of all the servers'](bugs/missed-reports-listed-as-whole.md). Passing reports between servers would narrow the gap, and was not built.

## The reference model

`plan/tests/model.rs` says in four rules what must be in force, and the plan is held against it after each step of 2,000 seeded histories (`SEEDS` sets the number, and `FIRST_SEED` where they begin). It has attacks, orders,
reloads, crashes and unknown regions. Budgets and failing outputs are left to `random.rs`. It found four faults in the first version of the fixes, which had passed the tests written for the reported bugs.

A review by a model found that it allowed either answer for any held attack whose diversion lay beneath an ordered blackhole. A victim's newest attack now must keep that. Allowing it to no other attack failed at 7 of 6,000 seeds.
Those traced were the cases that are open for a route in force too, such as an older attack, or one beneath a policy's blackhole. They stay open only while an attack that earned the diversion lasts.

## Flowspec that spares the victim

Only a reflector's port, with a least length for DNS and NTP, and long UDP fragments count as narrow. Lengths come from the protocols, not from traffic. A SYN flood gets no rule
unless the policy asks, since even a rate limit drops good SYNs in the flood's proportion.

The first fragment rule took all later fragments, and so cut every tunnel of the victim that overflows the MTU. With no such rule, about two thirds of a 4,096-byte DNS answer
would pass. The rule now takes later fragments over 900 bytes: a tunnel's second fragment is shorter, even when the sender cuts even halves. At most one short
fragment of each answer passes. These figures are arithmetic, not measured.

## What ExaBGP really does

Tried with 4.2.21 and 5.0.15 against BIRD 2.0.12, with validation on.

| found | so |
|---|---|
| Both take `announce flow route destination … discard` without braces | The relay still passes no semicolon. |
| Both answer `show neighbor summary` with each session's age; 4.2 leaves out one that is down | The relay asks each second, and hangs up on the controllers when a session is new. `neighbor-changes` would need an edit of every ExaBGP's file, and repeating all routes would be churn. |
| An answer does not name its line, and with `api.ack` off there is none | After 500 ms of silence the relay [asks a question](bugs/stalled-exabgp-passed-the-budget.md), and waits for that answer instead. |
| A rule reaches BIRD in 2 to 3 ms, and 1,000 routes are acknowledged in 0.6 to 0.8 s | I had expected its reactor to cost a tick. One line in flight is enough. |
| BIRD validates only against a table with `trie on` | The test's router has it. |

A relay of 0.3 lives until ExaBGP restarts, so plain routes keep their line. Upgrading a real 0.3.0 controller under its own relay left BIRD's table unchanged, times included.

## What I got wrong

- I first let the sweep cover only attacks that began after the saved mark. Writing the manual's row on a full disk showed two more cases: an earlier attack that
  was confirmed later, and an order.
- The test for bystanders passed on 0.3.0. Its fake ledger gave victims as `targets`, where a real one gives /24s. Each new test of a reported fault in `tests/readers` was run against that binary, and fails there now.
- A command wrote to the controller's standard error, so a log that nobody read hung it, though the controller's own logging never blocks.
- A verdict's age was by the controller's own clock, so one that was 2 s fast made every mitigation wait 3 s. It is now by the stamp of the stream's last statuses.
- A restart sent its unacknowledged withdrawals before it knew the open attacks. An outside check saw a victim that was under attack again lose its route for 0.06 s, and for over 2 s at a slow output.
  The plan's tests could not, since they handed it the open attacks before its first delivery. Waiting without a limit would keep an emptied `allow` from withdrawing anything while the cluster is down.
  Seven runs of that check were then repeated, and six held. `five-die-in-commit` still broke `releases_wait_for_the_hold`, by 0.2 to 0.5 s. In the case that was traced, the second flood had also ended while the
  controller was down, and a missed flood held no route. [It does now](bugs/unseen-flood-kept-no-hold.md).

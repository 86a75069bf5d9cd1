# Kind, targets and rates

**The problem.** Targets become routes, so a wrong one diverts a bystander. A target needs f + e + 1 votes, so liars cannot invent one.
But they can second any mistake that more than e honest vantages share, which in a cell of 12 is two. And honest mistakes are shared,
since busy prefixes are the same across a region. So nearly all the work is in making one vantage sure.

## Steering by withholding

Liars that claim a flood bring the alarm forward to the (e + 1)-th honest witness, and can leave out its kind and targets. The first
verdict would then name nothing. The judge therefore holds an alarm with gaps in its evidence for up to one tick, unless
enough witnesses are certainly honest. I tried 60 ms first, which pushed 3 of 2,000 carpet floods in cells of 12 past the deadline.
A longer wait for weak floods was not built: an early alarm and then its targets is no worse for anyone than both late.

At first vantages never voted for `volume`, and a judge gave it whenever no kind had the votes. [Kinds](kinds.md) tells why that changed.

## Which prefixes are usual

| baseline of prefixes | +50% SYN at 1 in 1,000, cells of 12: first findings with no target |
|---|---|
| Space-Saving, 24 places | 10% |
| Count-Min, 2 rows of 128, salted for each vantage (kept) | 0.1% |

Space-Saving bounds an unlisted prefix's share by its smallest entry, and with three prefix lengths in one table that was 12%. A
weak flood on two prefixes never rose clearly above it: one ramp went 20 s without a target. Only look-ups are needed, which is what
Count-Min is for, and it errs upwards, the safe way. In 1 of 1,000 such cells a collision still hid the target from a vantage that was needed.

## Carpets

A carpet on a /16 puts no /24 among the busiest, so sources at first also counted /20s and /16s. My first rule named a wide prefix when its four
largest known children left a third of its excess unexplained. **That named innocent /16s** in 9% of the simulator's seeds, and in
every slow ramp on two prefixes. A slot lists only two /20s, so a third victim was simply unseen, and looked like spread. Absence of
evidence had been taken as evidence.

My second rule demanded that spread be shown, in one of two ways: the excess is more than four children could hold even if each sat just under the
list's cut-off in every slot, or seven children of like size were actually seen. The first serves precise counters, and the second
sparse samples. The second failed at first (66% of weak sampled carpets unnamed), because children were evicted from the shared table
faster than they were counted. With 16 counters of its own for each wide prefix, that fell to 0.2%.

**That was still wrong.** An independent check flooded eight scattered /24s, which are "seven children of like size", and got the /16.
Fourteen equal targets, or a carpet on a /12, got no target at all. Lists of the busiest cannot do better: a link's normal
busy prefixes fill them, and hide whatever lies below.

| considered, on paper only | why not |
|---|---|
| a bitmap of the /24s touched in each wide prefix | Normal traffic fills it. |
| each wide prefix's busiest /24 | It shows nothing at a few samples a slot, so sparse links would need a second rule. |
| longer lists | The generator pays in every calm slot, and the cut-off only moves. |

Now each slot carries 16 packets picked at random, in place of the wide lists. Pairs of picks that share a /24 estimate how many are
hit, at any sampling rate and any prefix length. A wide prefix must be shown to be more than half covered, by three deviations.
The real meter lost two of its three tables by this. A calm cell of 1,250 takes 37% more CPU to generate and judge (4.0 s to 5.5 s
for 20 s, warm-up included), and one under a carpet 61% more; one run each, on a busy machine.

- **It first cost a deadline.** Showing cover takes about 100 picks, so alarms on sampled carpets sat out the wait for evidence. Vantages
  now vote `carpet` to say "don't wait". My first test for that, "no narrow target named", failed, I think because sparse vantages name a /24 with two samples
  in it: 2 of 2,080 floods in cells of 12 were late (161 ms). "Narrow targets explain under 70%" brought the slowest to 126 ms; it had been 120.
- **Many targets** are named six at a time, in an order that the clock turns. Pages of a sorted list would need every vantage to know
  the same list. In a flood of 3 s on 20 targets, sampled cells of 12 left some out in 28 of 80 trials, and no other cell did. I then
  set the evaluation's row to 14, the number that had been reported.
- **A burst beside a flood** had its /20 named, on real sFlow. Picks carry their class, so a target must now be mostly of the flood's
  kind, or keep receiving for half a second.
- **A look-alike was called `udp`** in 3 of 80 sampled cells of 12. Every report is a new test, and liars need only two honest mistakes
  at once. A kind now needs four deviations, not 2.5.

A carpet inside one /24 cannot be told from a flood on one address, and is called `udp`.

## Rates

The sum of the claims without the f largest can never exceed what the honest vantages claim. It is loose, since rates are log-normal and
silent liars make it drop the busiest honest ones. The simulator saw 7% of the truth in a first verdict; the evaluation, 76% once a whole
cell of 1,250 had reported. With a real exporter the bits once came out as 0, because normal traffic's swings outweighed a flood of
62-byte packets. They are now at least 28 bytes for each excess packet.

## Figures of the wrong time

The black-box check found a verdict that said `syn`, 899 Mpps, seven seconds after that flood had given way to 80 Mpps of UDP (its figures).
A server merged each flood's findings and kept the peak. Keeping only the newest would have moved the error to late alarms, which are
dated by their onset. So a flood now keeps two sets of figures, its opening and its latest, each with its time, and a verdict sums only those
within 200 ms of each other. The tests found two more of the kind: a late alarm added up floods that never overlapped, and a member that
heard only a flood's end dated those figures to its start. That alarm is now dated to its figures.

I first relayed both sets as two findings. The detour shuffles findings and sends each alone, so a relayed flood stays one finding, with the figures of its `since`.

Verdicts that add targets came 4 epochs apart in a test. The rest was measured by the clock, but the epoch came from the flood's last finding.
Waiting for a later finding would lose a brief flood's target, so the epoch is raised, which can put off that clear by up to 500 ms.
The rest also runs from when the server learned of the last verdict, since a late alarm's epoch is long past.

## A real target that the audit called innocent

In simulator seed 4450650 the only member is cut off from 0.25 s to 4.22 s. The other server sees a SYN flood on 198.18.196.0/24 until 0.58 s,
and UDP floods from 1.3 s. The member returns, and dates the alarm to 4.2 s by its own judge. Then the kept flood arrives, and the next verdict adds its targets.
The audit accepted only targets of floods that ended at most 3 s before the alarm's epoch, and did not stretch that by an outage, as it does for the alarm itself.
Had the kept flood come first, it would have accepted the same targets. With no outage the alarm would have named them too, and kept them until its clear, so the product is right.

The check was replaced. An outage now stretches a flood's window, if floods [lead from it to the alarm](second-review.md#a-later-reading-recovery-duels-and-an-alarms-targets), and in return no alarm may name a flood that an earlier clear has closed, which the old
check allowed for 3 s after the flood.

The race has another side: once any alarm is recorded, a kept flood counts as covered. If it has ended, its targets are never named. I left that. A server that heals
under an open alarm knows only the head, so it cannot tell a flood that nobody recorded from one that an earlier alarm and its clear dealt with, and naming the second
would divert a calm prefix. Naming the first would divert a calm prefix too.

# Kind, targets and rates

**The problem.** Targets become routes, so a wrong one diverts a bystander. A target needs f + e + 1 votes, so liars cannot invent one.
But they can second any mistake that more than e honest vantages share, which in a cell of 12 is two. And honest mistakes are shared,
since busy prefixes are the same across a region. So nearly all the work is in making one vantage sure.

## Steering by withholding

Liars that claim a flood bring the alarm forward to the (e + 1)-th honest witness, and can leave out its kind and targets. The first
verdict would then name nothing. The judge therefore holds an alarm with gaps in its evidence for up to one tick, unless
enough witnesses are certainly honest. I tried 60 ms first, which pushed 3 of 2,000 carpet floods in cells of 12 past the deadline.
A longer wait for weak floods was not built: an early alarm and then its targets is no worse for anyone than both late.

Vantages never vote for `volume`. If they did, those with too few samples to tell would give liars a second kind to choose.

## Which prefixes are usual

| baseline of prefixes | +50% SYN at 1 in 1,000, cells of 12: first findings with no target |
|---|---|
| Space-Saving, 24 places | 10% |
| Count-Min, 2 rows of 128, salted for each vantage (kept) | 0.1% |

Space-Saving bounds an unlisted prefix's share by its smallest entry, and with three prefix lengths in one table that was 12%. A
weak flood on two prefixes never rose clearly above it: one ramp went 20 s without a target. Only look-ups are needed, which is what
Count-Min is for, and it errs upwards, the safe way. In 1 of 1,000 such cells a collision still hid the target from a vantage that was needed.

## Carpets

A carpet on a /16 puts no /24 among the busiest, so sources also count /20s and /16s. My first rule named a wide prefix when its four
largest known children left a third of its excess unexplained. **That named innocent /16s** in 9% of the simulator's seeds, and in
every slow ramp on two prefixes. A slot lists only two /20s, so a third victim was simply unseen, and looked like spread. Absence of
evidence had been taken as evidence.

Now spread must be shown, in one of two ways: the excess is more than four children could hold even if each sat just under the
list's cut-off in every slot, or seven children of like size were actually seen. The first serves precise counters, and the second
sparse samples. The second failed at first (66% of weak sampled carpets unnamed), because children were evicted from the shared table
faster than they were counted. With 16 counters of its own for each wide prefix, that fell to 0.2%.

A carpet inside one /24 cannot be told from a flood on one address, and is called `udp`.

## Rates

The sum of the claims without the f largest can never exceed what the honest vantages claim. It is loose, since rates are log-normal and
silent liars make it drop the busiest honest ones. The simulator saw 7% of the truth in a first verdict; the evaluation, 76% once a whole
cell of 1,250 had reported. With a real exporter the bits once came out as 0, because normal traffic's swings outweighed a flood of
62-byte packets. They are now at least 28 bytes for each excess packet.

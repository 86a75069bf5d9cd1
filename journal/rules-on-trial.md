# A rule is on trial until all its calm has been heard

An independent tester had 0.8.0's rules drop a whole busy service in six ways, five of them with no fault. Each read something missing as harmless: a region that was not asked, a customer that was filtered out, time after an old attack, or a collector that gave no answer. The rejected options below were argued, and not built.

## What "heard" means

| option | |
|---|---|
| A sender has answered. | A collector that has just restarted answers at once, with nothing. So does one that gets no exports, or has evicted the victim. |
| The sender lists the routers that it lacks. | A lost datagram then reads as nothing lacking. |
| **The sender lists the routers for which it has 5 s of the calm.** | Chosen. Whatever is lost, late, over a bound or not asked reads as unheard, with no code for each case. |

A group is heard with all but f of its routers, or one silent liar could keep every bold rule waiting. The 5 s are a choice: collectors thin their past with age, so under load the last 8 s hold over a quarter of all that they keep.

## What waits

A rule that spares ordinary traffic does not wait, so a flood's first read asks only its own region. A bold rule waits for a second read, of every region. With one region, the first read is already whole.

One proposal was to mine on what had been heard after 3 s, if the policy has no `otherwise`. That drops a service exactly when its region's collector is down. A flood that is unprotected, and listed as such with the missing cell's name, is the lesser harm.

## Trials

0.8.0 asked one question for each merged rule, and tried a borrowed rule only when its victim's turn came, which in a campaign takes minutes. One question for each row of the prefix list would take 17 minutes for 10,000 customers. So one question covers every prefix that waits for the same match. An answer holds 840 addresses and routers from each collector. If it is full, each half is asked about. A liar can force that, which costs only time.

A trial needs just one sample at each of f + 1 routers. That is enough to take a merged rule off a bystander, but too little to take a victim's own rule away. Such a victim is read next, and the miner decides.

A trial's calm ends 10 s ago, so that floods have been named. If a host's attack later turns out to have begun within 10 s of its supposed service, the host is merged again. A flood that stays under the floor for longer counts as a service, and takes places in the budget.

## Found on the way

- The first version moved a suspect victim to the head of the line once. The property test failed on 2 of 1,000 seeds: the visit ended before a whole answer came, and the victim went to the back with its borrowed rule. It now stays ahead until a read has had all of its calm.
- A withheld fixed rule came back whenever its flood showed and the read had no calm against it. It now comes back only on a whole answer.
- Where routers hide what they drop, a borrowed rule that matched both the flood and the victim's only service left no recent samples, and such a read was thrown away with its calm.
- A collector that was only asked for a victim's calm never learned that the attack had ended, and left everything since out of later calms.
- Other regions show calm and no recent traffic. The test for a shortfall would have taken that for traffic that had fallen.
- Rules that spare ordinary traffic were judged by packets alone, so a well-sampled service with under 0.5% of them could be dropped whole. From 10 samples on, their share of the samples counts too.

## Cost

- While a whole cell is down, a new flood gets a bold rule only [through its guards or from a person](bold-rules-beside-a-silent-cell.md).
- Every collector watches the victims whose calm is read, and searches its past once for each. Other zones search at each question, which is every 10 s for each of the 24 largest attacks.
- Another zone does not know a victim's earlier attacks. The part of an earlier pulse that stayed under its floor counts as calm there, and can veto a rule.

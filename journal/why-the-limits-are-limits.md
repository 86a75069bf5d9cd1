# Why the limits are limits

## The problem

[The limits](../docs/limits.md) had become a place to put bugs. Several rows gave a threshold of ours as their reason, and some had been known issues a release before. So each row now needs a proof: **two scenes, A and B, that give the same inputs and need different answers.** A row without one is a bug.

A model wrote these proofs from the manual, the tests and parts of the code. Another model then [tried to refute each](#the-attempt-to-refute-them), and that section overrules the tables before it. The scenes were not played side by side. The chances are computed, not measured.

## What counts as a proof

- **Both scenes must be ordinary, or owed an answer by a promise.** An attacker can copy any service, so "a flood could look like that" would excuse every false attack. Without this rule, a crowd that holds an attack open would pass for a limit.
- **The inputs are all that reaches the whole system,** and not what one part of it keeps. Samples that a ring holds, or that another cell has, count.
- **With sampling, the same inputs come by chance.** The proof then gives the chance. One in a trillion is no proof.
- **A proof shows that one of the two scenes goes wrong, and not which.** We choose by harm, worst first: lost data, dropped harmless traffic, a false clear, a false attack, an honest unknown, a wrong detail, a late answer. Choosing the worse error is still a bug.

To refute a proof, name a field or a time in which the inputs must differ, or one answer that is right in both scenes. Unless a row says otherwise, a cell has eight routers, f is 1, and a host's floor is 20,000 packets a second (pps).

## Traffic

| limit | A | B | the same in both, and what each needs |
|---|---|---|---|
| A service with a flood's packets is named | 200 bots begin to send 100,000 pps of GRE to an idle host | That host becomes the hub of 200 tunnels at that rate | Every header. A needs an attack, and B none |
| The same, after unwatched time | The hub has 30,000 pps. While both collectors are down for ten minutes, a GRE flood adds 70,000 | Its own traffic grows by as much in those minutes | All exports that were heard. This fails for a relayed cell, whose rings have the onset |
| A flood at the first start is learned | 100,000 pps of UDP of one size hit scattered ports of a host, since before the first export | A media relay has had that traffic for a year | Every sample. A needs an attack, and B a clear |
| The usual mix names no host | Bots add 4 million pps of real HTTPS sessions to one host, in a cell of 4 million | A ticket sale does | Every sample. Any share that we choose names some B or misses some A. 72% is our choice |
| Full segments take long | 20 Gbit/s of 1,500-byte segments with no PSH, at 1 in 4,096 | Uploads at that rate, with PSH in one packet of 64 | After 150 ms there are about 60 samples, and B has no PSH among them in over a third of cases. If A sets PSH in one packet of 256, B shows as few in 9% of cases after 256 samples, and in 1 of 85,000 after 1,536 |
| A short, thin carpet has no name | A million pps on a /16 for 0.3 s, at 1 in 16,384 | The same on 50 hosts scattered in it | 18 samples to 18 different addresses, in 99.8% of A and 3% of B. A needs the /16, and B must not divert it |
| A crowd hides a carpet | A sale opens on 10.1.2.0/26. Within a second, a flood of bare ACKs begins on 10.1.2.192/26 | The first /26 is a release's portal. The second has its download servers, whose clients send one request for thousands of ACKs | Every sample, if the connections are too many for a port to be sampled twice. For UDP, B is a game's web lobby and its servers |
| A thin cached flood is late | 270,000 pps of NTP answers at 1 in 65,536 | Each of a million hosts gets 100 pps of stray answers, and the loudest router lies | In 2 s, 19% of A have at most three samples beside the loudest router's. In B some host has two about five times in every 2 s, and three about every seven minutes |
| An inner carpet reads too small | One attacker sends 2 million pps to a /24 through cell 1. Another sends its lower /25 600,000 through cell 1, and 200,000 through cell 2 | The first sends 2.6 million unevenly, and the second only the 200,000 | Every packet. The inner attack has 800,000 in A, and 200,000 in B |
| The sure size is low | Two routers carry 75 and 25 Gbit/s | The second carries 25, and the first lies | Every datagram. The size is 100 in A, and 25 in B |
| The sure size is high | Four routers carry 1 Gbit/s each | Three do, and the fourth lies | Every datagram. The size is 4 in A, and 3 in B. No single figure is right in both, so blackholes go by [the lower one](trimmed-size.md) |

The weakest of these is the crowd that hides a carpet. We name the same ACKs if no crowd comes with them, so the proof rests on B being likelier beside a portal. For full segments, `unknown` would be wrong in neither scene, but every large upload would then begin with it.

## Lying routers

One argument covers the second and third rows, and shows why liars can always decide a borderline case. Begin with a calm cell, and turn its routers to a flood one at a time. The answer must change at some step. The router of that step may be a liar, and sends the same bytes if it is. So a design can only promise that liars *alone* raise nothing, and that they hide nothing which stands without them.

| limit | A | B | the same in both, and what each needs |
|---|---|---|---|
| A flood under its floor without the loudest router | 88,000 pps of SYNs: 72,000 through one large router, and 16,000 through nine small ones | The nine carry those 16,000, and the large router lies | Every datagram. A is a flood. B is under the floor, and a liar must not get it diverted |
| A liar and a service raise an alarm | In a cell of seven, short UDP to scattered addresses floods links 1 to 4. The liar, 7, claims calm | A service sends the same on links 2 to 4, and router 1 lies | Every report. Promise 3 owes A an alarm. Asking for one more witness only moves the pair to one more link |
| Liars tip a failover | Links 1 and 2 lose their traffic, and links 3 to 5 take it | Link 1 loses a customer's traffic just as a flood of the usual mix comes on 3 to 5. Router 2 lies | Every report. A needs a clear, and B must not have one. Ignoring all falls would keep liars out of it, and leave [every large failover unknown](doubt-on-few-links.md) for hours |
| A liar gets a flooded host diverted | A host has always had 5,000 pps of UDP to port 5004, through router 1 alone. A flood with that port and those lengths comes through all routers | The host has no such service, and router 1 has made it up | Every sample. A rule drops the whole service in A, and is right in B. A diversion drops nothing harmless in either |
| A liar delays a name | 512 samples of an ACK flood come by honest routers, and router 1 forges one of a request | A download server gets one request in 200 packets, and router 1 happens to sample the only one | 27% of B have at most one request in 512 samples, and 8% have none. To name A as soon as with no liar, we would name over three times as many B |

## Whole links

| limit | A | B | the same in both, and what each needs |
|---|---|---|---|
| A crowd raises an alarm | Bots replay the usual mix, to all of the usual hosts, at 2.9 times every link's packets | A live event brings as much | Every sample. That holds at any multiple. Where the alarm begins is our choice |
| So does a backlog | A flood triples the packets for 1 s | A crowd doubled them a second earlier, but the agents fell behind. They now drain their backlog at three times the usual rate, and stamp each sample as they send it | Every datagram, until the backlog is gone |
| A game reads unknown for hours | 500,000 pps of short UDP, from many sources to many hosts, come on three links | A game's launch brings the same | Every sample, for as long as both last. A must not read clear, and B must not raise an alarm |
| A slow ramp is learned | A flood of the usual mix grows by 1% a minute on a new link | The link's first morning does | Every sample. With weeks of history, B is a network that gains customers |
| A short flood after a pause reads unknown | The links are idle for 3 s, and then have a short flood of the usual mix | The agents stall for 3 s as a crowd comes, and send their backlog with fresh stamps | Every datagram, with no gap in the sequence numbers. Counters that are polled later give the same totals |

## Exports

| limit | A | B | the same in both, and what each needs |
|---|---|---|---|
| A queue from the start | A router boots at 12:00:00, and all its exports wait 5 s | It boots at 12:00:05, none waits, and its traffic is A's of 5 s before | Every datagram and its arrival. For IPFIX, B's clock is also 5 s behind. A must read unknown, and B clear |
| A queue as long as the clock is ahead | A clock is 2 s ahead, and a queue slowly fills to 2 s | NTP slews that clock back at the same pace | Every stamp and its arrival |
| A clock that loses time | A queue grows to 3 s, and stays | The clock loses 3 s at the same pace | The same. We choose unknown, the lesser harm |
| A hidden cap from the start | An agent is capped at 500 samples a second through a 25-fold flood. It reports no drops, and adds its rate to the pool for each sample | An agent takes every Nth packet of steady traffic | Every datagram, if no counters are polled. A must abstain, and B must count |
| A hidden cap that is reached later | That agent reaches its cap | An honest agent's traffic rises to as many samples | Any evenly spaced run of samples has some chance in B, and a large one if the run is short. The figure of 250 was not derived again |
| A partly sampled port abstains | An agent samples one VLAN with a fifth of a port's packets, at a true 1 in 1,000. Its pool is 1,000 times its samples | It samples the whole port at 1 in 5,000, and states 1,000 | Samples, pool and counters. A sample stands for 1,000 packets in A, and for 5,000 in B |
| An overdue rate is given up | The options are overdue, and a flood of 1,000 times the link's packets has its usual hosts and protocols | Sampling at 1 in 1,000 was turned off, so the options have stopped | Every record. A has 1,000 times B's packets |
| A cache's first peaks | A cache exports 60 s of a flow, and writes the time of export as both start and end | An exporter with no cache reports a burst of as many packets | That record. The rates differ sixtyfold or more |
| Pulses join | 300 flows send for 5 s, pause for 5 s, and so on | They send throughout, at a lower rate | Each record's first time, last time and counts. A is several attacks, and B one |
| An end is dated early | A flood ends at 38 s, and the exports from 36 to 38.5 s are delayed by 6 s | It ends at 36 s, and those exports are lost | Everything until 42 s. B needs its end in a bounded time, and A's delay has no bound |
| A burst of loss is not scaled up | 2 s of exports are lost while a host's flood doubles | The flood pauses, and another host gets those packets | All that arrives, with sequence numbers and pools. The flood's size differs |
| A packet counts twice | A switch samples on ingress to one LAG and on egress from another, and names only the LAGs | It samples twice the traffic, on ingress to two members of the first LAG | Every sample. One poll of counters gives no rate. Later ones are the same too if both LAGs carry as much each way |
| A VPN's flood is booked in public | VRF 7 is a customer's VPN, which reuses a public address | VRF 7 carries the Internet | Every record, and a roster with no `vrfs`. A must not divert that address, and B must |

The early end is only half proved. The first verdict must be wrong in A or late in B, but a later verdict could correct the date once A's exports have come.

## The ledger and its readers

[The ledger's limits](limits-of-the-ledger.md) and [restored machines](restored-machines.md) have the longer arguments.

| limit | A | B | the same in both, and what each needs |
|---|---|---|---|
| Old disks in most members | At noon, s0 and s1 record a verdict that s2 misses. Both are then restored to 11:00 | All three lose power at 11:00, and return after noon | Every disk and message. A must not go on, and B must. Retired members and silent snapshots give the same pair |
| A slot is lost everywhere | The slot moved the votes to three other servers | It held a verdict | Every readable byte. In A these servers are no majority, and must not go on |
| A restart just after a death | s0 and s1 record a verdict that s2 misses. s0 dies, and s1 returns on yesterday's disk | There was no such verdict, and s1 returns on its own disk | All that s1 and s2 have. A must wait for s0, and B would best go on |
| A cut-off stream says clear | A server is cut off at 0 ms, and the others record an attack | Its round trip to them is 600 ms, and all is calm | All that it has heard by 600 ms. B must not read unknown. This proves one round trip at most, and the lease of 900 ms is our choice. Nor can that server know what its reader has seen elsewhere, so the reader keeps the highest `seq` |
| Clocks that are wrong together | The members are 5 s slow, and a collector is right | They are right, and it is 5 s fast | Every message. The true dates differ by 5 s |
| A new reader of slow servers | The servers' clocks are 5 s behind after a pause | The reader's is 5 s ahead | Every event, and the reader's clock. Only B is within the promises' assumptions |
| A zone is destroyed | A zone is cut off, has a flood, and burns down | The cut heals instead | Everything until the fire. B needs the verdict at once, and in A nothing shown can survive |
| A revoked token at a cut-off server | The majority revokes a token | The majority is down, and has revoked nothing | All that this server hears. A needs a refusal, and B needs the alarms that it knows to be readable |
| A flood under a revoked key | The real collector reports a flood to a cut-off server, and dies | The thief of its key sends the same | Every datagram. A needs a record, and B none |
| All servers are replaced | The new ones are at 192.0.2.1 to 3, and cannot reach the collector | They are at 198.51.100.1 to 3 | The collector hears nothing, and must send to different addresses |
| A key that a restore has lost | The lost history gave the collector key 1 | It gave it key 2, after key 1 had leaked, and the thief asks | The backup and the request. A should be let in, and B must not be |

## The controller

| limit | A | B | the same in both, and what each needs |
|---|---|---|---|
| A route hides its flood | A blackhole drops the flood before it is sampled | The flood ends as the blackhole takes effect | No sample of it. A needs the route, and B its withdrawal |
| Discards at f routers | Only router 1 samples what it drops, and the flood goes on | The flood has ended, and router 1 lies | Every datagram. A liar must not keep a host blackholed |
| No marks of drops | Routers sample before a rule that works, and mark nothing | They have rejected the rule | Every record. Only B needs `otherwise` |
| Ordinary SYNs get no rule | A third of a flood's SYNs have a real stack's options, and the victim has no clients | It has ten connections a minute on that port | At 1 in 4,096, ten minutes of B show none of those SYNs in 98% of cases. A rule is right in A, and shuts out every client in B |
| A release crosses an alarm | A new flood begins 1 ms after the hold has ended | None does | Everything until the release is sent |
| Two controllers exceed a budget | Both hold route X at a router with room for one. Controller 2 is cut off, and a far larger flood needs Y | For controller 2: all servers are down, and controller 1 has died. For controller 1: controller 2 has died | Each hears the same as in its own B. There controller 2 must keep X, and controller 1 must announce Y. So A has both |

## Cases that have no proof

These were rows of the limits, or were thought to be incurable. They are open bugs.

| case | why the proof fails |
|---|---|
| An attack's first peak is a third of its flood | The other scene is a smaller flood whose exports were held up at every entrance at once. On routers with other traffic, that pause would show. The pair exists only for idle routers, and we discount every flood |
| A cell of 12 takes 300 ms, and small cells miss weak floods | Each link is tested by itself. A fivefold flood on links of 50,000 pps, at 1 in 1,000, gives six of them 225 samples in 150 ms. A crowd of 2.4 times gives 108, and reaches 190 less than once in a trillion times |
| A cell of new routers reads unknown for 5 s | Unknown is right until they are heard. Nothing shows that the rest of those 5 s tells any two scenes apart |
| A long prefix list takes 8 s at 2 Mbit/s | 200,000 random IPv4 hosts need 0.4 MB, and we send 2 MB |
| FRR 8.4 drops Flowspec rules while the speaker restarts | No inputs are confused. A speaker that handed its TCP connection to its successor would lose no session in a planned restart |
| A crowd that replaces a flood holds its attack open | The crowd's SYNs come with connections, and the flood's did not. The same crowd on a calm host reads clear |
| A DNS flood that changes shape is ended early | The other scene needs a resolver whose large answers begin at the flood's rate just as that stops. That is no ordinary scene, and an early end is the worse error |
| 2% of floods with 15 samples are missed | Some must be, but nothing shows that 2% is the least |
| With 95% of reports lost, thin floods are missed | The senders have the samples, and could repeat the few that matter more often |
| Bursts of lost exports leave small floods unconfirmed | Sequence numbers show which time was heard, and the flood is over its floor in that time |
| Routes stay at an output that is removed while the controller's state is lost | Only our choice keeps the receiver's address out of the ledger |
| A collector forgets at a restart which routers mark drops | It has heard those marks, and could save them |
| A carpet over several listed prefixes is missed | Its samples suffice |
| sFlow cannot leave out a VPN's ports | Each sample names its port, and only a setting is missing |
| The reverse half of a bidirectional record is ignored | It is in the datagram |
| A zone that is cut off for thousands of orders keeps a released route | The other zones know that the route has ended |
| Two zones give one number to two routers | Each zone has a range of its own, which its servers do not enforce |
| A rise on a few links reads clear for 1.3 s | Nothing shows that the samples need over 1 s |

## Promises that the limits bound

| promise | what is proved, and what is not |
|---|---|
| An attack is flagged within 150 ms of its onset | At 1 in 4,096, a flood of 20,000 pps gives no sample in its first 150 ms in half of all cases. It then has the inputs of a calm network, so the deadline must run from the samples. Any delay after them is a bug |
| That holds on a flooded link | If the flood shuts out every report, the servers hear what they would from a cut fibre in calm, and must read unknown. Nothing is proved for a link that passes some reports |
| Liars neither raise nor hide an alarm | [They can tip a borderline case](#lying-routers), in any design |
| Any flood on a few links raises an alarm | A game gives the same samples as short UDP, and a crowd as the usual mix. In a cell of seven, short UDP on three links also gives those of a service on two and one liar, so it now reads unknown where it raised an alarm |
| Every request can be repeated with the same answer | A removal that a proxy has held for a minute has the bytes of a new one. One must not undo a later addition, and the other must. So a request names its base, and a repeat is safe but gets 409 |
| An end waits for every tracker that still sees the flood | Not proved. A far better informed tracker overrules a poorer one, whose end would come up to 15 s late. That is a choice between two errors |

## The attempt to refute them

A model that wrote neither the code nor the proofs read each one, and ran no scene. A proof fails if its scenes differ in something that reaches Floodwatch, if one answer serves both, or if its row claims more than they show. `unknown` serves a harmless scene if it is brief, or if that scene has a fault which its operator can mend. A threshold of ours stays in a row only if the same scenes work at that figure.

Three rows left the limits, and fourteen were cut to what is proved. What they lost is an open bug, or a threshold that the manual gives elsewhere.

### Refuted

| limit | why the proof fails |
|---|---|
| A crowd hides a carpet | B contradicts itself. 600,000 ACKs a second for 10 s, at one request in 2,000 packets, are at most 3,000 new connections. At 1 in 4,096, about 300 of their 1,465 samples repeat a port. For no port to repeat it takes a million connections, whose SYNs would be a sixth of the samples. Either shows. The pair for UDP does give the same samples, but without the crowd we name them, and with it we choose a false clear, the worse error. Nothing gives "within a second" |
| An inner carpet reads too small | One answer serves both. The scenes have the same packets, and differ only in who sent them. An attack belongs to a victim, and not to an attacker. In both, the lower /25 gets 800,000 pps more than the upper one, and that is the size of a louder part |
| A hidden cap that is reached later | The row was only its figure, and the proof gives no chance for it. The 250 samples come from our test, which needs 16 windows. If samples are sent singly, 20 gaps in a row within a tenth of their mean come by chance less than once in 10²² times. Batches blur that, by an amount that nobody has derived |

### Cut

| limit | what fails | what stands |
|---|---|---|
| A service after unwatched time | A ring has the onset, as the proof admits | Time of which nobody has samples |
| The usual mix names no host | The scenes have half of a cell's packets, and give no 72% | Some such floods get no name |
| Full segments take long | `unknown` serves both scenes until the first PSH, so the clear is a bug. After 128 samples 13% of B still show no PSH, so that figure tells nothing apart. Nothing shows that 1,536 are needed | No name in 150 ms, when 38% of B show no PSH |
| The sure size, low and high | A half and a third are the errors of our estimate. The trimmed size has other errors | No figure is right in both scenes |
| A liar delays a name | 512 and 200 are ours. To keep the chance of 8%, one forged request would cost about 330 samples, and not 200 | Some delay |
| A crowd raises an alarm | No promise owes an alarm at 2.5 times, and `unknown` serves both there | About three times. The pair for a backlog stands too: counters show it only afterwards |
| A slow ramp is learned | The scenes have 1% a minute, and 1.2% is ours | A morning's pace, and a growing network's |
| A short flood after a pause | Nothing gives the half second that we allow after the pause | A flood that ends the pause. A needs idle links, which is rare |
| A queue from the start | NetFlow and IPFIX have a wall clock, whose stamps are 5 s old in both scenes. B has a wrong clock, so `unknown` serves both. We choose just that for a clock that loses time, and a false clear here | sFlow, which has only an uptime |
| A hidden cap from the start | Polled counters differ, as the proof admits | A router that sends none |
| Pulses join | If a record expires in a pause, A's flows all have a gap before their next records, and B's have none. Nothing gives 4 to 6 s | Pauses inside records |
| An end is dated early | The scenes differ from 42 s on, and [amending an ended attack](an-end-restates-its-attack.md#options) would be right in both. The wait of 2 s is ours | The first verdict, since A's delay has no bound |
| A restart just after a death | The minute is our wait before a fence | A restart before the fence. For a fenced member, the planted bug `AnyMajorityReadmits` is the evidence |
| A cut-off stream says clear | The scenes give 600 ms, and not 1 s | One round trip |

### Not refuted

| limit | what was tried, and why it failed |
|---|---|
| A service with a flood's packets | A hub answers, and its inner headers differ. But flow records of ingress have neither. The pair works above the ceiling too |
| A flood at the first start | `unknown` would last for as long as any relay does |
| A short, thin carpet | Naming the 18 sampled hosts is false in A. The 3% was computed again |
| A thin cached flood | The 19% was drawn again, and B's rates were computed again |
| A flood under its floor without the loudest router | Counters and drop marks are that router's word too |
| A liar and a service | `unknown` would serve B, but promise 3 owes A an alarm |
| Liars tip a failover | `unknown` would last for hours in A, with nothing to mend. The clear in B is still the worse error, and a flood that a failover excuses stays an open bug |
| A liar gets a host diverted | See [that entry](doubt-diverts.md#a-second-attempt) |
| A game reads unknown | No field differs while both last. The hours are our pace of learning, and the scenes would allow longer |
| A queue as long as the clock is ahead | B ends with a right clock and no fault, so `unknown` does not serve it |
| A clock that loses time | A router with two clocks may slew both. The pair works for any loss over a second |
| A partly sampled port | A's samples all have one VLAN, but so may B's. The pair works at any share under a quarter |
| An overdue rate | To abstain would last for good in B. At 60 times, B is a finer rate whose options are as late as A's |
| A cache's first peaks | Later records show the timeout, but a flood may have only one export |
| A burst of loss | Pools and counters give totals, and no host |
| A packet counts twice | A sample's source is a member's port in both scenes, and nothing says whose member. A hairpin has one port on both sides |
| A VPN's flood | Next hops and ports have no meaning without the roster |
| Old disks in most members | Clocks show the same downtime. A reader's cursor differs, and the row says so |
| A slot is lost everywhere | The new members could speak up in A, but they may be down or cut off |
| Clocks that are wrong together | Other collectors and routers' wall clocks could vote, but a zone may have one collector and only sFlow |
| A new reader of slow servers | A third clock would tell, but the reader has none |
| A zone is destroyed | Waiting for another zone breaks B's deadline |
| A revoked token at a cut-off server | Refusing it locks out B's readers. But that is a lesser harm than A's leak, so this choice is for availability, against our order of errors |
| A flood under a revoked key | No other server heard it. We choose a lost flood over a false attack, also against that order, since a thief could forge any number |
| All servers are replaced | The collector receives nothing at all |
| A key that a restore has lost | Only a person knows which history it was |
| A route hides its flood | A port's counters still count it, but B may have as much other traffic |
| Discards at f routers | The same, and those counters are that router's word |
| No marks of drops | A guard behind the ingress could show that a rule works. It cannot show a failure, since it also samples before its own filter |
| Ordinary SYNs get no rule | The clients' other packets count too. At 20 a connection, B shows nothing in 61% of cases, and not 98%. That is still a proof |
| A release crosses an alarm | A later release only moves the moment |
| Two controllers exceed a budget | The router could tell controller 1 that X is still held, but it need send no routes back. Counting a silent twin's routes would keep Y queued for good after a real death. Half a budget each avoids the excess, and is the row's advice, but fails B whenever the floods need more than half. The proof rests on Y being owed its place, by [the order of priority](../docs/controller.md) |

### Short UDP on f + 3 links

[Those two scenes](bugs/a-liar-made-a-service-on-two-links-an-alarm.md) do give the same reports: a service on two links and a liar, and a flood on three. But **they do not give f + 3.** The same pair exists at every count, and one link further we raise the alarm and call it a limit. So the scenes prove that a liar can tip a case. That a service has at most two links is an assumption.

Promise 3 owed the flood an alarm, and allowed liars to decide a borderline case, so an alarm kept it in both scenes. To ask for f + 3 links is a choice between a false attack and an unknown region, which narrows that promise. It is no proved limit, and was taken back.

By reading, it also does not spare that service in a cell of four or five. Three links are most of such a cell, so the median raises the alarm.

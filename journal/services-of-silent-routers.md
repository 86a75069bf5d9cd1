# The services of routers that forward nothing

## The problem

A judge added up only the baselines of the senders at which a key had risen. So [a failover between senders was an attack](bugs/failover-between-senders-was-an-attack.md), and a named flood is never learned.

## Options

Only the last was built. The others were rejected by argument.

| option | verdict |
|---|---|
| The judge asks the other senders before it names a flood | A quiet sender speaks once a second, so every flood would miss its deadline. A dead one never answers |
| It names the flood, asks, and then ends it | Every failover would still be diverted |
| A sender also forwards a key that has fallen | Eight samples name GRE in 50 ms, so the fall would race the rise. A router that dies takes its lone vantage along |
| The judges read the baselines that collectors deposit | Those are a minute old, and hold every key |
| **Senders tell of their busy keys in the calm** | Chosen |

## How much a silent router counts

The judge has no samples of such a router. Let it usually have S.

| it counts as | a failover is this many times the baseline | a flood beside the service needs |
|---|---|---|
| Nothing, as before | any | the floor |
| S | 1 | 3 S, where one collector needs 2 S |
| S / 2, as a paused service | 2, or 3.3 from two routers to six with f = 1 | 1.5 S |
| **2 S / 3** | 1.5, or 2.5 | 2 S |

It is a threshold and no recent mean, so it takes nothing off a flood's size. Once the router forwards the key, an open flood drops that threshold. Otherwise the service would count twice, and end a flood of 2 to 2.75 times its size.

**The wrong guess** was that a silent router has no flood. An even carpet of 2.5 times its service rose at only some lone vantages, and was no longer named. So the silent routers count only with what they have beyond the forwarding ones. A failover is then at most twice the baseline, and nothing changes for a flood that half of the service's routers forward.

## Bounds

Only classes with the sender's share of 0.4 floors are told. A judge adds them only where over f / 2 routers have risen in that class, and only the f + 64 largest. Otherwise each chance rise in a cell of 1,000 lone vantages would add up 32 areas for each of them.

# An upgrade in mid-flood, and a deployment from the docs

The tests of the upgrade open each old file by itself. None had a whole deployment of 0.3.0, with a flood going on and a route at a router. So we rehearsed
the changelog's steps on real processes, in one network namespace: three servers, eight lone vantages fed with sFlow, a controller, ExaBGP 4.2 and BIRD 2.0.
The flood was 6.4 million packets a second through all eight routers, the hold was 5 s, and BIRD's own log was the judge. Debug builds, one run each, on a busy 32-core VM.

| flood | the route, before the fix | after it |
|---|---|---|
| SYN on one host | stayed until the flood's end and the hold | not run again |
| UDP of varied sizes, on a /24 | stayed | not run again |
| NTP on one host | stayed | stayed |
| **UDP of varied sizes, on one host** | **withdrawn 20 s before the flood's end** | stayed |

## The route that was withdrawn

Each part did what it was built to do. 0.3.0 named only a victim's /24, so the converted attack was on the /24. It saved no normals for destinations, so the trackers
started cold. A cold tracker takes varied UDP for a standing service below 16 times the ceiling, unless a judge says that its key is under attack. The judges said
that of the /24, and a flood on one host is no carpet. So the /24 was calm, its attack ended, and the host was learned as normal. What was left was an attack on
whole links, which has no victim and diverts nothing.

The fault is not the upgrade's alone: a carpet that narrows while a collector starts with no normals meets it too, and that is how its test plays it.

| option | for and against |
|---|---|
| Say "upgrade only in calm" | A large network is never calm. |
| Hold a converted attack open while whole links show a flood | It covers the upgrade only, and no flood that is too small to move links. |
| **Weigh a host with no normal if an open attack is around it, and this tracker has never seen that as a carpet** | Chosen. The price, argued and not measured: a standing service of a hostile shape, in that prefix, can be named in the first 16 s. |

The first rehearsal used SYN, passed, and nearly ended the matter. SYN is a certain shape, so it needs no normal. The fault showed only when we picked the shape
that depends most on what the old release had not saved.

## What else it showed

- The order matters less than we feared. The old ExaBGP relay took the new controller's routes, old files served for every daemon, and the first `init --update` can come last.
- Going back worked as the runbook says, and cost the verdicts since the upgrade and the vantages' baselines.
- An attack on whole links printed as "not seen now", with "0 pps", while it went on. It has no size, and now says so.
- When the converted /24 gives way to its host, the same verdict can begin an attack on whole links, which ends half a second later. [Fixed](bugs/nameless-attack-as-a-carpet-narrows.md).

A deployment of 50 routers on two collectors then worked at the first try from the docs, which lacked only the router's side of the BGP session. It became
[the worked incident](../docs/incident.md). The same model ran it and edited the docs, and it had seen the project's plans, so it was no true newcomer.

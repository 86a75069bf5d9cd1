# A change names its base

## The problem

A client sends a removal, gets no answer, gives up, and later adds the row again. Its first request then arrives, and removes a row that was confirmed. This was the last known loss of confirmed data. A test that was expected to fail showed it: a removal with nothing in it to say when it was sent.

0.7.0 guessed what the client had known. It asked the kernel when the request's bytes came (`TCP_INFO`), took a stamp from `/healthz`, kept ten minutes of changed rows in memory, and assumed that no client gives up within half a second. A proxy defeats the first, a script without the stamp the second, a restart the third, and an impatient client the last. The guesses also refused good requests with 503 whenever a busy machine stalled a server for half a second.

## The design

Each request names a position in the ledger, and the ledger's own state says when each row was last written. No clock is read.

- **A base** is, for each zone, 64 bits of its ledger's identity, its version of the configuration, and the number of its schedule of maintenance. A zone finds its own part by the identity. So a hub passes the caller's text on unchanged, a hub's base counts at a zone's own server, and no base outlasts a recovery, which can use a version's number again.
- **The writes of rows** are a table in each version's manifest, in the chunks that the prefix list uses. They reach new members, hubs and backups by the paths that exist, and a draft is checked against the very version that it follows.
- **The writes of maintenance** are in the log's state. A new kind of entry names the request's routers, since a schedule alone does not show an end that altered nothing.
- **A request that alters nothing takes a version.** That replaced a round of questions to the other servers, which asked whether some draft might still be under way.

## Options

| option | why not |
|---|---|
| Refuse any base that is not the newest | Nothing to store, but six clients that change different rows would refuse each other all the time. |
| Keep the trail of changed rows in memory, and refuse when it is too short | After a restart no server could tell a new row from a removed one, so every addition would need a base. |
| Put the writes of rows in the log's state | A checkpoint would hold a million rows, and be written whole each time. |
| A version in each row of the prefix list | It would change the list's digest, which collectors and controllers share, at each request that alters nothing. A removed row has no place for it. |
| Take `if_version` in place of a base | It does not tell a recovered ledger from the old one. It stays, as a further condition. |

## What needed care

- **A version must still be reproducible from its file.** A server or a recovery that has lost all saved versions makes the version again from `cluster.toml`, and compares digests. So a manifest has no writes until a row has been written. After an `apply` that changes rows, that last resort now needs the revision's number raised, as its message says.
- **0.7.0 kept no writes,** and gave out no base, so no request can have a base from before the upgrade. Only additions without a base need its past. The rows that it had removed since its last revision follow from the manifest: those of the applied file that are not in force, and those that were taken back.
- **Removed rows are bounded** at a million. Beyond that the older half is dropped, and since a new row then cannot be told from a dropped one, every addition needs a base.
- **`apply` merges,** so it touches only the rows that its folder has changed, and the file itself. It does not conflict with a provisioning system. `PUT` and `apply --replace` touch everything.
- **A trial** removed its placeholder router in each of up to 16 parallel requests, which would now refuse each other. Only its first request does.

## Hubs

If two changes of a row both succeed, the later one's base held the earlier in some zone, so it was read after the earlier's base. The opposite order in another zone would need the reverse. So all zones have one order, and the loop that compared the zones after each change and made it again is gone, with its half-second pauses.

Two requests with the same base could each win a zone and be refused in the other, which leaves a moved router in no zone. So one zone takes each change first, and a loser there is sent nowhere else. That costs one more round trip. Maintenance for routers of two zones is checked against the hub's copies first, or a base that is too old in one zone would let the other take its part.

A whole folder cannot go to all zones at once, since a zone that is cut off must not hold up a revocation in the others. But the commonest cause of a half-applied revision was a new server that had not been started. So `apply` now first has each zone hand the version to the servers that it needs, with nothing proposed.

## Commands

A command reads the base just before each try. On a 409 it reads again, up to eight times. Failing at once was the alternative. But the command has read no row, so its base only fences its own abandoned tries, and a command that is still running is concurrent with whatever overtook it. It must also get past its own first try, when a hub has made that in only some zones.

## Evidence

A proxy in the tests keeps a copy of every change, hangs up on a third of their clients, and delivers old copies after each step, while an operator changes two prefixes, a router and two windows at random and servers are restarted. With the stamps, it brought back a removed or replaced row within 7 s, in both seeds that were tried. With bases it undoes nothing, at servers or at hubs.

A cluster that 0.7.0 had written was upgraded and given a new revision. Each row that 0.7.0 had listed or removed then got 428 without a base, and new ones were added.

The first run failed everywhere: the new manifest's tag, 2, was read as the length of an older release's text. Reading the code for that showed a second fault, that a peer which lacked the empty table of rows taken back could not open a version.

## Cost

`prefixes add --file` with a million /24s of 100,000 customers. All processes shared three cores of a machine with a load of 100, and each figure is of one run. The builds differ, so only memory and disk compare well.

| | before, release build, 3 servers | after, test build, 3 servers | after, test build, 2 zones and 2 hubs, before hubs forwarded rows |
|---|---|---|---|
| the file | 38 s | 37 s | 90 s |
| CPU of the daemons; of the command | 19; 17 s | 24; 18 s | 113; 14 s |
| the same file again | 32 s | 32 s | 92 s |
| one more row | 0.08 to 0.15 s | 0.10 to 0.24 s | 0.38 to 0.72 s |
| peak memory of the server that was asked; of another | 579; 206 to 226 MB | 605; 259 to 278 MB | 722; 247 to 267 MB; the hub 1,042 MB |
| a server's disk | 22 MB | 36 MB | 36 MB |

Once hubs forwarded rows, the file took 96 s through a hub, which peaked at 1,426 MB, and a server's disk held 50 MB.

The profile is flat, and led by allocation. Each row becomes a JSON value in the command, the hub and the server, and most parts are sent twice, since the whole file is checked first. Parts in CSV would be the next step.

## A stamp that left no higher one

A zone took any row stamp under 2^63 from a provisioner, and any order stamp under 2^46 from an operator. A hub stamps above all that it has copied. So by reading, one stamp just under the limit had every later change through a hub refused. The limit is now a century ahead of the zone's clock, and so moves on. A tighter one would have blocked the hubs after one zone's clocks had been far ahead. A client can still put the stamps ahead of the time, and writes in zones that are cut off from each other then rank by their count.

# Checking the ledger, and what that found

The code is `crates/modelcheck`. `docs/ledger.md` has today's bounds and counts.

## Bugs in the ledger

No tool has found a verdict lost or changed in a ledger of three or five. They found these:

| found by | bug | fix |
|---|---|---|
| `check latency`, and the full simulator | Rival ballots leapfrogged for up to seven rounds. | See [the ledger](ledger.md). A test bounds the slowest of 1,000 commits. |
| `wander`'s healing phase, 3 of 20,000 runs | A starting member waited for ever. An overtaken welcome lowered the head that it believed a peer to hold, so it stopped fetching; a newer welcome then came to demand that verdict, and was not asked for again. | What a peer is known to hold only rises. |
| the independent check | A clear that a flood had interrupted was chosen after that flood, which then became a late, false alarm. | See [the veto on a clear](ledger.md#the-veto-on-a-clear). |
| the independent check | Two servers had one member, which began again at `seq` 1 after a wipe. | See [two servers](ledger-recovery.md#two-servers). |
| a server test, once | The store's lock was refused just after it was released. | See [the store](ledger-store.md). |

## Making the exhaustive check finish

A ledger is too heavy to clone and hash for each state. So servers and messages are interned, each (server, input) goes
through the real code once, and a state is a few pointers. That gives about 150,000 states a second on 6 busy cores.

- Two proposers alone did not finish, and I first blamed stale messages. The cause was that a hostile network can open
  rounds for ever, as it must be able to. With a bound on rounds it was 706 states.
- A message that would change nothing is dropped, or kept if its receiver may restart. With a cap of two messages a
  link, that cut one wipe from 79,000 states to 26,000.
- A total restart with one message a link finished in a second, which was suspect: a join and a welcome share a link, so
  recovery might never end. Each set of bounds must now have a path on which all events happen, and every server ends
  ready and holding a verdict. With two messages a link it passed 26 GB unfinished, so one member now gets its messages at once.

## A search that finds nothing proves nothing

The first random search ran clean, and I nearly left it at that. The planted bugs showed that it was almost blind:

| search | planted bugs seen to break safety, of 6 |
|---|---|
| random link delays and losses, 8,000 runs at each size | 3, each in under 0.1% of runs |
| links that open for a moment; the servers that lag are tempted to decide again (`wander`), 4,000 runs | 3, one of them new |
| the same moves, resumed from each distinct situation (`dig`), 48 seeds | 5 |

The bugs live in half-decided slots, and a random network finishes a slot in milliseconds. `dig` borrows from
coverage-guided fuzzing: it saves the cluster whenever the members' promises and votes form a new pattern.

Two of my own mistakes came out of this:

- The harness flushed an unsynced write when a second was issued, which made `ShowBeforeSync` look safer than it is.
- I had convinced myself that a merged vote is harmless with three members, since both others are merged. `dig` broke it
  in round 4: the member merged a round 3 vote from a welcome that was by then stale, against its own promise.

`OwnedBallot` is still found only by a written schedule. Because a ballot names its verdict, using round 0 twice is harmful
only if the second verdict sorts lower, and only a member outside the recovery heard the first. `wander` does report it
as stuck, but for a trivial reason (a vote before a majority has joined), so I do not count that.

## The planted bugs of 0.4

| bug | the shortcut | found unaided, in 6 seeds of a `dig` or 1,000 of `wander` |
|---|---|---|
| `MergedVoteCounts` | A vote merged in recovery counts as proof of a choice. | `dig` |
| `OwnedBallot` | One member skips the promises in a round of its own. | no |
| `IncarnationFromDisk` | A new incarnation is the disk's plus one. | `dig` |
| `NoPurge` | Votes already counted from a former life stay counted. | `dig`, exhaustive |
| `StartersVouch` | Starting members vouch for each other. | `dig`, `wander` |
| `NoRollCall` | Starting members' answers count even if given at different moments. | no |
| `ShowBeforeSync` | A write counts before it is synced. | `dig` |
| `TrustsOwnMembers` | A starting member takes the members from its own disk. | `wander`, `dig-changes`, exhaustive |
| `IgnoresVotedChange` | A starting member heeds a change of members only once it is known to be chosen. | `dig-changes`, exhaustive |
| `AnyMajorityReadmits` | A fenced member has a say in its own readmission. | `wander`, `dig-changes` |
| `NoClockCheck` | A restored machine's memory is trusted. | `wander` |
| `BelievesLateMessages` | Peers believe a restored machine until it notices. | no |
| `FirstHandClocks` | A server judges a peer's clock only by what it heard itself. | no |

The four that only a written schedule finds show the searches' limit: they are evidence, not a proof.

## Running the searches

```sh
cargo run --release -p floodwatch-modelcheck --example check -- exhaustive
cargo run --release -p floodwatch-modelcheck --example check -- wander --members 5 --seeds 40000
cargo run --release -p floodwatch-modelcheck --example check -- dig --members 5 --seeds 100
cargo run --release -p floodwatch-modelcheck --example check -- dig-changes --members 4 --seeds 100
```

`--first SEED --trace` prints the steps of one run.

- `exhaustive` uses [stateright](https://www.stateright.rs) to try every order of a few rival proposals, crashes, wipes, rollbacks and fences among three to five members, with messages lost and reordered. `bounds.rs` has its bounds, and the largest set has about 9 million states.
- `wander` plays long random runs with any number of faults and changes of members. A bare majority must commit and read at 30 points of each, and the ledger must heal at the end.
- `dig` stays in one slot and resumes from each distinct state that it has reached, which finds deeper bugs. `dig-changes` does so over three slots that fence, readmit and add a member.

`lab/modelcheck/tests/planted.rs` plants thirteen bugs behind the cargo feature `planted`, and `--plant NAME` tries one in any search.

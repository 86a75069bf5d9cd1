# The tracker's layout

**Problem.** In 0.7.0, `key`, `onset`, `flood` and `carpets` imported each other. `impl Shard` was spread over ten files that shared 28 fields. Some 370 constants lay in 60 files, and one name could have three values.

**What tied the cycle.** It was four things, and none needed a new abstraction:

| tie | cure |
|---|---|
| A key holds claims, which named types of `flood` and `onset` | `claim`, beneath all three |
| A key remembers its carpets, through constructors that took a `Flood`, a `Finding` or a `Window` | The memory is `key::naming`, and takes plain figures. The constructors stay in `carpets` |
| `carpets` was two things: a step of the rule, and the life of an open carpet | The step is `onset::division` |
| Times such as `BURST_MS` lay in whichever file first needed them | `thresholds` |

Imports now run one way: `thresholds`, `claim`, `baseline`, `names`, `key`, `onset`, `flood`, `carpets`, `shard`.

**Where the thresholds stand.** There were three options.

- One struct, as in ntpd-rs. Nothing sets them at run time, so every function would carry a reference for nothing, and the compiler could no longer fold them.
- The crate `rule`. A public constant of a library is never reported as unused, so one whose special case is deleted would linger.
- A private module of the tracker, with a file for each question. That was chosen.

A number that only bounds work or memory stays beside its mechanism, since its reason is that mechanism's cost. Five pairs had the same value for the same reason, and are merged. Equal values with different reasons are kept apart: 9.2 nats is one chance in 10,000 for a name, and one in 60,000 for a change of mix.

**`Shard`** now has `OpenFloods`, `Unfollowed`, `WeighingQueue`, `Workload` and `Counting`. The steps that join keys to floods are still its own methods. `key::Rise` still mixes its schedule with what its weighings found.

**Old snapshots** are read by the tracker itself, so an edit of the ledger no longer rebuilds it.

**Check.** `rig evaluate` on `unguarded.toml` in split cells, and `rig gate right intervals`, printed the same before and after, but for CPU times.

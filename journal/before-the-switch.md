# Why the daemons still send claims

Trackers, outboxes and the fold run end to end with `FLOODWATCH_PIPELINE=runs`. They record 10,000 victims in 2.2 s, where 0.5.0 lost 4,074. But they have not passed [the gate](one-rig.md), so the default is unchanged.
A script that clears `FLOODWATCH_*` variables tests the old pipeline without a word. Give it a wrapper that sets the variable.

## Ported tests that are looser than their originals

The originals still run on the default. Nobody has yet reviewed these, and each needs that or a fix before the switch.

| test | original | port |
|---|---|---|
| A flood is named | 0.1 s | 0.12 to 0.2 s, now through real datagrams and a ledger |
| A carpet gets its narrowest name; a /16 of large DNS answers | 0.3 s; 0.6 s | 0.5 s; 1.0 s |
| Scattered networks under their floor are covered | 2 s | 5 s |
| A listed part of a carpet has ended | 17 s | 25 s |
| A large split cell names, and ends | 0.15 s, 3.0 s | 0.16 s, 3.6 s |
| An end after ten minutes of silence | 2 to 4 s late | 8 s late |
| A kept flood after a restart | 1 s | 8 s |
| Forging liars; the full key table; thin carpets | 100 of 400; 16,384 keys; 300 runs | 20 of 80; 416 keys; 120 runs |

The gate's own check of cached flows was eased once: an export proves a flood only if it also shows twice the floor in one second.

The simulator's committed sweep passes over one breach in seeds with real trackers: a judge that has just started dates an end late. A known-bug test holds that case, and the exception must go with the bug.

Not ported: 39 tests of the node, which [runs-and-one-fold](runs-and-one-fold.md) lists; nine of `crates/collector/tests/reporting.rs`; most of the replay's `cuts.rs`, and parts of its `rates.rs`, `floods.rs` and `faults.rs`; the simulator's planted bug `LoneEnd`.

## What goes at the switch

- In `crates/collector`: `cell.rs`, `deferred.rs`, `reporter`, `daemon/claims`, `tests/reporting.rs`, and the daemon's lines that name claims. Format 2 of its state must still be read.
- The judge's victims, the node's recorder of claims, and `crates/victims`, as far as the tracker does not use them.
- `lab/replay`, `lab/routers/src/trial`, the rig's and the synthesizer's `claims.rs`, and `Dating::Recent` in `crates/flow`.
- `floodwatch_daemon::pipeline`.

The manual's pages on detection, exports, collectors, reports and threats then need rewriting. The last must say that baselines travel to the servers authenticated, but not encrypted.

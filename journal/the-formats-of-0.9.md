# The formats of 0.9

## The problem

Three sets of fixes each change stored and wire formats: those for overload and outages, those for rules and orders, and those for leaks and stores. Every released format must open for good, so each version costs a reader and a fixture for ever.

## The options

| option | versions of the ledger in 0.9 | why not |
|---|---|---|
| A version for each fix | five or more | Each would need a fixture, though nobody ever stored it |
| Add all new fields first, empty | one | Fields that nothing fills read as values, which is the very mistake that 0.9 mends. The designs were argued and not run, so several would be wrong |
| **Move each version once, and let its content change until the release** | one | Chosen. Data that an unreleased build wrote need not open in the next |

## The rule

A field comes with the fix that fills it. The ledger's entries are hashed and never rewritten, so a fix adds a kind of entry, and the old kinds keep their meaning.

| format | 0.8.0 | 0.9.0 | what goes into it |
|---|---|---|---|
| The ledger, its backups and hubs' copies | 7 | 8 | What watched time rests on, dismissals that release, when an output took a route, an end that restates its attack's start, and traffic in backups |
| Reports | 5 | 6 | The revision behind a sender's calm, an owner's debts, and encryption |
| Messages between servers | 6 | 7 | Whether a server holds all traffic and profiles, and whatever reports and the ledger gain |
| Profiles, traffic, rings, owners' files, outboxes and the controller's state | see [testing](../docs/testing.md#formats) | one more each, from its first change | Whose a header is and which fields are guesses, checksums, revisions, debts, and what was taken |

The first three moved before any fix, so that 0.8.0 refuses a folder or a peer of any build in between. `crates/store/tests/store/release_0_8.rs` opens what the released 0.8.0 wrote: a killed server's slots, a checkpoint, and a backup.

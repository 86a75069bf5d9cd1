# Upgrading the ledger to format 2

The code is `crates/store/src/format1` and `crates/server/src/upgrade.rs`.

**Problem.** Format 1 had a log for each region. A verdict may have been shown while it was still only a vote on two disks, and members' histories may end at different places.
All of that must become one chain, with nothing lost, whoever crashes meanwhile.

Every member must answer. For each region the history is the longest one, plus the highest vote for the slot after it, in format 1's own order of ballots. That order
depends on the fields of the old `Verdict`, so those types are frozen copies.

| who converts | for | against |
|---|---|---|
| Every member, alike | Each has the whole history at once | They must all compute the same bytes. One that is wiped half-way changes what a slower one computes |
| One member; the rest join as empty disks | It is the path of `recover` and of a lost disk, which are tested anyway | The others serve no history until they have fetched it |

0.4.0 had the second, which [left the history on one disk](bugs/upgrade-left-one-copy.md) for a while. Now one member converts first, and the others then convert to the same slots, with its hashes as the check.
The old files are opened behind an overlay in memory, since redb repairs a crashed file by writing to it. So they never change, and a crash just starts the upgrade again.
A server that finds the new ledger already founded asks for the verdict at each of its own heads, and joins only if they match. That covers a disk that is rolled back to before the upgrade, and a foreign one.

| trial of 0.4.0, with files written by the released 0.3.0 | result |
|---|---|
| Three servers under a flood, one of them 4 verdicts behind | History served 0.2 s after the start. The open /24 became an attack, narrowed to the host, and ended with the flood. The old files were unchanged. |
| 5 million verdicts, at a load average of 26 on 32 cores | Ready after 8.7 s. All three served all history 23 s later. 2,600 sampled verdicts were equal. Peak memory 35 MB. |

The first trial's files are `tests/fixtures/ledgers-v1`. The outage grows with the history: some three minutes for 100 million verdicts, extrapolated. Converting in the
background while the old release runs would hide it, and was not worth a second mechanism for a single upgrade.

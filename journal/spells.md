# Keeping floods on whole links through an outage

## The problem

Only judges find a flood on whole links, from reports that count for a second. One that ended while they were all down was lost.

## Options

| option | outcome |
|---|---|
| Run a judge in each collector, and put its runs in the outbox | Not built. It does nothing for split cells and lone vantages |
| Tape the pages of link reports | Not built. That is 40 pages a second, nearly all calm |
| **Keep only the times in which each link showed a flood, and count those afterwards** | Chosen. In the rig, two floods were each recorded once and dated to within 0.7 s, in three layouts and four kinds of outage |

A sender drops a spell if a judge with a quorum told of an alarm while it lasted. Otherwise a flood that straddles an outage would become two attacks, which [tapes](tapes.md) tried and took back.
A page waits 10 s at the judge, so that a victim's tape is recorded first and explains it. That time is a guess. It delays the record, and releases nothing: only the ledger's receipt does.

## What failed

Of 27 further scenes with faults, five showed two mistakes. A split cell lost a flood when only one half was cut off, since the other was answered and kept nothing. Notes now say when too few links are heard.
And a restart after a step of the clock recorded floods again under wrong dates. Saved pages now go by the monotonic clock, until their machine reboots. The rig takes each start for a reboot, so [the test](bugs/mended-clock-moved-spells.md) is the collector's.

## What is left

A flood that begins in an outage and outlasts it is [recorded in two parts](bugs/links-flood-lacked-its-unheard-part.md). Pages are given up after 23 hours, since a judge's clock reaches back only a day.

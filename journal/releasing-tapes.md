# When a sender may drop its tape

## The problem

Two timers decided it: 1.5 s of quiet began a playback, and 5 s later the tape went. Senders that returned 3 s apart lost their flood.

## Options

| option | outcome |
|---|---|
| Longer timers | Not built. Any gap can be longer |
| Play only once every sender is back | Not built. One dead or lying sender would hide every taped flood |
| Take a sender that is heard, and sends no tape, to have none | Not built. Lost answers look the same |
| **Senders say what they have. Play again for each late tape, and release on the ledger's receipt once none can come** | Chosen. In the rig, tapes met 3 s and 24 s apart, and across a restart of their judge |

With every sender present, a playback no longer waits for quiet. An attack whose end was taped closed 0.9 s after its judges' return, where it took over 2 s.
A tape that is recorded but not released is sent again before the next one, and its oldest pages give way if both do not fit.

## What is left

A sender that is answered keeps no tape. The judges [keep its pages](bugs/half-taped-flood.md), but only in memory.
A tape that comes after its flood was recorded adds nothing to the size.

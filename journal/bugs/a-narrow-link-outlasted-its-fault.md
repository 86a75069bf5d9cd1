# In the simulator, a narrow link outlasted its fault

**Found by** the simulator's sweep, when [a change to the owners' reports](../what-an-owner-may-claim.md) moved its random draws.

**How it showed.** On seed 437 all faults ended at 3.16 s, but no member heard s4 until 6.08 s. So the servers were not ready 2 s after the healing.

**A wrong guess** was a weakness in the ledger's recovery.

**Cause.** s4's link was narrowed to 10 kB a second for the last 0.6 s. The simulator worked out a message's time on the link when it was queued, at that rate for all of its bytes. One large message thus kept the link busy for 3 s after the fault's end, and all datagrams behind it were dropped. The checker rightly took the network for healed.

**Fix.** What is still queued when the fault ends goes on at the full rate. While the fault lasts nothing changes, and nor does any limit, seed or checker.

**Test.** `every_promise_holds_over_a_sweep`.

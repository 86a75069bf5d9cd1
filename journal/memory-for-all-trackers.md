# One limit of memory for a process's trackers

**The problem.** Each tracker could take 1 GiB. A collector has up to 64 cells, and each replay on a server starts another tracker, so a campaign through many cells had no bound short of the kernel's. A review found this by reading.

| option | why not, or what it costs |
|---|---|
| Divide the limit evenly at the start | A server with 8 GB and 24 cells would give each 170 MB, although a storm seldom fills more than one. Cells also come and go |
| Watch the process's resident size, and shrink the trackers when it is high | It would be a mechanism that watches another. The allocator also gives memory back late, so it would go on shrinking |
| **Half evenly, and half to whoever asks first** | Chosen. It is the rule by which a tracker already divides its room among routers |

The limit is half of the control group's, or else of the machine's memory. No tracker has less than before until the process is short of memory. Each shard tells what it holds when it compares notes with its cell's others, which costs three loads of shared counters in each poll, and a write for each 64 KiB of change.

**Test.** `any_number_of_full_trackers_keep_within_one_limit_and_each_has_its_share`.

**Not charged.** Open floods, a tracker's tables of counts, the outbox and the fold's ended attacks have only their own bounds, or none. So the process's figure is not yet a bound on all that it takes. Hubs and controllers have no budget. The controller's two channels to its speakers stay unbounded, since it sends a speaker nothing more until that has answered.

# A removed cell stayed in the metrics

**Found by** an independent test of the manual, run by a model.

**How it showed** `FloodwatchJudgeDeaf` went on firing, after about one revision in a hundred.

**Cause** The gauges were cleared once, and a view from the last revision's judge could still be in the queue.

**Fix** Only cells that the server judges now reach the gauges.

**What did not work** Nothing else was tried.

**Cost** A search of the cells for each view.

**Test** Only the find's script: it is a race between two threads.

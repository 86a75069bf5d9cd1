# A member never rejoined over a slow link

**Found by** an independent test of the server, run by a model, with a checkpoint of 2.5 MB on links of 50 Mbit/s.

**How it showed.** A member that had been down said `catching up` for ever, while its peers sent it the checkpoint again every second.

**Cause.** A message that is 195 ms later than its sender's others is dropped, as a sign of [a restored machine](../restored-machines.md). Heartbeats go by UDP and overtake the stream, so any large message was late, and each heartbeat
reset the doubt that an echo could have cleared. Behind that, a receiver dropped a link on which one frame took 10 s, and an errand had 30 s in all. The model check missed it because its links had one queue.

**Fix.** Slots and checkpoints are true whoever tells them, so they are taken however late. A welcome is not: it can hold a megabyte of votes, and a restored machine's would be wrong. A late one is now held until a later message of the same
process shows that it has heard us since, which is the proof that a late message always needed. Connections time out on silence, not on a frame's length. A large answer is asked for again while it is on its way, so a page is not repeated at once,
and large frames that queued behind a slow one are dropped. The model check's links can now let datagrams overtake.

**What did not work.** With only the first change, repeated pages of slots filled the queue of a link of 10 Mbit/s, and held up a commit by 100 ms where the test allows 90.

**Cost.** A late welcome takes a round trip and a tick more. A lost page of slots is repeated after up to a second, where it was 50 ms. It goes by TCP, so only a broken connection loses it.

**Test.** The two tests named `..._much_later_than_heartbeats` in `lab/modelcheck/tests/history.rs`, and those in `crates/server/src/peers/wire.rs`.

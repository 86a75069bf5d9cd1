# Copies that begin in a pause of their router

**Problem.** Old bytes that come while their sender is silent are taken for a sender that has begun again, so that a capture can be played in a loop. If they were late copies, the sender's memory was wiped, or an sFlow stream of their own was opened. Every later copy then counted too: twice the traffic, for good.

**What tells them apart** is what comes next. A loop's first pass never goes on, and a copied router does. So the memory is kept, and a stream that began by repeating another is dropped as soon as that one is heard again. The copies of the pause itself still count.

**Dropped:** taking all repeated bytes for copies. It would delete half of `fingerprints.rs`, and no real router repeats a datagram. But a capture that is played in a loop would then go silent after its first pass.

**Not cured:** a copy that is older than the memory, of two minutes or 16,384 datagrams. Its number and uptime are those of a line card that started later.

**Cost.** The search of up to 32,768 fingerprints ran after every pause of twice the usual length. A profile at 6 million samples a second gave it 136 of the readers' 810 ns a sample. It now runs only for a datagram whose number has fallen back.

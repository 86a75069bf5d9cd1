//! Moves a tape of 0.7.0 into the ring, from which the cell's owners then recall it.

use floodwatch_migrate::tapes::{BadTape, Tape};
use floodwatch_model::ids::CellId;
use floodwatch_model::time::{Mono, Now};
use floodwatch_model::wire::budget::Budget;
use floodwatch_relay::{Ring, Sender, SenderSettings};

use super::Collector;

impl Collector {
    /// Call it before any traffic. A tape can be larger than the ring's memory, so `do_chores` is called on the way.
    pub fn take_tape(
        &self,
        now: Now,
        budget: Budget,
        (cell, file): (CellId, &[u8]),
        mut do_chores: impl FnMut(&mut Ring),
    ) -> Result<(), BadTape> {
        let tape = Tape::read(file, now, self.machine)?;
        let Some(start) = tape.starts_at() else { return Ok(()) };
        // If it is moved twice, an owner takes the second pages for copies of the first.
        let boot =
            u64::from_le_bytes(*blake3::hash(file).as_bytes().first_chunk().expect("a hash is longer"));
        let (routers, pages_per_s) = (tape.routers.clone(), budget.spare_per_s(&tape.routers));
        let mut sender =
            Sender::new(start, SenderSettings { routers, owners: 0, pages_per_s, boot, seed: boot });
        let mut spool = |date: Mono, page: &[u8]| {
            let ring = &mut *self.ring();
            ring.push_dated(cell, date, page);
            do_chores(ring);
        };
        tape.play(|at, stream| sender.take(at, stream, &mut spool));
        sender.flush(spool);
        Ok(())
    }
}

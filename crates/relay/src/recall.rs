//! An owner's question for the pages of some time, and a sender's answers from its ring.

use std::cell::Cell;
use std::ops::{ControlFlow, Range};

use floodwatch_model::ids::CellId;
use floodwatch_model::time::{Mono, UnixMs};
use floodwatch_model::wire::MAX_BODY;
use serde::{Deserialize, Serialize};

use crate::Ring;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recall {
    pub time: Range<UnixMs>,
    /// What the steps of the answers so far add up to.
    pub cursor: u64,
}

/// The head of an answer. A page of the ring follows it, or nothing if that time has no more.
#[derive(Serialize, Deserialize)]
pub struct Recalled {
    /// Tells one replay's answers from another's.
    pub tag: u16,
    pub cursor: u64,
    pub step: u64,
    pub date: UnixMs,
}

impl Recall {
    /// Gives `send` the next answers, until that breaks or the disk must be read. `flush` adds the page that is still
    /// filling, before it says that there are no more.
    pub fn answer(
        &self,
        now: Mono,
        (ring, cell): (&mut Ring, CellId),
        flush: impl FnOnce(&mut Ring),
        mut send: impl FnMut(&[u8]) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        ring.on_recall(now, cell, self.time.start);
        let cursor = Cell::new(self.cursor);
        let mut send = |next: Option<u64>, date, page: &[u8]| {
            let (body, step) = (&mut [0; MAX_BODY], next.map_or(0, |next| next - cursor.get()));
            let head = Recalled { tag: self.time.end.0 as u16, cursor: cursor.get(), step, date };
            let len = postcard::to_slice(&head, body).expect("a head fits").len();
            // No sender has spooled a longer page.
            let Some(rest) = body.get_mut(len..len + page.len()) else { return ControlFlow::Continue(()) };
            rest.copy_from_slice(page);
            cursor.update(|cursor| cursor + step);
            send(&body[..len + page.len()])
        };
        let mut read = |ring: &mut Ring| {
            ring.read(now, (cell, self.time.clone()), cursor.get(), |next, date, page| {
                send(Some(next), date, page)
            })
        };
        read(ring)?;
        flush(ring);
        read(ring)?;
        send(None, self.time.end, &[])
    }
}

//! An owner's question for the pages of some time, and a sender's answers from its ring.

use std::cell::Cell;
use std::ops::{ControlFlow, Range};

use floodwatch_model::ids::CellId;
use floodwatch_model::time::{Mono, UnixMs};
use floodwatch_model::wire::MAX_BODY;
use floodwatch_stream::time::Ms;
use serde::{Deserialize, Serialize};

use crate::Ring;

/// A sender works on a question for this long at most, and an owner waits as long for an answer.
pub const PATIENCE_MS: Ms = 2000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recall {
    pub time: Range<UnixMs>,
    /// What the steps of the answers so far add up to.
    pub cursor: u64,
    /// How many answers it wants.
    pub pages: u32,
    /// Whether new records should leave it half of the budget.
    pub is_urgent: bool,
}

/// The head of an answer. A page of the ring follows it, or nothing if the ring has no more until that date.
#[derive(Serialize, Deserialize)]
pub struct Recalled {
    /// Tells one replay's answers from another's.
    pub tag: u16,
    pub cursor: u64,
    pub step: u64,
    pub date: UnixMs,
}

impl Recall {
    /// Gives `send` the next answers and moves on past them, until that breaks or the disk must be read. `flush` adds the
    /// page that is still filling, before it says that there are no more.
    pub fn answer(
        &mut self,
        now: Mono,
        (ring, cell): (&mut Ring, CellId),
        flush: impl FnOnce(&mut Ring),
        mut send: impl FnMut(&[u8]) -> ControlFlow<()>,
    ) {
        ring.on_recall(now, cell, self.time.start);
        let (cursor, pages) = (Cell::from_mut(&mut self.cursor), &mut self.pages);
        let mut send = |next: Option<u64>, date, page: &[u8]| {
            let (body, step) = (&mut [0; MAX_BODY], next.map_or(0, |next| next - cursor.get()));
            let head = Recalled { tag: self.time.end.0 as u16, cursor: cursor.get(), step, date };
            let len = postcard::to_slice(&head, body).expect("a head fits").len();
            // No sender has spooled a longer page.
            let Some(rest) = body.get_mut(len..len + page.len()) else { return ControlFlow::Continue(()) };
            rest.copy_from_slice(page);
            cursor.update(|cursor| cursor + step);
            *pages = next.map_or(0, |_| pages.saturating_sub(1));
            send(&body[..len + page.len()])?;
            if *pages > 0 { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        };
        let mut read = |ring: &mut Ring| {
            ring.read(now, (cell, self.time.clone()), cursor.get(), |next, date, page| {
                send(Some(next), date, page)
            })
        };
        if read(ring).is_continue() {
            flush(ring);
            if read(ring).is_continue() {
                _ = send(None, self.time.end.min(ring.present(now)), &[]);
            }
        }
    }
}

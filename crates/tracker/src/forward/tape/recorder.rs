//! A sender's tapes: the one that it writes, and the one that it sends.

use floodwatch_model::wire::MAX_BODY;

use super::{LONGEST_MS, Piece, Stage, Stock, most_bytes, take_page};
use crate::forward::page::Item;
use crate::forward::pager::{Outgoing, Pager};
use crate::forward::rise::REPEAT_MS;
use crate::routers::Routers;
use crate::time::Ms;

/// A piece fills a page, but for the page's head and its own.
const PIECE_BYTES: usize = MAX_BODY - 32;

#[derive(Default)]
pub struct Recorder {
    /// Pages, each after its length in two bytes.
    written: Vec<u8>,
    /// The rest is dropped if an answer comes after all.
    kept_bytes: usize,
    sending: Option<Sending>,
    /// How much of `written` the sender's file has. None if the file must be written anew.
    saved_bytes: Option<usize>,
    has_changed: bool,
    has_save_failed: bool,
}

/// Pages for the sender's file.
pub enum Unsaved {
    More(Vec<u8>),
    All(Vec<u8>),
}

impl Unsaved {
    /// Each can be restored without the others.
    pub fn pages(&self) -> impl Iterator<Item = &[u8]> {
        let (Self::More(tape) | Self::All(tape)) = self;
        let mut rest = &tape[..];
        std::iter::from_fn(move || {
            let before = rest;
            take_page(&mut rest).map(|_| &before[..before.len() - rest.len()])
        })
    }
}

struct Sending {
    id: u32,
    bytes: Vec<u8>,
    offset: usize,
    since: Ms,
    is_recorded: bool,
    ask_at: Ms,
}

impl Recorder {
    pub fn written_bytes(&self) -> usize {
        self.written.len()
    }

    /// Tells whether there is room for a rise that began when so many bytes had been written. Each may go on until half
    /// of what was left then is used, so that long floods leave room for later ones.
    pub fn room(&self, routers: &Routers) -> impl Fn(usize) -> bool + use<> {
        let most_bytes = most_bytes(routers.iter().count(), routers.roster);
        let needed_bytes = self.written.len() + 2 + MAX_BODY;
        move |earlier_bytes| needed_bytes <= most_bytes.midpoint(earlier_bytes)
    }

    pub fn write(&mut self, page: &[u8]) {
        self.written.extend((page.len() as u16).to_le_bytes().iter().chain(page));
    }

    /// No judge can still learn from the live pages what has been written so far.
    pub fn keep(&mut self) {
        self.has_changed |= self.kept_bytes < self.written.len();
        self.kept_bytes = self.written.len();
    }

    pub fn drop_unkept(&mut self) {
        self.written.truncate(self.kept_bytes);
    }

    pub fn take_unsaved(&mut self) -> Option<Unsaved> {
        let (sent, kept) =
            (self.sending.as_ref().map_or(&[][..], |it| &it.bytes), &self.written[..self.kept_bytes]);
        std::mem::take(&mut self.has_changed).then(|| match self.saved_bytes.replace(kept.len()) {
            Some(saved_bytes) => Unsaved::More(kept[saved_bytes..].to_vec()),
            None => Unsaved::All([sent, kept].concat()),
        })
    }

    /// Its next change or retry then gives all of its pages.
    pub fn on_save_failed(&mut self) {
        (self.saved_bytes, self.has_save_failed) = (None, true);
    }

    pub fn retry_failed_save(&mut self) {
        self.has_changed |= std::mem::take(&mut self.has_save_failed);
    }

    /// Takes pages from before a restart. The sender's monotonic clock now reads `ahead_ms` more at the same date.
    pub fn restore(&mut self, mut pages: &[u8], ahead_ms: Ms) {
        while let Some((&written_at, rest)) = take_page(&mut pages).and_then(<[u8]>::split_first_chunk) {
            let written_at = u32::from_le_bytes(written_at).wrapping_add(ahead_ms as u32);
            self.write(&[&written_at.to_le_bytes(), rest].concat());
        }
        self.kept_bytes = self.written.len();
    }

    /// Whether it waits for any judge to answer.
    pub fn has_unsent(&self) -> bool {
        self.kept_bytes > 0
    }

    /// `id` must differ from those of the sender's earlier tapes, also before a restart.
    pub fn on_answer(&mut self, now: Ms, id: u32, stage: Option<(u32, Stage)>, routers: &Routers) {
        self.drop_unkept();
        match (&mut self.sending, stage) {
            (Some(sending), Some((id, Stage::LacksFrom(offset)))) if sending.id == id => {
                sending.offset = sending.offset.min(offset as usize)
            }
            (Some(sending), Some((id, Stage::Released))) if sending.id == id => {
                (self.sending, self.saved_bytes, self.has_changed) = (None, None, true)
            }
            (Some(sending), Some((id, Stage::Recorded))) if sending.id == id => sending.is_recorded = true,
            _ => {}
        }
        let most_bytes = || most_bytes(routers.iter().count(), routers.roster);
        // A flood may reach from one tape into the next, so they are played as one if they fit.
        let gives_way = |it: &mut Sending| match it.is_recorded {
            true => self.kept_bytes > 0 || now > it.since + LONGEST_MS,
            false => {
                self.kept_bytes > 0
                    && it.offset == it.bytes.len()
                    && it.offset + self.kept_bytes <= most_bytes()
            }
        };
        if let Some(sent) = self.sending.take_if(gives_way) {
            self.splice(now, &sent.bytes, most_bytes());
        }
        if self.has_unsent() && self.sending.is_none() {
            self.sending = Some(Sending {
                id,
                bytes: std::mem::take(&mut self.written),
                offset: 0,
                since: now,
                is_recorded: false,
                ask_at: now,
            });
            self.saved_bytes = (self.saved_bytes == Some(self.kept_bytes)).then_some(0);
            self.kept_bytes = 0;
        }
    }

    /// Puts the tape that has been sent before the next, without the pages that are too old or too many.
    fn splice(&mut self, now: Ms, mut rest: &[u8], most_bytes: usize) {
        let is_recent = |mut tape: &[u8]| {
            let written_at = take_page(&mut tape).and_then(<[u8]>::first_chunk);
            written_at
                .is_some_and(|&at| Ms::from((now as u32).wrapping_sub(u32::from_le_bytes(at))) < LONGEST_MS)
        };
        while (rest.len() + self.written.len() > most_bytes || !is_recent(rest))
            && take_page(&mut rest).is_some()
        {}
        self.written = [rest, &self.written].concat();
        (self.kept_bytes, self.saved_bytes, self.has_changed) = (self.written.len(), None, true);
    }

    pub fn stock(&self) -> Stock {
        match &self.sending {
            _ if self.has_unsent() => Stock::Unsent,
            Some(sending) => Stock::Only(sending.id),
            None => Stock::Empty,
        }
    }

    /// It takes what the live pages have left of `pages`.
    pub fn send(&mut self, now: Ms, pages: usize, pager: &mut Pager<impl FnMut(Outgoing)>) {
        let Some(sending) = &mut self.sending else { return };
        while pager.sent < pages && sending.offset < sending.bytes.len() {
            pager.push(&sending.next_piece(PIECE_BYTES), false, false);
            pager.finish();
        }
        if now >= sending.ask_at {
            sending.ask_at = now + 4 * REPEAT_MS;
            pager.push(&sending.next_piece(0), false, true);
        }
    }
}

impl Sending {
    fn next_piece(&mut self, most_bytes: usize) -> Item {
        let end = self.bytes.len().min(self.offset + most_bytes);
        let offset = std::mem::replace(&mut self.offset, end);
        let bytes = self.bytes[offset..end].to_vec();
        Item::Tape(Piece { tape: self.id, tape_bytes: self.bytes.len() as u32, offset: offset as u32, bytes })
    }
}

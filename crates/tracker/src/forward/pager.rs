//! Fills one page after another with a sender's items.

use floodwatch_model::wire::MAX_BODY;

use super::page::{Item, SamplesPage};
use crate::time::Ms;

/// The body of a datagram for each of the cell's judges.
pub struct Outgoing<'a> {
    pub body: &'a [u8],
    pub is_urgent: bool,
    pub asks_for_answer: bool,
}

pub struct Pager<F> {
    now: Ms,
    /// That of the next page.
    pub number: u32,
    body: Vec<u8>,
    is_urgent: bool,
    asks_for_answer: bool,
    pub sent: usize,
    /// How many of those asked for an answer.
    pub asked: usize,
    send: F,
}

impl<F: FnMut(Outgoing)> Pager<F> {
    pub fn new(now: Ms, number: u32, send: F) -> Self {
        Self {
            now,
            number,
            body: Vec::new(),
            is_urgent: false,
            asks_for_answer: false,
            sent: 0,
            asked: 0,
            send,
        }
    }

    pub fn push(&mut self, item: &Item, is_urgent: bool, asks_for_answer: bool) {
        let buffer = &mut [0; MAX_BODY];
        let bytes = postcard::to_slice(item, buffer).expect("any item fits a page");
        if self.body.len() + bytes.len() > MAX_BODY {
            self.finish();
        }
        if self.body.is_empty() {
            self.body.reserve(MAX_BODY);
            self.body.extend(SamplesPage::head(self.now, self.number));
            self.number = self.number.wrapping_add(1);
        }
        self.body.extend_from_slice(bytes);
        self.is_urgent |= is_urgent;
        self.asks_for_answer |= asks_for_answer;
    }

    pub fn has_begun_a_page(&self) -> bool {
        !self.body.is_empty()
    }

    /// Sends the page that has been begun, and says how many have been sent.
    pub fn finish(&mut self) -> usize {
        if !self.body.is_empty() {
            let [is_urgent, asks_for_answer] =
                [&mut self.is_urgent, &mut self.asks_for_answer].map(std::mem::take);
            (self.send)(Outgoing { body: &self.body, is_urgent, asks_for_answer });
            self.body.clear();
            self.sent += 1;
            self.asked += usize::from(asks_for_answer);
        }
        self.sent
    }
}

//! One region's relayed pages, while they wait for a thread to weigh them.
//!
//! Each sender's budget bounds its part. A turn takes all that has come, and thins what is too much with known weights. So
//! the queue fills only if its thread has no time at all. What is dropped then is a hole: its time is unheard, and replayed.

use std::collections::VecDeque;

use super::RelayedPage;

/// Some 50 MB.
const MOST_PAGES: usize = 32_768;

/// Each page has its `Way` back to its sender.
pub struct PageQueue<Way>(VecDeque<(RelayedPage, Way)>);

impl<Way> Default for PageQueue<Way> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<Way> PageQueue<Way> {
    /// Gives how many pages it has dropped. The oldest goes first, since the newest name a flood.
    pub fn push(&mut self, page: RelayedPage, way: Way) -> usize {
        self.0.push_back((page, way));
        self.0.drain(..self.0.len().saturating_sub(MOST_PAGES)).count()
    }

    /// A server reads its sockets in turn, which shuffles a collector's pages. An owner would ask for those that are behind.
    pub fn sorted(mut self) -> Self {
        self.0.make_contiguous().sort_by_key(|(page, _)| page.reply.order());
        self
    }
}

impl<Way> Iterator for PageQueue<Way> {
    type Item = (RelayedPage, Way);

    fn next(&mut self) -> Option<Self::Item> {
        self.0.pop_front()
    }
}

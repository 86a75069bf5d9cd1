//! Until when a router's deliveries are complete, and how much of its traffic they account for.
//!
//! A router may have several senders: line cards, export processes and a flow cache. It is complete only as far as
//! the slowest of them, and each counts in its coverage by the traffic that it usually carries.

use std::ops::Range;
use std::time::Duration;

use floodwatch_model::sample::Coverage;

use crate::timing::{Micros, mono};

/// Only a sender with this share of the busiest one's traffic can vouch for the router, or hold its watermark back.
pub const MAJOR_SHARE: f32 = 1.0 / 8.0;

pub trait Sender {
    /// The packets a second that it usually reports.
    fn volume(&self, now: Micros) -> f32;

    /// Whether it is too new for its volume to be known.
    fn is_starting(&self) -> bool {
        false
    }

    /// No more of its samples are expected from before this time.
    fn complete_until(&self, now: Micros) -> Micros;

    /// The first time after `from` at which it ceased to be heard, or was heard again. No stretch straddles that: a
    /// stretch has one share, and the samples of its heard part would be divided by the little share of the whole.
    fn next_edge(&self, from: Micros) -> Option<Micros>;

    /// As [`Coverage::longest_hole`], for the stretch that was taken last.
    fn longest_hole(&self) -> Micros {
        0
    }

    /// As [`Coverage::inactive_timeout`].
    fn inactive_timeout(&self) -> Micros {
        0
    }

    /// The share of its traffic in the stretch that was delivered. Stretches are taken once each, in order.
    fn take_share(&mut self, stretch: &Range<Micros>) -> f32;
}

/// Leaves out each sender that another has replaced. It would pass for a dead line card, and halve the coverage.
/// There are 128 at most.
#[inline]
pub fn without_replaced<T, F: Fn(&T, &T) -> bool>(
    all: &mut [T],
    is_replaced_by: F,
) -> impl Iterator<Item = &mut T> {
    let is_replaced = |old| all.iter().any(|new| is_replaced_by(old, new));
    let replaced = all.iter().rfold(0, |bits, old| bits << 1 | u128::from(is_replaced(old)));
    all.iter_mut()
        .enumerate()
        .filter_map(move |(place, sender)| (replaced >> place & 1 == 0).then_some(sender))
}

#[derive(Default)]
pub struct Watermark {
    /// `None` until the first poll. No time before that is ever covered.
    complete_until: Option<Micros>,
}

impl Watermark {
    /// The next stretch that has become complete, if any.
    #[inline(always)]
    pub fn advance(&mut self, now: Micros, senders: &mut [&mut (impl Sender + ?Sized)]) -> Option<Coverage> {
        let from = *self.complete_until.get_or_insert(now);
        let volumes = || senders.iter().map(|sender| sender.volume(now));
        let (total, major) = (volumes().sum::<f32>(), MAJOR_SHARE * volumes().fold(0.0, f32::max));
        let majors = senders.iter().filter(|sender| sender.is_starting() || sender.volume(now) >= major);
        let edges = majors.clone().filter_map(|sender| sender.next_edge(from));
        let stretch = from..majors.map(|sender| sender.complete_until(now)).chain(edges).min().unwrap_or(now);
        if stretch.is_empty() {
            return None;
        }
        self.complete_until = Some(stretch.end);
        // The senders of an idle link carry nothing, and count alike.
        let even = 1.0 / senders.len() as f32;
        let (mut share, mut longest_hole, mut inactive_timeout) = (0.0, 0, 0);
        for sender in senders {
            let part = if total > 0.0 { sender.volume(now) / total } else { even };
            share += part * sender.take_share(&stretch);
            longest_hole = longest_hole.max(sender.longest_hole());
            inactive_timeout = inactive_timeout.max(sender.inactive_timeout());
        }
        Some(Coverage {
            from: mono(from),
            complete_until: mono(stretch.end),
            share: share.min(1.0),
            longest_hole: Duration::from_micros(longest_hole),
            inactive_timeout: Duration::from_micros(inactive_timeout),
            has_unread: false,
        })
    }
}

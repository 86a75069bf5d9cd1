//! A spell is a time in which one link showed a flood. A sender repeats those that no judge may have heard.

use serde::{Deserialize, Serialize};

use super::DropReason;
use crate::link::{AXES, Rise};
use crate::names::VantageId;
use crate::run::Period;
use crate::time::UnixMs;

/// So many fit in a datagram.
pub const MAX_SPELLS: usize = 48;

/// A sender keeps so many pages, and a judge as many of that sender's. That is 48 spells for each of its routers, and
/// room for a small sender's outages besides, each of which begins a page.
pub fn most_pages(routers: usize) -> usize {
    routers + 16
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Spell {
    pub period: Period,
    pub vantage: VantageId,
    /// A place in [`crate::link::Axis::ALL`].
    pub axis: u8,
    /// Its greatest.
    pub rise: Rise,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpellsPage {
    /// A note gives it back once the sender may forget the page.
    pub id: u32,
    /// By the same clock as the spells, whatever its error.
    pub sent_at: UnixMs,
    /// Whether they are the unheard parts of floods whose other parts the judges have heard, or are hearing.
    pub are_parts: bool,
    pub spells: Vec<Spell>,
}

impl SpellsPage {
    pub fn write(&self, body: &mut [u8]) -> usize {
        postcard::to_slice(self, body).expect("a page has no more spells than fit").len()
    }

    pub fn read(body: &[u8]) -> Result<Self, DropReason> {
        let is_sound = |page: &Self| {
            let is_past = |it: &Spell| (it.period.from..=page.sent_at).contains(&it.period.until);
            page.spells.len() <= MAX_SPELLS
                && page.spells.iter().all(|it| is_past(it) && usize::from(it.axis) < AXES)
        };
        postcard::from_bytes(body).ok().filter(is_sound).ok_or(DropReason::Malformed)
    }
}

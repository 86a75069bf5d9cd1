//! Which samples a flood takes from a key. Keys, the rule and the floods all speak of that.

mod flood_test;
mod selector;

pub use floodwatch_model::run::{Mark, Role};

pub use self::flood_test::FloodTest;
pub use self::selector::Selector;
use crate::intake::Entry;
use crate::time::Ms;

/// A flood's place in its shard.
pub type FloodId = usize;

/// A flood's hold on some of a key's samples.
#[derive(Clone, Copy, Debug)]
pub struct Claim {
    pub selector: Selector,
    pub role: Role,
    pub holder: Holder,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holder {
    Flood(FloodId),
    /// The flood is over. Its samples from up to that time may still arrive, and must begin nothing.
    Ended {
        until: Ms,
    },
}

impl Claim {
    #[inline]
    pub fn takes(&self, entry: &Entry) -> bool {
        self.selector.selects(entry) && self.reaches(entry.at)
    }

    #[inline]
    pub fn reaches(&self, time: Ms) -> bool {
        !matches!(self.holder, Holder::Ended { until } if until < time)
    }

    /// A flood with no shape of its own leaves its samples in its key's log too, where a shape may still be found.
    #[inline]
    pub fn is_exclusive(&self) -> bool {
        self.role == Role::Shaped || self.flood().is_none()
    }

    pub fn flood(&self) -> Option<FloodId> {
        match self.holder {
            Holder::Flood(id) => Some(id),
            Holder::Ended { .. } => None,
        }
    }
}

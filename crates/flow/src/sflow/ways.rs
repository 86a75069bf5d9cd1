//! On which way through the router a packet was sampled. sFlow does not say.

use super::run::Run;
use super::sides::Sides;
use super::wire::Origin;
use crate::timing::{MAX_GAP, Micros};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Way {
    In,
    Out,
    /// Nothing says which. Most ports sample only on the way in.
    Unknown,
    /// Out, by its port's counters. Those of the other members of its LAG may not tell.
    CountedOut,
    /// It leaves by the interface that it came in by, or the roster says that both ways are sampled. Where both
    /// are, every second such sample is a repeat.
    Either {
        is_repeat: bool,
    },
}

/// One sampler's.
#[derive(Default)]
pub struct Ways {
    /// Until when it is known to sample on the way in, and on the way out.
    until: [Micros; 2],
    /// Of the samples that may be of either way, how many more were counted than left out.
    lead: i32,
    pub sides: Sides,
}

impl Ways {
    /// Whether any of its samples was surely taken on the way in.
    pub fn has_sampled_incoming(&self) -> bool {
        self.until[0] > 0
    }

    /// `home` is the sampler's own interface or LAG, if that is known. `are_both_listed` is the roster's word.
    #[inline]
    pub fn of(&mut self, now: Micros, home: Option<u32>, run: &Run, are_both_listed: bool) -> Way {
        let Origin { input, output, .. } = run.origin;
        if input == output || home.is_none() && are_both_listed {
            // A port that samples both ways sees such a packet twice.
            let is_shown = home == Some(input) && self.until.iter().all(|&until| now < until);
            let is_twice = are_both_listed || input != 0 && (is_shown || self.sides.are_both_sampled);
            let is_repeat = is_twice && self.lead > 0;
            self.lead += i32::from(is_twice) * if is_repeat { -1 } else { 1 } * run.count as i32;
            return Way::Either { is_repeat };
        }
        let is_out = output != 0 && home == Some(output);
        if is_out || (input != 0 && home == Some(input)) {
            self.until[usize::from(is_out)] = now + MAX_GAP;
        }
        match home {
            None => Way::Unknown,
            Some(_) if is_out => Way::Out,
            Some(_) => Way::In,
        }
    }
}

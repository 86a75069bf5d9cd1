//! The busiest destination prefixes over many slots: Space-Saving (Metwally et al. 2005).

use floodwatch_model::counters::Counters;
use floodwatch_model::target::Target;
use serde::{Deserialize, Serialize};

const PLACES: usize = 24;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Prefixes {
    /// As `Target::to_bits`; zero in a free place.
    targets: [u64; PLACES],
    /// A newcomer inherits the count of the prefix that it evicts, since it may have been evicted itself.
    at_most: [f32; PLACES],
    at_least: [f32; PLACES],
    /// All packets, listed or not.
    packets: f32,
}

impl Prefixes {
    pub fn add(&mut self, counters: &Counters) {
        self.packets += counters.packets as f32;
        for &(target, packets) in counters.top.iter().chain(&counters.wide).flatten() {
            let place = self.place_of(target).unwrap_or_else(|| {
                let place = self.quietest();
                (self.targets[place], self.at_least[place]) = (target.to_bits(), 0.0);
                place
            });
            self.at_most[place] += packets as f32;
            self.at_least[place] += packets as f32;
        }
    }

    pub fn fade(&mut self, factor: f32) {
        for count in self.at_most.iter_mut().chain(&mut self.at_least).chain([&mut self.packets]) {
            *count *= factor;
        }
    }

    /// An upper bound on the prefix's share of all packets.
    pub fn share(&self, target: Target) -> f32 {
        let place = self.place_of(target).unwrap_or_else(|| self.quietest());
        (self.at_most[place] / self.packets.max(1.0)).min(1.0)
    }

    /// Each listed prefix, with a lower bound on its packets.
    pub fn iter(&self) -> impl Iterator<Item = (Target, f32)> {
        let listed = self.targets.iter().zip(self.at_least);
        listed.filter_map(|(&bits, packets)| Some((Target::from_bits(bits)?, packets)))
    }

    pub fn numbers(&self) -> impl Iterator<Item = &f32> {
        self.at_most.iter().chain(&self.at_least).chain([&self.packets])
    }

    fn place_of(&self, target: Target) -> Option<usize> {
        self.targets.iter().position(|&bits| bits == target.to_bits())
    }

    fn quietest(&self) -> usize {
        // Counts are never negative, so their bits sort as they do.
        (0..PLACES).min_by_key(|&place| self.at_most[place].to_bits()).unwrap_or_default()
    }
}

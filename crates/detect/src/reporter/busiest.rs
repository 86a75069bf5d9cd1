//! The busiest destination prefixes over many slots: Space-Saving (Metwally et al. 2005).

use floodwatch_model::target::Target;

const PLACES: usize = 12;

#[derive(Clone, Debug, Default)]
pub(super) struct Busiest {
    targets: [Option<Target>; PLACES],
    /// A newcomer inherits the rank of the prefix that it evicts, since it may have been evicted itself.
    ranks: [f32; PLACES],
    /// Since the prefix took its place.
    packets: [f32; PLACES],
}

impl Busiest {
    pub fn add(&mut self, target: Target, packets: f32) {
        let known = self.targets.iter().position(|&listed| listed == Some(target));
        // Ranks are never negative, so their bits sort as they do.
        let lowest = || (0..PLACES).min_by_key(|&place| self.ranks[place].to_bits());
        let place = known.or_else(lowest).unwrap_or_default();
        if known.is_none() {
            (self.targets[place], self.packets[place]) = (Some(target), 0.0);
        }
        self.ranks[place] += packets;
        self.packets[place] += packets;
    }

    pub fn halve(&mut self) {
        self.ranks.iter_mut().chain(&mut self.packets).for_each(|packets| *packets *= 0.5);
    }

    /// Each listed prefix with a lower bound on its packets.
    pub fn iter(&self) -> impl Iterator<Item = (Target, f32)> {
        (0..PLACES).filter_map(|place| Some((self.targets[place]?, self.packets[place])))
    }
}

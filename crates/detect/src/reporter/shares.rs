//! Each destination prefix's usual share of the packets: a Count-Min sketch (Cormode and Muthukrishnan
//! 2005). It errs only upwards, so a busy bystander is never taken for a new target.

use floodwatch_model::counters::Counters;
use floodwatch_model::target::Target;
use serde::{Deserialize, Serialize};

const ROW: usize = 128;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Shares {
    /// Differs between vantages, so that a collision hides a target from one of them and not from the cell.
    salt: u64,
    /// All packets, listed or not.
    packets: f32,
    /// Two rows, in pieces that serde can take.
    buckets: [[f32; ROW / 4]; 8],
}

impl Shares {
    pub fn new(salt: u64) -> Self {
        Self { salt, ..Self::default() }
    }

    pub fn add(&mut self, counters: &Counters) {
        self.packets += counters.packets as f32;
        for &(target, packets) in counters.top.iter().flatten() {
            self.count(target, packets as f32);
        }
        let picks = || counters.picks.iter().flatten().map(|pick| pick.target);
        let packets = counters.packets as f32 / picks().count() as f32;
        for target in picks() {
            let is_listed = counters.top.iter().flatten().any(|&(listed, _)| listed == target);
            for &width in &widths(target)[usize::from(is_listed)..] {
                self.count(target.widened(width), packets);
            }
        }
    }

    fn count(&mut self, target: Target, packets: f32) {
        for bucket in self.buckets_of(target) {
            self.buckets.as_flattened_mut()[bucket] += packets;
        }
    }

    pub fn fade(&mut self, factor: f32) {
        self.packets *= factor;
        for packets in self.buckets.as_flattened_mut() {
            // Left to fade for ever it would turn subnormal, which is slow.
            *packets = if *packets > 1e-3 { *packets * factor } else { 0.0 };
        }
    }

    /// For a prefix of a width that is counted.
    pub fn of(&self, target: Target) -> f32 {
        let [first, second] = self.buckets_of(target).map(|bucket| self.buckets.as_flattened()[bucket]);
        (first.min(second) / self.packets.max(1.0)).min(1.0)
    }

    /// That of the counted prefix around it; or else of those that hold the sorted targets `inside` it.
    pub fn of_any(&self, prefix: Target, inside: impl Iterator<Item = Target>) -> f32 {
        let widths @ [.., widest] = widths(prefix);
        if let Some(more) = widths.into_iter().find_map(|width| width.checked_sub(prefix.width())) {
            return self.of(prefix.widened(more));
        }
        let mut last = None;
        let parts = inside.map(|target| target.widened(widest));
        parts.filter(|&part| last.replace(part) != Some(part)).map(|part| self.of(part)).sum()
    }

    pub fn numbers(&self) -> impl Iterator<Item = &f32> {
        self.buckets.as_flattened().iter().chain([&self.packets])
    }

    /// Saved baselines depend on this hash, so it is spelled out: SplitMix64's mixing steps.
    fn buckets_of(&self, target: Target) -> [usize; 2] {
        let mut hash = target.to_bits() ^ self.salt.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        hash = (hash ^ hash >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        hash = (hash ^ hash >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        [(hash >> 57) as usize, ROW + (hash >> 50) as usize % ROW]
    }
}

/// Those that are counted: /24, /20 and /16 in IPv4, and /48, /40 and /32 in IPv6.
fn widths(target: Target) -> [u8; 3] {
    if target.is_v6() { [0, 8, 16] } else { [0, 4, 8] }
}

//! A link's baseline as versions 0.1 to 0.3 saved it. Only the order and types of the fields matter.

use floodwatch_model::link::{AXES, Axis};
use floodwatch_model::time::UnixMs;
use serde::Deserialize;

const SLOTS_A_SECOND: f32 = 100.0;

/// Levels, and two deviations.
type Profile = [[f32; 8]; 3];

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Baseline {
    /// When the vantage last measured anything.
    pub measured: UnixMs,
    _was_relearned: bool,
    _lessons: u32,
    _samples: f32,
    _seen: Profile,
    normal: Profile,
    _prefix_sketch: (u64, f32, [[f32; 32]; 8]),
}

impl Baseline {
    /// Where format 1 counted a wider class, that is the normal: too high is the safe side.
    /// It did not count SYN-ACKs or RSTs, which start at zero.
    pub fn normal_pps(&self) -> [f32; AXES] {
        let [in_a_slot, _bytes, syn, reflected, udp, icmp, ..] = self.normal[0];
        let shares: [f32; AXES] = Axis::ALL.map(|axis| match axis {
            Axis::Packets => 1.0,
            Axis::Syn => syn,
            Axis::SynAck | Axis::Rst => 0.0,
            Axis::Reflected | Axis::Fragment => reflected,
            Axis::Icmp => icmp,
            Axis::SmallUdp => udp,
        });
        shares.map(|share| share * in_a_slot * SLOTS_A_SECOND)
    }
}

//! How much of a key's normal can be of one length.
//!
//! Normals are kept by class. Without this, a flood of one size would have to outgrow all sizes of its class.
//! Lengths share a few counters, to which collisions and liars can only add. At worst the whole normal counts.

use floodwatch_model::claim::Class;

pub const COUNTERS: usize = 32;

/// In samples a second.
#[derive(Clone, Debug, Default)]
pub struct Lengths {
    learned: [f32; COUNTERS],
    /// What is left of a normal that was learned elsewhere, and may be of any length.
    unknown: f32,
}

impl Lengths {
    /// For a normal of `rate` whose lengths are not known.
    pub fn unknown(rate: f32) -> Self {
        Self { unknown: rate, ..Self::default() }
    }

    /// Whether any shape of the class is of one length.
    pub fn counts(class: Class) -> bool {
        matches!(class, Class::Ack | Class::Request | Class::Udp | Class::Service | Class::Other)
    }

    pub fn fade(&mut self, gain: f32) {
        self.learned.iter_mut().chain([&mut self.unknown]).for_each(|rate| *rate *= 1.0 - gain);
    }

    pub fn add(&mut self, class: Class, length: u16, rate: f32) {
        self.learned[place(class, length)] += rate;
    }

    pub fn at_most(&self, class: Class, length: u16) -> f32 {
        self.learned[place(class, length)] + self.unknown
    }

    pub fn learned(&self) -> [f32; COUNTERS] {
        self.learned
    }
}

pub fn place(class: Class, length: u16) -> usize {
    ((u32::from(length) | (class as u32) << 16).wrapping_mul(0x9e37_79b1) >> (32 - COUNTERS.ilog2())) as usize
}

//! Tells an attack's samples from the rest of its victim's traffic, for whoever has only the attack's record.

use floodwatch_model::attack::Vector;
use floodwatch_model::run::VectorSet;
use floodwatch_model::sample::Sample;
use floodwatch_model::shape::Class;
use ipnet::IpNet;

use super::Selector;
use crate::prefix::Prefix;

pub struct FloodTest {
    victim: Prefix,
    /// One for each vector, which together take less than one for all would.
    selectors: Vec<Selector>,
}

impl FloodTest {
    pub fn new(victim: IpNet) -> Self {
        Self { victim: victim.into(), selectors: Vec::new() }
    }

    pub fn add(&mut self, vectors: VectorSet, source_ports: &[u16]) {
        for vector in vectors.iter() {
            let by_port = source_ports.chunks(1).filter(|_| vector == Vector::Reflection);
            let whole = (by_port.clone().count() == 0).then_some(&[][..]);
            for ports in by_port.chain(whole) {
                let selector = Selector::of_vectors(self.victim, vector.into(), ports);
                if !self.selectors.contains(&selector) {
                    self.selectors.push(selector);
                }
            }
        }
    }

    pub fn selects(&self, sample: &Sample) -> bool {
        let (class, &Sample { destination, length, source_port, .. }) = (Class::of(sample), sample);
        self.selectors.iter().any(|own| own.selects_packet(class, destination, length, source_port))
    }
}

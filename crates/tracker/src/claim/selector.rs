//! Which samples belong to a flood.

use floodwatch_model::attack::{REFLECTORS, Vector};
use floodwatch_model::run::{Mark, VectorSet};
use floodwatch_model::shape::{Class, Shape};
use floodwatch_rule::{sieve, tiers};

use crate::classes::ClassSet;
use crate::intake::Entry;
use crate::prefix::Prefix;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Selector {
    pub victim: Prefix,
    pub classes: ClassSet,
    pub mark: Mark,
}

impl Selector {
    pub fn of_shape(victim: Prefix, shape: Shape, mark: Mark) -> Self {
        let classes = match shape {
            _ if tiers::vector(shape) == Vector::Volume => &Class::ALL,
            _ if shape.is_amplified() => sieve::classes(Shape::Amplified),
            _ => sieve::classes(shape),
        };
        Self { victim, classes: classes.iter().copied().collect(), mark }
    }

    /// Whether no sample can be of both.
    pub fn excludes(&self, other: &Self) -> bool {
        (self.classes & other.classes).is_empty()
            || match (self.mark, other.mark) {
                (Mark::Length(own), Mark::Length(other))
                | (Mark::SourcePort(own), Mark::SourcePort(other)) => own != other,
                _ => false,
            }
    }

    /// All that a flood of those vectors can consist of. A run's baseline is of this, so that it holds for any shape.
    pub fn of_vectors(victim: Prefix, vectors: VectorSet, source_ports: &[u16]) -> Self {
        let reflectors = (0..).zip(REFLECTORS).filter(|&(_, (_, vector))| vectors.contains(vector));
        let reflectors = reflectors.fold(0, |bits, (place, _): (u32, _)| bits | 1 << place);
        let is_part = |class: Class| match class {
            _ if vectors.contains(Vector::Volume) => true,
            Class::Amplified => reflectors != 0,
            Class::Tail | Class::Service if reflectors != 0 => true,
            Class::Udp if vectors.contains(Vector::Reflection) => true,
            // Exports with no flags pass for acknowledgements.
            Class::Ack | Class::Bulk | Class::Request if vectors.contains(Vector::Tcp) => true,
            _ => vectors.contains(tiers::vector(Shape::Only(class))),
        };
        let mark = match *source_ports {
            [port] if vectors == Vector::Reflection.into() => Mark::SourcePort(port),
            _ if vectors.iter().count() == u32::count_ones(reflectors) as usize => {
                Mark::Reflectors(reflectors)
            }
            _ => Mark::Any,
        };
        Self { victim, classes: Class::ALL.into_iter().filter(|&class| is_part(class)).collect(), mark }
    }

    #[inline]
    pub fn selects(&self, entry: &Entry) -> bool {
        self.selects_packet(entry.class, entry.destination, entry.length, entry.source_port)
    }

    #[inline]
    pub fn selects_packet(&self, class: Class, destination: u128, length: u16, source_port: u16) -> bool {
        self.classes.has(class)
            && self.victim.has(destination)
            && match self.mark {
                Mark::Any => true,
                Mark::Length(own) => length == own,
                Mark::SourcePort(port) => source_port == port,
                Mark::Reflectors(bits) => {
                    class == Class::Tail
                        || Class::reflector(source_port).is_some_and(|place| bits >> place & 1 == 1)
                }
            }
    }
}

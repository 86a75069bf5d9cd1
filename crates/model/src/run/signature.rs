//! How a run's owner tells its flood from the victim's other traffic.

use serde::{Deserialize, Serialize};

use crate::shape::Shape;

/// All that the next owner needs to weigh the flood as this one did.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Signature {
    pub shape: Shape,
    pub mark: Mark,
    pub role: Role,
    /// The usual packets a second of just that traffic.
    pub baseline_pps: u64,
}

/// What narrows a flood down within the classes of its shape.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Mark {
    Any,
    Length(u16),
    SourcePort(u16),
    /// A bit for each of the [reflectors](crate::attack::REFLECTORS) that it comes from. Later fragments have no ports,
    /// and all count.
    Reflectors(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Role {
    /// It has a hostile shape, and takes its samples out of every log.
    Shaped,
    /// It has only risen together with another flood on its victim.
    Part,
    /// It is all of its victim's traffic.
    Volume,
}

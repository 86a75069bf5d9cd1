//! A set of classes of packet in one word.

use std::ops::{BitAnd, BitOr, BitOrAssign, Sub};

use floodwatch_model::shape::{CLASSES, Class};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct ClassSet(u32);

impl ClassSet {
    pub const ALL: Self = Self((1 << CLASSES) - 1);
    /// Those of the shapes that are [never learned](floodwatch_rule::tiers::is_never_learned).
    pub const NEVER_LEARNED: Self = {
        use Class::*;
        Self::of(&[Syn, SynAck, Rst, OddFlags, Icmp, Amplified, Tail])
    };

    const fn of(classes: &[Class]) -> Self {
        match classes {
            [] => Self(0),
            [first, rest @ ..] => Self(1 << *first as u32 | Self::of(rest).0),
        }
    }

    #[inline]
    pub fn has(self, class: Class) -> bool {
        self.0 >> class as u32 & 1 == 1
    }

    /// How many of its classes come before that one.
    #[inline]
    pub fn rank(self, class: Class) -> usize {
        (self.0 & ((1 << class as u32) - 1)).count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    #[inline]
    pub fn iter(self) -> impl Iterator<Item = Class> + Clone {
        crate::bits::ones(self.0.into()).map(|place| Class::ALL[place])
    }
}

impl From<Class> for ClassSet {
    #[inline]
    fn from(class: Class) -> Self {
        Self(1 << class as u32)
    }
}

impl FromIterator<Class> for ClassSet {
    fn from_iter<I: IntoIterator<Item = Class>>(classes: I) -> Self {
        classes.into_iter().fold(Self::default(), |set, class| set | class.into())
    }
}

impl BitOr for ClassSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitOrAssign for ClassSet {
    fn bitor_assign(&mut self, other: Self) {
        self.0 |= other.0;
    }
}

impl Sub for ClassSet {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl BitAnd for ClassSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

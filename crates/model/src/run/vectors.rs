//! A set of vectors in one word.

use std::fmt;
use std::ops::{BitAnd, BitOr, BitOrAssign, Sub};

use serde::{Deserialize, Serialize};

use crate::attack::Vector;

/// Each vector has the bit of its place in [`Vector`].
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct VectorSet(u64);

impl VectorSet {
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn contains(self, vector: Vector) -> bool {
        !(self & vector.into()).is_empty()
    }

    /// In order. A bit that stands for no vector is passed over.
    pub fn iter(self) -> impl Iterator<Item = Vector> {
        let places = self.0.trailing_zeros()..u64::BITS - self.0.leading_zeros();
        let places = places.filter(move |place| self.0 >> place & 1 == 1);
        places.filter_map(|place| postcard::from_bytes(&[place as u8]).ok())
    }
}

impl From<Vector> for VectorSet {
    fn from(vector: Vector) -> Self {
        Self(1 << vector as u32)
    }
}

impl FromIterator<Vector> for VectorSet {
    fn from_iter<I: IntoIterator<Item = Vector>>(vectors: I) -> Self {
        vectors.into_iter().fold(Self::default(), |set, vector| set | vector.into())
    }
}

impl BitOr for VectorSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitOrAssign for VectorSet {
    fn bitor_assign(&mut self, other: Self) {
        self.0 |= other.0;
    }
}

impl BitAnd for VectorSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Sub for VectorSet {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl fmt::Debug for VectorSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}

#[test]
fn a_set_gives_back_its_vectors_in_order() {
    let set = VectorSet::from_iter([Vector::Memcached, Vector::Syn, Vector::Dns, Vector::Syn]);
    assert_eq!(Vec::from_iter(set.iter()), [Vector::Syn, Vector::Dns, Vector::Memcached]);
    assert_eq!(VectorSet(1 << 63).iter().chain(VectorSet(0).iter()).count(), 0);
}

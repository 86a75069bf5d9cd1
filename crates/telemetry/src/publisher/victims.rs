//! Finds the victims that hold an address.

use floodwatch_tracker::Prefix;
use ipnet::IpNet;
use rustc_hash::FxHashMap;

/// One lookup for each length of prefix that there is. Nearly all victims are hosts.
pub(super) struct Victims<T> {
    lengths: Vec<u8>,
    by_prefix: FxHashMap<Prefix, Vec<T>>,
}

impl<T> FromIterator<(IpNet, T)> for Victims<T> {
    fn from_iter<I: IntoIterator<Item = (IpNet, T)>>(victims: I) -> Self {
        let mut by_prefix = FxHashMap::<Prefix, Vec<T>>::default();
        victims
            .into_iter()
            .for_each(|(victim, value)| by_prefix.entry(victim.into()).or_default().push(value));
        let mut lengths = Vec::from_iter(by_prefix.keys().map(|prefix| prefix.length()));
        lengths.sort_unstable_by_key(|&length| std::cmp::Reverse(length));
        lengths.dedup();
        Self { lengths, by_prefix }
    }
}

impl<T> Victims<T> {
    pub fn is_empty(&self) -> bool {
        self.lengths.is_empty()
    }

    /// The narrowest first.
    #[inline]
    pub fn around(&self, address: u128) -> impl Iterator<Item = &T> {
        self.lengths
            .iter()
            .filter_map(move |&length| self.by_prefix.get(&Prefix::new(address, length)))
            .flatten()
    }
}

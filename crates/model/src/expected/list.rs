//! The rows in force, as senders and owners search them for each sample.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Expectation, PacketTraits};
use crate::sample::Sample;
use crate::time::UnixMs;

/// A clone shares the rows.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(into = "Vec<Expectation>", from = "Vec<Expectation>")]
pub struct ExpectedList {
    /// The narrowest prefix first.
    rows: Arc<[Expectation]>,
    /// The first address of each stretch of addresses, in order, with the places of the rows that hold it.
    stretches: Arc<[(u128, Vec<usize>)]>,
    /// For each destination port, a bit for each class that some row matches. It spares most samples the search.
    classes_by_port: Arc<[u32]>,
    /// Those of any port. This keeps the larger table out of the cache.
    classes: u32,
    last_expiry: UnixMs,
}

impl From<Vec<Expectation>> for ExpectedList {
    fn from(mut rows: Vec<Expectation>) -> Self {
        rows.sort_by_key(|row| (Reverse(row.prefix.prefix_len()), row.key()));
        let ranges = Vec::from_iter(rows.iter().map(addresses));
        let edges = BTreeSet::from_iter(ranges.iter().flat_map(|it| [*it.start(), it.end().wrapping_add(1)]));
        let holding =
            |first| (first, (0..ranges.len()).filter(|&row| ranges[row].contains(&first)).collect());
        let mut classes_by_port = vec![0; if rows.is_empty() { 0 } else { 1 << 16 }];
        for (ports, classes) in BTreeSet::from_iter(rows.iter().map(|row| row.traffic.ports_and_classes())) {
            classes_by_port[ports.first.into()..=ports.last.into()]
                .iter_mut()
                .for_each(|all| *all |= classes);
        }
        Self {
            classes: classes_by_port.iter().fold(0, |all, classes| all | classes),
            classes_by_port: classes_by_port.into(),
            stretches: edges.into_iter().map(holding).collect(),
            last_expiry: rows.iter().map(|row| row.expires_ms).max().unwrap_or_default(),
            rows: rows.into(),
        }
    }
}

impl From<ExpectedList> for Vec<Expectation> {
    fn from(list: ExpectedList) -> Self {
        list.rows.to_vec()
    }
}

impl ExpectedList {
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    /// With those that have expired.
    pub fn rows(&self) -> &[Expectation] {
        &self.rows
    }

    /// Whether any row stands at that time.
    #[inline]
    pub fn stands_at(&self, now: UnixMs) -> bool {
        now < self.last_expiry
    }

    /// The place of the narrowest row that stands and matches.
    #[inline]
    pub fn find(&self, now: UnixMs, destination: u128, packet: PacketTraits) -> Option<usize> {
        let has_class = |classes: u32| classes >> packet.class as u32 & 1 == 1;
        let may_match =
            has_class(self.classes) && has_class(self.classes_by_port[usize::from(packet.destination_port)]);
        if may_match { self.search(now, destination, packet) } else { None }
    }

    fn search(&self, now: UnixMs, destination: u128, packet: PacketTraits) -> Option<usize> {
        let stretch = self.stretches.partition_point(|(first, _)| *first <= destination).checked_sub(1)?;
        let matches =
            |&row: &usize| now < self.rows[row].expires_ms && self.rows[row].traffic.matches(packet);
        self.stretches[stretch].1.iter().copied().find(matches)
    }
}

fn addresses(Expectation { prefix, .. }: &Expectation) -> RangeInclusive<u128> {
    Sample::destination_of(prefix.network())..=Sample::destination_of(prefix.broadcast())
}

#[test]
fn a_sample_belongs_to_the_narrowest_row_that_matches_and_stands() {
    let row = |(prefix, traffic, expires_ms): (&str, &str, u64)| Expectation {
        prefix: prefix.parse().unwrap(),
        traffic: traffic.parse().unwrap(),
        ceiling_pps: 1,
        ceiling_bps: 1,
        given_ms: UnixMs(0),
        expires_ms: UnixMs(expires_ms),
        by: String::new(),
        note: None,
    };
    let rows = [
        ("10.0.0.0/16", "udp", 20),
        ("10.0.1.0/24", "udp", 10),
        ("10.0.1.7/32", "gre", 20),
        ("ff00::/8", "udp", 20),
    ];
    let list = ExpectedList::from(rows.map(row).to_vec());
    let found = |now, address: &str| {
        let class = crate::shape::Class::Udp;
        let packet = PacketTraits { class, length: 99, source_port: 1, destination_port: 2 };
        let place = list.find(UnixMs(now), Sample::destination_of(address.parse().unwrap()), packet);
        place.map(|place| list.rows()[place].prefix.prefix_len())
    };
    let addresses = ["9.255.255.255", "10.0.0.0", "10.0.1.7", "10.0.2.0", "10.1.0.0", "ffff::1"];
    assert_eq!(addresses.map(|it| found(9, it)), [None, Some(16), Some(24), Some(16), None, Some(8)]);
    assert_eq!([10, 20].map(|now| found(now, "10.0.1.7")), [Some(16), None]);
}

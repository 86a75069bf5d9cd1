//! Adds samples up in bounded memory, whatever the file holds.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use floodwatch_model::attack::REFLECTORS;
use floodwatch_model::sample::Sample;
use ipnet::IpNet;
use rustc_hash::FxHashMap;

use crate::summary::{Destination, Summary, Vrf};

const TOP: usize = 4;
const TOP_VRFS: usize = 32;
/// With more destination prefixes, the quieter half is forgotten. So a count is never too high.
const MAX_PREFIXES: usize = 1 << 16;
/// Sources are counted exactly up to here, and then estimated to 2% from the lowest hashes (Bar-Yossef et al., 2002).
const LOWEST_HASHES: usize = 4096;

#[derive(Default)]
pub struct Tally {
    pub sums: Summary,
    prefixes: FxHashMap<IpNet, u64>,
    vrfs: FxHashMap<u32, u64>,
    sources: BTreeSet<u64>,
}

impl Tally {
    pub fn add(&mut self, sample: &Sample, packets: u64, bytes: u64, is_readable: bool) {
        let Sample { protocol, flags, source_port, .. } = *sample;
        let from_reflector =
            protocol == Sample::UDP && REFLECTORS.iter().any(|&(port, _)| port == source_port);
        let sums = &mut self.sums;
        sums.samples += 1;
        sums.unreadable += u64::from(!is_readable);
        sums.bytes = sums.bytes.saturating_add(bytes);
        for (sum, applies) in [
            (&mut sums.packets, true),
            (&mut sums.tcp, protocol == Sample::TCP),
            (&mut sums.udp, protocol == Sample::UDP),
            (&mut sums.icmp, matches!(protocol, Sample::ICMP | Sample::ICMPV6)),
            (&mut sums.syn, flags & (Sample::SYN | Sample::ACK) == Sample::SYN),
            (&mut sums.reflected, from_reflector || flags & Sample::FRAGMENT != 0),
        ] {
            *sum = sum.saturating_add(packets * u64::from(applies));
        }
        if let Some(address) = sample.address().filter(|_| packets > 0) {
            self.add_prefix(
                IpNet::new_assert(address, if address.is_ipv4() { 24 } else { 48 }).trunc(),
                packets,
            );
            self.add_source(sample.source_digest());
        }
    }

    /// Takes the VRFs by which a flow came and left.
    pub fn add_vrfs(&mut self, [input, output]: [u32; 2], packets: u64) {
        for vrf in [input].into_iter().chain((output != input && output != 0).then_some(output)) {
            if self.vrfs.len() < MAX_PREFIXES || self.vrfs.contains_key(&vrf) {
                let count = self.vrfs.entry(vrf).or_default();
                *count = count.saturating_add(packets);
            }
        }
    }

    fn add_prefix(&mut self, prefix: IpNet, packets: u64) {
        if self.prefixes.len() == MAX_PREFIXES {
            self.prefixes = self.busiest(MAX_PREFIXES / 2).into_iter().collect();
        }
        let count = self.prefixes.entry(prefix).or_default();
        *count = count.saturating_add(packets);
    }

    fn add_source(&mut self, source: u32) {
        let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(source);
        if self.sources.len() < LOWEST_HASHES {
            self.sources.insert(hash);
        } else if Some(&hash) < self.sources.last() && self.sources.insert(hash) {
            self.sources.pop_last();
        }
    }

    fn busiest(&self, count: usize) -> Vec<(IpNet, u64)> {
        let mut all: Vec<_> = self.prefixes.iter().map(|(&prefix, &packets)| (prefix, packets)).collect();
        all.sort_unstable_by_key(|&(prefix, packets)| (Reverse(packets), prefix));
        all.truncate(count);
        all
    }

    pub fn summary(self) -> Summary {
        let top =
            self.busiest(TOP).into_iter().map(|(prefix, packets)| Destination { prefix, packets }).collect();
        let sources = match self.sources.last() {
            Some(&highest) if self.sources.len() == LOWEST_HASHES => {
                ((LOWEST_HASHES - 1) as f64 * u64::MAX as f64 / highest as f64) as u64
            }
            _ => self.sources.len() as u64,
        };
        let mut vrfs = Vec::from_iter(self.vrfs.iter().map(|(&vrf, &packets)| Vrf { vrf, packets }));
        vrfs.sort_unstable_by_key(|it| (Reverse(it.packets), it.vrf));
        vrfs.truncate(if vrfs.iter().any(|it| it.vrf != 0) { TOP_VRFS } else { 0 });
        Summary { sources: sources.min(self.sums.samples), top, vrfs, ..self.sums }
    }
}

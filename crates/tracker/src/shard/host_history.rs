//! The last seconds' samples of the hosts that are not followed, in the classes of which a few can be a flood.
//!
//! Which sample picks a host depends on collisions of counters, and on when the tracker started. The host's log begins
//! with these samples, so neither can name or date its flood.

use std::collections::VecDeque;

use floodwatch_model::shape::Class;

use crate::chance::Digest;
use crate::classes::ClassSet;
use crate::intake::Entry;
use crate::key::packed::{Packed, network_of, time_near};
use crate::prefetch::Wanted;
use crate::time::{LONGEST_WINDOW_MS, Ms};

/// A pick looks at no more samples than this.
const MOST_SEARCHED: usize = 128;
/// When the ring is full, so many of its samples share each chain.
const CHAIN_SAMPLES: usize = 16;

struct Link {
    host: Digest,
    sample: Packed,
    /// The low bits of the time.
    arrived: u32,
    /// The number of the sample before it in its chain.
    previous: u32,
}

/// One ring in the order of arrival, so that a write seldom misses the cache. A full one loses its oldest sample.
pub struct HostHistory {
    ring: VecDeque<Link>,
    most_samples: usize,
    /// Samples are numbered, and the numbers wrap. This is the oldest one's.
    first: u32,
    /// The number of each chain's latest sample, which may have left the ring. A host's digest chooses its chain.
    latest: Vec<u32>,
}

impl HostHistory {
    pub fn new(memory_bytes: usize) -> Self {
        let most_samples = (memory_bytes / size_of::<Link>()).max(MOST_SEARCHED);
        let chains = 1 << (most_samples / CHAIN_SAMPLES).ilog2();
        Self { ring: VecDeque::new(), most_samples, first: 1, latest: vec![0; chains] }
    }

    /// A resolver's plain answers are kept too, since they explain its large ones.
    #[inline]
    pub fn keeps(class: Class) -> bool {
        ClassSet::NEVER_LEARNED.has(class) || class == Class::Service
    }

    #[inline]
    pub fn prefetch(&self, host: Digest, wanted: &mut Wanted) {
        wanted.line(&self.latest[self.chain_of(host)]);
    }

    #[inline]
    pub fn add(&mut self, now: Ms, host: Digest, entry: &Entry) {
        if self.ring.len() == self.ring.capacity() {
            if self.ring.len() >= self.most_samples
                || self.ring.front().is_some_and(|it| time_near(now, it.arrived) < now - LONGEST_WINDOW_MS)
            {
                self.ring.pop_front();
                self.first = self.first.wrapping_add(1);
            } else {
                self.ring.reserve_exact(self.ring.len() / 4 + MOST_SEARCHED);
            }
        }
        let (chain, number) = (self.chain_of(host), self.first.wrapping_add(self.ring.len() as u32));
        let previous = std::mem::replace(&mut self.latest[chain], number);
        self.ring.push_back(Link { host, sample: Packed::of(entry), arrived: now as u32, previous });
    }

    /// With the times of their arrival, the oldest first.
    pub fn of_host(&self, now: Ms, host: Digest, address: u128) -> Vec<(Ms, Entry)> {
        // A number from before a wrap can lie anywhere in the ring, so each step must lead back.
        let before =
            |end: usize, number: u32| Some(number.wrapping_sub(self.first) as usize).filter(|&it| it < end);
        let latest = before(self.ring.len(), self.latest[self.chain_of(host)]);
        let chain = std::iter::successors(latest, |&place| before(place, self.ring[place].previous));
        let links = chain.take(MOST_SEARCHED).map(|place| &self.ring[place]);
        let recent =
            links.take_while(|it| (now - LONGEST_WINDOW_MS..=now).contains(&time_near(now, it.arrived)));
        let unpack = |it: &Link| (time_near(now, it.arrived), it.sample.entry(network_of(address), now));
        let mut own = Vec::from_iter(recent.filter(|it| it.host == host).map(unpack));
        own.reverse();
        own
    }

    #[inline]
    fn chain_of(&self, host: Digest) -> usize {
        host as usize & (self.latest.len() - 1)
    }
}

#[test]
fn a_host_gets_its_own_recent_samples_across_a_wrap_of_their_numbers() {
    let mut history = HostHistory { first: u32::MAX - 900, ..HostHistory::new(1 << 16) };
    for at in 0..1000 {
        let (destination, class) = (at as u128 % 100, Class::Syn);
        let [span_ms, lead_ms, router, length, source, source_port, destination_port] = [0; _];
        let entry = Entry {
            destination,
            at,
            span_ms,
            lead_ms,
            router,
            weight: 1.0,
            class,
            length,
            source,
            source_port,
            destination_port,
        };
        history.add(40 * at, destination as Digest, &entry);
    }
    let arrivals = Vec::from_iter(history.of_host(40_000, 70, 70).into_iter().map(|(arrived, _)| arrived));
    assert_eq!(arrivals, [30_800, 34_800, 38_800]);
}

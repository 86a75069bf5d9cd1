//! A list of one key's samples, in half the memory that their entries would take.

use std::collections::VecDeque;
use std::ops::Range;

use floodwatch_model::shape::Class;

use crate::intake::Entry;
use crate::prefetch::Wanted;
use crate::routers::RouterIndex;
use crate::time::Ms;

/// A weight gives its lowest bits to the class. Any whole number up to half a million stays exact.
const CLASS_MASK: u32 = 31;

#[derive(Clone, Copy)]
struct Packed {
    /// The low bits of its time and of its destination.
    at: u32,
    host: u16,
    weight_and_class: u32,
    span_ms: u16,
    lead_ms: u16,
    router: RouterIndex,
    length: u16,
    source: u16,
    source_port: u16,
    destination_port: u16,
}

/// All of an address but its last 16 bits.
type Network = [u8; 14];

#[derive(Default)]
#[repr(C)]
pub struct Ring {
    packed: VecDeque<Packed>,
    latest_at: Ms,
    /// Each sample's network, once they have differed. That happens only in a block of IPv6.
    #[expect(clippy::box_collection, reason = "the ring must fit one cache line")]
    networks: Option<Box<VecDeque<Network>>>,
    network: Network,
}

impl Ring {
    pub const fn new() -> Self {
        Self { packed: VecDeque::new(), latest_at: 0, networks: None, network: [0; _] }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.packed.len()
    }

    pub fn is_empty(&self) -> bool {
        self.packed.is_empty()
    }

    /// Asks for the memory that the next sample will be written to.
    #[inline]
    pub fn prefetch(&self, wanted: &mut Wanted) {
        if let Some(last) = self.packed.back().map(std::ptr::from_ref) {
            wanted.line(last.wrapping_add(2).cast::<u8>().wrapping_sub(1));
        }
    }

    /// Asks for the oldest samples.
    pub fn prefetch_oldest(&self, wanted: &mut Wanted) {
        let (first, second) = self.packed.as_slices();
        wanted.list(first);
        wanted.list(second);
    }

    #[inline(always)]
    pub fn push(&mut self, entry: Entry) {
        let Entry { span_ms, lead_ms, router, length, source, source_port, destination_port, .. } = entry;
        let [_, _, network @ ..] = entry.destination.to_le_bytes();
        if self.is_empty() {
            (self.network, self.networks, self.latest_at) = (network, None, entry.at);
        }
        if network != self.network || self.networks.is_some() {
            let so_far = || Box::new(vec![self.network; self.packed.len()].into());
            push(self.networks.get_or_insert_with(so_far), network);
        }
        let (at, host) = (entry.at as u32, entry.destination as u16);
        let weight_and_class = entry.weight.to_bits() & !CLASS_MASK | entry.class as u32;
        let packed = Packed {
            at,
            host,
            weight_and_class,
            span_ms,
            lead_ms,
            router,
            length,
            source,
            source_port,
            destination_port,
        };
        push(&mut self.packed, packed);
        self.latest_at = self.latest_at.max(entry.at);
    }

    #[inline(always)]
    pub fn get(&self, place: usize) -> Entry {
        let packed @ Packed {
            span_ms, lead_ms, router, length, source, source_port, destination_port, ..
        } = self.packed[place];
        let mut address = [0; 16];
        address[2..].copy_from_slice(
            self.networks.as_ref().and_then(|each| each.get(place)).unwrap_or(&self.network),
        );
        Entry {
            destination: u128::from_le_bytes(address) | u128::from(packed.host),
            at: self.time_of(&packed),
            weight: f32::from_bits(packed.weight_and_class & !CLASS_MASK),
            class: Class::ALL[(packed.weight_and_class & CLASS_MASK) as usize],
            span_ms,
            lead_ms,
            router,
            length,
            source,
            source_port,
            destination_port,
        }
    }

    #[inline]
    fn time_of(&self, packed: &Packed) -> Ms {
        self.latest_at - Ms::from((self.latest_at as u32).wrapping_sub(packed.at))
    }

    /// How many are from up to `time`, if they are in order.
    pub fn count_until(&self, time: Ms) -> usize {
        self.packed.partition_point(|packed| self.time_of(packed) <= time)
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Entry> + Clone {
        self.range(0..self.len())
    }

    #[inline]
    pub fn range(&self, places: Range<usize>) -> impl DoubleEndedIterator<Item = Entry> + Clone {
        places.map(
            #[inline(always)]
            |place| self.get(place),
        )
    }

    /// Takes out those that `take` accepts among the first `count`. The others keep their order.
    pub fn take(&mut self, count: usize, mut take: impl FnMut(&Entry) -> bool) {
        let mut kept = 0;
        for place in 0..count {
            if !take(&self.get(place)) {
                self.packed[kept] = self.packed[place];
                self.networks.iter_mut().for_each(|each| each[kept] = each[place]);
                kept += 1;
            }
        }
        remove(&mut self.packed, kept..count);
        self.networks.iter_mut().for_each(|each| remove(each, kept..count));
    }
}

/// A ring comes to touch all of its memory, so it grows by a quarter and does not double.
#[inline]
fn push<T>(ring: &mut VecDeque<T>, item: T) {
    if ring.len() == ring.capacity() {
        ring.reserve_exact(ring.len() / 4 + (2 * ring.len()).clamp(4, 16));
    }
    ring.push_back(item);
}

fn remove<T>(ring: &mut VecDeque<T>, places: Range<usize>) {
    ring.drain(places);
    if ring.capacity() > 4 * ring.len() + 8 {
        ring.shrink_to(2 * ring.len());
    }
}

#[test]
fn it_gives_back_what_it_was_given_across_networks_and_a_wrap_of_the_time() {
    let entry = |place: u16| Entry {
        destination: 0x2001_0db8 << 96 | u128::from(place / 40) << 70 | u128::from(place),
        at: (1 << 32) - 50 + Ms::from(place),
        weight: 1001.0 * f32::from(place),
        class: Class::ALL[usize::from(place) % Class::ALL.len()],
        span_ms: place,
        lead_ms: place + 1,
        router: place + 2,
        length: place + 3,
        source: place + 4,
        source_port: place + 5,
        destination_port: place + 6,
    };
    let mut ring = Ring::default();
    (0..100).for_each(|place| ring.push(entry(place)));
    ring.take(70, |entry| entry.span_ms % 3 == 0);
    let expected = (0..100).filter(|&place| place >= 70 || place % 3 != 0).map(entry);
    assert_eq!(Vec::from_iter(ring.iter()), Vec::from_iter(expected));
}

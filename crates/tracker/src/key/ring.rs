//! A list of one key's samples, in small blocks of memory that pass from key to key.
//!
//! A log grows between two rounds of learning and shrinks in each. One array would keep its greatest length for good.

use std::collections::VecDeque;
use std::ops::Range;

use super::packed::{Network, Packed, network_of};
use crate::intake::Entry;
use crate::prefetch::{Wanted, fetch_each};
use crate::time::Ms;

/// A key wastes about one chunk, so they are as small as a quiet host's whole log.
const CHUNK_SAMPLES: usize = 16;
/// What learning frees in a fraction of a second.
const MOST_SPARE_CHUNKS: usize = 2048;
/// A pass over a ring asks for so many chunks at a time.
const FETCHED_CHUNKS: usize = 16;

type Chunk = [Packed; CHUNK_SAMPLES];

/// The chunks that a shard's logs have lately given up.
#[derive(Default)]
#[expect(clippy::vec_box, reason = "each box is handed to a log as it is")]
pub struct SpareChunks(Vec<Box<Chunk>>);

impl SpareChunks {
    fn take(&mut self) -> Box<Chunk> {
        self.0.pop().unwrap_or_else(|| Box::new([Packed::default(); _]))
    }

    fn keep(&mut self, chunks: impl Iterator<Item = Box<Chunk>>) {
        self.0.extend(chunks.take(MOST_SPARE_CHUNKS - self.0.len()));
    }
}

/// Most samples are added by its first three fields alone.
#[derive(Default)]
#[repr(C)]
pub struct Ring {
    /// The chunk with the latest sample. None if the ring is empty.
    last: Option<Box<Chunk>>,
    /// Where its samples begin and end, counted from the start of the first chunk.
    start: u32,
    end: u32,
    #[expect(clippy::vec_box, reason = "a chunk never moves")]
    earlier: Vec<Box<Chunk>>,
    /// A time that is close to those of all its samples.
    near: Ms,
    /// Each sample's network, once they have differed. That happens only in a block of IPv6.
    #[expect(clippy::box_collection, reason = "few rings have any")]
    networks: Option<Box<VecDeque<Network>>>,
    network: Network,
}

impl Ring {
    pub const fn new() -> Self {
        Self { last: None, start: 0, end: 0, earlier: Vec::new(), near: 0, networks: None, network: [0; _] }
    }

    #[inline]
    pub fn len(&self) -> usize {
        (self.end - self.start) as usize
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.last.is_none()
    }

    /// Asks for the memory that the next sample will be written to.
    #[inline(always)]
    pub fn prefetch_next(&self, wanted: &mut Wanted) {
        match (&self.last, self.end as usize % CHUNK_SAMPLES) {
            (Some(last), place @ 1..) => {
                wanted.line(&last[place]);
                wanted.line(last.as_ptr().wrapping_add(place + 1).wrapping_byte_sub(1));
            }
            _ => wanted.line(&self.near),
        }
    }

    /// Asks for the list of its chunks.
    pub fn prefetch_list(&self, wanted: &mut Wanted) {
        wanted.list(&self.earlier);
    }

    /// `key_length` is that of the key's prefix.
    #[inline(always)]
    pub fn push(&mut self, entry: &Entry, key_length: u8, spare: &mut SpareChunks) {
        let place = self.end as usize % CHUNK_SAMPLES;
        if place == 0 {
            self.add_chunk(entry.at, entry.destination, spare);
        }
        if key_length < Packed::NETWORK_LENGTH {
            self.add_network(network_of(entry.destination));
        }
        self.last.as_mut().expect("it has a chunk")[place] = Packed::of(entry);
        self.end += 1;
    }

    #[inline(never)]
    fn add_chunk(&mut self, at: Ms, destination: u128, spare: &mut SpareChunks) {
        match self.last.replace(spare.take()) {
            Some(full) => self.earlier.push(full),
            None => self.network = network_of(destination),
        }
        self.near = at;
    }

    #[inline(never)]
    fn add_network(&mut self, network: Network) {
        if network != self.network || self.networks.is_some() {
            let (first, len) = (self.network, self.len());
            let networks = self.networks.get_or_insert_with(|| Box::new(vec![first; len].into()));
            // A deque comes to touch all of its memory, so it grows by a quarter and does not double.
            if networks.len() == networks.capacity() {
                networks.reserve_exact(len / 4 + CHUNK_SAMPLES);
            }
            networks.push_back(network);
        }
    }

    #[inline(always)]
    fn chunk(&self, number: usize) -> &Chunk {
        self.earlier.get(number).or(self.last.as_ref()).expect("it has a chunk")
    }

    #[inline(always)]
    fn packed(&self, place: usize) -> &Packed {
        let place = self.start as usize + place;
        &self.chunk(place / CHUNK_SAMPLES)[place % CHUNK_SAMPLES]
    }

    #[inline(always)]
    fn unpack(&self, place: usize, packed: &Packed) -> Entry {
        let network = self.networks.as_ref().and_then(|each| each.get(place));
        packed.entry(*network.unwrap_or(&self.network), self.near)
    }

    #[inline(always)]
    pub fn get(&self, place: usize) -> Entry {
        assert!(place < self.len());
        self.unpack(place, self.packed(place))
    }

    /// How many are from up to `time`, if they are in order.
    pub fn count_until(&self, time: Ms) -> usize {
        let is_earlier = |place| self.packed(place).time(self.near) <= time;
        // Most windows are short, and the latest samples are the likeliest to be in the cache.
        let (mut low, mut high, mut step) = (0, self.len(), CHUNK_SAMPLES);
        while low < high {
            let middle = high.saturating_sub(step).max(low.midpoint(high));
            (low, high) = if is_earlier(middle) { (middle + 1, high) } else { (low, middle) };
            step = step.saturating_mul(4);
        }
        low
    }

    #[inline]
    pub fn iter(&self) -> Entries<'_> {
        self.range(0..self.len())
    }

    #[inline]
    pub fn range(&self, places: Range<usize>) -> Entries<'_> {
        assert!(places.end <= self.len());
        Entries { ring: self, places }
    }

    /// Takes out those that `take` accepts. It stops at the first that is later than `until`. The others keep their order.
    #[inline(always)]
    pub fn take(&mut self, until: Ms, spare: &mut SpareChunks, mut take: impl FnMut(&Entry) -> bool) {
        let (mut seen, mut kept) = (0, Vec::new());
        'chunks: while seen < self.len() {
            for packed in self.run(seen..self.len(), seen == 0) {
                let entry = self.unpack(seen, packed);
                if entry.at > until {
                    break 'chunks;
                }
                if !take(&entry) {
                    kept.push(seen);
                }
                seen += 1;
            }
        }
        if kept.len() < seen {
            self.keep_only(&kept, seen, spare);
        }
    }

    /// Of so many of its first samples, only those in the `kept` places stay.
    fn keep_only(&mut self, kept: &[usize], among: usize, spare: &mut SpareChunks) {
        let taken = among - kept.len();
        for (&from, to) in kept.iter().zip(taken..among).rev() {
            let (packed, place) = (*self.packed(from), self.start as usize + to);
            let chunk = self.earlier.get_mut(place / CHUNK_SAMPLES).or(self.last.as_mut());
            chunk.expect("it has a chunk")[place % CHUNK_SAMPLES] = packed;
            self.networks.iter_mut().for_each(|each| each[to] = each[from]);
        }
        if taken == self.len() {
            let Self { earlier, last, .. } = std::mem::take(self);
            return spare.keep(earlier.into_iter().chain(last));
        }
        let chunks = (self.start as usize + taken) / CHUNK_SAMPLES;
        spare.keep(self.earlier.drain(..chunks));
        self.start = ((self.start as usize + taken) % CHUNK_SAMPLES) as u32;
        self.end -= (chunks * CHUNK_SAMPLES) as u32;
        if self.earlier.capacity() > 4 * self.earlier.len() + 8 {
            self.earlier.shrink_to(2 * self.earlier.len());
        }
        if let Some(networks) = &mut self.networks {
            networks.drain(..taken);
            networks.shrink_to(2 * networks.len());
        }
    }

    /// The first of those samples, as far as they lie in one chunk. The processor cannot foresee where the next chunks
    /// lie, so they are asked for, if it `is_first` of a pass and then from time to time.
    #[inline(always)]
    fn run(&self, places: Range<usize>, is_first: bool) -> &[Packed] {
        let first = self.start as usize + places.start;
        let number = first / CHUNK_SAMPLES;
        if is_first || number.is_multiple_of(FETCHED_CHUNKS) {
            let chunks = self.earlier.iter().take((number + 1).next_multiple_of(FETCHED_CHUNKS)).skip(number);
            fetch_each(chunks.map(|chunk| &chunk[..]));
        }
        let rest = &self.chunk(number)[first % CHUNK_SAMPLES..];
        &rest[..rest.len().min(places.len())]
    }
}

/// Some of a ring's samples.
#[derive(Clone)]
pub struct Entries<'a> {
    ring: &'a Ring,
    places: Range<usize>,
}

impl Iterator for Entries<'_> {
    type Item = Entry;

    #[inline(always)]
    fn next(&mut self) -> Option<Entry> {
        self.places.next().map(|place| self.ring.unpack(place, self.ring.packed(place)))
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        self.places.size_hint()
    }
}

impl DoubleEndedIterator for Entries<'_> {
    #[inline(always)]
    fn next_back(&mut self) -> Option<Entry> {
        self.places.next_back().map(|place| self.ring.unpack(place, self.ring.packed(place)))
    }
}

/// Those of two rings, one after the other. A fold goes through them chunk by chunk, which is much faster than a chain.
#[derive(Clone)]
pub struct Both<'a>(pub [Entries<'a>; 2]);

impl Iterator for Both<'_> {
    type Item = Entry;

    #[inline(always)]
    fn next(&mut self) -> Option<Entry> {
        let [first, second] = &mut self.0;
        if first.places.is_empty() { second } else { first }.next()
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        let len = self.0.iter().map(|it| it.places.len()).sum();
        (len, Some(len))
    }

    #[inline(always)]
    fn fold<T, F: FnMut(T, Entry) -> T>(self, mut sum: T, mut add: F) -> T {
        for Entries { ring, mut places } in self.0 {
            let first = places.start;
            while !places.is_empty() {
                for packed in ring.run(places.clone(), places.start == first) {
                    sum = add(sum, ring.unpack(places.start, packed));
                    places.start += 1;
                }
            }
        }
        sum
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn it_holds_what_a_plain_list_would_across_networks_and_a_wrap_of_the_time(
        turns in proptest::collection::vec((0..70u16, 0..90 as Ms, 1..5u16), 1..12),
        is_wide: bool,
    ) {
        use floodwatch_model::shape::Class;

        let entry = |place: u16| Entry {
            destination: 0x2001_0db8 << 96 | u128::from(place / 40 * u16::from(is_wide)) << 70 | u128::from(place),
            at: (1 << 32) - 50 + Ms::from(place),
            weight: 101.0 * f32::from(place),
            class: Class::ALL[usize::from(place) % Class::ALL.len()],
            span_ms: place,
            lead_ms: place + 1,
            router: place + 2,
            length: place + 3,
            source: place + 4,
            source_port: place + 5,
            destination_port: place + 6,
        };
        let (mut ring, mut spare, mut plain) = (Ring::default(), SpareChunks::default(), Vec::new());
        let mut coming = (0..).map(entry);
        for (added, age_ms, step) in turns {
            for entry in coming.by_ref().take(added.into()) {
                ring.push(&entry, if is_wide { 32 } else { 112 }, &mut spare);
                plain.push(entry);
            }
            let until = plain.last().map_or(0, |it| it.at + 20 - age_ms);
            assert_eq!(ring.count_until(until), plain.partition_point(|it| it.at <= until));
            plain.retain(|it| it.at > until || it.span_ms % step != 0);
            ring.take(until, &mut spare, |it| it.span_ms % step == 0);
            let halves = [0..plain.len() / 2, plain.len() / 2..plain.len()].map(|places| ring.range(places));
            let folded = Both(halves).fold(Vec::new(), |all, it| [all, vec![it]].concat());
            assert_eq!([&Vec::from_iter(ring.iter()), &folded], [&plain; 2]);
            assert_eq!(ring.is_empty(), plain.is_empty());
        }
    }
}

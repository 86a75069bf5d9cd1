//! Finds the watched victims that hold an address.

use floodwatch_stream::prefix::Prefix;
use ipnet::IpNet;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

/// So about one other address in thirty passes the bitmap, and 10,000 victims take 64 KiB.
const BITS_EACH: usize = 32;
const BITS: [usize; 2] = [1 << 12, 1 << 19];
/// So a few of a campaign's victims are told from the rest by the bitmap alone, but for one in a thousand.
const FINE_BITS_EACH: usize = 1024;
const ODD: u64 = 0x9e37_79b9_7f4a_7c15;

/// A table with one lookup for each length of prefix that there is, behind a bitmap that takes two tests at most.
pub struct Victims {
    /// A bit for each host, and for the block around each carpet.
    bitmap: Box<[u64]>,
    /// A block is as wide as the widest carpet, in IPv6 and in IPv4. None if there is no carpet.
    block_masks: Option<[u128; 2]>,
    lengths: Vec<u8>,
    /// The places in the list that it was made from.
    by_prefix: FxHashMap<Prefix, SmallVec<[usize; 1]>>,
}

impl FromIterator<(usize, IpNet)> for Victims {
    fn from_iter<I: IntoIterator<Item = (usize, IpNet)>>(victims: I) -> Self {
        Self::new(victims, BITS_EACH)
    }
}

impl Victims {
    pub(super) fn with_fine_bitmap(victims: impl IntoIterator<Item = (usize, IpNet)>) -> Self {
        Self::new(victims, FINE_BITS_EACH)
    }

    fn new(victims: impl IntoIterator<Item = (usize, IpNet)>, bits_each: usize) -> Self {
        let victims = Vec::from_iter(victims);
        let mut by_prefix = FxHashMap::<Prefix, SmallVec<_>>::default();
        by_prefix.reserve(victims.len());
        victims
            .into_iter()
            .for_each(|(place, victim)| by_prefix.entry(victim.into()).or_default().push(place));
        let mut is_used = [false; 129];
        by_prefix.keys().for_each(|prefix| is_used[usize::from(prefix.length())] = true);
        let lengths = Vec::from_iter((0..=128).rev().filter(|&length| is_used[usize::from(length)]));
        let mut block_masks = None;
        for carpet in by_prefix.keys().filter(|prefix| !prefix.is_host()) {
            block_masks.get_or_insert([u128::MAX; 2])[usize::from(carpet.is_v4())] &=
                !(carpet.first() ^ carpet.last());
        }
        let bits = (by_prefix.len() * bits_each).next_power_of_two().clamp(BITS[0], BITS[1]);
        let mut victims = Self { bitmap: vec![0; bits / 64].into(), block_masks, lengths, by_prefix };
        for prefix in victims.by_prefix.keys() {
            let block = victims.block_of(prefix.first()).filter(|_| !prefix.is_host());
            let bit = hash(block.unwrap_or(prefix.first())) % bits;
            victims.bitmap[bit / 64] |= 1 << (bit % 64);
        }
        victims
    }

    pub(super) fn is_empty(&self) -> bool {
        self.lengths.is_empty()
    }

    /// None if no victim holds the address. Otherwise a hash that is the same for all of a victim's addresses.
    #[inline]
    pub(super) fn suspect(&self, address: u128) -> Option<usize> {
        let test = |key| {
            let hash = hash(key);
            (self.bitmap[(hash / 64) & (self.bitmap.len() - 1)] >> (hash % 64) & 1 == 1).then_some(hash)
        };
        test(address).or_else(|| test(self.block_of(address)?))
    }

    /// Its highest bit is turned over, so that it differs from the block's first host.
    #[inline]
    fn block_of(&self, address: u128) -> Option<u128> {
        Some(address & self.block_masks?[usize::from(Prefix::host(address).is_v4())] ^ 1 << 127)
    }

    /// The narrowest first.
    #[inline]
    pub(super) fn around(&self, address: u128) -> impl Iterator<Item = usize> {
        let found = self.lengths.iter().filter_map(move |&it| self.by_prefix.get(&Prefix::new(address, it)));
        found.flatten().copied()
    }
}

#[inline]
fn hash(address: u128) -> usize {
    let mixed = ((address >> 64) as u64).wrapping_mul(ODD).rotate_left(32) ^ address as u64;
    (mixed.wrapping_mul(ODD) >> 45) as usize
}

#[test]
fn the_bitmap_passes_every_victims_address_and_few_others() {
    use floodwatch_model::sample::Sample;

    let carpets = ["10.9.0.0/20", "10.200.7.0/24", "2001:db8::/32", "2001:db9:1:2::/64", "2001:dba::7/128"];
    let hosts = (0..10_000).map(|k| format!("10.1.{}.{}/32", k / 250, k % 250));
    let nets = Vec::from_iter(hosts.chain(carpets.map(String::from)).map(|it| it.parse::<IpNet>().unwrap()));
    let victims = Victims::from_iter(nets.iter().copied().enumerate());
    for (place, net) in nets.iter().enumerate() {
        for address in [net.network(), net.broadcast()].map(Sample::destination_of) {
            assert!(victims.suspect(address).is_some() && victims.around(address).eq([place]), "{net}");
        }
    }
    let others = (0..100_000_u32).map(|k| Sample::ipv4(0x2000_0000 + 4099 * k));
    assert!(others.filter(|&address| victims.suspect(address).is_some()).count() < 5_000);
}

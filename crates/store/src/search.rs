//! Finds attacks by victim, customer, region and time.
//!
//! Each attack has a row of 28 bytes, which can rule it out without a look at its slot. A search reads the rows
//! from the newest back. It does a bounded amount of work, and says where the next one is to go on.

use floodwatch_model::attack::{Attack, AttackId};
use floodwatch_model::names::RegionName;
use floodwatch_model::time::UnixMs;
use floodwatch_record::Begin;
use ipnet::IpNet;

use crate::Store;
use crate::error::Result;
use crate::queries::Reader;

/// Some 28 MB, which a slow disk still reads within a request's time.
const MOST_ROWS: u64 = 1 << 20;
const ROWS_AT_ONCE: u64 = 4096;
/// Slots that are read in vain, since a row holds only hashes and the first 46 bits of an address.
const MOST_MISSES: usize = 2000;
/// The end of an attack that is open.
const NEVER: u64 = (1 << 48) - 1;
const ADDRESS_BITS: u8 = 46;

/// An attack must pass every test that is given.
#[derive(Clone, Debug, Default)]
pub struct Search {
    pub region: Option<RegionName>,
    /// Its victim lies inside this, or around it.
    pub prefix: Option<IpNet>,
    /// The whole name, in either case.
    pub customer: Option<String>,
    /// It had not ended before this.
    pub since: Option<UnixMs>,
    /// It had begun by this.
    pub until: Option<UnixMs>,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Found {
    /// The last to be recorded first.
    pub attacks: Vec<Attack>,
    /// Where to go on. None at the end of the history.
    pub next: Option<AttackId>,
}

/// An attack's begin, end, victim, and its labels: the victim's length, its region and its customer.
pub(crate) type Keys = [u64; 4];

pub(crate) fn keys(region: &RegionName, begin: &Begin) -> Keys {
    let (address, length) = begin.victim.map_or((0, 0), leading_bits);
    let customer = begin.customer.as_deref().map_or(0, customer_hash);
    [begin.began.0.min(NEVER), NEVER, address, u64::from(length) << 40 | region_hash(region) << 24 | customer]
}

pub(crate) fn with_end([began, _, address, labels]: Keys, ended: UnixMs) -> Keys {
    [began, ended.0.min(NEVER), address, labels]
}

/// Two bits of family and then the address, with how many of those 48 bits are the prefix's.
fn leading_bits(net: IpNet) -> (u64, u8) {
    let (family, address) = match net {
        IpNet::V4(net) => (1, u64::from(net.addr().to_bits()) << (ADDRESS_BITS - 32)),
        IpNet::V6(net) => (2, (net.addr().to_bits() >> (128 - ADDRESS_BITS)) as u64),
    };
    (family << ADDRESS_BITS | address, 2 + net.prefix_len().min(ADDRESS_BITS))
}

fn region_hash(region: &RegionName) -> u64 {
    u64::from(crc32fast::hash(region.as_str().as_bytes())) & 0xffff
}

/// Only ASCII is folded, so that rows do not depend on a version of Unicode.
fn customer_hash(name: &str) -> u64 {
    u64::from(crc32fast::hash(name.to_ascii_lowercase().as_bytes())) & 0xff_ffff
}

impl Search {
    pub fn matches(&self, attack: &Attack) -> bool {
        let overlaps = |a: IpNet| attack.victim.is_some_and(|b| a.contains(&b) || b.contains(&a));
        let is_named =
            |name: &str| attack.customer.as_ref().is_some_and(|own| own.eq_ignore_ascii_case(name));
        self.region.as_ref().is_none_or(|region| *region == attack.region)
            && self.prefix.is_none_or(overlaps)
            && self.customer.as_deref().is_none_or(is_named)
            && self.since.is_none_or(|since| attack.ended_ms.is_none_or(|ended| ended >= since))
            && self.until.is_none_or(|until| attack.began_ms <= until)
    }

    /// True of every attack that matches, and of few others.
    fn sieve(&self) -> impl Fn(Keys) -> bool {
        let since = self.since.map_or(0, |since| since.0.min(NEVER));
        let until = self.until.map_or(NEVER, |until| until.0);
        let (region, prefix) = (self.region.as_ref().map(region_hash), self.prefix.map(leading_bits));
        let customer = self.customer.as_deref().map(customer_hash);
        move |[began, ended, address, labels]| {
            let overlaps = |(bits, length): (u64, u8)| {
                let shared = length.min((labels >> 40) as u8);
                shared > 0 && (bits ^ address) >> (48 - shared) == 0
            };
            began <= until
                && ended >= since
                && region.is_none_or(|region| region == labels >> 24 & 0xffff)
                && customer.is_none_or(|customer| customer == labels & 0xff_ffff)
                && prefix.is_none_or(overlaps)
        }
    }
}

impl Store {
    /// Up to `limit` of the matches that were recorded before that attack. There may be fewer, or none, before
    /// the end. One that is open has the sizes of its begin.
    pub fn search(&self, search: &Search, before: Option<&AttackId>, limit: usize) -> Result<Found> {
        let (index, mut reader, sieve) = (&self.0.index, Reader::new(self), search.sieve());
        let (mut attacks, mut misses, mut end) = (Vec::new(), 0, self.attacks_before(before)?);
        let last = end.saturating_sub(MOST_ROWS);
        'rows: while end > last {
            let first = end.saturating_sub(ROWS_AT_ONCE).max(last);
            for row in index.keys.rows(first, (end - first) as usize).into_iter().rev() {
                let number = end - 1;
                if sieve(row.whole().map_or_else(|| index.keys_at_rest(number), Ok)?) {
                    if attacks.len() == limit || misses == MOST_MISSES {
                        break 'rows;
                    }
                    match reader.numbered(number)? {
                        attack if search.matches(&attack) => attacks.push(attack),
                        _ => misses += 1,
                    }
                }
                end = number;
            }
        }
        let next = (end > 0).then(|| reader.numbered(end)).transpose()?;
        Ok(Found { attacks, next: next.map(|attack| attack.id) })
    }
}

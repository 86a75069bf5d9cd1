//! Finds attacks by victim, customer, region and time.
//!
//! Each attack has a row of 28 bytes, which can rule it out without a look at its slot. A search reads the rows
//! from the newest back. It does a bounded amount of work, and says where the next one is to go on.

use floodwatch_model::attack::{Attack, AttackId};
use floodwatch_model::names::RegionName;
use floodwatch_model::time::UnixMs;
use ipnet::IpNet;

use crate::Store;
use crate::error::{Result, StoreError};
use crate::index::Hole;
use crate::keys::{Keys, NEVER, customer_hash, leading_bits, overlap, region_hash};
use crate::queries::Reader;

/// Some 28 MB, which a slow disk still reads within a request's time.
const MOST_ROWS: u64 = 1 << 20;
const ROWS_AT_ONCE: u64 = 4096;
/// Slots that are read in vain, since a row holds only hashes and the first 46 bits of an address.
const MOST_MISSES: usize = 2000;

/// An attack must pass every test that is given.
#[derive(Clone, Debug, Default)]
pub struct Search {
    pub region: Option<RegionName>,
    /// Its victim lies inside this, or around it.
    pub prefix: Option<IpNet>,
    /// The exact name.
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
    /// It went past a slot that is lost, and so lacks any attack that began there.
    pub is_incomplete: bool,
}

impl Search {
    pub fn matches(&self, attack: &Attack) -> bool {
        let overlaps = |a: IpNet| attack.victim.is_some_and(|b| a.contains(&b) || b.contains(&a));
        self.region.as_ref().is_none_or(|region| *region == attack.region)
            && self.prefix.is_none_or(overlaps)
            && self.customer.as_deref().is_none_or(|name| attack.customer.as_deref() == Some(name))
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
            began <= until
                && ended >= since
                && region.is_none_or(|region| region == labels >> 24 & 0xffff)
                && customer.is_none_or(|customer| customer == labels & 0xff_ffff)
                && prefix.is_none_or(|prefix| overlap(prefix, (address, (labels >> 40) as u8)))
        }
    }
}

impl Store {
    /// Up to `limit` of the matches that were recorded before that attack. There may be fewer, or none, before
    /// the end. One that is open has the sizes of its begin.
    pub fn search(&self, search: &Search, before: Option<&AttackId>, limit: usize) -> Result<Found> {
        let (index, mut reader, sieve) = (&self.0.index, Reader::new(self), search.sieve());
        let holes = index.mark.lock().holes.clone();
        let (mut attacks, mut misses, mut end) = (Vec::new(), 0, self.attacks_before(before)?);
        // A page ends at a hole that another server may fill, and the next is refused, since it would lack whatever
        // began there.
        let lost = self.lost();
        let may_be_filled = |hole: &&Hole| !hole.lies_in(&lost);
        let hole =
            holes.iter().filter(may_be_filled).map(|hole| hole.begun).filter(|begun| *begun <= end).max();
        if hole == Some(end) {
            return Err(StoreError::Incomplete);
        }
        let (start, mut has_passed_a_loss) = (end, false);
        let last = end.saturating_sub(MOST_ROWS).max(hole.unwrap_or(0));
        'rows: while end > last {
            let first = end.saturating_sub(ROWS_AT_ONCE).max(last);
            for row in index.keys.rows(first, (end - first) as usize).into_iter().rev() {
                let number = end - 1;
                if sieve(row.whole().map_or_else(|| index.keys_at_rest(number), Ok)?) {
                    if attacks.len() == limit || misses == MOST_MISSES {
                        break 'rows;
                    }
                    match reader.numbered(number)? {
                        Some(attack) if search.matches(&attack) => attacks.push(attack),
                        Some(_) => misses += 1,
                        None => has_passed_a_loss = true,
                    }
                }
                end = number;
            }
        }
        let last_read = || {
            let found = (end..start).find_map(|number| reader.numbered(number).transpose());
            found.unwrap_or(Err(StoreError::Incomplete))
        };
        let next = (end > 0 || hole.is_some()).then(last_read).transpose()?;
        // The attacks were numbered anew meanwhile.
        if index.mark.lock().holes != holes {
            return Err(StoreError::Incomplete);
        }
        let is_incomplete = has_passed_a_loss
            || holes.iter().any(|hole| !may_be_filled(&hole) && (end..=start).contains(&hole.begun));
        Ok(Found { attacks, next: next.map(|attack| attack.id), is_incomplete })
    }
}

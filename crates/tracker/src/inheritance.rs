//! The routers that a spanning guard gains with another cell.
//!
//! A cell relays only the prefixes whose guards reach into it. So the guards' tracker has heard such a router all along, but
//! none of its traffic to those prefixes, and would take all of that for a rise. The cell's own tracker knows it. The
//! prefixes are not weighed until its baselines have come, and start cold if they do not.

use std::collections::BTreeSet;

use floodwatch_model::names::VantageId;

use crate::listings::Listings;
use crate::prefix::{Prefix, outermost};
use crate::time::Ms;

/// A server asks for baselines twice a second.
const LONGEST_WAIT_MS: Ms = 2000;

#[derive(Default)]
pub struct Inheritance {
    /// Those whose baselines have yet to come.
    routers: BTreeSet<VantageId>,
    /// Those of them that the owner has not been told of.
    pub unasked: Vec<VantageId>,
    until: Ms,
}

impl Inheritance {
    /// The `changes` are the prefixes whose guards may differ from the `former` ones.
    pub fn on_edit(&mut self, now: Ms, former: &Listings, next: &mut Listings, changes: &[Prefix]) {
        let gains = changes.iter().map(|&prefix| (prefix, next.routers_gained(former, prefix)));
        let (prefixes, routers): (Vec<_>, Vec<_>) = gains.filter(|(_, routers)| !routers.is_empty()).unzip();
        if !prefixes.is_empty() {
            let routers = BTreeSet::from_iter(routers.into_iter().flatten());
            self.unasked.extend(&routers);
            self.begin(now, next, prefixes, routers);
        }
    }

    /// For a tracker that has only just begun to decide guards, and has no baselines.
    pub fn on_start(&mut self, now: Ms, listings: &mut Listings, routers: &[VantageId]) {
        self.begin(now, listings, vec![Prefix::default()], routers.iter().copied().collect());
    }

    fn begin(
        &mut self,
        now: Ms,
        listings: &mut Listings,
        prefixes: Vec<Prefix>,
        routers: BTreeSet<VantageId>,
    ) {
        listings.awaited = outermost(listings.awaited.iter().copied().chain(prefixes)).into();
        self.routers.extend(routers);
        self.until = now + LONGEST_WAIT_MS;
    }

    pub fn on_restored(&mut self, listings: &mut Listings, routers: impl Iterator<Item = VantageId>) {
        routers.for_each(|router| _ = self.routers.remove(&router));
        if self.routers.is_empty() {
            listings.awaited = Default::default();
        }
    }

    /// Gives the prefixes that have waited in vain.
    pub fn give_up(&mut self, now: Ms, listings: &mut Listings) -> Vec<Prefix> {
        if now < self.until || self.routers.is_empty() {
            return Vec::new();
        }
        self.routers.clear();
        std::mem::take(&mut listings.awaited).to_vec()
    }
}

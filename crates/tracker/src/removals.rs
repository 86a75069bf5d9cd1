//! The rows whose addresses have lately left the list.
//!
//! A row is often changed by removing it and adding it again. If its addresses then started cold, a flood on them
//! would be learned. So their keys are kept for a while, and the gap counts like an outage of the collector.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodwatch_model::groups::{PrefixList, Terms};

use crate::listings::Listings;
use crate::prefix::Prefix;
use crate::routers::MEMORY_MS;
use crate::shard::Context;
use crate::shards::Shards;
use crate::time::Ms;

/// After this long, a baseline would have been replaced by newer traffic anyway.
pub const REMOVED_ROW_MS: Ms = MEMORY_MS;

struct Removal {
    at: Ms,
    terms: Arc<Terms>,
}

#[derive(Default)]
pub struct Removals {
    rows: BTreeMap<Prefix, Removal>,
    swept_at: Ms,
}

impl Removals {
    /// Gives the `former` list as if it had kept the removed rows to whose addresses the `changes` return.
    pub fn on_edit(
        &mut self,
        context: Context,
        changes: &[Prefix],
        former: Listings,
        shards: &Shards,
    ) -> Listings {
        let Context { now, routers, listings, .. } = context;
        let is_recent = |removal: &Removal| now < removal.at + REMOVED_ROW_MS;
        if now >= self.swept_at + REMOVED_ROW_MS {
            self.rows.retain(|_, removal| is_recent(removal));
            self.swept_at = now;
        }
        let mut returning = BTreeMap::new();
        let is_added = |it: &&Prefix| former.is_outside(**it) && !listings.is_outside(**it);
        for &added in
            changes.iter().take_while(|_| !self.rows.is_empty()).filter(is_added).collect::<Vec<_>>()
        {
            let around = (0..added.length()).map(|length| Prefix::new(added.first(), length));
            let rows = around.filter_map(|wider| self.rows.get_key_value(&wider));
            let within = added..=Prefix::host(added.last());
            let recent = rows.chain(self.rows.range(within.clone())).filter(|(_, it)| is_recent(it));
            returning.extend(recent.map(|(&prefix, it)| (prefix.into(), Some(it.terms.clone()))));
            self.rows.extract_if(within, |_, _| true).for_each(drop);
        }
        for &prefix in changes.iter().filter(|&&it| listings.is_outside(it)) {
            let Some(row) = former.list.get(prefix.into()) else { continue };
            let mut terms = row.value.clone();
            // It is as unknown as an exempt one, and no wider row must speak for it.
            if !routers.is_warm() || shards.of(prefix).unfollowed.unwatched.exposure_ms(prefix, routers) == 0
            {
                Arc::make_mut(&mut terms).limits.is_exempt = true;
            }
            self.rows.insert(prefix, Removal { at: now, terms });
        }
        if returning.is_empty() {
            return former;
        }
        Listings { list: PrefixList(former.list.patched(&returning.into_iter().collect())).into(), ..former }
    }
}

//! Shows the rule the floods that a shard has named.

use super::{Context, Shard};
use crate::claim::{Claim, FloodId};
use crate::onset::by_products::NamedFloods;
use crate::prefix::Prefix;
use crate::time::WINDOWS_MS;

/// The floods of one listed prefix.
pub struct ListedFloods<'a> {
    pub shard: &'a Shard,
    pub context: Context<'a>,
    pub listed_length: u8,
}

impl NamedFloods for ListedFloods<'_> {
    fn may_touch(&self, key: Prefix) -> bool {
        self.shard.floods.may_touch(self.context.now, key)
    }

    fn claims_on(&self, address: u128) -> impl Iterator<Item = &Claim> {
        let keys = &self.shard.keys;
        let claims = keys.on_path(address, self.listed_length).flat_map(|id| &keys[id].claims);
        claims.filter(move |claim| claim.selector.victim.has(address))
    }

    fn has_length(&self, flood: FloodId, length: u16) -> bool {
        self.shard.floods.lengths(flood).has(length)
    }

    fn pps_by_window(&self, flood: FloodId) -> [f32; WINDOWS_MS.len()] {
        self.shard.floods[flood].pps_by_window(self.context.now, self.context.routers)
    }
}

//! How wide a prefix a merged Flowspec rule may have.

use std::sync::Arc;

use floodwatch_routes::Target;
use ipnet::IpNet;

use super::Rules;
use super::prefix_map::{PrefixMap, widened};

/// The prefixes of all rows of the cluster's prefix list.
pub type Rows = Arc<PrefixMap<()>>;

impl Rules {
    /// The widest prefix around the rule's own that lies in one row of the prefix list, covers no other row, has the same
    /// policies throughout, and may be touched. Until the list has been read, it goes by the rest alone.
    pub fn merge_limit(&self, rule: Target) -> Option<IpNet> {
        let is_permitted = |&length: &u8| {
            let wide = widened(rule.prefix, length);
            self.rows.as_ref().is_none_or(|rows| rows.covers(wide) && !rows.divides(wide))
                && !self.policies.divides(wide)
                && self.bounds.permits(wide)
        };
        // Any part of a permitted prefix is permitted too.
        let lengths = Vec::from_iter(0..=rule.prefix.prefix_len());
        let shortest = lengths.get(lengths.partition_point(|length| !is_permitted(length)))?;
        Some(widened(rule.prefix, *shortest))
    }
}

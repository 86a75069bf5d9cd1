//! How wide a prefix a merged Flowspec rule may have.

use std::collections::BTreeSet;
use std::sync::Arc;

use floodwatch_routes::{Match, Target};
use ipnet::IpNet;

use super::Rules;
use super::prefix_map::{PrefixMap, widened};

/// The prefixes of all rows of the cluster's prefix list.
pub type Rows = Arc<PrefixMap<()>>;

/// What the cluster has said, as against the controller's file. It is not saved.
#[derive(Clone, Debug, Default)]
pub struct MergeLimits {
    /// None until the prefix list has been read. No rules are merged until then.
    pub rows: Option<Rows>,
    /// The addresses whose calm traffic has that match.
    pub spared: BTreeSet<(Match, IpNet)>,
    /// Those of them for which only f routers or fewer speak.
    pub doubtful: BTreeSet<(Match, IpNet)>,
    /// Whether victims have needed the places that those took. No more are then spared while any rule stays merged.
    pub is_crowded: bool,
}

impl Rules {
    /// The widest prefix around the rule's own that lies in one row of the prefix list, covers no other row, has the same
    /// policies throughout, may be touched, and has no address that the rule must spare.
    /// Until the list has been read, it goes by the rest alone.
    pub fn merge_limit(&self, rule: Target) -> Option<IpNet> {
        let (MergeLimits { rows, spared, .. }, filter) = (&self.merge_limits, rule.filter?);
        let is_permitted = |&length: &u8| {
            let wide = widened(rule.prefix, length);
            rows.as_ref().is_none_or(|rows| rows.covers(wide) && !rows.divides(wide))
                && !self.policies.divides(wide)
                && self.bounds.permits(wide)
                && spared
                    .range((filter, wide)..)
                    .next()
                    .is_none_or(|(own, host)| *own != filter || !wide.contains(host))
        };
        // Any part of a permitted prefix is permitted too.
        let lengths = Vec::from_iter(0..=rule.prefix.prefix_len());
        let shortest = lengths.get(lengths.partition_point(|length| !is_permitted(length)))?;
        Some(widened(rule.prefix, *shortest))
    }
}

//! How wide a prefix a merged Flowspec rule may have.

use std::collections::BTreeSet;
use std::sync::Arc;

use floodwatch_mining::InDoubt;
use floodwatch_model::mitigation::Action;
use floodwatch_routes::{Match, Target};
use ipnet::IpNet;

use super::prefix_map::{PrefixMap, widened};
use super::{Policy, Profile, Rules};

/// The prefixes of all rows of the cluster's prefix list.
pub type Rows = Arc<PrefixMap<()>>;

/// What the cluster has said, as against the controller's file. It is not saved.
#[derive(Clone, Debug, Default)]
pub struct MergeLimits {
    /// None until the prefix list has been read. No rules are merged until then.
    pub rows: Option<Rows>,
    /// The addresses whose calm traffic has that match.
    pub spared: BTreeSet<(Match, IpNet)>,
    /// Those of them for which only f routers or fewer speak. They may take the places that no victim's rule needs.
    pub doubtful: Doubtful,
    /// The same, where a policy diverts the victims whose rules find no place. These may take any, while such routes fit.
    pub worth_diverting: Doubtful,
}

#[derive(Clone, Debug, Default)]
pub struct Doubtful {
    pub hosts: BTreeSet<(Match, IpNet)>,
    /// Whether victims have needed the places that they took. No more are then spared while any rule stays merged.
    pub is_crowded: bool,
}

impl MergeLimits {
    pub fn doubtful_mut(&mut self, in_doubt: InDoubt) -> &mut Doubtful {
        if in_doubt == InDoubt::Divert { &mut self.worth_diverting } else { &mut self.doubtful }
    }
}

impl Rules {
    /// Doubt spares a service only if each of these policies diverts a victim whose rules then fall short.
    pub fn in_doubt<'a>(&self, policies: impl Iterator<Item = &'a Policy>) -> InDoubt {
        let can_divert =
            |own: &Profile| own.does(Action::Divert).is_some_and(|(action, _)| action == Action::Divert);
        let mut filtering = policies.filter(|policy| policy.action() == Some(Action::Flowspec));
        let diverts = filtering.all(|policy| policy.otherwise == Some(Action::Divert));
        if diverts && self.profiles.values().any(can_divert) { InDoubt::Divert } else { InDoubt::Drop }
    }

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

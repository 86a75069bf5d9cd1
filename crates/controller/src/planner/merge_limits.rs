//! Which addresses a merged rule may cover, as the cluster tells, and which it may have been merged for.

use std::collections::BTreeSet;

use floodwatch_mining::InDoubt;
use floodwatch_routes::Match;
use ipnet::IpNet;

use super::table::Table;
use super::{Planner, Reason};
use crate::event::Target;
use crate::rules::Rows;
use crate::state::{Grant, Victim};

/// Beyond so many spared addresses, all are forgotten. The next merged rule over one finds it again.
const MOST_SPARED: usize = 100_000;

impl Planner {
    /// A row that comes or goes bears only on the rules inside the row around it.
    pub fn set_rows(&mut self, rows: Rows) {
        let affected = match self.rules.merge_limits.rows.replace(rows.clone()) {
            None => self.victims.select(|_, _| true),
            Some(old) => {
                let around = |changed: IpNet| {
                    let wider = changed.supernet().and_then(|wider| rows.around(wider).next_back());
                    wider.map_or(changed, |(&row, ())| row)
                };
                let areas = BTreeSet::from_iter(old.differences(&rows).map(around));
                areas.into_iter().flat_map(|area| self.victims.overlapping(area).cloned()).collect()
            }
        };
        self.reconsider(affected, "the prefix list has changed");
    }

    /// No merged rule with this one's match may cover these addresses, which lie inside it.
    pub fn spare(&mut self, rule: Target, hosts: BTreeSet<IpNet>) {
        let Some(filter) = rule.filter else { return };
        let area = self.rules.merge_limit(rule).unwrap_or(rule.prefix);
        let mut affected = Vec::from_iter(self.victims.overlapping(area).cloned());
        let spared = &mut self.rules.merge_limits.spared;
        if spared.len() + hosts.len() > MOST_SPARED {
            spared.clear();
            affected = self.victims.select(|_, _| true);
        }
        spared.extend(hosts.into_iter().map(|host| (filter, host)));
        self.reconsider(affected, "it matches the own traffic of an address that has no flood");
    }

    /// The same for a victim, whether or not such a rule covers it yet.
    pub fn spare_victim(&mut self, filter: Match, prefix: IpNet) {
        if !self.rules.merge_limits.spared.contains(&(filter, prefix)) {
            self.spare(Target { prefix, filter: Some(filter) }, [prefix].into());
        }
    }

    /// What seemed to be the host's own traffic has turned out to be a flood.
    pub fn stop_sparing(&mut self, filter: Match, host: IpNet) {
        if self.rules.merge_limits.spared.remove(&(filter, host)) {
            let area = self.rules.merge_limit(Target { prefix: host, filter: Some(filter) }).unwrap_or(host);
            self.reconsider(
                self.victims.overlapping(area).cloned().collect(),
                "it was merged into a wider route",
            );
        }
    }

    /// Those of the doubtful `hosts` that the budgets have room to spare, beside so many `others`.
    pub fn admit_doubtful(
        &mut self,
        rule: Target,
        hosts: BTreeSet<IpNet>,
        in_doubt: InDoubt,
        others: usize,
    ) -> Vec<IpNet> {
        let doubtful = self.rules.merge_limits.doubtful_mut(in_doubt);
        // Leaving out one address takes at most one more rule for each bit of it that the prefix lacks.
        let places_each = usize::from(rule.prefix.max_prefix_len() - rule.prefix.prefix_len()).max(1);
        let most = match in_doubt {
            _ if doubtful.is_crowded => 0,
            InDoubt::Divert => hosts.len(),
            InDoubt::Drop => (self.tables.room_for_rules() / places_each).saturating_sub(others),
        };
        let hosts = Vec::from_iter(hosts.into_iter().take(most));
        doubtful.hosts.extend(hosts.iter().filter_map(|&host| Some((rule.filter?, host))));
        hosts
    }

    /// Takes back the places of the doubtful addresses, if a victim is left with nothing. Returns whether it did.
    pub(super) fn reclaim_from_doubtful(&mut self, in_doubt: InDoubt) -> bool {
        let is_needed = !self.rules.merge_limits.doubtful_mut(in_doubt).hosts.is_empty()
            && self.tables.lacks(Table::lacks_rules)
            && (in_doubt == InDoubt::Drop || self.tables.lacks(Table::lacks_routes));
        if is_needed {
            self.forget_doubtful(in_doubt);
            self.rules.merge_limits.doubtful_mut(in_doubt).is_crowded = true;
        }
        is_needed
    }

    pub fn forget_doubtful(&mut self, in_doubt: InDoubt) {
        let limits = &mut self.rules.merge_limits;
        let hosts = std::mem::take(limits.doubtful_mut(in_doubt)).hosts;
        if !hosts.is_empty() {
            hosts.iter().for_each(|own| _ = limits.spared.remove(own));
            self.reconsider(self.victims.select(|_, _| true), "it was merged into a wider route");
        }
    }

    /// An earlier run left this rule, and may have merged it for the attacks inside it that are not on record in full. It
    /// is tolerated wherever their own rules would be.
    pub fn suspect_merged(&mut self, merged: &Grant) {
        let is_replaced = |own: &Grant| {
            (&own.output, own.target.filter) == (&merged.output, merged.target.filter)
                && own != merged
                && merged.target.prefix.contains(&own.target.prefix)
        };
        let inside =
            self.victims.overlapping(merged.target.prefix).filter(|own| own.net != merged.target.prefix);
        for victim in Vec::from_iter(inside.cloned()) {
            self.edit(&victim, |state| {
                for attack in state.attacks_mut().filter(|own| own.suspected.iter().any(is_replaced)) {
                    attack.suspected.insert(merged.clone());
                }
            });
        }
    }

    fn reconsider(&mut self, victims: Vec<Victim>, why: &'static str) {
        for victim in victims {
            self.undecided.entry(victim).or_default().get_or_insert(Reason::own(why));
        }
    }
}

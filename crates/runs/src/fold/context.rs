//! All that the fold reads, apart from the batches.

use std::collections::BTreeSet;
use std::sync::OnceLock;

use floodwatch_model::mitigation::OrderKind;
use floodwatch_model::names::RegionName;
use floodwatch_model::run::{Owner, Period, Run};
use floodwatch_model::time::{Mono, REVISION_TAKES, UnixMs};
use floodwatch_model::verdict::Evidence;
use floodwatch_record::folded::FoldState;
use floodwatch_record::{Begin, Key, RegionState, Revised, State};
use ipnet::IpNet;

use super::haste::Haste;
use super::leg::is_replayed;
use crate::{DATING_ERROR, Roster};

/// The room for one fold, as it is stored. It holds 2,500 new victims that twins see through four routers each.
pub const VERDICT_BYTES: usize = 768 << 10;

#[derive(Clone, Debug)]
pub struct Context<'a> {
    pub region: &'a RegionName,
    pub roster: &'a Roster,
    pub time: FoldTime,
    /// What the judges of the region's links say now. It only fills in a verdict's evidence.
    pub cells: Evidence,
    /// Whether every cell is calm. A new region gets its first verdict then.
    pub is_calm: bool,
    /// Whether any judge finds a cell's links flooded now.
    pub are_links_flooded: bool,
    pub room_bytes: usize,
    pub haste: Haste,
    pub(super) ledger: &'a State,
    pub(super) state: &'a RegionState,
    /// Worked out only once an attack has changed hands.
    under_orders: OnceLock<BTreeSet<Key>>,
}

/// The time by the clocks of the ledger's members.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FoldTime {
    /// The clock by which the inbox was told of each batch's arrival.
    pub mono: Mono,
    pub best: UnixMs,
    /// The latest that it can be. None if the clocks disagree: attacks still begin then, but none ends.
    pub latest: Option<UnixMs>,
}

impl<'a> Context<'a> {
    /// With the whole room, and no word from the judges of the links.
    pub fn new(ledger: &'a State, region: &'a RegionName, roster: &'a Roster, time: FoldTime) -> Self {
        Self {
            region,
            roster,
            time,
            cells: Evidence::default(),
            is_calm: false,
            are_links_flooded: false,
            room_bytes: VERDICT_BYTES,
            haste: Haste::AllAtOnce,
            ledger,
            state: ledger.region(region),
            under_orders: OnceLock::new(),
        }
    }

    /// A server has 2 s to take a new version. Until then it cannot tell that a group or a prefix is not listed.
    pub(super) fn is_roster_behind(&self) -> bool {
        Some(self.roster.version()) < self.ledger.version()
    }

    /// Until when an owner with that version of the configuration was as current as one can be.
    pub(super) fn current_until(&self, version: u64) -> UnixMs {
        let replaced = self.ledger.revised().filter(|_| Some(version) < self.ledger.version());
        let at_most = replaced.map_or(UnixMs(u64::MAX), |it| it.at + REVISION_TAKES);
        self.roster.current_until(version).min(at_most)
    }

    /// Whether the run's owner may have gone by other terms for its victim than those in force in that time.
    ///
    /// A server that was away does not know the versions that it missed. So any change since a replayed flood counts, and so
    /// does one that this server has had the time to take and has not.
    pub(super) fn may_have_other_terms(&self, run: &Run, victim: IpNet, flooded: Period) -> bool {
        let config = run.hearing.first_config.unwrap_or(run.judged_under.config);
        let is_unknown = |Revised { at, .. }| {
            let is_overdue = at.min(run.confirmed_at) + REVISION_TAKES < self.time.best;
            is_replayed(run) && flooded.from < at
                || self.is_roster_behind() && is_overdue && Some(config) < self.ledger.version()
        };
        // A live owner that names a flood by a new row is right to date it from before that row.
        let differs_at = |at| {
            (is_replayed(run) || config < self.roster.in_force_at(at).version())
                && self.roster.has_other_terms(victim, config, at)
        };
        self.ledger.revised().is_some_and(is_unknown) || differs_at(flooded.from) || differs_at(flooded.until)
    }

    /// Its owner may know of a group or a prefix that this server has yet to hear of.
    pub(super) fn may_be_listed(&self, run: &Run) -> bool {
        self.is_roster_behind()
            || run.judged_under.config > self.roster.version()
            || self.roster.lists(self.region, run)
    }

    /// A flood that is reported late belongs to the groups and the customer of its own time. Its owner may have heard of
    /// a later version that no longer lists it, which does not undo the flood.
    pub(super) fn roster_of(&self, run: &Run) -> &'a Roster {
        let (known, then) =
            (self.roster_at(run, run.confirmed_at), self.roster.in_force_at(run.confirmed_at));
        let was_unlisted_since = then.version() < known.version()
            && !known.lists(self.region, run)
            && then.lists(self.region, run);
        if was_unlisted_since { then } else { known }
    }

    /// The other region that the cell of a finished run was in for some of its flood. If the run's owner did not know of
    /// the move, that region's fold will never get the run.
    pub(super) fn other_region_of(&self, run: &Run) -> Option<&'a RegionName> {
        let is_old = !run.is_active() && run.judged_under.config < self.roster.routers_version();
        let first = is_old.then(|| self.roster_of(run))?.region_of(run)?;
        let last = self.roster.in_force_at(run.last_seen_at).region_of(run);
        let other = [Some(first), last].into_iter().flatten().find(|&it| it != self.region)?;
        let versions = [self.roster.of_version(run.judged_under.config), self.roster];
        (first == self.region || versions.iter().any(|it| it.lists(self.region, run))).then_some(other)
    }

    /// The version that says whose the victim was. A flow cache or a replay tells of a flood long after its onset.
    pub(super) fn roster_at_onset(&self, run: &Run) -> &'a Roster {
        let known = self.roster_of(run);
        let is_late = run.is_slow || is_replayed(run);
        self.surely_in_force_at(run.first_seen_at + DATING_ERROR)
            .filter(|then| is_late && then.version() < known.version() && then.lists(self.region, run))
            .unwrap_or(known)
    }

    /// The same, for the part of the run from that time on.
    pub(super) fn roster_from(&self, run: &Run, from: UnixMs) -> &'a Roster {
        let (at_onset, then) = (self.roster_at_onset(run), self.roster.in_force_at(from));
        let is_later = run.first_seen_at + DATING_ERROR < from && at_onset.version() < then.version();
        if is_later && then.lists(self.region, run) { then } else { at_onset }
    }

    /// Whether a flow cache has told of traffic that passed while its victim was still exempt.
    pub(super) fn was_exempt_until(&self, run: &Run, last_seen_at: UnixMs) -> bool {
        let dates = [run.first_seen_at, last_seen_at + DATING_ERROR];
        run.is_slow
            && dates.iter().all(|&at| self.surely_in_force_at(at).is_some_and(|it| it.exempts(run.victim)))
    }

    /// Only such a version may overrule the later one that a run's owner went by.
    fn surely_in_force_at(&self, at: UnixMs) -> Option<&'a Roster> {
        self.roster.surely_in_force_at(at, self.ledger)
    }

    /// Whether only its owner knows what was listed in this past flood's time. A collector is trusted to have gone by that.
    pub(super) fn predates_known_versions(&self, run: &Run) -> bool {
        matches!(run.id.by.owner, Owner::Collector(_))
            && !run.is_active()
            && self.roster.lacks(run.judged_under.config)
            && self.ledger.revised().is_some_and(|revised| run.confirmed_at < revised.at)
    }

    pub(super) fn roster_at(&self, run: &Run, at: UnixMs) -> &'a Roster {
        self.roster.earlier(run, at)
    }

    /// Whether the attack is a customer's, and its victim is still protected but no longer theirs.
    pub(super) fn has_changed_hands(&self, attack: &Begin) -> bool {
        let roster = self.roster;
        attack.customer.is_some()
            && roster.customer(attack.victim) != attack.customer
            && roster.protects(attack.victim)
            && !self.is_roster_behind()
    }

    /// Whether the open attack is to end, and the next customer's to begin. That one would be free of the orders about
    /// the first, so it waits while any of them stands.
    pub(super) fn is_to_hand_over(&self, key: Key) -> bool {
        self.has_changed_hands(&self.state.open()[&key])
            && !self.under_orders.get_or_init(|| self.attacks_under_orders()).contains(&key)
    }

    /// The attacks whose routes depend on a standing dismissal, confirmation or release.
    fn attacks_under_orders(&self) -> BTreeSet<Key> {
        let mut keys = BTreeSet::new();
        for order in self.ledger.orders().standing(self.time.best, |id| self.ledger.is_open(id)).orders {
            match (order.kind, order.prefix, order.up_to.get(self.region)) {
                (OrderKind::Dismiss | OrderKind::Confirm, ..) => {
                    keys.extend(order.attack.iter().filter(|id| id.region == *self.region).map(Key::of))
                }
                (OrderKind::Release, Some(prefix), Some(&last)) => {
                    let overlapping = self.state.covering(prefix).chain(self.state.inside(prefix));
                    keys.extend(overlapping.filter(|key| key.seq <= last))
                }
                _ => {}
            }
        }
        keys
    }

    /// The open attacks whose floods began in that time.
    pub(super) fn begun_in(&self, period: Period) -> impl Iterator<Item = Key> {
        self.folds().begun_in(period).filter_map(|victim| self.state.key_of(victim))
    }

    pub(super) fn folds(&self) -> &'a FoldState {
        self.state.folds()
    }
}

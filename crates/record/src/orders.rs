//! Operators' orders, and which of them still stand.
//!
//! They count in the order of the log, but for those that come through a hub. The hub gives each a *stamp*, which is the
//! same in every zone and at every try. Such an order counts as given at its stamp, however late it arrives.

mod retention;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use floodwatch_model::attack::AttackId;
use floodwatch_model::mitigation::OrderKind::{Confirm, Dismiss, Filter, Pause, Resume};
use floodwatch_model::mitigation::{Approval, Order, OrderKind, OrderPage};
use floodwatch_model::names::RegionName;
use floodwatch_model::order_rule::{Effect, OrderTerms, add_released};
use floodwatch_model::remarks::Seen;
use floodwatch_model::route::Treatment;
use floodwatch_model::time::{LEASE, UnixMs};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

pub(crate) use self::retention::Keeps;
use crate::entry::BadBytes;
use crate::past::{PastAction, PastActions, PastOrder};
use crate::stored_order::StoredOrder;

/// How many of the last orders the state holds, beside those that stand. The log keeps all.
const MOST_KEPT: usize = 4_000;
/// How many prefixes may be diverted or blackholed by order, together with the filters. Controllers read the whole list several times a second.
pub const MOST_ROUTES: usize = 1_000;
/// How many prefixes may be released, and how many open attacks confirmed, or acknowledged.
pub const MOST_STANDING: usize = 4_000;
/// Far more than the members propose at one time.
const MOST_REFUSED: usize = 1_024;

/// The stored form of an [`Order`]. Its `id` follows from its place in the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredOrder", into = "StoredOrder")]
pub struct Given {
    /// Any member may propose an order, and a client may send it again. Only the first with this counts.
    pub nonce: [u8; 16],
    pub kind: OrderKind,
    pub prefix: Option<IpNet>,
    pub attack: Option<AttackId>,
    pub by: SmolStr,
    pub note: Option<String>,
    pub at: UnixMs,
    /// A dismissal stands until then, and beyond that for as long as its attack is open.
    pub expires: Option<UnixMs>,
    /// The last verdict that a release is about, in this ledger's regions.
    pub up_to: BTreeMap<RegionName, u64>,
    /// The `up_to` that a release's giver sent, for all zones. A zone that gets the release late is bound by it too.
    pub shown: Option<BTreeMap<RegionName, u64>>,
    /// The one route that a release takes, or a filter's rule.
    pub only: Option<Treatment>,
    pub approves: Option<Approval>,
    /// What a dismissal covers. One from before 0.9.0 has none, and never stands.
    pub seen: Option<Seen>,
    /// Whether it is a release from before 0.7.0, which ends every release inside its prefix. It keeps that rule, so that
    /// a log means the same from any checkpoint.
    pub is_old_release: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Orders {
    count: u64,
    kept: VecDeque<Kept>,
    /// The last tries that found no room, by nonce and date. A copy that is proposed later must not find some.
    #[serde(skip)]
    refused: VecDeque<([u8; 16], UnixMs)>,
    /// Those that have left `kept`, until the log has them as past actions.
    #[serde(skip)]
    retired: VecDeque<PastOrder>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Kept {
    id: u64,
    given: Given,
    ended_by: Option<u64>,
    #[serde(skip)]
    marks: Marks,
    #[serde(skip)]
    stamped: Option<Stamped>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stamped {
    stamp: u64,
    arrived_after: Vec<u64>,
}

/// Of two orders, that with the higher rank counts as the later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct OrderRank {
    /// A hub's stamp. Without one it is the order's date in milliseconds, or just above all that the log had before.
    pub stamp: u64,
    pub is_from_hub: bool,
    /// An order that was given to several ledgers under one key has one nonce in all.
    pub nonce: [u8; 16],
}

/// An order that a hub wants for another zone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OrderPick {
    pub nonce: [u8; 16],
    /// Other zones have the order under a lower stamp, so it goes as one of its own, which ranks just above it.
    pub is_repeat: bool,
}

impl OrderPick {
    pub fn forwarded_nonce(self) -> [u8; 16] {
        u128::from_be_bytes(self.nonce).wrapping_add(self.is_repeat.into()).to_be_bytes()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Marks {
    has_expired: bool,
    replaced_by: Option<u64>,
    released: Vec<IpNet>,
}

/// What format 3 knows of the orders beside their layout in format 2.
#[derive(Serialize, Deserialize)]
pub(crate) struct Notes {
    marks: Vec<Marks>,
    refused: VecDeque<([u8; 16], UnixMs)>,
}

impl Orders {
    pub(crate) fn apply(
        &mut self,
        given: &Given,
        stamp: Option<u64>,
        keeps: Keeps,
        is_open: impl Fn(&AttackId) -> bool,
    ) {
        if self.is_settled(given) {
            return;
        }
        if !self.has_room(given, &is_open) {
            self.refused.push_back((given.nonce, given.at));
            self.refused.drain(..self.refused.len().saturating_sub(MOST_REFUSED));
            return;
        }
        self.count += 1;
        let rank = stamp.map(|stamp| OrderRank { stamp, is_from_hub: true, nonce: given.nonce });
        let (mut new, mut arrived_after) = (Kept::new(self.count, given), Vec::new());
        let needless = if stamp.is_none() { self.needless_beneath(given) } else { Vec::new() };
        let ranks = Vec::from_iter(self.ranks());
        for (kept, theirs) in self.kept.iter_mut().zip(ranks) {
            if rank.is_some_and(|own| own < theirs) {
                new.undergo(kept);
                arrived_after.extend((kept.is_unended() && given.overlaps(&kept.given)).then_some(kept.id));
            } else if needless.contains(&kept.id) || kept.is_taken_back_by(given) {
                kept.ended_by = Some(new.id);
            } else if kept.stands(given.at) {
                kept.undergo(&new);
            }
        }
        self.kept.push_back(Kept { stamped: stamp.map(|stamp| Stamped { stamp, arrived_after }), ..new });
        self.make_room(keeps, is_open);
    }

    /// Only the longest diversion need stay beneath a new order, unless a late release may yet end that one alone.
    fn needless_beneath(&self, given: &Given) -> Vec<u64> {
        if self.kept.iter().any(|kept| kept.stamped.is_some()) {
            return Vec::new();
        }
        let is_covered = |kept: &&Kept| given.effect_on(&kept.given) == Some(Effect::Covers);
        let covered = self.kept.iter().filter(|kept| kept.stands(given.at)).filter(is_covered);
        let longest = covered.clone().max_by_key(|kept| kept.given.until()).map(|kept| kept.id);
        covered.map(|kept| kept.id).filter(|&id| Some(id) != longest).collect()
    }

    fn ranks(&self) -> impl Iterator<Item = OrderRank> {
        self.kept.iter().scan(0, |highest, Kept { given, stamped, .. }| {
            let stamp = stamped.as_ref().map_or(given.at.0.max(*highest + 1), |it| it.stamp);
            *highest = stamp.max(*highest);
            Some(OrderRank { stamp, is_from_hub: stamped.is_some(), nonce: given.nonce })
        })
    }

    /// Those of these orders that were meant for every zone, with their stamps. A route or pause that has ended here goes
    /// as expired: it begins in no other zone, and still ends what it has ended here.
    pub fn to_forward(&self, picks: &[OrderPick]) -> Vec<(Given, u64)> {
        let by_nonce = BTreeMap::from_iter(self.kept.iter().map(|kept| (kept.given.nonce, kept)));
        let forwarded = |pick: &OrderPick| {
            let kept = by_nonce.get(&pick.nonce).filter(|kept| kept.given.attack.is_none())?;
            let stamp = kept.stamped.as_ref()?.stamp;
            let at = kept.given.at.min(UnixMs(stamp));
            let expires = if kept.may_stand_elsewhere() { Some(at - LEASE) } else { kept.given.expires };
            let (nonce, up_to) = (pick.forwarded_nonce(), BTreeMap::new());
            Some((Given { nonce, at, expires, up_to, ..kept.given.clone() }, stamp))
        };
        picks.iter().filter_map(forwarded).collect()
    }

    /// The rules that entries before `Entry::Format3` were written under. They never change.
    pub(crate) fn apply_format_2(&mut self, given: &Given) {
        if self.with_nonce(given.nonce).is_some() {
            return;
        }
        self.count += 1;
        for kept in self.kept.iter_mut().filter(|kept| kept.stands(given.at) && given.overrides(&kept.given))
        {
            kept.ended_by = Some(self.count);
        }
        self.kept.push_back(Kept::new(self.count, given));
        if self.kept.len() > MOST_KEPT {
            let lasts = |kept: &Kept| kept.given.is_route() || kept.given.kind == Pause;
            let oldest = self.kept.iter().position(|kept| !(kept.stands(given.at) && lasts(kept)));
            self.kept.remove(oldest.unwrap_or(0));
        }
    }

    /// There always is room for an order that ends, replaces or repeats another.
    pub fn has_room(&self, given: &Given, is_open: impl Fn(&AttackId) -> bool) -> bool {
        let standing = self.kept.iter().filter(|kept| kept.binds(given.at, &is_open)).map(|kept| &kept.given);
        let alike = standing.clone().filter(|it| it.kind == given.kind || it.is_route() && given.is_route());
        let subjects: BTreeSet<_> = alike.map(|it| (it.prefix, &it.attack, it.only)).collect();
        subjects.len() < if given.is_route() { MOST_ROUTES } else { MOST_STANDING }
            || subjects.contains(&(given.prefix, &given.attack, given.only))
            || standing.into_iter().any(|it| given.effect_on(it).is_some())
    }

    pub(crate) fn expire(&mut self, at: UnixMs) {
        self.kept
            .iter_mut()
            .filter(|kept| kept.runs_out_by(at))
            .for_each(|kept| kept.marks.has_expired = true);
    }

    pub(crate) fn has_expired(&self, at: UnixMs) -> bool {
        self.kept.iter().any(|kept| kept.runs_out_by(at))
    }

    /// 0 if there has been none.
    pub fn last_id(&self) -> u64 {
        self.count
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub(crate) fn to_notes(&self) -> Notes {
        Notes {
            marks: self.kept.iter().map(|kept| kept.marks.clone()).collect(),
            refused: self.refused.clone(),
        }
    }

    pub(crate) fn take_notes(&mut self, Notes { marks, refused }: Notes) {
        self.kept.iter_mut().zip(marks).for_each(|(kept, marks)| kept.marks = marks);
        self.refused = refused;
    }

    /// Of each order that is kept. None if no hub has given any.
    pub(crate) fn to_stamps(&self) -> Option<Vec<Option<Stamped>>> {
        let stamps = Vec::from_iter(self.kept.iter().map(|kept| kept.stamped.clone()));
        stamps.iter().any(Option::is_some).then_some(stamps)
    }

    pub(crate) fn take_stamps(&mut self, stamps: Vec<Option<Stamped>>) {
        self.kept.iter_mut().zip(stamps).for_each(|(kept, stamped)| kept.stamped = stamped);
    }

    /// Whether any order has ever left the state.
    pub fn has_retired(&self) -> bool {
        self.count > self.kept.len() as u64
    }

    pub fn retired(&self) -> impl Iterator<Item = &PastOrder> {
        self.retired.iter()
    }

    pub(crate) fn on_recorded(&mut self, actions: &PastActions) {
        self.retired.retain(|past| !actions.orders.contains(&past.order.id));
    }

    pub(crate) fn to_retired(&self) -> Option<PastActions> {
        let mut actions = PastActions::default();
        self.retired().for_each(|past| actions.push(&PastAction::Order(past.clone().into())));
        (actions.count() > 0).then_some(actions)
    }

    pub(crate) fn take_retired(&mut self, actions: &PastActions) -> Result<(), BadBytes> {
        for action in actions.iter() {
            let PastAction::Order(past) = action? else { return Err(BadBytes) };
            self.retired.push_back(*past);
        }
        Ok(())
    }

    pub fn with_nonce(&self, nonce: [u8; 16]) -> Option<Order> {
        self.kept.iter().rfind(|kept| kept.given.nonce == nonce).map(Kept::to_order)
    }

    /// Whether the log has taken the order, or refused this try of it.
    pub fn is_settled(&self, given: &Given) -> bool {
        self.refused.contains(&(given.nonce, given.at)) || self.with_nonce(given.nonce).is_some()
    }

    /// Oldest first.
    pub fn all(&self) -> impl Iterator<Item = Order> {
        self.kept.iter().map(Kept::to_order)
    }

    /// In the order of the log, each with whether it stands by the log alone.
    pub fn ranked(
        &self,
        is_open: impl Fn(&AttackId) -> bool,
    ) -> impl Iterator<Item = (OrderRank, Order, bool)> {
        self.ranks()
            .zip(&self.kept)
            .map(move |(rank, kept)| (rank, kept.to_order(), kept.binds(UnixMs(0), &is_open)))
    }

    /// Those that have neither expired nor been ended.
    pub fn standing(&self, now: UnixMs, is_open: impl Fn(&AttackId) -> bool) -> OrderPage {
        let standing = self.kept.iter().filter(|kept| kept.binds(now, &is_open));
        OrderPage::of_standing(standing.map(Kept::to_order).collect(), now)
    }
}

impl Given {
    /// With no subject, dates or terms.
    pub fn new(nonce: [u8; 16], kind: OrderKind, by: SmolStr) -> Self {
        let (prefix, attack, note, at, expires, up_to, shown, only, approves, seen) = Default::default();
        let is_old_release = false;
        Self {
            nonce,
            kind,
            prefix,
            attack,
            by,
            note,
            at,
            expires,
            up_to,
            shown,
            only,
            approves,
            seen,
            is_old_release,
        }
    }

    pub fn is_route(&self) -> bool {
        self.kind.announces()
    }

    fn until(&self) -> UnixMs {
        self.expires.unwrap_or(UnixMs(u64::MAX))
    }

    fn effect_on(&self, earlier: &Self) -> Option<Effect> {
        let own =
            OrderTerms::new(self.kind, self.prefix, self.only, self.expires.filter(|_| !self.is_old_release));
        // Only releases have `up_to`. One that is about fewer attacks would put the others' routes back.
        let saw_less = |(region, seq)| self.up_to.get(region).is_some_and(|own| own < seq);
        own.effect_on(OrderTerms::new(earlier.kind, earlier.prefix, earlier.only, earlier.expires))
            .filter(|_| self.is_old_release || !earlier.up_to.iter().any(saw_less))
    }

    fn overrides(&self, earlier: &Self) -> bool {
        matches!(self.effect_on(earlier), Some(Effect::Ends | Effect::Covers | Effect::Replaces))
    }

    fn overlaps(&self, other: &Self) -> bool {
        self.kind == Pause
            || self
                .prefix
                .zip(other.prefix)
                .is_some_and(|(own, theirs)| own.contains(&theirs) || theirs.contains(&own))
    }
}

impl Kept {
    fn new(id: u64, given: &Given) -> Self {
        Self { id, given: given.clone(), ended_by: None, marks: Marks::default(), stamped: None }
    }

    fn undergo(&mut self, later: &Self) {
        match later.given.effect_on(&self.given) {
            Some(Effect::Ends) => _ = self.ended_by.get_or_insert(later.id),
            Some(Effect::Replaces) => self.marks.replaced_by = Some(later.id),
            Some(Effect::Releases(piece)) => add_released(&mut self.marks.released, piece),
            Some(Effect::Covers) | None => {}
        }
    }

    fn is_unended(&self) -> bool {
        self.ended_by.is_none()
            && !self.marks.has_expired
            && self.given.kind != Resume
            && (!self.given.kind.is_remark() || self.given.seen.is_some())
    }

    /// Whether it is a dismissal that nobody has taken back or given anew.
    fn dismisses(&self) -> bool {
        self.given.seen.is_some() && self.ended_by.is_none()
    }

    fn is_taken_back_by(&self, later: &Given) -> bool {
        self.dismisses() && matches!(later.kind, Confirm | Dismiss) && later.attack == self.given.attack
    }

    /// Its end may have missed another zone, and then only this copy tells the hubs that it is over.
    fn may_stand_elsewhere(&self) -> bool {
        self.stamped.is_some()
            && self.ended_by.is_some()
            && (self.given.is_route() || self.given.kind == Pause)
    }

    fn stands(&self, now: UnixMs) -> bool {
        self.is_unended() && now < self.given.until()
    }

    fn runs_out_by(&self, at: UnixMs) -> bool {
        self.is_unended() && self.given.until() <= at
    }

    /// Whether it has force in a state whose clock says `stands`. An order about an attack has force for as long as that is
    /// open. A dismissal also has it until it expires, so that controllers hear of one whose attack has ended.
    fn has_force(&self, stands: bool, is_open: impl Fn(&AttackId) -> bool) -> bool {
        let is_current = || self.given.attack.as_ref().is_none_or(is_open);
        if self.dismisses() { stands || is_current() } else { stands && is_current() }
    }

    fn binds(&self, now: UnixMs, is_open: impl Fn(&AttackId) -> bool) -> bool {
        self.has_force(self.stands(now), is_open)
    }

    fn to_order(&self) -> Order {
        let Given { kind, prefix, attack, by, note, at, expires, up_to, only, approves, seen, .. } =
            self.given.clone();
        let Marks { replaced_by, released, .. } = self.marks.clone();
        let (id, ended_by, given_ms, expires_ms) =
            (self.id, self.ended_by, at, expires.filter(|_| seen.is_none()));
        Order {
            id,
            kind,
            prefix,
            attack,
            by,
            note,
            given_ms,
            expires_ms,
            ended_by,
            replaced_by,
            released,
            up_to,
            only: only.filter(|_| kind != Filter),
            // Only a giver who has read a preview knows that the rule is a merged one.
            takes_inside: self.given.shown.is_some() && only.is_some_and(|only| only.filter().is_some()),
            rule: only.filter(|_| kind == Filter).and_then(Treatment::rule),
            approves,
            seen: seen.map(Box::new),
            refused: Vec::new(),
            arrived_after: self.stamped.iter().flat_map(|it| it.arrived_after.clone()).collect(),
            zones: BTreeMap::new(),
            missed: Vec::new(),
        }
    }
}

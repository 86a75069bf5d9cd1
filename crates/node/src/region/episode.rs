//! One flood that the ledger may not hold yet, and whether the recorded attacks cover it.
//!
//! An attack covers a flood only if it covers both its addresses and its time. So one inside the flood's prefix
//! never does, and one around it only for as long as its own flood went on.

use std::time::Duration;

use floodwatch_model::attack::{CellSize, Entrance, Flood, Vouch};
use floodwatch_model::groups::{Guard, PrefixList};
use floodwatch_model::time::{CALM_BEFORE_CLEAR, LEASE, Mono, UnixMs};
use floodwatch_record::{Begin, Key, Profile, RegionState, Span};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use super::Contact;
use super::size::{add_plateau, sum_of};
use super::watch::{VETO, Watch};
use crate::clock::Time;

/// Floods on one victim that are closer than this are one attack, as they would be if it were open.
pub(super) const GAP: Duration = CALM_BEFORE_CLEAR;
/// A victim's attack explains the links' flood if they began this close together.
pub(super) const COINCIDENCE: Duration = Duration::from_secs(5);

/// One flood on one victim, merged over judges and ticks. Servers keep these on disk, in postcard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Episode {
    pub begin: Begin,
    /// The end of its newest evidence.
    pub seen: UnixMs,
    /// When a judge last told of it. For cached flows that is well after `seen`.
    pub said: UnixMs,
    /// Of a flood with no victim: it is far larger than the victims' attacks beside it.
    pub is_unexplained: bool,
    /// Until when its routers are known to have been heard, and calm.
    pub calm: UnixMs,
    /// The newest schedule of maintenance that a judge of it knew.
    pub schedule: u64,
    /// How many attacks had ended in its region when it was last found that none of them covers it.
    pub checked: Option<u64>,
    /// The date of the last verdict that was known when it was found unexplained. A later attack may explain it.
    pub knew: UnixMs,
    /// What the judges that found it calm had heard.
    pub vouches: Vec<Vouch>,
    /// Each cell's largest part, and from when until when it stayed at about that.
    pub plateaus: Vec<CellSize>,
    /// The `last_news` of the first word on it. With a quorum it would have had its attack by then.
    pub confirmed: UnixMs,
    /// As they were at its peak.
    #[serde(skip)]
    pub entrances: Vec<Entrance>,
    /// When `seen` came, if the time was not known then and it lay ahead of the time that this server carried.
    #[serde(skip)]
    pub ahead: Option<Mono>,
}

/// When a server passed on its judge's word, and which schedule of maintenance it knew.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Source {
    pub said: UnixMs,
    pub schedule: u64,
}

/// What a flood is held against.
#[derive(Clone, Copy)]
pub(super) struct Outlook<'a> {
    pub state: &'a RegionState,
    pub watch: &'a Watch,
    pub time: Time,
    pub contact: Contact,
    /// Whether a majority has answered for so long that the other servers have told what they keep.
    pub has_heard_all: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Standing {
    Owed,
    /// It lies inside an open attack on a wider prefix, and is owed if that ends without having covered it.
    Sheltered,
    /// An attack covers it that may have ended since, for all that this server knows.
    Doubtful,
    Covered,
}

impl Episode {
    pub(crate) fn new(begin: Begin, seen: UnixMs, Source { said, schedule }: Source) -> Self {
        // A server whose clock is slow may have passed it on.
        let said = said.max(seen);
        Self {
            confirmed: if begin.is_slow { said } else { seen },
            begin,
            seen,
            said,
            is_unexplained: false,
            calm: UnixMs(0),
            schedule,
            checked: None,
            knew: UnixMs(0),
            vouches: Vec::new(),
            plateaus: Vec::new(),
            entrances: Vec::new(),
            ahead: None,
        }
    }

    pub(crate) fn of(flood: &Flood, source: Source) -> Self {
        Self {
            plateaus: flood.cells.iter().map(|&part| CellSize { since: part.seen, ..part }).collect(),
            entrances: flood.entrances.clone(),
            ..Self::new(Begin::of(flood), flood.seen, source)
        }
    }

    /// Its vectors and sizes may be of another flood.
    pub(super) fn forget_profile(&mut self) {
        (self.begin.profile, self.plateaus, self.entrances) = (Profile::default(), Vec::new(), Vec::new());
    }

    /// Evidence that was stamped ahead of its arrival is dated by that. A machine that has just been restored still
    /// holds its old time for known, so this waits until a majority has answered well after the arrival.
    pub(super) fn check_arrival(&mut self, Outlook { time, has_heard_all, .. }: Outlook) {
        let is_due = |told: &mut Mono| has_heard_all && time.is_known() && time.mono.since(*told) >= LEASE;
        if let Some(age) = self.ahead.take_if(is_due).map(|told| time.mono.since(told))
            && time.is_future(self.seen + age)
        {
            self.move_back(time.best - age);
            (self.begin.began, self.said) = (self.begin.began.min(self.seen), self.seen);
        }
    }

    /// `said` comes from a server's clock, which may have run ahead while it was alone. That is no reason to
    /// doubt the evidence, which the sites stamped. A small jump of theirs is merged with what came before, which
    /// must not be dropped for it.
    pub(super) fn mend(&mut self, time: Time) {
        if time.is_future(self.seen) && !time.is_future(self.begin.began.max(self.seen - GAP)) {
            self.move_back(time.best.max(self.begin.began));
        }
        if time.is_future(self.said) {
            self.said = self.seen;
        }
    }

    fn move_back(&mut self, seen: UnixMs) {
        (self.calm, self.seen) = (if self.is_calm() { seen + GAP } else { UnixMs(0) }, seen);
    }

    /// Whether a judge has told of it just now. If not, it is over only once it `is_calm`.
    pub(super) fn is_live(&self, time: Time) -> bool {
        self.said + GAP > time.best
    }

    pub(crate) fn is_calm(&self) -> bool {
        self.calm >= self.seen + VETO
    }

    /// No more is noted than an end needs, so that calm which was stamped ahead says nothing of later evidence.
    pub(super) fn on_calm(&mut self, until: UnixMs) {
        if until >= self.seen + VETO {
            self.calm = self.seen + GAP;
        }
    }

    /// They count only with its calm.
    pub(super) fn on_vouches(&mut self, vouches: &[Vouch]) {
        for vouch in vouches {
            match self.vouches.iter_mut().find(|own| own.cell == vouch.cell) {
                Some(own) => own.watched = own.watched.and(vouch.watched),
                None => self.vouches.push(*vouch),
            }
        }
        if !self.is_calm() {
            self.vouches.clear();
        }
    }

    /// Only cached flows lag behind the word of them.
    pub(super) fn last_news(&self) -> UnixMs {
        if self.begin.is_slow { self.seen.max(self.said) } else { self.seen }
    }

    /// Until when another judge's word can be of the same flood.
    pub(super) fn reach(&self) -> UnixMs {
        self.last_news() + GAP
    }

    /// Whether an attack that began then can be of this flood. A stamp that was ahead may have dated both.
    fn may_be_from(&self, began: UnixMs) -> bool {
        began <= self.seen.max(self.begin.began) + GAP
    }

    /// The latest that a wider attack can have begun, if it is to cover what others have not `covered`. A carpet's
    /// parts are dated a little apart from it, but none is confirmed before it has begun.
    fn wider_by(&self, covered: Option<UnixMs>) -> UnixMs {
        covered.map_or(self.confirmed.min(self.start() + GAP), |until| until + GAP).min(self.last_news())
    }

    pub(super) fn touches(&self, other: &Self) -> bool {
        self.begin.began <= other.reach() && other.begin.began <= self.reach()
    }

    /// Evidence that leaps is held apart for as long as it may be from the future.
    pub(super) fn joins(&self, other: &Self, time: Time) -> bool {
        let newest = self.seen.max(other.seen);
        let is_checked = self.ahead.or(other.ahead).is_none();
        let is_past = is_checked && (time.allows(newest) || newest <= time.earliest + LEASE);
        self.touches(other) && (is_past || self.seen <= other.reach() && other.seen <= self.reach())
    }

    pub(super) fn merge(&mut self, other: &Self) {
        self.begin.began = self.begin.began.min(other.begin.began);
        self.begin.basis = self.begin.basis.min(other.begin.basis);
        self.begin.is_slow &= other.begin.is_slow;
        self.confirmed = self.confirmed.min(other.confirmed);
        if other.begin.profile.peak > self.begin.profile.peak && !other.entrances.is_empty() {
            self.entrances.clone_from(&other.entrances);
        }
        self.begin.profile.merge(&other.begin.profile);
        other.plateaus.iter().for_each(|&part| add_plateau(&mut self.plateaus, part));
        if other.seen > self.seen {
            (self.seen, self.ahead) = (other.seen, other.ahead);
        }
        self.on_vouches(&[]);
        (self.said, self.calm) = (self.said.max(other.said), self.calm.max(other.calm));
        self.on_vouches(if other.calm >= self.seen + VETO { &other.vouches } else { &[] });
        (self.schedule, self.checked) = (self.schedule.max(other.schedule), self.checked.max(other.checked));
        self.is_unexplained |= other.is_unexplained;
        self.knew = self.knew.max(other.knew);
    }

    /// Those of its victim's longest prefix.
    pub(crate) fn guards<'a>(&self, list: &'a PrefixList) -> impl Iterator<Item = &'a Guard> + use<'a> {
        let owner = self.begin.victim.and_then(|victim| list.longest(victim));
        owner.into_iter().flat_map(|prefix| &prefix.guards)
    }

    pub(super) fn start(&self) -> UnixMs {
        self.begin.began.min(self.seen)
    }

    /// An end that lies in the future was dated by clocks that have since been put right. It speaks for
    /// the floods of that time, but not for one that is seen now.
    fn is_void(&self, span: Span, time: Time) -> bool {
        time.is_future(span.to) && self.said + LEASE > time.best
    }

    /// Whether it is the ended attack's own flood, of which those who dated the attack may have heard less.
    fn is_of(&self, span: Span, time: Time) -> bool {
        self.meets(span) && self.seen <= span.to && !self.is_void(span, time)
    }

    fn meets(&self, span: Span) -> bool {
        self.may_be_from(span.from) && self.start() <= speaks_until(span)
    }

    /// How far from its start the attacks on its victim or around it cover it without a gap.
    pub(super) fn covered_until(
        &self,
        victim: IpNet,
        state: &RegionState,
        watch: &Watch,
        time: Time,
    ) -> Option<UnixMs> {
        let ended = watch.cover().ended(state, victim).filter(|&span| !self.is_void(span, time));
        let open = watch.cover().open(state, victim).map(|key| (key, &state.open()[&key]));
        // What begins after a carpet has stopped may be its tail in a cell whose exports are later, but not with a new vector.
        let may_be_part = |seen, whole: Option<&Profile>| {
            let has_all =
                |whole: &Profile| self.begin.profile.vectors.iter().all(|it| whole.vectors.contains(it));
            self.start() <= seen || whole.is_none_or(has_all)
        };
        let stretch = |span: Span| {
            (
                span.from,
                speaks_until(span),
                may_be_part(span.to - span.calm, watch.profile_of(span)),
                span.victim,
            )
        };
        let mut stretches: Vec<_> = ended.map(stretch).collect();
        stretches.extend(open.map(|(key, begin)| {
            let seen = watch.last_seen(key, begin);
            (begin.began, seen + GAP, may_be_part(seen, Some(watch.profile(key, begin))), begin.victim)
        }));
        stretches.sort_unstable();
        stretches.into_iter().fold(None, |covered, (from, until, may_be_part, attacked)| {
            let at = covered.unwrap_or(self.start());
            // A gap joins floods on one victim only.
            let meets = match attacked == self.begin.victim {
                true => from <= at + GAP,
                false => from <= self.wider_by(covered) && may_be_part,
            };
            if meets && until >= at { Some(until) } else { covered }
        })
    }

    /// As it is recorded. Judges whose servers could not hear each other may each have kept a part of its size.
    pub(crate) fn to_begin(&self) -> Begin {
        let mut begin = self.begin.clone();
        begin.profile.raise(sum_of(&self.plateaus).0);
        begin
    }

    /// Also notes what the ledger shows of it.
    pub(super) fn assess(&mut self, outlook: Outlook) -> Standing {
        let Outlook { state, time, .. } = outlook;
        let is_unchecked = !self.checked.is_some_and(|ends| state.remembers_since(ends));
        let is_forgotten = is_unchecked && self.seen <= state.horizon() && !time.is_future(state.horizon());
        if is_forgotten && !self.is_live(time) {
            return Standing::Covered;
        }
        self.checked = self.checked.max(Some(state.ends()));
        let own = state.key_of(self.begin.victim).map(|key| state.open()[&key].began);
        // Nothing tells when an attack that a wrong clock dated began, so only calm parts a flood from it.
        let may_be_own = |began| self.may_be_from(began) || time.is_future(began) && !self.is_calm();
        // Judges repeat a flood for a while after its end, so a recent word does not make it the open attack's.
        let goes_on_into = |began| self.is_live(time) && (began <= self.reach() || !time.allows(began));
        let is_own = own.is_some_and(|began| goes_on_into(began) || may_be_own(began));
        let Some(standing) = (match self.begin.victim {
            Some(victim) => self.beside_others(victim, outlook),
            None => self.beside_victims(outlook),
        }) else {
            return Standing::Covered;
        };
        // A later attack on its victim leaves it nothing but to have been over.
        if own.is_some_and(|began| time.allows(began)) && !is_own {
            self.calm = self.seen + GAP;
        }
        match if is_own { Standing::Covered } else { standing } {
            Standing::Owed => Standing::Owed,
            _ if outlook.contact == Contact::Lost => Standing::Doubtful,
            Standing::Covered if outlook.contact == Contact::Stalled => Standing::Doubtful,
            // To a machine that stood still, an old flood seems to go on.
            _ if !time.is_known() && own.is_some_and(|began| !self.may_be_from(began)) => Standing::Doubtful,
            standing => standing,
        }
    }

    /// By the ended attacks on its victim, and all those around it. None if the ended ones cover it.
    fn beside_others(
        &mut self,
        victim: IpNet,
        Outlook { state, watch, time, .. }: Outlook,
    ) -> Option<Standing> {
        for span in state.spans_around(victim).filter(|span| span.victim == Some(victim)) {
            if self.is_of(span, time) {
                return None;
            } else if !time.is_future(span.to) {
                self.on_calm(span.to);
            }
        }
        let covered = self.covered_until(victim, state, watch, time);
        let is_covered = covered.is_some_and(|until| self.seen <= until);
        let around = || watch.cover().open(state, victim);
        let Some(oldest) = around().map(|key| state.open()[&key].began).min() else {
            return (!is_covered).then_some(Standing::Owed);
        };
        let is_inside = around().any(|key| Some(key) != state.key_of(Some(victim)));
        let may_be_covered = oldest <= self.wider_by(covered);
        Some(match () {
            () if is_covered && !self.is_live(time) => Standing::Covered,
            () if is_inside && (self.is_live(time) || !self.is_calm() || may_be_covered) => {
                Standing::Sheltered
            }
            () => Standing::Owed,
        })
    }

    /// Likewise for a flood on whole links, which any attack of its time explains unless it is far larger.
    fn beside_victims(&self, Outlook { state, watch, time, .. }: Outlook) -> Option<Standing> {
        // An attack on whole links ends with no calm only when a victim's takes its place.
        let is_replaced = |span: &Span| span.victim.is_none() && span.calm < VETO && self.meets(*span);
        let replaced =
            state.spans().filter(|it| self.is_unexplained && is_replaced(it)).map(|it| it.to).max();
        let explains = |began: UnixMs, routers: u32| {
            let is_large = routers > 0 && routers >= self.begin.profile.routers / 4;
            let was_there = began <= self.start() + COINCIDENCE;
            let is_beside = was_there && (is_large || self.start() <= began + COINCIDENCE);
            !self.is_unexplained || began > self.knew && (is_beside || Some(began) <= replaced)
        };
        let counts = |span: &Span| {
            span.victim.is_none() || explains(span.from, watch.profile_of(*span).map_or(0, |it| it.routers))
        };
        if state.spans().filter(counts).any(|span| self.is_of(span, time)) {
            return None;
        }
        let open = state.open().iter().filter(|(_, begin)| explains(begin.began, begin.profile.routers));
        let mut open =
            open.filter(|(_, begin)| self.is_live(time) || self.may_be_from(begin.began)).peekable();
        let lasted =
            |(&key, begin): (&Key, &std::sync::Arc<Begin>)| self.start() <= watch.last_seen(key, begin) + GAP;
        Some(match open.peek() {
            None => Standing::Owed,
            Some(_) if self.is_live(time) => Standing::Covered,
            Some(_) => {
                if open.any(lasted) {
                    Standing::Covered
                } else {
                    Standing::Sheltered
                }
            }
        })
    }
}

/// Its flood's end, and the gap after that. The calm behind it may have been heard much later.
fn speaks_until(span: Span) -> UnixMs {
    span.to.min(span.to - span.calm + GAP)
}

//! What a judge shows to operators. Nothing here changes a vote.

use std::time::Duration;

use floodwatch_model::link::Abstention;
use floodwatch_model::names::VantageId;
use floodwatch_model::time::{LEASE, Mono, Now, UnixMs};
use floodwatch_model::verdict::{Evidence, Ruling};
use floodwatch_model::view::{Abstaining, CellView, Doubt, MAX_SUSPECTS, VantageState};

use super::caches::CachedCalm;
use super::{Bounds, Judge};

/// The distance can be most of the cost of a tick, so one that is only shown may be this old. Dissent
/// is marked as often.
const SHOWN_FOR: Duration = Duration::from_millis(240);
/// Marks of net dissent that make a suspect: 5 s. Twice as many are remembered.
const SUSPECT_MARKS: u8 = 20;

#[derive(Clone, Debug, Default)]
pub(super) struct Gauges {
    distance: f32,
    distance_until: Mono,
    next_mark: Mono,
    /// Rises while a vantage contradicts its cell, and falls while it agrees.
    dissent: Vec<u8>,
    /// A lease after each vantage's last late report came.
    late_until: Vec<Mono>,
    /// For each vantage's two senders.
    caches: Vec<[CachedCalm; 2]>,
}

impl Gauges {
    pub fn new(roster: usize) -> Self {
        Self {
            dissent: vec![0; roster],
            late_until: vec![Mono::default(); roster],
            caches: vec![Default::default(); roster],
            ..Self::default()
        }
    }

    pub fn on_late(&mut self, seat: usize, now: Mono) {
        self.late_until[seat] = now + LEASE;
    }

    pub fn on_distance(&mut self, now: Mono, distance: f32) {
        (self.distance, self.distance_until) = (distance, now + SHOWN_FOR);
    }
}

impl Judge {
    /// In the order of the roster.
    pub fn states(&self, now: Now) -> impl Iterator<Item = VantageState> {
        (0..self.seats.len()).map(move |seat| match self.is_serving[seat] {
            true => self.seats[seat].state(now.wall, now.mono < self.gauges.late_until[seat]),
            false => VantageState::Maintenance,
        })
    }

    pub fn abstention(&self, now: Now, seat: usize) -> Option<floodwatch_model::link::Abstention> {
        self.seats[seat].abstention(now.wall).filter(|_| self.is_serving[seat])
    }

    /// Whether it persistently contradicts its cell.
    pub fn is_suspect(&self, seat: usize) -> bool {
        self.gauges.dissent[seat] >= SUSPECT_MARKS
    }

    /// A flood that enters through a few routers makes just those contradict their cell, and rightly.
    pub fn excuse(&mut self, is_entrance: impl Fn(VantageId) -> bool) {
        for (&vantage, marks) in self.vantages.iter().zip(&mut self.gauges.dissent) {
            if *marks > 0 && is_entrance(vantage) {
                *marks = 0;
            }
        }
    }

    /// The gauges as of the last poll.
    pub fn view(&mut self, now: Now) -> CellView {
        let Self { count, bounds, .. } = *self;
        let evidence = self.head_count(now, false);
        let (class, witnesses) = count.loudest_class(&bounds);
        let needed = if witnesses > bounds.margin {
            bounds.witnesses_needed_on(class)
        } else {
            bounds.witnesses_needed
        };
        let rise = self.doubted_rise(now.wall);
        let unconfirmed = match &rise {
            Some(rise) => Some(Evidence { kind: Some(rise.kind), ..evidence.clone() }),
            None => (witnesses > bounds.margin && self.ruling() != Some(Ruling::Attack))
                .then(|| Evidence { kind: Some(class.kind()), ..evidence.clone() }),
        };
        let is_late = |&(state, _): &_| state == VantageState::Late;
        let late: Vec<_> = self.states(now).zip(&self.vantages).filter(is_late).collect();
        let lacking = bounds.clear_quorum.saturating_sub(count.heard());
        // Under half of the missing votes are not the cause.
        let lag = late.first().filter(|_| lacking > 0 && 2 * late.len() >= lacking);
        let doubt = rise.map(Doubt::Links).or(lag.map(|&(_, &vantage)| Doubt::Late { vantage }));
        let late = late.len().min(bounds.roster - count.heard());
        let suspects =
            (0..self.vantages.len()).filter(|&seat| self.is_suspect(seat)).map(|seat| self.vantages[seat]);
        let (calm_or_cached, calm_as_of_ms) = self.calm_with_caches(now);
        CellView {
            region: self.region.clone(),
            cell: self.cell.clone(),
            roster: bounds.roster as u32,
            calm: count.calm as u32,
            anomalous: count.anomalous as u32,
            late: late as u32,
            silent: (bounds.roster - count.heard() - late) as u32,
            abstaining: self.abstaining(now),
            witnesses: evidence.witnesses,
            witnesses_needed: needed as u32,
            clear_quorum: bounds.clear_quorum as u32,
            calm_or_cached,
            calm_as_of_ms,
            distance: evidence.distance,
            distance_threshold: bounds.distance_threshold(count.heard()).map(|most| f64::from(most).into()),
            unconfirmed,
            doubt,
            suspect_count: suspects.clone().count() as u32,
            suspects: suspects.take(MAX_SUSPECTS).collect(),
        }
    }

    /// A slow router's page of that stamp says that its cache has exported all traffic until `exported_until`.
    pub fn on_cache(
        &mut self,
        (copy, seat): (usize, usize),
        stamp: UnixMs,
        exported_until: UnixMs,
        looked_until: UnixMs,
    ) {
        self.gauges.caches[seat][copy & 1].on_page(stamp, exported_until, looked_until);
    }

    /// Whether the calm and the slow routers make a quorum together, and the latest time at which a quorum was calm.
    fn calm_with_caches(&self, now: Now) -> (bool, Option<UnixMs>) {
        let seats = |why| (0..self.seats.len()).filter(move |&seat| self.abstention(now, seat) == Some(why));
        let shown = |seat: usize| self.gauges.caches[seat].iter().map(CachedCalm::until).max().flatten();
        let mut times = Vec::from_iter(seats(Abstention::Slow).map(shown));
        let serving = (self.count.serving + times.len()).saturating_sub(seats(Abstention::Sparse).count());
        let quorum = Bounds::in_service(self.seats.len(), serving, self.tolerance).clear_quorum;
        times.sort_unstable_by_key(|&time| std::cmp::Reverse(time));
        // A calm report is a lease old at most.
        let oldest_calm = Some(now.wall - LEASE);
        let as_of = match quorum.checked_sub(self.count.calm + 1) {
            Some(last_needed) => times.get(last_needed).copied().flatten().min(oldest_calm),
            None => oldest_calm,
        };
        (self.count.calm + times.len() >= quorum, as_of)
    }

    fn abstaining(&self, now: Now) -> Option<Abstaining> {
        let mut reasons = Vec::<Abstaining>::new();
        for seat in 0..self.seats.len() {
            let Some(why) = self.abstention(now, seat) else { continue };
            match reasons.iter_mut().find(|reason| reason.why == why) {
                Some(reason) => reason.count += 1,
                None => reasons.push(Abstaining { why, count: 1, vantage: self.vantages[seat] }),
            }
        }
        reasons.into_iter().max_by_key(|reason| reason.count)
    }

    pub(super) fn head_count(&mut self, now: Now, is_news: bool) -> Evidence {
        if is_news || now.mono >= self.gauges.distance_until {
            self.distance(now);
        }
        Evidence {
            witnesses: self.count.most_witnesses() as u32,
            heard: self.count.heard() as u32,
            roster: self.bounds.roster as u32,
            distance: f64::from(self.gauges.distance).into(),
            ..Evidence::default()
        }
    }

    /// A vantage off a flood's path is honestly calm, so only an anomaly against a calm quorum is dissent.
    pub(super) fn mark_dissent(&mut self, now: Now) {
        if now.mono < self.gauges.next_mark
            || self.count.calm < self.bounds.clear_quorum
            || self.doubted.is_some()
        {
            return;
        }
        self.gauges.next_mark = now.mono + SHOWN_FOR;
        for (seat, marks) in self.seats.iter().zip(&mut self.gauges.dissent) {
            *marks = match seat.word(now.wall) {
                Some(word) if word.anomalous != 0 => (*marks + 1).min(2 * SUSPECT_MARKS),
                _ => marks.saturating_sub(1),
            };
        }
    }
}

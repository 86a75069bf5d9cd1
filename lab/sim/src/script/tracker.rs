//! A stand-in for a tracker. It is told the floods that it could see, and does with them what a run's owner must.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_model::attack::{Rate, Vector};
use floodwatch_model::run::{Handover, Period, Run, RunIds, RunState, Size, SizeNow, Witness};
use floodwatch_model::time::{CALM_BEFORE_CLEAR, UnixMs};
use ipnet::IpNet;

#[derive(Clone, Copy)]
pub struct Sight {
    pub pps: u64,
    /// For how long the flood has gone on.
    pub age: Duration,
}

pub type Sights = BTreeMap<(IpNet, Vector), Sight>;

pub struct Tracker {
    /// Each run has its group, routers and versions.
    model: Run,
    ids: RunIds,
    tracks: BTreeMap<(IpNet, Vector), Track>,
    /// None while it hears no router.
    hears_since: Option<UnixMs>,
}

enum Track {
    Own(Box<Run>),
    Adopted { handover: Handover, at: UnixMs },
}

impl Tracker {
    pub fn new(model: Run) -> Self {
        Self { ids: RunIds::new(model.id.by), model, tracks: BTreeMap::new(), hears_since: None }
    }

    pub fn adopt(&mut self, at: UnixMs, handover: &Handover) {
        let is_mine = handover.group == self.model.group && !handover.is_followed;
        let Some(victim) = handover.victim.filter(|_| is_mine) else { return };
        for vector in handover.vectors.iter() {
            let handover = Handover { vectors: vector.into(), ..handover.clone() };
            self.tracks.entry((victim, vector)).or_insert(Track::Adopted { handover, at });
        }
    }

    pub fn hear_nothing(&mut self, mut emit: impl FnMut(Run)) {
        self.hears_since = None;
        for track in self.tracks.values_mut() {
            if let Track::Own(run) = track
                && run.is_active()
            {
                run.state = RunState::Unheard;
                emit(Run::clone(run));
            }
        }
    }

    pub fn hear(&mut self, now: UnixMs, sights: &Sights, mut emit: impl FnMut(Run)) {
        let hears_since = *self.hears_since.get_or_insert(now);
        for (&(victim, vector), sight) in sights {
            let mut run = match self.tracks.remove(&(victim, vector)) {
                Some(Track::Own(run)) if run.is_active() => run,
                _ => Box::new(Run {
                    id: self.ids.next_id(),
                    victim: Some(victim),
                    vectors: vector.into(),
                    first_seen_at: hears_since.max(now - sight.age),
                    confirmed_at: now,
                    ..self.model.clone()
                }),
            };
            let (rate, pps) =
                (Rate { pps: sight.pps, bps: 512 * sight.pps }, sight.pps / u64::from(run.routers));
            run.last_seen_at = now;
            run.sizes.record(now, Size { sure: rate, reported: rate });
            run.witnesses = run.witnesses.iter().map(|&witness| Witness { pps, ..witness }).collect();
            emit(Run::clone(&run));
            self.tracks.insert((victim, vector), Track::Own(run));
        }
        self.tracks.retain(|_, track| {
            let from = match track {
                Track::Own(run) => {
                    if run.is_active() && run.last_seen_at < now && run.sizes.stopped_at().is_none() {
                        run.sizes.record(run.last_seen_at, Size::default());
                        emit(Run::clone(run));
                    }
                    run.last_seen_at
                }
                Track::Adopted { at, .. } => *at,
            };
            let calm = Period { from: from.max(hears_since), until: now };
            if calm.length() >= CALM_BEFORE_CLEAR {
                emit(match track {
                    Track::Own(run) => Run { state: RunState::Closed { calm }, ..Run::clone(run) },
                    Track::Adopted { handover, .. } => handover.absent(self.ids.next_id(), calm),
                });
            }
            calm.length() < CALM_BEFORE_CLEAR
        });
    }

    pub fn sizes(&self) -> impl Iterator<Item = SizeNow> {
        self.tracks.values().filter_map(|track| match track {
            Track::Own(run) if run.is_active() => Some(SizeNow::new(run.id.number, run.sizes.latest())),
            _ => None,
        })
    }
}

//! A stand-in for a tracker. It is told the truth whenever it hears, and does with it what a [`Run`]'s owner must.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_model::attack::Vector;
use floodwatch_model::run::{Handover, Incarnation, OwnerClock, Period, Run, RunIds, RunState, Weights};
use floodwatch_model::time::{CALM_BEFORE_CLEAR, Mono, Now, UnixMs};
use floodwatch_record::folded::Victim;
use floodwatch_runs::Outbox;

use super::script::THINNED_CALM_MS;
use crate::parts::{run, size};

pub type Target = (Victim, Vector);

#[derive(Clone)]
struct Track {
    subject: Subject,
    /// Since when it has heard calm without a break.
    calm_from: Option<UnixMs>,
}

#[derive(Clone)]
enum Subject {
    Own(Run),
    Adopted(Handover),
}

#[derive(Clone)]
pub struct Tracker {
    pub me: Incarnation,
    pub outbox: Outbox,
    pub is_thinned: bool,
    /// What the group's liar makes one of its samples stand for here.
    pub liars_weight: u64,
    group: usize,
    /// None in a silence.
    listening_since: Option<UnixMs>,
    clock: OwnerClock,
    ids: RunIds,
    tracks: BTreeMap<Target, Track>,
}

impl Tracker {
    pub fn start(me: Incarnation, group: usize, now: Now, file: &[u8]) -> Self {
        let clock = OwnerClock::new(now);
        let outbox = Outbox::restore(me, clock, now.mono, file).unwrap();
        Self {
            me,
            outbox,
            is_thinned: false,
            liars_weight: 1,
            group,
            listening_since: None,
            clock,
            ids: RunIds::new(me),
            tracks: BTreeMap::new(),
        }
    }

    pub fn active_runs(&self) -> impl Iterator<Item = &Run> {
        self.outbox.runs().filter(|run| run.is_active())
    }

    pub fn age_of(&self, run: &Run, now: Mono) -> Duration {
        self.clock.date(now).since(run.first_seen_at)
    }

    pub fn adopt(&mut self, handover: Handover) {
        for vector in handover.vectors.iter() {
            let track = Track { subject: Subject::Adopted(handover.clone()), calm_from: None };
            self.tracks.entry((handover.victim, vector)).or_insert(track);
        }
    }

    pub fn hear_nothing(&mut self, now: Mono) {
        self.listening_since = None;
        for track in self.tracks.values_mut() {
            track.calm_from = None;
            if let Subject::Own(run) = &mut track.subject
                && run.is_active()
            {
                run.state = RunState::Unheard;
                self.outbox.put(now, run.clone());
            }
        }
    }

    /// A revision has given its routers to another collector.
    pub fn lose_group(&mut self, now: Mono) {
        self.hear_nothing(now);
        self.tracks.clear();
    }

    pub fn hear(&mut self, now: Mono, floods_pps: &BTreeMap<Target, u64>) {
        let date = self.clock.date(now);
        let listening_since = *self.listening_since.get_or_insert(date);
        let (weight, calm_needed) = if self.is_thinned {
            (4096, Duration::from_millis(THINNED_CALM_MS))
        } else {
            (64, CALM_BEFORE_CLEAR)
        };
        for (&(victim, vector), &pps) in floods_pps {
            let mut run = match self.tracks.remove(&(victim, vector)) {
                Some(Track { subject: Subject::Own(run), .. }) if run.is_active() => run,
                _ => run(self.ids.next_id(), self.group, victim, vector, pps, date),
            };
            // It finds a pause only afterwards, and only a long one.
            if self.is_thinned && date.since(run.last_seen_at) >= calm_needed / 2 {
                run.sizes.record(run.last_seen_at, size(0));
            }
            run.last_seen_at = date;
            run.hearing.listened_ms = run.first_seen_at.since(listening_since).as_millis() as u16;
            run.end_delay_ms = run.end_delay_ms.max(calm_needed.as_millis() as u32);
            run.hearing.weights =
                [self.liars_weight, weight, weight].map(|it| Weights { lately: it, at_peak: it }).into();
            run.sizes.record(date, size(pps));
            self.outbox.put(now, run.clone());
            self.tracks.insert((victim, vector), Track { subject: Subject::Own(run), calm_from: Some(date) });
        }
        self.tracks.retain(|_, track| {
            let calm = Period { from: *track.calm_from.get_or_insert(date), until: date };
            let is_over = calm.length() >= calm_needed;
            if let Subject::Own(run) = &mut track.subject
                && run.is_active()
                && run.last_seen_at < date
            {
                if !self.is_thinned {
                    run.sizes.record(date, size(0));
                }
                self.outbox.put(now, run.clone());
            }
            if is_over {
                let last = match &track.subject {
                    Subject::Own(run) => Run { state: RunState::Closed { calm }, ..run.clone() },
                    Subject::Adopted(handover) => handover.absent(self.ids.next_id(), calm),
                };
                self.outbox.put(now, last);
            }
            !is_over
        });
    }
}

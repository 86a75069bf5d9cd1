//! The searching liars. They overhear every honest report that their cell's first judge gets, and run
//! a real judge of their own on them. Each slot they try several stories on copies of that judge, and
//! tell the one that does their goal most good. The best story is kept and varied, so they climb.

mod aim;
mod story;

use std::sync::Arc;
use std::time::Duration;

use floodwatch_detect::Judge;
use floodwatch_model::keys::{FleetSecret, VantageKey};
use floodwatch_model::report::{self, Authenticator, Report, Verified};
use floodwatch_model::time::{CALM_BEFORE_CLEAR, Mono, Now, TICK, UnixMs};
use floodwatch_model::topology::Cell;
use floodwatch_model::verdict::Ruling;
use rand::rngs::SmallRng;

use self::aim::Reaction;
pub(crate) use self::aim::Victims;
use self::story::Story;
use crate::scenario::Goal;

/// How many neighbours of the best story are tried in each slot.
const VARIATIONS: usize = 3;

#[derive(Clone)]
pub(crate) struct Coalition {
    judge: Judge,
    authenticator: Arc<Authenticator>,
    /// Honest reports, with the time at which each reaches the judge.
    in_flight: Vec<(UnixMs, Verified)>,
    /// The newest from each seat.
    honest: Vec<Report>,
    victims: Victims,
    story: Story,
    told: UnixMs,
    /// When its judge last found an attack.
    alarmed: UnixMs,
    rng: SmallRng,
}

impl Coalition {
    pub fn new(cell: &Cell, tolerated: f64, secret: &FleetSecret, victims: Victims, rng: SmallRng) -> Self {
        Self {
            judge: Judge::new(cell, tolerated),
            authenticator: Arc::new(Authenticator::new([cell], secret)),
            in_flight: Vec::new(),
            honest: vec![Report::default(); cell.roster.len()],
            victims,
            story: Story::SILENCE,
            told: UnixMs(0),
            alarmed: UnixMs(0),
            rng,
        }
    }

    pub fn overhear(&mut self, arrives: UnixMs, datagram: &[u8]) {
        self.in_flight.extend(self.authenticator.open(datagram).map(|verified| (arrives, verified)));
    }

    /// Brings its own judge up to `time`.
    pub fn follow(&mut self, time: UnixMs) {
        for (_, verified) in self.in_flight.extract_if(.., |(arrives, _)| *arrives <= time) {
            if self.judge.on_report(now(time), &verified).is_ok() {
                self.honest[verified.seat()] = *verified.report();
            }
        }
        if self.judge.poll(now(time)).is_some_and(|finding| finding.ruling == Ruling::Attack) {
            self.alarmed = time;
        }
    }

    /// Chooses a story, and gives each liar's datagram if the story is new or a tick has passed.
    pub fn speak(&mut self, goal: Goal, time: UnixMs, liars: &[&VantageKey]) -> Vec<[u8; report::LEN]> {
        // An alarm closes only after a long enough calm, so flapping must wait that out.
        let closing = time.since(self.alarmed) <= CALM_BEFORE_CLEAR + 4 * TICK;
        let goal = if goal == Goal::Flap && closing { Goal::Suppress } else { goal };
        let mut stories = vec![Story::SILENCE];
        stories.extend(Story::extremes());
        stories.extend((0..VARIATIONS).map(|_| self.story.varied(&mut self.rng)));
        // Ties go to the last. Steering pays only once enough honest mistakes come, so it waits ready.
        stories.push(self.story);
        if goal == Goal::Steer {
            stories.push(Story::of(self.victims.best_frame(&self.honest)));
        }
        let tried = stories.into_iter().map(|story| {
            let datagrams: Vec<_> =
                story.reports(time, liars.len()).zip(liars).map(|(it, key)| it.seal(key)).collect();
            let harm = self.victims.harm(goal, &self.reaction(time, &datagrams), time);
            (harm, story, datagrams)
        });
        let (_, best, datagrams) = tried.max_by(|a, b| a.0.total_cmp(&b.0)).expect("there are stories");
        if best == std::mem::replace(&mut self.story, best) && time.since(self.told) < TICK {
            return Vec::new();
        }
        self.told = time;
        tell(&mut self.judge, &self.authenticator, time, &datagrams);
        datagrams
    }

    fn reaction(&self, time: UnixMs, datagrams: &[[u8; report::LEN]]) -> Reaction {
        let mut judge = self.judge.clone();
        tell(&mut judge, &self.authenticator, time, datagrams);
        // A judge repeats an unchanged finding only once a tick.
        let next_tick = now(time) + TICK;
        Reaction {
            finding: judge.poll(now(time)).or_else(|| judge.poll(next_tick)),
            view: judge.view(next_tick),
        }
    }
}

fn tell(judge: &mut Judge, authenticator: &Authenticator, time: UnixMs, datagrams: &[[u8; report::LEN]]) {
    for datagram in datagrams {
        // A refused report is a move like any other: it changes nothing.
        let _ = authenticator.open(datagram).and_then(|verified| judge.on_report(now(time), &verified));
    }
}

/// The clocks of a machine that has the true time.
pub fn now(time: UnixMs) -> Now {
    Now { wall: time, mono: Mono(Duration::from_millis(time.0)) }
}

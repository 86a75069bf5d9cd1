//! The searching liars. They overhear every link report that their cell's first judge gets, and run
//! a real judge of their own on them. Each slot they try several stories on copies of that judge, and
//! tell the one that does their goal most good. The best story is kept and varied, so they climb.
//!
//! What they say of victims is not searched: that follows from the traffic that they forge.

mod aim;
mod story;

use floodwatch_judge::links::Judge;
use floodwatch_model::groups::Tolerance;
use floodwatch_model::keys::{FleetSecret, Sender};
use floodwatch_model::link::LinkReport;
use floodwatch_model::names::VantageId;
use floodwatch_model::time::{CALM_BEFORE_CLEAR, TICK, UnixMs};
use floodwatch_model::topology::Cell;
use floodwatch_model::verdict::{FloodKind, Ruling};
use floodwatch_model::wire::{Envelope, Kind, links};
use rand::rngs::SmallRng;

use self::aim::Reaction;
use self::story::Story;
use crate::common::true_clocks;
use crate::scenario::Goal;
use crate::senders::{body_of, parts_of_link_page};

/// How many neighbours of the best story are tried in each slot.
const VARIATIONS: usize = 3;

pub(crate) struct Coalition {
    judge: Judge,
    /// Real liars could not read the others' reports. These are stronger.
    secret: FleetSecret,
    first: VantageId,
    /// Pages, with the time at which each reaches the judge.
    in_flight: Vec<(UnixMs, Vec<u8>)>,
    kinds: Vec<FloodKind>,
    story: Story,
    told: UnixMs,
    /// When its judge last found an attack.
    alarmed: UnixMs,
    rng: SmallRng,
}

impl Coalition {
    /// The cell's vantages have consecutive numbers. `kinds` are those of the floods that it ever has.
    pub fn new(
        cell: &Cell,
        tolerance: Tolerance,
        secret: FleetSecret,
        kinds: Vec<FloodKind>,
        rng: SmallRng,
    ) -> Self {
        Self {
            judge: Judge::new(cell, tolerance),
            secret,
            first: cell.roster[0].vantage,
            in_flight: Vec::new(),
            kinds,
            story: Story::SILENCE,
            told: UnixMs(0),
            alarmed: UnixMs(0),
            rng,
        }
    }

    pub fn overhear(&mut self, arrives: UnixMs, page: &[u8]) {
        self.in_flight.push((arrives, page.to_vec()));
    }

    /// Brings its own judge up to `time`.
    pub fn follow(&mut self, time: UnixMs) {
        let now = true_clocks(time);
        for (_, page) in self.in_flight.extract_if(.., |(arrives, _)| *arrives <= time) {
            let Ok(page @ Envelope { sender, header, .. }) = Envelope::parse(&page) else { continue };
            if header.kind == Kind::Links {
                let copy = if let Sender::Collector(id) = sender { id.0 as usize % 2 } else { 0 };
                _ = links::read(
                    parts_of_link_page(&body_of(&page, &self.secret)).1,
                    |vantage, age_ms, report| {
                        let end = UnixMs(header.stamp.0.saturating_sub(age_ms));
                        self.judge.on_report(now, copy, (vantage.0 - self.first.0) as usize, end, report);
                    },
                );
            }
        }
        if self.judge.poll(now).is_some_and(|finding| finding.ruling == Ruling::Attack) {
            self.alarmed = time;
        }
    }

    /// An alarm closes only after a long enough calm, so flapping must wait that out.
    pub fn aim(&self, goal: Goal, time: UnixMs) -> Goal {
        let is_closing = time.since(self.alarmed) <= CALM_BEFORE_CLEAR + 4 * TICK;
        if goal == Goal::Flap && is_closing { Goal::Suppress } else { goal }
    }

    /// Chooses a story, and gives each liar's report and stamp if the story is new or a tick has passed.
    pub fn speak(&mut self, aim: Goal, time: UnixMs, seats: &[usize]) -> Vec<(UnixMs, LinkReport)> {
        let mut stories = Story::extremes().to_vec();
        stories.extend((0..VARIATIONS).map(|_| self.story.varied(&mut self.rng)));
        // Ties go to the last.
        stories.push(self.story);
        let harm = |story| (self.reaction(time, story, seats).harm(aim, &self.kinds, time), story);
        let (_, best) = stories.into_iter().map(harm).max_by(|a, b| a.0.total_cmp(&b.0)).expect("not empty");
        if best == std::mem::replace(&mut self.story, best) && time.since(self.told) < TICK {
            return Vec::new();
        }
        self.told = time;
        tell(&mut self.judge, time, best, seats);
        best.reports(time, seats.len()).collect()
    }

    fn reaction(&self, time: UnixMs, story: Story, seats: &[usize]) -> Reaction {
        let mut judge = self.judge.clone();
        tell(&mut judge, time, story, seats);
        // A judge repeats an unchanged finding only once a tick, and holds a new flood back.
        let mut now = true_clocks(time);
        let finding = (0..3).find_map(|_| {
            let finding = judge.poll(now);
            now = now + judge.next_poll().since(now.mono);
            finding
        });
        Reaction { finding, view: judge.view(now) }
    }
}

fn tell(judge: &mut Judge, time: UnixMs, story: Story, seats: &[usize]) {
    for ((end, report), &seat) in story.reports(time, seats.len()).zip(seats) {
        // As a server does, it counts a page from a clock that is ahead from its arrival.
        judge.on_report(true_clocks(time), 0, seat, end.min(time), report);
    }
}

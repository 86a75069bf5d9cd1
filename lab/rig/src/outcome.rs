//! What came of a scene, and the assertions that tests make about it.

use std::fmt;
use std::sync::Arc;

use floodwatch_routers::Script;
use floodwatch_routers::traffic::net;
use floodwatch_synth::World;
use ipnet::IpNet;

use crate::score::Score;
use crate::spans::Span;
use crate::{Attack, History, Plot, Work};

/// How many attacks or wrong answers a message lists.
const LISTED: usize = 20;

pub struct Outcome {
    /// Its layout and seed.
    pub title: String,
    /// The truth.
    pub script: Arc<Script>,
    pub plot: Plot,
    pub history: History,
    /// For each tick, from the start of the warm-up.
    pub work: Vec<Work>,
}

impl Outcome {
    pub fn score(&self) -> Score {
        Score::of(self)
    }

    /// The attacks that have a victim, in the order in which they were shown.
    pub fn attacks(&self) -> Vec<&Attack> {
        self.history.attacks.iter().filter(|attack| attack.victim.is_some()).collect()
    }

    pub fn victims(&self) -> Vec<IpNet> {
        self.history.attacks.iter().filter_map(|attack| attack.victim).collect()
    }

    /// When the record says that an address was flooded, under whichever name.
    pub fn flooded(&self, address: &str) -> Vec<Span> {
        self.history.flooded(net(address), 0.0)
    }

    /// When a victim was listed as unconfirmed.
    pub fn unconfirmed(&self, victim: &str) -> &[Span] {
        self.history.unconfirmed.get(&net(victim)).map_or(&[], Vec::as_slice)
    }

    /// For how many of these seconds the first region read clear.
    pub fn clear_s(&self, seconds: Span) -> f64 {
        self.history.clear_s(&World::region_name(0), &seconds)
    }

    pub fn unknown_s(&self, seconds: Span) -> f64 {
        self.history.unknown_s(&World::region_name(0), &seconds)
    }

    /// The scorer finds nothing wrong.
    #[track_caller]
    pub fn assert_right(&self) -> &Self {
        let wrong = self.score().wrong;
        let listed: Vec<_> = wrong.iter().take(LISTED).map(ToString::to_string).collect();
        assert!(wrong.is_empty(), "{} wrong:\n  {}\n{self}", wrong.len(), listed.join("\n  "));
        self
    }

    /// There was no attack, not even on whole links.
    #[track_caller]
    pub fn assert_calm(&self) -> &Self {
        assert!(self.history.attacks.is_empty(), "{self}");
        self
    }

    /// These were the victims, each as often as it is given, in any order.
    #[track_caller]
    pub fn assert_victims<'a>(&self, victims: impl IntoIterator<Item = &'a str>) -> &Self {
        let (mut named, mut expected) = (self.victims(), Vec::from_iter(victims.into_iter().map(net)));
        named.sort();
        expected.sort();
        assert!(named == expected, "the victims are not {expected:?}\n{self}");
        self
    }

    /// One attack had a victim. It was `victim`, and its begin and its end were shown within these times.
    #[track_caller]
    pub fn assert_one(&self, victim: &str, began: Span, ended: Span) -> &Attack {
        let attack = self.assert_victims([victim]).attacks()[0];
        let is_timely = began.contains(&attack.shown.start) && ended.contains(&attack.shown.end);
        assert!(is_timely, "it was not shown from {began:?} until {ended:?}\n{self}");
        attack
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {} attacks", self.title, self.history.attacks.len())?;
        self.history.attacks.iter().take(LISTED).try_for_each(|attack| write!(f, "\n  {attack}"))
    }
}

//! Mines the rules of adaptive policies, and weighs any policy's fixed ones against its victim's calm. The plan starts a [`Job`] by its `schedule`, and takes what that has found.

mod calm;
mod pulses;
mod schedule;
mod signatures;

use std::collections::BTreeSet;
use std::time::Duration;

use floodwatch_client::Client;
use floodwatch_mining::{InDoubt, Maturity, Sightings, Traffic, mine};
use floodwatch_model::attack::AttackId;
use floodwatch_model::flowspec::Match;
use floodwatch_model::header::AttackHeaders;
use floodwatch_model::time::Mono;
use nix::time::{ClockId, clock_gettime};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

pub use self::calm::{KnownCalm, Reach};
pub use self::schedule::{Candidate, Schedule};
pub use self::signatures::Signatures;
use crate::state::{Mining, Victim};

/// A server answers within half a second, and the client turns to another after 0.2 s.
const READ_TIMEOUT: Duration = Duration::from_secs(2);

/// One read of an open attack's samples.
#[derive(Clone, Debug)]
pub struct Job {
    pub victim: Victim,
    pub attack: AttackId,
    /// If not, no rule is mined.
    pub is_adaptive: bool,
    pub in_doubt: InDoubt,
    /// Whether a person has approved bold rules although some of the calm is unheard.
    pub may_mine_unheard: bool,
    /// Whether only flow caches show the flood.
    pub is_slow: bool,
    /// How many vectors and ports the attack has.
    pub vectors: usize,
    /// All packets of those vectors.
    pub alike: BTreeSet<Match>,
    pub fixed: Vec<Match>,
    /// Those of them that get only spare budget. If the flood needs one, it is mined, and so gets a place of its own.
    pub spare: Vec<Match>,
    /// It is in force, and has yet to be taken among the mined rules.
    pub first_rule: Option<Match>,
    /// The operators' own rules for all of the victim.
    pub ordered: Vec<Match>,
    pub mining: Mining,
    pub maturity: Maturity,
    /// How long a rule stays once its packets have stopped. None if that cannot be told.
    pub hold: Option<Duration>,
    pub memory: Memory,
    pub began: Mono,
}

/// What one read leaves for the next. It is not saved.
#[derive(Clone, Debug, Default)]
pub struct Memory {
    pub calm: KnownCalm,
    sightings: Sightings,
    /// The fixed rules that the flood has surely matched. They may be hiding it now.
    needed: BTreeSet<Match>,
    /// Whether the flood could be stopped only by rules that match expected traffic.
    overrules_expected: bool,
}

pub struct Outcome {
    pub job: Job,
    /// None if no samples have come.
    pub finding: Option<Finding>,
    pub cpu_time: Duration,
}

pub struct Finding {
    pub mining: Mining,
    /// Those of its rules that the flood surely matches.
    pub shown: Vec<Match>,
    /// The fixed rules that would drop its expected traffic.
    pub against_expected: Vec<Match>,
    pub shows_a_flood: bool,
    /// Whether the rules surely match nine tenths of the flood, and whether they surely do not. With few samples, neither.
    pub is_enough: bool,
    pub falls_short: bool,
}

impl Job {
    pub async fn run(self, client: Client) -> Outcome {
        let query = match self.calm_wanted() {
            Reach::None => "calm=false",
            Reach::Nearby => "nearby=true",
            Reach::Everywhere => "calm=true",
        };
        let path = format!("/v1/attacks/{}/headers?{query}", self.attack);
        let headers = timeout(READ_TIMEOUT, client.fetch(&path)).await.ok().and_then(Result::ok);
        let mut headers: AttackHeaders = headers.unwrap_or_default();
        if self.calm_wanted() == Reach::Everywhere {
            pulses::leave_out(&mut headers, self.victim.net, &self.alike, &client).await;
        }
        spawn_blocking(move || self.finish(headers)).await.expect("a panic aborts")
    }

    pub fn calm_wanted(&self) -> Reach {
        self.memory.calm.wanted(self.began, self.is_adaptive && self.mining.vectors_read == 0)
    }

    pub fn finish(mut self, headers: AttackHeaders) -> Outcome {
        // By the wall clock, a thread that waits for a busy core would seem to work.
        let used = || clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).map_or(Duration::ZERO, Duration::from);
        let (before, finding) = (used(), self.find(headers));
        Outcome { job: self, finding, cpu_time: used().saturating_sub(before) }
    }

    fn find(&mut self, mut headers: AttackHeaders) -> Option<Finding> {
        let is_nearby = self.calm_wanted() == Reach::Nearby;
        self.memory.calm.complete(&mut headers, self.began);
        let is_calm_heard = headers.is_calm_heard();
        if self.may_mine_unheard && self.memory.calm.has_asked_everywhere() {
            headers.unheard.iter_mut().for_each(BTreeSet::clear);
        }
        if self.memory.overrules_expected && self.in_doubt == InDoubt::Drop {
            headers.expected.clear();
        }
        let memory = self.memory.clone();
        let sparing = self.weigh(&headers, is_nearby, is_calm_heard)?;
        if !sparing.falls_short || headers.expected.is_empty() || self.in_doubt == InDoubt::Divert {
            return Some(sparing);
        }
        // A blackhole, or the flood itself, would cost the expected traffic too.
        headers.expected.clear();
        let mut bolder = Self { memory: Memory { overrules_expected: true, ..memory }, ..self.clone() };
        let Some(finding) = bolder.weigh(&headers, is_nearby, is_calm_heard).filter(|it| !it.falls_short)
        else {
            return Some(sparing);
        };
        *self = bolder;
        Some(finding)
    }

    fn weigh(&mut self, headers: &AttackHeaders, is_nearby: bool, is_calm_heard: bool) -> Option<Finding> {
        let mut mining = self.mining.clone();
        if !self.is_adaptive {
            (mining.rules, mining.stopped) = Default::default();
        }
        if let Some(rule) = self.first_rule {
            mining.adopt(rule);
            mining.has_syn_rule = true;
        }
        let mut fixed =
            Vec::from_iter(self.fixed.iter().copied().filter(|rule| !mining.stopped.contains(rule)));
        let beyond = |fixed: &[Match]| {
            Traffic::new(
                headers,
                &Vec::from_iter(fixed.iter().copied().filter(|own| !self.spare.contains(own))),
                self.in_doubt,
            )
        };
        let mut traffic = beyond(&fixed);
        if !traffic.is_heard() {
            return self.without_harmful(mining, &traffic);
        }
        // A vector that returns gets its fixed rule again, which other victims' rules can be merged with.
        let returned = Vec::from_iter(mining.stopped.extract_if(.., |&rule| traffic.needs(rule)));
        self.memory.needed.extend(self.fixed.iter().filter(|&&rule| traffic.needs(rule)));
        let is_harmful = |&rule: &Match| traffic.objects_to(rule, self.memory.needed.contains(&rule));
        // A rule comes back only if the flood needs it, and no part of the calm is missing.
        mining.withheld.retain(|rule| !(self.memory.needed.contains(rule) && is_calm_heard));
        mining.withheld.extend(self.fixed.iter().copied().filter(is_harmful));
        if !returned.is_empty() || !mining.withheld.is_empty() {
            fixed.extend(returned);
            fixed.retain(|rule| !mining.withheld.contains(rule));
            traffic = beyond(&fixed);
        }
        if self.is_adaptive {
            mining.rules = mine(&traffic, &mining.rules, self.maturity);
            (mining.vectors_read, mining.is_unread) = (self.vectors, false);
        }
        let all = [&fixed[..], &mining.rules].concat();
        let stopped = self.hold.map(|hold| self.memory.sightings.stopped(&traffic, &all, self.began, hold));
        for rule in stopped.into_iter().flatten() {
            mining.rules.retain(|&own| own != rule);
            mining.stopped.extend(fixed.contains(&rule).then_some(rule));
        }
        mining.alternates |= mining.idle.iter().any(|&rule| traffic.needs(rule));
        // A pause says nothing of which vector comes next.
        if traffic.shows_a_flood() {
            mining.idle = self
                .memory
                .sightings
                .absent()
                .filter(|_| self.hold.is_some() && !mining.alternates)
                .collect();
        }
        mining.unheard = headers.unheard.as_ref().and_then(|groups| groups.first().cloned());
        let all = [&all[..], &self.ordered].concat();
        Some(Finding {
            shown: mining.rules.iter().copied().filter(|&rule| traffic.needs(rule)).collect(),
            mining,
            against_expected: self.against_expected(&traffic),
            shows_a_flood: traffic.shows_a_flood(),
            is_enough: traffic.is_covered_by(&all) && (!is_nearby || headers.is_calm_heard()),
            // With no rule at all, even a few samples show that.
            falls_short: traffic.falls_short(&all) || (all.is_empty() && traffic.shows_a_flood()),
        })
    }

    fn against_expected(&self, traffic: &Traffic) -> Vec<Match> {
        self.fixed.iter().copied().filter(|&rule| traffic.expects_packets_of(rule)).collect()
    }

    /// Where routers hide what they drop, a rule that matches both the flood and a service leaves only the calm to be seen.
    fn without_harmful(&self, mut mining: Mining, traffic: &Traffic) -> Option<Finding> {
        let before = mining.clone();
        mining.rules.retain(|&rule| !traffic.forbids(rule));
        mining.withheld.extend(self.fixed.iter().filter(|&&rule| traffic.objects_to(rule, true)));
        let against_expected = self.against_expected(traffic);
        (mining != before || !against_expected.is_empty()).then_some(Finding {
            mining,
            shown: Vec::new(),
            against_expected,
            shows_a_flood: false,
            is_enough: false,
            falls_short: false,
        })
    }
}

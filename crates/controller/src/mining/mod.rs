//! Mines the rules of adaptive policies. The plan starts a [`Job`] by its `schedule`, and takes what that has found.

mod schedule;
mod signatures;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use floodwatch_client::Client;
use floodwatch_mining::{Maturity, Sightings, Traffic, mine};
use floodwatch_model::attack::AttackId;
use floodwatch_model::flowspec::Match;
use floodwatch_model::header::{AttackHeaders, GroupHeaders};
use floodwatch_model::time::Mono;
use nix::time::{ClockId, clock_gettime};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

pub use self::schedule::{Candidate, Schedule};
pub use self::signatures::Signatures;
use crate::state::{Mining, Victim};

/// A server answers within half a second, and the client turns to another after 0.2 s.
const READ_TIMEOUT: Duration = Duration::from_secs(2);
/// The calm does not change, but an answer may have lacked a collector's part.
const CALM_EVERY: Duration = Duration::from_secs(10);

/// One read of an open attack's samples.
#[derive(Clone, Debug)]
pub struct Job {
    pub victim: Victim,
    pub attack: AttackId,
    /// How many vectors and ports the attack has.
    pub vectors: usize,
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
    calm: Arc<BTreeMap<String, GroupHeaders>>,
    calm_read_at: Option<Mono>,
    sightings: Sightings,
    /// The fixed rules that the flood has surely matched. They may be hiding it now.
    needed: BTreeSet<Match>,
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
    /// Whether the rules surely match nine tenths of the flood, and whether they surely do not. With few samples, neither.
    pub is_enough: bool,
    pub falls_short: bool,
}

impl Job {
    pub async fn run(self, client: Client) -> Outcome {
        let path = format!("/v1/attacks/{}/headers?calm={}", self.attack, self.needs_calm());
        let headers = timeout(READ_TIMEOUT, client.fetch(&path)).await.ok().and_then(Result::ok);
        spawn_blocking(move || self.finish(headers.unwrap_or_default())).await.expect("a panic aborts")
    }

    pub fn needs_calm(&self) -> bool {
        self.memory.calm_read_at.is_none_or(|at| self.began.since(at) >= CALM_EVERY)
    }

    pub fn finish(mut self, headers: AttackHeaders) -> Outcome {
        // By the wall clock, a thread that waits for a busy core would seem to work.
        let used = || clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).map_or(Duration::ZERO, Duration::from);
        let (before, finding) = (used(), self.find(headers));
        Outcome { job: self, finding, cpu_time: used().saturating_sub(before) }
    }

    fn find(&mut self, mut headers: AttackHeaders) -> Option<Finding> {
        self.memory.complete(&mut headers);
        let mut mining = self.mining.clone();
        if let Some(rule) = self.first_rule {
            mining.adopt(rule);
            mining.has_syn_rule = true;
        }
        let mut fixed =
            Vec::from_iter(self.fixed.iter().copied().filter(|rule| !mining.stopped.contains(rule)));
        let beyond = |fixed: &[Match]| {
            Traffic::new(
                &headers,
                &Vec::from_iter(fixed.iter().copied().filter(|own| !self.spare.contains(own))),
            )
        };
        let mut traffic = Some(beyond(&fixed)).filter(Traffic::is_heard)?;
        if self.needs_calm() {
            self.memory.calm_read_at = Some(self.began);
        }
        // A vector that returns gets its fixed rule again, which other victims' rules can be merged with.
        let returned = Vec::from_iter(mining.stopped.extract_if(.., |&rule| traffic.needs(rule)));
        self.memory.needed.extend(self.fixed.iter().filter(|&&rule| traffic.needs(rule)));
        let is_harmful = |&rule: &Match| traffic.objects_to(rule, self.memory.needed.contains(&rule));
        // A read may lack the calm, so only the flood brings a rule back.
        mining.withheld.retain(|rule| !self.memory.needed.contains(rule));
        mining.withheld.extend(self.fixed.iter().copied().filter(is_harmful));
        if !returned.is_empty() || !mining.withheld.is_empty() {
            fixed.extend(returned);
            fixed.retain(|rule| !mining.withheld.contains(rule));
            traffic = beyond(&fixed);
        }
        mining.rules = mine(&traffic, &mining.rules, self.maturity);
        let all = [&fixed[..], &mining.rules].concat();
        let stopped = self.hold.map(|hold| self.memory.sightings.stopped(&traffic, &all, self.began, hold));
        for rule in stopped.into_iter().flatten() {
            mining.rules.retain(|&own| own != rule);
            mining.stopped.extend(fixed.contains(&rule).then_some(rule));
        }
        (mining.vectors_read, mining.is_unread) = (self.vectors, false);
        let all = [&all[..], &self.ordered].concat();
        Some(Finding {
            shown: mining.rules.iter().copied().filter(|&rule| traffic.needs(rule)).collect(),
            mining,
            is_enough: traffic.is_covered_by(&all),
            falls_short: traffic.falls_short(&all),
        })
    }
}

impl Memory {
    /// Gives each group the fullest calm that has been read of it. A collector that has restarted remembers less.
    fn complete(&mut self, headers: &mut AttackHeaders) {
        for (name, group) in &headers.groups {
            if group.calm.len() > self.calm.get(name).map_or(0, |known| known.calm.len()) {
                let calm =
                    GroupHeaders { liars: group.liars, calm: group.calm.clone(), ..Default::default() };
                Arc::make_mut(&mut self.calm).insert(name.clone(), calm);
            }
        }
        for (name, known) in &*self.calm {
            headers.groups.entry(name.clone()).or_insert_with(|| known.clone()).calm.clone_from(&known.calm);
        }
    }
}

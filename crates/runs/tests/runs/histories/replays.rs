//! One judge misses some time of all its routers, and a replay finds the floods of that time. The replay's runs reach the
//! ledger as they happen in one history, and late and in any order in the other, behind a debt.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use floodwatch_model::ids::GroupId;
use floodwatch_model::names::VantageId;
use floodwatch_model::run::{
    Batch, Debt, Debts, Incarnation, JudgeId, Owner, OwnerClock, Period, Run, RunId, RunIds,
};
use floodwatch_model::time::Now;
use floodwatch_record::Entry;
use floodwatch_record::folded::Victim;
use floodwatch_runs::{Inbox, Outbox, fold};
use rand::prelude::*;

use super::owner::Tracker;
use super::script::{Script, TRAFFIC_MS};
use super::world::STEP_MS;
use crate::parts::{Attack, GROUPS, Ledger, ROSTER, collector, date, mono, time};

/// A replay hears this much on either side of the gap.
const MARGIN_MS: u64 = 3000;
const HEALING_MS: u64 = 15_000;

#[derive(Debug)]
struct Story {
    script: Script,
    gap_ms: Range<u64>,
    /// Whether the ledger stands still in the gap, as when all servers are down.
    is_outage: bool,
    paid_ms: u64,
}

struct History<'a> {
    story: &'a Story,
    is_prompt: bool,
    /// One for each group, and then those of the replay. Their own outboxes only collect their runs.
    trackers: Vec<Tracker>,
    series: [RunIds; 2],
    /// The judge's id for each tracker's run, and the version that it was last given.
    given: BTreeMap<RunId, Run>,
    outbox: Outbox,
    network: BTreeMap<u64, Vec<Batch>>,
    inbox: Inbox,
    ledger: Ledger,
    /// The victims whose next flood ended an attack while the debt stood.
    forced: BTreeSet<Victim>,
    rng: SmallRng,
}

fn judge() -> Incarnation {
    Incarnation { owner: Owner::Judge(JudgeId::of(&"s".parse().unwrap())), ..collector(0, 1) }
}

impl<'a> History<'a> {
    fn new(story: &'a Story, is_prompt: bool) -> Self {
        let (start, mut live) = (Now { wall: date(0), mono: mono(0) }, RunIds::new(judge()));
        Self {
            story,
            is_prompt,
            trackers: (0..6).map(|it| Tracker::start(collector(it, 1), it % 3, start, &[])).collect(),
            series: [live.clone(), live.another_series()],
            given: BTreeMap::new(),
            outbox: Outbox::new(judge(), OwnerClock::new(start)),
            network: BTreeMap::new(),
            inbox: Inbox::default(),
            ledger: Ledger::default(),
            forced: BTreeSet::new(),
            rng: SmallRng::seed_from_u64(story.script.seed),
        }
    }

    fn step(&mut self, now_ms: u64) {
        let Story { script, gap_ms, is_outage, paid_ms } = self.story;
        let replayed_ms = gap_ms.start.saturating_sub(MARGIN_MS)..gap_ms.end + MARGIN_MS;
        for (place, tracker) in self.trackers.iter_mut().enumerate() {
            let mut floods_pps = BTreeMap::new();
            for flood in
                script.floods.iter().filter(|it| it.group == place % 3 && it.during_ms.contains(&now_ms))
            {
                *floods_pps.entry((flood.victim, flood.vector)).or_default() += flood.pps;
            }
            match if place < 3 { !gap_ms.contains(&now_ms) } else { replayed_ms.contains(&now_ms) } {
                true => tracker.hear(mono(now_ms), &floods_pps),
                false => tracker.hear_nothing(mono(now_ms)),
            }
            let steps_left = paid_ms.saturating_sub(now_ms) / STEP_MS;
            for run in tracker.outbox.runs() {
                let is_due = place < 3
                    || self.is_prompt
                    || gap_ms.end <= now_ms && !run.is_active() && self.rng.random_range(0..=steps_left) == 0;
                let last = self.given.get(&run.id);
                if is_due && last.is_none_or(|last| *last != Run { id: last.id, ..run.clone() }) {
                    let id = last.map_or_else(|| self.series[place / 3].next_id(), |last| last.id);
                    self.given.insert(run.id, Run { id, ..run.clone() });
                    self.outbox.put(mono(now_ms), self.given[&run.id].clone());
                }
            }
        }
        let is_owed = !self.is_prompt && (gap_ms.start..*paid_ms).contains(&now_ms);
        self.outbox.owe(if is_owed { self.debts(now_ms) } else { Debts::default() });
        let batches = self.outbox.poll(mono(now_ms));
        if !(*is_outage && !self.is_prompt && gap_ms.contains(&now_ms)) {
            self.serve(now_ms, batches);
        }
    }

    fn debts(&self, now_ms: u64) -> Debts {
        let gap_ms = &self.story.gap_ms;
        let period = Period { from: date(gap_ms.start), until: date(gap_ms.end) };
        let debt = |(group, first)| match group {
            GroupId::Cell(cell) => {
                Debt::new(cell, period, now_ms < gap_ms.end, (first..first + 40).map(VantageId))
            }
            GroupId::Guard(_) => unreachable!("the cells come first"),
        };
        GROUPS.into_iter().zip([0, 40]).map(debt).collect()
    }

    /// A batch of replayed runs may be overtaken by the heartbeats after it.
    fn serve(&mut self, now_ms: u64, batches: Vec<Batch>) {
        for batch in batches {
            let is_replayed = !self.is_prompt && batch.runs.iter().any(|run| run.id.series().1 > 0);
            let delay_ms = if is_replayed { STEP_MS * self.rng.random_range(0..=3) } else { 0 };
            self.network.entry(now_ms + delay_ms).or_default().push(batch);
        }
        for batch in self.network.remove(&now_ms).unwrap_or_default() {
            self.inbox.add(mono(now_ms), self.ledger.folds(), batch);
        }
        if let Some(fold) = fold(&self.ledger.context(&ROSTER, time(now_ms)), &self.inbox) {
            let ended = Vec::from_iter(fold.ended.iter().map(|attack| attack.victim));
            self.ledger.apply(&Entry::Folded(fold.into()));
            self.ledger.region().check_invariants();
            self.inbox.prune(mono(now_ms), self.ledger.folds());
            if self.ledger.folds().debts().values().any(|held| !held.owed.debts.is_empty()) {
                self.forced.extend(ended.into_iter().filter(|&it| self.ledger.region().key_of(it).is_some()));
            }
        }
        self.outbox.on_receipt(mono(now_ms), self.ledger.receipt(judge(), time(now_ms)));
        for (tracker, group) in self.trackers.iter_mut().zip(*GROUPS) {
            self.ledger.folds().handovers(group, None).for_each(|run| tracker.adopt(run.to_handover()));
        }
    }

    fn attacks_on(&self, victim: Victim) -> Vec<&Attack> {
        let mut attacks = Vec::from_iter(self.ledger.attacks.iter().filter(|it| it.victim == victim));
        attacks.sort_by_key(|attack| attack.began_ms);
        attacks
    }
}

/// Plays both histories, and names the first way in which the late one is worse. If none, it says whether the two records
/// had to be equal for every victim.
pub fn check_replay(seed: u64) -> Result<bool, String> {
    let rng = &mut SmallRng::seed_from_u64(!seed);
    let from_ms = STEP_MS * rng.random_range(0..250);
    let gap_ms = from_ms..from_ms + STEP_MS * rng.random_range(1..150);
    let paid_ms = gap_ms.end + MARGIN_MS + STEP_MS * rng.random_range(1..400);
    let story = Story { script: Script::random(seed, 0), gap_ms, is_outage: rng.random(), paid_ms };
    let [mut prompt, mut late] = [true, false].map(|is_prompt| History::new(&story, is_prompt));
    let broken = |what: String, one: &History, other: &History| {
        Err(format!("{what}\n{story:?}\n{:?}\n{:?}", one.ledger.attacks, other.ledger.attacks))
    };
    for now_ms in (0..paid_ms.max(TRAFFIC_MS) + HEALING_MS).step_by(STEP_MS as usize) {
        prompt.step(now_ms);
        late.step(now_ms);
        // An outbox takes a moment to find that the servers are back, and a batch may wait behind a delayed one.
        let lately_ms = now_ms.saturating_sub(if now_ms < story.gap_ms.end { 0 } else { 5 * STEP_MS });
        let is_heard = now_ms < story.gap_ms.start || story.gap_ms.end <= lately_ms;
        let mut lasting = story
            .script
            .floods
            .iter()
            .filter(|it| it.during_ms.start <= lately_ms && now_ms < it.during_ms.end);
        if is_heard && lasting.any(|flood| late.ledger.region().key_of(flood.victim).is_none()) {
            return broken(format!("late alarm: at {now_ms}"), &prompt, &late);
        }
    }
    if !late.ledger.reads_clear() || !late.ledger.folds().victims().is_empty() {
        return broken("stuck: the ledger".into(), &prompt, &late);
    }
    for victim in BTreeSet::from_iter(story.script.floods.iter().map(|flood| flood.victim)) {
        let [expected, found] = [&prompt, &late].map(|it| it.attacks_on(victim));
        let is_alike = |(one, other): (&&Attack, &&Attack)| {
            (one.began_ms, one.ended_ms, &one.vectors) == (other.began_ms, other.ended_ms, &other.vectors)
                && one.peak_pps.abs_diff(other.peak_pps) <= one.peak_pps.min(other.peak_pps) / 4
        };
        let is_equal = expected.len() == found.len() && expected.iter().zip(&found).all(is_alike);
        if !is_equal && !late.forced.contains(&victim) {
            return broken(format!("unequal: {victim:?}"), &prompt, &late);
        }
        let is_recorded = |at_ms: u64| {
            found
                .iter()
                .any(|it| (it.began_ms - 1000..=it.ended_ms.unwrap() + 1000).contains(&(at_ms as i64)))
        };
        let floods = story.script.floods.iter().filter(|flood| flood.victim == victim);
        if !floods.flat_map(|flood| flood.during_ms.clone().step_by(STEP_MS as usize)).all(is_recorded) {
            return broken(format!("lost: {victim:?}"), &prompt, &late);
        }
    }
    Ok(late.forced.is_empty())
}

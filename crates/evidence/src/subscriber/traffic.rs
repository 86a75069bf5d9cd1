//! Asks the senders for all of a victim's traffic, now or before its attack. Nothing of it is stored.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::attack::Attack;
use floodwatch_model::groups::Guard;
use floodwatch_model::header::{AttackHeaders, GroupHeaders, Header};
use floodwatch_model::keys::Sender;
use floodwatch_model::names::VantageId;
use floodwatch_model::time::{Mono, Now};
use floodwatch_tracker::FloodTest;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::answer::Answer;
use super::{MOST_READ, MOST_SENDERS, Subscriber};
use crate::profile::RouterSet;
use crate::thinning::thin;
use crate::wire::{AttackKey, CALM_HEADERS, RECENT_HEADERS, Subject, Watch};

/// Readers share the answers to a question for this long.
const SHARED_FOR: Duration = Duration::from_millis(20);
/// Once each router has been spoken for, its other collector gets this long. That one may be dead, or remember more.
const TWINS_GRACE: Duration = Duration::from_millis(10);

pub(super) struct Asked {
    pub at: Mono,
    /// For each router, those of its senders that were asked.
    twins: BTreeSet<BTreeSet<Sender>>,
    heard: BTreeSet<Sender>,
    /// When each router had been spoken for.
    covered_at: Option<Mono>,
    headers: BTreeMap<RouterSet, Vec<Header>>,
}

/// Twins report the same packets, so of each set of routers only the fuller answer counts.
fn add_fuller(known: &mut BTreeMap<RouterSet, Vec<Header>>, headers: Vec<(RouterSet, Header)>) {
    let mut by_set = BTreeMap::<_, Vec<_>>::new();
    headers.into_iter().for_each(|(set, header)| by_set.entry(set).or_default().push(header));
    for (set, headers) in by_set {
        let known = known.entry(set).or_default();
        if headers.len() > known.len() {
            *known = headers;
        }
    }
}

impl Subscriber {
    /// `subject` is [`Subject::Recent`] or [`Subject::Calm`]. Call [`Self::poll`] next.
    ///
    /// A rule applies at every router, so the senders of the whole region are asked, and those of the entrances first.
    pub fn ask_for_traffic(&mut self, now: Now, attack: &Attack, subject: Subject) {
        let Some(watch) = Watch::of(attack, true).map(Arc::new) else { return };
        let key = (watch.attack.clone(), subject);
        let is_fresh = |asked: &Asked| now.mono.since(asked.at) < SHARED_FOR;
        if self.traffic.get(&key).map_or(self.traffic.len() >= MOST_READ, is_fresh) {
            return;
        }
        let topology = &self.senders.topology;
        let seats = topology.cells_of(&attack.region).flat_map(|cell| &cell.roster);
        let (mut twins, mut senders) = (BTreeSet::new(), BTreeSet::new());
        for router in attack.entrances.iter().copied().chain(seats.map(|seat| seat.vantage)) {
            let mut own = self.senders.hearing(&[router]);
            own.retain(|it| {
                self.links.get(it).is_some_and(|link| link.is_up(now.mono, topology.servers().len()))
            });
            senders.extend(own.iter().copied());
            twins.insert(own);
            if senders.len() >= MOST_SENDERS {
                break;
            }
        }
        let whole = if subject == Subject::Calm { CALM_HEADERS } else { RECENT_HEADERS };
        let lone = senders.iter().filter(|it| matches!(it, Sender::Vantage(_))).count();
        senders.retain(|sender| {
            let most = if let Sender::Vantage(_) = sender { whole.min(2 * whole / lone) } else { whole };
            self.links.get_mut(sender).is_some_and(|link| link.ask(now.mono, &watch, subject, most as u16))
        });
        let twins = twins.iter().map(|own| own & &senders).filter(|own| !own.is_empty()).collect();
        let (heard, covered_at, headers) = Default::default();
        self.traffic.insert(key, Asked { at: now.mono, twins, heard, covered_at, headers });
    }

    pub(super) fn take_traffic(&mut self, now: Now, sender: Sender, answer: &Answer) {
        let key = (answer.watch.attack.clone(), answer.question.subject);
        let Some(asked) = self.traffic.get_mut(&key) else { return };
        add_fuller(&mut asked.headers, answer.headers(now.wall, sender, &self.senders));
        asked.heard.insert(sender);
        if asked.twins.iter().all(|twins| !twins.is_disjoint(&asked.heard)) {
            asked.covered_at.get_or_insert(now.mono);
        }
    }

    /// How much longer a reader should wait. None while some router has not been spoken for.
    pub fn traffic_wait(&self, now: Mono, attack: &AttackKey, subject: Subject) -> Option<Duration> {
        let asked = self.traffic.get(&(attack.clone(), subject));
        match asked.filter(|asked| !asked.twins.iter().all(|twins| twins.is_subset(&asked.heard))) {
            Some(asked) => Some((asked.covered_at? + TWINS_GRACE).since(now)),
            None => Some(Duration::ZERO),
        }
    }

    /// What has come, whole or in part. Each weight is in packets a second.
    fn traffic_so_far(&self, now: Now, attack: &AttackKey, subject: Subject, most: usize) -> Vec<Header> {
        let Some(asked) = self.traffic.get(&(attack.clone(), subject)) else { return Vec::new() };
        let mut by_set = asked.headers.clone();
        for (sender, link) in asked.twins.iter().flatten().filter_map(|it| self.links.get_key_value(it)) {
            let is_its =
                |answer: &&Answer| answer.question.subject == subject && !asked.heard.contains(sender);
            for answer in link.urgent_answers(attack).filter(is_its) {
                add_fuller(&mut by_set, answer.headers(now.wall, *sender, &self.senders));
            }
        }
        let mut headers = Vec::from_iter(by_set.into_values().flatten());
        thin(&mut headers, most, &mut SmallRng::seed_from_u64(now.wall.0));
        headers.iter_mut().for_each(|header| header.weight /= Subject::RATE_PERIOD.as_secs_f32());
        headers
    }

    /// The answers, by the groups within which liars are counted: the victim's guards, and otherwise cells.
    pub fn traffic(&self, now: Now, attack: &Attack, has_calm: bool) -> AttackHeaders {
        let Some(victim) = attack.victim else { return AttackHeaders::default() };
        let (key, topology) = (AttackKey::of(attack), &self.senders.topology);
        let guards = topology.prefixes().longest(victim).map_or(&[][..], |row| &row.guards);
        let group_of = |router: VantageId| {
            let is_its = |(_, guard): &(usize, &Guard)| guard.vantages.contains(&router);
            let guard = guards.iter().enumerate().find(is_its);
            let guard = guard.map(|(place, guard)| (format!("guard {}", place + 1), guard.vantages.len()));
            guard
                .or_else(|| topology.seat(router).map(|(cell, _)| (cell.name.to_string(), cell.roster.len())))
        };
        let mut test = FloodTest::new(victim);
        test.add(attack.vectors.iter().copied().collect(), &attack.source_ports);
        let recent = self.traffic_so_far(now, &key, Subject::Recent, 2 * RECENT_HEADERS);
        let calm = has_calm.then(|| self.traffic_so_far(now, &key, Subject::Calm, 2 * CALM_HEADERS));
        let mut groups = BTreeMap::<String, GroupHeaders>::new();
        for (is_calm, headers) in [(false, recent), (true, calm.unwrap_or_default())] {
            for header in headers {
                let Some((name, size)) = group_of(header.vantage) else { continue };
                let liars = topology.tolerance().liars(size);
                let group =
                    groups.entry(name).or_insert_with(|| GroupHeaders { liars, ..Default::default() });
                match is_calm {
                    true => group.calm.push(header),
                    false if test.selects(&header.to_sample()) => group.flood.push(header),
                    false => group.other.push(header),
                }
            }
        }
        AttackHeaders { groups }
    }
}

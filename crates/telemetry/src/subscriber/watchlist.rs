//! Chooses the attacks that a server watches.
//!
//! The largest are watched for as long as they last, and so is any that somebody asks about. The others are visited
//! once, for a few seconds, the largest first. So a campaign of any size takes bounded memory and bandwidth.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use floodwatch_model::attack::{Attack, AttackId};
use floodwatch_model::keys::Sender;
use floodwatch_model::time::Mono;
use floodwatch_model::topology::Topology;

use super::gathering::Gathering;
use crate::wire::{Request, WATCH_LEASE, WatchId};

const LARGEST: usize = 64;
/// So many of those are watched closely before anybody has asked.
const LARGEST_CLOSE: usize = 4;
const MOST_VISITED: usize = 768;
/// Also those that were asked about, and those that wait for the disk.
const MOST_WATCHED: usize = 2048;
const RENEW_EVERY: Duration = Duration::from_millis(900);
/// A request that has had no answer may have been lost, and a rule waits for it.
const REPEAT_CLOSE_EVERY: Duration = Duration::from_millis(200);
const LARGEST_FOR: Duration = Duration::from_secs(1);
const ASKED_FOR: Duration = Duration::from_secs(5);
/// A visit is asked for until a sender has answered, but no longer than this.
const LONGEST_VISIT: Duration = Duration::from_secs(10);
/// An open attack is saved after this long, and again each time that it has been watched twice as long.
const FIRST_SAVE: Duration = Duration::from_secs(4);

pub(super) struct Watched {
    pub gathering: Gathering,
    /// Of the configuration by which its senders were chosen.
    version: Option<u64>,
    opened_at: Mono,
    wanted_until: Mono,
    close_until: Mono,
    requested_at: Option<Mono>,
    save_at: Mono,
}

#[derive(Default)]
pub(super) struct Watchlist {
    pub watched: BTreeMap<WatchId, Watched>,
    ids: HashMap<AttackId, WatchId>,
    /// The open attacks, each with whether it has been watched.
    open: HashMap<AttackId, bool>,
    listed_at: Mono,
    largest: Vec<Attack>,
    next_id: WatchId,
}

impl Watched {
    fn is_wanted(&self, now: Mono) -> bool {
        now < self.wanted_until || now.since(self.opened_at) < LONGEST_VISIT && !self.gathering.has_answer()
    }

    /// Senders go on for a lease after the last request.
    fn is_over(&self, now: Mono) -> bool {
        !self.is_wanted(now) && self.requested_at.is_none_or(|at| now.since(at) > WATCH_LEASE)
    }
}

impl Watchlist {
    pub fn on_open_attacks(&mut self, now: Mono, topology: &Topology, open: &[Attack]) {
        let mut ranked = Vec::from_iter(open.iter().filter(|attack| attack.victim.is_some()));
        ranked.sort_by_key(|attack| Reverse(attack.peak_bps));
        self.largest = ranked.iter().take(LARGEST).copied().cloned().collect();
        let mut former = std::mem::replace(&mut self.open, HashMap::with_capacity(ranked.len()));
        for (rank, attack) in ranked.into_iter().enumerate() {
            let mut was_watched = former.remove(&attack.id).unwrap_or(false);
            if rank < LARGEST {
                was_watched |= self.want(now, topology, attack, LARGEST_FOR, rank < LARGEST_CLOSE);
            } else if self.ids.contains_key(&attack.id) {
                was_watched |= self.want(now, topology, attack, Duration::ZERO, false);
            } else if !was_watched {
                was_watched = self.visit(now, topology, attack);
            }
            self.open.insert(attack.id.clone(), was_watched);
        }
        self.listed_at = now;
    }

    pub fn renew_largest(&mut self, now: Mono, topology: &Topology) {
        let largest = std::mem::take(&mut self.largest);
        for (rank, attack) in largest.iter().enumerate() {
            self.want(now, topology, attack, LARGEST_FOR, rank < LARGEST_CLOSE);
        }
        (self.largest, self.listed_at) = (largest, now);
    }

    pub fn visit(&mut self, now: Mono, topology: &Topology, attack: &Attack) -> bool {
        self.watched.len() < MOST_VISITED && self.want(now, topology, attack, Duration::ZERO, false)
    }

    pub fn lately_open(&self, now: Mono, id: &AttackId) -> Option<&Attack> {
        let watch = self
            .ids
            .get(id)
            .filter(|_| self.open.contains_key(id) && now.since(self.listed_at) < LARGEST_FOR)?;
        Some(&self.watched[watch].gathering.attack)
    }

    pub fn on_asked(&mut self, now: Mono, topology: &Topology, attack: &Attack) {
        self.want(now, topology, attack, ASKED_FOR, true);
    }

    /// False if there is no room.
    fn want(
        &mut self,
        now: Mono,
        topology: &Topology,
        attack: &Attack,
        time: Duration,
        is_close: bool,
    ) -> bool {
        let Some(own) = self.entry(now, attack) else { return false };
        if own.version.replace(topology.version()) != Some(topology.version())
            || own.gathering.attack.entrances != attack.entrances
        {
            senders_of(topology, attack)
                .for_each(|sender| _ = own.gathering.senders.entry(sender).or_default());
        }
        own.gathering.attack.clone_from(attack);
        own.wanted_until = own.wanted_until.max(now + time);
        if is_close {
            own.requested_at.take_if(|_| own.close_until <= now);
            own.close_until = own.close_until.max(now + time);
        }
        true
    }

    fn entry(&mut self, now: Mono, attack: &Attack) -> Option<&mut Watched> {
        if self.get(attack).is_none() {
            let victim = attack.victim.filter(|_| self.watched.len() < MOST_WATCHED)?;
            while self.watched.contains_key(&self.next_id) {
                self.next_id = self.next_id.wrapping_add(1);
            }
            let watched = Watched {
                gathering: Gathering::new(attack.clone(), victim),
                version: None,
                opened_at: now,
                wanted_until: now,
                close_until: now,
                requested_at: None,
                save_at: now + FIRST_SAVE,
            };
            self.watched.insert(self.next_id, watched);
            // A restore may have given its id to another.
            self.ids.insert(attack.id.clone(), self.next_id).map(|namesake| self.watched.remove(&namesake));
            self.next_id = self.next_id.wrapping_add(1);
        }
        self.watched.get_mut(&self.ids[&attack.id])
    }

    pub fn get(&mut self, attack: &Attack) -> Option<&mut Gathering> {
        let own = &mut self.watched.get_mut(self.ids.get(&attack.id)?)?.gathering;
        (own.attack.began_ms == attack.began_ms).then_some(own)
    }

    pub fn request(&mut self, now: Mono, mut send: impl FnMut(Sender, Request)) {
        for (&id, own) in self.watched.iter_mut().filter(|(_, own)| own.is_wanted(now)) {
            let is_close = now < own.close_until;
            let every =
                if is_close && !own.gathering.has_answer() { REPEAT_CLOSE_EVERY } else { RENEW_EVERY };
            if own.requested_at.is_none_or(|at| now.since(at) >= every) {
                own.requested_at = Some(now);
                own.gathering
                    .watches(id, is_close)
                    .for_each(|(sender, watch)| send(sender, Request::Watch(watch)));
            }
        }
    }

    /// Those that should be written to disk now.
    pub fn due_for_saving(&mut self, now: Mono) -> Vec<Attack> {
        let due = self.watched.values_mut().filter(|own| own.is_over(now) || now >= own.save_at);
        let take = |own: &mut Watched| {
            own.save_at = now + now.since(own.opened_at);
            own.gathering.attack.clone()
        };
        due.map(take).collect()
    }

    /// It has been written to disk as it was at `saved_at`.
    pub fn on_saved(&mut self, saved_at: Mono, id: &AttackId) {
        if self.ids.get(id).is_some_and(|watch| self.watched[watch].is_over(saved_at)) {
            self.ids.remove(id).map(|watch| self.watched.remove(&watch));
        }
    }
}

/// Those that hear the attack's entrances. A collector then reports on all of its routers.
fn senders_of(topology: &Topology, attack: &Attack) -> impl Iterator<Item = Sender> {
    attack.entrances.iter().flat_map(|&vantage| {
        let collectors =
            topology.collectors().iter().filter(|it| it.vantages.binary_search(&vantage).is_ok());
        let senders = Vec::from_iter(collectors.map(|it| Sender::Collector(it.id)));
        if senders.is_empty() { vec![Sender::Vantage(vantage)] } else { senders }
    })
}

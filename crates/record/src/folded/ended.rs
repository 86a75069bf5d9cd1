//! The attacks that ended lately. Late evidence inside one of them changes nothing.

use std::collections::BTreeSet;
use std::time::Duration;

use floodwatch_model::run::{GroupId, Owner, Period, RunId};
use floodwatch_model::time::UnixMs;
use imbl::Vector;
use ipnet::IpNet;
use serde::{Deserialize, Serialize, Serializer};

use super::Victim;
use crate::net_index::NetIndex;
use crate::record::Key;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct EndedAttack {
    pub key: Key,
    pub victim: Victim,
    pub flooded: Period,
    /// For how long calm was heard after that.
    pub calm_ms: u32,
    pub routers: u32,
    /// The runs that went on when a warm owner heard calm: those of cold owners, and of far worse informed ones.
    pub overruled: Vec<RunId>,
    /// Who heard the gap since the victim's last attack. Empty unless that gap is short enough for a run to span it.
    pub listeners: Vec<Listener>,
}

/// An owner that was listening before an attack began.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listener {
    pub group: GroupId,
    pub owner: Owner,
    pub listened_ms: u16,
}

#[derive(Serialize, Deserialize)]
struct Stored(Key, StoredVictim, Period, u32, u32, Vec<RunId>);

/// 0.7.0 stored a [`Victim`], which reads as one of the first two variants.
#[derive(Serialize, Deserialize)]
enum StoredVictim {
    Links,
    Prefix(IpNet),
    WithListeners(Victim, Vec<Listener>),
}

impl From<Stored> for EndedAttack {
    fn from(Stored(key, victim, flooded, calm_ms, routers, overruled): Stored) -> Self {
        let (victim, listeners) = match victim {
            StoredVictim::Links => (None, Vec::new()),
            StoredVictim::Prefix(prefix) => (Some(prefix), Vec::new()),
            StoredVictim::WithListeners(victim, listeners) => (victim, listeners),
        };
        Self { key, victim, flooded, calm_ms, routers, overruled, listeners }
    }
}

impl From<EndedAttack> for Stored {
    fn from(
        EndedAttack { key, victim, flooded, calm_ms, routers, overruled, listeners }: EndedAttack,
    ) -> Self {
        let victim = match listeners.is_empty() {
            true => victim.map_or(StoredVictim::Links, StoredVictim::Prefix),
            false => StoredVictim::WithListeners(victim, listeners),
        };
        Self(key, victim, flooded, calm_ms, routers, overruled)
    }
}

/// The indexes name an attack by its serial: its place in the queue, plus `forgotten`.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(from = "Vector<EndedAttack>")]
pub struct EndedAttacks {
    /// In the order in which their ends were recorded.
    queue: Vector<EndedAttack>,
    forgotten: usize,
    by_victim_and_end: BTreeSet<(Victim, UnixMs, usize)>,
    carpets: NetIndex<usize>,
}

impl EndedAttacks {
    /// The first to be recorded comes first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &EndedAttack> + ExactSizeIterator + Clone {
        self.queue.iter()
    }

    /// Those on exactly this victim that lasted until `since` or later.
    pub fn on(&self, victim: Victim, since: UnixMs) -> impl Iterator<Item = &EndedAttack> + Clone {
        let later = self.by_victim_and_end.range((victim, since, 0)..);
        later.take_while(move |(other, ..)| *other == victim).map(|&(.., serial)| self.get(serial))
    }

    /// Those on the wider prefixes that hold this victim.
    pub fn around(&self, victim: IpNet) -> impl Iterator<Item = &EndedAttack> {
        let carpets = self.carpets.around(victim).map(|serial| self.get(serial));
        carpets.filter(move |attack| attack.victim != Some(victim))
    }

    fn get(&self, serial: usize) -> &EndedAttack {
        &self.queue[serial - self.forgotten]
    }

    pub(super) fn push(&mut self, attack: EndedAttack) {
        let serial = self.forgotten + self.queue.len();
        self.by_victim_and_end.insert((attack.victim, attack.flooded.until, serial));
        if let Some(carpet) = carpet_of(&attack) {
            self.carpets.insert(carpet, serial);
        }
        self.queue.push_back(attack);
    }

    pub(super) fn forget_oldest(&mut self, count: usize) {
        for attack in std::iter::from_fn(|| self.queue.pop_front()).take(count) {
            self.by_victim_and_end.remove(&(attack.victim, attack.flooded.until, self.forgotten));
            if let Some(carpet) = carpet_of(&attack) {
                self.carpets.remove(carpet, self.forgotten);
            }
            self.forgotten += 1;
        }
    }

    pub(super) fn without_indexes(&self) -> Self {
        Self { queue: self.queue.clone(), ..Self::default() }
    }

    pub(super) fn set_back(&mut self, now: UnixMs, by: Duration) {
        let mut queue = std::mem::take(&mut self.queue);
        for attack in queue.iter_mut() {
            attack.flooded = attack.flooded.set_back(now, by);
        }
        *self = queue.into();
    }
}

fn carpet_of(attack: &EndedAttack) -> Option<IpNet> {
    attack.victim.filter(|net| net.prefix_len() < net.max_prefix_len())
}

impl From<Vector<EndedAttack>> for EndedAttacks {
    fn from(queue: Vector<EndedAttack>) -> Self {
        let mut ended = Self::default();
        for attack in queue {
            ended.push(attack);
        }
        ended
    }
}

impl Serialize for EndedAttacks {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.queue.serialize(serializer)
    }
}

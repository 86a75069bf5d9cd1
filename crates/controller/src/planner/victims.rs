//! The state of every victim, with the indexes that let an input touch only the victims that it names.

use std::collections::{BTreeMap, BTreeSet};

use floodwatch_model::attack::AttackId;
use floodwatch_model::names::RegionName;
use floodwatch_model::time::Mono;
use foldhash::{HashMap, HashSet};
use ipnet::IpNet;

use crate::rules::PrefixMap;
use crate::state::{Phase, Victim, VictimState};

#[derive(Debug, Default)]
pub struct Victims {
    states: HashMap<Victim, Box<VictimState>>,
    by_net: PrefixMap<Vec<Victim>>,
    /// Those with an open attack.
    attacked: BTreeMap<RegionName, BTreeSet<IpNet>>,
    unconfirmed: BTreeSet<Victim>,
    /// The attacks whose first verdict has not been read.
    undated: BTreeMap<RegionName, BTreeSet<AttackId>>,
    waits: HashMap<Victim, Wait>,
    waits_by_end: BTreeSet<(Mono, Victim)>,
    /// Those that wait, and whose attack is undated.
    dating: HashSet<Victim>,
}

/// An open attack is not acted on yet. Meanwhile it only keeps what is granted.
#[derive(Clone, Copy, Debug)]
pub struct Wait {
    pub awaited: Awaited,
    /// From then on it is acted on all the same.
    pub until: Mono,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Awaited {
    /// The attack is old news, and may be over.
    End,
    /// The verdict that began it, whose epoch every controller puts in its keys.
    Verdict,
    /// The first list of open attacks after a start.
    Listing,
}

impl Victims {
    pub fn get(&self, victim: &Victim) -> Option<&VictimState> {
        self.states.get(victim).map(Box::as_ref)
    }

    /// In no order.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&Victim, &VictimState)> {
        self.states.iter().map(|(victim, state)| (victim, &**state))
    }

    pub fn select(&self, test: impl Fn(&Victim, &VictimState) -> bool) -> Vec<Victim> {
        let selected = self.iter().filter(|(victim, state)| test(victim, state));
        let mut selected = Vec::from_iter(selected.map(|(victim, _)| victim.clone()));
        selected.sort_unstable();
        selected
    }

    pub fn overlapping(&self, net: IpNet) -> impl Iterator<Item = &Victim> {
        self.by_net.overlapping(net).flatten()
    }

    pub fn attacked(&self) -> impl Iterator<Item = Victim> {
        self.attacked.iter().flat_map(|(region, nets)| {
            nets.iter().map(|&net| Victim { net, region: region.clone(), is_confirmed: true })
        })
    }

    pub fn attacked_count(&self) -> usize {
        self.attacked.values().map(BTreeSet::len).sum()
    }

    pub fn attacked_in(&self, region: &RegionName) -> impl ExactSizeIterator<Item = IpNet> {
        self.attacked.get(region).map(BTreeSet::iter).unwrap_or_default().copied()
    }

    pub fn unconfirmed(&self) -> &BTreeSet<Victim> {
        &self.unconfirmed
    }

    /// Each region's first attack whose verdict must be read.
    pub fn undated(&self) -> impl Iterator<Item = &AttackId> {
        self.undated.values().filter_map(BTreeSet::first)
    }

    pub fn is_open(&self, victim: &Victim) -> bool {
        self.get(victim).is_some_and(|state| state.phase == Phase::Open)
    }

    pub fn is_acting(&self, victim: &Victim) -> bool {
        self.is_open(victim) && !self.waits.contains_key(victim)
    }

    pub fn set(&mut self, victim: &Victim, state: Option<VictimState>) {
        let is_open = state.as_ref().is_some_and(|state| state.phase == Phase::Open);
        if is_open != self.is_open(victim) {
            let attacked = self.attacked.entry(victim.region.clone()).or_default();
            match (victim.is_confirmed, is_open) {
                (true, true) => attacked.insert(victim.net),
                (true, false) => attacked.remove(&victim.net),
                (false, true) => self.unconfirmed.insert(victim.clone()),
                (false, false) => self.unconfirmed.remove(victim),
            };
        }
        if !is_open {
            self.set_wait(victim, None);
        }
        let old = self.states.get_mut(victim);
        let undated = self.undated.entry(victim.region.clone()).or_default();
        if let Some(id) = old.as_ref().and_then(|old| old.latest.id.as_ref()) {
            undated.remove(id);
        }
        let Some(state) = state else {
            self.states.remove(victim);
            return self.by_net.retain_at(victim.net, |other| other != victim);
        };
        undated.extend(state.latest.id.clone().filter(|_| state.latest.is_undated));
        if let Some(old) = old {
            **old = state;
        } else {
            self.by_net.push(victim.net, victim.clone());
            self.states.insert(victim.clone(), state.into());
        }
        self.note_dating(victim);
    }

    fn note_dating(&mut self, victim: &Victim) {
        if self.waits.contains_key(victim) && self.get(victim).is_some_and(|state| state.latest.is_undated) {
            self.dating.insert(victim.clone());
        } else {
            self.dating.remove(victim);
        }
    }

    pub fn awaited(&self, victim: &Victim) -> Option<Awaited> {
        self.waits.get(victim).map(|wait| wait.awaited)
    }

    pub fn set_wait(&mut self, victim: &Victim, wait: Option<Wait>) {
        if let Some(old) = self.waits.remove(victim) {
            self.waits_by_end.remove(&(old.until, victim.clone()));
        }
        if let Some(wait) = wait {
            self.waits.insert(victim.clone(), wait);
            self.waits_by_end.insert((wait.until, victim.clone()));
        }
        self.note_dating(victim);
    }

    pub fn first_end_of_wait(&self) -> Option<Mono> {
        self.waits_by_end.first().map(|&(until, _)| until)
    }

    /// Those that have waited long enough.
    pub fn overdue(&self, now: Mono) -> Vec<Victim> {
        let overdue = self.waits_by_end.iter().take_while(|(until, _)| *until <= now);
        overdue.map(|(_, victim)| victim.clone()).collect()
    }

    /// Whether an attack is waiting whose first verdict has not been read.
    pub fn is_dating(&self) -> bool {
        !self.dating.is_empty()
    }
}

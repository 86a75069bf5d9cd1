//! Whose samples are read next, and how long each has fallen short. It is handed the time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use floodwatch_mining::{Maturity, Shortfall};
use floodwatch_model::time::Mono;
use foldhash::HashMap;
use ipnet::IpNet;

use crate::event::Cause;
use crate::state::{AttackState, Victim};

/// Each costs a server and the controller about a megabyte a second.
const MOST_FOLLOWED: usize = 32;
const READ_EVERY: Duration = Duration::from_millis(500);
/// Collectors report this often, and the first rule waits for them.
const FIRST_READS_EVERY: Duration = Duration::from_millis(50);
/// By then the rules rest on a full window of samples.
const SETTLED_AFTER: Duration = Duration::from_millis(1_500);
/// So long a flood may pass the rules, or its samples may fail to come, before the policy does something else.
const PATIENCE: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub struct Schedule {
    /// The open attacks that have an adaptive policy.
    candidates: HashMap<Victim, Candidate>,
    by_size: BTreeSet<(u64, Victim)>,
    /// Those whose samples have not been read since they began or gained a vector, by that time.
    unread: BTreeSet<(Mono, Victim)>,
    followed: BTreeMap<IpNet, Followed>,
    /// Since when the cluster has been answering.
    in_touch_since: Option<Mono>,
}

#[derive(Debug)]
struct Candidate {
    bps: u64,
    /// Its attack, and how many vectors that has.
    shape: (Cause, usize),
    changed_at: Mono,
}

#[derive(Debug)]
struct Followed {
    since: Mono,
    /// None while a read is under way.
    due: Option<Mono>,
    first_rules_at: Option<Mono>,
    short_since: Option<Mono>,
    surely_short_since: Option<Mono>,
}

impl Schedule {
    /// Takes the victim's attack, or that it has none to mine rules for.
    pub fn set(&mut self, victim: &Victim, attack: Option<&AttackState>, now: Mono) {
        let shape = attack.map(|own| (own.cause.clone(), own.vectors.len() + own.source_ports.len()));
        let mut changed_at = None;
        if let Some(old) = self.candidates.remove(victim) {
            self.by_size.remove(&(old.bps, victim.clone()));
            match Some(old.shape) == shape {
                true => changed_at = Some(old.changed_at),
                false => _ = self.unread.remove(&(old.changed_at, victim.clone())),
            }
        }
        if let Some((attack, shape)) = attack.zip(shape) {
            let bps = attack.peak.bps;
            self.by_size.insert((bps, victim.clone()));
            self.unread.extend(changed_at.is_none().then(|| (now, victim.clone())));
            self.candidates
                .insert(victim.clone(), Candidate { bps, shape, changed_at: changed_at.unwrap_or(now) });
        }
    }

    pub fn has(&self, victim: &Victim) -> bool {
        self.candidates.contains_key(victim)
    }

    /// The reads to begin now. Each one's end must be given to `on_read`.
    pub fn start_reads(&mut self, now: Mono) -> Vec<(IpNet, Maturity)> {
        let largest =
            Vec::from_iter(self.by_size.iter().rev().take(MOST_FOLLOWED).map(|(_, victim)| victim.net));
        self.followed.retain(|net, _| largest.contains(net));
        let start = |net| {
            let new = Followed {
                since: now,
                due: Some(now),
                first_rules_at: None,
                short_since: None,
                surely_short_since: None,
            };
            let followed = self.followed.entry(net).or_insert(new);
            followed.due.take_if(|due| *due <= now)?;
            let is_settled = followed.first_rules_at.is_some_and(|first| now.since(first) >= SETTLED_AFTER);
            Some((net, if is_settled { Maturity::Settled } else { Maturity::Provisional }))
        };
        largest.into_iter().filter_map(start).collect()
    }

    pub fn next_read(&self) -> Option<Mono> {
        self.followed.values().filter_map(|own| own.due).min()
    }

    /// No read that is under way will end.
    pub fn forget_reads(&mut self, now: Mono) {
        self.followed.values_mut().for_each(|own| own.due = Some(now));
    }

    /// `shortfall` is None if no samples have come. Returns as much of it as has lasted too long.
    pub fn on_read(
        &mut self,
        net: IpNet,
        has_rules: bool,
        shortfall: Option<Shortfall>,
        now: Mono,
    ) -> Option<Shortfall> {
        let followed = self.followed.get_mut(&net)?;
        followed.first_rules_at =
            followed.first_rules_at.or((has_rules && shortfall.is_some()).then_some(now));
        let is_done = followed.first_rules_at.is_some() && !shortfall.is_some_and(|own| own.is_reported);
        let is_urgent = !is_done && now.since(followed.since) < READ_EVERY;
        followed.due = Some(now + if is_urgent { FIRST_READS_EVERY } else { READ_EVERY });
        let has_lasted = |since: &mut Option<Mono>, is_short: bool| {
            *since = is_short.then(|| since.unwrap_or(now));
            since.is_some_and(|since| now.since(since) >= PATIENCE)
        };
        Some(Shortfall {
            is_reported: has_lasted(&mut followed.short_since, shortfall?.is_reported),
            is_sure: has_lasted(&mut followed.surely_short_since, shortfall?.is_sure),
        })
    }

    pub fn on_samples(&mut self, victim: &Victim) {
        if let Some(candidate) = self.candidates.get(victim) {
            self.unread.remove(&(candidate.changed_at, victim.clone()));
        }
    }

    /// The victims whose samples have failed to come, although the cluster `is_in_touch`.
    pub fn take_blind(&mut self, is_in_touch: bool, now: Mono) -> Vec<Victim> {
        self.in_touch_since = is_in_touch.then(|| self.in_touch_since.unwrap_or(now));
        let mut blind = Vec::new();
        while let Some(((changed_at, _), since)) = self.unread.first().zip(self.in_touch_since)
            && now.since(since.max(*changed_at)) >= PATIENCE
        {
            blind.extend(self.unread.pop_first().map(|(_, victim)| victim));
        }
        blind
    }
}

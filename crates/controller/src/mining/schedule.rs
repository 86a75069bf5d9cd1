//! Whose samples are read next, and how long each attack's rules have fallen short. It is handed the time.
//!
//! The largest attacks are followed all the time. Of the others, those that their fixed rules may not stop are visited in
//! turn. All reads share one budget of CPU time, so the cost does not grow with the number of attacks.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use floodwatch_mining::Maturity;
use floodwatch_model::attack::AttackId;
use floodwatch_model::time::Mono;
use foldhash::HashMap;

use super::{Memory, Outcome};
use crate::state::Victim;

const MOST_FOLLOWED: usize = 24;
const MOST_VISITED: usize = 8;
/// So many of those that are followed are read often, and go before all others.
const LARGEST: usize = 8;
const OFTEN: Duration = Duration::from_millis(400);
const SELDOM: Duration = Duration::from_secs(2);
/// After an attack has begun or gained a vector, it is read this often for so long, or until its rules are enough.
const HASTY: Duration = Duration::from_millis(25);
const HASTY_FOR: Duration = Duration::from_millis(500);
/// By then the rules rest on a full window of samples.
const SETTLED_AFTER: Duration = Duration::from_millis(1_500);
/// So long a flood may pass the rules, or its samples may fail to come, before the policy does something else.
const PATIENCE: Duration = Duration::from_secs(3);
const LONGEST_VISIT: Duration = Duration::from_secs(6);
/// Mining takes one part in so many of a core at most. A read counts as this much work at least, so a collector is asked
/// some 30 times a second at most, which its budget for evidence can answer.
const CORE_PARTS: u32 = 4;
const LEAST_WORK: Duration = Duration::from_millis(8);

/// An open attack that has an adaptive policy, or a fixed rule in doubt.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Candidate {
    pub attack: AttackId,
    pub bps: u64,
    /// How many vectors and ports it has, and whether samples have been read since it gained the last.
    pub vectors: usize,
    pub is_read: bool,
    /// Whether its fixed rules may not stop it.
    pub needs_mining: bool,
    /// Whether one of its rules may be dropping a service. Its visits then go before all others.
    pub is_suspect: bool,
}

#[derive(Debug)]
struct Entry {
    candidate: Candidate,
    changed_at: Mono,
    /// None since it has changed.
    visited_at: Option<Mono>,
}

/// Sorts in the order of the next visits.
type Turn = (Reverse<bool>, Option<Mono>, Reverse<u64>, Victim);

impl Entry {
    fn turn(&self, victim: &Victim) -> Turn {
        (Reverse(self.candidate.is_suspect), self.visited_at, Reverse(self.candidate.bps), victim.clone())
    }
}

#[derive(Debug)]
struct Followed {
    /// When it was taken up, or last changed.
    since: Mono,
    /// None while a read is under way.
    due: Option<Mono>,
    is_large: bool,
    is_visited: bool,
    is_enough: bool,
    /// When the last read ended, and whether the rules fell short then.
    last_read: Option<(Mono, bool)>,
    memory: Memory,
}

#[derive(Debug, Default)]
pub struct Schedule {
    entries: HashMap<Victim, Entry>,
    by_size: BTreeSet<(Reverse<u64>, Victim)>,
    /// Those that need mining.
    turns: BTreeSet<Turn>,
    /// Those that need mining and are not read, by the time since which they have waited.
    unread: BTreeSet<(Mono, Victim)>,
    followed: BTreeMap<Victim, Followed>,
    reading: BTreeSet<Victim>,
    /// For how long each victim's floods have passed its rules since those were last enough. A pause, or the end of a
    /// pulse's attack, is no sign that they work.
    shortfalls: HashMap<Victim, Duration>,
    /// When the work so far will have been paid for.
    paid_at: Mono,
}

pub struct Read {
    pub victim: Victim,
    pub maturity: Maturity,
    /// Whether it is read again and again, and so can be seen to stop.
    pub is_followed: bool,
    pub memory: Memory,
}

impl Followed {
    fn is_hasty(&self, at: Mono) -> bool {
        !self.is_enough && at.since(self.since) < HASTY_FOR
    }

    /// It is read only while the budget's debt, and the number of reads under way, are below these.
    fn limits(&self, due: Mono) -> (Duration, usize) {
        match (self.is_large, self.is_hasty(due)) {
            (true, true) => (Duration::from_millis(1_500), 12),
            (true, false) => (Duration::from_millis(1_000), 8),
            (false, _) => (Duration::from_millis(500), 4),
        }
    }
}

impl Schedule {
    pub fn set(&mut self, victim: &Victim, candidate: Option<Candidate>, now: Mono) {
        let old = self.remove(victim);
        let Some(candidate) = candidate else {
            self.followed.remove(victim);
            return;
        };
        let old = old.filter(|old| old.candidate.attack == candidate.attack);
        if old.is_none() {
            self.followed.remove(victim);
        }
        match old.filter(|old| old.candidate.vectors == candidate.vectors) {
            Some(old) => self.insert(victim, Entry { candidate, ..old }),
            None => {
                self.insert(victim, Entry { candidate, changed_at: now, visited_at: None });
                if let Some(own) = self.followed.get_mut(victim) {
                    (own.since, own.due, own.is_enough) = (now, own.due.and(Some(now)), false);
                }
            }
        }
    }

    fn remove(&mut self, victim: &Victim) -> Option<Entry> {
        let old = self.entries.remove(victim)?;
        let size = Reverse(old.candidate.bps);
        self.by_size.remove(&(size, victim.clone()));
        self.turns.remove(&old.turn(victim));
        self.unread.remove(&(old.changed_at, victim.clone()));
        Some(old)
    }

    fn insert(&mut self, victim: &Victim, entry: Entry) {
        let Candidate { bps, is_read, needs_mining, .. } = entry.candidate;
        self.by_size.insert((Reverse(bps), victim.clone()));
        self.turns.extend(needs_mining.then(|| entry.turn(victim)));
        self.unread.extend((needs_mining && !is_read).then(|| (entry.changed_at, victim.clone())));
        self.entries.insert(victim.clone(), entry);
    }

    fn edit(&mut self, victim: &Victim, change: impl FnOnce(&mut Entry)) {
        if let Some(mut entry) = self.remove(victim) {
            change(&mut entry);
            self.insert(victim, entry);
        }
    }

    /// Sends it to the end of the line for a visit.
    pub fn postpone(&mut self, victim: &Victim, now: Mono) {
        self.edit(victim, |entry| entry.visited_at = Some(now));
    }

    /// Chooses whom to follow and to visit. Returns those that are no longer read.
    pub fn review(&mut self, now: Mono) -> Vec<Victim> {
        let largest = Vec::from_iter(self.by_size.iter().take(MOST_FOLLOWED).map(|(_, victim)| victim));
        let is_left = |victim: &Victim, own: &mut Followed| {
            let length = if own.is_enough { SETTLED_AFTER } else { LONGEST_VISIT };
            let is_over = !own.is_visited || (own.due.is_some() && now.since(own.since) >= length);
            is_over && !largest.contains(&victim)
        };
        let left = Vec::from_iter(self.followed.extract_if(.., is_left).map(|(victim, _)| victim));
        let new = || Followed {
            since: now,
            due: Some(now),
            is_large: false,
            is_visited: true,
            is_enough: false,
            last_read: None,
            memory: Memory::default(),
        };
        for (rank, victim) in largest.into_iter().enumerate() {
            let own = self.followed.entry(victim.clone()).or_insert_with(new);
            (own.is_large, own.is_visited) = (rank < LARGEST, false);
        }
        left.iter().for_each(|victim| self.postpone(victim, now));
        let room = MOST_VISITED - self.followed.values().filter(|own| own.is_visited).count();
        let waiting =
            self.turns.iter().map(|(.., victim)| victim).filter(|it| !self.followed.contains_key(it));
        for victim in Vec::from_iter(waiting.take(room).cloned()) {
            self.followed.insert(victim, new());
        }
        left
    }

    /// When each may be read, as far as the budget goes. The most pressing comes first.
    fn readable(&self) -> impl Iterator<Item = (Mono, (Reverse<usize>, Mono), &Victim)> {
        self.followed.iter().filter_map(|(victim, own)| {
            let due = own.due.filter(|_| !self.reading.contains(victim))?;
            let (debt, reads) = own.limits(due);
            let at = due.max(Mono(self.paid_at.0.saturating_sub(debt)));
            (self.reading.len() < reads).then_some((at, (Reverse(reads), due), victim))
        })
    }

    pub fn next_read(&self) -> Option<Mono> {
        self.readable().map(|(at, ..)| at).min()
    }

    /// Its end must be given to [`Self::on_read`].
    pub fn start_read(&mut self, now: Mono) -> Option<Read> {
        let (.., victim) = self.readable().filter(|&(at, ..)| at <= now).min_by_key(|&(_, rank, _)| rank)?;
        let victim = victim.clone();
        self.paid_at = self.paid_at.max(now) + CORE_PARTS * LEAST_WORK;
        self.reading.insert(victim.clone());
        let own = self.followed.get_mut(&victim)?;
        own.due = None;
        let maturity =
            if now.since(own.since) < SETTLED_AFTER { Maturity::Provisional } else { Maturity::Settled };
        Some(Read { victim, maturity, is_followed: !own.is_visited, memory: own.memory.clone() })
    }

    /// Returns whether the rules have fallen short for too long. None if the attack was left meanwhile.
    pub fn on_read(&mut self, Outcome { job, finding, cpu_time }: &Outcome, now: Mono) -> Option<bool> {
        self.reading.remove(&job.victim);
        self.paid_at = self.paid_at + CORE_PARTS * cpu_time.saturating_sub(LEAST_WORK);
        let own = self.followed.get_mut(&job.victim).filter(|own| own.due.is_none())?;
        own.is_enough = job.began >= own.since && finding.as_ref().is_some_and(|it| it.is_enough);
        own.memory = job.memory.clone();
        let pause = match own.is_large || own.is_visited {
            _ if own.is_hasty(now) && own.is_large => HASTY,
            true => OFTEN,
            false if now.since(own.since) < SETTLED_AFTER => OFTEN,
            false => SELDOM,
        };
        own.due = Some(now + pause);
        let falls_short = finding.as_ref().is_some_and(|it| it.falls_short);
        // Between two of a flow cache's exports, the flood is taken to go on as it was.
        let is_between_exports = job.is_slow && !finding.as_ref().is_some_and(|it| it.shows_a_flood);
        let (last_at, was_short) = own.last_read.unwrap_or((now, false));
        let is_short = falls_short || (was_short && is_between_exports);
        own.last_read = Some((now, is_short));
        if own.is_enough {
            self.shortfalls.remove(&job.victim);
        } else if was_short || is_short {
            let short_for = self.shortfalls.entry(job.victim.clone()).or_default();
            // A change came about halfway between the two reads.
            *short_for += now.since(last_at) / if was_short == is_short { 1 } else { 2 };
        }
        let has_lasted = falls_short && self.shortfalls.get(&job.victim).is_some_and(|&own| own >= PATIENCE);
        if has_lasted {
            self.shortfalls.remove(&job.victim);
        }
        Some(has_lasted)
    }

    /// The victim's hold is over.
    pub fn forget(&mut self, victim: &Victim) {
        self.shortfalls.remove(victim);
    }

    /// Those that have waited too long for their samples. Each waits anew, unless it is then set as read.
    pub fn take_overdue(&mut self, now: Mono, most: usize) -> Vec<Victim> {
        let overdue = self.unread.iter().take_while(|(since, _)| now.since(*since) >= PATIENCE).take(most);
        let overdue = Vec::from_iter(overdue.map(|(_, victim)| victim.clone()));
        overdue.iter().for_each(|victim| self.edit(victim, |entry| entry.changed_at = now));
        overdue
    }
}

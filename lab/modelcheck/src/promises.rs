//! The log's promises, judged only from what its callers are told, and the harm that it promises to bear.

use floodwatch_ledger::{Link, Members, ReadId, Slot};

use crate::server::{Effects, Server, Shape, TOKEN, index, name};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Breach {
    /// Two different slots were shown under one number.
    Changed,
    /// A slot was shown before the one ahead of it.
    Gap,
    /// A slot changed more than one voter.
    Leap,
    /// A read ended behind a slot that was shown before it began.
    StaleRead,
    /// After healing, a server's history is not what was shown.
    Lost,
    /// A majority that was in touch did not commit and read in time.
    Stuck,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Promises {
    /// From the founding slot on.
    pub shown: Vec<Slot>,
    /// Each open read: its server, and how many slots had been shown when it began.
    reads: Vec<(usize, ReadId, u64)>,
    pub breach: Option<Breach>,
}

impl Promises {
    pub fn new(shape: Shape) -> Self {
        Self {
            shown: shape.founded_disk(TOKEN).slots.into_values().collect(),
            reads: Vec::new(),
            breach: None,
        }
    }

    /// How many slots were shown after the founding one.
    pub fn seq(&self) -> u64 {
        self.shown.len() as u64 - 1
    }

    pub fn members(&self) -> &Members {
        self.shown.iter().rev().find_map(Slot::members).expect("the founding slot names them")
    }

    pub fn reads_open(&self) -> bool {
        !self.reads.is_empty()
    }

    pub fn is_reading(&self, server: usize) -> bool {
        self.reads.iter().any(|(reader, ..)| *reader == server)
    }

    pub fn drop_reads(&mut self, server: usize) {
        self.reads.retain(|(reader, ..)| *reader != server);
    }

    /// Whether `victim` may lose its disk or memory. The log promises nothing once more than half of any set
    /// of voters is harmed at once, be that set past, present or proposed.
    pub fn may_harm(&self, victim: usize, servers: &[&Server]) -> bool {
        self.may_join(victim, servers, |k| servers[k].harmed)
    }

    /// The same, by any other measure of harm.
    pub fn may_join(&self, victim: usize, servers: &[&Server], is_hurt: impl Fn(usize) -> bool) -> bool {
        let mut memberships =
            self.memberships(servers).filter(|members| members.voters.contains(&name(victim)));
        memberships.all(|members| bears(members, |k| k == victim || is_hurt(k)))
    }

    /// Harm that was within bounds can pass them when the voters change after it.
    pub fn is_overwhelmed(&self, servers: &[&Server]) -> bool {
        let pending = servers.iter().flat_map(|server| server.pending_members());
        !pending.chain([self.members()]).all(|members| bears(members, |k| servers[k].harmed))
    }

    fn memberships<'a>(&'a self, servers: &'a [&Server]) -> impl Iterator<Item = &'a Members> {
        self.shown
            .iter()
            .filter_map(Slot::members)
            .chain(servers.iter().flat_map(|server| server.pending_members()))
    }

    pub fn observe(&mut self, server: usize, effects: &Effects) {
        if effects.restarted {
            self.drop_reads(server);
        }
        self.reads.extend(effects.began_read.map(|id| (server, id, self.shown.len() as u64)));
        effects.shown.iter().for_each(|slot| self.on_shown(slot));
        for (link, members) in &effects.restored {
            // A founding shows nothing, so one that was not synced may be made again, under another identity.
            if link.number == 1 && self.shown.len() == 1 {
                self.shown = vec![Slot::after(Link::default(), Some(members), &[])];
            }
            if self.shown.get(link.number as usize - 1).map(Slot::link) != Some(*link) {
                self.breach = Some(Breach::Changed);
            }
        }
        if let Some((done, head)) = effects.read_done {
            for (.., floor) in self.reads.extract_if(.., |(reader, id, _)| *reader == server && *id <= done) {
                if head < floor {
                    self.breach = Some(Breach::StaleRead);
                }
            }
        }
    }

    fn on_shown(&mut self, slot: &Slot) {
        match self.shown.get(slot.number() as usize - 1) {
            Some(earlier) if earlier == slot => {}
            Some(_) => self.breach = Some(Breach::Changed),
            None if self.shown.last().map(Slot::link) == Some(slot.prev()) => {
                let changed =
                    |next: &Members| next.voters.symmetric_difference(&self.members().voters).count();
                if slot.members().map_or(0, changed) > 1 {
                    self.breach = Some(Breach::Leap);
                }
                self.shown.push(slot.clone());
            }
            None => self.breach = self.breach.or(Some(Breach::Gap)),
        }
    }
}

fn bears(members: &Members, is_hurt: impl Fn(usize) -> bool) -> bool {
    members.voters.iter().map(index).filter(|&k| is_hurt(k)).count() <= members.voters.len() / 2
}

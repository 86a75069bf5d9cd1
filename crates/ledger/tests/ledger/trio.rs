//! Three members with disks in memory that sync at once.

use std::collections::VecDeque;

use floodwatch_ledger::{Action, Ledger, MemoryStore, Message, Roles};
use floodwatch_model::names::ServerName;
use floodwatch_model::verdict::Verdict;

use crate::made_up::topology;

/// Sender, receiver and message.
pub type Letter = (usize, usize, Message);

pub struct Trio {
    pub names: Vec<ServerName>,
    pub ledgers: Vec<Ledger>,
    pub disks: [MemoryStore; 3],
    pub delivered: Vec<Letter>,
}

impl Trio {
    pub fn new() -> Self {
        let names = topology("test", "a b c").members().cloned().collect();
        let mut trio = Self { names, ledgers: Vec::new(), disks: Default::default(), delivered: Vec::new() };
        trio.ledgers = (0..3).map(|k| trio.start(k, 1)).collect();
        trio.settle();
        trio
    }

    pub fn start(&self, k: usize, nonce: u64) -> Ledger {
        Ledger::new(Roles::of(&topology("test", "a b c"), &self.names[k]), self.disks[k].stored(), nonce)
    }

    pub fn poll(&mut self, k: usize, wire: &mut VecDeque<Letter>) {
        let index = |to| self.names.iter().position(|name| *name == to).unwrap();
        while let Some(action) = self.ledgers[k].poll() {
            match action {
                Action::Send { to, message } => wire.push_back((k, index(to), message)),
                Action::SendHistory { to, region, after, limit } => {
                    let mut page = self.disks[k].page(&region, after, limit);
                    // As a real store does, it cuts short a page of large verdicts.
                    page.truncate(if page.iter().any(|v| v.evidence.targets.len() > 100) {
                        80
                    } else {
                        limit
                    });
                    wire.push_back((k, index(to), Message::history(page)));
                }
                Action::Write(batch) => {
                    self.disks[k].write(&batch);
                    self.ledgers[k].on_synced();
                }
                Action::Chosen(_) | Action::ReadDone(_) => {}
            }
        }
    }

    pub fn settle(&mut self) {
        let mut wire = VecDeque::new();
        (0..3).for_each(|k| self.poll(k, &mut wire));
        while let Some((from, to, message)) = wire.pop_front() {
            self.delivered.push((from, to, message.clone()));
            self.ledgers[to].on_message(&self.names[from], message);
            self.poll(to, &mut wire);
        }
    }

    pub fn commit(&mut self, verdict: Verdict) {
        self.ledgers[0].propose(verdict);
        self.settle();
    }
}

//! The ledger's promises, judged only from what its callers are told.

use floodwatch_ledger::ReadId;
use floodwatch_model::verdict::Verdict;

use crate::server::Effects;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Breach {
    /// Two different verdicts were shown under one number.
    Changed,
    /// A verdict was shown before the one ahead of it.
    Gap,
    /// A read ended behind a verdict that was shown before it began.
    StaleRead,
    /// After healing, a server's history is not what was shown.
    Lost,
    /// A majority that was in touch did not commit and read in time.
    Stuck,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Promises {
    pub shown: Vec<Verdict>,
    /// Each open read: its server, and how many verdicts had been shown when it began.
    reads: Vec<(usize, ReadId, u64)>,
    pub breach: Option<Breach>,
}

impl Promises {
    pub fn reads_open(&self) -> bool {
        !self.reads.is_empty()
    }

    pub fn is_reading(&self, server: usize) -> bool {
        self.reads.iter().any(|(reader, ..)| *reader == server)
    }

    pub fn observe(&mut self, server: usize, effects: &Effects) {
        if effects.restarted {
            self.reads.retain(|(reader, ..)| *reader != server);
        }
        self.reads.extend(effects.began_read.map(|id| (server, id, self.shown.len() as u64)));
        for verdict in &effects.shown {
            match self.shown.get(verdict.seq as usize - 1) {
                Some(earlier) if earlier == verdict => {}
                Some(_) => self.breach = Some(Breach::Changed),
                None if verdict.seq as usize == self.shown.len() + 1 => self.shown.push(verdict.clone()),
                None => self.breach = Some(Breach::Gap),
            }
        }
        if let Some((done, seq)) = effects.read_done {
            for (.., floor) in self.reads.extract_if(.., |(reader, id, _)| *reader == server && *id <= done) {
                if seq < floor {
                    self.breach = Some(Breach::StaleRead);
                }
            }
        }
    }
}

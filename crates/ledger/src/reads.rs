//! Linearizable reads.
//!
//! A verdict shown before a read began has a vote, or is a head, at some member of every majority. So
//! once this server's heads have passed the reach of a majority that answered after the read began,
//! they are behind nothing that anyone was shown. A slot left half-voted needs no help from the
//! reader: its voter repeats itself each tick, and the members finish it.

use std::collections::BTreeMap;
use std::mem;

use floodwatch_model::names::{RegionName, ServerName};
use serde::{Deserialize, Serialize};

use crate::message::Reach;

/// Answers kept for each member while our heads are behind them. The oldest stay, so that a steady
/// flow of new slots cannot starve a read.
const MAX_UNMET: usize = 8;

/// Names a round of reading. Later rounds are greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReadId(u64);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Answers {
    met: ReadId,
    unmet: Vec<(ReadId, Vec<Reach>)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Reads {
    latest: ReadId,
    /// No member has been asked about `latest` yet, so new readers may still share it.
    open: bool,
    due: bool,
    done: ReadId,
    answers: BTreeMap<ServerName, Answers>,
}

impl Reads {
    pub fn begin(&mut self) -> ReadId {
        if !mem::replace(&mut self.open, true) {
            self.latest.0 += 1;
        }
        self.due = true;
        self.latest
    }

    /// Repeats the question, which makes up for lost messages and tells us what we have missed.
    pub fn ask_again(&mut self) {
        self.due = true;
    }

    pub fn take_question(&mut self) -> Option<ReadId> {
        self.open = false;
        mem::take(&mut self.due).then_some(self.latest)
    }

    pub fn on_answer(&mut self, member: &ServerName, id: ReadId, regions: Vec<Reach>) {
        let answers = self.answers.entry(member.clone()).or_default();
        if id > answers.unmet.last().map_or(answers.met, |(last, _)| *last) {
            answers.unmet.truncate(MAX_UNMET - 1);
            answers.unmet.push((id, regions));
        }
    }

    /// A restarted member may have lost the vote that we are waiting on.
    pub fn forget(&mut self, member: &ServerName) {
        self.answers.remove(member);
    }

    /// The latest round that our heads newly satisfy.
    pub fn take_done(&mut self, majority: usize, seq_of: impl Fn(&RegionName) -> u64) -> Option<ReadId> {
        for answers in self.answers.values_mut() {
            let is_met = |regions: &[Reach]| regions.iter().all(|r| r.reach <= seq_of(&r.region));
            if let Some(last) = answers.unmet.iter().rposition(|(_, regions)| is_met(regions)) {
                answers.met = answers.unmet[last].0;
                answers.unmet.drain(..=last);
            }
        }
        let met = || self.answers.values().map(|answers| answers.met).filter(|id| *id > self.done);
        self.done = met().filter(|id| met().filter(|other| other >= id).count() >= majority).max()?;
        Some(self.done)
    }

    pub fn any_done(&self) -> bool {
        self.done > ReadId::default()
    }
}

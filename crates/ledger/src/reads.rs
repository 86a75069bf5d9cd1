//! Linearizable reads.
//!
//! If the slot after our head was shown before a read began, some voter of every majority has voted in
//! it, or gone past it. So once our head has passed the reach of a majority that answered after the read
//! began, it is behind nothing that anyone was shown. A slot left half-voted needs no help from the reader:
//! its voter repeats itself, and the others finish it.
//!
//! By the same overlap, one of them reaches our own head. If none does, we hold a history that they
//! have given up, and no read ends.
//!
//! A machine that is restored with its memory numbers its rounds as it did before, and answers to those may still be
//! on their way. So each round has a challenge, made from the nanoseconds at which it and all before it were asked.

use std::collections::BTreeMap;
use std::mem;

use floodwatch_model::names::ServerName;
use floodwatch_model::time::Mono;
use serde::{Deserialize, Serialize};

use crate::members::Members;

/// Answers kept for each voter while our head is behind them. The oldest stay, so that a steady flow of
/// new slots cannot starve a read.
const MAX_UNMET: usize = 8;
/// Beyond this many open rounds, every second one is forgotten. An answer to a later round stands for it.
const MAX_CHALLENGES: usize = 1024;
/// Odd, so that multiplying by it loses nothing.
const STIR: u64 = 0x9e37_79b9_7f4a_7c15;

/// Names a round of reading. Later rounds are greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReadId(u64);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Answers {
    met: ReadId,
    /// With each one's reach.
    unmet: Vec<(ReadId, u64)>,
}

impl Answers {
    fn latest(&self) -> ReadId {
        self.unmet.last().map_or(self.met, |(id, _)| *id)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Reads {
    latest: ReadId,
    /// Nobody has been asked about `latest` yet, so new readers may still share it.
    open: bool,
    due: bool,
    done: ReadId,
    confirmed: ReadId,
    answers: BTreeMap<ServerName, Answers>,
    last_challenge: u64,
    /// Of the rounds that have been asked, and are not done.
    challenges: BTreeMap<ReadId, u64>,
}

impl Reads {
    pub fn begin(&mut self) -> ReadId {
        if !mem::replace(&mut self.open, true) {
            self.latest.0 += 1;
        }
        self.due = true;
        self.latest
    }

    pub fn is_pending(&self) -> bool {
        self.done < self.latest
    }

    pub fn ask_again(&mut self) {
        self.due = self.is_pending();
    }

    /// The round to ask about, its challenge, and the voters whose answers are still of use.
    pub fn take_question(&mut self, members: &Members, now: Mono) -> Option<(ReadId, u64, Vec<ServerName>)> {
        if mem::take(&mut self.open) {
            if self.challenges.len() == MAX_CHALLENGES {
                self.challenges = mem::take(&mut self.challenges).into_iter().skip(1).step_by(2).collect();
            }
            self.last_challenge =
                self.last_challenge.wrapping_mul(STIR).wrapping_add(now.0.as_nanos() as u64);
            self.challenges.insert(self.latest, self.last_challenge);
        }
        mem::take(&mut self.due).then(|| {
            let answered = |voter| self.answers.get(voter).map(Answers::latest).min(Some(self.confirmed));
            (
                self.latest,
                self.last_challenge,
                members.voters.iter().filter(|v| answered(*v) < Some(self.latest)).cloned().collect(),
            )
        })
    }

    pub fn challenge(&self, id: ReadId) -> Option<u64> {
        self.challenges.get(&id).copied()
    }

    pub fn on_answer(&mut self, voter: &ServerName, id: ReadId, reach: u64, confirms: bool) {
        if confirms {
            self.confirmed = self.confirmed.max(id);
        }
        let answers = self.answers.entry(voter.clone()).or_default();
        if id > answers.latest() {
            answers.unmet.truncate(MAX_UNMET - 1);
            answers.unmet.push((id, reach));
        }
    }

    /// A restarted member may have lost the vote that we are waiting on.
    pub fn forget(&mut self, member: &ServerName) {
        self.answers.remove(member);
    }

    /// The latest round that `head` newly satisfies. `members` are those of the slot after it.
    pub fn take_done(&mut self, members: &Members, head: u64) -> Option<ReadId> {
        for answers in self.answers.values_mut() {
            if let Some(last) = answers.unmet.iter().rposition(|(_, reach)| *reach <= head) {
                answers.met = answers.unmet[last].0;
                answers.unmet.drain(..=last);
            }
        }
        let met = || members.voters.iter().filter_map(|voter| Some(self.answers.get(voter)?.met));
        let by_majority = met().filter(|id| met().filter(|other| other >= id).count() >= members.majority());
        self.done = Some(by_majority.max()?.min(self.confirmed)).filter(|id| *id > self.done)?;
        self.challenges.retain(|id, _| *id > self.done);
        Some(self.done)
    }

    pub fn any_done(&self) -> bool {
        self.done > ReadId::default()
    }
}

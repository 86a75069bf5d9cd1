//! A roll call, which gets the other members' state as it was at one moment.
//!
//! Starting members may have lost their disks, and their answers count only because a majority of disks
//! is intact at any moment. Answers from different moments prove nothing: one member can answer with an
//! empty disk and recover, and then another lose its disk and answer. So we ask in passes, and each
//! answer names the process that gave it. If two passes in a row find the same processes, all of them
//! were there between the two, and none has forgotten since what it held then.

use std::collections::BTreeMap;
use std::mem;

use floodwatch_model::names::ServerName;

use crate::message::Welcome;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Roll {
    pass: u64,
    is_asked: bool,
    /// In this pass: each member's start, and its state.
    answers: BTreeMap<ServerName, (u64, Welcome)>,
    /// The starts that the last pass found.
    starts: Vec<u64>,
    /// The last pass's states, if the one before it found the same starts.
    agreed: Option<Vec<Welcome>>,
}

impl Roll {
    /// A process may call the roll once for each incarnation, and must not take one's answers for another's.
    pub fn of_incarnation(life: u64) -> Self {
        Self { pass: life << 32, ..Self::default() }
    }

    /// `awaited` is everyone who must answer.
    pub fn on_answer(
        &mut self,
        member: &ServerName,
        pass: u64,
        answer: (u64, Welcome),
        awaited: &[ServerName],
    ) {
        if pass != self.pass || !awaited.contains(member) {
            return;
        }
        self.answers.insert(member.clone(), answer);
        if self.answers.len() == awaited.len() {
            let (starts, welcomes): (Vec<_>, _) = mem::take(&mut self.answers).into_values().unzip();
            self.agreed = (starts == self.starts).then_some(welcomes);
            // Passes go on at the pace of ticks, since an agreed one may name a head that is lost since.
            (self.starts, self.pass, self.is_asked) = (starts, pass + 1, self.agreed.is_some());
        }
    }

    pub fn forget(&mut self, member: &ServerName) {
        self.answers.remove(member);
        self.agreed = None;
    }

    pub fn on_tick(&mut self) {
        self.is_asked = false;
    }

    /// The pass to ask about, once a tick and when it is new.
    pub fn take_question(&mut self) -> Option<u64> {
        (!mem::replace(&mut self.is_asked, true)).then_some(self.pass)
    }

    pub fn has_answer(&self, member: &ServerName) -> bool {
        self.answers.contains_key(member)
    }

    pub fn agreed(&self) -> Option<&[Welcome]> {
        self.agreed.as_deref()
    }
}

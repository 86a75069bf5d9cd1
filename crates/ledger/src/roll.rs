//! A roll call, which gets the starting members' state as it was at one moment.
//!
//! Starting members may have lost their disks, and their answers count only because a majority of disks
//! is intact at any moment. Answers from different moments prove nothing: one member can answer with an
//! empty disk and recover, and then another lose its disk and answer. So we ask in passes, and each
//! answer names the process that gave it. If two passes in a row find the same processes, all of them
//! were there between the two, and none has forgotten since what it held then. A running member holds
//! all that it should whenever it answers, so it is not called.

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
    starts: BTreeMap<ServerName, u64>,
    /// The last pass's states, of those whose start the pass before it found too.
    agreed: BTreeMap<ServerName, Welcome>,
}

impl Roll {
    /// A process may call the roll once for each incarnation, and must not take one's answers for another's.
    pub fn of_incarnation(life: u64) -> Self {
        Self { pass: life << 32, ..Self::default() }
    }

    pub fn on_answer(
        &mut self,
        member: &ServerName,
        pass: u64,
        answer: (u64, Welcome),
        called: &[ServerName],
    ) {
        if pass != self.pass {
            return;
        }
        self.answers.insert(member.clone(), answer);
        if called.iter().all(|member| self.answers.contains_key(member)) {
            let before = mem::take(&mut self.starts);
            self.agreed.clear();
            for (member, (start, welcome)) in mem::take(&mut self.answers) {
                if before.get(&member) == Some(&start) {
                    self.agreed.insert(member.clone(), welcome);
                }
                self.starts.insert(member, start);
            }
            // Passes go on at the pace of ticks, since an agreed one may name a head that is lost since.
            (self.pass, self.is_asked) = (pass + 1, !self.agreed.is_empty());
        }
    }

    pub fn forget(&mut self, member: &ServerName) {
        self.answers.remove(member);
        self.agreed.remove(member);
    }

    pub fn on_tick(&mut self) {
        self.is_asked = false;
    }

    /// The pass to ask about, once a tick and when it is new.
    pub fn take_question(&mut self) -> Option<u64> {
        (!mem::replace(&mut self.is_asked, true)).then_some(self.pass)
    }

    pub fn agreed(&self) -> &BTreeMap<ServerName, Welcome> {
        &self.agreed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_process_that_answers_two_whole_passes_in_a_row_is_agreed() {
        let called = ["a", "b"].map(|name| name.parse::<ServerName>().unwrap());
        let mut roll = Roll::default();
        let mut agreed_after = |member: usize, pass, start| {
            let welcome = Welcome::default();
            roll.on_answer(&called[member], pass, (start, welcome), &called);
            roll.agreed().keys().map(ServerName::as_str).collect::<String>()
        };
        // The second pass begins only when the first is whole.
        assert_eq!([agreed_after(0, 0, 1), agreed_after(0, 1, 1), agreed_after(1, 0, 2)], ["", "", ""]);
        // b has restarted, and a late answer of its former process changes nothing.
        assert_eq!([agreed_after(1, 1, 3), agreed_after(1, 0, 2), agreed_after(0, 1, 1)], ["", "", "a"]);
        assert_eq!([agreed_after(0, 2, 1), agreed_after(1, 2, 3)], ["a", "ab"]);
    }
}

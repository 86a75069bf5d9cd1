//! A speaker that obeys at once, unless it is paused.

use std::mem;

use floodwatch_routes::{Change, Family, Notice, Session, SessionState, Tables, Update};

#[derive(Default)]
pub struct FakeSpeaker {
    pub tables: Tables,
    pub is_paused: bool,
    pub is_stopped: bool,
    /// Whether it takes updates, but its peers read none.
    pub is_backlogged: bool,
    /// The families that its peers have not offered.
    pub lacks: Vec<Family>,
    /// The most routes that any peer has had at one time, and how many have been withdrawn.
    pub most_routes: usize,
    pub withdrawals: usize,
    pub differences: Vec<Vec<Change>>,
    is_connected: bool,
    last_number: Option<u64>,
    sent_number: Option<u64>,
    unread: Vec<Update>,
    notices: Vec<Result<Notice, String>>,
}

impl FakeSpeaker {
    pub fn receive(&mut self, update: Update) {
        self.unread.extend(self.is_connected.then_some(update));
    }

    pub fn lose_controller(&mut self) {
        (self.is_connected, self.last_number) = (false, None);
        self.unread.clear();
        self.notices.clear();
    }

    pub fn hang_up(&mut self) {
        self.lose_controller();
        self.notices.push(Err("it has hung up".into()));
    }

    pub fn crash(&mut self) {
        self.tables.clear();
        self.sent_number = None;
        self.hang_up();
    }

    pub fn notices(&mut self, is_linked: bool) -> Vec<Result<Notice, String>> {
        if !is_linked {
            self.lose_controller();
        } else if !self.is_paused && !self.is_stopped {
            if !mem::replace(&mut self.is_connected, true) {
                self.notices.push(Ok(Notice::Hello { tables: self.tables.clone() }));
            }
            for update in mem::take(&mut self.unread) {
                self.obey(update);
            }
        }
        mem::take(&mut self.notices)
    }

    fn obey(&mut self, update: Update) {
        let number = update.number();
        assert!(update.follows(self.last_number.replace(number)));
        if let Update::Difference { changes, .. } = &update {
            self.differences.push(changes.clone());
        }
        let steps = match update {
            Update::Difference { changes, .. } => changes
                .into_iter()
                .map(|change| Update::Difference { number, changes: vec![change] })
                .collect(),
            snapshot => vec![snapshot],
        };
        for step in steps {
            let count = |tables: &Tables| tables.values().map(|table| table.len()).sum::<usize>();
            let before = count(&self.tables);
            step.apply_to(&mut self.tables);
            self.withdrawals += before.saturating_sub(count(&self.tables));
            self.most_routes =
                self.tables.values().map(|table| table.len()).fold(self.most_routes, usize::max);
        }
        if !self.is_backlogged {
            self.sent_number = Some(number);
        }
        let families = Family::ALL.into_iter().filter(|family| !self.lacks.contains(family)).collect();
        let state = SessionState::Established { families, sent_number: self.sent_number };
        let sessions = self.tables.keys().map(|&peer| Session { peer, state: state.clone() }).collect();
        self.notices.extend([Notice::Acknowledged { number }, Notice::Sessions(sessions)].map(Ok));
    }
}

//! What is known of a victim's calm traffic, and when to ask for it again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::header::{AttackHeaders, GroupHeaders};
use floodwatch_model::time::Mono;

/// While some group is unheard, the pause between two questions doubles within these bounds. Once all are heard it is the
/// longest: the calm does not change, but collectors forget one that nobody asks for.
const PAUSES: [Duration; 2] = [Duration::from_millis(400), Duration::from_secs(10)];

/// How much of the calm a read asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    None,
    /// The attack's own region, so that no distant collector holds up the first rules.
    Nearby,
    Everywhere,
}

#[derive(Clone, Debug, Default)]
pub struct KnownCalm {
    groups: Arc<BTreeMap<String, GroupHeaders>>,
    /// Those that the last answer lacked, until one has lacked none.
    unheard: Option<BTreeSet<String>>,
    has_asked: bool,
    /// When the first and the last question were asked that got an answer.
    answered: Option<(Mono, Mono)>,
}

impl KnownCalm {
    pub fn is_heard(&self) -> bool {
        self.unheard.as_ref().is_some_and(BTreeSet::is_empty)
    }

    /// Only a first question may be of one region.
    pub fn has_asked_everywhere(&self) -> bool {
        self.answered.is_some_and(|(first, last)| first < last)
    }

    /// Those that have shown some.
    pub fn groups(&self) -> impl Iterator<Item = &String> {
        self.groups.keys()
    }

    pub fn wanted(&self, now: Mono, is_new_attack: bool) -> Reach {
        let is_due = self.answered.is_none_or(|(first, last)| match self.is_heard() {
            true => now.since(last) >= PAUSES[1],
            false => first == last || now.since(last) >= last.since(first).clamp(PAUSES[0], PAUSES[1]),
        });
        match is_due {
            true if is_new_attack && !self.has_asked => Reach::Nearby,
            true => Reach::Everywhere,
            false => Reach::None,
        }
    }

    /// Learns what it can from an answer, and then gives that all the calm that is known.
    pub fn complete(&mut self, headers: &mut AttackHeaders, asked_at: Mono) {
        self.has_asked = true;
        if headers.unheard.is_some() {
            self.answered = Some((self.answered.map_or(asked_at, |(first, _)| first), asked_at));
            self.learn(headers);
        }
        headers.groups.values_mut().for_each(|group| group.calm.clear());
        for (name, known) in &*self.groups {
            let group = headers.groups.entry(name.clone()).or_insert_with(|| known.clone());
            group.calm.clone_from(&known.calm);
            group.calm_middles_ms.clone_from(&known.calm_middles_ms);
        }
        headers.unheard.clone_from(&self.unheard);
    }

    /// A whole answer counts over any partial one. Among like answers each group keeps its fullest calm, since a
    /// collector that has restarted remembers less.
    fn learn(&mut self, headers: &AttackHeaders) {
        match (self.is_heard(), headers.is_calm_heard()) {
            (true, false) => return,
            (false, true) => self.groups = Arc::default(),
            _ => {}
        }
        self.unheard.clone_from(&headers.unheard);
        for (name, group) in &headers.groups {
            if group.calm.len() > self.groups.get(name).map_or(0, |known| known.calm.len()) {
                let calm = GroupHeaders { flood: Vec::new(), other: Vec::new(), ..group.clone() };
                Arc::make_mut(&mut self.groups).insert(name.clone(), calm);
            }
        }
    }
}

//! What a Flowspec policy has learned from an attack's samples.

use std::collections::BTreeSet;

use floodwatch_mining::{MAX_RULES, contains};
use floodwatch_model::attack::Vector;
use floodwatch_model::flowspec::{Match, bare_syns};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Mining {
    /// The newest comes first.
    pub rules: Vec<Match>,
    /// Whether the first rule against SYNs has been taken among those, and now stands or falls like them.
    pub has_syn_rule: bool,
    /// The fixed rules whose packets have stopped.
    pub stopped: BTreeSet<Match>,
    /// The fixed rules that would drop the victim's own traffic.
    pub withheld: BTreeSet<Match>,
    /// Whether its rules fell short and its diversion found no place. Doubt then spares nothing for the rest of the
    /// attack, or one liar could leave the victim with neither a rule nor a route.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub was_undiverted: bool,
    /// The rules whose packets are gone while the flood goes on with others. They are the first to give up their places.
    #[serde(skip)]
    pub idle: BTreeSet<Match>,
    /// Whether an idle rule's packets have returned. No rule is idle after that, or the flood could make them flap.
    #[serde(skip)]
    pub alternates: bool,
    /// How many vectors and ports the attack had when its samples were last read.
    pub vectors_read: usize,
    /// Whether its samples are overdue.
    pub is_unread: bool,
    /// Whether too much of the flood has passed the rules for too long. That stays so, lest a diversion come and go.
    pub falls_short: bool,
    /// A group whose calm traffic the last read lacked, which keeps bolder rules waiting.
    #[serde(skip)]
    pub unheard: Option<String>,
}

impl Mining {
    /// Most SYN floods are of SYNs that no client sends, so the rule for those goes out before any sample is read.
    pub fn first_rule(&self, vectors: &[Vector], is_ipv6: bool) -> Option<Match> {
        (!self.has_syn_rule && vectors.contains(&Vector::Syn)).then(|| bare_syns(is_ipv6))
    }

    /// Takes a rule that was found elsewhere, if it adds something and has room. Returns whether it did.
    pub fn adopt(&mut self, rule: Match) -> bool {
        let is_taken = self.rules.len() < MAX_RULES && !self.rules.iter().any(|&own| contains(own, rule));
        self.rules.extend(is_taken.then_some(rule));
        is_taken
    }

    /// The attack no longer asks for these rules, whether they are fixed or not.
    pub fn give_up(&mut self, rules: &BTreeSet<Match>, is_ipv6: bool) {
        self.withheld.extend(rules);
        self.rules.retain(|rule| !rules.contains(rule));
        self.has_syn_rule |= rules.contains(&bare_syns(is_ipv6));
    }

    pub fn is_blank(&self) -> bool {
        *self == Self::default()
    }
}

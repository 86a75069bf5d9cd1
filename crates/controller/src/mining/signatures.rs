//! Lends the rules of a campaign's first victims to the others, whose samples cannot all be read in time.
//!
//! A campaign is many attacks with the same vectors on one customer. Its signature is the rules that two of its floods
//! have each shown, and that spare ordinary traffic of any kind. So they are as safe as the fixed rules, and can be merged
//! like those. A victim's own read, when its turn comes, takes away whatever its calm traffic forbids.

use std::collections::{BTreeMap, BTreeSet};

use floodwatch_mining::spares_ordinary;
use floodwatch_model::attack::Vector;
use floodwatch_model::flowspec::Match;
use foldhash::HashMap;
use smol_str::SmolStr;

use crate::state::{AttackState, Victim};

/// Fewer attacks are all read within a second or two.
const FEWEST_ATTACKS: usize = 8;
/// It leaves a victim room for rules of its own.
const MOST_RULES: usize = 6;
const MOST_SHOWN_ONCE: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Kind {
    customer: Option<SmolStr>,
    vectors: Vec<Vector>,
    source_ports: Vec<u16>,
    is_ipv6: bool,
}

#[derive(Debug, Default)]
struct Campaign {
    victims: BTreeSet<Victim>,
    /// Those that have not been offered the whole signature.
    unserved: BTreeSet<Victim>,
    signature: Vec<Match>,
    shown_once: BTreeMap<Match, Victim>,
    /// Whether rules have fallen short for one of its floods. They may then for any that has not been read.
    has_exception: bool,
}

#[derive(Debug, Default)]
pub struct Signatures {
    kinds: HashMap<Victim, Kind>,
    campaigns: HashMap<Kind, Campaign>,
    /// The campaigns that have something to lend.
    lending: BTreeSet<Kind>,
}

impl Signatures {
    /// Takes the victim's attack, or that it has none which needs mining.
    pub fn set(&mut self, victim: &Victim, attack: Option<&AttackState>) {
        let kind = attack.map(|own| Kind {
            customer: own.customer.clone(),
            vectors: own.vectors.clone(),
            source_ports: own.source_ports.clone(),
            is_ipv6: victim.net.addr().is_ipv6(),
        });
        if self.kinds.get(victim) == kind.as_ref() {
            return;
        }
        if let Some(old) = self.kinds.remove(victim) {
            let campaign = self.campaigns.get_mut(&old).expect("each kind has its campaign");
            campaign.victims.remove(victim);
            campaign.unserved.remove(victim);
            if campaign.victims.is_empty() {
                self.campaigns.remove(&old);
                self.lending.remove(&old);
            }
        }
        let Some(kind) = kind else { return };
        let campaign = self.campaigns.entry(kind.clone()).or_default();
        campaign.victims.insert(victim.clone());
        campaign.unserved.insert(victim.clone());
        self.lending.extend(campaign.lends().then(|| kind.clone()));
        self.kinds.insert(victim.clone(), kind);
    }

    /// `shown` are the mined rules that the victim's own flood matches.
    pub fn on_read(&mut self, victim: &Victim, shown: &[Match], falls_short: bool) {
        let Some(kind) = self.kinds.get(victim) else { return };
        let campaign = self.campaigns.get_mut(kind).expect("each kind has its campaign");
        campaign.has_exception |= falls_short;
        for &rule in shown.iter().filter(|&&rule| spares_ordinary(rule, kind.is_ipv6)) {
            if campaign.shown_once.len() == MOST_SHOWN_ONCE {
                campaign.shown_once.clear();
            }
            let is_new = campaign.signature.len() < MOST_RULES && !campaign.signature.contains(&rule);
            if is_new && campaign.shown_once.entry(rule).or_insert_with(|| victim.clone()) != victim {
                campaign.signature.push(rule);
                campaign.unserved.clone_from(&campaign.victims);
                self.lending.extend(campaign.lends().then(|| kind.clone()));
            }
        }
    }

    /// A victim that has not been offered its campaign's signature, and that.
    pub fn next_loan(&mut self) -> Option<(Victim, Vec<Match>)> {
        loop {
            let campaign = self.campaigns.get_mut(self.lending.first()?).expect("each kind has its campaign");
            match campaign.unserved.pop_first() {
                Some(victim) => return Some((victim, campaign.signature.clone())),
                None => _ = self.lending.pop_first(),
            }
        }
    }

    /// Whether its campaign has a signature, and no flood of it is known to escape its rules. The victim's calm may have
    /// taken those from its own `rules`.
    pub fn vouch_for(&self, victim: &Victim, rules: &[Match]) -> bool {
        let campaign = self.kinds.get(victim).map(|kind| &self.campaigns[kind]);
        let has_loan = |own: &Campaign| !rules.is_empty() || own.unserved.contains(victim);
        campaign.is_some_and(|own| own.lends() && !own.has_exception && has_loan(own))
    }
}

impl Campaign {
    fn lends(&self) -> bool {
        self.victims.len() >= FEWEST_ATTACKS && !self.signature.is_empty()
    }
}

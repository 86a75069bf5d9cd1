//! Finds the customers that get no UDP fragments at all.
//!
//! The fixed rules spare short later fragments, which any host's tunnel may need. So they pass a tenth of a flood of long
//! answers, and a victim that is seldom sampled can never show that it has no such tunnel. Its row of the prefix list can:
//! it must have as many calm samples as any bold rule needs, and not one fragment at any router.

use std::collections::{BTreeMap, BTreeSet};

use floodwatch_mining::{InDoubt, Traffic};
use floodwatch_model::flowspec;
use floodwatch_model::header::AttackHeaders;
use floodwatch_model::time::Mono;
use foldhash::HashMap;
use ipnet::IpNet;

use super::Filtered;
use super::docket::{Purpose, RETRY_AFTER, Trial};
use crate::rules::Rules;
use crate::state::Victim;

/// A row's answer stands for as long as it has such attacks.
#[derive(Debug, Default)]
pub struct Fragments {
    rows: BTreeMap<IpNet, Row>,
    row_of: HashMap<Victim, IpNet>,
    /// The rows with a question to be asked, and when.
    due: BTreeSet<(Mono, IpNet)>,
    /// The victims that have yet to be given the rule.
    cleared: BTreeSet<Victim>,
}

#[derive(Debug)]
struct Row {
    victims: BTreeSet<Victim>,
    stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Asking(Purpose),
    HasNone,
    MayHaveSome,
}

impl Fragments {
    /// Call it for each victim that has changed.
    pub fn set(&mut self, victim: &Victim, filtered: Option<Filtered>, rules: &Rules, now: Mono) {
        let attack = filtered.filter(|own| own.is_adaptive).map(|own| own.attack);
        let attack = attack.filter(|own| own.vectors.iter().copied().any(flowspec::is_fragmented));
        let rows = rules.merge_limits.rows.as_ref().filter(|_| attack.is_some());
        let row = rows.and_then(|rows| rows.around(victim.net).next_back()).map(|(&row, ())| row);
        if let Some(old) = self.row_of.remove(victim).filter(|&old| Some(old) != row) {
            let victims = &mut self.rows.get_mut(&old).expect("each victim has its row").victims;
            victims.remove(victim);
            if victims.is_empty() {
                self.rows.remove(&old);
            }
            self.cleared.remove(victim);
        }
        let Some((prefix, attack)) = row.zip(attack) else { return };
        let row = self.rows.entry(prefix).or_insert_with(|| {
            self.due.insert((now, prefix));
            Row { victims: BTreeSet::new(), stage: Stage::Asking(Purpose::CountRow) }
        });
        row.victims.insert(victim.clone());
        self.row_of.insert(victim.clone(), prefix);
        if row.stage == Stage::HasNone && !attack.mining.takes_all_fragments {
            self.cleared.insert(victim.clone());
        }
    }

    /// It is asked again unless [`Self::on_answer`] settles it.
    pub fn next(&mut self, now: Mono) -> Option<Trial> {
        loop {
            let (_, prefix) = self.due.first().copied().filter(|&(due, _)| due <= now)?;
            self.due.pop_first();
            if let Some(&Row { stage: Stage::Asking(purpose), .. }) = self.rows.get(&prefix) {
                self.due.insert((now + RETRY_AFTER, prefix));
                return Some(Trial::of_row(flowspec::udp_fragments(), prefix, purpose));
            }
        }
    }

    pub fn on_answer(&mut self, trial: &Trial, answer: &AttackHeaders, now: Mono) {
        let is_awaited = |row: &&mut Row| row.stage == Stage::Asking(trial.purpose) && answer.is_calm_heard();
        let Some(row) = self.rows.get_mut(&trial.prefix).filter(is_awaited) else { return };
        row.stage = match trial.purpose {
            Purpose::CountRow if Traffic::new(answer, &[], InDoubt::Drop).is_well_sampled() => {
                self.due.insert((now, trial.prefix));
                Stage::Asking(Purpose::SearchRow)
            }
            Purpose::SearchRow if answer.groups.values().all(|group| group.calm.is_empty()) => {
                self.cleared.extend(row.victims.iter().cloned());
                Stage::HasNone
            }
            _ => Stage::MayHaveSome,
        };
    }

    pub fn next_cleared(&mut self) -> Option<Victim> {
        self.cleared.pop_first()
    }
}

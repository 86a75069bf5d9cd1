//! Reads attacks out of the verdicts, which must tell one story whatever the traffic was.

use std::collections::BTreeMap;

use floodwatch_model::attack::{AttackId, Rate};
use floodwatch_model::verdict::{Began, MAX_TARGETS, Ruling, Verdict};
use ipnet::IpNet;

use crate::attacks::Attack;
use crate::case::{Case, Shown};
use crate::report::Promise::Records;
use crate::report::Report;

/// Every attack whose begin was shown, with the seq of that verdict.
pub(crate) fn read(case: &Case, report: &mut Report) -> Vec<(u64, Attack)> {
    let mut attacks = Vec::new();
    for shown in &case.shown {
        let mut story = Story {
            attacks: &mut attacks,
            shown,
            victims: BTreeMap::new(),
            open: BTreeMap::new(),
            is_whole: true,
            seq: 0,
        };
        shown.values().for_each(|shown| story.follow(shown, report));
    }
    attacks
}

struct Story<'a> {
    attacks: &'a mut Vec<(u64, Attack)>,
    shown: &'a BTreeMap<u64, Shown<'a>>,
    /// Of every attack so far, open or ended.
    victims: BTreeMap<AttackId, Option<IpNet>>,
    /// Places in `attacks`.
    open: BTreeMap<AttackId, usize>,
    /// False after verdicts that nobody was shown, which may have begun or ended anything, until a clear.
    is_whole: bool,
    seq: u64,
}

impl Story<'_> {
    fn follow(&mut self, &Shown { verdict, at }: &Shown, report: &mut Report) {
        let Verdict { region, seq, began, changed, ended, .. } = verdict;
        let mut breach = |what: String| report.breach(Records, format_args!("{region} #{seq} {what}"));
        // Runs begin with every region clear, so only a later gap hides anything.
        if self.seq > 0 && self.seq + 1 != *seq {
            self.is_whole = false;
            self.open.values().for_each(|&k| self.attacks[k].1.ended = Some(at));
            self.open.clear();
        }
        self.seq = *seq;
        let is_ended = |id: &AttackId| ended.iter().any(|end| end.id == *id);
        for (begin, place) in began.iter().zip(1..) {
            if begin.id != (AttackId { region: region.clone(), seq: *seq, place }) {
                breach(format!("gives its attack {place} the id {}", begin.id));
            }
            let covers = |open: Option<IpNet>| match (open, begin.victim) {
                (Some(open), Some(victim)) if begin.within.is_none() => open.contains(&victim),
                (open, victim) => open == victim,
            };
            let mut open = self.open.iter().filter(|(_, k)| covers(self.attacks[**k].1.victim));
            if let Some((id, _)) = open.find(|(id, _)| !is_ended(id)).filter(|_| !is_ended(&begin.id)) {
                breach(format!("begins {}, whose victim the open {id} covers", begin.id));
            }
            self.victims.insert(begin.id.clone(), begin.victim);
            self.open.insert(begin.id.clone(), self.attacks.len());
            let attack = Attack {
                region: region.clone(),
                victim: begin.victim,
                vectors: begin.vectors.clone(),
                began: begin.began_ms.into(),
                shown: at,
                ended: None,
                peak: Rate { pps: begin.pps, bps: begin.bps },
                highest_pps: begin.pps,
            };
            self.attacks.push((*seq, attack));
        }
        for begin in began.iter().filter(|begin| !self.is_rightly_nested(begin)) {
            breach(format!("puts {} within an attack that is not around it", begin.id));
        }
        let changes = changed.iter().map(|it| (&it.id, it.peak_pps, it.peak_bps, &it.vectors[..], None));
        let ends = ended
            .iter()
            .map(|it| (&it.id, it.peak_pps, it.peak_bps, &[][..], Some((it.began_ms, it.ended_ms))));
        for (id, pps, bps, vectors, ended_ms) in changes.chain(ends) {
            let Some(attack) = self.open.get(id).map(|&k| &mut self.attacks[k].1) else {
                if self.is_whole {
                    breach(format!("changes or ends {id}, which is not open"));
                }
                continue;
            };
            // Only an end may restate it.
            if ended_ms.is_none() && (pps < attack.peak.pps || bps < attack.peak.bps) {
                breach(format!("lowers the peak of {id}"));
            }
            (attack.peak, attack.highest_pps) = (Rate { pps, bps }, attack.highest_pps.max(pps));
            attack.vectors.extend(vectors);
            if let Some((began_ms, ended_ms)) = ended_ms {
                if began_ms.is_some_and(|date| attack.began <= date.into()) {
                    breach(format!("restates the start of {id}, and no earlier"));
                }
                attack.began = began_ms.map_or(attack.began, Into::into);
                if attack.began > ended_ms.into() {
                    breach(format!("ends {id} before it began"));
                }
                attack.ended = Some(at);
                self.open.remove(id);
            }
        }
        if self.is_whole {
            self.check_summary(verdict, breach);
        }
        self.is_whole |= verdict.status == Ruling::Clear;
    }

    /// `within` must name an attack on a wider prefix, or one of a verdict that nobody was shown.
    fn is_rightly_nested(&self, begin: &Began) -> bool {
        let Some(wider) = &begin.within else { return true };
        match self.victims.get(wider) {
            Some(around) => {
                around.zip(begin.victim).is_some_and(|(around, own)| around != own && around.contains(&own))
            }
            None => wider.seq < self.seq && !self.shown.contains_key(&wider.seq),
        }
    }

    fn check_summary(&self, verdict: &Verdict, mut breach: impl FnMut(String)) {
        if (verdict.status == Ruling::Clear) != self.open.is_empty() {
            breach(format!("says {:?} with {} attacks open", verdict.status, self.open.len()));
        }
        let (targets, victims) =
            (&verdict.evidence.targets, || self.open.values().filter_map(|&k| self.attacks[k].1.victim));
        let widened = |victim: IpNet| {
            let longest = if victim.addr().is_ipv4() { 24 } else { 48 };
            IpNet::new_assert(victim.addr(), victim.prefix_len().min(longest)).trunc()
        };
        let owed: std::collections::BTreeSet<_> = victims().map(widened).collect();
        if let Some(target) = targets.iter().find(|target| !owed.contains(target)) {
            breach(format!("has the target {target}, where no attack is open"));
        }
        let is_listed = |victim: &&IpNet| targets.iter().any(|target| target.contains(*victim));
        if let Some(left_out) = owed.iter().find(|victim| targets.len() < MAX_TARGETS && !is_listed(victim)) {
            breach(format!("leaves {left_out} out of its targets"));
        }
    }
}

//! One customer's attacks in a period. It may be handed to that customer, so it names no router, person or other customer.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::attack::{Attack, AttackId, Basis, Rate, Vector};
use crate::customer::Mitigation;
use crate::protection::Protection;
use crate::time::UnixMs;
use crate::totals;

/// The answer to `GET /v1/report`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CustomerReport {
    pub customer: String,
    pub since_ms: UnixMs,
    pub until_ms: UnixMs,
    /// One victim's flood counts once, however many regions have recorded it.
    pub attack_count: usize,
    /// How many of them have the `protection` `whole` or `part`.
    pub mitigated_count: usize,
    /// How many of those have `part`.
    #[serde(default)]
    pub partly_mitigated_count: usize,
    /// How many of them have `discarded_bytes`.
    pub measured_count: usize,
    /// For how much of the period at least one was open.
    pub under_attack_ms: u64,
    /// The largest of any one attack.
    pub peak_reported_pps: u64,
    pub peak_reported_bps: u64,
    /// The sum for the attacks of which it is known. Null if there is none.
    pub discarded_bytes: Option<u64>,
    /// The newest first, up to `limit`.
    pub attacks: Vec<ReportedAttack>,
    /// Present, and true, if a zone is out of reach or a part of the history is lost, so that attacks may be missing.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub incomplete: bool,
}

/// One victim's flood. Its figures are those of its whole length, also outside the period.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ReportedAttack {
    /// One for each region that has recorded it.
    pub ids: Vec<AttackId>,
    #[schema(value_type = Option<String>)]
    pub victim: Option<IpNet>,
    pub vectors: Vec<Vector>,
    pub began_ms: UnixMs,
    /// Null while it is open.
    pub ended_ms: Option<UnixMs>,
    pub peak_reported_pps: u64,
    pub peak_reported_bps: u64,
    /// The oldest first.
    pub mitigation: Vec<Mitigation>,
    /// How much of it those have covered, at one time or another.
    #[serde(default)]
    pub protection: Protection,
    /// What its routers were offered, by their samples. Null if no server has its steps.
    pub offered_bytes: Option<u64>,
    /// The part that they marked as dropped. Also null if their exports cannot say.
    pub discarded_bytes: Option<u64>,
}

/// One region's attack, and what came of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AttackOutcome {
    pub attack: Attack,
    pub mitigation: Vec<Mitigation>,
    pub protection: Protection,
    pub offered_bytes: Option<u64>,
    pub discarded_bytes: Option<u64>,
}

impl CustomerReport {
    /// `outcomes` are of attacks that touch the period.
    pub fn new(
        customer: String,
        (since_ms, until_ms): (UnixMs, UnixMs),
        mut outcomes: Vec<AttackOutcome>,
    ) -> Self {
        outcomes.sort_unstable_by(|a, b| order(&a.attack).cmp(&order(&b.attack)));
        let by_id = HashMap::<_, _>::from_iter(outcomes.iter().map(|it| (&it.attack.id, it)));
        // Joining takes the square of the attacks that it is given, so it gets only those that overlap.
        let mut runs = Vec::<(UnixMs, Vec<&Attack>)>::new();
        for AttackOutcome { attack, .. } in &outcomes {
            let end = attack.ended_ms.unwrap_or(UnixMs(u64::MAX));
            match runs.last_mut() {
                Some((last, run)) if run[0].victim == attack.victim && attack.began_ms <= *last => {
                    *last = end.max(*last);
                    run.push(attack);
                }
                _ => runs.push((end, vec![attack])),
            }
        }
        let floods = runs.into_iter().flat_map(|(_, run)| totals::rows(run));
        let mut attacks = Vec::from_iter(
            floods.map(|parts| ReportedAttack::of(&Vec::from_iter(parts.iter().map(|it| by_id[&it.id])))),
        );
        attacks.sort_by_key(|it| Reverse(it.began_ms));
        let (mut under_attack_ms, mut counted_until) = (0, since_ms);
        for attack in attacks.iter().rev() {
            let end = attack.ended_ms.unwrap_or(until_ms).min(until_ms);
            under_attack_ms += end.0.saturating_sub(attack.began_ms.max(counted_until).0);
            counted_until = counted_until.max(end);
        }
        let discarded = attacks.iter().filter_map(|it| it.discarded_bytes);
        Self {
            customer,
            since_ms,
            until_ms,
            attack_count: attacks.len(),
            mitigated_count: attacks.iter().filter(|it| it.protection.is_some()).count(),
            partly_mitigated_count: attacks.iter().filter(|it| it.protection == Protection::Part).count(),
            measured_count: discarded.clone().count(),
            under_attack_ms,
            peak_reported_pps: attacks.iter().map(|it| it.peak_reported_pps).max().unwrap_or(0),
            peak_reported_bps: attacks.iter().map(|it| it.peak_reported_bps).max().unwrap_or(0),
            discarded_bytes: discarded.reduce(u64::saturating_add),
            attacks,
            incomplete: false,
        }
    }
}

fn order(attack: &Attack) -> impl Ord {
    (attack.victim, attack.began_ms, &attack.id)
}

impl ReportedAttack {
    fn of(parts: &[&AttackOutcome]) -> Self {
        let attacks = || parts.iter().map(|part| &part.attack);
        let is_guard = |attack: &Attack| attack.basis == Basis::Guard;
        let peak = Rate::reported(attacks().map(|it| (it.peak().reported, is_guard(it))));
        let offered =
            parts.iter().map(|it| Some((Rate { pps: 0, bps: it.offered_bytes? }, is_guard(&it.attack))));
        let vectors = BTreeSet::from_iter(attacks().flat_map(|it| it.vectors.clone()));
        // A route or rule acts in every region, whichever region's controller has sent it.
        let is_stopped = |vector| {
            parts.iter().any(|it| it.protection == Protection::Whole && it.attack.vectors.contains(vector))
        };
        let at_most = if vectors.iter().all(is_stopped) { Protection::Whole } else { Protection::Part };
        Self {
            ids: attacks().map(|it| it.id.clone()).collect(),
            victim: parts[0].attack.victim,
            vectors: vectors.iter().copied().collect(),
            began_ms: parts[0].attack.began_ms,
            ended_ms: attacks().try_fold(UnixMs(0), |last, it| Some(last.max(it.ended_ms?))),
            peak_reported_pps: peak.pps,
            peak_reported_bps: peak.bps,
            mitigation: Mitigation::merged(parts.iter().flat_map(|part| part.mitigation.clone())),
            protection: parts.iter().map(|it| it.protection).max().unwrap_or_default().min(at_most),
            offered_bytes: offered.collect::<Option<Vec<_>>>().map(|all| Rate::reported(all).bps),
            // A packet may pass two regions' routers, but is dropped only once.
            discarded_bytes: parts
                .iter()
                .try_fold(0, |sum, it| Some(it.discarded_bytes?.saturating_add(sum))),
        }
    }
}

#[test]
fn a_flood_in_two_regions_is_one_attack_and_no_time_counts_twice_or_outside_the_period() {
    let outcome = |(id, victim, began, ended, discarded_bytes)| AttackOutcome {
        attack: crate::customer::tests::attack(id, victim, began, ended),
        mitigation: Vec::new(),
        protection: Protection::None,
        offered_bytes: Some(100),
        discarded_bytes,
    };
    let outcomes = [
        ("r0-4-1", "10.0.0.1/32", 1900, None, None),
        ("r1-1-1", "10.0.0.1/32", 1010, Some(1200), Some(30)),
        ("r0-1-1", "10.0.0.1/32", 900, Some(1100), Some(50)),
        ("r0-2-1", "10.0.0.2/32", 1150, Some(1300), Some(7)),
        ("r0-3-1", "10.0.0.3/32", 1160, Some(1170), None),
    ];
    let report =
        CustomerReport::new("acme".into(), (UnixMs(1000), UnixMs(2000)), outcomes.map(outcome).into());
    let ids = Vec::from_iter(report.attacks.iter().map(|it| crate::names::list(&it.ids)));
    assert_eq!(ids, ["r0-4-1", "r0-3-1", "r0-2-1", "r0-1-1, r1-1-1"]);
    assert_eq!((report.under_attack_ms, report.peak_reported_bps), (400, 20));
    assert_eq!((report.discarded_bytes, report.measured_count, report.mitigated_count), (Some(87), 2, 0));
    let both = &report.attacks[3];
    assert_eq!((both.began_ms.0, both.ended_ms, both.offered_bytes), (900, Some(UnixMs(1200)), Some(200)));
}

//! One customer's attacks in a period. It may be handed to that customer, so it names no router, person or other customer.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::attack::{Attack, AttackId, Basis, Rate, Vector};
use crate::customer::Mitigation;
use crate::effect::Effect;
use crate::flowspec::cover;
use crate::mitigation::Action;
use crate::protection::Protection;
use crate::run::Period;
use crate::time::UnixMs;
use crate::totals;

/// Routers apply a route or rule within this long.
const TAKES_EFFECT_IN: Duration = Duration::from_secs(2);
/// An open attack's steps are known within this long, unless they wait for flow caches.
const STEPS_COME_IN: Duration = Duration::from_secs(3);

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
    /// How many more an operator has dismissed as false alarms.
    #[serde(default)]
    pub dismissed_count: usize,
    /// The routes and rules on the customer's addresses that were for none of those attacks, such as an operator's own,
    /// or those of a false alarm. The newest first, up to `limit`.
    #[serde(default)]
    pub other_mitigation: Vec<Mitigation>,
    /// How many there are in all.
    #[serde(default)]
    pub other_mitigation_count: usize,
    /// Present, and true, if a zone is out of reach or a part of the history is lost, so that attacks may be missing.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub incomplete: bool,
}

/// One victim's flood. Its figures are those of its whole length, also outside the period.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ReportedAttack {
    /// The attacks that regions have recorded of it.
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
    /// What its routers were offered, by their samples. Null if over a tenth of its steps are not known.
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
    /// Whether its routers' marks show that a good part of it passed its rules.
    #[serde(default)]
    pub has_passed: bool,
}

impl AttackOutcome {
    /// `protection` is what the routes promise. It gives way to what the routers' marks show.
    pub fn new(
        attack: Attack,
        mitigation: Vec<Mitigation>,
        protection: Protection,
        effect: &Effect,
        now: UnixMs,
    ) -> Self {
        let known_until = if attack.slow { effect.until() } else { effect.until().max(now - STEPS_COME_IN) };
        let until = attack.ended_ms.unwrap_or(known_until);
        let [offered_bytes, discarded_bytes] = effect.bytes(Period { from: attack.began_ms, until });
        let during = || mitigation.iter().filter(|it| it.since_ms <= until);
        // What is diverted, or is under a rate limit, rightly passes the routers.
        let forwards = |it: &Mitigation| {
            it.action == Action::Divert || it.parsed_rule().is_some_and(|it| it.rate_bps.is_some())
        };
        let settled =
            during().map(|it| it.since_ms.max(attack.began_ms)).max().filter(|_| !during().any(forwards));
        let steps = settled.map(|at| effect.marked_steps(Period { from: at + TAKES_EFFECT_IN, until }));
        let (mut offered, mut dropped, mut most_dropped) = (0.0, 0.0, 0.0_f64);
        for (all, part) in steps.into_iter().flatten() {
            (offered, dropped) = (offered + all as f64, dropped + part as f64);
            most_dropped = most_dropped.max(part as f64);
        }
        // The victim's own traffic of the same kind is offered too, so the drops must also be short of the flood's size.
        let is_short = 3.0 * dropped < 2.0 * offered && 3.0 * most_dropped < 2.0 * attack.peak_bps as f64;
        // Routers may drop without marking it. So with no mark at all, only rules that were fitted to samples lose credit.
        let is_fitted = |it: &Mitigation| {
            let is_fixed = |filter, is_broad| {
                cover(&attack.vectors, &attack.source_ports, is_broad).matches.contains(&filter)
            };
            let rule = it.parsed_rule().filter(|_| !it.by_operator);
            rule.is_some_and(|rule| !is_fixed(rule.filter, false) && !is_fixed(rule.filter, true))
        };
        let at_most = match is_short {
            true if dropped > 0.0 => Protection::Part,
            true if during().all(is_fitted) => Protection::Unknown,
            _ => Protection::Whole,
        };
        // A rule that was not made for the flood has matched it after all.
        let is_shown = protection == Protection::Unknown && 3.0 * dropped > 2.0 * offered;
        let protection = if is_shown { Protection::Part } else { protection };
        let (protection, has_passed) = (protection.min(at_most), at_most == Protection::Part);
        Self { attack, mitigation, protection, offered_bytes, discarded_bytes, has_passed }
    }
}

impl CustomerReport {
    /// `outcomes` are of attacks that touch the period. `routes` are all on the customer's addresses in that time.
    pub fn new(
        customer: String,
        (since_ms, until_ms): (UnixMs, UnixMs),
        mut outcomes: Vec<AttackOutcome>,
        routes: Vec<Mitigation>,
    ) -> Self {
        outcomes.sort_unstable_by(|a, b| order(&a.attack).cmp(&order(&b.attack)));
        let by_id = HashMap::<_, _>::from_iter(outcomes.iter().map(|it| (&it.attack.id, it)));
        let floods = totals::rows(outcomes.iter().map(|it| &it.attack)).into_iter();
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
        let other_mitigation = without_those_of(&attacks, routes);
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
            dismissed_count: 0,
            other_mitigation_count: other_mitigation.len(),
            other_mitigation,
            incomplete: false,
        }
    }
}

/// The newest first.
fn without_those_of(attacks: &[ReportedAttack], routes: Vec<Mitigation>) -> Vec<Mitigation> {
    let mut listed = BTreeMap::<_, BTreeSet<UnixMs>>::new();
    for it in attacks.iter().flat_map(|attack| &attack.mitigation) {
        listed.entry((it.action, it.prefix, it.rule.clone())).or_default().insert(it.since_ms);
    }
    let is_listed = |it: &Mitigation| {
        let next = listed
            .get(&(it.action, it.prefix, it.rule.clone()))
            .and_then(|all| all.range(it.since_ms..).next());
        next.is_some_and(|&since| it.withdrawn_ms.is_none_or(|end| since <= end))
    };
    Mitigation::merged(routes).into_iter().rev().filter(|it| !is_listed(it)).collect()
}

fn order(attack: &Attack) -> impl Ord {
    (attack.victim, attack.began_ms, &attack.id)
}

impl ReportedAttack {
    fn of(parts: &[&AttackOutcome]) -> Self {
        let attacks = || parts.iter().map(|part| &part.attack);
        let is_guard = |attack: &Attack| attack.basis == Basis::Guard;
        let peak = totals::peak(&Vec::from_iter(attacks())).reported;
        let offered =
            parts.iter().map(|it| Some((Rate { pps: 0, bps: it.offered_bytes? }, is_guard(&it.attack))));
        let vectors = BTreeSet::from_iter(attacks().flat_map(|it| it.vectors.clone()));
        // A route or rule acts in every region, whichever region's controller has sent it.
        let is_stopped = |vector| {
            parts.iter().any(|it| it.protection == Protection::Whole && it.attack.vectors.contains(vector))
        };
        let is_whole = vectors.iter().all(is_stopped) && !parts.iter().any(|it| it.has_passed);
        let at_most = if is_whole { Protection::Whole } else { Protection::Part };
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
        has_passed: false,
    };
    let outcomes = [
        ("r0-4-1", "10.0.0.1/32", 1900, None, None),
        ("r1-1-1", "10.0.0.1/32", 1010, Some(1200), Some(30)),
        ("r0-1-1", "10.0.0.1/32", 900, Some(1100), Some(50)),
        ("r0-2-1", "10.0.0.2/32", 1150, Some(1300), Some(7)),
        ("r0-3-1", "10.0.0.3/32", 1160, Some(1170), None),
    ];
    let report = CustomerReport::new(
        "acme".into(),
        (UnixMs(1000), UnixMs(2000)),
        outcomes.map(outcome).into(),
        Vec::new(),
    );
    let ids = Vec::from_iter(report.attacks.iter().map(|it| crate::names::list(&it.ids)));
    assert_eq!(ids, ["r0-4-1", "r0-3-1", "r0-2-1", "r0-1-1, r1-1-1"]);
    assert_eq!((report.under_attack_ms, report.peak_reported_bps), (400, 20));
    assert_eq!((report.discarded_bytes, report.measured_count, report.mitigated_count), (Some(87), 2, 0));
    let both = &report.attacks[3];
    assert_eq!((both.began_ms.0, both.ended_ms, both.offered_bytes), (900, Some(UnixMs(1200)), Some(200)));
}

#[cfg(test)]
fn done(words: &str, since_ms: u64, withdrawn_ms: u64) -> Mitigation {
    let treatment: crate::route::Treatment = words.parse().unwrap();
    Mitigation {
        action: treatment.action(),
        prefix: "10.0.0.1/32".parse().unwrap(),
        rule: treatment.listed_rule(),
        since_ms: UnixMs(since_ms),
        withdrawn_ms: Some(UnixMs(withdrawn_ms)),
        by_operator: false,
    }
}

#[test]
fn routers_marks_take_the_credit_from_rules_that_let_the_flood_pass() {
    use Protection::{Part, Unknown, Whole};
    let attack =
        Attack { peak_bps: 900, ..crate::customer::tests::attack("r0-1-1", "10.0.0.1/32", 0, Some(10_000)) };
    let (fixed, mined) = ("discard udp from port 123 over 300 bytes", "discard udp to port 7777");
    for (words, offered, dropped, expected) in [
        (fixed, 1000, Some(900), Whole),
        (fixed, 3000, Some(900), Whole),
        (fixed, 1000, Some(380), Part),
        (fixed, 1000, Some(0), Whole),
        (mined, 1000, Some(0), Unknown),
        (mined, 1000, None, Whole),
        ("divert", 1000, Some(10), Whole),
        ("limit udp to 1000000 bit/s", 1000, Some(10), Whole),
    ] {
        let (offered_bps, discarded_bps) = (vec![Some(offered); 10], vec![dropped; 10]);
        let effect = Effect { step_ms: 1000, offered_bps, discarded_bps, ..Effect::default() };
        let outcome = AttackOutcome::new(
            attack.clone(),
            vec![done(words, 100, 20_000)],
            Whole,
            &effect,
            UnixMs(50_000),
        );
        assert_eq!(outcome.protection, expected, "{dropped:?} of {offered} under {words}");
    }
}

#[test]
fn routers_marks_give_credit_to_an_older_rule_that_drops_the_flood() {
    let attack = crate::customer::tests::attack("r0-1-1", "10.0.0.1/32", 0, Some(10_000));
    for (dropped, expected) in [(990, Protection::Part), (100, Protection::Unknown)] {
        let (offered_bps, discarded_bps) = (vec![Some(1000); 10], vec![Some(dropped); 10]);
        let effect = Effect { step_ms: 1000, offered_bps, discarded_bps, ..Effect::default() };
        let rules = vec![done("discard udp to port 7777", 0, 20_000)];
        let outcome = AttackOutcome::new(attack.clone(), rules, Protection::Unknown, &effect, UnixMs(50_000));
        assert_eq!(outcome.protection, expected);
    }
}

#[test]
fn a_route_is_listed_once_with_its_attack_or_else_by_itself() {
    let attack = crate::customer::tests::attack("r0-1-1", "10.0.0.1/32", 100, Some(200));
    let routes = vec![done("divert", 110, 300), done("divert", 500, 600), done("blackhole", 700, 800)];
    let outcome =
        AttackOutcome::new(attack, routes[..1].into(), Protection::Whole, &Effect::default(), UnixMs(900));
    let report = CustomerReport::new("acme".into(), (UnixMs(0), UnixMs(900)), vec![outcome], routes.clone());
    assert_eq!(report.other_mitigation, [routes[2].clone(), routes[1].clone()]);
}

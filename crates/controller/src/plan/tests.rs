use floodwatch_model::time::Epoch;
use floodwatch_model::verdict::Evidence;
use proptest::prelude::*;

use super::*;

const A: &str = "203.0.113.0/24";
const B: &str = "198.51.100.0/24";
const C: &str = "2001:db8:7::/48";
const HOLD_S: u64 = 10;

fn limits() -> Limits {
    Limits {
        allow: nets(&[A, B, "2001:db8::/32", "192.0.2.0/25"]),
        shortest_v4: 20,
        shortest_v6: 32,
        max_routes: 100,
        hold: Duration::from_secs(HOLD_S),
        repeat: Duration::from_secs(60),
    }
}

fn nets(prefixes: &[&str]) -> Vec<IpNet> {
    prefixes.iter().map(|prefix| prefix.parse().unwrap()).collect()
}

/// A ledger, a plan that follows it, and an output that obeys.
struct Rig {
    plan: Plan,
    now: Mono,
    ledger: Vec<Verdict>,
    unknown: bool,
    /// How many of the latest verdicts the plan knows of only by their statuses.
    lag: usize,
    rejected: Option<Action>,
    routes: BTreeSet<IpNet>,
    reported: Vec<Verdict>,
}

impl Rig {
    fn new(limits: Limits) -> Self {
        let plan = Plan::new(limits, State::default());
        Self {
            plan,
            now: Mono::default(),
            ledger: vec![],
            unknown: false,
            lag: 0,
            rejected: None,
            routes: BTreeSet::new(),
            reported: vec![],
        }
    }

    fn record(&mut self, region: &str, status: Ruling, targets: &[&str]) {
        let seq = 1 + self.ledger.iter().filter(|verdict| verdict.region.as_str() == region).count() as u64;
        let epoch = Epoch(1 + self.ledger.len() as u64);
        let evidence = Evidence { targets: nets(targets), ..Evidence::default() };
        self.ledger.push(Verdict { region: region.parse().unwrap(), seq, epoch, status, evidence });
    }

    fn attack(&mut self, region: &str, targets: &[&str]) -> Vec<String> {
        self.record(region, Ruling::Attack, targets);
        self.settle()
    }

    fn clear(&mut self, region: &str) -> Vec<String> {
        self.record(region, Ruling::Clear, &[]);
        self.settle()
    }

    fn heads(&self) -> BTreeMap<&RegionName, &Verdict> {
        self.ledger.iter().map(|verdict| (&verdict.region, verdict)).collect()
    }

    fn statuses(&self) -> Vec<RegionStatus> {
        let status = |verdict: &Verdict| RegionStatus {
            region: verdict.region.clone(),
            status: match verdict.status {
                _ if self.unknown => Status::Unknown,
                Ruling::Attack => Status::Attack,
                Ruling::Clear => Status::Clear,
            },
            reason: None,
            seq: Some(verdict.seq),
            epoch: Some(verdict.epoch),
            alarm_open: Some(verdict.status == Ruling::Attack),
            valid_until_ms: None,
        };
        self.heads().into_values().map(status).collect()
    }

    fn take_in(&mut self) {
        for verdict in &self.ledger[..self.ledger.len().saturating_sub(self.lag)] {
            let cursor = self.plan.state.cursors.get(&verdict.region);
            if cursor.is_none_or(|cursor| cursor.verdict.seq < verdict.seq) {
                self.plan.on_verdict(verdict.clone());
            }
        }
        for (region, after) in self.plan.missing() {
            let later = self.ledger.iter().filter(|verdict| verdict.region == region && verdict.seq > after);
            self.plan.on_history(later.take(3).cloned().collect());
        }
    }

    fn next(&mut self) -> Option<Event> {
        self.take_in();
        let event = self.plan.next(self.now, &self.statuses());
        let untried = |event: &Event| {
            matches!(event.action, Action::Divert(_)) && !event.repeat && !self.plan.has_failed(event)
        };
        assert_eq!(self.plan.next_diversion(self.now), event.clone().filter(untried));
        event
    }

    fn obey(&mut self, event: &Event) {
        match &event.action {
            Action::Divert(route) => _ = self.routes.insert(route.prefix),
            Action::Release(route) => _ = self.routes.remove(&route.prefix),
            Action::Verdict(verdict) if !self.reported.contains(verdict) => {
                self.reported.push(verdict.clone())
            }
            Action::Verdict(_) => {}
        }
    }

    /// Delivers all that is due, and returns the news about routes.
    fn settle(&mut self) -> Vec<String> {
        let mut news = Vec::new();
        while let Some(event) = self.next() {
            if self.rejected.as_ref() == Some(&event.action) {
                self.plan.on_failed(self.now, event);
                continue;
            }
            self.obey(&event);
            match &event.action {
                Action::Divert(route) if !event.repeat => news.push(format!("+{}", route.prefix)),
                Action::Release(route) => news.push(format!("-{}", route.prefix)),
                _ => {}
            }
            self.plan.on_delivered(self.now, event);
        }
        news
    }

    fn wait(&mut self, seconds: u64) -> Vec<String> {
        let second = |_| {
            self.now = self.now + Duration::from_secs(1);
            self.settle()
        };
        (0..seconds).flat_map(second).collect()
    }

    fn restart(&mut self, limits: Limits) -> Vec<String> {
        self.plan = Plan::new(limits, self.plan.state.clone());
        self.settle()
    }
}

fn on(prefix: &str) -> [String; 1] {
    [format!("+{prefix}")]
}

fn off(prefix: &str) -> [String; 1] {
    [format!("-{prefix}")]
}

#[test]
fn pulses_inside_the_hold_do_not_flap_the_route() {
    let mut rig = Rig::new(limits());
    assert_eq!(rig.attack("r0", &[A]), on(A));
    for _ in 0..5 {
        assert!([rig.clear("r0"), rig.wait(HOLD_S - 1), rig.attack("r0", &[A])].concat().is_empty());
    }
    assert!([rig.clear("r0"), rig.wait(HOLD_S - 1)].concat().is_empty());
    assert_eq!(rig.wait(1), off(A));
}

#[test]
fn unknown_time_does_not_count_towards_the_hold() {
    let mut rig = Rig::new(limits());
    rig.attack("r0", &[A]);
    rig.clear("r0");
    rig.unknown = true;
    assert!(rig.wait(10 * HOLD_S).is_empty());
    rig.unknown = false;
    assert!(rig.wait(HOLD_S).is_empty());
    assert_eq!(rig.wait(1), off(A));
}

#[test]
fn an_open_alarm_in_an_unknown_region_is_diverted() {
    let mut rig = Rig::new(limits());
    rig.unknown = true;
    assert_eq!(rig.attack("r0", &[A]), on(A));
}

#[test]
fn a_prefix_stays_while_any_region_floods_it() {
    let mut rig = Rig::new(limits());
    assert_eq!(
        [rig.attack("r0", &[A]), rig.attack("r1", &[A]), rig.clear("r0"), rig.wait(99)].concat(),
        on(A)
    );
    assert_eq!([rig.clear("r1"), rig.wait(HOLD_S)].concat(), off(A));
}

#[test]
fn an_attack_on_no_named_target_or_a_refused_wider_one_releases_nothing() {
    for targets in [&[][..], &["203.0.0.0/16"]] {
        let mut rig = Rig::new(limits());
        rig.attack("r0", &[A]);
        assert!([rig.clear("r0"), rig.attack("r0", targets), rig.wait(99)].concat().is_empty());
    }
}

#[test]
fn a_flood_that_moved_on_frees_its_old_route_for_one_that_waits() {
    let mut rig = Rig::new(Limits { max_routes: 1, ..limits() });
    assert_eq!([rig.attack("r0", &[A]), rig.clear("r0"), rig.attack("r0", &[B])].concat(), on(A));
    assert_eq!(rig.wait(HOLD_S), [off(A), on(B)].concat());
}

#[test]
fn acts_only_inside_the_limits() {
    let mut rig = Rig::new(limits());
    assert!(rig.attack("r0", &["0.0.0.0/0", "::/0", "203.0.0.0/16", "10.1.2.0/24"]).is_empty());
    assert_eq!(rig.attack("r1", &["192.0.2.0/24"]), on("192.0.2.0/25"));
    assert_eq!(rig.attack("r2", &["203.0.112.0/20"]), on(A));
}

#[test]
fn a_flood_that_came_and_went_is_reported_and_released_but_not_diverted() {
    let mut rig = Rig::new(limits());
    rig.record("r0", Ruling::Attack, &[A]);
    assert_eq!([rig.clear("r0"), rig.wait(HOLD_S)].concat(), off(A));
    assert_eq!(rig.reported, rig.ledger);
}

#[test]
fn a_failed_release_is_dropped_when_the_flood_returns() {
    let mut rig = Rig::new(Limits { hold: Duration::ZERO, ..limits() });
    rig.attack("r0", &[A]);
    rig.record("r0", Ruling::Clear, &[]);
    let verdict = rig.next().unwrap();
    rig.plan.on_delivered(rig.now, verdict);
    assert!(matches!(rig.next().unwrap().action, Action::Release(_)));
    assert!(rig.attack("r0", &[A]).is_empty());
}

#[test]
fn a_prefix_that_the_output_rejects_blocks_no_other() {
    let mut rig = Rig::new(limits());
    rig.record("r0", Ruling::Attack, &[B, A]);
    let rejected = rig.next().unwrap();
    rig.plan.on_failed(rig.now, rejected);
    assert_eq!(rig.settle(), on(A));
    assert_eq!(rig.reported, rig.ledger);
    assert_eq!(rig.wait(1), on(B));
}

#[test]
fn deliveries_that_hang_take_turns_with_the_rest() {
    let mut rig = Rig::new(limits());
    rig.record("r0", Ruling::Attack, &[A, B, C]);
    let mut tried = BTreeSet::new();
    for _ in 0..4 {
        let event = rig.next().unwrap();
        tried.insert(event.key.clone());
        rig.now = rig.now + Duration::from_secs(10);
        rig.plan.on_failed(rig.now, event);
    }
    assert_eq!(tried.len(), 4);
}

#[test]
fn nothing_is_released_ahead_of_another_regions_unread_alarm() {
    let mut rig = Rig::new(Limits { hold: Duration::ZERO, ..limits() });
    rig.attack("r0", &[A]);
    rig.record("r0", Ruling::Clear, &[]);
    rig.record("r1", Ruling::Attack, &[A]);
    rig.lag = 1;
    assert!([rig.settle(), rig.wait(5)].concat().is_empty());
    rig.lag = 0;
    assert!(rig.wait(5).is_empty());
    assert_eq!(rig.clear("r1"), off(A));
}

#[test]
fn a_verdict_that_the_output_rejects_holds_up_only_its_regions_later_reports() {
    let mut rig = Rig::new(limits());
    rig.record("r0", Ruling::Clear, &[]);
    rig.rejected = Some(Action::Verdict(rig.ledger[0].clone()));
    assert_eq!(
        [rig.settle(), rig.attack("r1", &[B]), rig.attack("r0", &[A])].concat(),
        [on(B), on(A)].concat()
    );
    assert_eq!([rig.clear("r0"), rig.wait(HOLD_S)].concat(), off(A));
    // More than are kept in memory.
    (0..1_100).for_each(|_| rig.record("r0", Ruling::Clear, &[]));
    assert!(rig.wait(1).is_empty());
    assert_eq!(rig.reported, [rig.ledger.remove(1)]);
    (rig.rejected, rig.reported) = (None, vec![]);
    rig.wait(2);
    assert_eq!(rig.reported, rig.ledger);
}

#[test]
fn a_flood_that_returns_while_its_release_is_on_the_way_is_diverted_again() {
    let mut rig = Rig::new(limits());
    assert_eq!([rig.attack("r0", &[A]), rig.clear("r0"), rig.wait(HOLD_S - 1)].concat(), on(A));
    rig.now = rig.now + Duration::from_secs(1);
    let release = rig.next().unwrap();
    assert!(matches!(release.action, Action::Release(_)));
    rig.record("r1", Ruling::Attack, &[A]);
    rig.take_in();
    rig.plan.on_delivered(rig.now, release);
    assert_eq!(rig.settle(), on(A));
}

#[test]
fn a_slower_controllers_release_or_clear_is_undone_within_as_long_as_it_was_late() {
    for late_s in 0..=20 {
        let mut rig = Rig::new(limits());
        rig.attack("r0", &[A]);
        rig.wait(late_s);
        rig.routes.clear();
        rig.reported.clear();
        rig.wait(late_s.max(1));
        assert_eq!((Vec::from_iter(rig.routes), rig.reported), (nets(&[A]), rig.ledger));
    }
}

#[test]
fn a_restart_applies_changed_limits() {
    let mut rig = Rig::new(Limits { allow: nets(&[A]), ..limits() });
    assert_eq!(rig.attack("r0", &[A, B]), on(A));
    assert_eq!(rig.restart(Limits { allow: nets(&[B]), ..limits() }), [on(B), off(A)].concat());
}

#[test]
fn a_region_that_the_cluster_dropped_leaves_no_route() {
    let mut rig = Rig::new(limits());
    rig.clear("r0");
    rig.attack("r1", &[A]);
    rig.ledger.pop();
    assert_eq!(rig.wait(HOLD_S + 1), off(A));
}

#[test]
fn an_output_that_forgets_is_reminded() {
    let mut rig = Rig::new(limits());
    rig.attack("r0", &[C]);
    rig.wait(600);
    rig.routes.clear();
    rig.reported.clear();
    rig.wait(60);
    assert_eq!((Vec::from_iter(rig.routes), rig.reported), (nets(&[C]), rig.ledger));
}

#[test]
fn a_clear_is_repeated_only_while_the_region_is_known_to_be_clear() {
    let mut rig = Rig::new(limits());
    rig.clear("r0");
    for unknown in [true, false] {
        rig.unknown = unknown;
        rig.reported.clear();
        rig.wait(60);
        assert_eq!(rig.reported.is_empty(), unknown);
    }
    rig.record("r0", Ruling::Attack, &[A]);
    rig.lag = 1;
    rig.reported.clear();
    rig.wait(60);
    assert_eq!(rig.reported, []);
}

#[derive(Clone, Debug)]
enum Step {
    Attack(&'static str, Vec<&'static str>),
    Clear(&'static str),
    Unknown(bool),
    Lag(usize),
    Second,
    Send { arrives: bool, acknowledged: bool },
    Save,
    Crash,
}

fn step() -> impl Strategy<Value = Step> {
    let region = || prop::sample::select(vec!["r0", "r1"]);
    prop_oneof![
        2 => (region(), prop::sample::subsequence(vec![A, B, C], 0..=3)).prop_map(|(r, t)| Step::Attack(r, t)),
        2 => region().prop_map(Step::Clear),
        1 => any::<bool>().prop_map(Step::Unknown),
        2 => (0..3_usize).prop_map(Step::Lag),
        4 => Just(Step::Second),
        12 => (0..6).prop_map(|luck| Step::Send { arrives: luck > 0, acknowledged: luck > 1 }),
        1 => Just(Step::Save),
        1 => Just(Step::Crash),
    ]
}

fn under_attack(rig: &Rig) -> BTreeSet<IpNet> {
    rig.heads().into_values().flat_map(|verdict| verdict.evidence.targets.clone()).collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2_000))]

    #[test]
    fn crashes_and_lost_answers_leave_no_orphan_and_no_miss(
        steps in prop::collection::vec(step(), 0..150),
        max_routes in 1..=3_usize,
    ) {
        let limits = Limits { max_routes, hold: Duration::from_secs(1), ..limits() };
        let (mut rig, mut disk) = (Rig::new(limits.clone()), State::default());
        for step in steps {
            match step {
                Step::Attack(region, targets) => rig.record(region, Ruling::Attack, &targets),
                Step::Clear(region) => rig.record(region, Ruling::Clear, &[]),
                Step::Unknown(unknown) => rig.unknown = unknown,
                Step::Lag(lag) => rig.lag = lag,
                Step::Second => rig.now = rig.now + Duration::from_secs(1),
                Step::Save => disk = rig.plan.state.clone(),
                Step::Crash => rig.plan = Plan::new(limits.clone(), disk.clone()),
                Step::Send { arrives, acknowledged } => {
                    let Some(event) = rig.next() else { continue };
                    match &event.action {
                        Action::Divert(_) => disk = rig.plan.state.clone(),
                        Action::Release(route) => {
                            prop_assert!(!rig.unknown && !under_attack(&rig).contains(&route.prefix));
                        }
                        Action::Verdict(_) => {}
                    }
                    if arrives {
                        rig.obey(&event);
                    }
                    if acknowledged {
                        rig.plan.on_delivered(rig.now, event);
                    } else {
                        rig.plan.on_failed(rig.now, event);
                    }
                }
            }
            prop_assert!(rig.routes.len() <= max_routes);
        }
        (rig.unknown, rig.lag) = (false, 0);
        rig.wait(5);
        // The sort is stable, so it keeps the order in which each region's verdicts came.
        let [mut reported, mut ledger] = [rig.reported.clone(), rig.ledger.clone()];
        reported.sort_by_key(|verdict| verdict.region.clone());
        ledger.sort_by_key(|verdict| verdict.region.clone());
        prop_assert_eq!(reported, ledger);
        if max_routes == 3 {
            prop_assert!(rig.routes.is_superset(&under_attack(&rig)));
        }
        rig.clear("r0");
        rig.clear("r1");
        rig.wait(2);
        prop_assert!(rig.routes.is_empty() && rig.plan.state.claims.is_empty());
    }
}

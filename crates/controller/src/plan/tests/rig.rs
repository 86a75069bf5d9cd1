//! A ledger, a plan, its saved state and one output, in virtual time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use floodwatch_client::begun;
use floodwatch_model::attack::{Attack, AttackId, Basis, Unconfirmed, Vector};
use floodwatch_model::mitigation::{Action, DiversionState, Order, OrderKind};
use floodwatch_model::names::RegionName;
use floodwatch_model::status::{RegionStatus, Status};
use floodwatch_model::time::{Epoch, Now, UnixMs};
use floodwatch_model::verdict::{Began, Ended, Evidence, Ruling, Verdict};
use ipnet::IpNet;

use crate::event::{News, Target, rule};
use crate::plan::{Delivery, Failure, Plan};
use crate::rules::Rules;
use crate::state::State;

pub const COMMAND: &str = "[output.out]\nkind = 'command'\nprogram = 'x'\n";
pub const STEP: Duration = Duration::from_millis(100);

pub struct Rig {
    pub plan: Plan,
    pub now: Now,
    pub saved: State,
    pub is_disk_full: bool,
    /// Whether the plan hears of verdicts.
    pub is_up: bool,
    /// How long verdicts wait for a quorum.
    pub lateness: Duration,
    pub ledger: Vec<Verdict>,
    pub open: BTreeMap<AttackId, Attack>,
    pub orders: Vec<Order>,
    pub unknown: BTreeSet<&'static str>,
    pub unlisted: BTreeSet<&'static str>,
    pub unconfirmed: Vec<Unconfirmed>,
    /// What the output has, and all that it has been told, without reminders.
    pub in_force: BTreeMap<Target, (Action, Option<String>)>,
    pub told: Vec<String>,
    /// The output fails, or never answers, each event that says one of these.
    pub fails: Vec<&'static str>,
    pub hangs: Vec<&'static str>,
    pub hung: Vec<Delivery>,
    pub tries: usize,
    given: u64,
}

/// `more` is added to rules that allow 10.0.0.0/8 and hold for 10 s.
pub fn rules(more: &str) -> Rules {
    let default =
        |key: &str, value| if more.starts_with(key) { String::new() } else { format!("{key} = {value}\n") };
    let (allow, hold) = (default("allow", "['10.0.0.0/8']"), default("hold_s", "10"));
    let output = if more.contains("[output.out]") { "" } else { COMMAND };
    Rules::parse(&format!("{allow}{hold}{more}\n{output}")).unwrap()
}

pub fn net(text: &str) -> IpNet {
    text.parse().unwrap_or_else(|_| text.parse::<std::net::IpAddr>().unwrap().into())
}

impl Rig {
    pub fn new(more: &str) -> Self {
        let now = Now { wall: UnixMs(1_800_000_000_000), ..Now::default() } + Duration::from_secs(1_000);
        let (saved, ledger, open, orders, unknown, unlisted, unconfirmed, in_force, told) =
            Default::default();
        let (is_disk_full, fails, hangs, hung, tries, given) = Default::default();
        let plan = Plan::new(now, "test".into(), rules(more), State::default()).unwrap();
        let mut rig = Self {
            plan,
            now,
            saved,
            is_disk_full,
            is_up: true,
            lateness: Duration::ZERO,
            ledger,
            open,
            orders,
            unknown,
            unlisted,
            unconfirmed,
            in_force,
            told,
            fails,
            hangs,
            hung,
            tries,
            given,
        };
        rig.settle();
        rig
    }

    /// A flood of 1 Gbit/s of SYNs in r0, which two routers see.
    pub fn begin(&mut self, victim: &str) -> AttackId {
        self.begin_with("r0", victim, |_| {})
    }

    pub fn begin_with(&mut self, region: &str, victim: &str, change: impl FnOnce(&mut Began)) -> AttackId {
        let region: RegionName = region.parse().unwrap();
        let id = AttackId {
            seq: self.head(&region).map_or(1, |head| head.seq + 1),
            region: region.clone(),
            place: 1,
        };
        let mut began = Began {
            id: id.clone(),
            victim: Some(net(victim)),
            customer: None,
            vectors: vec![Vector::Syn],
            source_ports: Vec::new(),
            basis: Basis::Cell,
            routers: 2,
            entrances: Vec::new(),
            began_ms: self.now.wall,
            pps: 1_000_000,
            bps: 1_000_000_000,
            slow: false,
        };
        change(&mut began);
        self.open.insert(id.clone(), begun(began.clone()));
        self.record(region, |verdict| verdict.began.push(began));
        id
    }

    pub fn end(&mut self, id: &AttackId) {
        let Attack { victim, peak_pps, peak_bps, .. } = self.open.remove(id).unwrap();
        let ended = Ended { id: id.clone(), victim, ended_ms: self.now.wall, peak_pps, peak_bps };
        self.record(id.region.clone(), |verdict| verdict.ended.push(ended));
    }

    pub fn record(&mut self, region: RegionName, fill: impl FnOnce(&mut Verdict)) {
        let seq = self.head(&region).map_or(1, |head| head.seq + 1);
        let epoch = self
            .ledger
            .last()
            .map_or(Epoch(0), |last| Epoch(last.epoch.0 + 1))
            .max((self.now.wall - self.lateness).epoch());
        let status =
            if self.open.keys().any(|id| id.region == region) { Ruling::Attack } else { Ruling::Clear };
        let mut verdict = Verdict::plain(region, seq, epoch, status, Evidence::default());
        fill(&mut verdict);
        self.ledger.push(verdict.clone());
        if self.is_up {
            self.plan.on_verdict(verdict, self.now.wall.since(epoch.start()));
            self.settle();
        }
    }

    /// `about` is a prefix, an open attack's id, or nothing.
    pub fn order(&mut self, kind: OrderKind, about: &str) {
        self.given += 1;
        let attack: Option<AttackId> = about.parse().ok();
        let prefix = attack
            .as_ref()
            .map_or_else(|| (!about.is_empty()).then(|| net(about)), |id| self.open[id].victim);
        let up_to = self.ledger.iter().map(|verdict| (verdict.region.clone(), verdict.seq)).collect();
        let (id, by, given_ms) = (self.given, "noc".into(), self.now.wall);
        self.orders.push(Order {
            id,
            kind,
            prefix,
            attack,
            by,
            note: None,
            given_ms,
            expires_ms: None,
            ended_by: None,
            replaced_by: None,
            released: Vec::new(),
            up_to,
        });
        self.wait_ms(100);
    }

    fn head(&self, region: &RegionName) -> Option<&Verdict> {
        self.ledger.iter().rfind(|verdict| verdict.region == *region)
    }

    pub fn statuses(&self) -> Vec<RegionStatus> {
        let status = |name: &str| {
            let region = name.parse().unwrap();
            let head = self.head(&region);
            let is_open = head.is_some_and(|head| head.status == Ruling::Attack);
            RegionStatus {
                status: match is_open {
                    _ if self.unknown.contains(name) => Status::Unknown,
                    true => Status::Attack,
                    false => Status::Clear,
                },
                reason: None,
                seq: head.map(|head| head.seq),
                epoch: head.map(|head| head.epoch),
                alarm_open: Some(is_open),
                valid_until_ms: None,
                unconfirmed: if name == "r0" { self.unconfirmed.clone() } else { Vec::new() },
                region,
            }
        };
        ["r0", "r1"].into_iter().filter(|name| !self.unlisted.contains(name)).map(status).collect()
    }

    /// Does all that can be done at this moment.
    pub fn settle(&mut self) {
        self.plan.on_orders(self.orders.clone());
        loop {
            self.plan.on_statuses(&self.statuses(), true);
            for (region, after) in self.plan.missing() {
                let page =
                    self.ledger.iter().filter(|verdict| verdict.region == region && verdict.seq > after);
                self.plan.on_history(page.take(50).cloned().collect());
            }
            let (has_swept, deliveries) = (self.plan.sweep_one(), self.plan.deliveries());
            let facts = self.plan.take_facts();
            facts.into_iter().filter(|_| !self.is_disk_full).for_each(|fact| self.saved.apply(fact));
            if !has_swept && deliveries.is_empty() {
                return;
            }
            deliveries.into_iter().for_each(|delivery| self.deliver(delivery));
        }
    }

    fn deliver(&mut self, delivery: Delivery) {
        self.tries += 1;
        let line = match &delivery.event.news {
            News::Verdict(verdict) => format!("verdict {} {}", verdict.region, verdict.seq),
            news @ (News::Announce(route) | News::Withdraw(route)) => {
                format!("{} {}", news.name(), route.target.prefix)
            }
        };
        if self.hangs.iter().any(|words| line.contains(words)) {
            return self.hung.push(delivery);
        }
        if self.fails.iter().any(|words| line.contains(words)) {
            return self.plan.on_outcome(&delivery, Err(Failure::default()));
        }
        self.obey(&delivery);
        self.told.extend((!delivery.event.repeat).then_some(line));
        self.plan.on_outcome(&delivery, Ok(()));
    }

    pub fn obey(&mut self, delivery: &Delivery) {
        match &delivery.event.news {
            News::Announce(route) => {
                _ = self
                    .in_force
                    .insert(route.target, (route.measure.action, rule(route.target, route.measure)))
            }
            News::Withdraw(route) => _ = self.in_force.remove(&route.target),
            News::Verdict(_) => {}
        }
    }

    pub fn wait(&mut self, seconds: u32) {
        self.wait_ms(1_000 * seconds);
    }

    pub fn wait_ms(&mut self, ms: u32) {
        for _ in 0..ms / STEP.as_millis() as u32 {
            self.now = self.now + STEP;
            self.plan.set_time(self.now);
            if self.is_up {
                self.settle();
            }
        }
    }

    pub fn restart(&mut self) {
        self.plan =
            Plan::new(self.now, "test".into(), self.plan.rules().clone(), self.saved.clone()).unwrap();
        (self.is_up, self.is_disk_full) = (true, false);
        self.hung.clear();
        // The daemon delivers what it can before the cluster has answered.
        self.plan.deliveries().into_iter().for_each(|delivery| self.deliver(delivery));
        self.plan.on_orders(self.orders.clone());
        self.plan.on_open_attacks(self.open.values(), &self.statuses());
        self.settle();
    }

    /// A diversion is its bare prefix.
    #[track_caller]
    pub fn has(&self, expected: &[&str]) {
        let words = self.in_force.iter().map(|(Target { prefix, .. }, done)| match done {
            (_, Some(rule)) => format!("{prefix} {rule}"),
            (Action::Divert, _) => prefix.to_string(),
            (action, _) => format!("{prefix} {action}"),
        });
        assert_eq!(words.collect::<Vec<_>>(), expected);
    }

    /// The reasons of what is reported in this state.
    pub fn reasons(&self, state: DiversionState) -> Vec<String> {
        let shown = self.plan.diversions();
        shown
            .iter()
            .filter(|own| own.state == state)
            .map(|own| own.reason.clone().unwrap_or_default())
            .collect()
    }

    pub fn count(&self, words: &str) -> usize {
        self.told.iter().filter(|line| line.starts_with(words)).count()
    }
}

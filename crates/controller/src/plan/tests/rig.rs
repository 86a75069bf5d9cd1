//! A ledger, a plan, its saved state and one output, in virtual time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use floodwatch_client::begun;
use floodwatch_model::attack::{Attack, AttackId, Basis, Rate, Unconfirmed, Vector};
use floodwatch_model::controller_report::{ControllerReport, ListRow};
use floodwatch_model::growth::Growth;
use floodwatch_model::listed::Listed;
use floodwatch_model::mitigation::{Action, Approval, DiversionState, Order, OrderKind};
use floodwatch_model::names::RegionName;
use floodwatch_model::status::{RegionStatus, Status, VerdictPage};
use floodwatch_model::time::{Epoch, Now, UnixMs};
use floodwatch_model::unconfirmed::UnconfirmedFlood;
use floodwatch_model::verdict::{Began, Ended, Evidence, Ruling, Verdict};
use ipnet::IpNet;

use super::speaker::FakeSpeaker;
use crate::delivery::{Delivery, Failure};
use crate::event::{Alert, Measure, News, Sync, Target, rule};
use crate::listing::{ReportedRoute, Senior, Seniors};
use crate::plan::{Outgoing, Plan};
use crate::rules::{Rows, Rules, Speaker};
use crate::state::{Fact, State};

pub const COMMAND: &str = "[output.out]\nkind = 'command'\nprogram = 'x'\n";
pub const STEP: Duration = Duration::from_millis(100);

pub struct Rig {
    pub plan: Plan,
    pub now: Now,
    pub saved: State,
    pub is_disk_full: bool,
    /// Whether it still is after a restart.
    pub stays_full: bool,
    unsaved: Vec<Fact>,
    /// Whether the plan hears of verdicts.
    pub is_up: bool,
    /// Whether no server acknowledges its reports.
    pub is_unheard: bool,
    /// How long verdicts wait for a quorum.
    pub lateness: Duration,
    pub ledger: Vec<Verdict>,
    /// The numbers of the verdicts that no server has any more.
    pub lost: Vec<u64>,
    pub open: BTreeMap<AttackId, Attack>,
    pub orders: Vec<Order>,
    pub unknown: BTreeSet<&'static str>,
    /// Whether cached flows are the only reason for that.
    pub is_cached: bool,
    pub prefixes: Option<Vec<Listed>>,
    pub unlisted: BTreeSet<&'static str>,
    pub unconfirmed: Vec<Unconfirmed>,
    /// What the output has, and all that it has been told, without reminders.
    pub in_force: BTreeMap<Target, (Action, Option<String>)>,
    pub told: Vec<String>,
    /// What an output would have that skips a withdrawal whose key it knows.
    pub in_force_by_key: BTreeSet<Target>,
    /// What one would have that keeps each action apart.
    pub in_force_by_word: BTreeSet<(Target, Action)>,
    pub keys: BTreeSet<String>,
    /// The output fails, or never answers, each event that says one of these.
    pub fails: Vec<&'static str>,
    /// Whether a failure is certain to have had no effect.
    pub refuses: bool,
    pub hangs: Vec<&'static str>,
    pub hung: Vec<Delivery>,
    pub tries: usize,
    pub speakers: BTreeMap<Speaker, FakeSpeaker>,
    /// Each post of the victims' alerts, and each `sync`.
    pub alerts: Vec<Vec<Alert>>,
    pub syncs: Vec<Sync>,
    /// Every order that has been given.
    pub past_orders: Vec<Order>,
    /// The servers' record of unconfirmed floods.
    pub past_unconfirmed: Vec<UnconfirmedFlood>,
    /// What the next start finds in its file.
    pub next_rules: Option<Rules>,
    pub checks_invariants: bool,
    /// Of the last event.
    pub victims: Vec<IpNet>,
    pub given: u64,
    /// The servers' copy of the list, with its receivers, and how many changes it has had.
    pub report: (BTreeMap<u64, ListRow>, ControllerReport),
    pub reported_changes: usize,
    reported_at: UnixMs,
    /// Whether only an open attack makes a region known.
    pub is_partly_watched: bool,
    /// Every attack's trimmed size, if that is not its sure size.
    pub trimmed: Option<Rate>,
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

fn line(news: &News) -> String {
    match (news, news.route()) {
        (News::Verdict(verdict), _) => format!("verdict {} {}", verdict.region, verdict.seq),
        (_, Some(route)) => format!("{} {}", news.name(), route.target.prefix),
        (_, None) => news.name().into(),
    }
}

impl Rig {
    pub fn new(more: &str) -> Self {
        Self::with(rules(more))
    }

    pub fn with(rules: Rules) -> Self {
        let now = Now { wall: UnixMs(1_800_000_000_000), ..Now::default() } + Duration::from_secs(1_000);
        let (saved, ledger, open, orders, unknown, unlisted, unconfirmed, in_force, told) =
            Default::default();
        let (is_disk_full, fails, hangs, hung, tries, given) = Default::default();
        let plan = Plan::new(now, "test".into(), rules, State::default());
        let mut rig = Self {
            plan,
            now,
            saved,
            is_disk_full,
            is_up: true,
            is_unheard: false,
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
            lost: Vec::new(),
            is_cached: false,
            stays_full: false,
            unsaved: Vec::new(),
            in_force_by_word: BTreeSet::new(),
            speakers: BTreeMap::new(),
            alerts: Vec::new(),
            syncs: Vec::new(),
            past_orders: Vec::new(),
            past_unconfirmed: Vec::new(),
            next_rules: None,
            checks_invariants: true,
            prefixes: None,
            in_force_by_key: BTreeSet::new(),
            keys: BTreeSet::new(),
            refuses: false,
            victims: Vec::new(),
            report: Default::default(),
            reported_changes: 0,
            reported_at: UnixMs(0),
            is_partly_watched: false,
            trimmed: None,
        };
        rig.list_open_attacks();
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
            within: None,
            reported_pps: None,
            reported_bps: None,
        };
        change(&mut began);
        self.open.insert(id.clone(), begun(began.clone()));
        self.record(region, |verdict| verdict.began.push(began));
        id
    }

    pub fn end(&mut self, id: &AttackId) {
        let Attack { victim, peak_pps, peak_bps, .. } = self.open.remove(id).unwrap();
        let ended = Ended {
            id: id.clone(),
            victim,
            began_ms: None,
            ended_ms: self.now.wall,
            peak_pps,
            peak_bps,
            peak_reported_pps: None,
            peak_reported_bps: None,
        };
        self.record(id.region.clone(), |verdict| verdict.ended.push(ended));
    }

    /// A flood that was over before it could be recorded.
    pub fn come_and_go(&mut self, victim: &str) {
        self.is_up = false;
        let id = self.begin(victim);
        self.end(&id);
        let (Some(last), Some(first)) = (self.ledger.pop(), self.ledger.pop()) else { unreachable!() };
        self.is_up = true;
        self.record(id.region, |verdict| (verdict.began, verdict.ended) = (first.began, last.ended));
    }

    /// Each prefix of the cluster's list, with its customer.
    pub fn list(&mut self, rows: &[(&str, &str)]) {
        let listed = |&(prefix, customer): &(&str, &str)| Listed {
            prefix: net(prefix),
            customer: Some(customer.into()),
        };
        self.prefixes = Some(rows.iter().map(listed).collect());
        self.settle();
    }

    /// The cluster now has another ledger, with so many of this one's verdicts.
    pub fn restore(&mut self, verdicts: usize) {
        self.ledger.truncate(verdicts);
        self.plan.on_rewound(&"r0".parse().unwrap(), self.now.wall.epoch());
        self.list_open_attacks();
        self.settle();
    }

    pub fn reload(&mut self, more: &str) {
        self.plan.set_rules(rules(more));
        self.settle();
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
            let victims = Vec::from_iter(verdict.began.iter().filter_map(|began| began.victim));
            self.plan.on_verdict(verdict, self.now.wall.since(epoch.start()));
            victims.into_iter().for_each(|victim| self.read_growth_of(victim));
            self.settle();
        }
    }

    pub fn order(&mut self, kind: OrderKind, about: &str) {
        self.give(kind, about, None);
        self.wait_ms(100);
    }

    /// `only` is as the API takes it.
    pub fn release_only(&mut self, prefix: &str, only: &str) {
        self.give_edited(OrderKind::Release, prefix, |order| order.only = Some(only.parse().unwrap()));
    }

    pub fn filter(&mut self, prefix: &str, rule: &str) {
        self.give_edited(OrderKind::Filter, prefix, |order| order.rule = Some(rule.parse().unwrap()));
    }

    pub fn give_edited(&mut self, kind: OrderKind, prefix: &str, edit: impl FnOnce(&mut Order)) {
        let (mut standing, mut past) = (self.orders.clone(), self.past_orders.clone());
        self.give(kind, prefix, None);
        let mut order = self.orders.pop().unwrap();
        edit(&mut order);
        for orders in [&mut standing, &mut past] {
            orders.iter_mut().for_each(|earlier| earlier.undergo(&order));
            orders.push(order.clone());
        }
        standing.retain(|order| order.ended_by.is_none());
        (self.orders, self.past_orders) = (standing, past);
        self.wait_ms(100);
    }

    /// As the ledger takes it. `about` is a prefix, an open attack's id, or nothing.
    pub fn give(&mut self, kind: OrderKind, about: &str, lasts: Option<Duration>) {
        use OrderKind::{Blackhole, Divert, Pause, Release};
        self.given += 1;
        let attack: Option<AttackId> = about.parse().ok();
        let prefix = attack
            .as_ref()
            .map_or_else(|| (!about.is_empty()).then(|| net(about)), |id| self.open[id].victim);
        let nests = |a: Option<IpNet>, b: Option<IpNet>| a.zip(b).is_some_and(|(a, b)| a.contains(&b));
        let unrecorded = ["r0", "r1"].map(|name| (name.parse().unwrap(), 0));
        let heads = self.ledger.iter().map(|verdict| (verdict.region.clone(), verdict.seq));
        let up_to = unrecorded.into_iter().chain(heads).collect();
        let (id, by, given_ms) = (self.given, "noc".into(), self.now.wall);
        let stood = BTreeSet::from_iter(self.orders.iter().map(|order| order.id));
        self.orders.retain_mut(|old| {
            match (kind, old.kind) {
                (Pause, Divert | Blackhole | Pause) | (OrderKind::Resume, Pause) => return false,
                (Blackhole, Blackhole) => return old.prefix != prefix,
                (Release, Divert | Blackhole | Release) if nests(prefix, old.prefix) => return false,
                (Release, Divert | Blackhole) if nests(old.prefix, prefix) => old.released.extend(prefix),
                (Divert, Blackhole) if old.prefix == prefix => old.replaced_by = Some(id),
                _ => {}
            }
            true
        });
        for past in self.past_orders.iter_mut().filter(|past| stood.contains(&past.id)) {
            past.ended_by = self.orders.iter().all(|own| own.id != past.id).then_some(id);
        }
        let (note, ended_by, replaced_by, released) = Default::default();
        let expires_ms = lasts.map(|lasts| given_ms + lasts);
        let approves = attack.as_ref().filter(|_| kind == OrderKind::Confirm).map(|attack| {
            let proposals = self.report.0.values().filter_map(|row| row.diversion.proposal_for(attack));
            Approval::of(proposals.collect())
        });
        self.orders.push(Order {
            id,
            kind,
            prefix,
            attack,
            by,
            note,
            given_ms,
            expires_ms,
            ended_by,
            replaced_by,
            released,
            up_to,
            only: None,
            rule: None,
            approves,
            seen: None,
            refused: Vec::new(),
            takes_inside: false,
            arrived_after: Vec::new(),
            zones: Default::default(),
            missed: Vec::new(),
        });
        self.past_orders.extend(self.orders.last().cloned());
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
                cached_only: self.is_cached,
                calm_as_of_ms: None,
                partly_watched: self.is_partly_watched,
                unconfirmed: if name == "r0" { self.unconfirmed.clone() } else { Vec::new() },
                region,
            }
        };
        let added = self.head(&"r2".parse().unwrap()).map(|_| "r2");
        ["r0", "r1"]
            .into_iter()
            .chain(added)
            .filter(|name| !self.unlisted.contains(name))
            .map(status)
            .collect()
    }

    /// Does all that can be done at this moment.
    pub fn settle(&mut self) {
        self.read_orders();
        if let Some(prefixes) = &self.prefixes {
            self.plan
                .on_prefixes(prefixes.clone(), Rows::new(prefixes.iter().map(|row| row.prefix).collect()));
            // Verdicts that come at one moment are dated ahead of the clock.
            self.plan.on_prefixes_read(
                self.ledger
                    .last()
                    .map_or(self.now.wall, |last| last.epoch.start() + Duration::from_millis(1)),
            );
        }
        loop {
            self.plan.on_statuses(&self.statuses(), true);
            let clocks = self.plan.unproven();
            if !clocks.is_empty() {
                self.plan.on_proof(clocks, &self.statuses());
                continue;
            }
            // Each of the three may leave work for the others.
            if !(self.read_history() | self.plan.read_missed_verdict() | self.flush()) {
                return;
            }
        }
    }

    pub fn list_open_attacks(&mut self) {
        self.plan.on_open_attacks(self.open.values(), |_| Duration::ZERO, |_| false);
        self.read_growth();
    }

    pub fn read_growth(&mut self) {
        for victim in BTreeSet::from_iter(self.open.values().filter_map(|attack| attack.victim)) {
            self.read_growth_of(victim);
        }
    }

    fn read_growth_of(&mut self, victim: IpNet) {
        let attacks = Vec::from_iter(self.open.values().filter(|attack| attack.victim == Some(victim)));
        let reported_peak =
            Rate::reported(attacks.iter().map(|own| (own.size().reported, own.basis == Basis::Guard)));
        let growth = |own: &&Attack| Growth {
            id: own.id.clone(),
            victim,
            routers: own.routers,
            peak: own.size().sure,
            trimmed_peak: self.trimmed.unwrap_or(own.size().sure),
            reported_peak,
        };
        self.plan.on_growth(&Vec::from_iter(attacks.iter().map(growth)));
    }

    pub fn reported_routes(&self) -> Vec<ReportedRoute> {
        self.report.0.values().filter_map(|row| ReportedRoute::of(row, &self.report.1.receivers)).collect()
    }

    pub fn as_senior(&self) -> Seniors {
        let routes = Some(self.reported_routes());
        let senior = Senior { is_working: true, notifying: None, heard_ms: self.now.wall, routes };
        [(self.report.1.receivers["out"].clone(), senior)].into()
    }

    fn send_report(&mut self) {
        self.plan.add_to(&mut self.report.1);
        self.reported_at = self.now.wall;
        for (number, row) in
            self.plan.take_list_changes(if self.is_unheard { 0 } else { u64::MAX }, usize::MAX)
        {
            self.reported_changes += 1;
            self.report.0.remove(&number);
            self.report.0.extend(row.map(|row| (number, row)));
        }
    }

    pub fn read_orders(&mut self) {
        self.orders.retain(|order| order.expires_ms.is_none_or(|expires| self.now.wall < expires));
        self.plan.on_orders(&self.orders, self.now.wall);
        if self.plan.needs_last_report() {
            self.plan.on_last_report(self.reported_routes(), self.reported_at, &self.report.1);
            self.report.0.clear();
        }
        if self.plan.needs_past_orders() {
            self.plan.on_past_unconfirmed(&self.past_unconfirmed);
            self.plan.on_past_orders(&self.past_orders);
        }
    }

    /// Returns whether that changed what is missing.
    pub fn read_history(&mut self) -> bool {
        let missing = self.plan.missing();
        for (region, after) in &missing {
            let page = self.ledger.iter().filter(|verdict| verdict.region == *region && verdict.seq > *after);
            let is_lost = |verdict: &&Verdict| self.lost.contains(&verdict.seq);
            let lost = Some(page.clone().take_while(is_lost).count() as u64).filter(|count| *count > 0);
            let verdicts =
                page.skip_while(is_lost).take_while(|own| !is_lost(own)).take(50).cloned().collect();
            self.plan.on_history(region, *after, VerdictPage { verdicts, lost });
        }
        missing != self.plan.missing()
    }

    /// Saves the facts and makes the deliveries, and returns whether there were any.
    pub fn flush(&mut self) -> bool {
        let mut has_any = false;
        loop {
            let (Outgoing { deliveries, updates, delivered }, facts) =
                (self.plan.poll(), self.plan.take_facts());
            if self.checks_invariants
                && !facts.iter().all(|fact| matches!(fact, Fact::Calm(..) | Fact::Mark(..)))
            {
                self.plan.planner.check_invariants();
            }
            self.told.extend(delivered.iter().map(|(_, news)| line(news)));
            if self.is_up && !self.plan.needs_last_report() {
                self.send_report();
            }
            let has_facts = !facts.is_empty();
            self.unsaved.extend(facts);
            if !self.is_disk_full {
                self.unsaved.drain(..).for_each(|fact| self.saved.apply(fact));
                self.plan.on_saved(self.plan.effects.facts_taken);
            }
            let has_sent = self.converse(updates) || !deliveries.is_empty();
            if !has_sent && !has_facts {
                return has_any;
            }
            has_any |= has_sent;
            deliveries.into_iter().for_each(|delivery| self.deliver(delivery));
        }
    }

    /// Returns whether a speaker had anything to say.
    fn converse(&mut self, updates: Vec<(Speaker, floodwatch_routes::Update)>) -> bool {
        let has_updates = !updates.is_empty();
        for (speaker, update) in updates {
            self.speakers.get_mut(&speaker).unwrap().receive(update);
        }
        let linked = Vec::from_iter(self.plan.speakers().cloned());
        for speaker in &linked {
            self.speakers.entry(speaker.clone()).or_default();
        }
        let mut has_notices = false;
        for (name, speaker) in &mut self.speakers {
            for notice in speaker.notices(linked.contains(name)) {
                self.plan.on_notice(name, notice);
                has_notices = true;
            }
        }
        if self.checks_invariants && (has_updates || has_notices) {
            let routes = self
                .speakers
                .values()
                .flat_map(|speaker| speaker.tables.values())
                .flat_map(|own| own.routes());
            let routes = routes.map(|route| (route.target(), Measure::of(route)));
            self.in_force =
                routes.map(|(target, measure)| (target, (measure.action, rule(target, measure)))).collect();
        }
        has_notices
    }

    fn deliver(&mut self, delivery: Delivery) {
        match &delivery.event.news {
            News::Alerts(_) | News::Sync(_) => {}
            _ => {
                self.tries += 1;
                self.victims.clone_from(&delivery.event.victims);
            }
        }
        let line = line(&delivery.event.news);
        if self.hangs.iter().any(|words| line.contains(words)) {
            return self.hung.push(delivery);
        }
        if self.fails.iter().any(|words| line.contains(words)) {
            return self
                .plan
                .on_outcome(&delivery, Err(Failure { is_refusal: self.refuses, ..Failure::default() }));
        }
        self.obey(&delivery);
        self.told.extend((!delivery.event.repeat && line != "alerts").then_some(line));
        self.plan.on_outcome(&delivery, Ok(()));
    }

    pub fn obey(&mut self, delivery: &Delivery) {
        let is_new = self.keys.insert(delivery.event.news.key());
        match &delivery.event.news {
            News::Announce(route) => {
                self.in_force_by_key.insert(route.target);
                self.in_force_by_word.insert((route.target, route.measure.action));
                _ = self
                    .in_force
                    .insert(route.target, (route.measure.action, rule(route.target, route.measure)))
            }
            News::Withdraw(route, _) => {
                self.in_force.remove(&route.target);
                self.in_force_by_word.remove(&(route.target, route.measure.action));
                self.in_force_by_key.retain(|own| !is_new || *own != route.target);
            }
            News::Alerts(alerts) => self.alerts.push(alerts.clone()),
            News::Sync(sync) => self.syncs.push(sync.clone()),
            News::Verdict(_) => {}
        }
    }

    pub fn wait(&mut self, seconds: u32) {
        self.wait_ms(1_000 * seconds);
    }

    pub fn wait_ms(&mut self, ms: u32) {
        for _ in 0..ms / STEP.as_millis() as u32 {
            self.leap(STEP);
        }
    }

    pub fn leap(&mut self, time: Duration) {
        self.now = self.now + time;
        self.plan.set_time(self.now);
        if self.is_up {
            self.settle();
        }
    }

    pub fn restart_without_cluster(&mut self) {
        let rules = self.next_rules.take().unwrap_or_else(|| self.plan.rules().clone());
        self.plan = Plan::new(self.now, "test".into(), rules, self.saved.clone());
        self.speakers.values_mut().for_each(FakeSpeaker::lose_controller);
        (self.is_up, self.is_disk_full) = (true, self.is_disk_full && self.stays_full);
        self.unsaved.clear();
        self.hung.clear();
        self.flush();
    }

    /// The controller crashes, and its rules are changed before it starts again.
    pub fn restart_with(&mut self, more: &str) {
        self.next_rules = Some(rules(more));
        self.restart();
    }

    pub fn restart_empty(&mut self) {
        self.saved = State::default();
        self.saved.note_loss();
        self.restart();
    }

    pub fn restart(&mut self) {
        self.restart_without_cluster();
        self.read_orders();
        self.list_open_attacks();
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

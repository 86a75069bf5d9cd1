//! Keeps the plan up with the cluster, whatever the outputs are doing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use floodwatch_client::cli::ClusterArgs;
use floodwatch_client::{AttackFeed, AttackUpdate, Client, Error, PrefixCopy, clock, is_confirmed};
use floodwatch_daemon::hops;
use floodwatch_model::effect::Passing;
use floodwatch_model::growth::{Growth, GrowthPage};
use floodwatch_model::header::AttackHeaders;
use floodwatch_model::listed::Listed;
use floodwatch_model::mitigation::OrderPage;
use floodwatch_model::names::RegionName;
use floodwatch_model::status::{Statuses, VerdictPage};
use floodwatch_model::time::{LEASE, UnixMs};
use floodwatch_model::unconfirmed::UnconfirmedPage;
use floodwatch_model::update::LastOrders;
use itertools::Itertools;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep, timeout};

use super::reported::{Identity, LastRun, last_run, read_seniors};
use crate::listing::{Seniors, Twin};
use crate::plan::{Asked, Backlog, Plan, Trial};
use crate::planner::{Clocks, is_watched};
use crate::rules::Rows;
use crate::sizes::Sizes;

/// Under half a millisecond of planning. The loop takes one input between two slices, and a new route needs several.
const SIZES_AT_ONCE: usize = 12;
const SENIORS_EVERY: Duration = Duration::from_secs(1);
/// A start waits this long to hear what other controllers have chosen, and what the last run has left.
const WAIT_FOR_SENIORS: Duration = Duration::from_secs(1);
const PREFIXES_EVERY: Duration = Duration::from_secs(1);
const PAUSE_AFTER_FAILED_READ: Duration = Duration::from_millis(200);
const OUT_OF_TOUCH_AFTER: Duration = Duration::from_secs(3);
/// For so many seconds the files are read again in the hope of a new token. Then the controller ends, so
/// that it is not taken for working.
const TRIES_FOR_A_TOKEN: u32 = 10;

pub enum Input {
    Feed(AttackUpdate),
    Past(Option<(OrderPage, Option<UnconfirmedPage>)>),
    Sizes(Option<GrowthPage>),
    Passing(Asked, Option<Passing>),
    Trial(Trial, Option<AttackHeaders>),
    LastRun(Option<Box<LastRun>>),
    /// The other controllers' reports. `None` if they could not be fetched.
    Seniors(Seniors, Option<Vec<Twin>>),
    Proof(Clocks, Option<Statuses>),
    /// The copy comes back, with what the policies need of it if it has changed, and when a read that worked began.
    Prefixes(PrefixCopy, Option<(Vec<Listed>, Rows)>, Option<UnixMs>),
    History((RegionName, u64), Result<VerdictPage, Error>),
    /// A client with a new token, or None if the old one works after all.
    Access(Result<Option<Client>>),
    /// A client from files that have changed, if the cluster answers it.
    Files(Option<Client>),
}

/// What must start anew after an input.
pub enum Renewal {
    /// The last run's report has been read, and may be replaced.
    Reports,
    /// All that uses `client`, which has changed.
    Client,
}

pub struct Intake {
    args: Arc<ClusterArgs>,
    me: Identity,
    pub client: Client,
    feed: AttackFeed,
    backlog: Backlog,
    /// What the feed has said of itself while there was a backlog. It waits for the end of that, and so does the feed.
    held_back: Option<AttackUpdate>,
    /// Whether the plan has yet to be given the feed's open attacks. Those wait for the orders that may release them.
    is_behind: bool,
    /// When the plan was last given the orders and the cluster's time.
    orders_given: Option<Instant>,
    /// The last order of each ledger that the plan has taken in.
    pub last_orders: LastOrders,
    in_touch: Instant,
    tasks: JoinSet<Input>,
    /// Set when a report has not reached its server, which the streams may not be following.
    pub has_missed_a_server: Arc<AtomicBool>,
    reading: BTreeSet<(RegionName, u64)>,
    /// Since when those reads have failed.
    unread: BTreeMap<(RegionName, u64), Instant>,
    is_reading_past_orders: bool,
    sizes: Sizes,
    /// What the plan has yet to be given of those.
    grown: Vec<Growth>,
    /// Those that pass a threshold, and so wait for no backlog.
    decisive: Vec<Growth>,
    is_reading_last_routes: bool,
    is_reading_seniors: bool,
    /// Whether the plan has been told what senior controllers have chosen, or that nobody can say.
    has_seniors: bool,
    is_proving: bool,
    is_reading_passing: bool,
    is_trying: bool,
    is_refused: bool,
    is_rereading: bool,
    /// Until then the board has only what the plan had seen before.
    has_statuses: bool,
    /// None while a task is refreshing it.
    prefixes: Option<PrefixCopy>,
    prefixes_due: Instant,
    /// That a policy's customer is not in that list.
    pub misnamed: Option<String>,
}

impl Intake {
    pub fn new(args: Arc<ClusterArgs>, me: Identity, client: Client, plan: &Plan) -> Self {
        let client = client.as_controller().following_orders();
        let feed = AttackFeed::knowing_orders(&client, plan.seen(), plan.remembered_orders());
        let (is_behind, orders_given, tasks, reading, sizes, is_refused) = Default::default();
        let in_touch = Instant::now();
        Self {
            args,
            me,
            client,
            feed,
            backlog: Backlog::default(),
            held_back: None,
            is_behind,
            orders_given,
            last_orders: LastOrders::new(),
            in_touch,
            has_missed_a_server: Arc::default(),
            tasks,
            reading,
            sizes,
            grown: Vec::new(),
            decisive: Vec::new(),
            is_reading_last_routes: false,
            is_reading_seniors: false,
            has_seniors: false,
            is_refused,
            unread: BTreeMap::new(),
            is_reading_past_orders: false,
            is_proving: false,
            is_reading_passing: false,
            is_trying: false,
            is_rereading: false,
            has_statuses: false,
            prefixes: Some(PrefixCopy::default()),
            prefixes_due: in_touch,
            misnamed: None,
        }
    }

    /// From the files as they are now.
    pub fn renewed(&self, plan: &Plan) -> Result<Self> {
        Ok(Self::new(self.args.clone(), self.me.clone(), self.args.client()?, plan))
    }

    /// Safe to cancel.
    pub async fn next(&mut self) -> Input {
        if let Some(update) = self.held_back.take_if(|_| self.backlog.is_empty()) {
            return Input::Feed(update);
        }
        let can_read = self.held_back.is_none() && !self.backlog.is_full(clock::now().mono);
        tokio::select! {
            update = self.feed.next(), if can_read => Input::Feed(update),
            Some(input) = self.tasks.join_next() => input.expect("a read does not panic"),
            else => std::future::pending().await,
        }
    }

    pub fn take(&mut self, input: Input, plan: &mut Plan) -> Result<Option<Renewal>> {
        match input {
            Input::Feed(AttackUpdate::Verdict { verdict, age }) if !self.is_behind => {
                hops::stamp("read", || [format!("{},{}", verdict.region, verdict.seq)]);
                self.backlog.push(verdict, age, plan);
            }
            Input::Feed(AttackUpdate::Verdict { .. }) => {}
            Input::Feed(AttackUpdate::Orders(_)) => self.give_orders(plan),
            Input::Feed(AttackUpdate::Statuses) => {
                self.has_statuses = true;
                // A `resume` with no pause before it changes no order that stands.
                let is_new = self.last_orders != *self.feed.last_orders();
                if is_new || self.orders_given.is_none_or(|given| given.elapsed() >= LEASE) {
                    self.give_orders(plan);
                }
            }
            Input::Feed(update) if !self.backlog.is_empty() => self.held_back = Some(update),
            Input::Feed(AttackUpdate::Replaced) => {
                self.is_behind = true;
                plan.on_gap();
            }
            Input::Feed(AttackUpdate::Trouble(error)) => {
                tracing::warn!("{error}");
                plan.on_gap();
                self.check_access(&error);
            }
            Input::Feed(AttackUpdate::Restored(gone)) => {
                for seen in gone {
                    tracing::error!("the ledger was restored or replaced, and {seen} is gone");
                    plan.on_rewound(&seen.region, seen.epoch);
                }
                // What is under way may be of the old ledger.
                (self.tasks, self.reading, self.sizes, self.grown, self.decisive, self.is_refused) =
                    Default::default();
                (self.is_reading_passing, self.is_trying) = (false, false);
                (self.is_proving, self.is_rereading, self.prefixes) =
                    (false, false, Some(PrefixCopy::default()));
                (self.is_reading_past_orders, self.is_reading_last_routes, self.is_reading_seniors) =
                    Default::default();
            }
            Input::Past(pages) => {
                self.is_reading_past_orders = false;
                if let Some((orders, floods)) = pages {
                    floods.iter().for_each(|page| plan.on_past_unconfirmed(&page.unconfirmed));
                    plan.on_past_orders(&orders.orders);
                }
            }
            Input::Sizes(mut page) => {
                if let Some(page) = page.as_mut().filter(|_| self.feed.is_current() && !self.is_behind) {
                    self.decisive.extend(page.attacks.extract_if(.., |growth| plan.passes_threshold(growth)));
                }
                self.sizes.on_page(page);
            }
            Input::Passing(asked, answer) => {
                self.is_reading_passing = false;
                answer.into_iter().for_each(|answer| plan.on_passing(&asked, answer));
            }
            Input::Trial(trial, answer) => {
                self.is_trying = false;
                answer.iter().for_each(|answer| plan.on_trial(&trial, answer));
            }
            Input::LastRun(last) => {
                self.is_reading_last_routes = false;
                if let Some(last) = last {
                    plan.on_last_report(last.routes, last.heard_at, &last.report);
                    return Ok(Some(Renewal::Reports));
                }
            }
            Input::Seniors(seniors, twins) => {
                (self.is_reading_seniors, self.has_seniors) = (false, true);
                plan.on_seniors(&seniors);
                plan.on_twins(twins.as_deref());
            }
            Input::Proof(clocks, statuses) => {
                self.is_proving = false;
                if let Some(statuses) = statuses {
                    plan.on_proof(clocks, &statuses.regions);
                }
            }
            Input::Prefixes(copy, selected, read_at) => {
                self.prefixes = Some(copy);
                self.prefixes_due =
                    Instant::now() + read_at.map_or(PAUSE_AFTER_FAILED_READ, |_| PREFIXES_EVERY);
                if let Some((prefixes, rows)) = selected {
                    plan.on_prefixes(prefixes, rows);
                    self.misnamed = plan.misnamed();
                    self.misnamed.iter().for_each(|words| tracing::warn!("{words}"));
                }
                read_at.into_iter().for_each(|time| plan.on_prefixes_read(time));
            }
            Input::History(asked, page) => {
                self.reading.remove(&asked);
                match &page {
                    Ok(page) => {
                        self.unread.remove(&asked);
                        Error::lost(&asked.0, asked.1, page)
                            .iter()
                            .for_each(|lost| tracing::error!("{lost}"));
                    }
                    Err(error) if error.is_transient() => {
                        self.unread.entry(asked.clone()).or_insert_with(Instant::now);
                    }
                    Err(_) => {}
                }
                plan.on_history(&asked.0, asked.1, page.unwrap_or_default());
            }
            Input::Files(None) => self.is_rereading = false,
            Input::Files(Some(client)) => {
                tracing::info!("its files have changed, and the cluster answers by the new ones");
                *self = Self::new(self.args.clone(), self.me.clone(), client, plan);
                return Ok(Some(Renewal::Client));
            }
            Input::Access(client) => {
                self.is_refused = false;
                if let Some(client) = client.context("the cluster no longer takes this controller's token")? {
                    tracing::info!("the cluster takes the new token");
                    *self = Self::new(self.args.clone(), self.me.clone(), client, plan);
                    return Ok(Some(Renewal::Client));
                }
            }
        }
        Ok(None)
    }

    /// Call it after each input, and several times a second. Returns whether it has more to do at once.
    pub fn review(&mut self, plan: &mut Plan) -> bool {
        self.backlog.step(plan);
        // The statuses, and the feed's open attacks, are ahead of the plan meanwhile.
        if !self.backlog.is_empty() || self.held_back.is_some() {
            self.in_touch = Instant::now();
            return true;
        }
        let statuses = if self.has_statuses { self.feed.board().statuses(clock::now()) } else { Vec::new() };
        let knows_orders = self.feed.orders(clock::now()).is_some();
        if self.has_missed_a_server.swap(false, Ordering::Relaxed) {
            self.reread_files();
        }
        if let Some(open) = self.feed.open()
            && knows_orders
            && plan.has_orders()
            && self.has_seniors
            && (!plan.needs_last_report() || self.in_touch.elapsed() >= WAIT_FOR_SENIORS)
            && !statuses.is_empty()
            && std::mem::take(&mut self.is_behind)
        {
            plan.on_open_attacks(open.values(), |id| self.feed.age(id), |it| self.feed.is_outdated_in(it));
        }
        let is_current = self.feed.is_current() && !self.is_behind;
        plan.on_statuses(&statuses, is_current);
        if is_current && knows_orders && statuses.iter().any(is_watched) {
            self.in_touch = Instant::now();
        }
        if is_current && self.grown.is_empty() {
            self.grown = self.sizes.take_known(&statuses);
        }
        self.read_what_is_missing(plan);
        self.read_reports(plan);
        is_current && plan.read_missed_verdict()
    }

    /// How many new attacks it has read that the plan has not taken.
    pub fn unplanned(&self) -> usize {
        self.backlog.unplanned()
    }

    /// Gives the plan a few of the attacks that have grown, so that no verdict waits for all. Returns whether more are left.
    pub fn give_sizes(&mut self, plan: &mut Plan, do_routes_go_first: bool) -> bool {
        let next = if do_routes_go_first || !self.decisive.is_empty() {
            &mut self.decisive
        } else {
            &mut self.grown
        };
        plan.on_growth(&next.split_off(next.len().saturating_sub(SIZES_AT_ONCE)));
        !self.decisive.is_empty() || !do_routes_go_first && !self.grown.is_empty()
    }

    /// Asks what the rules in force do: whether floods pass them, and whether one harms an address. In a dry run
    /// no router has them.
    pub fn check_rules(&mut self, plan: &mut Plan, is_dry_run: bool) {
        if !is_dry_run
            && !self.is_reading_passing
            && let Some(asked) = plan.start_passing_read()
        {
            let (client, path) =
                (self.client.clone(), format!("/v1/passing?attacks={}", asked.keys().join(",")));
            self.is_reading_passing = true;
            self.tasks.spawn(async move { Input::Passing(asked, client.fetch(&path).await.ok()) });
        }
        if !self.is_trying
            && let Some(trial) = plan.start_trial()
        {
            let client = self.client.clone();
            self.is_trying = true;
            self.tasks.spawn(async move {
                let answer = trial.run(&client).await;
                Input::Trial(trial, answer)
            });
        }
    }

    pub fn trouble(&self) -> Option<String> {
        match self.in_touch.elapsed() >= OUT_OF_TOUCH_AFTER {
            _ if self.is_refused && self.feed.orders(clock::now()).is_none() => {
                Some("its token is refused".into())
            }
            true => Some("it is out of touch with the cluster, or every region reads unknown".into()),
            false => {
                let mut unread =
                    self.unread.iter().filter(|(_, since)| since.elapsed() >= OUT_OF_TOUCH_AFTER);
                let ((region, after), _) = unread.next()?;
                Some(format!("no server gives it the verdicts of {region} after number {after}"))
            }
        }
    }

    fn give_orders(&mut self, plan: &mut Plan) {
        let now = clock::now();
        if let Some((orders, cluster_time)) = self.feed.orders(now).zip(self.feed.cluster_time(now)) {
            plan.on_orders(orders, cluster_time);
            plan.on_order_progress(self.feed.order_progress());
            // The plan holds orders back only until it has taken in its first list.
            if plan.has_orders() {
                self.last_orders.clone_from(self.feed.last_orders());
            }
            self.orders_given = Some(Instant::now());
        }
    }

    fn read_past(&mut self, unconfirmed_since: Option<UnixMs>) {
        let client = self.client.clone();
        self.tasks.spawn(async move {
            let read = async {
                let floods = match unconfirmed_since {
                    Some(UnixMs(since)) => {
                        Some(client.fetch(&format!("/v1/unconfirmed?since={since}&limit=1000")).await.ok()?)
                    }
                    None => None,
                };
                Some((client.fetch("/v1/orders?all=true").await.ok()?, floods))
            };
            let pages = read.await;
            if pages.is_none() {
                sleep(PAUSE_AFTER_FAILED_READ).await;
            }
            Input::Past(pages)
        });
    }

    fn read_what_is_missing(&mut self, plan: &Plan) {
        if plan.needs_past_orders() && !std::mem::replace(&mut self.is_reading_past_orders, true) {
            self.read_past(plan.needs_unconfirmed_since());
        }
        let missing = plan.missing();
        self.unread.retain(|asked, _| missing.contains(asked));
        for asked in missing.into_iter().filter(|asked| self.reading.insert(asked.clone())) {
            let client = self.client.clone();
            self.tasks.spawn(async move {
                let page = client.verdicts(&asked.0, asked.1).await;
                if !page.as_ref().is_ok_and(|page| page.end(asked.1) > asked.1) {
                    sleep(PAUSE_AFTER_FAILED_READ).await;
                }
                Input::History(asked, page)
            });
        }
        if plan.rules().policies.need_list()
            && let Some(mut copy) = self.prefixes.take()
        {
            let (client, is_named) = (self.client.clone(), plan.rules().policies.customer_filter());
            let pause = self.prefixes_due.saturating_duration_since(Instant::now());
            let read_at = plan.cluster_now().map(|now| now + pause);
            self.tasks.spawn(async move {
                sleep(pause).await;
                match copy.refresh(&client).await {
                    Ok(true) => {
                        let select =
                            move || ((copy.select(is_named), Rows::new(copy.prefixes().collect())), copy);
                        let (selected, copy) = spawn_blocking(select).await.expect("a panic aborts");
                        Input::Prefixes(copy, Some(selected), read_at)
                    }
                    Ok(false) => Input::Prefixes(copy, None, read_at),
                    Err(_) => Input::Prefixes(copy, None, None),
                }
            });
        }
        let clocks = plan.unproven();
        if !clocks.is_empty() && !std::mem::replace(&mut self.is_proving, true) {
            let (client, ledger) = (self.client.clone(), self.feed.board().ledger().cloned());
            self.tasks.spawn(async move {
                let statuses = client.confirmed_statuses(&ledger).await;
                if statuses.as_ref().is_none_or(|own| !own.regions.iter().all(is_confirmed)) {
                    sleep(PAUSE_AFTER_FAILED_READ).await;
                }
                Input::Proof(clocks, statuses)
            });
        }
        if plan.needs_sizes()
            && let Some(read) = self.sizes.read(&self.client)
        {
            self.tasks.spawn(async move { Input::Sizes(read.await) });
        }
    }

    fn read_reports(&mut self, plan: &Plan) {
        if plan.needs_last_report() && !std::mem::replace(&mut self.is_reading_last_routes, true) {
            let (client, name) = (self.client.clone(), self.me.name.clone());
            self.tasks.spawn(async move {
                let last = last_run(&client, &name).await.ok().map(Box::new);
                if last.is_none() {
                    sleep(PAUSE_AFTER_FAILED_READ).await;
                }
                Input::LastRun(last)
            });
        }
        if !std::mem::replace(&mut self.is_reading_seniors, true) {
            let (client, me, wanted) = (self.client.clone(), self.me.clone(), plan.wanted_twins());
            let contested =
                plan.receivers().into_values().filter(|_| !self.has_seniors || plan.has_queue()).collect();
            let (pause, patience) = if self.has_seniors {
                (SENIORS_EVERY, Duration::MAX)
            } else {
                (Duration::ZERO, WAIT_FOR_SENIORS)
            };
            self.tasks.spawn(async move {
                sleep(pause).await;
                let seniors = timeout(patience, read_seniors(&client, &me, contested, wanted)).await;
                let (seniors, twins) = seniors.ok().and_then(Result::ok).unzip();
                Input::Seniors(seniors.unwrap_or_default(), twins)
            });
        }
    }

    fn check_access(&mut self, error: &Error) {
        if !error.is_refused_with(&[401, 403]) {
            self.reread_files();
        } else if !std::mem::replace(&mut self.is_refused, true) {
            let (args, old) = (self.args.clone(), self.client.clone());
            self.tasks.spawn(async move { Input::Access(regain_access(&args, &old).await) });
        }
    }

    fn reread_files(&mut self) {
        if !std::mem::replace(&mut self.is_rereading, true) {
            let (args, old) = (self.args.clone(), self.client.clone());
            self.tasks.spawn(async move { Input::Files(args.reread(old).await) });
        }
    }
}

async fn regain_access(args: &ClusterArgs, old: &Client) -> Result<Option<Client>> {
    let mut tries = 0;
    while old.check_access().await.is_err() {
        let renewed = async {
            let client = args.client()?;
            client.check_access().await?;
            anyhow::Ok(Some(client))
        };
        tries += 1;
        match renewed.await {
            Err(_) if tries <= TRIES_FOR_A_TOKEN => sleep(Duration::from_secs(1)).await,
            outcome => return outcome,
        }
    }
    Ok(None)
}

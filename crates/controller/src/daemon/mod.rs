//! The loop around the plan. It never waits for a server, an output or the disk.

mod dry_run;
mod intake;
mod metrics;
mod order_log;
mod outputs;
mod reported;
mod speakers;
mod status;

use std::collections::HashSet;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use floodwatch_client::cli::ClusterArgs;
use floodwatch_client::{Client, clock};
use floodwatch_config::{folder_of, make_private_folder};
use floodwatch_daemon::signals::{Signal, Signals};
use floodwatch_daemon::systemd::{Pulse, bad_configuration};
use floodwatch_daemon::{dns, health};
use floodwatch_model::time::UnixMs;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use self::dry_run::Tally;
use self::intake::{Input, Intake, Renewal};
use self::order_log::OrderLog;
use self::outputs::{Built, Outputs};
use self::reported::Identity;
use self::speakers::Speakers;
use self::status::{Reporter, Status};
use crate::event::News;
use crate::mining::Outcome;
use crate::notify::{self, Channels, Notifications};
use crate::output::Mention;
use crate::plan::{Outgoing, Plan};
use crate::rules::Rules;
use crate::shared_list::SharedList;
use crate::state::{Fact, Journal, Progress, State, StateDir};

/// How often the holds are run and the status is published, if nothing arrives.
const TICK: Duration = Duration::from_millis(100);
/// A new route that the ledger could give back waits this long for its record to be synced. If the disk is slower and the machine then
/// crashes, the verdict that asked for it is read again, since the mark after it was not saved either.
const WAIT_FOR_DISK: Duration = Duration::from_millis(2);
/// While there is a backlog of new routes, the state folder, the servers' list and sizes that pass no threshold wait this long,
/// and then get a tick. To the plan that is a slow disk. `journal/controller-follows-changes.md` has the gains.
const ROUTES_GO_FIRST_FOR: Duration = Duration::from_secs(1);
/// A third of a millisecond of work. The list is brought up to date by so many rows at a time, so that no route waits for
/// a campaign's. What is left after `ROUTES_GO_FIRST_FOR` is done at once.
const ROWS_AT_ONCE: usize = 64;
const WAIT_AT_EXIT: Duration = Duration::from_secs(2);

pub struct Settings {
    pub cluster: Arc<ClusterArgs>,
    pub rules: Option<PathBuf>,
    pub name: String,
    pub listen: Option<SocketAddr>,
    pub mode: Mode,
}

pub enum Mode {
    Act { state_dir: PathBuf },
    DryRun { json: bool, hold: Option<Duration>, lasts: Option<Duration> },
}

/// Where the plan's facts go.
enum Memory {
    Disk { journal: Journal, progress: watch::Receiver<Progress>, _locked: StateDir },
    Tally(Tally),
}

impl Memory {
    /// How many facts are on the disk, once the writer has news.
    async fn saved(&mut self) -> Option<u64> {
        let Self::Disk { progress, .. } = self else { return None };
        progress.changed().await.ok()?;
        Some(progress.borrow_and_update().saved)
    }
}

struct Controller {
    settings: Settings,
    plan: Plan,
    intake: Intake,
    outputs: Outputs,
    order_log: OrderLog,
    speakers: Speakers,
    /// None in a dry run.
    notifications: Option<Notifications>,
    memory: Memory,
    status: watch::Sender<Status>,
    list: Arc<Mutex<SharedList>>,
    /// When it last did the work that a backlog puts off.
    caught_up_at: Instant,
    /// Since when the list is being brought up to date. The next status waits for that.
    listing_since: Option<Instant>,
    reports: JoinSet<()>,
    mining: JoinSet<Outcome>,
    /// Why the last reload was refused.
    bad_rules: Option<String>,
}

pub async fn run(settings: Settings) -> Result<()> {
    let mut signals = Signals::listen()?;
    let folder = settings.rules.as_deref().map_or(Path::new("."), folder_of).to_owned();
    let prints = if let Mode::DryRun { json, .. } = settings.mode { Some(json) } else { None };
    let (client, mut outputs) =
        (settings.cluster.client().map_err(bad_configuration)?, Outputs::new(folder, prints)?);
    settings.load(&outputs, &client).map_err(bad_configuration)?;
    let status = watch::Sender::new(Status::default());
    if let Some(address) = settings.listen {
        health::start(address, status.subscribe())?;
    }
    if let Mode::Act { state_dir } = &settings.mode {
        make_private_folder(state_dir)?;
        dns::remember_in(state_dir.join("names"));
    }
    let start = async {
        client.check_access().await?;
        let Mode::Act { state_dir } = &settings.mode else { return Ok(None) };
        let state_dir = state_dir.clone();
        spawn_blocking(move || StateDir::lock(&state_dir).map(Some)).await?
    };
    let dir = tokio::select! {
        dir = start => dir?,
        () = async { while signals.next().await != Signal::Stop {} } => return Ok(()),
    };
    // A standby may have waited for months.
    let client = settings.cluster.client()?;
    let (rules, built, channels) = settings.load(&outputs, &client)?;
    // A dry run has left nothing behind, so it has no past order to look into.
    let blank = State { last_order: Some(State::EVERY_ORDER), ..State::default() };
    let state = dir.as_ref().map_or(Ok(blank), |dir| dir.load(&rules))?;
    let mut plan = Plan::new(clock::now(), settings.name.as_str().into(), rules, state.clone());
    outputs.install(built, &plan);
    let speakers = match &settings.mode {
        Mode::Act { state_dir } => Speakers::new(state_dir.clone()),
        Mode::DryRun { .. } => Speakers::new(PathBuf::new()),
    };
    let memory = match dir {
        Some(dir) => {
            let journal = dir.keep(state)?;
            Memory::Disk { progress: journal.progress(), journal, _locked: dir }
        }
        None => {
            plan.on_saved(u64::MAX);
            plan.on_last_report(Vec::new(), Default::default(), &Default::default());
            Memory::Tally(Tally::default())
        }
    };
    plan.outputs().iter().for_each(|output| tracing::info!("output {} is starting", output.name));
    channels.keys().for_each(|name| tracing::info!("notify.{name} is starting"));
    let me = Identity { name: settings.name.as_str().into(), started_ms: clock::now().wall };
    status.send_modify(|status| status.report.started_ms = me.started_ms);
    let intake = Intake::new(settings.cluster.clone(), me, client, &plan);
    let notifications = match &settings.mode {
        Mode::Act { state_dir } => Some(Notifications::start(state_dir, intake.client.clone(), channels)?),
        Mode::DryRun { .. } => None,
    };
    let mut controller = Controller {
        settings,
        plan,
        intake,
        outputs,
        order_log: OrderLog::default(),
        speakers,
        notifications,
        memory,
        status,
        list: Arc::default(),
        caught_up_at: Instant::now(),
        listing_since: None,
        reports: JoinSet::new(),
        mining: JoinSet::new(),
        bad_rules: None,
    };
    let outcome = controller.run(&mut signals).await;
    controller.finish().await.and(outcome)
}

impl Settings {
    fn load(&self, outputs: &Outputs, client: &Client) -> Result<(Rules, Built, Channels)> {
        let mut rules = self.rules.as_deref().map_or_else(|| Ok(Rules::allowing_all()), Rules::load)?;
        let peers = rules.peers()?;
        if let Mode::DryRun { hold, .. } = self.mode {
            rules = dry_run::printing(Rules { hold: hold.unwrap_or(rules.hold), ..rules });
        }
        ensure!(
            !rules.profiles.is_empty() || !rules.notify.is_empty(),
            "the rules have no [output.NAME] table: add one, or use --dry-run"
        );
        let path = self.rules.as_deref().unwrap_or(Path::new(""));
        let server = client.servers().first().map_or("", String::as_str);
        let build = || {
            floodwatch_bgp::check_passwords(&peers)?;
            anyhow::Ok((outputs.build(&rules, server)?, notify::channels(&rules, &outputs.folder, server)?))
        };
        let (built, channels) = build().with_context(|| format!("in {}", path.display()))?;
        Ok((rules, built, channels))
    }
}

impl Controller {
    async fn run(&mut self, signals: &mut Signals) -> Result<()> {
        let lasts = if let Mode::DryRun { lasts, .. } = self.settings.mode { lasts } else { None };
        let mut end = std::pin::pin!(sleep(lasts.unwrap_or(Duration::MAX)));
        let (mut wake, mut tick, mut pulse) = (Instant::now(), Instant::now(), Pulse::default());
        loop {
            let (mut input, mut outcome, mut notice, mut signal, mut saved) = (None, None, None, None, None);
            let mut mined = None;
            // The timer is always due amid a backlog, and must not keep an input waiting. Only the cluster and the outputs
            // can have news without end, and each turn takes all of the outputs'.
            tokio::select! {
                biased;
                next = signals.next() => signal = Some(next),
                () = &mut end => signal = Some(Signal::Stop),
                next = self.speakers.next() => notice = Some(next),
                Some(next) = self.memory.saved() => saved = Some(next),
                Some(next) = self.mining.join_next() => mined = Some(next.expect("a panic aborts")),
                next = self.intake.next() => input = Some(next),
                Some(next) = self.outputs.next() => outcome = Some(next),
                () = sleep_until(wake) => {}
            }
            self.plan.set_time(clock::now());
            saved.into_iter().for_each(|facts| self.plan.on_saved(facts));
            mined.into_iter().for_each(|outcome| self.plan.on_mined(outcome));
            match signal {
                Some(Signal::Stop) => return Ok(()),
                Some(Signal::Reload) => self.reload(),
                None => {}
            }
            match input.as_ref().zip(self.notifications.as_ref()) {
                Some((Input::Seniors(seniors, twins), notifications)) => {
                    notifications.on_others(seniors, twins.clone())
                }
                Some((Input::LastRun(Some(last)), notifications)) => {
                    let has_run = last.heard_at > UnixMs(0);
                    self.order_log.begin(if has_run { last.heard_at } else { clock::now().wall });
                    notifications.on_last_run(&last.report, last.heard_at)
                }
                _ => {}
            }
            match input.map(|input| self.intake.take(input, &mut self.plan)).transpose()?.flatten() {
                Some(Renewal::Client) => {
                    self.notifications.iter().for_each(|own| own.renew(self.intake.client.clone(), None));
                    self.start_reports();
                }
                Some(Renewal::Reports) => self.start_reports(),
                None => {}
            }
            for (delivery, outcome) in self.outputs.ended(outcome, self.plan.orders()) {
                self.plan.on_outcome(&delivery, outcome);
            }
            if let Some((speaker, notice)) = notice {
                self.plan.on_notice(&speaker, notice);
            }
            let (has_more, do_routes_go_first) =
                (self.intake.review(&mut self.plan), self.do_routes_go_first());
            let has_more = has_more | self.intake.give_sizes(&mut self.plan, do_routes_go_first);
            self.act()?;
            self.intake.check_rules(&mut self.plan, matches!(self.memory, Memory::Tally(_)));
            for job in self.plan.start_mining() {
                self.mining.spawn(job.run(self.intake.client.clone()));
            }
            if Instant::now() >= tick {
                tick = Instant::now() + TICK;
                if matches!(self.memory, Memory::Disk { .. }) && self.speakers.has_unlinked_speaker() {
                    self.plan.on_own_speaker_found();
                }
                if !self.do_routes_go_first() {
                    self.listing_since.get_or_insert_with(Instant::now);
                } else if self.listing_since.is_none() {
                    self.publish(false);
                }
                if self.outputs.has_syslog() {
                    let orders = self.order_log.poll(&self.intake.client, &self.intake.last_orders);
                    self.outputs.mention(orders.into_iter().map(Mention::Order).collect());
                }
                if !self.has_backlog() || self.caught_up_at.elapsed() >= ROUTES_GO_FIRST_FOR + TICK {
                    self.caught_up_at = Instant::now();
                }
                pulse.beat(None);
            }
            let has_more = has_more | self.update_list();
            let due = self.plan.next_timer().map(|due| Instant::now() + due.since(clock::now().mono));
            wake = if has_more { Instant::now() - TICK } else { due.map_or(tick, |due| due.min(tick)) };
        }
    }

    fn has_backlog(&self) -> bool {
        self.plan.has_backlog(self.intake.unplanned())
    }

    fn do_routes_go_first(&self) -> bool {
        matches!(self.memory, Memory::Disk { .. })
            && self.has_backlog()
            && self.caught_up_at.elapsed() < ROUTES_GO_FIRST_FOR
    }

    fn act(&mut self) -> Result<()> {
        let (Outgoing { deliveries, updates, delivered }, timeout) =
            (self.plan.poll(), self.plan.rules().timeout);
        for (speaker, update) in updates {
            self.speakers.send(&speaker, update);
        }
        self.speakers.keep(self.plan.speakers());
        self.outputs.on_delivered(delivered, self.plan.orders());
        let facts = if self.do_routes_go_first() { Vec::new() } else { self.plan.take_facts() };
        let place =
            |fact: &Fact| if let Fact::Route(_, target, Some(_)) = fact { Some(*target) } else { None };
        let placed =
            HashSet::<_>::from_iter(facts.iter().filter(|_| !deliveries.is_empty()).filter_map(place));
        let awaited = match &mut self.memory {
            Memory::Tally(tally) => {
                tally.take(facts, &self.plan);
                None
            }
            Memory::Disk { journal, .. } => Some((journal.write(facts)?, &*journal)),
        };
        for delivery in deliveries {
            let is_new =
                matches!(&delivery.event.news, News::Announce(route) if placed.contains(&route.target));
            let saved = awaited
                .filter(|_| is_new && !delivery.event.repeat)
                .map(|(change, journal)| saved(journal.progress(), (change, Instant::now() + WAIT_FOR_DISK)));
            self.outputs.deliver(
                delivery,
                self.intake.client.clone(),
                timeout,
                futures_util::future::OptionFuture::from(saved),
            );
        }
        Ok(())
    }

    fn reload(&mut self) {
        let mut reload = || {
            let intake = self.intake.renewed(&self.plan)?;
            let (rules, built, channels) = self.settings.load(&self.outputs, &intake.client)?;
            self.plan.set_rules(rules);
            self.outputs.install(built, &self.plan);
            self.notifications
                .iter()
                .for_each(|own| own.renew(intake.client.clone(), Some(channels.clone())));
            self.intake = intake;
            anyhow::Ok(())
        };
        self.bad_rules = reload().err().map(|error| format!("it keeps its old rules: {error:#}"));
        match &self.bad_rules {
            Some(why) => tracing::error!("{why}"),
            None => {
                tracing::info!("the new rules are in force");
                self.start_reports();
            }
        }
    }

    fn start_reports(&mut self) {
        if matches!(self.memory, Memory::Tally(_)) || self.plan.needs_last_report() {
            return;
        }
        // The former reporters may run for a moment more, so they keep a list of their own.
        let list = self.list.lock().for_new_reporters();
        self.list = Arc::new(list.into());
        let reporter = |server| Reporter {
            args: self.settings.cluster.clone(),
            client: self.intake.client.clone(),
            server,
            name: self.settings.name.as_str().into(),
            statuses: self.status.subscribe(),
            list: self.list.clone(),
            has_missed: self.intake.has_missed_a_server.clone(),
        };
        self.reports = (0..self.intake.client.servers().len()).map(|server| reporter(server).run()).collect();
    }

    /// Returns whether more rows are left.
    fn update_list(&mut self) -> bool {
        let Some(since) = self.listing_since else { return false };
        let most = if since.elapsed() < ROUTES_GO_FIRST_FOR { ROWS_AT_ONCE } else { usize::MAX };
        let mut list = self.list.lock();
        let changes = self.plan.take_list_changes(list.heard, most);
        list.apply(changes);
        drop(list);
        if !self.plan.has_list_changes() {
            self.listing_since = None;
            self.publish(true);
        }
        self.listing_since.is_some()
    }

    fn publish(&mut self, is_list_current: bool) {
        let unsaved = if let Memory::Disk { journal, .. } = &self.memory { journal.error() } else { None };
        let counts = self.list.lock().counts.clone();
        if let Some(notifications) = &self.notifications {
            notifications.set_routes(
                (self.plan.lists_open_attacks() && self.plan.may_mitigate()).then(|| self.list.clone()),
            );
        }
        self.status.send_modify(|Status { at, report, counts: published, deliveries }| {
            let misconfigured = || self.bad_rules.clone().or_else(|| self.intake.misnamed.clone());
            report.trouble =
                self.intake.trouble().or(unsaved).or_else(misconfigured).or_else(|| self.plan.trouble());
            report.outputs = self.plan.outputs();
            report.orders_taken.clone_from(&self.intake.last_orders);
            if is_list_current {
                report.last_orders.clone_from(&self.intake.last_orders);
            }
            self.plan.add_to(report);
            self.notifications.iter().for_each(|own| own.add_to(report));
            (*at, *published) = (Some(Instant::now()), counts);
            deliveries.clone_from(&self.outputs.counts);
        });
    }

    async fn finish(mut self) -> Result<()> {
        self.outputs.stop().await;
        match (&mut self.memory, &self.settings.mode) {
            (Memory::Disk { journal, .. }, _) => {
                let change = journal.write(self.plan.take_facts())?;
                saved(journal.progress(), (change, Instant::now() + WAIT_AT_EXIT)).await;
            }
            (Memory::Tally(tally), Mode::DryRun { json: true, .. }) => {
                write!(io::stdout(), "{}", tally.to_json())?
            }
            (Memory::Tally(tally), _) => write!(io::stdout(), "{tally}")?,
        }
        Ok(())
    }
}

async fn saved(mut progress: watch::Receiver<Progress>, (change, until): (u64, Instant)) {
    _ = timeout_at(until, progress.wait_for(|progress| progress.changes >= change)).await;
}

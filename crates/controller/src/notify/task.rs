//! The loop around the notifiers, on a thread of its own.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use floodwatch_client::{Client, clock};
use floodwatch_model::controller_report::ControllerReport;
use floodwatch_model::mitigation::{DOWN_AFTER, OutputStatus};
use floodwatch_model::protection::RouteIndex;
use floodwatch_model::time::UnixMs;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval};

use super::customers::{self, Customers, Spellings};
use super::digest::GATHER_FOR;
use super::floods::{Change, Floods, Lane};
use super::incidents::{TwinIncidents, decode};
use super::notice::Message;
use super::notifier::Notifier;
use super::record::Record;
use super::services::Failure;
use super::{Channel, Channels, table_of};
use crate::listing::{Seniors, Twin};
use crate::rules::notify::Common;
use crate::shared_list::SharedList;

const FILE: &str = "notifications";
/// Each version only adds to the last, and what an older file lacks has a default.
const VERSION: u32 = 4;
/// From this version on, a customer's name is matched exactly.
const EXACT_NAMES: u32 = 4;
const TICK: Duration = Duration::from_millis(100);
/// After a save, or a review of the floods' routes, the next waits this many times as long as that took, so that a campaign
/// costs little.
const REST: u32 = 10;
/// A flood's end is recorded, and its notice made, well within this time after it was last seen.
const NOTICE_LAG: Duration = Duration::from_mins(1);

/// The controller's end.
pub struct Notifications {
    settings: watch::Sender<(Client, Channels)>,
    /// The notifiers' part of it.
    statuses: watch::Receiver<ControllerReport>,
    /// None until the first read, for which messages wait.
    others: watch::Sender<Option<Others>>,
    /// Its last report, and when that was heard.
    last_run: watch::Sender<(ControllerReport, UnixMs)>,
    routes: watch::Sender<Routes>,
}

/// The controller's own list. None while that says nothing of what an attack will get.
pub type Routes = Option<Arc<Mutex<SharedList>>>;

struct Others {
    seniors: Seniors,
    /// None if the last read has failed.
    twins: Option<Vec<Twin>>,
}

impl Notifications {
    pub fn start(state_dir: &Path, client: Client, channels: Channels) -> Result<Self> {
        let (settings, statuses) = (watch::Sender::new((client, channels)), watch::Sender::default());
        let handle = Self {
            statuses: statuses.subscribe(),
            settings,
            others: Default::default(),
            last_run: Default::default(),
            routes: Default::default(),
        };
        let (file, settings) = (state_dir.join(FILE), handle.settings.subscribe());
        let (others, last_run) = (handle.others.subscribe(), handle.last_run.subscribe());
        let routes = handle.routes.subscribe();
        crate::threads::dedicated("notify")?.spawn(run(file, settings, statuses, others, last_run, routes));
        Ok(handle)
    }

    /// With no `channels`, those stay as they are.
    pub fn renew(&self, client: Client, channels: Option<Channels>) {
        self.settings.send_modify(|own| *own = (client, channels.unwrap_or_else(|| own.1.clone())));
    }

    pub fn set_routes(&self, routes: Routes) {
        self.routes.send_replace(routes);
    }

    pub fn on_others(&self, seniors: &Seniors, twins: Option<Vec<Twin>>) {
        let notifying = seniors.iter().filter(|(_, senior)| senior.notifying.is_some());
        let seniors = notifying.map(|(receiver, own)| (receiver.clone(), own.clone())).collect();
        self.others.send_replace(Some(Others { seniors, twins }));
    }

    pub fn on_last_run(&self, report: &ControllerReport, heard_at: UnixMs) {
        // The notifiers of 0.6.0 did not say how far they had come.
        let had = |name: &SmolStr| report.outputs.iter().any(|own| own.name == table_of(name));
        let ran_until = self.settings.borrow().1.keys().any(had).then(|| heard_at - NOTICE_LAG);
        let notified_until_ms = report.notified_until_ms.or(ran_until);
        self.last_run.send_replace((ControllerReport { notified_until_ms, ..report.clone() }, heard_at));
    }

    pub fn add_to(&self, report: &mut ControllerReport) {
        let own = self.statuses.borrow().clone();
        report.outputs.extend(own.outputs);
        (report.notifying, report.notified_regions) = (own.notifying, own.notified_regions);
        // The last run's word stands until this one has caught up, or else a folder that is lost now would take it along.
        let (last, _) = &*self.last_run.borrow();
        (report.notified_until_ms, report.incidents) = match own.notified_until_ms {
            None if !self.settings.borrow().1.is_empty() => (last.notified_until_ms, last.incidents.clone()),
            _ => (own.notified_until_ms, own.incidents),
        };
    }
}

/// By the name of their channel.
type Notifiers = BTreeMap<SmolStr, Notifier>;

#[derive(Default, Serialize, Deserialize)]
struct Saved<N = Notifiers, R = Record> {
    version: u32,
    notifiers: N,
    /// Version 1 has none.
    record: Option<R>,
}

#[derive(Default)]
struct Task {
    notifiers: Notifiers,
    channels: Channels,
    /// Each channel's, with the customers that its names mean.
    keys: BTreeMap<SmolStr, Common>,
    /// None while there is nobody to tell.
    floods: Option<Floods>,
    /// Each with its channel's name and destination.
    sending: JoinSet<(SmolStr, SmolStr, Result<(), Failure>)>,
    /// The cluster's time up to which it has read every region. None until the last run's report has come.
    read_until: Option<UnixMs>,
    has_last_run: bool,
    /// Such a state has no record, but has all that its run had made notices of.
    is_of_format_1: bool,
    /// None until the prefix list has been read.
    customers: Option<Arc<Customers>>,
    /// By notifier: that one of its customers is not in that list.
    misnamed: BTreeMap<SmolStr, String>,
    is_unsaved: bool,
    /// Why the last save failed.
    save_error: Option<String>,
}

async fn run(
    file: PathBuf,
    mut settings: watch::Receiver<(Client, Channels)>,
    statuses: watch::Sender<ControllerReport>,
    others: watch::Receiver<Option<Others>>,
    mut last_run: watch::Receiver<(ControllerReport, UnixMs)>,
    routes: watch::Receiver<Routes>,
) {
    let Saved { notifiers, mut record, version } = load(&file).unwrap_or_else(|error| {
        tracing::error!("open attacks are told of again, since {} is unreadable: {error:#}", file.display());
        Saved::default()
    });
    let (mut task, is_blank) =
        (Task { notifiers, is_of_format_1: version == 1, ..Task::default() }, record.is_none());
    let (mut ticks, mut saving, mut next_save_at) = (interval(TICK), JoinSet::new(), Instant::now());
    let mut next_review_at = Instant::now();
    let ((new_customers, mut customers), mut following) = (watch::channel(None), JoinSet::new());
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    settings.mark_changed();
    loop {
        // Floods that were read now could not be given to a table whose customer is not known yet.
        let needs_list = task.notifiers.values().any(|own| own.spellings.needs_list());
        tokio::select! {
            changed = settings.changed() => match changed {
                Ok(()) => {
                    task.configure(settings.borrow_and_update().clone(), record.take());
                    following = JoinSet::new();
                }
                Err(_) => return,
            },
            Ok(()) = customers.changed() => task.on_customers(customers.borrow_and_update().clone()),
            Ok(()) = last_run.changed() => {
                let (last, heard_at) = last_run.borrow().clone();
                task.on_last_run(&last, heard_at, is_blank.then(|| settings.borrow().clone()));
            }
            Some(change) = async { Some(task.floods.as_mut()?.next().await) }, if !needs_list => task.on_change(&change),
            Some(sent) = task.sending.join_next() => task.on_sent(sent.expect("a delivery does not panic")),
            Some(Ok(saved)) = saving.join_next() => task.on_saved(saved),
            _ = ticks.tick() => {
                let (began, routes) = (Instant::now(), routes.borrow().clone());
                if following.is_empty() && task.needs_customers(routes.is_some()) {
                    following.spawn(customers::follow(settings.borrow().0.clone(), new_customers.clone()));
                }
                if let Some(list) = routes.filter(|_| began >= next_review_at) {
                    task.on_routes(&list);
                    next_review_at = began + REST * began.elapsed();
                }
                task.on_tick(others.borrow().as_ref());
                statuses.send_replace(task.report());
                // No message waits for the disk.
                let began = Instant::now();
                if saving.is_empty() && began >= next_save_at && std::mem::take(&mut task.is_unsaved) {
                    let (file, json) = (file.clone(), task.encode());
                    next_save_at = began + REST * began.elapsed();
                    saving.spawn_blocking(move || floodwatch_config::replace_durably(&file, &json));
                }
            }
        }
    }
}

fn load(file: &Path) -> Result<Saved> {
    let mut saved: Saved = match std::fs::read(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Saved::default()),
        json => serde_json::from_slice(&json?)?,
    };
    ensure!((1..=VERSION).contains(&saved.version), "it has version {}", saved.version);
    for notifier in saved.notifiers.values_mut().filter(|_| saved.version < EXACT_NAMES) {
        notifier.spellings = Spellings::of_earlier_release(notifier.customers.clone().unwrap_or_default());
    }
    Ok(saved)
}

/// For each `new` channel, the one of the `removed` notifiers with its destination that it is most like. None is given twice.
fn former_names<'a, 'b>(
    removed: &'a Notifiers,
    new: impl Iterator<Item = (&'b SmolStr, &'b Arc<Channel>)>,
) -> BTreeMap<&'b SmolStr, &'a SmolStr> {
    let mut pairs = BTreeSet::new();
    for (name, channel) in new {
        for (former, own) in removed.iter().filter(|(_, own)| own.destination == channel.destination) {
            pairs.insert((
                own.audience != channel.audience,
                own.customers != channel.keys.customers,
                name,
                former,
            ));
        }
    }
    let mut names = BTreeMap::new();
    for (.., name, former) in pairs {
        if !names.values().any(|&taken| taken == former) {
            names.entry(name).or_insert(former);
        }
    }
    names
}

impl Task {
    fn encode(&self) -> Vec<u8> {
        let record = self.floods.as_ref().map(|floods| &floods.record);
        serde_json::to_vec(&Saved { version: VERSION, notifiers: &self.notifiers, record })
            .expect("it is plain data")
    }

    fn on_saved(&mut self, outcome: Result<()>) {
        let error =
            outcome.err().map(|error| format!("after a restart, messages may be repeated: {error:#}"));
        if let (Some(error), None) = (&error, &self.save_error) {
            tracing::warn!("{error}");
        }
        self.is_unsaved |= error.is_some();
        self.save_error = error;
    }

    /// It is given the `settings` if the folder had no record.
    fn on_last_run(
        &mut self,
        last: &ControllerReport,
        heard_at: UnixMs,
        settings: Option<(Client, Channels)>,
    ) {
        (self.has_last_run, self.read_until) = (true, last.notified_until_ms.map(|time| time + NOTICE_LAG));
        // No message has waited for this. It reads again, from where that run had stopped.
        if let (Some(settings), Some(until)) = (settings, last.notified_until_ms) {
            let since_ms = Some(if self.is_of_format_1 { until + NOTICE_LAG - GATHER_FOR } else { until });
            self.floods = None;
            self.configure(settings, Some(Record { since_ms, ..Record::default() }));
            for (name, notifier) in &mut self.notifiers {
                notifier.adopt(decode(last.incidents.get(&self.channels[name].audience)));
                notifier.lost_run_until_ms = (!self.is_of_format_1).then(|| heard_at + DOWN_AFTER);
            }
        }
    }

    fn configure(&mut self, (client, channels): (Client, Channels), saved: Option<Record>) {
        let notifiers = &mut self.notifiers;
        let removed = Notifiers::from_iter(notifiers.extract_if(.., |name, _| !channels.contains_key(name)));
        self.is_unsaved |= !removed.is_empty();
        let renamed =
            former_names(&removed, channels.iter().filter(|(name, _)| !notifiers.contains_key(*name)));
        self.misnamed.clear();
        self.keys.clear();
        for (name, channel) in &channels {
            // A renamed table keeps its messages, and a mended address is owed what the wrong one was.
            let former = renamed
                .get(name)
                .copied()
                .or_else(|| removed.keys().find(|own| table_of(own) == table_of(name)));
            let inherit = || former.map(|own| removed[own].saved_copy()).unwrap_or_default();
            let notifier = notifiers.entry(name.clone()).or_insert_with(inherit);
            self.keys.insert(name.clone(), notifier.spellings.applied_to(&channel.keys));
            notifier.set_destination(&channel.destination, &self.keys[name]);
            (notifier.audience, notifier.customers) =
                (channel.audience.clone(), channel.keys.customers.clone());
            notifier.retry_now();
        }
        for (_, own) in removed.iter().filter(|(name, _)| !renamed.values().any(|former| former == name)) {
            let mut joined = own.saved_copy();
            for (name, heir) in notifiers.iter_mut().filter(|(_, heir)| heir.destination == own.destination) {
                heir.take_over(&mut joined, &self.keys[name]);
            }
        }
        let with_unconfirmed = channels.values().any(|channel| channel.keys.unconfirmed_from_bps().is_some());
        let record = self.floods.take().map(|floods| floods.record).or(saved).unwrap_or_default();
        self.floods = (!channels.is_empty()).then(|| Floods::new(client, with_unconfirmed, record));
        // A notifier that is added later is owed nothing of the time without any.
        self.read_until.take_if(|_| channels.is_empty());
        self.channels = channels;
    }

    /// The prefix list can be long, so it is read only to check tables' customers, or to tell of routes.
    fn needs_customers(&self, has_routes: bool) -> bool {
        self.channels.values().any(|channel| has_routes || channel.keys.customers.is_some())
            || self.notifiers.values().any(|own| own.spellings.needs_list())
    }

    fn on_customers(&mut self, customers: Option<Arc<Customers>>) {
        let former = std::mem::take(&mut self.misnamed);
        for (name, notifier) in &mut self.notifiers {
            self.is_unsaved |= customers.as_ref().is_some_and(|all| notifier.spellings.on_list(all));
            self.keys.insert(name.clone(), notifier.spellings.applied_to(&self.channels[name].keys));
            let names = self.keys[name].customers.as_deref();
            if let Some(words) = customers.as_ref().zip(names).and_then(|(all, names)| all.misnamed(names)) {
                if former.get(name) != Some(&words) {
                    tracing::warn!("in notify.{name}: {words}");
                }
                self.misnamed.insert(name.clone(), words);
            }
        }
        self.customers = customers;
    }

    fn on_change(&mut self, change: &Change) {
        let Some(floods) = &self.floods else { return };
        let (open, unread) = (floods.open(change.lane), floods.unread_regions());
        self.is_unsaved |= !change.floods.is_empty() || change.is_replaced && change.lane == Lane::Attacks;
        for (name, notifier) in &mut self.notifiers {
            notifier.on_change(change, open, &unread, &self.keys[name], clock::now().mono);
        }
    }

    fn on_routes(&mut self, list: &Mutex<SharedList>) {
        let Some(floods) = self.floods.as_mut().filter(|own| !own.record.open.is_empty()) else { return };
        let Some(customers) = &self.customers else { return };
        let rows = Vec::from_iter(list.lock().diversions().cloned());
        let floods = floods.record.on_routes(&RouteIndex::new(rows.iter().map(Arc::as_ref), &customers.list));
        self.on_change(&Change { lane: Lane::Attacks, floods, is_replaced: false });
    }

    fn on_tick(&mut self, others: Option<&Others>) {
        let (Some(Others { seniors, twins }), Some(floods)) = (others, &self.floods) else { return };
        let (has_read_all, unread) = (floods.has_caught_up(), floods.unread_regions());
        if self.has_last_run {
            let caught_up_at = floods.cluster_time.filter(|_| has_read_all);
            self.read_until = caught_up_at.or(self.read_until).or(floods.record.since_ms);
        }
        let (now, regions) = (clock::now().mono, BTreeSet::from_iter(floods.record.places.keys().cloned()));
        let followed = &regions | &unread;
        for (name, notifier) in &mut self.notifiers {
            let (channel, keys) = (self.channels[name].clone(), &self.keys[name]);
            // An attack that it has not read of yet would pass for one that is over.
            let twins = twins
                .as_ref()
                .map(|all| {
                    TwinIncidents::of(all.iter(), &channel.audience, channel.receiver.is_some(), &followed)
                })
                .map(
                    |own| if has_read_all { own } else { TwinIncidents { down: Default::default(), ..own } },
                );
            for lane in [Lane::Attacks, Lane::Unconfirmed] {
                if let Some(time) = floods.cluster_time.filter(|_| floods.is_read(lane)) {
                    self.is_unsaved |=
                        twins.iter().any(|own| notifier.on_twins(own, lane, floods.open(lane), keys));
                    self.is_unsaved |= notifier.poll(lane, floods.open(lane), &unread, keys, now, time);
                }
            }
            self.is_unsaved |=
                notifier.on_senior(channel.receiver.as_ref().and_then(|own| seniors.get(own)), &regions);
            if let Some(mut notice) = notifier.start(now) {
                if channel.keys.customers.is_some() {
                    let list = self.customers.as_ref().map(|own| own.list.clone()).unwrap_or_default();
                    notice.floods.iter_mut().for_each(|flood| flood.narrow(&list));
                }
                self.is_unsaved = true;
                let (name, message) = (name.clone(), Message::new(notice, &channel.page_url));
                self.sending
                    .spawn(async move { (name, channel.destination.clone(), channel.send(&message).await) });
            }
        }
    }

    fn on_sent(&mut self, (name, destination, outcome): (SmolStr, SmolStr, Result<(), Failure>)) {
        match &outcome {
            Ok(()) => {}
            Err(Failure { why, is_final: true, .. }) => {
                tracing::error!("{name} has refused a message: {why}")
            }
            Err(Failure { why, .. }) => {
                tracing::warn!("{name} could not take a message, which will be sent again: {why}")
            }
        }
        if let Some(notifier) = self.notifiers.get_mut(&name).filter(|own| own.destination == destination) {
            notifier.on_outcome(outcome, clock::now().mono);
            self.is_unsaved = true;
        }
    }

    fn report(&self) -> ControllerReport {
        let notified_regions = self.floods.as_ref().map(Floods::heard_regions).unwrap_or_default();
        let owed = self.notifiers.values().filter_map(Notifier::owes_since);
        let notified_until_ms = self.read_until.map(|time| owed.fold(time, UnixMs::min) - NOTICE_LAG);
        let mut report =
            ControllerReport { notified_regions, notified_until_ms, ..ControllerReport::default() };
        for (name, notifier) in &self.notifiers {
            let (channel, queued) = (&self.channels[name], notifier.queued());
            report.notifying.extend(channel.receiver.clone().zip(notifier.notifying()));
            let incidents = serde_json::to_string(&notifier.incidents()).expect("it is plain data");
            report.incidents.insert(channel.audience.clone(), incidents.into());
            let error = notifier
                .error()
                .or_else(|| self.misnamed.get(name).cloned())
                .or_else(|| self.save_error.clone());
            match report.outputs.iter_mut().find(|own| own.name == table_of(name)) {
                Some(table) => {
                    (table.queued, table.error) = (table.queued + queued, table.error.take().or(error))
                }
                None => report.outputs.push(OutputStatus {
                    name: table_of(name).into(),
                    kind: channel.kind.into(),
                    routes: 0,
                    max_routes: 0,
                    rules: 0,
                    max_rules: 0,
                    queued,
                    error,
                    session: None,
                }),
            }
        }
        report
    }
}

#[cfg(test)]
mod tests;

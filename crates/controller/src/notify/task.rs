//! The loop around the notifiers, on a thread of its own.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use floodwatch_client::{Client, clock};
use floodwatch_model::mitigation::OutputStatus;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval};

use super::floods::{Change, Floods, Lane};
use super::notice::Message;
use super::notifier::Notifier;
use super::services::Failure;
use super::{Channels, customers};
use crate::listing::Seniors;

const FILE: &str = "notifications";
const VERSION: u32 = 1;
const TICK: Duration = Duration::from_millis(100);

/// The controller's end.
pub struct Notifications {
    settings: watch::Sender<(Client, Channels)>,
    statuses: watch::Receiver<Vec<OutputStatus>>,
    /// None until the first read, for which messages wait.
    seniors: watch::Sender<Option<Seniors>>,
}

impl Notifications {
    pub fn start(state_dir: &Path, client: Client, channels: Channels) -> Result<Self> {
        let (settings, statuses) = (watch::Sender::new((client, channels)), watch::Sender::default());
        let handle = Self { statuses: statuses.subscribe(), settings, seniors: Default::default() };
        let (file, settings) = (state_dir.join(FILE), handle.settings.subscribe());
        crate::threads::dedicated("notify")?.spawn(run(file, settings, statuses, handle.seniors.subscribe()));
        Ok(handle)
    }

    /// With no `channels`, those stay as they are.
    pub fn renew(&self, client: Client, channels: Option<Channels>) {
        self.settings.send_modify(|own| *own = (client, channels.unwrap_or_else(|| own.1.clone())));
    }

    pub fn receivers(&self) -> BTreeMap<SmolStr, SmolStr> {
        let channels = &self.settings.borrow().1;
        channels
            .iter()
            .filter_map(|(name, channel)| Some((name.clone(), channel.receiver.clone()?)))
            .collect()
    }

    pub fn on_seniors(&self, seniors: &Seniors) {
        let own =
            self.receivers().into_values().filter_map(|own| Some((own.clone(), seniors.get(&own)?.clone())));
        self.seniors.send_replace(Some(own.collect()));
    }

    pub fn statuses(&self) -> Vec<OutputStatus> {
        self.statuses.borrow().clone()
    }
}

#[derive(Serialize, Deserialize)]
struct Saved {
    version: u32,
    notifiers: BTreeMap<SmolStr, Notifier>,
}

struct Task {
    saved: Saved,
    channels: Channels,
    /// None while there is nobody to tell.
    floods: Option<Floods>,
    sending: JoinSet<(SmolStr, Result<(), Failure>)>,
    /// By notifier: that one of its customers is unknown.
    misnamed: BTreeMap<SmolStr, watch::Receiver<Option<String>>>,
    lookups: JoinSet<()>,
    is_unsaved: bool,
}

async fn run(
    file: PathBuf,
    mut settings: watch::Receiver<(Client, Channels)>,
    statuses: watch::Sender<Vec<OutputStatus>>,
    seniors: watch::Receiver<Option<Seniors>>,
) {
    let notifiers = load(&file).unwrap_or_else(|error| {
        tracing::error!("open attacks are told of again, since {} is unreadable: {error:#}", file.display());
        BTreeMap::new()
    });
    let saved = Saved { version: VERSION, notifiers };
    let mut task = Task {
        saved,
        channels: Channels::new(),
        floods: None,
        sending: JoinSet::new(),
        misnamed: BTreeMap::new(),
        lookups: JoinSet::new(),
        is_unsaved: false,
    };
    let (mut ticks, mut saving) = (interval(TICK), JoinSet::new());
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    settings.mark_changed();
    loop {
        tokio::select! {
            changed = settings.changed() => match changed {
                Ok(()) => task.configure(settings.borrow_and_update().clone()),
                Err(_) => return,
            },
            Some(change) = async { Some(task.floods.as_mut()?.next().await) } => task.on_change(&change),
            Some(sent) = task.sending.join_next() => task.on_sent(sent.expect("a delivery does not panic")),
            Some(Ok(Err(error))) = saving.join_next() => tracing::warn!("after a restart, messages may be repeated: {error:#}"),
            _ = ticks.tick(), if task.floods.is_some() => task.on_tick(seniors.borrow().as_ref()),
        }
        statuses.send_replace(task.statuses());
        // No message waits for the disk.
        if saving.is_empty() && std::mem::take(&mut task.is_unsaved) {
            let (file, json) = (file.clone(), serde_json::to_vec(&task.saved).expect("it is plain data"));
            saving.spawn_blocking(move || floodwatch_config::replace_durably(&file, &json));
        }
    }
}

fn load(file: &Path) -> Result<BTreeMap<SmolStr, Notifier>> {
    let saved: Saved = match std::fs::read(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(BTreeMap::new()),
        json => serde_json::from_slice(&json?)?,
    };
    ensure!(saved.version == VERSION, "it has version {}", saved.version);
    Ok(saved.notifiers)
}

impl Task {
    fn configure(&mut self, (client, channels): (Client, Channels)) {
        let notifiers = &mut self.saved.notifiers;
        self.is_unsaved |= notifiers.extract_if(.., |name, _| !channels.contains_key(name)).count() > 0;
        (self.misnamed, self.lookups) = Default::default();
        for (name, channel) in &channels {
            let (trouble, customers) =
                (watch::Sender::new(None), channel.keys.customers.clone().unwrap_or_default());
            self.misnamed.insert(name.clone(), trouble.subscribe());
            self.lookups.spawn(customers::look_for(client.clone(), customers, trouble));
            notifiers.entry(name.clone()).or_default().retry_now();
        }
        let with_unconfirmed = channels.values().any(|channel| channel.keys.unconfirmed);
        self.floods = (!channels.is_empty()).then(|| Floods::new(client, with_unconfirmed));
        self.channels = channels;
    }

    fn on_change(&mut self, change: &Change) {
        let Some(open) = self.floods.as_ref().and_then(|floods| floods.open(change.lane)) else { return };
        for (name, notifier) in &mut self.saved.notifiers {
            notifier.on_change(change, open, &self.channels[name].keys, clock::now().mono);
        }
    }

    fn on_tick(&mut self, seniors: Option<&Seniors>) {
        let Some(seniors) = seniors else { return };
        let (now, floods) = (clock::now().mono, self.floods.as_ref());
        for (name, notifier) in &mut self.saved.notifiers {
            let channel = self.channels[name].clone();
            for lane in [Lane::Attacks, Lane::Unconfirmed] {
                if floods.is_some_and(|floods| floods.open(lane).is_some()) {
                    self.is_unsaved |= notifier.poll(lane, &channel.keys, now);
                }
            }
            self.is_unsaved |= notifier.on_senior(channel.receiver.as_ref().and_then(|own| seniors.get(own)));
            if let Some(notice) = notifier.start(now) {
                let (name, message) = (name.clone(), Message::new(notice, &channel.page_url));
                self.sending.spawn(async move { (name, channel.send(&message).await) });
            }
        }
    }

    fn on_sent(&mut self, (name, outcome): (SmolStr, Result<(), Failure>)) {
        match &outcome {
            Ok(()) => {}
            Err(Failure { why, is_final: true, .. }) => {
                tracing::error!("{name} has refused a message for good: {why}")
            }
            Err(Failure { why, .. }) => {
                tracing::warn!("{name} could not take a message, which will be sent again: {why}")
            }
        }
        if let Some(notifier) = self.saved.notifiers.get_mut(&name) {
            notifier.on_outcome(outcome, clock::now().mono);
            self.is_unsaved = true;
        }
    }

    fn statuses(&self) -> Vec<OutputStatus> {
        let status = |(name, notifier): (&SmolStr, &Notifier)| OutputStatus {
            name: name.clone(),
            kind: self.channels[name].kind.into(),
            routes: 0,
            max_routes: 0,
            rules: 0,
            max_rules: 0,
            queued: notifier.queued(),
            error: notifier.error.clone().or_else(|| self.misnamed[name].borrow().clone()),
            session: None,
        };
        self.saved.notifiers.iter().map(status).collect()
    }
}

#[cfg(test)]
#[test]
fn a_state_of_format_1_keeps_its_open_incident_and_its_unsent_message() {
    use super::notice::Step;

    let mut notifier = load("tests/fixtures/notifications-v1.json".as_ref()).unwrap().remove("noc").unwrap();
    let (keys, mut now) = Default::default();
    let all_over = Change { lane: Lane::Attacks, floods: Vec::new(), is_replaced: true };
    notifier.on_change(&all_over, &Default::default(), &keys, now);
    notifier.poll(Lane::Attacks, &keys, now);
    for step in [Step::Began, Step::Ended] {
        let notice = notifier.start(now).unwrap();
        assert_eq!((notice.event, notice.floods[0].victim), (step, "10.1.0.7/32".parse().ok()));
        notifier.on_outcome(Ok(()), now);
        now = now + super::notifier::PAUSE;
    }
}

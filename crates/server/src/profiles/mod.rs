//! The thread and the tasks around this server's profiles of attacks, and its record of customers' traffic.
//!
//! The readers of the report port only check a datagram's key and queue it. Nothing here touches the node's thread or
//! the ledger's files, and the subscriber is never locked while the disk is used.

mod asns;
mod customers;
mod members;
mod port;
mod traffic;
mod upkeep;

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use floodwatch_config::ServerConfig;
use floodwatch_evidence::archive::Archive;
use floodwatch_evidence::profile::Profile;
use floodwatch_evidence::subscriber::{Progress, Reading, Senders, Subscriber};
use floodwatch_evidence::traffic::store::Store;
use floodwatch_evidence::wire::{AttackKey, REACH, Subject};
use floodwatch_model::attack::{Attack, AttackId};
use floodwatch_model::explain::GroupTrials;
use floodwatch_model::time::{Now, UnixMs};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, broadcast, watch};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout_at};

use self::asns::Asns;
pub use self::customers::{TrafficFound, TrafficLookup};
pub use self::port::{Event, Inlet};
use crate::driver::NodeHandle;
use crate::host::Clock;
use crate::metrics::DiskMetrics;
use crate::peers::Peers;

const QUEUE: usize = 4096;
/// How long a reader waits for the senders. A hub gives up on its zone after 1.2 s.
const ANSWER_WAIT: Duration = Duration::from_millis(400);
/// And how long for a second collector of the same routers, which may be dead, or may have run for longer.
const TWIN_WAIT: Duration = Duration::from_millis(10);
const FOLLOW_EVERY: Duration = Duration::from_millis(250);
/// So many requests at once may take a thread, or an errand.
const TURNS: usize = 2;

pub struct Profiles {
    pub archive: Archive,
    pub inlet: Arc<Inlet>,
    pub traffic: Arc<Store>,
    /// When the other members last had nothing to add to that.
    traffic_current_at: Mutex<Option<std::time::Instant>>,
    /// What collectors say when they are asked to explain an address.
    pub explained: broadcast::Sender<(IpAddr, GroupTrials)>,
    clock: Clock,
    subscriber: Mutex<Subscriber>,
    /// Rung when a reader's answer has come.
    answered: Notify,
    configs: watch::Receiver<Arc<ServerConfig>>,
    disk: DiskMetrics,
    asns: Mutex<Arc<Asns>>,
    turns: Arc<Semaphore>,
    disk_turns: Arc<Semaphore>,
    errand_turns: Semaphore,
}

/// The ledger's members keep profiles, so that those outlive as many failures as the verdicts do.
fn keeps(config: &ServerConfig) -> bool {
    config.cluster.profiles.days > 0 && is_member(config)
}

fn is_member(config: &ServerConfig) -> bool {
    config.topology.members().any(|member| *member == config.name)
}

impl Profiles {
    pub fn open(
        configs: watch::Receiver<Arc<ServerConfig>>,
        clock: Clock,
        disk: DiskMetrics,
    ) -> (Arc<Self>, Receiver<Event>) {
        let (config, (events, queue)) = (configs.borrow().clone(), mpsc::sync_channel(QUEUE));
        let senders = Arc::new(Senders::of(config.topology.clone().into()));
        let mut subscriber = Subscriber::new(senders.clone(), keeps(&config));
        subscriber.keep_traffic(is_member(&config));
        let profiles = Self {
            archive: Archive::open(
                &config.data_dir,
                upkeep::limits(&config, clock.now().wall, &disk),
                rand::random(),
            ),
            inlet: Inlet::new(events, senders).into(),
            traffic: Store::open(&config.data_dir).into(),
            traffic_current_at: None.into(),
            explained: broadcast::Sender::new(QUEUE),
            clock,
            subscriber: subscriber.into(),
            answered: Notify::new(),
            configs,
            disk,
            asns: Mutex::default(),
            turns: Semaphore::new(TURNS).into(),
            disk_turns: Semaphore::new(TURNS).into(),
            errand_turns: Semaphore::new(TURNS),
        };
        (profiles.into(), queue)
    }

    /// Starts its tasks on the current runtime.
    pub fn start_tasks(self: &Arc<Self>, node: NodeHandle) {
        tokio::spawn(self.clone().keep_following());
        tokio::spawn(self.clone().keep_saving(node));
        tokio::spawn(self.clone().keep_loading_asns());
        tokio::spawn(self.clone().keep_saving_traffic());
    }

    async fn keep_following(self: Arc<Self>) {
        let mut configs = self.configs.clone();
        while configs.changed().await.is_ok() {
            let config = configs.borrow_and_update().clone();
            let reconfigure = move |own: &Self| {
                let senders = Arc::new(Senders::of(config.topology.clone().into()));
                own.inlet.reconfigure(senders.clone());
                let mut subscriber = own.subscriber.lock();
                subscriber.reconfigure(senders, keeps(&config));
                subscriber.keep_traffic(is_member(&config));
            };
            self.blocking(reconfigure).await;
            sleep(FOLLOW_EVERY).await;
        }
    }

    pub fn config(&self) -> Arc<ServerConfig> {
        self.configs.borrow().clone()
    }

    pub fn now(&self) -> UnixMs {
        self.clock.now().wall
    }

    pub fn keeps(&self) -> bool {
        keeps(&self.config())
    }

    /// It may block for some milliseconds.
    pub fn on_changed_attacks(&self, changed: &[Attack], is_open: impl Fn(&AttackId) -> bool) {
        self.subscriber.lock().on_changed_attacks(self.clock.now(), changed, is_open);
        if !changed.is_empty() {
            self.inlet.wake();
        }
    }

    /// Runs work off the threads that carry the streams.
    async fn blocking<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let own = self.clone();
        match spawn_blocking(move || work(&own)).await {
            Ok(done) => done,
            // A panic aborts, so the runtime is shutting down.
            Err(_) => std::future::pending().await,
        }
    }

    pub async fn with_subscriber<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&mut Subscriber, Now) -> T + Send + 'static,
    ) -> T {
        let turn = self.turns.clone().acquire_owned().await;
        self.blocking(move |own| (work(&mut own.subscriber.lock(), own.clock.now()), turn).0).await
    }

    /// What is on file here or at a peer, and what the senders have now.
    pub async fn read(self: &Arc<Self>, peers: &Peers, attack: &Attack, subjects: &[Subject]) -> Reading {
        let (key, config, now) = (AttackKey::of(attack), self.config(), self.clock.now().wall);
        let limits = upkeep::limits(&config, now, &self.disk);
        if attack.victim.is_none() || attack.began_ms < limits.since {
            return Reading::default();
        }
        let (own, turn) = (key.clone(), self.disk_turns.clone().acquire_owned().await);
        let mut filed = self.blocking(move |it| (it.archive.profile(&own), turn).0).await;
        // Until the archive has an attack's end, its senders have the better sample.
        let is_held = attack.ended_ms.is_none_or(|ended| now.since(ended) < REACH);
        // A member that watches an attack has what its peers have, but for a moment.
        let may_lack = filed.is_empty() && (attack.ended_ms.is_some() || !keeps(&config));
        // The first subject is of the whole attack, and the others of the present.
        let subjects = if attack.ended_ms.is_some() { &subjects[..1] } else { subjects };
        let (copy, readings) = tokio::join!(
            async { if may_lack { self.ask_members(peers, &key).await } else { None } },
            async {
                if is_held { self.ask_senders([attack.clone()].into(), subjects).await } else { Vec::new() }
            },
        );
        let mut reading = readings.into_iter().next().unwrap_or_default();
        self.blocking(move |own| {
            own.add_asns(&mut reading.whole);
            filed.merge(copy.unwrap_or_default());
            filed.merge(std::mem::take(&mut reading.whole));
            filed.thin();
            if limits.masks {
                filed.mask();
            }
            reading.whole = filed;
            reading
        })
        .await
    }

    /// A reading for each attack.
    pub async fn ask_senders(self: &Arc<Self>, attacks: Arc<[Attack]>, subjects: &[Subject]) -> Vec<Reading> {
        if self.config().cluster.profiles.days == 0 {
            return vec![Reading::unanswered(subjects); attacks.len()];
        }
        let asked = Arc::new((Vec::from_iter(attacks.iter().map(AttackKey::of)), subjects.to_vec()));
        let own = asked.clone();
        self.with_subscriber(move |it, now| {
            attacks.iter().for_each(|attack| it.on_reader(now, attack, &own.1))
        })
        .await;
        let own = asked.clone();
        self.await_answers(move |it| own.0.iter().map(|key| it.progress(key, &own.1)).min()).await;
        self.with_subscriber(move |it, now| {
            asked.0.iter().map(|key| it.reading(now, key, &asked.1)).collect()
        })
        .await
    }

    /// Sends the questions that have been asked, and waits for a moment at most.
    async fn await_answers(
        self: &Arc<Self>,
        progress: impl Fn(&Subscriber) -> Option<Progress> + Clone + Send + 'static,
    ) {
        self.inlet.wake();
        let mut deadline = Instant::now() + ANSWER_WAIT;
        loop {
            let (news, progress) = (self.answered.notified(), progress.clone());
            match self.with_subscriber(move |it, _| progress(it)).await {
                Some(Progress::Waiting) => {}
                Some(Progress::Covered) => deadline = deadline.min(Instant::now() + TWIN_WAIT),
                Some(Progress::Answered) | None => break,
            }
            if Instant::now() >= deadline || timeout_at(deadline, news).await.is_err() {
                break;
            }
        }
    }

    pub fn senders(&self) -> Arc<Senders> {
        self.inlet.senders()
    }

    fn add_asns(&self, profile: &mut Profile) {
        let asns = self.asns.lock().clone();
        let unknown = profile.headers_mut().filter(|header| asns::is_placeholder(header.asn));
        unknown.for_each(|header| header.asn = asns.of(header.source).unwrap_or(0));
    }
}

//! The thread and the tasks around this server's telemetry: attacks' profiles, and traffic outside an alarm.
//!
//! The readers of the report port only check a datagram's key and queue it. Nothing here touches the node's thread or
//! the ledger's files, and no lock is held while the disk is used.

mod asns;
mod copying;
mod port;
mod upkeep;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::time::Duration;

use floodwatch_config::ServerConfig;
use floodwatch_model::attack::Attack;
use floodwatch_model::time::Now;
use floodwatch_telemetry::archive::Archive;
use floodwatch_telemetry::subscriber::{Gathered, Subscriber};
use floodwatch_telemetry::survey::{Customers, Survey};
use floodwatch_telemetry::wire::Query;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use self::asns::Asns;
use self::port::Contacts;
pub use self::port::Event;
use crate::host::Clock;
use crate::rota::Rota;

const QUEUE: usize = 4096;
const LOOK_EVERY: Duration = Duration::from_millis(10);
/// How long a reader waits for the senders' first answer on an attack. A controller asks again, and has 500 ms in all.
const FIRST_ANSWER_WAIT: Duration = Duration::from_millis(200);
/// A hub gives up on its zone after 1.2 s.
const SURVEY_WAIT: Duration = Duration::from_millis(800);
/// So many requests at once may take a thread, or an errand.
const TURNS: usize = 2;

pub struct Telemetry {
    pub archive: Archive,
    pub clock: Clock,
    pub events: SyncSender<Event>,
    subscriber: Mutex<Subscriber>,
    contacts: Mutex<Contacts>,
    configs: watch::Receiver<Arc<ServerConfig>>,
    asns: Mutex<Arc<Asns>>,
    /// Whether a peer has listed all of its files since this server started.
    has_caught_up: AtomicBool,
    memory_turns: Arc<Semaphore>,
    disk_turns: Arc<Semaphore>,
    errand_turns: Semaphore,
}

/// The ledger's members keep profiles and graphs, so that those outlive as many failures as the verdicts do.
fn keeps(config: &ServerConfig) -> bool {
    config.topology.members().any(|member| *member == config.name)
}

impl Telemetry {
    pub fn open(configs: watch::Receiver<Arc<ServerConfig>>, clock: Clock) -> (Arc<Self>, Receiver<Event>) {
        let (config, (events, queue)) = (configs.borrow().clone(), mpsc::sync_channel(QUEUE));
        let telemetry = Self {
            archive: Archive::open(&config.data_dir, rand::random()),
            clock,
            events,
            subscriber: Subscriber::new(config.topology.clone().into(), keeps(&config), rand::random())
                .into(),
            contacts: Mutex::default(),
            configs,
            asns: Mutex::default(),
            has_caught_up: false.into(),
            memory_turns: Semaphore::new(TURNS).into(),
            disk_turns: Semaphore::new(TURNS).into(),
            errand_turns: Semaphore::new(TURNS),
        };
        (telemetry.into(), queue)
    }

    /// Starts its tasks on the current runtime.
    pub fn start_tasks(self: &Arc<Self>, rota: Rota) {
        tokio::spawn(self.clone().keep_following());
        tokio::spawn(self.clone().keep_saving());
        tokio::spawn(self.clone().keep_tidying());
        tokio::spawn(self.clone().keep_loading_asns());
        tokio::spawn(self.clone().keep_copying(rota));
    }

    async fn keep_following(self: Arc<Self>) {
        let mut configs = self.configs.clone();
        while configs.changed().await.is_ok() {
            let config = configs.borrow_and_update().clone();
            let reconfigure = move |own: &Self| {
                let (topology, customers) =
                    (config.topology.clone().into(), Customers::of(config.topology.prefixes()));
                own.subscriber.lock().reconfigure(topology, customers, keeps(&config));
            };
            self.blocking(reconfigure).await;
            sleep(Duration::from_millis(250)).await;
        }
    }

    fn config(&self) -> Arc<ServerConfig> {
        self.configs.borrow().clone()
    }

    pub fn keeps(&self) -> bool {
        keeps(&self.config())
    }

    pub fn on_open_attacks(&self, open: &[Attack]) {
        self.subscriber.lock().on_open_attacks(self.clock.now(), open);
        if !open.is_empty() {
            _ = self.events.try_send(Event::Wanted);
        }
    }

    /// In place of [`Self::on_open_attacks`], if no verdict has come since.
    pub fn on_same_attacks(&self) {
        self.subscriber.lock().on_same_attacks(self.clock.now());
        _ = self.events.try_send(Event::Wanted);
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

    pub async fn with_disk<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Archive) -> T + Send + 'static,
    ) -> T {
        let turn = self.disk_turns.clone().acquire_owned().await;
        self.blocking(move |own| (work(&own.archive), turn).0).await
    }

    pub async fn with_subscriber<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&mut Subscriber, Now) -> T + Send + 'static,
    ) -> T {
        let turn = self.memory_turns.clone().acquire_owned().await;
        self.blocking(move |own| (work(&mut own.subscriber.lock(), own.clock.now()), turn).0).await
    }

    async fn until(
        self: &Arc<Self>,
        wait: Duration,
        is_done: impl Fn(&mut Subscriber, Now) -> bool + Clone + Send + 'static,
    ) {
        let give_up = Instant::now() + wait;
        _ = self.events.try_send(Event::Wanted);
        while !self.with_subscriber(is_done.clone()).await && Instant::now() < give_up {
            sleep(LOOK_EVERY).await;
        }
    }

    /// Has the senders report closely on the attack for a few seconds, and waits a little for their first answer.
    pub async fn watch(self: &Arc<Self>, attack: &Arc<Attack>) {
        let (asked, awaited) = (attack.clone(), attack.clone());
        self.with_subscriber(move |it, now| it.on_asked(now.mono, &asked)).await;
        self.until(FIRST_ANSWER_WAIT, move |it, _| it.is_answered(&awaited)).await;
    }

    pub async fn gathered(self: &Arc<Self>, attack: &Arc<Attack>) -> Gathered {
        let attack = attack.clone();
        let gathered =
            self.with_subscriber(move |it, now| it.gathered(now, &attack)).await.unwrap_or_default();
        self.blocking(|own| own.with_asns(gathered)).await
    }

    /// Puts a question to every sender. None if too many are under way.
    pub async fn survey(self: &Arc<Self>, query: Query) -> Option<Survey> {
        let senders = self.contacts.lock().heard_lately(self.clock.now());
        let number =
            self.with_subscriber(move |it, now| it.begin_poll(now.mono, query, senders.into_iter())).await?;
        self.until(SURVEY_WAIT, move |it, _| it.is_poll_complete(number)).await;
        self.with_subscriber(move |it, _| it.survey(number)).await
    }
}

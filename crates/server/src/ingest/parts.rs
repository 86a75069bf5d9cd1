//! Hands each collector and lone vantage its part of the revision in force.
//!
//! Any server answers any sender, so one whose judges have moved learns that from the old ones. The readers of
//! the port only check a question's key: the rest is done on a thread of its own.

use std::collections::{HashMap, HashSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use std::{io, thread};

use floodwatch_config::ServerConfig;
use floodwatch_daemon::parts::{Answer, Edition, Offer, Question, Summary};
use floodwatch_daemon::shelf::{LABELS_PER_PAGE, Label, deposit_of};
use floodwatch_model::groups::PrefixList;
use floodwatch_model::keys::{Sender, SenderKey};
use floodwatch_model::time::LEASE;
use floodwatch_model::wire::budget::Budget;
use floodwatch_model::wire::{DropReason, Envelope, Kind};
use floodwatch_setup::Issuer;
use floodwatch_tables::{Blob, Digest};
use floodwatch_udp::{Origin, Port};
use ipnet::IpNet;
use parking_lot::{Mutex, RwLock};
use prometheus_client::metrics::gauge::Gauge;

use super::Baselines;
use super::shelf::Shelf;
use super::texts::Texts;
use super::uptake::{Uptake, judged_by};
use crate::lists::Lists;
use crate::profiles::Inlet;

const QUEUE: usize = 4096;
/// So that no sender, and nobody who replays its questions, takes the others' turn.
const MOST_QUEUED_EACH: u32 = 64;
const COUNT_EVERY: Duration = Duration::from_secs(1);

pub struct Parts {
    pub shelf: Arc<Mutex<Shelf>>,
    catalogue: RwLock<Arc<Catalogue>>,
    queued: Mutex<HashMap<Sender, u32>>,
    queue: SyncSender<Asked>,
    pub lists: Arc<Mutex<Lists>>,
    pub uptake: Mutex<Uptake>,
    /// The version that a quorum has confirmed to be the last, and when that was told.
    pub confirmed: Mutex<Option<(u64, Instant)>>,
    pub evidence: OnceLock<Arc<Inlet>>,
}

struct Asked {
    question: Question,
    key: SenderKey,
    sequence: u32,
    origin: Origin,
    catalogue: Arc<Catalogue>,
}

/// What one version has for its senders.
struct Catalogue {
    config: ServerConfig,
    /// Senders get nothing that the log has not named.
    is_offered: AtomicBool,
    generations: HashMap<Sender, Vec<u16>>,
    tunnel_ends: Vec<IpNet>,
    budget: Budget,
    /// The digest of each sender's own text, which is made when it first asks.
    own: Mutex<HashMap<Sender, Digest>>,
}

/// What the answering thread keeps from one version to the next.
struct Answerer {
    lists: Arc<Mutex<Lists>>,
    texts: Texts,
    shelf: Arc<Mutex<Shelf>>,
    owners: Arc<Baselines>,
}

impl Parts {
    /// `behind` counts the senders that run with an earlier revision.
    pub fn start(
        config: &ServerConfig,
        port: Arc<Port>,
        owners: Arc<Baselines>,
        behind: Gauge,
    ) -> io::Result<Arc<Self>> {
        let (queue, questions) = mpsc::sync_channel(QUEUE);
        let mut uptake = Uptake::new(behind);
        uptake.set_senders(Instant::now(), judged_by(&config.topology, &config.name));
        let (catalogue, uptake) = (Catalogue::of(config).into(), uptake.into());
        let lists = Arc::new(Mutex::new(Lists::new(PrefixList::clone(config.topology.prefixes()))));
        let parts = Arc::new(Self {
            catalogue,
            queued: Mutex::default(),
            queue,
            lists,
            uptake,
            confirmed: None.into(),
            evidence: OnceLock::new(),
            shelf: Mutex::new(Shelf::open(&config.data_dir)?).into(),
        });
        let own = parts.clone();
        thread::Builder::new().name("parts".into()).spawn(move || own.serve(&questions, &port, owners))?;
        Ok(parts)
    }

    pub fn reconfigure(&self, config: &ServerConfig) {
        let (catalogue, senders) = (Catalogue::of(config), judged_by(&config.topology, &config.name));
        self.lists.lock().go_on_to(config.topology.prefixes());
        *self.catalogue.write() = catalogue;
        self.uptake.lock().set_senders(Instant::now(), senders);
    }

    pub fn offer(&self) {
        self.catalogue.read().is_offered.store(true, Relaxed);
    }

    /// Queues a datagram that is for no judge. None unless it is of such a kind.
    pub fn take_aside(&self, datagram: &[u8], origin: Origin) -> Option<Result<(), DropReason>> {
        let envelope = Envelope::parse(datagram).ok()?;
        match (envelope.header.kind, self.evidence.get()) {
            (Kind::Fetch, _) => Some(self.on_question(&envelope, origin)),
            (Kind::Evidence, Some(inlet)) => Some(
                self.catalogue.read().key_of(&envelope).and_then(|key| inlet.queue(key, origin, datagram)),
            ),
            // The server is starting.
            (Kind::Evidence, None) => Some(Ok(())),
            _ => None,
        }
    }

    fn on_question(&self, envelope: &Envelope, origin: Origin) -> Result<(), DropReason> {
        let (&Envelope { sender, header, .. }, catalogue) = (envelope, self.catalogue.read().clone());
        let key = catalogue.key_of(envelope)?;
        let question = Question::open(envelope, &key).ok_or(DropReason::Forged)?;
        let mut queued = self.queued.lock();
        let queued = queued.entry(sender).or_default();
        let asked = Asked { question, key, sequence: header.sequence, origin, catalogue: catalogue.clone() };
        let is_queued = *queued < MOST_QUEUED_EACH && self.queue.try_send(asked).is_ok();
        is_queued.then(|| *queued += 1).ok_or(DropReason::Excess)
    }

    /// After a recovery on other hosts, a sender may know none of the servers.
    fn invite_the_silent(&self, port: &Port) {
        let (catalogue, silent) = (self.catalogue.read().clone(), self.uptake.lock().silent(Instant::now()));
        let ServerConfig { cluster, topology, name, .. } = &catalogue.config;
        let Some(own) = cluster.server(name).ok().filter(|_| catalogue.is_offered.load(Relaxed)) else {
            return;
        };
        let invitation = Answer::Invitation(own.reports.to_string());
        let collectors = topology.collectors().iter().map(|it| (Sender::Collector(it.id), it.address));
        let lone =
            cluster.routers.iter().filter_map(|it| Some((Sender::Vantage(it.vantage), it.lone_vantage_at?)));
        for (sender, address) in collectors.chain(lone).filter(|(sender, _)| silent.contains(sender)) {
            let generations = catalogue.generations.get(&sender).into_iter().flatten();
            for key in generations.flat_map(|&generation| catalogue.keys_of(sender, generation)) {
                port.send_to(address, &invitation.seal(&key, 0));
            }
        }
    }

    fn serve(&self, questions: &Receiver<Asked>, port: &Port, owners: Arc<Baselines>) {
        let mut counted = Instant::now();
        let mut answerer = Answerer {
            lists: self.lists.clone(),
            texts: Texts::default(),
            shelf: self.shelf.clone(),
            owners,
        };
        loop {
            if let Ok(asked) = questions.recv_timeout(COUNT_EVERY) {
                let Asked { question, key, sequence, origin, .. } = &asked;
                self.queued.lock().entry(key.sender).and_modify(|queued| *queued -= 1);
                let confirmed = self.confirmed.lock().filter(|(_, at)| at.elapsed() < LEASE);
                let answer =
                    answerer.answer(&asked, confirmed.map(|(number, _)| number)).unwrap_or(Answer::Nothing);
                let held =
                    if let Question::NewerThan { held, .. } = question { Some(held.revision) } else { None };
                self.uptake.lock().on_asked(Instant::now(), key.sender, held);
                port.answer(origin, &answer.seal(key, *sequence));
            }
            if counted.elapsed() >= COUNT_EVERY {
                self.uptake.lock().count(Instant::now());
                self.invite_the_silent(port);
                counted = Instant::now();
            }
        }
    }
}

impl Catalogue {
    /// The key that has sealed a datagram, if that counts in this version.
    fn key_of(&self, envelope: &Envelope) -> Result<SenderKey, DropReason> {
        let &Envelope { sender, generation, .. } = envelope;
        self.generations
            .get(&sender)
            .filter(|known| known.contains(&generation))
            .ok_or(DropReason::UnknownKey)?;
        self.keys_of(sender, generation)
            .find(|key| envelope.open(key, &mut [0; _]).is_ok())
            .ok_or(DropReason::Forged)
    }

    fn keys_of(&self, sender: Sender, generation: u16) -> impl Iterator<Item = SenderKey> {
        let secrets = [&self.config.fleet_secret].into_iter().chain(&self.config.former_secret);
        secrets.map(move |secret| secret.sender_key(sender, generation))
    }

    fn of(config: &ServerConfig) -> Arc<Self> {
        let topology = &config.topology;
        let lone =
            topology.lone_vantages().map(|(_, seat)| (Sender::Vantage(seat.vantage), seat.keys.clone()));
        let collectors = topology.collectors().iter().map(|it| (Sender::Collector(it.id), it.keys.clone()));
        Arc::new(Self {
            generations: lone.chain(collectors).collect(),
            tunnel_ends: config.cluster.all_tunnel_ends(),
            budget: topology.budget(),
            own: Mutex::default(),
            config: config.clone(),
            is_offered: false.into(),
        })
    }
}

impl Answerer {
    /// `confirmed` is the version that a quorum has lately confirmed to be the last.
    fn answer(&mut self, asked: &Asked, confirmed: Option<u64>) -> Option<Answer> {
        let (catalogue, sender) = (&*asked.catalogue, asked.key.sender);
        let topology = &catalogue.config.topology;
        let edition = Edition { revision: topology.revision(), version: topology.version() };
        match asked.question {
            Question::Piece { digest, number } => self.texts.piece(sender, digest, number).map(Answer::Piece),
            Question::Labels { page } => {
                let collector = topology.collectors().iter().find(|it| Sender::Collector(it.id) == sender)?;
                let own: HashSet<_> = collector.vantages.iter().collect();
                let mut held = Vec::from_iter(self.shelf.lock().newest_of(|it| own.contains(&it)).cloned());
                // The judges may have owned a cell that it now hears whole.
                let cells = topology.vantages_by_cell(collector).into_iter();
                let whole =
                    cells.filter(|(cell, routers)| routers.len() == topology.cells()[*cell].roster.len());
                let routers =
                    Vec::from_iter(whole.flat_map(|(_, routers)| routers).map(|it| (it, Default::default())));
                let owned = self.owners.newer_than(&routers);
                held.extend(
                    owned
                        .iter()
                        .filter_map(floodwatch_owner::Baselines::of_owner)
                        .map(|it| deposit_of(&it.routers, &it)),
                );
                let labels = held.iter().skip(page as usize * LABELS_PER_PAGE).take(LABELS_PER_PAGE).map(
                    |(heading, deposit)| Label {
                        learned_until: heading.learned_until,
                        text: self.texts.offer(Some(sender), deposit),
                    },
                );
                Some(Answer::Labels(labels.collect()))
            }
            Question::Leave { of, number, ref piece } => {
                let Sender::Collector(from) = sender else { return None };
                self.shelf
                    .lock()
                    .on_piece(from, of, (number, piece.clone()), |it| topology.place_of(it).is_some());
                Some(Answer::Taken)
            }
            _ if !catalogue.is_offered.load(Relaxed) => None,
            // A sender may run a revision that was never applied, or a version that a restore has lost.
            Question::NewerThan { held, .. } if held >= edition && confirmed != Some(edition.version) => None,
            Question::NewerThan { prefixes, .. } => {
                let mut lists = self.lists.lock();
                let step = lists.step_between(prefixes, topology.prefixes());
                let keeps_limits = lists.keeps_limits_of(prefixes);
                drop(lists);
                let step = step.map(|text| self.texts.offer(None, &text));
                let own = self.own(catalogue, sender)?;
                Some(Answer::Offer(Offer {
                    edition,
                    own,
                    prefixes: topology.prefixes().digest(),
                    step,
                    keeps_limits,
                }))
            }
        }
    }

    fn own(&mut self, catalogue: &Catalogue, sender: Sender) -> Option<Summary> {
        let mut digests = catalogue.own.lock();
        if let Some(text) = digests.get(&sender).and_then(|&digest| self.texts.get(sender, digest)) {
            return Some(Summary::of(&text));
        }
        let Catalogue { config, tunnel_ends, budget, .. } = catalogue;
        let ServerConfig { cluster, topology, fleet_secret: secret, .. } = config;
        let issuer = Issuer { cluster, topology, secret, tunnel_ends, budget: *budget };
        let text = Blob::encode(&issuer.own_text(sender).ok()??);
        digests.insert(sender, text.digest());
        Some(self.texts.offer(Some(sender), &text))
    }
}

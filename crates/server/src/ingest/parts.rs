//! Hands each collector and lone vantage its part of the revision in force.
//!
//! Any server answers any sender, so one whose judges have moved learns that from the old ones. The readers of
//! the port only check a question's key: the rest is done on a thread of its own.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::time::{Duration, Instant};
use std::{io, thread};

use floodwatch_config::{ServerConfig, prefixes_to_toml};
use floodwatch_daemon::parts::{Answer, Offer, PIECE_LEN, Question, Section, Summary};
use floodwatch_model::keys::{Sender, SenderKey};
use floodwatch_model::time::LEASE;
use floodwatch_model::wire::budget::Budget;
use floodwatch_model::wire::{DropReason, Envelope};
use floodwatch_setup::Issuer;
use floodwatch_udp::{Origin, Port};
use ipnet::IpNet;
use parking_lot::{Mutex, RwLock};
use prometheus_client::metrics::gauge::Gauge;

use super::uptake::{Uptake, judged_by};

const QUEUE: usize = 4096;
/// So that no sender, and nobody who replays its questions, takes the others' turn.
const MOST_QUEUED_EACH: u32 = 64;
const MOST_CACHED_BYTES: usize = 64 << 20;
const COUNT_EVERY: Duration = Duration::from_secs(1);

pub struct Parts {
    catalogue: RwLock<Arc<Catalogue>>,
    queued: Mutex<HashMap<Sender, u32>>,
    queue: SyncSender<Asked>,
    pub uptake: Mutex<Uptake>,
    /// The revision that a quorum has confirmed to be the last, and when that was told.
    pub confirmed: Mutex<Option<(u64, Instant)>>,
}

struct Asked {
    question: Question,
    key: SenderKey,
    sequence: u32,
    origin: Origin,
    catalogue: Arc<Catalogue>,
}

/// What one revision has for its senders.
struct Catalogue {
    config: ServerConfig,
    /// Senders get nothing that the log has not named.
    is_offered: AtomicBool,
    generations: HashMap<Sender, Vec<u16>>,
    tunnel_ends: Vec<IpNet>,
    budget: Budget,
    prefixes: Text,
    /// Each sender's own text, made when it first asks, and their size in all.
    own: Mutex<(HashMap<Sender, Arc<Text>>, usize)>,
}

struct Text(String, Summary);

impl Parts {
    /// `behind` counts the senders that run with an earlier revision.
    pub fn start(config: &ServerConfig, port: Arc<Port>, behind: Gauge) -> io::Result<Arc<Self>> {
        let (queue, questions) = mpsc::sync_channel(QUEUE);
        let mut uptake = Uptake::new(behind);
        uptake.set_senders(Instant::now(), judged_by(&config.topology, &config.name));
        let (catalogue, uptake) = (Catalogue::of(config).into(), uptake.into());
        let parts =
            Arc::new(Self { catalogue, queued: Mutex::default(), queue, uptake, confirmed: None.into() });
        let own = parts.clone();
        thread::Builder::new().name("parts".into()).spawn(move || own.serve(&questions, &port))?;
        Ok(parts)
    }

    pub fn reconfigure(&self, config: &ServerConfig) {
        let (catalogue, senders) = (Catalogue::of(config), judged_by(&config.topology, &config.name));
        *self.catalogue.write() = catalogue;
        self.uptake.lock().set_senders(Instant::now(), senders);
    }

    pub fn offer(&self) {
        self.catalogue.read().is_offered.store(true, Relaxed);
    }

    pub fn on_question(&self, envelope: &Envelope, origin: Origin) -> Result<(), DropReason> {
        let (&Envelope { sender, generation, header, .. }, catalogue) =
            (envelope, self.catalogue.read().clone());
        let known = catalogue.generations.get(&sender).filter(|known| known.contains(&generation));
        known.ok_or(DropReason::UnknownKey)?;
        let secrets = [&catalogue.config.fleet_secret].into_iter().chain(&catalogue.config.former_secret);
        let mut keys = secrets.map(|secret| secret.sender_key(sender, generation));
        let (question, key) =
            keys.find_map(|key| Some((Question::open(envelope, &key)?, key))).ok_or(DropReason::Forged)?;
        let mut queued = self.queued.lock();
        let queued = queued.entry(sender).or_default();
        let asked = Asked { question, key, sequence: header.sequence, origin, catalogue: catalogue.clone() };
        let is_queued = *queued < MOST_QUEUED_EACH && self.queue.try_send(asked).is_ok();
        is_queued.then(|| *queued += 1).ok_or(DropReason::Excess)
    }

    fn serve(&self, questions: &Receiver<Asked>, port: &Port) {
        let mut counted = Instant::now();
        loop {
            if let Ok(Asked { question, key, sequence, origin, catalogue }) =
                questions.recv_timeout(COUNT_EVERY)
            {
                self.queued.lock().entry(key.sender).and_modify(|queued| *queued -= 1);
                let confirmed = self.confirmed.lock().filter(|(_, at)| at.elapsed() < LEASE);
                let answer = catalogue
                    .answer(key.sender, question, confirmed.map(|(number, _)| number))
                    .unwrap_or(Answer::Nothing);
                let held = if let Question::NewerThan(held) = question { held } else { 0 };
                self.uptake.lock().on_asked(Instant::now(), key.sender, held);
                port.answer(&origin, &answer.seal(&key, sequence));
            }
            if counted.elapsed() >= COUNT_EVERY {
                self.uptake.lock().count(Instant::now());
                counted = Instant::now();
            }
        }
    }
}

impl Catalogue {
    fn of(config: &ServerConfig) -> Arc<Self> {
        let topology = &config.topology;
        let lone =
            topology.lone_vantages().map(|(_, seat)| (Sender::Vantage(seat.vantage), seat.keys.clone()));
        let collectors = topology.collectors().iter().map(|it| (Sender::Collector(it.id), it.keys.clone()));
        Arc::new(Self {
            generations: lone.chain(collectors).collect(),
            tunnel_ends: config.cluster.all_tunnel_ends(),
            budget: topology.budget(),
            prefixes: Text::new(prefixes_to_toml(topology.prefixes()).expect("it was read from TOML")),
            own: Mutex::default(),
            config: config.clone(),
            is_offered: false.into(),
        })
    }

    fn answer(&self, sender: Sender, question: Question, confirmed: Option<u64>) -> Option<Answer> {
        let revision = self.config.cluster.revision;
        match question {
            _ if !self.is_offered.load(Relaxed) => None,
            // A sender may run a revision that was never applied, or one that a restore has lost.
            Question::NewerThan(held) if held < revision || confirmed == Some(revision) => {
                Some(Answer::Offer(Offer { revision, own: self.own(sender)?.1, prefixes: self.prefixes.1 }))
            }
            Question::Piece { revision: wanted, section, number } if wanted == revision => match section {
                Section::Own => self.own(sender)?.piece(number),
                Section::Prefixes => self.prefixes.piece(number),
            },
            _ => None,
        }
    }

    fn own(&self, sender: Sender) -> Option<Arc<Text>> {
        let (texts, bytes) = &mut *self.own.lock();
        if let Some(text) = texts.get(&sender) {
            return Some(text.clone());
        }
        if *bytes > MOST_CACHED_BYTES {
            (*texts, *bytes) = Default::default();
        }
        let ServerConfig { cluster, topology, fleet_secret: secret, .. } = &self.config;
        let issuer =
            Issuer { cluster, topology, secret, tunnel_ends: &self.tunnel_ends, budget: self.budget };
        let text = Arc::new(Text::new(issuer.own_text(sender).ok()??));
        *bytes += text.0.len();
        texts.insert(sender, text.clone());
        Some(text)
    }
}

impl Text {
    fn new(text: String) -> Self {
        let summary = Summary::of(&text);
        Self(text, summary)
    }

    fn piece(&self, number: u32) -> Option<Answer> {
        self.0.as_bytes().chunks(PIECE_LEN).nth(number as usize).map(|piece| Answer::Piece(piece.into()))
    }
}

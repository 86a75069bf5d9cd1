//! A collector that reports runs: the real decoders, links, trackers and outboxes.

mod relay;

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use floodwatch_collector::Arrival;
use floodwatch_collector::tracking::{self, Baselines, CellPlan, Plan, Saved};
use floodwatch_flow::Scratch;
use floodwatch_model::ids::CellId;
use floodwatch_model::keys::Sender;
use floodwatch_model::names::{RegionName, VantageId};
use floodwatch_model::time::Mono;
use floodwatch_model::wire::{Envelope, Kind};

use self::relay::Relays;
use super::{Config, Machine, Message, Program, SECRET, Share, Shell};

const SAVE_EVERY: Duration = Duration::from_secs(5);
/// Baselines go to the servers with every twelfth save. They change fastest at the start, so they also go with the
/// first, the second, the fourth and the eighth.
const SAVES_PER_UPLOAD: u32 = 12;
const ASK_EVERY: Duration = Duration::from_millis(250);

/// How baselines pass between collectors and servers. The daemons send them in pieces.
pub(super) enum Errand {
    Leave(Rc<[Baselines]>),
    Ask(Vec<VantageId>),
    Answer { asked: Vec<VantageId>, held: Vec<Baselines> },
}

pub(crate) struct Collector {
    sender: Sender,
    core: tracking::Collector,
    /// None unless the layout is relayed.
    relays: Option<Relays>,
    scratch: Scratch,
    saves: u32,
    save_due: Mono,
    early_save_due: Mono,
    question_due: Mono,
    /// The answers to the last question. As in the daemon, they count once all have come or the time is up.
    answers: Vec<(Vec<VantageId>, Vec<Baselines>)>,
}

#[derive(Default)]
struct Files {
    saved: Saved,
    outboxes: BTreeMap<RegionName, Vec<u8>>,
    tapes: BTreeMap<CellId, Vec<u8>>,
    rings: relay::Rings,
}

impl Collector {
    pub fn start(sender: Sender, shell: &mut Shell, seed: u64) -> Self {
        let (mut core, now) =
            (tracking::Collector::new(&plan(sender, shell.config), shell.now, seed), shell.now.mono);
        let Files { saved, outboxes, tapes, .. } = shell.disk.files();
        core.restore(now, saved);
        for (region, file) in outboxes {
            core.restore_outbox(now, region, file).expect("its own file");
        }
        for (&cell, file) in tapes.iter() {
            core.restore_tape(shell.now, cell, file).expect("its own file");
        }
        Self {
            sender,
            core,
            relays: shell.config.relay.map(|_| Relays::new(&plan(sender, shell.config), shell, seed)),
            scratch: Scratch::default(),
            saves: 0,
            save_due: now + SAVE_EVERY,
            early_save_due: now,
            question_due: now,
            answers: Vec::new(),
        }
    }

    fn keep_baselines(&mut self, shell: &mut Shell) {
        let (now, servers) =
            (shell.now.mono, (0..shell.config.topology.servers().len()).map(Machine::Server));
        if now >= self.save_due {
            (self.save_due, self.saves) = (now + SAVE_EVERY, self.saves + 1);
            let saved = self.core.save(now);
            if self.saves.is_multiple_of(SAVES_PER_UPLOAD)
                || self.saves.min(SAVES_PER_UPLOAD).is_power_of_two()
            {
                let baselines = Rc::<[_]>::from(self.core.deposits(now));
                servers.clone().for_each(|server| shell.tell(server, Errand::Leave(baselines.clone())));
            }
            shell.disk.files::<Files>().saved = saved;
        } else if now >= self.early_save_due && self.core.has_unsaved_flood(now) {
            self.early_save_due = now + Duration::from_millis(250);
            shell.disk.files::<Files>().saved = self.core.save(now);
        }
        if now >= self.question_due || self.answers.len() >= servers.len() {
            let (asked, held): (Vec<_>, Vec<_>) = self.answers.drain(..).unzip();
            let (answered, held) = (held.len(), held.concat());
            if tracking::are_enough_answers(answered, servers.len(), !held.is_empty()) {
                self.core.on_baselines(now, &asked[0], &held);
            }
        }
        if now >= self.question_due {
            self.question_due = now + ASK_EVERY;
            let lacking: Vec<_> = self.core.lacking().into_iter().map(|(vantage, _)| vantage).collect();
            if !lacking.is_empty() {
                servers.for_each(|server| shell.tell(server, Errand::Ask(lacking.clone())));
            }
        }
    }
}

fn plan(sender: Sender, config: &Config) -> Plan {
    let topology = &config.topology;
    let cell = |Share { cell, tag, routers, exports, judges }| CellPlan {
        id: topology.cell_id(&cell.name),
        tag,
        region: matches!(sender, Sender::Collector(_)).then(|| cell.region.clone()),
        roster: cell.roster.len(),
        routers,
        exports,
        judges,
    };
    Plan {
        version: topology.revision(),
        key: SECRET.sender_key(sender, 0),
        budget: topology.budget(),
        tolerance: topology.tolerance(),
        prefixes: topology.prefixes().clone(),
        tunnel_ends: config.tunnel_ends.clone(),

        threads: Default::default(),
        cells: config.shares_of(sender).into_iter().map(cell).collect(),
    }
}

impl Program for Collector {
    fn on_message(&mut self, shell: &mut Shell, arrived: Mono, message: Message) {
        match message {
            Message::Export { vantage, bytes } => {
                let Some((cell, router)) = self.core.place_of(vantage) else { return };
                let arrival = Arrival { router, at: arrived, port: 0, bytes: &bytes };
                self.core.on_datagrams(shell.now, cell, &[arrival], &mut self.scratch, |_| {});
            }
            Message::Datagram { from, bytes } => {
                if self.relays.as_mut().and_then(|relays| relays.on_datagram(shell, from, &bytes)).is_none() {
                    _ = self.core.on_answer(shell.now, &bytes);
                }
            }
            Message::Own { body, .. } => {
                let Some(Errand::Answer { asked, held }) = body.downcast_ref() else {
                    unreachable!("servers only answer")
                };
                self.answers.push((asked.clone(), held.clone()));
            }
        }
    }

    fn poll(&mut self, shell: &mut Shell) {
        match &mut self.relays {
            None => self.core.poll(shell.now, |judges, datagram| shell.report(judges, datagram)),
            Some(relays) => {
                let mut pages = Vec::new();
                let keep =
                    |judges: &[usize], datagram: &[u8]| pages.push((judges.to_vec(), datagram.to_vec()));
                self.core.poll_relaying(shell.now, keep, |cell, stream| relays.take(shell, cell, stream));
                // A collector that owns its cell still forwards the guards that reach beyond it.
                pages.retain(|(_, page)| {
                    Envelope::parse(page).is_ok_and(|it| it.header.kind != Kind::Samples)
                });
                pages.iter().for_each(|(judges, datagram)| shell.report(judges, datagram));
            }
        }
        for (region, write) in self.core.take_writes(shell.now.mono) {
            write.apply_to(shell.disk.files::<Files>().outboxes.entry(region).or_default());
        }
        for (cell, write) in self.core.take_tape_writes() {
            write.apply_to(shell.disk.files::<Files>().tapes.entry(cell).or_default());
        }
        self.keep_baselines(shell);
    }

    fn revise(&mut self, shell: &mut Shell, seed: u64) {
        let plan = plan(self.sender, shell.config);
        self.core.revise(shell.now.mono, &plan);
        self.relays.iter_mut().for_each(|relays| relays.revise(&plan, shell, seed));
    }

    fn check_invariants(&self) {
        self.core.check_invariants();
    }
}

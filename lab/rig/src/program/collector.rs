//! A collector that reports runs: the real decoders, links, trackers and outboxes.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use floodwatch_collector::Arrival;
use floodwatch_collector::tracking::{self, Baselines, CellPlan, Plan, Saved};
use floodwatch_flow::Scratch;
use floodwatch_model::keys::Sender;
use floodwatch_model::names::{RegionName, VantageId};
use floodwatch_model::time::Mono;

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
    ring: BTreeMap<u64, Vec<u8>>,
}

impl Collector {
    pub fn start(sender: Sender, shell: &mut Shell, seed: u64) -> Self {
        let (mut core, now) =
            (tracking::Collector::new(&plan(sender, shell.config), shell.now, seed), shell.now.mono);
        let Files { saved, outboxes, ring } = shell.disk.files();
        core.ring().restore_from(ring);
        core.restore(now, saved);
        for (region, file) in outboxes {
            core.restore_outbox(now, region, file).expect("its own file");
        }
        Self {
            sender,
            core,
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
    let (topology, shares) = (&config.topology, config.shares_of(sender));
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
        budget: config.budget(shares.first().map_or(1, |share| share.routers.len())),
        tolerance: topology.tolerance(),
        prefixes: topology.prefixes().clone(),
        expected: topology.expected().clone(),
        tunnel_ends: config.tunnel_ends.clone(),
        threads: floodwatch_collector::tracking::Threads { count: config.shards, spread: None },
        ring_bytes: None,
        lockstep_seed: config.lockstep_seed,
        cells: shares.into_iter().map(cell).collect(),
    }
}

impl Program for Collector {
    fn on_message(&mut self, shell: &mut Shell, arrived: Mono, message: Message) {
        match message {
            Message::Export { vantage, bytes } => {
                let Some((cell, router)) = self.core.place_of(vantage) else { return };
                let arrival = Arrival { router, at: arrived, port: 0, bytes: &bytes, is_crowded: false };
                self.core.on_datagrams(shell.now, cell, &[arrival], &mut self.scratch, |_| {});
            }
            Message::Datagram { from, bytes } => {
                let Machine::Server(judge) = from else { unreachable!("only servers send datagrams here") };
                _ = self.core.on_answer(shell.now, judge, &bytes);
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
        self.core.poll(shell.now, |judges, datagram| shell.report(judges, datagram));
        self.core.ring().do_chores_in(shell.now.mono, &mut shell.disk.files::<Files>().ring);
        for (region, write) in self.core.take_writes(shell.now.mono) {
            let write = write.encode();
            write.apply_to(shell.disk.files::<Files>().outboxes.entry(region).or_default());
        }
        self.keep_baselines(shell);
    }

    fn revise(&mut self, shell: &mut Shell, _: u64) {
        let plan = plan(self.sender, shell.config);
        self.core.revise(shell.now.mono, &plan);
    }

    fn check_invariants(&self) {
        self.core.check_invariants();
    }
}

//! A collector or a lone vantage that claims floods, wired as the daemon wires it: the real decoders and reporters.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use floodwatch_collector::{Arrival, Cell, Normals, Setup};
use floodwatch_flow::Scratch;
use floodwatch_model::keys::Sender;
use floodwatch_model::names::VantageId;
use floodwatch_model::time::{Mono, UnixMs};
use floodwatch_model::wire::{CellTag, Envelope};
use floodwatch_victims::Prefixes;

use super::{Config, Message, Program, SECRET, Share, Shell};

const SAVE_EVERY: Duration = Duration::from_secs(5);
/// The samples a second that the daemon shares among a cell's routers when it is behind, and the least for each.
const SAMPLES_PER_S: usize = 500_000;
const LEAST_SHARE: usize = 7000;

pub(super) struct Collector {
    sender: Sender,
    parts: Vec<Part>,
    /// Each router's part, and its place there.
    places: BTreeMap<VantageId, (usize, usize)>,
    scratch: Scratch,
    save_due: Mono,
}

struct Part {
    tag: CellTag,
    judges: Vec<usize>,
    cell: Cell,
}

#[derive(Default)]
struct Saved {
    at: UnixMs,
    normals: Vec<(CellTag, Normals)>,
    templates: Vec<(VantageId, Vec<u8>)>,
}

impl Collector {
    pub fn start(sender: Sender, shell: &mut Shell, seed: u64) -> Self {
        let mut collector = Self::new(sender, shell.config, shell.now.mono + SAVE_EVERY, seed);
        let saved = shell.disk.files::<Saved>();
        for (tag, normals) in &saved.normals {
            if let Some(Part { cell, .. }) = collector.part(*tag) {
                cell.reporter.on_absence(shell.now.wall.since(saved.at));
                cell.reporter.restore(shell.now.mono, normals).expect("its own file");
            }
        }
        for (vantage, templates) in &saved.templates {
            if let Some(&(part, router)) = collector.places.get(vantage) {
                collector.parts[part].cell.decoder(router).restore(templates).expect("its own file");
            }
        }
        collector
    }

    fn new(sender: Sender, config: &Config, save_due: Mono, seed: u64) -> Self {
        let (topology, mut parts, mut places) = (&config.topology, Vec::new(), BTreeMap::new());
        let prefixes = Arc::new(Prefixes::new(topology.prefixes()));
        for Share { cell, tag, routers, exports, judges } in config.shares_of(sender) {
            places
                .extend(routers.iter().enumerate().map(|(place, &vantage)| (vantage, (parts.len(), place))));
            let share = (SAMPLES_PER_S / routers.len()).max(LEAST_SHARE) as u32;
            let setup = Setup {
                key: SECRET.sender_key(sender, 0),
                cell: tag,
                routers,
                roster: cell.roster.len(),
                tolerance: topology.tolerance(),
                prefixes: prefixes.clone(),
                budget: topology.budget(),
                seed: seed.wrapping_add(parts.len() as u64),
            };
            let mut cell = Cell::new(setup, &config.tunnel_ends, share);
            exports.into_iter().enumerate().for_each(|(router, roster)| cell.set_export(router, roster));
            parts.push(Part { tag, judges, cell });
        }
        Self { sender, parts, places, scratch: Scratch::default(), save_due }
    }

    fn part(&mut self, tag: CellTag) -> Option<&mut Part> {
        self.parts.iter_mut().find(|part| part.tag == tag)
    }

    fn save(&mut self, at: UnixMs) -> Saved {
        let normals = self.parts.iter().map(|part| (part.tag, part.cell.reporter.save())).collect();
        let templates = self.places.iter().filter_map(|(&vantage, &(part, router))| {
            Some((vantage, self.parts[part].cell.decoder(router).save()?))
        });
        Saved { at, normals, templates: templates.collect() }
    }
}

impl Program for Collector {
    fn on_message(&mut self, shell: &mut Shell, arrived: Mono, message: Message) {
        match message {
            Message::Export { vantage, bytes } => {
                let Some(&(part, router)) = self.places.get(&vantage) else { return };
                let arrival = Arrival { router, at: arrived, port: 0, bytes: &bytes };
                self.parts[part].cell.on_datagram(shell.now.mono, arrival, &mut self.scratch);
            }
            Message::Datagram { bytes, .. } => {
                let part = Envelope::parse(&bytes).ok().and_then(|note| self.part(note.header.cell));
                part.into_iter().for_each(|part| _ = part.cell.reporter.on_note(shell.now, &bytes));
            }
            Message::Own { .. } => unreachable!("servers send collectors only datagrams"),
        }
    }

    fn poll(&mut self, shell: &mut Shell) {
        for Part { judges, cell, .. } in &mut self.parts {
            cell.poll(shell.now, |page| shell.report(judges, page));
        }
        if shell.now.mono >= self.save_due {
            self.save_due = shell.now.mono + SAVE_EVERY;
            *shell.disk.files() = self.save(shell.now.wall);
        }
    }

    fn revise(&mut self, shell: &mut Shell, seed: u64) {
        let mut old = std::mem::replace(self, Self::new(self.sender, shell.config, self.save_due, seed));
        let stayers = self.places.iter().filter_map(|(vantage, &to)| Some((*old.places.get(vantage)?, to)));
        let stayers: Vec<_> = stayers.collect();
        // A cell drops the baselines of its leavers as it succeeds, so those are taken first.
        let normals: Vec<_> = old.parts.iter().map(|part| part.cell.reporter.normals()).collect();
        for (place, Part { tag, cell, .. }) in self.parts.iter_mut().enumerate() {
            let own = || stayers.iter().filter(|(_, (part, _))| *part == place);
            let homes = own().map(|&((home, _), _)| home).filter(|&home| old.parts[home].tag != *tag);
            let mut homes: BTreeSet<_> = homes.collect();
            if let Some(before) = old.part(*tag) {
                cell.reporter.succeed(&mut before.cell.reporter);
            } else if let Some(home) = homes.pop_first() {
                cell.reporter.inherit(shell.now.mono, &normals[home]);
            }
            homes.into_iter().for_each(|home| cell.reporter.adopt(shell.now.mono, &normals[home]));
            for &((home, from), (_, to)) in own() {
                cell.take_router(to, &mut old.parts[home].cell, from, &shell.config.tunnel_ends);
            }
        }
    }
}

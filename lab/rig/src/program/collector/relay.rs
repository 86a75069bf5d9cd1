//! A sender's side of a relayed layout: it relays each cell that it does not own, and the guards that span cells.

use std::collections::BTreeMap;

use floodwatch_collector::tracking::{CellPlan, Plan};
use floodwatch_model::ids::CellId;
use floodwatch_model::keys::SenderKey;
use floodwatch_model::wire::{Envelope, Kind};
use floodwatch_relay::{GuardFilter, Ring, Sender, SenderSettings};
use floodwatch_stream::Stream;
use floodwatch_stream::chance::mix;

use super::Files;
use crate::program::{Machine, Shell, sealed};

const RING_BYTES_EACH: usize = 1 << 20;

pub(super) type Rings = BTreeMap<CellId, Ring<Vec<u8>>>;

pub(super) struct Relays {
    key: SenderKey,
    /// In the order of the plan. A cell that it owns has no sender, unless a guard reaches beyond it.
    cells: Vec<(CellPlan, Option<Sender>)>,
}

impl Relays {
    pub fn new(plan: &Plan, shell: &Shell, seed: u64) -> Self {
        let mut relays = Self { key: plan.key.clone(), cells: Vec::new() };
        relays.revise(plan, shell, seed);
        relays
    }

    pub fn revise(&mut self, plan: &Plan, shell: &Shell, seed: u64) {
        let mut former = std::mem::take(&mut self.cells);
        for (place, cell) in (1..).zip(&plan.cells) {
            let settings = SenderSettings {
                routers: cell.routers.clone(),
                owners: cell.judges.len(),
                pages_per_s: shell.config.relay_pages_per_s(&cell.routers),
                boot: mix(seed, place),
                seed: mix(!seed, place),
            };
            let kept =
                former.iter_mut().find(|(before, _)| before == cell).and_then(|(_, sender)| sender.take());
            let mut sender = kept.unwrap_or_else(|| Sender::new(shell.now.mono, settings));
            let filter = || GuardFilter::new(plan.prefixes.clone(), cell.routers.clone(), seed);
            sender.set_filter(plan.decides(cell).then(filter));
            self.cells.push((
                cell.clone(),
                (shell.config.is_joined(cell.id) || !plan.decides(cell)).then_some(sender),
            ));
        }
    }

    pub fn take(&mut self, shell: &mut Shell, cell: usize, stream: &mut Stream) {
        let (plan, Some(sender)) = &mut self.cells[cell] else { return stream.clear() };
        let (now, rings) = (shell.now, &mut shell.disk.files::<Files>().rings);
        let ring =
            rings.entry(plan.id).or_insert_with(|| Ring::open(vec![0; RING_BYTES_EACH * plan.routers.len()]));
        sender.take(now.mono, stream, |at, page| ring.push(now.wall - now.mono.since(at), page));
        sender.poll(now.mono, |owners, body| {
            let judges = Vec::from_iter(owners.iter().map(|&owner| plan.judges[owner]));
            shell.report(&judges, &sealed(&self.key, Kind::Relayed, plan.tag, now.wall, body));
        });
    }

    /// None if the datagram is not an owner's.
    pub fn on_datagram(&mut self, shell: &mut Shell, from: Machine, datagram: &[u8]) -> Option<()> {
        let (envelope, now) = (Envelope::parse(datagram).ok()?, shell.now);
        let (plan, sender) = self.cells.iter_mut().find(|(plan, _)| plan.tag == envelope.header.cell)?;
        let (sender, body) = (sender.as_mut()?, envelope.open(&self.key).ok()?);
        match envelope.header.kind {
            Kind::RelayAck => {
                sender.on_ack(plan.judges.iter().position(|&it| Machine::Server(it) == from)?, body).ok()
            }
            Kind::Recall => {
                let (ring, mut answers) = (shell.disk.files::<Files>().rings.get(&plan.id)?, Vec::new());
                let keep = |answer: &[u8]| {
                    answers.push(sealed(&self.key, Kind::Recalled, plan.tag, now.wall, answer))
                };
                sender.on_recall(now.mono, ring, body, keep).ok()?;
                answers.iter().for_each(|answer| shell.answer(from, answer));
                Some(())
            }
            _ => None,
        }
    }
}

//! A sender's side of a relayed layout: it relays each cell that it does not own, and the guards that span cells.

use floodwatch_collector::tracking::{CellPlan, Plan};
use floodwatch_model::keys::SenderKey;
use floodwatch_model::wire::{self, Envelope, Header, Kind};
use floodwatch_relay::{GuardFilter, Sender, SenderSettings};
use floodwatch_stream::Stream;
use floodwatch_stream::chance::mix;

use crate::program::{Machine, Shell};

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
        sender.take(shell.now.mono, stream, |_, _| {});
        let stamp = shell.now.wall;
        sender.poll(shell.now.mono, |owners, body| {
            let header = Header {
                kind: Kind::Relayed,
                cell: plan.tag,
                stamp,
                sequence: 0,
                is_urgent: false,
                asks_for_note: false,
            };
            let buffer = &mut [0; wire::MAX_LEN];
            buffer[wire::HEADER_LEN..][..body.len()].copy_from_slice(body);
            let judges = Vec::from_iter(owners.iter().map(|&owner| plan.judges[owner]));
            shell.report(&judges, header.seal_in_place(&self.key, buffer, body.len()));
        });
    }

    /// None if the datagram is no ack of an owner's.
    pub fn on_datagram(&mut self, from: Machine, datagram: &[u8]) -> Option<()> {
        let ack = Envelope::parse(datagram).ok().filter(|it| it.header.kind == Kind::RelayAck)?;
        let (plan, sender) = self.cells.iter_mut().find(|(plan, _)| plan.tag == ack.header.cell)?;
        let owner = plan.judges.iter().position(|&judge| Machine::Server(judge) == from)?;
        sender.as_mut()?.on_ack(owner, ack.open(&self.key).ok()?).ok()
    }
}

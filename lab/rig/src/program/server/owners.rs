//! A server's dealings with collectors.

use std::collections::BTreeMap;

use floodwatch_collector::tracking::Baselines;
use floodwatch_model::ids::CellId;
use floodwatch_model::keys::Sender;
use floodwatch_model::run::Owner;
use floodwatch_model::time::Mono;
use floodwatch_model::wire::runs::ReceiptPage;
use floodwatch_model::wire::{self, DropReason, Kind};

use super::{Files, Server};
use crate::program::collector::Errand;
use crate::program::{Machine, Shell};

/// The last baselines that each collector has left of each cell.
pub(super) type Shelf = BTreeMap<(Machine, CellId), Baselines>;

impl Server {
    pub(super) fn on_page(
        &mut self,
        shell: &mut Shell,
        arrived: Mono,
        from: Machine,
        bytes: &[u8],
    ) -> Result<(), DropReason> {
        let now = self.judges_clock(shell.now);
        let (page, judge) = self.judges.open(bytes)?;
        let region = judge.assignment().region.clone();
        if page.is_relayed() {
            let page = judge.admit_relayed(now, arrived, &page)?;
            self.weigher.take(shell, now, from, page);
            return Ok(());
        }
        let is_held = |batch| self.node.holds(&region, batch);
        if let Some(runs) = judge.on_page(now, &page, is_held, |note| shell.answer(from, note))? {
            self.node.on_runs(shell.now, page.stamp(), runs);
        }
        if let Sender::Collector(id) = page.sender() {
            self.replies.insert((region, Owner::Collector(id)), (from, page.reply()));
        }
        Ok(())
    }

    /// It goes back the way that the owner's last page came.
    pub(super) fn send_receipt(&mut self, shell: &mut Shell, page: &ReceiptPage) {
        if let Owner::Judge(_) = page.receipt.to.owner {
            self.tell_judge(&page.region, |judge| judge.on_receipt(page));
        }
        if let Some((to, reply)) = self.replies.get(&(page.region.clone(), page.receipt.to.owner)) {
            shell.answer(*to, reply.seal(Kind::Receipt, &mut [0; wire::MAX_LEN], |body| page.write(body)));
        }
    }
}

pub(super) fn on_errand(shell: &mut Shell, from: Machine, errand: Errand) {
    let Files { shelf, baselines: saved, .. } = shell.disk.files();
    match errand {
        Errand::Leave(baselines) => shelf.extend(baselines.iter().map(|it| ((from, it.cell), it.clone()))),
        Errand::Ask(asked) => {
            let is_asked_for =
                |it: &&Baselines| it.routers.iter().any(|(vantage, _)| asked.contains(vantage));
            let owned =
                Vec::from_iter(saved.values().filter(|it| it.is_warm).filter_map(Baselines::of_owner));
            let held = shelf.values().chain(&owned).filter(is_asked_for).cloned().collect();
            shell.tell(from, Errand::Answer { asked, held });
        }
        Errand::Answer { .. } => unreachable!("only servers answer"),
    }
}

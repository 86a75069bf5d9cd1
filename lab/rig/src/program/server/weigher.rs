//! A server's thread for its owners. It takes no time, unless the server is overloaded.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_judge::{PageQueue, RelayedPage};
use floodwatch_model::keys::Sender;
use floodwatch_model::time::{Mono, Now, TICK};

use super::{Files, Server};
use crate::program::{Machine, Shell};

#[derive(Default)]
pub(super) struct Weigher {
    pages: PageQueue<Machine>,
    /// Where each sender's last page came from.
    addresses: BTreeMap<Sender, Machine>,
    /// The pages so far have used its time until then.
    spent_until: Mono,
    next_look: Mono,
}

fn pages_per_s(shell: &Shell) -> f64 {
    let own = shell.config.overloads.iter().find(|(servers, _)| servers.contains(shell.me));
    own.map_or(f64::INFINITY, |&(_, pages_per_s)| pages_per_s)
}

impl Weigher {
    pub fn take(&mut self, shell: &mut Shell, now: Now, from: Machine, page: RelayedPage) {
        shell.work.sample_pages += 1;
        self.addresses.insert(page.sender(), from);
        self.pages.push(page, from);
        self.deliver(shell, now);
    }

    fn deliver(&mut self, shell: &mut Shell, now: Now) {
        let Ok(cost) = Duration::try_from_secs_f64(pages_per_s(shell).recip()) else { return };
        while self.spent_until <= now.mono
            && let Some((page, from)) = self.pages.next()
        {
            self.spent_until = self.spent_until.max(Mono(now.mono.0.saturating_sub(TICK))) + cost;
            _ = page.deliver(now, |answer| shell.answer(from, answer));
        }
    }
}

impl Server {
    /// An owner that is new takes what collectors have left of its routers.
    fn take_deposits(&mut self, shell: &mut Shell, now: Now) {
        if now.mono < self.weigher.next_look {
            return;
        }
        self.weigher.next_look = now.mono + Duration::from_millis(500);
        for owners in self.judges.regions().iter().filter_map(|judge| judge.owners()) {
            let asked = Vec::from_iter(owners.lacking_baselines(now).into_iter().map(|(vantage, _)| vantage));
            let left = shell.disk.files::<Files>().shelf.values().filter(|_| !asked.is_empty());
            owners.on_baselines(now, &asked, &Vec::from_iter(left.filter_map(|it| it.for_owner())));
        }
    }

    pub(super) fn weigh(&mut self, shell: &mut Shell) {
        let now = self.judges_clock(shell.now);
        self.weigher.deliver(shell, now);
        self.take_deposits(shell, now);
        for judge in self.judges.regions() {
            let mut has_work = pages_per_s(shell) > 0.0;
            while let Some(owners) = judge.owners().filter(|_| has_work) {
                let turn =
                    owners.weigh(now, |sender, recall| shell.answer(self.weigher.addresses[&sender], recall));
                for saved in turn.outcome.saved.iter().filter(|_| !shell.config.are_disks_stuck) {
                    let group = (owners.region().clone(), saved.cell);
                    shell.disk.files::<Files>().baselines.insert(group, saved.clone());
                }
                has_work = turn.outcome.has_backlog;
                judge.on_turn(now, turn).into_iter().for_each(|news| self.node.on_tracked(shell.now, news));
            }
            judge.poll_runs(now.mono).into_iter().for_each(|news| self.node.on_tracked(shell.now, news));
        }
    }
}

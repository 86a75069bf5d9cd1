//! A server's thread for its owners. It takes no time, unless the server is overloaded.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_judge::{PageQueue, RelayedPage};
use floodwatch_model::keys::Sender;
use floodwatch_model::names::VantageId;
use floodwatch_model::time::{Mono, Now, TICK, UnixMs};
use floodwatch_owner::Saved;

use super::{Files, Server};
use crate::program::{Machine, Shell};

/// How baselines pass between servers. Each router comes with the date of those that the asker has.
pub(super) enum Loan {
    Question(Vec<(VantageId, UnixMs)>),
    Answer(Vec<(VantageId, UnixMs)>, Vec<Saved>),
}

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
    /// An owner that is new, or was away, asks the other servers for their owners' baselines.
    fn borrow(&mut self, shell: &mut Shell, now: Now) {
        if now.mono < self.weigher.next_look {
            return;
        }
        self.weigher.next_look = now.mono + Duration::from_millis(500);
        let owners = self.judges.regions().iter().filter_map(|judge| judge.owners());
        let lacking = Vec::from_iter(owners.flat_map(|it| it.lacking_baselines(now)));
        if lacking.is_empty() {
            return;
        }
        let servers = (0..shell.config.topology.servers().len()).map(Machine::Server);
        let peers = Vec::from_iter(servers.filter(|&it| it != shell.me));
        if peers.is_empty() {
            self.on_loan(shell, shell.me, Loan::Answer(lacking.clone(), Vec::new()));
        }
        peers.into_iter().for_each(|peer| shell.tell(peer, Loan::Question(lacking.clone())));
    }

    /// With an answer it also takes what collectors have left here.
    pub(super) fn on_loan(&mut self, shell: &mut Shell, from: Machine, loan: Loan) {
        let now = self.judges_clock(shell.now);
        let Files { shelf, baselines, .. } = shell.disk.files();
        match loan {
            Loan::Question(lacking) => {
                let is_newer =
                    |&(vantage, date): &(_, _)| lacking.iter().any(|it| it.0 == vantage && it.1 < date);
                let newer = baselines.values().filter(|it| it.is_warm && it.dates.iter().any(is_newer));
                let held = newer.cloned().collect();
                shell.tell(from, Loan::Answer(lacking, held));
            }
            Loan::Answer(lacking, mut held) => {
                held.extend(shelf.values().filter_map(|it| it.for_owner()));
                let asked = Vec::from_iter(lacking.into_iter().map(|(vantage, _)| vantage));
                let owners = self.judges.regions().iter().filter_map(|judge| judge.owners());
                owners.for_each(|it| it.on_baselines(now, &asked, &held));
            }
        }
    }

    pub(super) fn weigh(&mut self, shell: &mut Shell) {
        let now = self.judges_clock(shell.now);
        self.weigher.deliver(shell, now);
        self.borrow(shell, now);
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

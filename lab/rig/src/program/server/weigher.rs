//! A server's thread for its trackers. It takes no time, unless the server is overloaded.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_judge::{PageQueue, RelayedPage, SampleQueue, Samples};
use floodwatch_model::keys::Sender;
use floodwatch_model::time::{Mono, Now, TICK};

use super::{Files, Server};
use crate::program::{Machine, Shell};

#[derive(Default)]
pub(super) struct Weigher {
    pages: SampleQueue<Machine>,
    relayed: PageQueue<Machine>,
    /// Where each sender's last page came from.
    addresses: BTreeMap<Sender, Machine>,
    /// The pages so far have used its time until then.
    spent_until: Mono,
}

fn pages_per_s(shell: &Shell) -> f64 {
    let own = shell.config.overloads.iter().find(|(servers, _)| servers.contains(shell.me));
    own.map_or(f64::INFINITY, |&(_, pages_per_s)| pages_per_s)
}

impl Weigher {
    pub fn take(&mut self, shell: &mut Shell, from: Machine, samples: Samples) {
        shell.work.sample_pages += 1;
        self.pages.push(shell.now.mono, samples, from, |busy| shell.answer(from, busy));
        self.deliver(shell);
    }

    pub fn take_relayed(&mut self, shell: &mut Shell, now: Now, from: Machine, page: RelayedPage) {
        shell.work.sample_pages += 1;
        self.addresses.insert(page.sender(), from);
        self.relayed.push(page, from);
        self.deliver_relayed(shell, now);
    }

    fn deliver_relayed(&mut self, shell: &mut Shell, now: Now) {
        let Ok(cost) = Duration::try_from_secs_f64(pages_per_s(shell).recip()) else { return };
        while self.spent_until <= now.mono
            && let Some((page, from)) = self.relayed.next()
        {
            self.spent_until = self.spent_until.max(Mono(now.mono.0.saturating_sub(TICK))) + cost;
            _ = page.deliver(now, |answer| shell.answer(from, answer));
        }
    }

    fn deliver(&mut self, shell: &mut Shell) {
        let (now, Ok(cost)) = (shell.now.mono, Duration::try_from_secs_f64(pages_per_s(shell).recip()))
        else {
            return;
        };
        while self.spent_until <= now
            && let Some((samples, from)) = self.pages.pop(now, now)
        {
            self.spent_until = self.spent_until.max(Mono(now.0.saturating_sub(TICK))) + cost;
            _ = samples.deliver(now, |answer| shell.answer(from, answer));
        }
    }
}

impl Server {
    fn weigh_relayed(&mut self, shell: &mut Shell) {
        let now = self.judges_clock(shell.now);
        self.weigher.deliver_relayed(shell, now);
        for judge in self.judges.regions() {
            let mut has_work = pages_per_s(shell) > 0.0;
            while let Some(owners) = judge.owners().filter(|_| has_work) {
                let turn =
                    owners.weigh(now, |sender, recall| shell.answer(self.weigher.addresses[&sender], recall));
                for saved in turn.outcome.saved.iter().filter(|_| !shell.config.are_disks_stuck) {
                    shell
                        .disk
                        .files::<Files>()
                        .baselines
                        .insert((owners.region().clone(), saved.cell), saved.clone());
                }
                has_work = turn.outcome.has_backlog;
                judge.on_turn(now, turn).into_iter().for_each(|news| self.node.on_tracked(shell.now, news));
            }
            judge
                .poll_owners_lease(now.mono)
                .into_iter()
                .for_each(|news| self.node.on_tracked(shell.now, news));
        }
    }

    pub(super) fn weigh(&mut self, shell: &mut Shell) {
        self.weigh_relayed(shell);
        self.weigher.deliver(shell);
        let now = self.judges_clock(shell.now);
        let taken_until = self.weigher.pages.taken_until(now.mono);
        let judges = self.judges.regions().iter_mut().filter(|_| pages_per_s(shell) > 0.0);
        for news in judges.filter_map(|judge| {
            judge.turn().and_then(|turn| judge.on_weighed(now, turn.weigh(now.mono, taken_until)))
        }) {
            self.node.on_tracked(shell.now, news);
        }
        for news in self.judges.regions().iter_mut().filter_map(|judge| judge.poll_lease(now.mono)) {
            self.node.on_tracked(shell.now, news);
        }
    }
}

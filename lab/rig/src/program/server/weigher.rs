//! A server's thread for its trackers. It takes no time, unless the server is overloaded.

use std::time::Duration;

use floodwatch_judge::{SampleQueue, Samples};
use floodwatch_model::time::{Mono, TICK};

use super::Server;
use crate::program::{Machine, Shell};

#[derive(Default)]
pub(super) struct Weigher {
    pages: SampleQueue<Machine>,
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
    pub(super) fn weigh(&mut self, shell: &mut Shell) {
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

//! Runs one output: feeds its plan, saves its state, delivers and retries.

use std::path::PathBuf;
use std::time::Duration;

use floodwatch_client::{Client, Feed, Update, clock};
use floodwatch_model::names::RegionName;
use futures_util::FutureExt;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::event::{Action, Event};
use crate::output::Output;
use crate::plan::Plan;
use crate::state::State;

/// How often the plan is asked when nothing arrives.
const IDLE_TICK: Duration = Duration::from_millis(100);
/// However many events are due, an output that is down is tried only this often.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);
/// While catching up, progress is saved this often. A crash repeats what came since.
const SAVE_EVERY: Duration = Duration::from_secs(1);
const CHECK_LEDGER_EVERY: Duration = Duration::from_secs(5);

pub struct Worker {
    client: Client,
    feed: Feed,
    plan: Plan,
    output: Output,
    /// None in a dry run.
    file: Option<StateFile>,
    ledger_check: JoinSet<Vec<RegionName>>,
}

impl Worker {
    pub fn new(client: Client, plan: Plan, output: Output, path: Option<PathBuf>) -> Self {
        Self {
            feed: feed_from(&client, plan.state()),
            ledger_check: JoinSet::from_iter([rewound_regions(
                client.clone(),
                plan.state().clone(),
                Duration::ZERO,
            )]),
            file: path.map(|path| StateFile {
                path,
                saved: State::default(),
                tried: Instant::now(),
                failing: false,
            }),
            client,
            plan,
            output,
        }
    }

    pub async fn run(mut self) {
        loop {
            self.take_in_what_has_arrived();
            let now = clock::now();
            let event = self.plan.next(now.mono, &self.feed.board().statuses(now));
            if let Some(file) = &mut self.file {
                file.save_before(event.as_ref(), self.plan.state()).await;
            }
            match event {
                Some(event) => self.deliver(event).await,
                None => self.idle().await,
            }
        }
    }

    fn take_in_what_has_arrived(&mut self) {
        if let Some(regions) = self.ledger_check.try_join_next() {
            self.on_ledger_checked(&regions.expect("the check does not panic"));
        }
        while self.plan.wants_verdict()
            && let Some(update) = self.feed.next().now_or_never()
        {
            self.on_update(update);
        }
    }

    async fn idle(&mut self) {
        let update = async {
            match self.plan.wants_verdict() {
                true => self.feed.next().await,
                false => Update::Trouble(self.feed.next_trouble().await),
            }
        };
        tokio::select! {
            update = update => self.on_update(update),
            () = self.output.reset() => self.plan.on_output_reset(),
            () = sleep(IDLE_TICK) => {}
        }
    }

    fn on_update(&mut self, update: Update) {
        match update {
            Update::Verdict(verdict) => self.plan.on_verdict(verdict),
            Update::Trouble(error) => tracing::warn!("{error}"),
            Update::Statuses => {}
        }
    }

    async fn deliver(&mut self, event: Event) {
        match meanwhile(&mut self.feed, self.output.deliver(&event)).await {
            Ok(()) => self.plan.on_delivered(clock::now().mono, event),
            Err(error) => {
                tracing::warn!("could not {}, and will try again: {error:#}", event.action);
                if self.output.forgets_on_failure() {
                    self.plan.on_output_reset();
                }
                self.plan.on_failed(clock::now().mono, event);
                meanwhile(&mut self.feed, sleep(PAUSE_AFTER_FAILURE)).await;
            }
        }
    }

    fn on_ledger_checked(&mut self, rewound: &[RegionName]) {
        for region in rewound {
            tracing::error!(
                "the ledger of {region} was restored or replaced; going on from its latest verdict"
            );
            self.plan.on_rewound(region);
        }
        if !rewound.is_empty() {
            self.feed = feed_from(&self.client, self.plan.state());
        }
        self.ledger_check.spawn(rewound_regions(
            self.client.clone(),
            self.plan.state().clone(),
            CHECK_LEDGER_EVERY,
        ));
    }
}

fn feed_from(client: &Client, state: &State) -> Feed {
    Feed::new(client, state.cursors.iter().map(|(region, cursor)| (region.clone(), cursor.verdict.seq)))
}

/// Runs `work` while the feed keeps reading, so that the next decision rests on the present.
async fn meanwhile<T>(feed: &mut Feed, work: impl Future<Output = T>) -> T {
    let mut work = std::pin::pin!(work);
    loop {
        tokio::select! {
            biased;
            done = &mut work => return done,
            error = feed.next_trouble() => tracing::warn!("{error}"),
        }
    }
}

/// A cursor that is ahead of a restored ledger would pass over new alarms in silence. A read is never
/// behind a verdict that was shown before it began, so one that is behind `state` proves a restore.
async fn rewound_regions(client: Client, state: State, delay: Duration) -> Vec<RegionName> {
    sleep(delay).await;
    let board = client.board().await.unwrap_or_default();
    let rewound = board.statuses(clock::now()).into_iter().filter(|status| {
        let cursor = state.cursors.get(&status.region).zip(status.seq);
        cursor.is_some_and(|(cursor, seq)| seq <= cursor.verdict.seq) && state.verdict_of(status).is_none()
    });
    rewound.map(|status| status.region).collect()
}

struct StateFile {
    path: PathBuf,
    saved: State,
    tried: Instant,
    failing: bool,
}

impl StateFile {
    /// A diversion is on the disk before it is sent. A disk that fails does not stop it: the verdict
    /// that asked for it is read again after a crash, since the cursor was not saved either.
    async fn save_before(&mut self, event: Option<&Event>, state: &State) {
        let diverting_or_idle = event.is_none_or(|event| matches!(event.action, Action::Divert(_)));
        // With no cursor on the disk, a restart would begin at whichever verdict is the latest by then.
        let new_region = state.cursors.len() > self.saved.cursors.len();
        let pressing = (diverting_or_idle || new_region) && !self.failing;
        if !(pressing || self.tried.elapsed() >= SAVE_EVERY) || self.saved == *state {
            return;
        }
        let (path, state) = (self.path.clone(), state.clone());
        let save = tokio::task::spawn_blocking(move || state.save(&path).map(|()| state));
        let saved = save.await.expect("saving does not panic");
        (self.tried, self.failing) = (Instant::now(), saved.is_err());
        match saved {
            Ok(state) => self.saved = state,
            Err(error) => tracing::error!("{error:#}"),
        }
    }
}

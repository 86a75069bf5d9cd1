//! Runs one output: feeds its plan, saves its state, delivers and retries.

use std::path::PathBuf;
use std::time::Duration;

use floodwatch_client::{Client, Feed, Update, clock};
use floodwatch_model::verdict::Verdict;
use futures_util::FutureExt;
use futures_util::future::join_all;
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

pub struct Worker {
    intake: Intake,
    output: Output,
    /// None in a dry run.
    file: Option<StateFile>,
}

impl Worker {
    pub fn new(client: Client, plan: Plan, output: Output, path: Option<PathBuf>) -> Self {
        let feed = Feed::new(&client, plan.state().cursors.values().map(|cursor| &cursor.verdict));
        let file = |path| StateFile { path, saved: State::default(), tried: Instant::now(), failing: false };
        Self {
            intake: Intake { client, feed, plan, reads: JoinSet::new(), has_news: true },
            output,
            file: path.map(file),
        }
    }

    pub async fn run(mut self) {
        loop {
            let event = self.intake.next_event();
            if let Some(file) = &mut self.file {
                file.save_before(event.as_ref(), self.intake.plan.state()).await;
            }
            match event {
                Some(event) => self.deliver(event).await,
                None => self.idle().await,
            }
        }
    }

    async fn idle(&mut self) {
        tokio::select! {
            () = self.intake.take_in() => {}
            () = self.output.reset() => self.intake.plan.on_output_reset(),
            () = sleep(IDLE_TICK) => {}
        }
    }

    async fn deliver(&mut self, event: Event) {
        // A report that has failed before may well hang again, and no flood should wait for that.
        let gives_way = matches!(event.action, Action::Verdict(_)) && self.intake.plan.has_failed(&event);
        match self.intake.during(self.output.deliver(&event), gives_way).await {
            None => {}
            Some(Ok(())) => self.intake.plan.on_delivered(clock::now().mono, event),
            Some(Err(error)) => {
                tracing::warn!("could not {}, and will try again: {error:#}", event.action);
                if self.output.forgets_on_failure() {
                    self.intake.plan.on_output_reset();
                }
                let gives_way = matches!(event.action, Action::Verdict(_));
                self.intake.plan.on_failed(clock::now().mono, event);
                self.intake.during(sleep(PAUSE_AFTER_FAILURE), gives_way).await;
            }
        }
    }
}

/// Keeps the plan up with the ledger, whatever the output is doing.
struct Intake {
    client: Client,
    feed: Feed,
    plan: Plan,
    /// Pages of the history that the plan is missing.
    reads: JoinSet<Vec<Vec<Verdict>>>,
    /// Whether anything has come since the plan last reviewed the regions.
    has_news: bool,
}

impl Intake {
    fn next_event(&mut self) -> Option<Event> {
        while self.take_in().now_or_never().is_some() {}
        let now = clock::now();
        if !std::mem::take(&mut self.has_news)
            && let Some(event) = self.plan.next_diversion(now.mono)
        {
            return Some(event);
        }
        self.plan.next(now.mono, &self.feed.board().statuses(now))
    }

    /// Runs `work` to its end or, if it `gives_way`, until a new diversion is due.
    async fn during<T>(&mut self, work: impl Future<Output = T>, gives_way: bool) -> Option<T> {
        let mut work = std::pin::pin!(work);
        loop {
            tokio::select! {
                biased;
                done = &mut work => return Some(done),
                () = self.take_in() => {}
            }
            if gives_way
                && let Some(event @ Event { action: Action::Divert(_), .. }) = self.next_event()
                && !event.repeat
                && !self.plan.has_failed(&event)
            {
                return None;
            }
        }
    }

    /// Waits for one piece of news. Safe to cancel.
    async fn take_in(&mut self) {
        self.read_what_is_missing();
        tokio::select! {
            update = self.feed.next() => self.on_update(update),
            Some(pages) = self.reads.join_next() => {
                pages.expect("a read does not panic").into_iter().for_each(|page| self.plan.on_history(page));
            }
        }
        self.has_news = true;
    }

    fn on_update(&mut self, update: Update) {
        match update {
            Update::Verdict(verdict) => self.plan.on_verdict(verdict),
            Update::Trouble(error) => tracing::warn!("{error}"),
            Update::Statuses => {}
            Update::Restored(gone) => gone.iter().for_each(|gone| {
                tracing::error!(
                    "the ledger was restored or replaced, and {gone} is gone; going on from the latest"
                );
                self.plan.on_rewound(&gone.region);
            }),
        }
    }

    fn read_what_is_missing(&mut self) {
        let (client, missing) = (self.client.clone(), self.plan.missing());
        if missing.is_empty() || !self.reads.is_empty() {
            return;
        }
        self.reads.spawn(async move {
            let reads = join_all(missing.iter().map(|(region, after)| client.verdicts(region, *after))).await;
            let pages: Vec<_> = reads.into_iter().flatten().collect();
            if pages.iter().all(Vec::is_empty) {
                sleep(PAUSE_AFTER_FAILURE).await;
            }
            pages
        });
    }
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

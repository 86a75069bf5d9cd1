//! Follows the cluster's revisions: asks the judges in turn, and swaps each new part in.

use std::mem;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use floodwatch_config::{Address, prefixes_to_toml};
use floodwatch_daemon::dns;
use floodwatch_daemon::parts::{Offer, Section, Summary};
use floodwatch_model::time::LEASE;
use floodwatch_victims::Prefixes;
use rand::seq::{IndexedRandom, IteratorRandom};
use tokio::sync::watch;
use tokio::task::{AbortHandle, spawn_blocking};
use tokio::time::{Instant, sleep, timeout};
use tracing::{info, warn};

use super::fetch::Fetcher;
use super::kept::Kept;
use super::plan::{Local, Plan};
use super::revision::Revision;
use super::shared::Shared;
use super::uplink::Uplink;

/// How long a new judge's name may take to resolve, before reports go without it.
const ROUTE_WAIT: Duration = Duration::from_millis(500);
const LEAST_PERIOD: Duration = Duration::from_millis(100);
const SAVE_AGAIN: Duration = Duration::from_secs(10);
/// For this long after a revision, a server may still vouch for the one before: its quorum's lease, and its own.
const OVERLAP: Duration = LEASE.saturating_mul(2);
const MOST_FORMER: usize = 16;

pub(super) struct Follower {
    shared: Arc<Shared>,
    local: Arc<Local>,
    threads: usize,
    /// What the saver should write.
    fetched: watch::Sender<Arc<str>>,
    uplinks: Vec<(Arc<Uplink>, AbortHandle)>,
    /// Earlier judges. If a revision names only judges that are out of reach, the next is learned from these.
    former: Vec<Address>,
    /// The sender's own file, or what it kept, once that file has had to take its place.
    issued: Arc<Plan>,
    /// The text of the list in use, once it has been needed.
    prefixes: Option<Arc<str>>,
    /// The part that runs, and since when. None until a server has vouched for the sender's file, or replaced it.
    running: Option<(Arc<str>, Instant)>,
    taken: Option<Offer>,
    /// The highest revision that it has gone back from. A server that is shut out may still offer it.
    given_up: u64,
}

impl Follower {
    /// `part` is what it starts on in place of its file, which is `issued`.
    pub(super) fn new(
        shared: Arc<Shared>,
        local: Local,
        kept: Kept,
        part: Option<Arc<str>>,
        threads: usize,
        issued: Arc<Plan>,
    ) -> Self {
        let fetched = watch::Sender::default();
        tokio::spawn(save(kept, fetched.subscribe()));
        Self {
            shared,
            local: local.into(),
            threads,
            fetched,
            uplinks: Vec::new(),
            former: issued.cells.iter().flat_map(|cell| &cell.judges).cloned().collect(),
            issued,
            prefixes: None,
            running: part.map(|part| (part, Instant::now())),
            taken: None,
            given_up: 0,
        }
    }

    pub(super) async fn run(mut self) -> Result<()> {
        let first = self.shared.revision.read().uplinks.clone();
        self.maintain(&first);
        let mut silent = 0;
        for turn in usize::from(rand::random::<u16>()).. {
            let (plan, period) = {
                let revision = self.shared.revision.read();
                (revision.plan.clone(), revision.note_period().max(LEAST_PERIOD))
            };
            let pace = sleep(period);
            let (is_stranded, issued) = (silent > self.uplinks.len(), self.issued.clone());
            // Servers may take only the file's key: once it is applied, or after a restore.
            let may_differ =
                (is_stranded || issued.revision > plan.revision) && !issued.has_the_key_of(&plan);
            let (server, asker) = if may_differ && rand::random() {
                (any_of(issued.servers()).await, &issued)
            } else if is_stranded && turn % 2 == 0 {
                (any_of(self.former.iter().chain(&plan.other_servers)).await, &plan)
            } else {
                (self.judge(turn), &plan)
            };
            let may_go_back = self.running.as_ref().is_none_or(|(_, since)| since.elapsed() > OVERLAP);
            if let Some(server) = server
                && let Ok(fetcher) = Fetcher::new(server, asker)
                && let Ok(offer) = fetcher.offer(plan.revision).await
            {
                silent = 0;
                if offer.is_none() && asker.revision > plan.revision && self.is_refused(server, &plan).await {
                    self.run_file().await?;
                }
                if let Some(offer) = offer.filter(|offer| self.taken != Some(*offer))
                    && (offer.revision >= plan.revision || may_go_back)
                    && (offer.revision <= plan.revision
                        || offer.revision > self.given_up
                        || fetcher.offer(offer.revision).await.ok() == Some(Some(offer)))
                    && let Err(why) = self.take(&fetcher, offer).await
                {
                    warn!("cannot take revision {} from {server}: {why:#}", offer.revision);
                }
            } else {
                silent += 1;
            }
            pace.await;
        }
        Ok(())
    }

    /// By a server that is known to be up.
    async fn is_refused(&self, server: SocketAddr, plan: &Plan) -> bool {
        let Ok(fetcher) = Fetcher::new(server, plan) else { return false };
        fetcher.offer(plan.revision).await.is_err() && !self.uplinks.iter().any(|(uplink, _)| uplink.is_up())
    }

    /// A server without a quorum may have no revision to offer, and takes only the file's key.
    async fn run_file(&mut self) -> Result<()> {
        let (old, _, known) = self.in_use();
        let (file, threads) = (mem::replace(&mut self.issued, old), self.threads);
        let build =
            move || Revision::new(file.clone(), threads, Prefixes::new(&file.prefixes).into(), &known);
        self.swap_in(spawn_blocking(build).await?).await;
        (self.prefixes, self.running, self.taken) = (None, None, None);
        Ok(())
    }

    /// Of those that send notes, if any do: a dead one would cost each turn its whole patience.
    fn judge(&self, turn: usize) -> Option<SocketAddr> {
        let all = self.uplinks.iter().map(|(uplink, _)| uplink);
        let is_any_up = all.clone().any(|uplink| uplink.is_up());
        let asked: Vec<_> = all.filter(|uplink| uplink.is_up() || !is_any_up).collect();
        asked.get(if is_any_up { turn } else { turn / 2 } % asked.len().max(1))?.address()
    }

    async fn take(&mut self, fetcher: &Fetcher<'_>, offer: Offer) -> Result<()> {
        let own = fetcher.text(offer.revision, Section::Own, offer.own).await?;
        if offer.revision != self.in_use().0.revision && !fetcher.is_one_round(offer.prefixes) {
            self.take_judges(&own).await?;
        }
        let (old, mut prefixes, known) = self.in_use();
        let list = match self.prefixes.clone() {
            Some(list) => list,
            None => {
                let list = old.prefixes.clone();
                spawn_blocking(move || prefixes_to_toml(&list)).await??.into()
            }
        };
        let list = match Summary::of(&list) == offer.prefixes {
            true => list,
            false => fetcher.text(offer.revision, Section::Prefixes, offer.prefixes).await?.into(),
        };
        let text: Arc<str> = format!("{own}\n{list}").into();
        let (local, threads, part) = (self.local.clone(), self.threads, text.clone());
        let (running, left) = (self.running.clone(), old.revision);
        let build = move || {
            let plan = local.role.plan(&part)?;
            if running.map_or_else(|| plan.does_the_work_of(&old), |(running, _)| running == part) {
                return Ok(None);
            }
            if plan.prefixes != old.prefixes {
                prefixes = Prefixes::new(&plan.prefixes).into();
            }
            warn_of_restart(&old, &plan);
            anyhow::Ok(Some(Revision::new(plan.into(), threads, prefixes, &known)))
        };
        if let Some(next) = spawn_blocking(build).await?? {
            self.swap_in(next).await;
        }
        self.running = Some((text.clone(), Instant::now()));
        if offer.revision < left {
            self.given_up = self.given_up.max(left);
        }
        (self.prefixes, self.taken) = (Some(list), Some(offer));
        self.fetched.send_replace(text);
        Ok(())
    }

    /// A long list takes longer to fetch and read than replaced judges work on, so reports go to the new ones at once.
    /// All else waits: the new routers under the old list would be a configuration that nobody has applied.
    async fn take_judges(&mut self, own: &str) -> Result<()> {
        let (old, prefixes, known) = self.in_use();
        let (local, threads, text) = (self.local.clone(), self.threads, Arc::<str>::from(own));
        let part = text.clone();
        let build = move || {
            let plan = old.with_judges_of(&local.role.plan(&part)?);
            anyhow::Ok(plan.map(|plan| Revision::new(plan.into(), threads, prefixes, &known)))
        };
        if let Some(next) = spawn_blocking(build).await?? {
            self.exchange(next).await;
            // This is no revision's part, so whichever is offered next replaces it.
            (self.running, self.taken) = (Some((text, Instant::now())), None);
        }
        Ok(())
    }

    fn in_use(&self) -> (Arc<Plan>, Arc<Prefixes>, Vec<Arc<Uplink>>) {
        let revision = self.shared.revision.read();
        (revision.plan.clone(), revision.prefixes.clone(), revision.uplinks.clone())
    }

    async fn swap_in(&mut self, next: Revision) {
        let (number, pause) = (next.plan.revision, self.exchange(next).await);
        info!(?pause, "revision {number} is in force");
    }

    /// Returns for how long traffic waited.
    async fn exchange(&mut self, mut next: Revision) -> Duration {
        self.maintain(&next.uplinks);
        let give_up = Instant::now() + ROUTE_WAIT;
        while next.uplinks.iter().any(|uplink| uplink.is_starting()) && Instant::now() < give_up {
            sleep(Duration::from_millis(1)).await;
        }
        let (mut current, began) = (self.shared.revision.write(), Instant::now());
        next.take_over(&mut current);
        mem::swap(&mut next, &mut current);
        drop(current);
        began.elapsed()
    }

    /// Keeps the way open to these judges, and to no others.
    fn maintain(&mut self, wanted: &[Arc<Uplink>]) {
        for (gone, task) in
            self.uplinks.extract_if(.., |(own, _)| !wanted.iter().any(|it| Arc::ptr_eq(it, own)))
        {
            task.abort();
            self.former.retain(|judge| *judge != gone.judge);
            self.former.insert(0, gone.judge.clone());
        }
        self.former.truncate(MOST_FORMER);
        for uplink in wanted {
            if !self.uplinks.iter().any(|(own, _)| Arc::ptr_eq(own, uplink)) {
                let (shared, own) = (self.shared.clone(), uplink.clone());
                let patience = move || LEASE + 2 * shared.revision.read().note_period();
                let task = tokio::spawn(async move { own.maintain(patience).await });
                self.uplinks.push((uplink.clone(), task.abort_handle()));
            }
        }
    }
}

async fn any_of(servers: impl Iterator<Item = &Address>) -> Option<SocketAddr> {
    let server = servers.choose(&mut rand::rng())?;
    timeout(ROUTE_WAIT, dns::lookup(server)).await.ok()?.ok()?.choose(&mut rand::rng()).copied()
}

fn warn_of_restart(old: &Plan, new: &Plan) {
    if (&old.source, old.metrics) != (&new.source, new.metrics) {
        warn!("revision {} has other addresses to listen on: restart this collector", new.revision);
    }
}

/// Apart from the rest, so that a slow or full disk holds up no revision.
async fn save(kept: Kept, mut fetched: watch::Receiver<Arc<str>>) {
    while fetched.changed().await.is_ok() {
        let (kept, text) = (kept.clone(), fetched.borrow_and_update().clone());
        if let Ok(Err(why)) = spawn_blocking(move || kept.save(&text)).await {
            warn!("a restart would go back to an earlier revision: {why:#}");
            sleep(SAVE_AGAIN).await;
            fetched.mark_changed();
        }
    }
}

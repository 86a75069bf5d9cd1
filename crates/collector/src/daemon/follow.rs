//! Follows the cluster's revisions: asks the judges in turn, and swaps each new part in.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use floodwatch_config::Address;
use floodwatch_daemon::dns;
use floodwatch_daemon::parts::{Edition, Offer, Step, Summary};
use floodwatch_model::groups::PrefixList;
use floodwatch_model::time::{LEASE, UnixMs};
use rand::seq::{IndexedRandom, IteratorRandom};
use tokio::sync::watch;
use tokio::task::{AbortHandle, spawn_blocking};
use tokio::time::{Instant, sleep, timeout};
use tracing::{debug, info, warn};

use super::fetch::Fetcher;
use super::kept::{Kept, Part};
use super::plan::{CellPlan, Local, Plan};
use super::revision::Revision;
use super::shared::Shared;
use super::uplink::Uplink;
use super::{clock, deposits};

/// How long a new judge's name may take to resolve, before reports go without it.
const ROUTE_WAIT: Duration = Duration::from_millis(500);
/// How long the first reports may wait for the servers' baselines. Those are fetched later if they take longer.
const BASELINE_WAIT: Duration = Duration::from_secs(2);
const LEAST_PERIOD: Duration = Duration::from_millis(100);
/// For this long after a revision, a server may still vouch for the one before: its quorum's lease, and its own.
const OVERLAP: Duration = LEASE.saturating_mul(2);
const MOST_FORMER: usize = 16;

pub(super) struct Follower {
    shared: Arc<Shared>,
    local: Arc<Local>,
    /// The one in use. Its version and its prefixes may be later than those of the shared revision.
    plan: Arc<Plan>,
    /// What the saver should write.
    fetched: watch::Sender<Part>,
    uplinks: Vec<(Arc<Uplink>, AbortHandle)>,
    /// Earlier judges. If a revision names only judges that are out of reach, the next is learned from these.
    former: Vec<Address>,
    /// While it also reports to judges that it has lost: until when, and its cells without them.
    handover: Option<(Instant, Vec<CellPlan>)>,
    file: Arc<Plan>,
    /// The sender's own file, or what it kept, once that file's key has had to take its place.
    issued: Arc<Plan>,
    /// The text whose cells it runs ahead of their prefix list.
    regrouped_for: Option<Arc<str>>,
    /// The last list that it has fetched. That may be only a step on the way to the list in force.
    prefixes: Arc<PrefixList>,
    /// The last text of its own that it has fetched.
    own: Option<(Summary, Arc<str>)>,
    /// The part that runs, and since when. None until a server has vouched for the sender's file, or replaced it.
    running: Option<(Arc<str>, Instant)>,
    taken: Option<Offer>,
    /// The highest edition that it has gone back from. A server that is shut out may still offer it.
    given_up: Edition,
}

impl Follower {
    /// `part` is what it starts on in place of its file, which is `issued`.
    pub(super) fn new(
        shared: Arc<Shared>,
        local: Local,
        kept: Kept,
        part: Option<Arc<str>>,
        issued: Arc<Plan>,
    ) -> Self {
        let fetched = watch::Sender::default();
        tokio::spawn(kept.keep_saving(fetched.subscribe()));
        let plan = shared.revision.read().plan.clone();
        Self {
            shared,
            local: local.into(),
            fetched,
            uplinks: Vec::new(),
            former: issued.cells.iter().flat_map(|cell| &cell.judges).cloned().collect(),
            file: issued.clone(),
            issued,
            regrouped_for: None,
            prefixes: plan.prefixes.clone(),
            plan,
            handover: None,
            own: None,
            running: part.map(|part| (part, Instant::now())),
            taken: None,
            given_up: Edition::default(),
        }
    }

    pub(super) async fn run(mut self) -> Result<()> {
        let first = self.shared.revision.read().uplinks.clone();
        self.maintain(&first);
        let (mut silent, mut passed_over) = (0, 0);
        for turn in usize::from(rand::random::<u16>()).. {
            if let Some((_, cells)) = self.handover.take_if(|(until, _)| *until <= Instant::now()) {
                self.exchange(Plan { cells, ..Plan::clone(&self.plan) }).await?;
            }
            let (plan, pace) =
                (self.plan.clone(), sleep(self.shared.cells().note_period().max(LEAST_PERIOD)));
            let (is_stranded, issued) = (silent > self.uplinks.len(), self.issued.clone());
            // Servers may take only the file's key: once it is applied, or after a restore.
            let may_differ =
                (is_stranded || issued.revision > plan.revision) && !issued.has_the_key_of(&plan);
            let inviter = self.shared.inviter.lock().take();
            let (server, asker) = if let Some(inviter) = inviter.filter(|_| is_stranded) {
                (any_of([&inviter].into_iter()).await, &plan)
            } else if may_differ && rand::random() {
                (any_of(issued.servers()).await, &issued)
            } else if is_stranded && turn % 2 == 0 {
                (any_of(self.former.iter().chain(&plan.other_servers)).await, &plan)
            } else {
                (self.judge(turn), &plan)
            };
            // Decided before the question, since an answer may be slow to come.
            let may_go_back = self.running.as_ref().is_none_or(|(_, since)| since.elapsed() > OVERLAP);
            if let Some(server) = server
                && let Ok(fetcher) = Fetcher::new(server, asker)
                && let Ok(offer) = fetcher.offer(plan.edition(), self.prefixes.digest()).await
            {
                silent = 0;
                // A server that skipped the version which this list is from can offer only the whole list. The judge
                // that gave it has a patch, so the others are asked first.
                let is_whole = offer.is_some_and(|offer| matches!(offer.step, Step::Whole(_)));
                passed_over = if is_whole && !self.prefixes.is_empty() { passed_over + 1 } else { 0 };
                if (1..self.uplinks.len()).contains(&passed_over) && !is_stranded {
                    continue;
                }
                if offer.is_none() && asker.revision > plan.revision && self.is_refused(server, &plan).await {
                    self.run_file().await?;
                }
                if let Some(offer) = offer.filter(|offer| self.taken != Some(*offer))
                    && (offer.edition >= plan.edition() || may_go_back)
                    && (offer.edition <= plan.edition() || self.may_go_on_to(&fetcher, offer).await)
                    && let Err(why) = self.take(&fetcher, offer).await
                {
                    warn!("cannot take revision {} from {server}: {why:#}", offer.edition.revision);
                }
            } else {
                silent += 1;
            }
            pace.await;
        }
        Ok(())
    }

    /// It returns to an edition that it has given up only on the word of a quorum.
    async fn may_go_on_to(&self, fetcher: &Fetcher<'_>, offer: Offer) -> bool {
        offer.edition > self.given_up
            || fetcher.offer(self.given_up, self.prefixes.digest()).await.ok() == Some(Some(offer))
    }

    /// By a server that is known to be up.
    async fn is_refused(&self, server: SocketAddr, plan: &Plan) -> bool {
        let Ok(fetcher) = Fetcher::new(server, plan) else { return false };
        fetcher.offer(plan.edition(), self.prefixes.digest()).await.is_err()
            && !self.uplinks.iter().any(|(uplink, _)| uplink.is_up())
    }

    /// A server without a quorum may have no revision to offer, and takes only the file's key.
    async fn run_file(&mut self) -> Result<()> {
        let old = self.plan.clone();
        self.swap_in(old.with_key_of(&self.issued)).await?;
        (self.issued, self.running, self.taken) = (old, None, None);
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
        let shared = self.shared.clone();
        let on_progress = || shared.cells().collector.on_fetched(clock::now().mono);
        let own = match self.own.clone().filter(|(summary, _)| *summary == offer.own) {
            Some((_, own)) => own,
            None => fetcher.text(offer.own, on_progress).await?.decode::<String>()?.into(),
        };
        self.own = Some((offer.own, own.clone()));
        if let Step::Patch(summary) | Step::Whole(summary) = offer.step {
            let is_running = self.running.as_ref().is_some_and(|(running, _)| *running == own);
            let is_reporting = self.plan.has_routers() && !self.plan.lacks_prefixes;
            if is_reporting && !is_running && !fetcher.is_one_round(summary) {
                self.take_early(&own, offer.keeps_limits).await?;
            }
            let text = fetcher.text(summary, on_progress).await?;
            let from =
                if offer.step == Step::Whole(summary) { Arc::default() } else { self.prefixes.clone() };
            let patch = move || text.decode().map(|patch| PrefixList(from.patched(&patch)));
            self.prefixes = spawn_blocking(patch).await??.into();
        }
        if self.prefixes.digest() == offer.prefixes {
            self.put_in_force(own, offer.edition).await?;
            self.taken = Some(Offer { step: Step::Nothing, ..offer });
        }
        Ok(())
    }

    /// With the list that was fetched last.
    async fn put_in_force(&mut self, own: Arc<str>, edition: Edition) -> Result<()> {
        let old = self.plan.clone();
        let part = Part { own: own.clone(), version: edition.version, prefixes: self.prefixes.clone() };
        let new_plan = self.plan_if_new(&own).await?;
        let is_new_plan = new_plan.is_some();
        let plan =
            new_plan.unwrap_or_else(|| Plan::clone(&old)).with_prefixes(part.version, part.prefixes.clone());
        warn_of_restart(&old, &plan);
        self.approach(&plan).await?;
        if is_new_plan {
            self.swap_in(plan).await?;
        } else if let running = Arc::new(plan.clone())
            && self.shared.take_prefixes_of(&running)
        {
            self.plan = running;
        } else {
            let pause = self.exchange(plan).await?;
            debug!(?pause, "version {} is in use", edition.version);
        }
        (self.running, self.regrouped_for) = (Some((own, Instant::now())), None);
        if edition < old.edition() {
            self.given_up = self.given_up.max(old.edition());
        }
        self.fetched.send_replace(part);
        Ok(())
    }

    async fn plan_if_new(&self, own: &Arc<str>) -> Result<Option<Plan>> {
        let is_running = self.running.as_ref().is_some_and(|(running, _)| running == own);
        Ok(if is_running { None } else { Some(self.plan_of(own).await?) })
    }

    async fn plan_of(&self, own: &Arc<str>) -> Result<Plan> {
        let (local, text) = (self.local.clone(), own.clone());
        Ok(spawn_blocking(move || local.role.plan(&text)).await??.with_edits_in(&self.file))
    }

    /// A long list takes longer to fetch than replaced judges work on, so reports go to the new ones at once. Routers
    /// move as soon as the list in hand has the new limits: more routers under an old ceiling could pass for a flood.
    async fn take_early(&mut self, own: &Arc<str>, has_limits: bool) -> Result<()> {
        if self.regrouped_for.as_ref() == Some(own) {
            return Ok(());
        }
        let next = self.plan_of(own).await?;
        let early = match has_limits {
            true => Some(next.ahead_of(&self.plan, self.prefixes.clone())),
            false => self.plan.with_judges_of(&next),
        };
        if let Some(plan) = early {
            self.approach(&plan).await?;
            self.hand_over(plan).await?;
            self.regrouped_for = has_limits.then(|| own.clone());
            // This is no revision's part, so whichever is offered next replaces it.
            (self.running, self.taken) = (Some((Arc::default(), Instant::now())), None);
        }
        Ok(())
    }

    async fn approach(&self, next: &Plan) -> Result<()> {
        let (shared, running, prefixes) = (self.shared.clone(), self.plan.clone(), next.prefixes.clone());
        if running.has_routers() {
            spawn_blocking(move || shared.approach(&running, &prefixes)).await?;
        }
        Ok(())
    }

    async fn swap_in(&mut self, plan: Plan) -> Result<()> {
        let (number, pause) = (plan.revision, self.hand_over(plan).await?);
        info!(?pause, "revision {number} is in force");
        Ok(())
    }

    /// A new judge may take a revision later than this sender does, so the old ones get reports for as long as they
    /// work on.
    async fn hand_over(&mut self, plan: Plan) -> Result<Duration> {
        let both = plan.with_added_judges_of(&self.plan);
        self.handover = both.is_some().then(|| (Instant::now() + OVERLAP, plan.cells.clone()));
        self.exchange(both.unwrap_or(plan)).await
    }

    /// Returns for how long traffic waited.
    async fn exchange(&mut self, plan: Plan) -> Result<Duration> {
        let (legacy, shared) = (self.shared.revision.read().legacy(), self.shared.clone());
        let next = spawn_blocking(move || Revision::new(plan, legacy)).await?;
        self.maintain(&next.uplinks);
        let give_up = Instant::now() + ROUTE_WAIT;
        while next.uplinks.iter().any(|uplink| uplink.is_starting()) && Instant::now() < give_up {
            sleep(Duration::from_millis(1)).await;
        }
        self.plan = next.plan.clone();
        // Without baselines, the early exports would show no flood on whole links.
        let baselines = match shared.is_first(&next) {
            true => {
                let fetch = deposits::fetch(deposits::judges(&next), UnixMs(0));
                timeout(BASELINE_WAIT, fetch).await.ok().and_then(Result::ok).unwrap_or_default()
            }
            false => Vec::new(),
        };
        Ok(spawn_blocking(move || shared.put_in_use(next, &baselines)).await?)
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
                let patience = move || LEASE + 2 * shared.cells().note_period();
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

//! Records the runs of owners, by folding them.

use std::sync::Arc;

use floodwatch_ledger::MAX_BATCH;
use floodwatch_model::names::{RegionName, ServerName};
use floodwatch_model::run::{Boot, Lane, Versions};
use floodwatch_model::time::{Mono, Now, UnixMs};
use floodwatch_model::topology::Topology;
use floodwatch_model::wire::runs::{News, RunsPage};
use floodwatch_record::State;
use floodwatch_record::folded::{Fold, FoldState};

use super::{Context, Input, Offer, Outcome, TickNews};
use crate::clock::Time;
use crate::folding::Folding;
use crate::kept::Kept;
use crate::message::Item;

/// The rest of a slot is left for orders and revisions.
const FOLDS_BYTES: usize = MAX_BATCH / 8 * 7;

#[derive(Clone)]
pub(super) struct Runs {
    folding: Folding,
    /// Whether this round has brought a batch that should not wait.
    is_urgent: bool,
}

impl Runs {
    pub(super) fn new(topology: Arc<Topology>, me: &ServerName, now: Now, boot: Boot, kept: &[u8]) -> Self {
        let mut folding = Folding::new(now, topology.clone(), me, boot, Kept::read(kept));
        folding.set_topology(now.mono, topology, now.wall, None);
        Self { folding, is_urgent: false }
    }

    pub(super) fn take(&mut self, state: &State, input: Input, context: &Context, outcome: &mut Outcome) {
        match input {
            Input::Configured { now, topology, since, ended_at } => {
                self.folding.set_topology(now, topology, since, ended_at)
            }
            Input::Remembered(former) => self.folding.roster.remember(former),
            Input::CalmIsVoid => {
                self.folding.regions.values_mut().for_each(|region| region.links.forget_calm())
            }
            Input::PeerIsBack(peer) => {
                let pages = self.folding.greeting(state).into_iter();
                outcome.greetings.push((peer, pages.map(|page| Item::Runs(UnixMs(0), page)).collect()));
            }
            Input::Finding(time, source, finding) => {
                let topology = self.folding.roster.topology();
                let versions =
                    Versions { config: self.folding.roster.routers_version(), maintenance: source.schedule };
                let Some(region) = self.folding.regions.get_mut(&finding.region) else { return };
                region.links.on_finding(&finding);
                region.own.on_finding(time, topology.cell_id(&finding.cell), &finding, versions);
                // A verdict's evidence is its proposer's newest finding, so that must not come after the batch.
                if region.own.has_unsent_run() {
                    outcome.urgent_for_voters.push(Item::Finding(finding.clone()));
                }
                self.send_own_batches(state, time, &finding.region, context, outcome);
            }
            Input::Tracked(time, news) => {
                let name = news.region.clone();
                let Some(region) = self.folding.regions.get_mut(&name) else { return };
                region.on_tracked(time, news);
                self.send_own_batches(state, time, &name, context, outcome);
            }
            Input::Runs(time, stamp, page) => {
                let Some(region) = self.folding.regions.get_mut(&page.region) else { return };
                region.on_heard(stamp, &page);
                // A judge that has no vote cannot propose, so it passes each batch on to those who have.
                if matches!(page.news, News::Batch(_)) && !context.is_voting {
                    outcome.urgent_for_voters.push(Item::Runs(stamp, page.clone()));
                }
                self.take_runs(state, time, page);
            }
            Input::PeersNews(time, items) => items.iter().for_each(|item| self.take_item(state, time, item)),
            Input::Applied(..) | Input::Restored(..) | Input::CheckpointIsDue => {}
        }
    }

    pub(super) fn finish(&mut self, state: &State, context: &Context, outcome: &mut Outcome) {
        let time = context.time;
        if context.has_ticked {
            self.tick(state, context, outcome);
        }
        if context.proposing.is_due(std::mem::take(&mut self.is_urgent)) {
            let folds = context.may_fold.then(|| self.folding.propose(state, time, FOLDS_BYTES));
            outcome.offer = Some(Offer {
                after_slot: context.slot,
                next_turn: folds.as_ref().and(self.folding.next_turn(time.mono)),
                entries: folds.unwrap_or_default(),
            });
        }
        for (name, region) in &mut self.folding.regions {
            outcome.owed.extend(region.owed(state.region(name)).map(|owed| (name.clone(), owed)));
            outcome.is_stalled |= region.own.outbox.is_stalled(time.mono);
            if let Some(ledger) = ledger_tag(context) {
                outcome.receipts.extend(region.take_receipts(state.region(name).folds(), ledger, time));
                let view =
                    context.is_ready.then(|| region.take_view(state, &self.folding.roster, ledger, time));
                outcome.views.extend(view.flatten());
            }
        }
    }

    pub(super) fn on_folded(&mut self, now: Mono, after: &FoldState, fold: &Fold) {
        self.folding.region(now, &fold.region).on_folded(now, after, fold);
    }

    fn tick(&mut self, state: &State, context: &Context, outcome: &mut Outcome) {
        let (time, mut news) = (context.time, TickNews::default());
        for (name, _) in state.regions() {
            self.folding.region(time.mono, name);
        }
        for (name, region) in &mut self.folding.regions {
            region.tick(state.region(name), &self.folding.roster, time, context.is_ready);
            news.for_all.extend(region.relayed.drain(..).map(|(stamp, page)| Item::Runs(stamp, page)));
        }
        news.keep = self.folding.take_write(time.mono);
        outcome.tick_news = Some(news);
        for name in Vec::from_iter(self.folding.regions.keys().cloned()) {
            self.send_own_batches(state, time, &name, context, outcome);
        }
    }

    fn take_item(&mut self, state: &State, time: Time, item: &Item) {
        let version = self.folding.roster.topology().version();
        match item {
            Item::Finding(finding) if let Some(region) = self.folding.regions.get_mut(&finding.region) => {
                region.links.on_finding(finding);
            }
            // It would refuse a flood in a cell that it does not have yet. The sender repeats the batch.
            Item::Runs(_, RunsPage { news: News::Batch(batch), .. })
                if batch.runs.iter().any(|run| run.is_active() && run.judged_under.config > version) => {}
            Item::Runs(_, page) => self.take_runs(state, time, page.clone()),
            _ => {}
        }
    }

    fn take_runs(&mut self, state: &State, time: Time, RunsPage { region: name, news }: RunsPage) {
        if let Some(region) = self.folding.regions.get_mut(&name) {
            self.is_urgent |= region.hastens_proposal(time.mono, &news);
            region.on_news(state.region(&name).folds(), time.mono, news);
        }
    }

    fn send_own_batches(
        &mut self,
        state: &State,
        time: Time,
        name: &RegionName,
        context: &Context,
        outcome: &mut Outcome,
    ) {
        let region = self.folding.region(time.mono, name);
        for batch in region.take_own_batches(state.region(name).folds(), ledger_tag(context), time) {
            // The findings give the lease, so these pages need no stamp.
            let has_new_victim =
                batch.id.lane == Lane::New && batch.runs.iter().any(|run| run.victim.is_some());
            let page = RunsPage { region: name.clone(), news: News::Batch(batch) };
            // Every server hears this one's calm findings, so each must hear of a flood that the links do not show.
            // The voters get every batch, so that one slot holds those of all judges, whoever wins it.
            let items =
                if has_new_victim { &mut outcome.urgent_for_all } else { &mut outcome.urgent_for_voters };
            items.push(Item::Runs(UnixMs(0), page.clone()));
            self.take_runs(state, time, page);
        }
    }
}

/// None without a quorum, since this may then be a ledger that has been replaced.
fn ledger_tag(context: &Context) -> Option<u64> {
    let ledger = context.ledger.filter(|_| context.is_confirmed)?;
    ledger.0.first_chunk().copied().map(u64::from_le_bytes)
}

//! The node's inputs and outputs for runs. They do nothing unless it was made by [`Node::folding`].

use floodwatch_model::finding::Finding;
use floodwatch_model::names::RegionName;
use floodwatch_model::run::{BatchId, Versions};
use floodwatch_model::time::{Mono, Now, UnixMs};
use floodwatch_model::wire::runs::{News, ReceiptPage, RunsPage};
use floodwatch_record::folded::Fold;

use super::Node;
use crate::action::Action;
use crate::clock::Time;
use crate::message::{Body, Item};

impl Node {
    /// Takes a page from an owner, with the stamp in its header. The caller has checked that its sender is the one
    /// whose key sealed it, and speaks for its region and groups.
    pub fn on_runs(&mut self, now: Now, stamp: UnixMs, page: RunsPage) {
        let Some(region) = self.folding.as_mut().and_then(|folding| folding.regions.get_mut(&page.region))
        else {
            return;
        };
        region.on_heard(stamp, &page);
        let time = self.time(now);
        self.take_or_forward(now, time, stamp, page);
    }

    /// The pages to send to owners. Call it whenever [`Node::poll`] has returned none.
    pub fn take_receipts(&mut self, now: Now) -> Vec<ReceiptPage> {
        let (time, ledger) = (self.time(now), self.ledger_tag(now));
        let Some((folding, ledger)) = self.folding.as_mut().zip(ledger) else { return Vec::new() };
        let regions = folding.regions.iter_mut();
        regions
            .flat_map(|(name, region)| region.take_receipts(self.state.region(name).folds(), ledger, time))
            .collect()
    }

    /// Whether the ledger holds the batch that a link page names. Only then does the page count as calm.
    pub fn holds(&self, region: &RegionName, batch: BatchId) -> bool {
        let state = self.state.region(region);
        // The mark also passes a late flood that waits in the fold. Until its verdict, calm must not bring back a clear.
        (state.is_alarm_open() || state.folds().waiting() == 0)
            && state.folds().marks(batch.sender).have_passed(batch)
    }

    /// None without a quorum, since this may then be a ledger that has been replaced.
    fn ledger_tag(&self, now: Now) -> Option<u64> {
        let members = self.log.members().filter(|_| self.is_confirmed(now))?;
        members.ledger.0.first_chunk().copied().map(u64::from_le_bytes)
    }

    /// A judge that has no vote cannot propose, so it passes each batch on to those who have.
    fn take_or_forward(&mut self, now: Now, time: Time, stamp: UnixMs, page: RunsPage) {
        if matches!(page.news, News::Batch(_)) && !self.log.is_voting() {
            let voters: Vec<_> =
                self.log.members().iter().flat_map(|members| &members.voters).cloned().collect();
            self.send_items(now, time, &voters, vec![Item::Runs(stamp, page.clone())], Body::Urgent);
        }
        self.take_runs(time, stamp, page);
    }

    pub(super) fn take_runs(&mut self, time: Time, stamp: UnixMs, RunsPage { region: name, news }: RunsPage) {
        let Some(region) = self.folding.as_mut().and_then(|folding| folding.regions.get_mut(&name)) else {
            return;
        };
        if region.hastens_proposal(time.mono, &news) && !self.log.is_deciding() {
            self.proposal_due = Some(time.mono);
        }
        region.on_news(self.state.region(&name).folds(), time, stamp, news);
    }

    /// Of one of this server's own judges.
    pub(super) fn own_finding(&mut self, now: Now, time: Time, finding: &Finding) {
        let versions =
            Versions { config: self.topology.revision(), maintenance: self.judges_schedule(now.mono) };
        let Some(region) = self.folding.as_mut().and_then(|folding| folding.regions.get_mut(&finding.region))
        else {
            return;
        };
        region.own.on_finding(time, self.topology.cell_id(&finding.cell), finding, versions);
        self.send_own_batches(now, time, &finding.region);
    }

    fn send_own_batches(&mut self, now: Now, time: Time, name: &RegionName) {
        let ledger = self.ledger_tag(now);
        let Some(folding) = &mut self.folding else { return };
        for batch in
            folding.region(now.mono, name).take_own_batches(self.state.region(name).folds(), ledger, time)
        {
            // The findings give the lease, so these pages need no stamp.
            self.take_or_forward(
                now,
                time,
                UnixMs(0),
                RunsPage { region: name.clone(), news: News::Batch(batch) },
            );
        }
    }

    pub(super) fn on_folded(&mut self, now: Mono, fold: &Fold) {
        if let Some(folding) = &mut self.folding {
            folding.region(now, &fold.region).on_folded(now, self.state.region(&fold.region).folds(), fold);
        }
    }

    pub(super) fn tick_folding(&mut self, now: Now, time: Time) {
        let is_confirmed = self.is_ready(now);
        let Some(folding) = &mut self.folding else { return };
        folding.in_touch_since =
            self.quorum.is_in_touch(now.mono).then(|| folding.in_touch_since.unwrap_or(now.mono));
        for (name, _) in self.state.regions() {
            folding.region(now.mono, name);
        }
        for (name, region) in &mut folding.regions {
            region.tick(self.state.region(name), &folding.roster, time, is_confirmed);
            for (stamp, page) in region.relayed.drain(..) {
                self.outbox.add(Item::Runs(stamp, page));
            }
        }
        self.actions.extend(folding.take_file(now.mono).map(|bytes| Action::Keep(bytes.into())));
        for name in Vec::from_iter(folding.regions.keys().cloned()) {
            self.send_own_batches(now, time, &name);
        }
    }
}

//! A receiver's dealings with its [debts](super::debts): which senders can answer, and what the owner must declare.

use std::ops::Range;

use floodwatch_model::names::VantageId;
use floodwatch_model::time::Mono;
use floodwatch_stream::time::{Ms, millis};

use super::debts::{Account, Gap};
use super::router::Router;
use super::{DEAF_AFTER_MS, Receiver, are_over};
use crate::GIVE_UP_AFTER_MS;

/// Time in which floods may have passed these routers unseen, and which a replay is to bring.
pub struct Owing {
    pub time: Range<Ms>,
    /// Whether their sender is still unheard, so that the time has no end yet.
    pub is_away: bool,
    pub routers: Vec<VantageId>,
}

impl Receiver {
    /// The owner answers for a source's time from `opened_at`, and has all of it up to `heard_until` that it is not told
    /// to [owe](Self::owe). Until then no debt of the source is booked.
    pub fn open_account(&mut self, source: usize, opened_at: Ms, heard_until: Ms) {
        self.debts.accounts[source] = Account::new(opened_at, heard_until);
        self.inflows[source].was_ever_heard |= opened_at < heard_until;
    }

    pub fn owe(&mut self, source: usize, time: Range<Ms>) {
        self.debts.accounts[source].owe(time);
    }

    /// Another owner has weighed that time. Says whether any of it was owed.
    pub fn pay(&mut self, source: usize, time: Range<Ms>) -> bool {
        self.debts.accounts[source].pay(time)
    }

    pub fn owed(&self, source: usize) -> impl Iterator<Item = Range<Ms>> {
        self.debts.accounts[source].owed()
    }

    /// From the end of the source's last scattered loss, until when all has come that is not owed.
    pub fn heard_whole(&self, source: usize) -> Range<Ms> {
        let inflow = &self.inflows[source];
        inflow.lossy_at..self.debts.accounts[source].booked_until().max(inflow.arrivals.below_at())
    }

    /// Whether some time is owed of more routers than may lie.
    pub fn owes_much(&self) -> bool {
        self.debts.is_urgent(&(Ms::MIN..Ms::MAX))
    }

    /// The same, for the traffic of that time.
    pub fn owes_much_of(&self, time: Range<Ms>) -> bool {
        self.owes_much() && self.debts.is_urgent(&(time.start..time.end + self.lag_ms()))
    }

    /// What should be replayed now, unless that is the gap which is `running`.
    pub fn next_gap(&self, now: Mono, running: Option<&Gap>) -> Option<Gap> {
        let gap = self.debts.next_gap(millis(now), |it| self.inflows[it].can_answer(millis(now)), running)?;
        // Only a mark tells how late the routers export.
        gap.senders.iter().any(|&it| self.inflows[it].has_had_a_mark()).then_some(gap)
    }

    /// What the ends of attacks should wait for. A sender that has never been heard is awaited only just after the start.
    pub fn owing(&self, now: Mono) -> Vec<Owing> {
        let (now, mut all) = (millis(now), Vec::new());
        for (source, (inflow, account)) in self.inflows.iter().zip(&self.debts.accounts).enumerate() {
            let is_heard = |sender: usize| self.inflows[sender].heard_until > now - DEAF_AFTER_MS;
            let depends_on_it = |router: &Router| match router.reading {
                Some((sender, _)) => sender == source,
                None => !router.twins.iter().any(|&(sender, _)| sender != source && is_heard(sender)),
            };
            let mut add = |time, is_away| {
                let feeds = inflow.feeds.iter().filter(|feed| depends_on_it(&self.routers[feed.router]));
                all.push(Owing { time, is_away, routers: feeds.map(|feed| feed.vantage).collect() });
            };
            let heard_until = account.booked_until().max(inflow.heard_until);
            let is_expected = inflow.was_ever_heard || now < heard_until.saturating_add(GIVE_UP_AFTER_MS);
            if !is_heard(source) && is_expected && !inflow.is_lossy() {
                // It may have gone again before its last debts were paid.
                add(
                    account.owed().next().filter(|_| !account.has_failed).map_or(heard_until, |it| it.start)
                        ..now,
                    true,
                );
            }
            if inflow.can_answer(now) {
                self.debts.payable(now, source).for_each(|time| add(time, false));
            }
        }
        all.retain(|it| !it.routers.is_empty());
        let lag_ms = if all.is_empty() { 0 } else { self.lag_ms() };
        all.iter_mut().for_each(|it| it.time.start -= lag_ms);
        all
    }

    /// How long after it has passed all but f routers have exported their traffic. Debts are in the time of export.
    pub(crate) fn lag_ms(&self) -> Ms {
        let mut lags = Vec::from_iter(self.routers.iter().filter_map(|router| router.lag_ms));
        let place = lags.len().saturating_sub(self.liars + 1);
        if lags.is_empty() { 0 } else { *lags.select_nth_unstable(place).1 }
    }

    /// Whether each source can answer a recall, and its budget.
    pub(crate) fn sources(&self, now: Mono) -> impl Iterator<Item = (bool, f64)> {
        self.inflows.iter().map(move |it| (it.can_answer(millis(now)), it.pages_per_s))
    }

    /// Whether more routers than may lie are read from those of these sources that can answer now.
    pub(crate) fn are_back(&self, now: Mono, sources: &[usize]) -> bool {
        let is_back =
            |source| sources.binary_search(&source).is_ok() && self.inflows[source].can_answer(millis(now));
        sources.iter().any(|&source| is_back(source)) && are_over(self.liars, &self.routers, is_back)
    }

    /// A replay has played that time without the source. A flood there may need it, so its ring is asked for later.
    /// If it `has_failed` to answer, that waits for a turn.
    pub(crate) fn on_left_out(&mut self, source: usize, time: Range<Ms>, has_failed: bool) {
        // The time since it was last heard is booked when it returns.
        self.owe(source, time.start..time.end.min(self.heard_whole(source).end));
        self.debts.accounts[source].has_failed |= has_failed;
    }

    pub(super) fn review_debts(&mut self, now: Ms) {
        if self.debts.is_empty() {
            return self.debts.on_empty();
        }
        let mut routers = Vec::from_iter(self.inflows.iter().map(|it| it.can_answer(now).then_some(0)));
        for (sender, _) in self.routers.iter().filter_map(|router| router.reading) {
            routers[sender].iter_mut().for_each(|count| *count += 1);
        }
        self.debts.are_all_heard = self.inflows.iter().all(|it| it.heard_until > now - DEAF_AFTER_MS);
        self.debts.review(now, &routers, self.liars);
    }
}

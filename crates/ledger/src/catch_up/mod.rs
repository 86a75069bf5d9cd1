//! Fetching missed verdicts from the members that have them: many pages at once, and from all of them.
//!
//! Nothing here bears on safety. Every page holds chosen verdicts, whoever asked for it, and the
//! ledger takes a verdict only if it is its region's next. A page that comes early is held until then.

mod source;

use std::cmp::Reverse;
use std::collections::BTreeMap;

use floodwatch_model::names::{RegionName, ServerName};
use floodwatch_model::time::Mono;
use floodwatch_model::verdict::Verdict;

use self::source::{Ask, Source};
use crate::message::Body;
use crate::run::weight;

/// The weight that may be asked for, held or waiting for a write, and half as much more to fill gaps. The
/// write in flight is besides.
pub const BUDGET: usize = 16 << 20;

/// What is known of one region that we are behind in.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Lag {
    /// The heads that members have synced.
    heads: BTreeMap<ServerName, u64>,
    /// Pages that came early, by the seq before their first, with their weights.
    held: BTreeMap<u64, (Vec<Verdict>, usize)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct CatchUp {
    lags: BTreeMap<RegionName, Lag>,
    /// The one that was given up on last is last.
    sources: Vec<Source>,
    /// The mean of the last page, which is the guess for the next.
    verdict_weight: usize,
}

impl CatchUp {
    pub fn on_ahead(&mut self, member: &ServerName, region: &RegionName, seq: u64) {
        let known = self.lags.entry(region.clone()).or_default().heads.entry(member.clone()).or_default();
        // An overtaken message must not talk us out of a verdict that recovery is waiting for.
        *known = seq.max(*known);
        if self.sources.iter().all(|source| source.name != *member) {
            self.sources.insert(0, Source::new(member.clone()));
        }
    }

    /// Gives the page back, unless it is ahead of `head`.
    pub fn on_page(
        &mut self,
        from: &ServerName,
        page: Vec<Verdict>,
        head: u64,
        now: Mono,
    ) -> Option<Vec<Verdict>> {
        let first = page.first()?;
        let (after, weight) = (first.seq.checked_sub(1)?, weight(&page));
        if let Some(source) = self.sources.iter_mut().find(|source| source.name == *from) {
            source.on_page(&first.region, after, now);
        }
        self.verdict_weight = weight / page.len();
        if after <= head {
            return Some(page);
        }
        let mut total = self.held() + weight;
        let held = &mut self.lags.get_mut(&first.region)?.held;
        held.insert(after, (page, weight));
        // Pages can be heavier than was guessed. The furthest go, to be asked for again.
        while total > BUDGET
            && let Some((_, (_, weight))) = held.pop_last()
        {
            total -= weight;
        }
        None
    }

    /// A held page that is no longer ahead of `head`.
    pub fn take_held(&mut self, region: &RegionName, head: u64) -> Option<Vec<Verdict>> {
        let first = self.lags.get_mut(region)?.held.first_entry()?;
        (*first.key() <= head).then(|| first.remove().0)
    }

    pub fn is_behind(&self) -> bool {
        !self.lags.is_empty()
    }

    pub fn on_tick(&mut self) {
        let given_up: Vec<_> = self.sources.extract_if(.., Source::on_tick).collect();
        self.sources.extend(given_up);
    }

    /// `unwritten` is the weight of the verdicts that wait for a write.
    pub fn take_requests(
        &mut self,
        seq_of: impl Fn(&RegionName) -> u64,
        unwritten: usize,
        now: Mono,
    ) -> Vec<(ServerName, Body)> {
        self.forget_what_is_known(&seq_of);
        let mut used = unwritten + self.sources.iter().map(Source::load).sum::<usize>();
        let unheld = BUDGET.saturating_sub(self.held());
        let mut requests = Vec::new();
        for (region, lag) in &self.lags {
            if used >= BUDGET || self.sources.iter().all(|source| source.room() == 0) {
                break;
            }
            for (mut after, end) in gaps(region, lag, &self.sources, seq_of(region)) {
                // Held pages may take all the room, and only filling the gaps before them frees it.
                let room = if end == u64::MAX { unheld } else { unheld.max(BUDGET / 2) };
                while after < end && used < room {
                    let Some(source) = choose(&mut self.sources, lag, after) else { break };
                    let each = self.verdict_weight.max(size_of::<Verdict>());
                    let most = (end.min(lag.heads[&source.name]) - after).try_into().unwrap_or(usize::MAX);
                    let limit = (source.page_weight() / each).clamp(1, most);
                    let (last, weight) = (after + limit as u64, limit * each);
                    source.ask(Ask { region: region.clone(), after, last, weight }, now);
                    requests
                        .push((source.name.clone(), Body::Fetch { region: region.clone(), after, limit }));
                    (after, used) = (last, used + weight);
                }
            }
        }
        requests
    }

    fn forget_what_is_known(&mut self, seq_of: impl Fn(&RegionName) -> u64) {
        self.lags.retain(|region, lag| {
            let seq = seq_of(region);
            lag.heads.retain(|_, head| *head > seq);
            !lag.heads.is_empty()
        });
        if self.lags.is_empty() {
            return *self = Self::default();
        }
        self.sources.retain_mut(|source| {
            source.retain(|ask| ask.last > seq_of(&ask.region));
            self.lags.values().any(|lag| lag.heads.contains_key(&source.name))
        });
    }

    fn held(&self) -> usize {
        self.lags.values().flat_map(|lag| lag.held.values()).map(|(_, weight)| weight).sum()
    }
}

/// The stretches past `head` that are neither held nor asked for, each as the seq before it and its last.
fn gaps(region: &RegionName, lag: &Lag, sources: &[Source], head: u64) -> Vec<(u64, u64)> {
    let asks = sources.iter().flat_map(Source::asks).filter(|ask| ask.region == *region);
    let held = lag.held.iter().map(|(&after, (page, _))| (after, after.saturating_add(page.len() as u64)));
    let mut covered: Vec<_> = asks.map(|ask| (ask.after, ask.last)).chain(held).collect();
    covered.sort_unstable();
    covered.push((u64::MAX, u64::MAX));
    let mut reached = head;
    let before = covered.into_iter().map(|(after, last)| {
        let gap = (reached, after);
        reached = reached.max(last);
        gap
    });
    before.filter(|(after, end)| after < end).collect()
}

/// The member to ask for what follows `after`, if it has room. A silent one is the last resort, as each
/// page that it fails to send holds up all that come after.
fn choose<'a>(sources: &'a mut [Source], lag: &Lag, after: u64) -> Option<&'a mut Source> {
    let has_it = |source: &&mut Source| lag.heads.get(&source.name).is_some_and(|head| *head > after);
    let rank = |source: &&mut Source| Reverse((!source.silent).then(|| source.room()));
    sources.iter_mut().filter(has_it).min_by_key(rank).filter(|source| source.room() > 0)
}

//! All that one server has asked of this sender, and the datagrams that are on their way to it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use floodwatch_model::names::VantageId;
use floodwatch_model::time::Mono;
use floodwatch_model::wire::budget::Budget;
use rand::rngs::SmallRng;

use super::Routers;
use super::statements::Statements;
use super::watches::{MOST_CLOSE_HEADERS, MOST_HEADERS, Watching};
use crate::thinning::thin;
use crate::wire::{Item, Query, Request, WATCH_LEASE, WatchId, headers_per_s, next_page, pages_per_s};

/// So many can be saved up, which is enough for the first report on a close watch.
const BURST_PAGES: f32 = 48.0;
/// No more leave at once, so that they cannot fill a socket that link reports and runs need.
const PAGES_AT_ONCE: usize = 16;
pub(super) const CLOSE_REPORT_EVERY: Duration = Duration::from_millis(100);
const REPORT_EVERY: Duration = Duration::from_secs(1);
const MOST_CLOSE_HEADERS_PER_S: f32 = 1000.0;
/// An interface's name is sent again after this long, in case it was lost.
const DESCRIBE_EVERY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Subscription {
    pub watches: BTreeMap<WatchId, Watching>,
    pub questions: BTreeSet<(u32, Query)>,
    /// What a controller or a person waits for. It leaves first.
    pub urgent: VecDeque<Item>,
    pub bulk: VecDeque<Item>,
    wanted_parts: BTreeSet<(u32, u16)>,
    dismissed: BTreeSet<u32>,
    described_at: BTreeMap<(VantageId, u32), Mono>,
    greet_at: Mono,
    /// The pages that have been sent, less those that the budget has made good by `paid_at`.
    debt: f32,
    paid_at: Mono,
    turn: usize,
}

impl Subscription {
    pub fn on_request(&mut self, now: Mono, request: Request) {
        match request {
            Request::Watch(watch) => match self.watches.get_mut(&watch.id) {
                Some(known) if (known.watch.victim, known.watch.began) == (watch.victim, watch.began) => {
                    (known.watch, known.renewed_at) = (watch, now);
                }
                _ => _ = self.watches.insert(watch.id, Watching::new(now, watch)),
            },
            Request::Fetch { statement, parts } => {
                self.wanted_parts.extend(parts.into_iter().map(|part| (statement, part)))
            }
            Request::Dismiss { statement } => _ = self.dismissed.insert(statement),
            Request::Ask { number, query } => _ = self.questions.insert((number, query)),
        }
    }

    pub fn drop_lapsed(&mut self, now: Mono) {
        self.watches.retain(|_, it| now.since(it.renewed_at) < WATCH_LEASE);
        self.described_at.retain(|_, at| now.since(*at) < DESCRIBE_EVERY);
    }

    pub fn queue(&mut self, is_close: bool) -> &mut VecDeque<Item> {
        if is_close { &mut self.urgent } else { &mut self.bulk }
    }

    /// Queues the headers of the close watches, or of the others. Each kind shares a third of the budget evenly, and
    /// statements have the rest.
    pub fn report(
        &mut self,
        now: Mono,
        is_close: bool,
        budget: Budget,
        routers: &impl Routers,
        rng: &mut SmallRng,
    ) {
        let count = self.watches.values().filter(|it| it.watch.is_close == is_close).count();
        let per_s = (headers_per_s(budget) / 3.0 / count as f32).min(MOST_CLOSE_HEADERS_PER_S);
        let (queue, every, most) = match is_close {
            true => (&mut self.urgent, CLOSE_REPORT_EVERY, MOST_CLOSE_HEADERS),
            false => (&mut self.bulk, REPORT_EVERY, MOST_HEADERS),
        };
        for own in
            self.watches.values_mut().filter(|it| it.watch.is_close == is_close && !it.headers.is_empty())
        {
            let passed = own.reported_at.map_or(2 * REPORT_EVERY, |at| now.since(at));
            if passed < every {
                continue;
            }
            thin(&mut own.headers, ((per_s * passed.as_secs_f32()) as usize).clamp(1, most), rng);
            own.reported_at = Some(now);
            for sighting in std::mem::take(&mut own.headers) {
                let (vantage, ifindex) = (sighting.vantage, sighting.header.ifindex);
                self.described_at.entry((vantage, ifindex)).or_insert_with(|| {
                    queue.extend(routers.interface(vantage, ifindex).map(Item::Interface));
                    now
                });
                queue.push_back(Item::Header(own.watch.id, sighting));
            }
        }
    }

    pub fn send(
        &mut self,
        now: Mono,
        budget: Budget,
        statements: &Statements,
        mut send: impl FnMut(Vec<Item>),
    ) {
        let paid = pages_per_s(budget) * now.since(std::mem::replace(&mut self.paid_at, now)).as_secs_f32();
        self.debt = (self.debt - paid).max(0.0);
        for _ in 0..PAGES_AT_ONCE.min((BURST_PAGES - self.debt) as usize) {
            let Some(page) = self.greeting(now, budget, statements).or_else(|| self.next_page(statements))
            else {
                break;
            };
            self.debt += 1.0;
            send(page);
        }
    }

    /// It offers the oldest statements that the server has not dismissed. Where the budget is small there are very many
    /// senders, so those greet less often.
    fn greeting(&mut self, now: Mono, budget: Budget, statements: &Statements) -> Option<Vec<Item>> {
        (now >= self.greet_at).then(|| {
            let offered = BTreeSet::from_iter(statements.offers().map(|offer| offer.statement));
            self.dismissed.retain(|statement| offered.contains(statement));
            let offers = statements.offers().filter(|offer| !self.dismissed.contains(&offer.statement));
            self.greet_at = now + Duration::from_secs_f32((16.0 / pages_per_s(budget)).max(1.0));
            next_page(&mut offers.map(Item::Offer).collect())
        })
    }

    fn next_page(&mut self, statements: &Statements) -> Option<Vec<Item>> {
        self.turn += 1;
        if self.urgent.is_empty() && (self.bulk.is_empty() || self.turn.is_multiple_of(2)) {
            let mut wanted = std::iter::from_fn(|| self.wanted_parts.pop_first());
            if let Some(part) = wanted.find_map(|(statement, part)| statements.part(statement, part)) {
                return Some(vec![part]);
            }
        }
        Some(next_page(self.queue(!self.urgent.is_empty()))).filter(|page| !page.is_empty())
    }

    pub fn has_backlog(&self) -> bool {
        !(self.urgent.is_empty()
            && self.bulk.is_empty()
            && self.wanted_parts.is_empty()
            && self.questions.is_empty())
    }
}

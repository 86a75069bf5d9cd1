//! Questions that are put to every sender, and their answers so far.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use floodwatch_model::keys::Sender;
use floodwatch_model::time::Mono;
use floodwatch_model::topology::Topology;

use crate::load::Load;
use crate::survey::{Customers, MOST_TOP_ROWS, Survey};
use crate::wire::{ANSWER_ROWS, Query, Request, RouterSet, Subject};

/// Those who ask the same within this long share one answer. So no number of readers can keep the senders busy.
const SHARED_FOR: Duration = Duration::from_secs(1);
const KEPT_FOR: Duration = Duration::from_secs(2);
const MOST_POLLS: usize = 32;
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(400);
/// So many senders are asked in one turn, so that their answers cannot crowd reports out of the server's sockets.
const ASKED_AT_ONCE: usize = 32;

#[derive(Default)]
pub(super) struct Polls(BTreeMap<u32, Poll>);

struct Poll {
    query: Query,
    began_at: Mono,
    /// Those that have not answered in full, each with when it is to be asked.
    awaited: VecDeque<(Sender, Mono)>,
    parts: BTreeMap<Sender, BTreeSet<u16>>,
    answered: BTreeSet<Sender>,
    rows: BTreeMap<(Subject, RouterSet), Load>,
}

impl Polls {
    /// Gives the poll's number, which is `fresh` unless one is shared. None if too many are under way.
    pub fn begin(
        &mut self,
        now: Mono,
        query: Query,
        fresh: u32,
        senders: impl Iterator<Item = Sender>,
    ) -> Option<u32> {
        let shared = self.0.iter().find(|(_, it)| it.query == query && now.since(it.began_at) < SHARED_FOR);
        shared.map(|(&number, _)| number).or_else(|| {
            let (awaited, (parts, answered, rows)) =
                (senders.map(|sender| (sender, now)).collect(), Default::default());
            let poll = Poll { query, began_at: now, awaited, parts, answered, rows };
            (self.0.len() < MOST_POLLS).then(|| self.0.insert(fresh, poll)).and(Some(fresh))
        })
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn request(&mut self, now: Mono, mut send: impl FnMut(Sender, Request)) {
        self.0.retain(|_, poll| now.since(poll.began_at) < KEPT_FOR);
        for (&number, poll) in self.0.iter_mut().filter(|(_, poll)| now.since(poll.began_at) < SHARED_FOR) {
            poll.awaited.retain(|(sender, _)| !poll.answered.contains(sender));
            for _ in 0..ASKED_AT_ONCE {
                let Some((sender, _)) = poll.awaited.pop_front_if(|(_, due)| *due <= now) else { break };
                send(sender, Request::Ask { number, query: poll.query });
                poll.awaited.push_back((sender, now + ASK_AGAIN_AFTER));
            }
        }
    }

    pub fn on_part(
        &mut self,
        sender: Sender,
        number: u32,
        (part, parts): (u16, u16),
        rows: Vec<(RouterSet, Subject, Load)>,
    ) {
        let Some(poll) = self.0.get_mut(&number) else { return };
        // A lone vantage may lie, and has only one set of routers to tell of.
        let is_excess =
            matches!(sender, Sender::Vantage(_)) && usize::from(part) > 3 * MOST_TOP_ROWS / ANSWER_ROWS;
        let arrived = poll.parts.entry(sender).or_default();
        if is_excess || !arrived.insert(part) {
            return;
        }
        poll.answered.extend((arrived.len() >= parts.into()).then_some(sender));
        for (set, subject, load) in rows {
            poll.rows
                .entry((subject, set))
                .and_modify(|twins| *twins = twins.or_larger(load))
                .or_insert(load);
        }
    }

    /// Whether more answers would add nothing.
    pub fn is_complete(&self, number: u32, topology: &Topology) -> bool {
        self.0.get(&number).is_none_or(|poll| {
            poll.awaited.iter().all(|(sender, _)| poll.answered.contains(sender))
                || poll.missing_routers(topology) == 0
        })
    }

    pub fn survey(&self, number: u32, topology: &Topology, customers: &Customers) -> Option<Survey> {
        let poll = self.0.get(&number)?;
        let customer = |subject| match subject {
            Subject::Host(address) => topology.prefixes().longest(address.into())?.customer.clone(),
            Subject::Prefix(prefix) => topology.prefixes().longest(prefix.trunc())?.customer.clone(),
            Subject::Customer(account) => customers.0.get(&account).cloned(),
            _ => None,
        };
        let rows =
            poll.rows.iter().map(|(&(subject, _), &load)| (subject, customer(subject), load)).collect();
        let mut survey = Survey::default();
        survey.add(Survey { rows, missing_routers: poll.missing_routers(topology) });
        Some(survey)
    }
}

impl Poll {
    fn missing_routers(&self, topology: &Topology) -> usize {
        let collectors =
            topology.collectors().iter().filter(|it| self.answered.contains(&Sender::Collector(it.id)));
        let heard = rustc_hash::FxHashSet::from_iter(collectors.flat_map(|it| &it.vantages));
        let seats = topology.cells().iter().flat_map(|cell| &cell.roster);
        seats
            .filter(|it| {
                !heard.contains(&it.vantage) && !self.answered.contains(&Sender::Vantage(it.vantage))
            })
            .count()
    }
}

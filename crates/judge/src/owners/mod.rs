//! A judge's owners lie behind a lock of their own, so that a server can weigh samples on one thread while it judges links
//! on another. The judge never takes that lock. It posts its orders, and knows only what the owners' turns have given it.

mod queue;
mod run_lease;
mod setups;

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard};

use floodwatch_model::explain::GroupTrials;
use floodwatch_model::groups::PrefixList;
use floodwatch_model::ids::CellId;
use floodwatch_model::keys::Sender;
use floodwatch_model::names::{RegionName, VantageId};
use floodwatch_model::run::{Boot, Handover, Period};
use floodwatch_model::time::{Mono, Now, UnixMs};
use floodwatch_model::wire::{self, DropReason, Kind};
use floodwatch_owner::{Groups, LedgerView, Outcome, Saved, SourceName};
use rustc_hash::FxHashMap;

pub use self::queue::PageQueue;
pub(crate) use self::run_lease::RunLease;
use crate::{Assignment, Reply};

/// Handovers are repeated, so they are dropped while so many orders wait.
const MOST_ORDERS: usize = 1024;
const NO_PANIC: &str = "a panic ends the process";

/// The owners of one region's relayed groups.
#[derive(Clone)]
pub struct Owners(Arc<Shared>);

struct Shared {
    region: RegionName,
    /// It must be unknown to every sender.
    seed: u64,
    state: Mutex<State>,
    orders: Mutex<Vec<Order>>,
}

struct State {
    groups: Groups,
    /// How to seal a recall: as an answer to the source's last page.
    replies: FxHashMap<SourceName, Reply>,
}

pub(crate) enum Order {
    /// With what the server had on disk at its start.
    Revise(Box<Assignment>, Arc<[Saved]>),
    Maintenance(Arc<BTreeMap<VantageId, Period>>),
    Handovers(Vec<Handover>),
    Ledger(LedgerView),
    /// The judge has given their active runs up, so they must too.
    Lapse,
}

/// A relayed page that a judge has admitted.
pub struct RelayedPage {
    pub(crate) owners: Owners,
    pub(crate) source: (CellId, Sender),
    pub(crate) arrived: Mono,
    /// None for an answer to a recall.
    pub(crate) written: Option<Mono>,
    pub(crate) body: Box<[u8]>,
    pub(crate) reply: Reply,
}

/// One turn of a judge's owners. Give it to [`crate::RegionJudge::on_turn`] before the next.
pub struct OwnersTurn {
    pub(crate) owners: Owners,
    pub outcome: Outcome,
}

impl Owners {
    pub(crate) fn new(now: Now, since: Mono, region: RegionName, boot: Boot, seed: u64) -> Self {
        let state =
            State { groups: Groups::new(now, since, region.clone(), boot), replies: FxHashMap::default() };
        Self(Arc::new(Shared { region, seed, state: state.into(), orders: Mutex::default() }))
    }

    pub fn region(&self) -> &RegionName {
        &self.0.region
    }

    pub(crate) fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    pub(crate) fn post(&self, order: Order) {
        let mut orders = self.0.orders.lock().expect(NO_PANIC);
        if orders.len() < MOST_ORDERS || !matches!(order, Order::Handovers(_)) {
            orders.push(order);
        }
    }

    /// Waits for a turn, and carries out the orders.
    fn lock(&self, now: Now) -> MutexGuard<'_, State> {
        let mut state = self.0.state.lock().expect(NO_PANIC);
        let (orders, groups) =
            (std::mem::take(&mut *self.0.orders.lock().expect(NO_PANIC)), &mut state.groups);
        for order in orders {
            match order {
                Order::Revise(assignment, saved) => {
                    groups.revise(now, assignment.setups(self.0.seed), &saved)
                }
                Order::Maintenance(out) => groups.set_maintenance(&out),
                Order::Handovers(all) => all.into_iter().for_each(|it| groups.on_handover(now, it)),
                Order::Ledger(view) => groups.on_ledger(now, &view),
                Order::Lapse => groups.lapse(),
            }
        }
        state
    }

    /// Call it after urgent pages, and at least every 10 ms. `send` is given datagrams for senders, which must go back the
    /// way that their last pages came.
    pub fn weigh(&self, now: Now, mut send: impl FnMut(Sender, &[u8])) -> OwnersTurn {
        let State { groups, replies } = &mut *self.lock(now);
        let recall = |source @ (_, sender): SourceName, body: &[u8]| {
            replies
                .get(&source)
                .into_iter()
                .for_each(|reply| seal(now, reply, Kind::Recall, body, |it| send(sender, it)))
        };
        OwnersTurn { owners: self.clone(), outcome: groups.weigh(now, recall) }
    }

    /// For a list on the way to the next revision's.
    pub fn take_prefixes(&self, now: Now, prefixes: &Arc<PrefixList>) {
        self.lock(now).groups.take_prefixes(prefixes);
    }

    /// As [`Groups::lacking_baselines`].
    pub fn lacking_baselines(&self, now: Now) -> Vec<(VantageId, UnixMs)> {
        self.lock(now).groups.lacking_baselines(now)
    }

    pub fn explain(&self, now: Now, address: IpAddr) -> Vec<GroupTrials> {
        self.lock(now).groups.explain(address)
    }

    /// As [`Groups::on_baselines`].
    pub fn on_baselines(&self, now: Now, asked: &[VantageId], held: &[Saved]) {
        self.lock(now).groups.on_baselines(now, asked, held);
    }

    pub(crate) fn check_invariants(&self) {
        self.0.state.lock().expect(NO_PANIC).groups.check_invariants();
    }
}

impl RelayedPage {
    pub fn region(&self) -> &RegionName {
        self.owners.region()
    }

    pub fn sender(&self) -> Sender {
        self.source.1
    }

    /// Whether its owners should have a turn now, and not at their next step.
    pub fn is_urgent(&self) -> bool {
        self.reply.is_urgent()
    }

    /// Gives it to its owners. `answer` is given what must go back the way that it came.
    pub fn deliver(self, now: Now, mut answer: impl FnMut(&[u8])) -> Result<(), DropReason> {
        let Self { owners, source, arrived, written, body, reply } = self;
        let State { groups, replies } = &mut *owners.lock(now);
        let Some(written) = written else {
            groups.on_recalled(source, &body);
            return Ok(());
        };
        groups.on_page(arrived, source, written, &body, |ack| {
            seal(now, &reply, Kind::RelayAck, ack, &mut answer)
        })?;
        replies.insert(source, reply);
        Ok(())
    }
}

fn seal(now: Now, reply: &Reply, kind: Kind, body: &[u8], send: impl FnOnce(&[u8])) {
    let write = |room: &mut [u8]| {
        room[..body.len()].copy_from_slice(body);
        body.len()
    };
    send(reply.stamped(now.wall).seal(kind, &mut [0; wire::MAX_LEN], write));
}

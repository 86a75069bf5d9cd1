//! A sender's half: it remembers a sample of its traffic, and gives each server what that one asks for.
//!
//! Nothing is added to a server's queue until that is empty. So a backlog never grows: headers are thinned instead.

mod answers;
mod past;
mod recorder;
mod statements;
mod subscription;
mod victims;
mod watches;

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::groups::{Prefix, PrefixList};
use floodwatch_model::names::VantageId;
use floodwatch_model::run::Period;
use floodwatch_model::shape::Class;
use floodwatch_model::time::{Mono, Now, TICK};
use floodwatch_model::wire::budget::Budget;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustc_hash::{FxBuildHasher, FxHashMap};

use self::past::{Past, Pick};
pub use self::recorder::{Orders, Recorder, Tape};
use self::statements::Statements;
use self::subscription::{CLOSE_REPORT_EVERY, Subscription};
use self::victims::Victims;
use self::watches::{Before, Floods, Watching};
use crate::load::Load;
use crate::wire::{Interface, Item, Request, RouterSet, Sighting};

/// How many samples a second are picked for each cell.
const PICKS_PER_S: f32 = 4096.0;
/// A sender with more cells shares the picks of this many among them.
const MOST_CELLS: usize = 4;
const IDLE_PAUSE: Duration = Duration::from_millis(250);
const BUSY_PAUSE: Duration = Duration::from_millis(15);
/// A watch that still says that it lacks something may have crossed the answer.
const SEARCH_AGAIN_AFTER: Duration = Duration::from_millis(500);

/// A sender's part of the configuration.
#[derive(Clone, Default)]
pub struct Setup {
    pub sets: FxHashMap<VantageId, RouterSet>,
    pub prefixes: Arc<PrefixList>,
    pub budget: Budget,
}

impl Setup {
    /// The destination's row in the prefix list, and the header's load. None if a list leaves the destination out.
    fn protected(&self, sighting: &Sighting) -> Option<(Option<&Prefix>, Load)> {
        let row = self.prefixes.longest(sighting.header.destination.into());
        let load = Load::of(&sighting.header, row.is_some_and(|row| row.is_guard(sighting.vantage)));
        (row.is_some() || self.prefixes.is_empty()).then_some((row, load))
    }
}

/// What the sender's decoders and trackers know.
pub trait Routers {
    fn interface(&self, vantage: VantageId, ifindex: u32) -> Option<Interface>;

    /// The packets a second of each class that each router usually carries to the address.
    fn baselines(&self, address: IpAddr) -> Vec<(VantageId, Class, f32)>;
}

/// `Server` is whatever the shell knows a server by.
pub struct Publisher<Server> {
    subscriptions: BTreeMap<Server, Subscription>,
    past: Past,
    floods: Floods,
    statements: Statements,
    rng: SmallRng,
}

impl<Server: Clone + Ord> Publisher<Server> {
    /// `seed` must be drawn anew for each start.
    pub fn new(seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let (past, statements) = (Past::default(), Statements::new(rng.random()));
        Self { subscriptions: BTreeMap::new(), past, floods: Floods::default(), statements, rng }
    }

    pub fn set_servers(&mut self, servers: impl IntoIterator<Item = Server>) {
        let mut former = std::mem::take(&mut self.subscriptions);
        let subscription = |server: Server| (server.clone(), former.remove(&server).unwrap_or_default());
        self.subscriptions = servers.into_iter().map(subscription).collect();
    }

    pub fn on_request(&mut self, now: Now, server: &Server, request: Request) {
        if let Request::Watch(watch) = &request {
            self.floods.note(now.wall, watch);
        }
        if let Some(subscription) = self.subscriptions.get_mut(server) {
            subscription.on_request(now.mono, request);
        }
    }

    /// What each of so many cells should record from now on. Give it to them before each [poll](Self::poll).
    pub fn orders(&self, cells: usize) -> Orders {
        let watches = self.subscriptions.values().flat_map(|it| it.watches.values());
        let victims = watches.map(|it| (it.watch.victim, FxBuildHasher.hash_one(it.watch.victim) as usize));
        Orders {
            picks_per_s: PICKS_PER_S * MOST_CELLS as f32 / cells.max(MOST_CELLS) as f32,
            victims: Arc::new(victims.collect()),
        }
    }

    /// Takes each cell's tape. Call it after any request, and otherwise after the pause that it returns.
    pub fn poll(
        &mut self,
        now: Now,
        setup: &Setup,
        tapes: Vec<Tape>,
        routers: &impl Routers,
        mut send: impl FnMut(&Server, Vec<Item>),
    ) -> Duration {
        self.remember(now, setup, &tapes);
        self.statements.close(now, self.past.heard_since);
        self.floods.forget_old(now.wall);
        self.subscriptions.values_mut().for_each(|it| it.drop_lapsed(now.mono));
        self.deal_hits(now, setup, &tapes);
        let Self { subscriptions, past, floods, statements, rng } = self;
        for (server, own) in subscriptions {
            for is_close in [true, false] {
                if own.queue(is_close).is_empty() {
                    let found = search_past(now, setup, (past, floods), own, is_close, rng);
                    own.report(now.mono, is_close, setup.budget, routers, rng);
                    found.into_iter().for_each(|before| before.report(setup, rng, own.queue(is_close)));
                    let question = is_close.then(|| own.questions.pop_last()).flatten();
                    own.urgent.extend(
                        question.into_iter().flat_map(|it| answers::answer(now, setup, past, routers, it)),
                    );
                }
            }
            own.send(now.mono, setup.budget, statements, |page| send(server, page));
        }
        self.subscriptions.values().map(pause).min().unwrap_or(IDLE_PAUSE)
    }

    fn remember(&mut self, now: Now, setup: &Setup, tapes: &[Tape]) {
        for &(vantage, at) in tapes.iter().flat_map(|tape| &tape.heard) {
            self.past.heard_since.get_or_insert(now.mono);
            setup
                .sets
                .get(&vantage)
                .into_iter()
                .for_each(|&set| self.statements.on_heard(set, now.wall - now.mono.since(at)));
        }
        let present = self.past.present(now.mono, tapes.len().clamp(1, MOST_CELLS), &mut self.rng);
        for taped in tapes.iter().flat_map(|tape| &tape.picks) {
            let Some(pick) = Pick::of(now, setup, taped, &mut self.rng) else { continue };
            let until = now.wall - now.mono.since(taped.at);
            self.statements.add(
                setup,
                &pick.sighting,
                Period { from: until - taped.cached_for.unwrap_or_default(), until },
            );
            present.push(pick);
        }
    }

    /// A watch gets what came before its first search from the picks, and all that comes after from the hits.
    fn deal_hits(&mut self, now: Now, setup: &Setup, tapes: &[Tape]) {
        let watches = self.subscriptions.values_mut().flat_map(|it| it.watches.values_mut());
        let mut running = Vec::from_iter(watches.filter(|it| it.searched_at.is_some()));
        let victims = Victims::<usize>::from_iter(running.iter().map(|it| it.watch.victim).zip(0..));
        for hit in tapes.iter().flat_map(|tape| &tape.hits) {
            let Some(Pick { sighting, .. }) = Pick::of(now, setup, hit, &mut self.rng) else { continue };
            victims
                .around(hit.sample.destination)
                .for_each(|&place| running[place].add(sighting, &mut self.rng));
        }
    }
}

/// One search serves all the watches that are new, or whose servers lack what came before the attack.
fn search_past(
    now: Now,
    setup: &Setup,
    (past, floods): (&Past, &Floods),
    subscription: &mut Subscription,
    is_close: bool,
    rng: &mut SmallRng,
) -> Vec<Before> {
    let watches = subscription
        .watches
        .values_mut()
        .filter(|it| it.watch.is_close == is_close && needs_search(now.mono, it));
    let mut due =
        Vec::from_iter(watches.map(|own| (Before::new(now, own.watch, past.heard_since, floods), own)));
    if due.is_empty() {
        return Vec::new();
    }
    let victims = Victims::from_iter(due.iter().map(|(_, own)| own.watch.victim).zip(0..));
    past.search(&victims, |&place: &usize, found| {
        let (before, own) = &mut due[place];
        before.add(setup, found, rng);
        if own.searched_at.is_none() && found.header.at_ms > own.watch.held_until.max(own.watch.began - TICK)
        {
            own.add(found, rng);
        }
    });
    let settle = |(before, own): (Before, &mut Watching)| {
        (own.searched_at, own.watch.lacks_calm, own.watch.lacks_prelude) = (Some(now.mono), false, false);
        before
    };
    due.into_iter().map(settle).collect()
}

fn needs_search(now: Mono, own: &Watching) -> bool {
    own.searched_at.is_none_or(|at| {
        own.watch.lacks_calm || own.watch.lacks_prelude && now.since(at) >= SEARCH_AGAIN_AFTER
    })
}

fn pause(subscription: &Subscription) -> Duration {
    match subscription.watches.values().any(|it| it.watch.is_close) {
        _ if subscription.has_backlog() => BUSY_PAUSE,
        true => CLOSE_REPORT_EVERY,
        false => IDLE_PAUSE,
    }
}

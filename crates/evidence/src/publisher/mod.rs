//! A sender's half: it remembers a sample of its traffic, and gives each server what that one asks for.

mod answers;
mod calm;
mod meter;
mod past;
mod recorder;
mod traffic;
mod victims;
mod watches;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::groups::PrefixList;
use floodwatch_model::names::{RegionName, VantageId};
use floodwatch_model::run::Period;
use floodwatch_model::time::{Mono, Now};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rustc_hash::{FxHashMap, FxHashSet};

use self::answers::{Answers, KnownNames};
use self::calm::{Calm, Sources};
use self::past::{Past, Pick};
pub use self::recorder::{Batch, Orders, Recorder};
use self::traffic::Traffic;
pub use self::victims::Victims;
use self::watches::Watches;
use crate::thinning::thin_calm;
use crate::traffic::Heard;
use crate::traffic::statements::Statements;
use crate::wire::{AttackKey, DATE_MARGIN, Item, Question, REACH, ROUTERS_IN_REQUEST, Request, Subject};

/// How many samples a second are picked for each cell.
const PICKS_PER_S: f32 = 4096.0;
/// A sender with more cells shares the picks of this many among them.
const MOST_CELLS: usize = 4;
const TAKE_EVERY: Duration = Duration::from_millis(250);
/// For a new watch or a reader, batches are taken sooner. That costs some work for each watch, so many make it rarer.
const SOONEST: Duration = Duration::from_millis(5);
const LATER_FOR_A_WATCH: Duration = Duration::from_micros(10);
const BUSY_PAUSE: Duration = Duration::from_millis(5);
const TIDY_EVERY: Duration = Duration::from_secs(1);

/// A sender's part of the configuration.
#[derive(Clone)]
pub struct Setup {
    pub pages_per_s: f64,
    pub cells: usize,
    /// Each router's, at a sender that has several. A victim has an attack in each.
    pub regions: FxHashMap<VantageId, RegionName>,
    pub prefixes: Arc<PrefixList>,
}

/// The sender's decoders.
pub trait Routers {
    /// What each [`Recorder`] has copied since the last call. Nothing is copied before the first.
    fn take_batches(&self, now: Mono, orders: &Orders) -> Vec<Batch>;

    /// How far each of the sender's routers has been heard.
    fn heard(&self) -> Vec<(VantageId, Heard)>;

    fn interface_name(&self, vantage: VantageId, ifindex: u32) -> Option<String>;
}

/// `Server` is whatever the shell knows a server by.
pub struct Publisher<Server> {
    setup: Setup,
    servers: BTreeMap<Server, Answers>,
    watches: Watches,
    traffic: Traffic,
    past: Past,
    statements: Statements,
    known: KnownNames,
    /// The routers that have marked a drop, on any traffic.
    have_marked: FxHashSet<VantageId>,
    started_at: Mono,
    taken_at: Option<Mono>,
    tidied_at: Mono,
    /// How many recorders had traffic in their last batches.
    busy_recorders: usize,
    rng: SmallRng,
}

impl<Server: Clone + Ord> Publisher<Server> {
    pub fn new(now: Mono, setup: Setup, seed: u64) -> Self {
        Self {
            statements: Statements::new(setup.prefixes.clone()),
            setup,
            servers: BTreeMap::new(),
            watches: Watches::default(),
            traffic: Traffic::default(),
            past: Past::default(),
            known: KnownNames::default(),
            have_marked: FxHashSet::default(),
            started_at: now,
            taken_at: None,
            tidied_at: now,
            busy_recorders: 1,
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    pub fn reconfigure(&mut self, setup: Setup) {
        if setup.pages_per_s != self.setup.pages_per_s {
            self.servers.values_mut().for_each(|own| *own = Answers::new(&setup));
        }
        self.statements.set_list(&setup.prefixes);
        self.setup = setup;
    }

    pub fn set_servers(&mut self, servers: impl IntoIterator<Item = Server>) {
        let mut former = std::mem::take(&mut self.servers);
        let answers =
            |it: Server| (it.clone(), former.remove(&it).unwrap_or_else(|| Answers::new(&self.setup)));
        self.servers = servers.into_iter().map(answers).collect();
    }

    pub fn on_request(&mut self, now: Mono, server: &Server, request: Request) {
        let Some(answers) = self.servers.get_mut(server) else { return };
        if let Request::Watch(watch) | Request::Ask(watch, _) = &request {
            self.traffic.on_watch(now, watch);
        }
        match request {
            Request::Explain(_) => {}
            Request::Watch(watch) => self.watches.renew(now, watch),
            Request::Set(set, routers) => {
                self.statements.on_set(set, &routers);
                self.watches.sets.extend(routers.into_iter().map(|it| (it, set)));
            }
            Request::Statement(ask) => answers.set_parts(self.statements.parts(ask)),
            Request::Search(question) => answers.on_question(None, question),
            Request::Ask(watch, question) => {
                answers.on_question(Some(watch.attack.clone()), question);
                self.watches.renew(now, watch);
            }
        }
    }

    /// Deals the recorders' samples to the watches, if that is due. It may be put off, and the recorders then copy fewer.
    pub fn gather(&mut self, now: Now, routers: &impl Routers) {
        if now.mono.since(self.tidied_at) >= TIDY_EVERY {
            (self.tidied_at, self.known) = (now.mono, KnownNames::default());
            self.watches.tidy(now.mono, &mut self.rng);
            self.traffic.tidy(now.mono);
        }
        if self.until_next_batch(now.mono).is_zero() {
            self.take_batches(now, routers);
        }
    }

    /// Call it after any request, and after any [`Self::gather`]. It returns a pause if it has more to send.
    pub fn answer(
        &mut self,
        now: Now,
        routers: &impl Routers,
        mut send: impl FnMut(&Server, Vec<Item>),
    ) -> Option<Duration> {
        let Self { setup, servers, watches, traffic, past, statements, known, have_marked, rng, .. } = self;
        let started = now.wall - now.mono.since(self.started_at);
        let (until, count) = (now.wall - now.mono.since(self.taken_at.unwrap_or(now.mono)), servers.len());
        let sources = Sources { now, started, past, rows: &setup.prefixes, heard: &|| routers.heard() };
        let mut answer = |attack: Option<&AttackKey>, question: Question| {
            let Question { number, subject, most_headers, is_urgent } = question;
            let mut items_of_calm = |Calm { mut headers, heard, later_half }, rng: &mut SmallRng| {
                thin_calm(&mut headers, usize::from(most_headers).max(1), &setup.prefixes, rng);
                let heard = heard.chunks(ROUTERS_IN_REQUEST).map(|some| Item::Heard(number, some.into()));
                heard.chain(answers::items_of(question, later_half, headers, (routers, known), rng)).collect()
            };
            let attack = match (subject, attack) {
                (Subject::Search(search), _) => {
                    return Some(items_of_calm(traffic.floods.search(search, &sources, rng), rng));
                }
                (Subject::Calm | Subject::NearbyCalm, Some(attack)) => {
                    return Some(items_of_calm(traffic.calm(attack)?, rng));
                }
                (_, Some(attack)) => attack,
                (_, None) => return Some(Vec::new()),
            };
            let remembered = now.wall - now.mono.since(watches.made_at(attack).unwrap_or(now.mono)) - REACH;
            let period = Period { from: started.max(remembered).max(attack.began - DATE_MARGIN), until };
            let headers = match subject {
                Subject::Recent => traffic.recent(now, attack, most_headers.into(), rng)?,
                _ => watches.headers(attack, subject)?,
            };
            let mut items = match (watches.metered(attack), subject, is_urgent) {
                (Some(metered), Subject::Steps, _) | (Some(metered), Subject::Whole, false) => {
                    answers::items_of_steps(number, period, metered)
                }
                (Some((_, meter, _)), Subject::Rates, _) => {
                    answers::items_of_rates(number, until, meter, have_marked)
                }
                _ => Vec::new(),
            };
            items.extend(answers::items_of(question, period, headers, (routers, known), rng));
            Some(items)
        };
        for (server, own) in servers.iter_mut() {
            own.set_closed_steps(statements.closed_steps());
            own.send(now.mono, (setup, count), &mut answer, |page| send(server, page));
        }
        self.servers.values().any(Answers::has_backlog).then_some(BUSY_PAUSE)
    }

    pub fn until_next_batch(&self, now: Mono) -> Duration {
        let is_awaited = self.watches.has_new() || self.servers.values().any(Answers::has_urgent_question);
        let gap =
            if is_awaited { SOONEST + LATER_FOR_A_WATCH * self.watches.len() as u32 } else { TAKE_EVERY };
        self.taken_at.map_or(Duration::ZERO, |at| (at + gap.min(TAKE_EVERY)).since(now))
    }

    fn take_batches(&mut self, now: Now, routers: &impl Routers) {
        let cells = self.setup.cells.clamp(1, MOST_CELLS);
        let picks_per_s = PICKS_PER_S * cells as f32 / self.busy_recorders.max(cells) as f32;
        let batches = routers.take_batches(
            now.mono,
            &Orders {
                picks_per_s,
                victims: self.watches.victims(),
                detailed: self.watches.detailed(now.mono),
                counting: self.statements.counting(now, || routers.heard()),
            },
        );
        (self.taken_at, self.busy_recorders) =
            (Some(now.mono), batches.iter().filter(|batch| !batch.picks.is_empty()).count());
        let Self { setup, watches, traffic, past, statements, have_marked, rng, .. } = self;
        let present = past.present(now.mono, cells, rng);
        let former = present.len();
        present.extend(batches.iter().flat_map(|it| &it.picks).filter_map(|it| Pick::of(now, it, rng)));
        let hits =
            Vec::from_iter(batches.iter().flat_map(|it| &it.hits).filter_map(|it| Pick::of(now, it, rng)));
        have_marked.extend(
            present[former..].iter().chain(&hits).filter(|it| it.is_discarded()).map(|it| it.vantage),
        );
        present[former..]
            .iter()
            .for_each(|it| statements.on_pick(it.vantage, &it.sample, it.packets(), it.span()));
        batches.iter().flat_map(|it| &it.counts).for_each(|counts| statements.on_counts(counts));
        statements.close(setup.pages_per_s, rng);
        watches.take(now, setup, (past, &hits), rng);
        let (started, rows) = (now.wall - now.mono.since(self.started_at), &setup.prefixes);
        traffic.take(&Sources { now, started, past, rows, heard: &|| routers.heard() }, &hits, rng);
    }
}

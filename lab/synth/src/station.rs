//! A lone vantage or a pair of collectors: their routers' traffic goes in, and their pages are sent, drowned or abused.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_collector::tracking::{CellPlan, Plan};
use floodwatch_model::keys::{Sender, SenderKey};
use floodwatch_model::link::{Abstention, LinkReport};
use floodwatch_model::names::VantageId;
use floodwatch_model::time::{Now, UnixMs};
use floodwatch_model::topology::Cell;
use floodwatch_model::wire::CellTag;
use floodwatch_model::wire::budget::Budget;
use rand::Rng;
use rand::rngs::SmallRng;

use crate::common::{Common, Datagram, ring_bytes, true_clocks};
use crate::draw::{Purpose, stream};
use crate::feed::{self, Feed, Slot};
use crate::layout::Seats;
use crate::liar::{Forgery, Mouth, Plot};
use crate::scenario::Strategy;
use crate::script::Script;
use crate::senders::{self, Senders};
use crate::site::Site;
use crate::traffic::{Link, Load, SLOT_MS, Weather};

/// A sender's routers end their slots in different milliseconds, but at least this many in each.
const LEAST_IN_A_PHASE: usize = 4;
/// Neighbours share a millisecond, in at most this many runs, so that their state is read from memory in order.
const MOST_RUNS: usize = 160;
/// A smaller collector weighs an onset in a few milliseconds.
const LEAST_FOR_A_THREAD: usize = 500;

/// One millisecond in one cell.
pub(crate) struct Scene<'a> {
    pub plot: Plot<'a>,
    pub weather: &'a Weather,
    pub forgery: &'a Forgery,
    pub judges: &'a [usize],
    pub describes_packets: bool,
    pub are_owners_learning: bool,
}

struct Router {
    /// Its place among the sender's routers.
    place: usize,
    seat: usize,
    link: Link,
}

pub(crate) struct Station {
    plan: Plan,
    senders: Box<dyn Senders>,
    /// The other collector of a pair.
    twin: Option<Sender>,
    /// A lone vantage's seat, and its say in what is sent under its key.
    lone: Option<(usize, Mouth)>,
    /// By the millisecond of a slot in which theirs end.
    routers: [Vec<Router>; SLOT_MS as usize],
    feeds: Vec<Feed>,
    held_back: BTreeMap<UnixMs, Vec<Slot>>,
    clocks: Clocks,
    /// Decides what drowns. Notes change how many datagrams there are, so traffic has its own stream.
    luck: SmallRng,
    is_down: bool,
}

impl Station {
    pub fn new(common: &Common, site: &Site, cell: &Cell, spoken_for: Seats, start: UnixMs) -> Self {
        let (scenario, secret) = (common.world.scenario(), common.secret);
        let id = |seat: usize| VantageId((site.vantages.start + seat) as u32);
        let (seats, key, twin, tag, lone): (_, SenderKey, Option<SenderKey>, _, _) = match spoken_for {
            Seats::Pack { collectors, seats } => {
                let [key, twin] = collectors.map(|id| secret.collector_key(id, 0).into());
                (seats, key, Some(twin), CellTag::of(&cell.name), None)
            }
            Seats::Lone(seat) => {
                let mouth = Mouth::new(id(seat), secret.key(id(seat), 0).into());
                (vec![seat], secret.key(id(seat), 0).into(), None, CellTag::default(), Some((seat, mouth)))
            }
        };
        let first = site.vantages.start + seats[0];
        let draw = |purpose| stream(scenario.seed, purpose, [first, 0]);
        let phases = (seats.len() / LEAST_IN_A_PHASE).clamp(1, SLOT_MS as usize);
        let run = seats.len().div_ceil(MOST_RUNS);
        let mut routers: [Vec<_>; SLOT_MS as usize] = Default::default();
        for (place, &seat) in seats.iter().enumerate() {
            let link = Link::new(scenario, site, site.vantages.start + seat);
            let phase = first + place / run % phases * SLOT_MS as usize / phases;
            routers[phase % SLOT_MS as usize].push(Router { place, seat, link });
        }
        let cell = CellPlan {
            id: common.topology.cell_id(&cell.name),
            tag,
            region: lone.is_none().then(|| cell.region.clone()),
            roster: cell.roster.len(),
            routers: seats.iter().copied().map(id).collect(),
            exports: vec![Default::default(); seats.len()],
            judges: (0..cell.judges.len()).collect(),
        };
        let (plan, most_skew_ms) = (common.plan(key, cell), scenario.traffic.clock_skew_ms as i64);
        let clocks = Clocks::draw(&mut draw(Purpose::Clock), most_skew_ms);
        Self {
            twin: twin.as_ref().map(|twin| twin.sender),
            senders: senders::start(&plan, twin, clocks.at(start), draw(Purpose::Tracker).random()),
            plan,
            lone,
            routers,
            feeds: vec![Feed::default(); seats.len()],
            held_back: BTreeMap::new(),
            clocks,
            luck: draw(Purpose::Luck),
            is_down: false,
        }
    }

    pub fn senders(&self) -> impl Iterator<Item = Sender> {
        [self.plan.key.sender].into_iter().chain(self.twin)
    }

    pub fn vantage_count(&self) -> usize {
        self.feeds.len()
    }

    pub fn is_due(&self, phase: usize) -> bool {
        !self.routers[phase].is_empty()
    }

    pub fn searching_seat(&self, script: &Script) -> Option<usize> {
        let (seat, _) = self.lone.as_ref()?;
        matches!(script.lie(*seat), Some((Strategy::Search, _))).then_some(*seat)
    }

    /// Ends the slots that are due, and sends what the senders then have.
    pub fn play(&mut self, scene: &Scene, slot: &mut Slot, send: &mut impl FnMut(Datagram<'_>)) {
        if self.feeds.is_empty() {
            return;
        }
        let was_down = std::mem::replace(&mut self.is_down, scene.plot.script.down);
        match (was_down, self.is_down) {
            (false, true) => self.restart(self.clocks.at(scene.plot.time)),
            (true, true) => {}
            (_, false) => {
                self.measure(scene, slot);
                self.report(scene, send);
            }
        }
    }

    fn restart(&mut self, now: Now) {
        self.senders.restart(now, &self.plan);
        self.feeds.fill(Feed::default());
        self.held_back.clear();
    }

    pub fn weigh_apart(&mut self) {
        if self.vantage_count() >= LEAST_FOR_A_THREAD {
            self.senders.weigh_apart();
        }
    }

    pub fn end_past(&mut self, time: UnixMs, budget: Budget) {
        (self.plan.budget, self.plan.ring_bytes) = (budget, Some(ring_bytes(&self.plan.cells[0])));
        self.senders.revise(self.clocks.at(time).mono, &self.plan);
    }

    /// Takes a revision in which the cell lacks its last vantage, as the daemon would.
    pub fn retire(&mut self, time: UnixMs, last: VantageId) {
        let cell = &mut self.plan.cells[0];
        cell.routers.retain(|&router| router != last);
        let left = cell.routers.len();
        cell.exports.truncate(left);
        cell.roster -= 1;
        if left > 0 {
            self.senders.revise(self.clocks.at(time).mono, &self.plan);
        }
        self.feeds.truncate(left);
        self.routers.iter_mut().for_each(|routers| routers.retain(|router| router.place < left));
        self.held_back.values_mut().for_each(|slots| slots.retain(|slot| slot.router < left));
    }

    fn measure(&mut self, scene: &Scene, slot: &mut Slot) {
        let Plot { time, script, .. } = scene.plot;
        let (now, mut attacks) = (self.clocks.at(time).mono, Vec::new());
        while let Some(arrived) = self.held_back.first_entry().filter(|entry| *entry.key() <= time) {
            for mut slot in arrived.remove() {
                self.feeds[slot.router].deliver(&mut slot, &mut *self.senders);
            }
        }
        for Router { place, seat, link } in &mut self.routers[(time.0 % SLOT_MS) as usize] {
            if script.is_restful && link.put_off() {
                continue;
            }
            attacks.clear();
            let surge = match script.lie(*seat) {
                Some((Strategy::Silent, _)) => continue,
                Some(lie) => {
                    // A forgery that is there from the start would only be learned as normal.
                    let is_warm = script.at_s >= 0.0
                        || !scene.are_owners_learning
                            && self.senders.link_report(now, *place)
                                != LinkReport::Abstaining(Abstention::Learning);
                    if is_warm { scene.forgery.load(lie, &scene.plot, *seat, &mut attacks) } else { 0.0 }
                }
                None => {
                    attacks.extend(script.floods(*seat));
                    script.surge(*seat)
                }
            };
            (slot.router, slot.end, slot.span) = (*place, now, link.span());
            slot.samples.clear();
            slot.counts = link.slot(scene.weather, &Load { surge, attacks: &attacks }, &mut slot.samples);
            if !scene.describes_packets {
                slot.samples.clear();
            }
            match feed::delay(script.drowning(*seat), &mut self.luck) {
                Some(Duration::ZERO) => self.feeds[*place].deliver(slot, &mut *self.senders),
                Some(delay) => self.held_back.entry(time + delay).or_default().push(slot.clone()),
                None => {}
            }
        }
    }

    fn report(&mut self, scene: &Scene, send: &mut impl FnMut(Datagram<'_>)) {
        let now = self.clocks.at(scene.plot.time);
        let Self { senders, plan, lone, luck, .. } = self;
        if let Some((seat, mouth)) = lone {
            let strategy = scene.plot.script.lie(*seat).map(|(strategy, _)| strategy);
            let mut send = to_judge(plan.key.sender, scene, send);
            senders
                .poll(now, &mut |_, judges, page| mouth.pass(strategy, &scene.plot, judges, page, &mut send));
            return mouth.end_slot(strategy, &scene.plot, now.wall, &mut send);
        }
        senders.poll(now, &mut |from, judges, bytes| {
            for server in judges.iter().map(|&judge| scene.judges[judge]) {
                if let Some(delay) = feed::delay(scene.plot.script.drowning_all(), luck) {
                    send(Datagram { from, server, bytes, sent: scene.plot.time, delay });
                }
            }
        });
    }

    /// Sends a searching liar's report.
    pub fn say(
        &mut self,
        scene: &Scene,
        end: UnixMs,
        report: LinkReport,
        send: &mut impl FnMut(Datagram<'_>),
    ) {
        if let Some((_, mouth)) = &mut self.lone {
            mouth.say(end, report, 0..scene.judges.len(), &mut to_judge(self.plan.key.sender, scene, send));
        }
    }

    pub fn on_note(&mut self, time: UnixMs, judge: usize, bytes: &[u8]) {
        if !self.is_down {
            self.senders.on_answer(self.clocks.at(time), judge, bytes);
        }
    }
}

/// Each machine has booted at its own time. With one monotonic clock, all senders' periodic pages would leave together.
#[derive(Clone, Copy)]
struct Clocks {
    skew_ms: i64,
    head_start: Duration,
}

impl Clocks {
    fn draw(rng: &mut SmallRng, most_skew_ms: i64) -> Self {
        let skew_ms = rng.random_range(-most_skew_ms..=most_skew_ms);
        Self { skew_ms, head_start: Duration::from_millis(rng.random::<u16>().into()) }
    }

    fn at(self, time: UnixMs) -> Now {
        let wall = UnixMs(time.0.saturating_add_signed(self.skew_ms));
        Now { wall, mono: true_clocks(time).mono + self.head_start }
    }
}

/// Sends to a judge, by its rank in the cell. Liars never drown.
fn to_judge(from: Sender, scene: &Scene, send: &mut impl FnMut(Datagram<'_>)) -> impl FnMut(usize, &[u8]) {
    move |judge, bytes| {
        send(Datagram {
            from,
            server: scene.judges[judge],
            bytes,
            sent: scene.plot.time,
            delay: Duration::ZERO,
        })
    }
}

//! The half of a cell that reads: its routers' decoders and links. Its work for each sample is small and constant.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_flow::{Habits, Router, TunnelEnds};
use floodwatch_model::link::{Abstention, LinkReport};
use floodwatch_model::names::VantageId;
use floodwatch_model::run::{BatchId, OwnerClock};
use floodwatch_model::time::{LEASE, Mono, Now, REVISION_TAKES, TICK};
use floodwatch_model::widenings::ListStamp;
use floodwatch_model::wire::calm::{Calm, MAX_HEAD_BYTES};
use floodwatch_relay::GuardFilter;
use floodwatch_stream::{Event, Stream};
use floodwatch_tracker::{Haste, MANY_LIARS};

use super::decoding::Harvest;
use super::exporter::{Exporter, SharedExporter};
use super::meter::Meter;
use super::stall::Stall;
use super::weigher::{Notice, Weigher};
use super::{CellPlan, Plan};
use crate::channel::Channel;
use crate::links::{Contents, Links, Vantage};

/// Each sweep of the sockets costs a wake-up, a system call for each lane, and a cold cache. A flood must outlast a burst,
/// and its samples are dated by the kernel, so only its last ones are in a hurry. Its first can wait for half of that time.
pub const LONGEST_PATIENCE: Duration = Duration::from_millis(25);
/// For traffic that the judges decide on, since only they can tell when that is urgent, and for a loud router.
const SHORT_PATIENCE: Duration = Duration::from_millis(9);
const KEEN_PATIENCE: Duration = Duration::from_millis(4);
const HURRIED_PATIENCE: Duration = Duration::from_millis(1);
/// In calm, samples gather for at least this long before they are weighed, or until they are so many.
const CALM_GATHER: Duration = Duration::from_millis(17);
const CALM_SAMPLES: usize = 4096;
/// A tick that finds a reader held up is tried again this often, and waits for that reader once it is so late.
const TRY_EVERY: Duration = Duration::from_millis(5);
const TICK_OVERDUE: Duration = Duration::from_millis(100);
/// Time alone changes nothing that a decoder says of calm which is this new.
const FRESH: Duration = Duration::from_millis(250);

pub(super) struct Feeds {
    pub exporters: Arc<[SharedExporter]>,
    /// By router. One stands in for the decoder if the sender counts the packets itself.
    pub meters: Vec<Option<Meter>>,
    pub links: Links,
    tunnel_ends: Arc<TunnelEnds>,
    /// When the oldest datagram arrived, of each batch that is being decoded.
    in_hand: Vec<Mono>,
    stream: Stream,
    /// False if all of the stream is relayed.
    is_weighed: bool,
    /// Otherwise the samples of the guards that span cells are, if there are any.
    guards: Option<GuardFilter>,
    guarded: Stream,
    /// The watermarks of a tick. It is empty between those.
    ticked: Stream,
    /// What else the weigher is told in its next turn.
    pub notices: Vec<Notice>,
    /// When the oldest sample of the weigher's present turn arrived.
    weighing_since: Option<Mono>,
    /// Until when the tracker has looked, and the batch with the last run that it found by then. With no tracker it is until when
    /// the stream has been relayed.
    vouched: Option<(Mono, Option<BatchId>)>,
    /// The prefix list by which samples are kept, and the one by which they were last weighed.
    pub list: ListStamp,
    weighed_list: ListStamp,
    /// When pieces of the next list last came.
    pub fetched_at: Option<Mono>,
    /// The block for which it vouches for none, if that is the reason.
    unnamed: Option<ipnet::IpNet>,
    pub thinned: u64,
    next_tick: Mono,
    /// When a thread may next try to halt the decoding for that.
    next_try: Mono,
    /// Our clocks when a judge last answered. It does so only if they agree with its own.
    pub checked_clock: Option<Now>,
    /// What each router's decoder last said, as it does after each datagram. It also stands while a reader holds that
    /// decoder, since all readers would wait with the pages if that one had lost its core.
    known: Vec<Cell<Result<Mono, Abstention>>>,
    /// Likewise, until when each slow router has shown its traffic.
    shown_until: Vec<Cell<Option<Mono>>>,
    /// When a router that has spent half of its share last sent.
    loud_at: Option<Mono>,
    pub stall: Stall,
    /// What the weigher's last turn found, and when that began.
    haste: Haste,
    handed_over_at: Mono,
}

impl Feeds {
    pub fn new(now: Mono, plan: &Plan, cell: &CellPlan, clock: OwnerClock, seed: u64) -> Self {
        let share_per_s = plan.router_share_per_s();
        let exporter = |&export| {
            let mut decoder = Router::new(plan.tunnel_ends.clone());
            decoder.set_export(export);
            SharedExporter::new(Exporter::new(decoder, share_per_s))
        };
        let mut links =
            Links::new(cell.routers.clone(), cell.roster, plan.budget, MAX_HEAD_BYTES, clock, seed);
        links.waits_for_waves = plan.tolerance.liars(cell.roster) > MANY_LIARS;
        Self {
            exporters: cell.exports.iter().map(exporter).collect(),
            meters: cell.exports.iter().map(|_| None).collect(),
            links,
            tunnel_ends: plan.tunnel_ends.clone(),
            in_hand: Vec::new(),
            stream: Stream::default(),
            is_weighed: plan.decides(cell),
            guards: None,
            guarded: Stream::default(),
            ticked: Stream::default(),
            notices: Vec::new(),
            weighing_since: None,
            vouched: None,
            list: ListStamp::of(plan.version, &plan.prefixes),
            weighed_list: ListStamp::default(),
            fetched_at: None,
            unnamed: None,
            thinned: 0,
            next_tick: now,
            next_try: now,
            checked_clock: None,
            known: vec![Cell::new(Err(Abstention::NoSamples)); cell.exports.len()],
            shown_until: vec![Cell::new(None); cell.exports.len()],
            loud_at: None,
            stall: Stall::default(),
            haste: Haste::default(),
            handed_over_at: Mono::default(),
        }
    }

    /// It may have been made a while before its first datagram.
    pub fn begin_ticks(&mut self, now: Mono) {
        self.next_tick = now;
    }

    /// Carries on from the same cell, of the revision before.
    pub fn succeed(&mut self, before: &mut Self) {
        self.links.succeed(&mut before.links);
        self.thinned = before.thinned;
    }

    /// Takes a router's decoder and link from a cell of the revision before.
    pub fn take_router(&mut self, place: usize, home: &mut Self, from: usize) {
        self.links.take_router(place, &mut home.links, from);
        self.meters[place] = home.meters[from].take();
        let own = &mut *self.exporters[place].lock();
        let export = own.decoder.export();
        own.succeed(&mut home.exporters[from].lock());
        own.decoder.set_export(export);
        own.decoder.set_tunnel_ends(&self.tunnel_ends);
    }

    pub fn habits(&self, router: usize) -> Option<Habits> {
        self.exporters[router].lock().decoder.habits()
    }

    pub fn restore_habits(&mut self, vantage: VantageId, habits: &Habits) {
        if let Ok(router) = self.links.routers.binary_search(&vantage) {
            self.exporters[router].lock().decoder.restore_habits(habits);
        }
    }

    /// Until it ends, no page vouches for any time after its `oldest` datagram arrived. If it is part of a stall's
    /// backlog, this gives the first tick that the stall has missed.
    pub fn begin_batch(&mut self, now: Mono, oldest: Mono) -> Option<Mono> {
        self.stall.on_read(now, oldest);
        self.in_hand.push(oldest);
        self.stall.is_catching_up(now).then_some(self.next_tick)
    }

    pub fn end_batch(&mut self, oldest: Mono, harvest: &mut Harvest) {
        let place = self.in_hand.iter().position(|&at| at == oldest).expect("the batch has begun");
        self.in_hand.swap_remove(place);
        self.take(harvest);
    }

    /// Empties the harvest.
    pub fn take(&mut self, Harvest { stream, news, known, loud_at, .. }: &mut Harvest) {
        self.loud_at = self.loud_at.max(loud_at.take());
        known.drain(..).for_each(|(router, until)| self.known[router].set(until));
        self.links.on_news(news);
        news.clear();
        stream.mark_cold_links(|router| self.links.vantages[router].link.is_warm());
        self.pass_on(stream);
    }

    fn pass_on(&mut self, stream: &mut Stream) {
        self.guards.iter_mut().for_each(|guards| guards.copy(stream, &mut self.guarded));
        self.stream.append(stream);
    }

    pub fn set_guards(&mut self, guards: Option<GuardFilter>) {
        self.guards = guards;
    }

    /// None while the weigher's next turn can wait.
    pub fn due_turn(&self, now: Mono) -> Option<Haste> {
        let has_gathered =
            now.since(self.handed_over_at) >= CALM_GATHER || self.stream.samples() >= CALM_SAMPLES;
        if !self.is_weighed {
            return (now.since(self.handed_over_at) >= TICK).then_some(Haste::Calm);
        }
        (has_gathered || self.haste > Haste::Calm).then_some(self.haste)
    }

    pub fn patience(&self, now: Mono) -> Duration {
        match self.haste {
            Haste::Hurried => HURRIED_PATIENCE,
            Haste::Keen if self.is_weighed => KEEN_PATIENCE,
            _ if self.is_relayed() || self.links.are_stirring(now) => SHORT_PATIENCE,
            _ if self.loud_at.is_some_and(|at| now < at + LEASE) => SHORT_PATIENCE,
            _ => LONGEST_PATIENCE,
        }
    }

    /// Begins the weigher's turn. It takes no time, so the readers never wait for it.
    pub fn hand_over(&mut self, now: Mono, weigher: &mut Weigher) {
        (self.weighing_since, self.handed_over_at) = (self.stream.since, now);
        weigher.owner.take(&mut self.stream);
        weigher.notices.append(&mut self.notices);
    }

    /// In place of a turn, for a cell that has no weigher.
    pub fn take_notices(&mut self, now: Mono) -> Vec<Notice> {
        self.handed_over_at = now;
        std::mem::take(&mut self.notices)
    }

    pub fn is_relayed(&self) -> bool {
        !self.is_weighed || self.guards.is_some()
    }

    /// When the oldest sample arrived that waits for the relay.
    pub fn relayed_since(&self) -> Option<Mono> {
        if self.is_weighed { self.guarded.since } else { self.stream.since }
    }

    /// `stream` must be empty.
    pub fn hand_to_relay(&mut self, now: Mono, stream: &mut Stream) {
        if self.is_weighed {
            return std::mem::swap(stream, &mut self.guarded);
        }
        std::mem::swap(stream, &mut self.stream);
        self.vouched = Some((now, None));
    }

    /// Ends the weigher's turn. `needs` is the batch with the region's last new run.
    pub fn take_back(&mut self, weigher: &mut Weigher, needs: Option<BatchId>, haste: Haste) {
        (self.haste, self.weighed_list) = (haste, weigher.owner.list());
        (self.weighing_since, self.vouched) = (None, weigher.owner.calm_until().zip(needs.map(Some)));
        self.unnamed = weigher.owner.unnamed_block().map(Into::into);
        self.thinned += weigher.owner.take_thinned();
        for (router, packets) in weigher.flooded.drain(..) {
            self.links.vantages[router].link.on_flooded(|| packets);
        }
    }

    /// Some if the caller is to try for a tick, with whether that is overdue.
    pub fn try_for_tick(&mut self, now: Mono) -> Option<bool> {
        (self.is_tick_due(now) && now >= self.next_try).then(|| {
            self.next_try = now + TRY_EVERY;
            now > self.next_tick + TICK_OVERDUE
        })
    }

    fn is_tick_due(&mut self, now: Mono) -> bool {
        !self.stall.is_catching_up(now) && now >= self.next_tick
    }

    /// Moves the routers' watermarks on, once in each tick. No thread may be decoding meanwhile.
    pub fn tick(&mut self, now: Mono) {
        if !self.is_tick_due(now) {
            return;
        }
        let due = std::mem::replace(&mut self.next_tick, now + TICK);
        let mut ticked = std::mem::take(&mut self.ticked);
        for (router, (meter, exporter)) in self.meters.iter_mut().zip(&*self.exporters).enumerate() {
            let mut push = |at, coverage| ticked.push(router, at, Event::Coverage(coverage));
            match meter {
                Some(meter) => meter.poll_coverage(now).into_iter().for_each(|it| push(now, it)),
                None => exporter.lock().tick(due, now, push),
            }
        }
        self.pass_on(&mut ticked);
        self.ticked = ticked;
    }

    /// Sends the link pages that are due. Other threads may be decoding meanwhile.
    pub fn report(&mut self, now: Now, channel: &mut Channel, send: impl FnMut(&[u8])) {
        self.with_contents(now.mono, |links, contents| links.poll(now, channel, contents, send));
    }

    /// Lends the links what their pages say now.
    pub fn with_contents<T>(&mut self, now: Mono, write: impl FnOnce(&mut Links, &Contents) -> T) -> T {
        let passed_on_until = self.passed_on_until(now);
        let report = |router: usize, vantage: &Vantage| {
            let known = &self.known[router];
            let is_fresh = known.get().is_ok_and(|until| now < until + FRESH);
            if let Some(meter) = &self.meters[router] {
                known.set(meter.known_until(now));
            } else if !is_fresh && let Some(exporter) = self.exporters[router].try_lock() {
                known.set(exporter.known_until(now));
                if known.get() == Err(Abstention::Slow) {
                    self.shown_until[router].set(exporter.shown_until);
                }
            }
            match vantage.report(now, known.get().map(|until| until.min(passed_on_until)), now) {
                (_, slow @ LinkReport::Abstaining(Abstention::Slow)) => {
                    (self.shown_until[router].get().map_or(Duration::ZERO, |until| now.since(until)), slow)
                }
                other => other,
            }
        };
        let head = &mut [0; MAX_HEAD_BYTES];
        let contents = Contents { head: self.calm(now).write(head), report: &report };
        write(&mut self.links, &contents)
    }

    /// Adds to a list's stamp whether the next list is on its way.
    pub fn as_of(&self, now: Mono, list: ListStamp) -> ListStamp {
        ListStamp {
            is_fetching_next: self.fetched_at.is_some_and(|at| now.since(at) < REVISION_TAKES),
            ..list
        }
    }

    fn passed_on_until(&self, at_most: Mono) -> Mono {
        self.in_hand.iter().copied().fold(at_most, Mono::min)
    }

    /// A datagram may have waited in its socket since before the tracker's last look, so calm also stops at the
    /// oldest sample that has not been weighed.
    fn calm(&self, now: Mono) -> Calm {
        let Some((looked_until, needs)) = self.vouched else {
            return self.unnamed.map_or(Calm::Unknown, Calm::Unnamed);
        };
        let until = [self.stream.since, self.weighing_since]
            .into_iter()
            .flatten()
            .fold(self.passed_on_until(looked_until), Mono::min);
        match (now.since(until).as_millis().try_into(), needs) {
            (Ok(age_ms), Some(needs)) => {
                Calm::Tracked { age_ms, needs, list: self.as_of(now, self.weighed_list) }
            }
            (Ok(age_ms), None) => Calm::Relayed { age_ms },
            (Err(_), _) => Calm::Unknown,
        }
    }

    /// What a router's vantage says, and how old that is.
    pub fn link_report(&self, now: Mono, router: usize) -> (Duration, LinkReport) {
        let known = known_until(now, &self.meters[router], &self.exporters[router].lock());
        self.links.vantages[router].report(now, known, now)
    }
}

fn known_until(now: Mono, meter: &Option<Meter>, exporter: &Exporter) -> Result<Mono, Abstention> {
    meter.as_ref().map_or_else(|| exporter.known_until(now), |meter| meter.known_until(now))
}

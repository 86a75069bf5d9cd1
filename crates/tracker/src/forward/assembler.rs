//! The judge's side: it turns excerpts, which repeat and may be lost, back into samples, baselines and watermarks.

use std::collections::{BTreeMap, BTreeSet};

use floodwatch_model::keys::Sender;
use floodwatch_model::names::VantageId;
use floodwatch_model::run::{Handover, Run, RunIds, RunState};
use floodwatch_model::time::{LEASE, Mono};
use ipnet::IpNet;
use rustc_hash::{FxHashMap, FxHashSet};

use super::carriers::Questions;
use super::forwarder::{TAIL_MS, is_unhurried};
use super::holdings::{Holding, Holdings, TAKEOVER_MS};
use super::order::{Arrival, Order, Patience};
use super::page::{
    Excerpt, FloodSelector, Item, Judgment, KeyBaseline, Progress, SamplesPage, Service, WantedKey, Weighed,
    WeighedPage,
};
use super::received::{Origin, Received, Source, Unseen, add_up};
use super::services::Services;
use super::tape::Deck;
use super::withheld::Withheld;
use crate::chance::Digest;
use crate::claim::Selector;
use crate::prefix::Prefix;
use crate::report::Report;
use crate::routers::{RouterIndex, Standing};
use crate::time::{LATEST_MS, LONG_AGO, LONGEST_WINDOW_MS, Ms, millis, mono};
use crate::tracker::Tracker;

const UPKEEP_MS: Ms = 100;
/// With [unhurried](is_unhurried) senders, a poll may add up thousands of baselines. So there is only one in this time.
const UNHURRIED_POLL_MS: Ms = 45;
/// How often baselines that have drifted are added up anew. Senders learn every 3 s at most.
const DRIFT_MS: Ms = 1000;
/// Each sender says something every second, so a judge that has heard none for this long is deaf.
const DEAF_MS: Ms = 1200;
/// A router's excerpts beyond this are refused, and its watermark then stands still.
const MOST_EXCERPTS: usize = 1 << 16;
/// Once all routers together have this many, each has room only for its even share of them.
const SHARED_EXCERPTS: usize = 1 << 20;
/// So many floods are remembered for an excerpt's next answer.
const MOST_FLOODS: usize = 8;
/// A router's sender is asked for so many keys at a time. They leave room in an answer.
pub(super) const MOST_WANTED: usize = 32;

/// How many excerpts one of so many `routers` may have, while all have `held`.
fn room_for_excerpts(held: usize, routers: usize) -> usize {
    MOST_EXCERPTS.min(SHARED_EXCERPTS / if held < SHARED_EXCERPTS { 1 } else { routers })
}

/// A tracker that is fed by forwarders.
pub struct Assembler {
    pub tracker: Tracker,
    keys: FxHashMap<Digest, BTreeMap<RouterIndex, Received>>,
    routers: Vec<Holdings>,
    /// How many those hold.
    excerpts: usize,
    orders: BTreeMap<Source, Order>,
    /// The senders that have pages waiting for earlier ones.
    disordered: BTreeSet<Source>,
    /// The keys that have gained or lost a router's baseline since the last poll.
    revised: FxHashSet<Digest>,
    /// Those whose routers have only learned a little more. They can wait.
    drifted: FxHashSet<Digest>,
    pub(super) services: Services,
    questions: Questions,
    /// The floods whose keys a witness's sender does not forward.
    wanted: FxHashMap<VantageId, Vec<WantedKey>>,
    /// When a sender of each router last said that it may lack floods, as one does after a restart.
    unsure_at: FxHashMap<VantageId, Ms>,
    /// In a large cell, the routers for which one sender suffices, and until when its twin is passed over.
    leads: FxHashMap<VantageId, (Sender, Ms)>,
    forwarded: Vec<(VantageId, Mono)>,
    deck: Deck,
    /// Runs whose floods ended while the judge heard nothing. They are closed once the tapes have told when.
    unheard_ends: Vec<Run>,
    withheld: Withheld,
    next_upkeep_at: Ms,
    rests_until: Ms,
    last_page_at: Ms,
    is_deaf: bool,
}

impl Assembler {
    /// The tracker must have a judge's [duty](crate::Duty).
    pub fn new(tracker: Tracker) -> Self {
        let (keys, revised, questions) = Default::default();
        Self {
            tracker,
            keys,
            routers: Vec::new(),
            excerpts: 0,
            orders: BTreeMap::new(),
            disordered: BTreeSet::new(),
            revised,
            drifted: FxHashSet::default(),
            services: Services::default(),
            questions,
            wanted: FxHashMap::default(),
            unsure_at: FxHashMap::default(),
            leads: FxHashMap::default(),
            forwarded: Vec::new(),
            deck: Deck::default(),
            unheard_ends: Vec::new(),
            withheld: Withheld::default(),
            next_upkeep_at: LONG_AGO,
            rests_until: LONG_AGO,
            last_page_at: LONG_AGO,
            is_deaf: false,
        }
    }

    /// The page was `written` at that time, by the judge's clock. Copies and overtaken pages change nothing.
    pub fn on_page(&mut self, now: Mono, source: Source, written: Mono, page: &SamplesPage) {
        self.routers.resize_with(self.tracker.routers_mut(now).len(), Holdings::default);
        if std::mem::replace(&mut self.last_page_at, millis(now)) + DEAF_MS < millis(now) {
            self.tracker.routers_mut(now).heard_since = millis(now);
        }
        self.withheld.on_page(millis(now), source, page.number);
        let (sender, cell) = source;
        let origin = Origin { sender, cell, at: millis(written.min(now)), written_at: page.written_at };
        match self.orders.entry(source).or_insert_with(|| Order::from(page)).on_page(
            millis(now),
            origin,
            page,
        ) {
            Arrival::InOrder => self.take_live(now, origin, page),
            Arrival::Early if self.is_unhurried(sender) => {}
            // No other sender's sample waits for an earlier page.
            arrival => page.excerpts().for_each(|excerpt| _ = self.on_excerpt(now, origin, arrival, excerpt)),
        }
        self.take_waiting(now, source);
    }

    fn is_unhurried(&self, sender: Sender) -> bool {
        is_unhurried(self.tracker.routers()) && matches!(sender, Sender::Collector(_))
    }

    fn take_waiting(&mut self, now: Mono, source: Source) {
        let patience = if self.is_unhurried(source.0) { Patience::UNHURRIED } else { Patience::USUAL };
        while let Some((origin, page)) =
            self.orders.get_mut(&source).and_then(|it| it.take_due(millis(now), patience))
        {
            self.take_live(now, origin, &page);
        }
        self.disordered.extend(self.orders[&source].has_waiting().then_some(source));
    }

    fn take_live(&mut self, now: Mono, origin: Origin, page: &SamplesPage) {
        self.deck.spares.keep(origin, page);
        self.take_in_order(now, origin, page);
        for item in page.items.iter() {
            if let Item::Service(service) = item {
                self.on_service(now, service);
            }
        }
    }

    fn on_service(&mut self, now: Mono, Service { vantage, key, router_weight, baseline }: &Service) {
        let digest = self.tracker.parts().1.keys.digester.of((*key).into());
        let routers = self.tracker.routers_mut(now);
        let Some(index) = routers.index_of(*vantage) else { return };
        routers[index].set_weight(router_weight.value());
        if self.services.keep(millis(now), digest, index, baseline, routers.len())
            && self.keys.contains_key(&digest)
        {
            self.drifted.insert(digest);
        }
    }

    pub(super) fn take_in_order(&mut self, now: Mono, origin: Origin, page: &SamplesPage) {
        self.routers.resize_with(self.tracker.routers_mut(now).len(), Holdings::default);
        for item in page.items.iter() {
            match item {
                Item::Excerpt(excerpt) => _ = self.on_excerpt(now, origin, Arrival::InOrder, excerpt),
                Item::Progress(progress) => self.on_progress(now, origin, *progress),
                &Item::Extension { key, lasts_ms } => self.on_extension(origin, key.into(), lasts_ms.into()),
                Item::Tape(piece) => self.deck.on_piece(
                    millis(now),
                    origin,
                    piece,
                    &page.routers,
                    self.tracker.routers().roster,
                ),
                &Item::Stock(stock) => self.deck.on_stock(origin, stock, &page.routers),
                Item::Service(_) => {}
                &Item::Reply { question, carries } => {
                    let (context, shard) = self.tracker.parts();
                    self.questions.on_reply(context, shard, question, carries);
                }
            }
        }
    }

    /// None if it is passed over.
    fn on_excerpt(&mut self, now: Mono, origin: Origin, arrival: Arrival, excerpt: &Excerpt) -> Option<()> {
        if self.is_spare(origin.sender, origin.at, excerpt.vantage) {
            return None;
        }
        let routers = self.tracker.routers_mut(now);
        let index = routers.index_of(excerpt.vantage).filter(|&index| routers[index].is_in_service())?;
        let state = &mut self.routers[usize::from(index)];
        if state.twins.is_outdone(origin.sender, origin.at - state.takeover_ms()) {
            return None;
        }
        let follower = state.senders.entry(origin.sender).or_default();
        if arrival == Arrival::InOrder {
            follower.on_excerpt(origin.at, excerpt.serial);
        }
        let losses = follower.losses.wrapping_sub((arrival == Arrival::Overtaken).into());
        let lasts_until = origin.at + Ms::from(excerpt.lasts_ms);
        let holding = Holding { sender: origin.sender, losses, lasts_until };
        if excerpt.baseline.as_ref().is_some_and(|it| it.exposure_s == 0)
            && state.has_warmer_twin(origin.sender, origin.at)
        {
            return None;
        }
        let router = &mut routers[index];
        router.set_weight(excerpt.router_weight.value());
        router.set_load(excerpt.router_load.value(), origin.at);
        (router.is_slow, router.lacks_flags) = (excerpt.is_slow, excerpt.lacks_flags);

        let ((context, shard), prefix) = (self.tracker.parts(), Prefix::from(excerpt.key));
        let digest = shard.keys.digester.of(prefix);
        let last = self.keys.get(&digest).and_then(|key| Some(key.get(&index)?.origin));
        let unseen = match last {
            Some(last) => {
                origin.unseen_since(last, state.kept_up_until(last.at, digest) + state.takeover_ms())?
            }
            None => (excerpt.baseline.is_some()
                && state.excerpts.len() < room_for_excerpts(self.excerpts, context.routers.len()))
            .then_some(Unseen::After(LONG_AGO))?,
        };
        let first = || Received {
            origin,
            ahead: Vec::new(),
            baseline: KeyBaseline::default(),
            risen: excerpt.risen,
            floods: Vec::new(),
        };
        let received = self.keys.entry(digest).or_default().entry(index).or_insert_with(first);
        let entries = received.unseen_entries(origin, unseen, index, excerpt)?;
        if excerpt.baseline.is_some()
            || arrival == Arrival::InOrder && state.is_continued_by(received.origin.at, digest, holding)
        {
            self.excerpts += usize::from(state.excerpts.remove(&(received.origin.at, digest)).is_none());
            state.excerpts.insert((origin.at, digest), holding);
            received.origin = origin;
            received.ahead.retain(|page| page.at > origin.at);
        } else {
            received.ahead.push(origin);
        }

        let has_other_classes = !(excerpt.risen - received.risen).is_empty();
        received.risen |= excerpt.risen;
        if last.is_none() || has_other_classes || shard.keys.find_digest(digest).is_none() {
            self.revised.insert(digest);
        }
        if let Some(baseline) = excerpt.baseline.as_ref().filter(|&it| *it != received.baseline) {
            let has_turned = (received.baseline.exposure_s == 0) != (baseline.exposure_s == 0);
            if has_turned { &mut self.revised } else { &mut self.drifted }.insert(digest);
            received.baseline.clone_from(baseline);
        }
        let id = shard.open_key(context, prefix, index)?;
        for (entry, is_late) in entries {
            let flood = shard.feed(context, id, entry, is_late, excerpt.risen);
            let floods = &mut received.floods;
            floods.extend(flood.filter(|it| floods.len() < MOST_FLOODS && !floods.contains(it)));
        }
        Some(())
    }

    fn on_extension(&mut self, origin: Origin, key: Prefix, lasts_ms: Ms) {
        let (context, shard) = self.tracker.parts();
        let digest = shard.keys.digester.of(key);
        // A liar must not cost a walk through the other routers.
        let lone = if let Sender::Vantage(vantage) = origin.sender {
            context.routers.index_of(vantage)
        } else {
            None
        };
        let own = self
            .keys
            .get(&digest)
            .into_iter()
            .flat_map(|it| it.range(lone.map_or(0..=RouterIndex::MAX, |it| it..=it)));
        for (&router, received) in own.filter(|(_, it)| it.origin.sender == origin.sender) {
            let holding = self.routers[usize::from(router)].excerpts.get_mut(&(received.origin.at, digest));
            // One that has run out is of an earlier rise.
            if let Some(holding) = holding.filter(|it| origin.at < it.lasts_until + TAKEOVER_MS) {
                holding.lasts_until = origin.at + lasts_ms;
            }
        }
    }

    /// Once the lead lapses, what was passed over counts as lost, and is asked for again.
    fn is_spare(&self, sender: Sender, at: Ms, vantage: VantageId) -> bool {
        self.leads.get(&vantage).is_some_and(|&(lead, until)| lead != sender && at < until)
    }

    fn on_progress(&mut self, now: Mono, origin: Origin, progress: Progress) {
        self.unsure_at.extend((progress.unread_age_ms == Some(0)).then_some((progress.vantage, millis(now))));
        if self.is_spare(origin.sender, origin.at, progress.vantage) {
            return;
        }
        let routers = self.tracker.routers_mut(now);
        let Some(index) = routers.index_of(progress.vantage).filter(|&it| routers[it].is_in_service()) else {
            return;
        };
        let state = &mut self.routers[usize::from(index)];
        state.twins.on_progress(origin.sender, (origin.at, progress));
        if state.twins.is_outdone(origin.sender, origin.at - DEAF_MS) {
            return;
        }
        state.is_unhurried = is_unhurried(routers) && matches!(origin.sender, Sender::Collector(_));
        let suffices = state.on_progress(origin.sender, origin.at, progress, &mut routers[index].coverage);
        if suffices && state.is_unhurried {
            self.leads.insert(progress.vantage, (origin.sender, origin.at + state.takeover_ms()));
        }
        self.forwarded.push((progress.vantage, mono(state.forwarded_until)));
    }

    /// Adds the questions for the routers whose progress the page gives, and what is lacking of those or of a tape.
    pub fn ask(&self, now: Mono, source @ (sender, _): Source, page: &SamplesPage, answer: &mut WeighedPage) {
        answer.written_at = page.written_at;
        for item in page.items.iter() {
            if let Item::Tape(piece) = item {
                let stage = (piece.tape, self.deck.stage(source, piece));
                answer.tape = Some(answer.tape.map_or(stage, |other| other.min(stage)));
            } else if let Item::Progress(progress) = item {
                answer.questions.extend(self.questions.for_router(progress.vantage));
                for wanted in self.wanted.get(&progress.vantage).into_iter().flatten() {
                    let has_room = answer.wanted.len() < MOST_WANTED;
                    answer.wanted.extend((has_room && !answer.wanted.contains(wanted)).then_some(wanted));
                }
                let is_lacking = !self.is_spare(sender, millis(now), progress.vantage)
                    && self.holdings(progress.vantage).is_some_and(Holdings::is_lacking);
                answer.lacking.extend(is_lacking.then_some(progress.vantage));
            }
        }
    }

    /// Adds what the tracker has made of the page's excerpts so far.
    pub fn answer(&mut self, page: &SamplesPage, answer: &mut WeighedPage) {
        let (context, shard) = self.tracker.parts();
        for &Excerpt { vantage, key: net, .. } in page.excerpts() {
            let digest = shard.keys.digester.of(net.into());
            let Some((id, index)) = shard.keys.find_digest(digest).zip(context.routers.index_of(vantage))
            else {
                continue;
            };
            let Some(received) = self.keys.get_mut(&digest).and_then(|it| it.get_mut(&index)) else {
                continue;
            };
            received.floods.retain(|selector| shard.has_flood(context, selector));
            let own =
                shard.keys[id].floods().take(MOST_FLOODS).map(|it| &shard.floods[it].facts.kind.selector);
            for &Selector { victim, classes, mark } in received.floods.iter().chain(own) {
                let flood = FloodSelector { victim: victim.into(), classes, mark };
                answer.floods.extend((!answer.floods.contains(&flood)).then_some(flood));
            }
            let key = &shard.keys[id];
            let judgment = match key.floods().next() {
                Some(_) => Judgment::Flooded,
                None if key.distrusted.iter().any(|it| it.router == index) => Judgment::Unconfirmed,
                None => Judgment::Harmless,
            };
            answer.excerpts.push(Weighed { vantage, key: net, judgment });
        }
    }

    /// The routers that have told of their progress since the last call, each with a time. Every rise that one of its
    /// senders had found by then has arrived.
    pub fn take_forwarded(&mut self) -> Vec<(VantageId, Mono)> {
        std::mem::take(&mut self.forwarded)
    }

    fn holdings(&self, vantage: VantageId) -> Option<&Holdings> {
        let routers = self.tracker.routers();
        self.routers.get(usize::from(routers.index_of(vantage).filter(|&it| routers[it].is_in_service())?))
    }

    /// In place of [`Tracker::adopt`]. Handovers are repeated, so one can be passed over.
    pub fn adopt(&mut self, now: Mono, handover: &Handover) {
        if !self.deck.is_worth_awaiting(millis(now)) {
            self.tracker.adopt(now, handover);
        }
    }

    /// When it last played tapes, if the ledger may lack their runs.
    pub fn unrecorded_at(&self) -> Option<Mono> {
        self.deck.unrecorded_at().map(mono)
    }

    /// The ledger has the runs of the tapes that had been played by then.
    pub fn on_recorded(&mut self, played_at: Mono) {
        self.deck.on_recorded(millis(played_at));
    }

    /// Its server has no quorum.
    pub fn on_cut_off(&mut self, now: Mono) {
        self.withheld.cut_off_at = millis(now);
    }

    /// Whether the judge drops pages for lack of time.
    pub fn set_busy(&mut self, is_busy: bool) {
        self.withheld.is_busy = is_busy;
    }

    /// In place of [`Tracker::poll`].
    pub fn poll(&mut self, now: Mono, ids: &mut RunIds, mut emit: impl FnMut(Report)) {
        if millis(now) < self.rests_until && !self.has_backlog() {
            return;
        }
        self.rests_until = if self.leads.is_empty() { LONG_AGO } else { millis(now) + UNHURRIED_POLL_MS };
        let mut unheard_ends = std::mem::take(&mut self.unheard_ends);
        let mut reports = Vec::new();
        self.weigh(now, ids, &mut |report| reports.push(report));
        self.services.forget_old(millis(now), |router| match self.tracker.routers()[router].standing {
            Standing::Departed => millis(now),
            _ => self.routers[usize::from(router)].forwarded_until,
        });
        self.play_tapes(millis(now), ids, &mut emit);
        self.withheld.sift(millis(now), &self.tracker, &self.deck, &mut reports);
        reports.into_iter().for_each(|report| match report {
            Report::Run(run) if run.calm().is_some_and(|calm| run.last_seen_at < calm.from) => {
                emit(Report::Run(Run { state: RunState::Unheard, is_group_calm: false, ..run.clone() }));
                unheard_ends.push(run);
            }
            report => emit(report),
        });
        let may_tapes_come = millis(now) < self.tracker.routers().heard_since + DEAF_MS;
        if !unheard_ends.is_empty() && (may_tapes_come || self.deck.is_worth_awaiting(millis(now))) {
            self.unheard_ends = unheard_ends;
        } else {
            unheard_ends.into_iter().map(Report::Run).for_each(emit);
        }
    }

    fn play_tapes(&mut self, now: Ms, ids: &mut RunIds, mut emit: impl FnMut(Report)) {
        let mut runs = Vec::new();
        self.deck.poll(
            now,
            self.withheld.delays_an_alarm(),
            &self.tracker,
            &mut self.services,
            ids,
            &mut |run| runs.push(run),
        );
        let unfinished = runs.iter().filter(|run| run.state == RunState::Unheard);
        let onsets =
            FxHashMap::from_iter(unfinished.map(|it| (it.victim, self.tracker.time_of(it.first_seen_at))));
        for run in runs {
            if run.state == RunState::Unheard && self.is_part_of_a_live_carpet(&run, &onsets) {
                continue;
            }
            self.withheld.on_played(now, &run);
            // The tapes have ended before its calm was long enough, so the live tracker goes on with that.
            let last_seen = self.tracker.time_of(run.last_seen_at);
            if run.state == RunState::Unheard && now < last_seen + 2 * TAIL_MS {
                self.tracker.adopt_as_of(last_seen.min(now), &run.to_handover());
            }
            emit(Report::Run(run));
        }
    }

    /// A playback that joins a carpet in mid-flood may name its blocks first. Adopted, those would take the carpet apart.
    /// A block that was flooded before the carpet began is no such part. The tapes' `onsets` know best when that was.
    fn is_part_of_a_live_carpet(&mut self, run: &Run, onsets: &FxHashMap<Option<IpNet>, Ms>) -> bool {
        let began_by = self.tracker.time_of(run.first_seen_at + LEASE);
        let (context, shard) = self.tracker.parts();
        let block = run.victim.filter(|it| it.prefix_len() < it.max_prefix_len());
        let wider = std::iter::successors(block, |it| it.supernet()).skip(1);
        let floods = wider.flat_map(|victim| shard.floods_on(context, victim.into()));
        floods.map(|id| &shard.floods[id]).any(|carpet| {
            let onset = onsets.get(&Some(carpet.victim().into())).copied().or(carpet.first_seen());
            !(carpet.facts.kind.vectors & run.vectors).is_empty() && onset <= Some(began_by)
        })
    }

    /// In place of [`Tracker::calm_until`].
    pub fn calm_until(&self) -> Option<Mono> {
        self.tracker.calm_until().filter(|_| !self.withheld.delays_an_alarm())
    }

    /// Whether it is about to name a flood that goes on.
    pub fn has_victims_to_come(&self) -> bool {
        !self.withheld.is_busy && self.withheld.delays_an_alarm()
    }

    /// In place of [`Tracker::has_backlog`].
    pub fn has_backlog(&self) -> bool {
        self.tracker.has_backlog() || self.deck.is_playing() && self.withheld.delays_an_alarm()
    }

    pub(super) fn weigh(&mut self, now: Mono, ids: &mut RunIds, emit: &mut dyn FnMut(Report)) {
        let mut reports = Vec::new();
        std::mem::take(&mut self.disordered).into_iter().for_each(|source| self.take_waiting(now, source));
        if millis(now) >= self.next_upkeep_at {
            if millis(now) / DRIFT_MS > (self.next_upkeep_at - UPKEEP_MS) / DRIFT_MS {
                self.revised.extend(self.drifted.drain());
                self.deck.forget_spares(&self.tracker);
                self.list_wanted_keys();
            }
            self.next_upkeep_at = millis(now) + UPKEEP_MS;
            self.pass_silence(now);
            self.forget_old_excerpts();
            if self.has_gone_deaf(millis(now)) {
                self.tracker.abandon(now, ids, |report| reports.push(report));
            }
        }
        let (context, shard) = self.tracker.parts();
        for digest in self.revised.drain() {
            let Some(id) = shard.keys.find_digest(digest) else { continue };
            let key = &shard.keys[id];
            let groups = context.listings.terms(key.prefix).map(|it| it.groups).unwrap_or_default();
            let baselines = self.keys.get(&digest).map(|received| {
                let services = self.services.beside(digest, received, &groups, context.routers);
                add_up(received, &services, context.routers, key)
            });
            shard.set_baselines(context, id, baselines);
        }
        self.tracker.poll(now, ids, |report| reports.push(report));
        let (context, shard) = self.tracker.parts();
        for report in reports {
            if let Report::Run(run) = &report {
                self.questions.on_run(context, shard, run);
            }
            emit(report);
        }
    }

    /// Its watermarks would show that only seconds later, and meanwhile its runs would hold attacks that the other
    /// judges have heard end.
    fn has_gone_deaf(&mut self, now: Ms) -> bool {
        let mut followers = self.routers.iter().flat_map(|state| state.senders.values());
        let is_deaf = followers.all(|follower| follower.heard_at + DEAF_MS < now);
        !std::mem::replace(&mut self.is_deaf, is_deaf) && is_deaf
    }

    fn pass_silence(&mut self, now: Mono) {
        let routers = self.tracker.routers_mut(now);
        self.routers.resize_with(routers.len(), Holdings::default);
        routers.are_marks_stale = false;
        for (index, state) in (0..=RouterIndex::MAX).zip(&mut self.routers) {
            let now = millis(now);
            state.senders.retain(|_, follower| now < follower.heard_at.max(follower.excerpt_at) + LATEST_MS);
            let until = state.senders.values().filter_map(|it| it.given_up_until(now)).min();
            let until = until.unwrap_or(now - TAIL_MS);
            routers[index].coverage.record(until..until, 0.0);
            routers[index].coverage.lacks_pages = state.is_lacking();
        }
    }

    /// A thin flood need not rise again at a sender that has restarted or had no answers. Its lack would pass for calm.
    fn list_wanted_keys(&mut self) {
        let (context, shard) = self.tracker.parts();
        self.wanted.clear();
        self.unsure_at.retain(|_, at| context.now < *at + TAIL_MS);
        let is_unsure = |router| self.unsure_at.contains_key(&context.routers[router].vantage);
        for flood in shard.floods.iter() {
            for router in flood.awaited_routers(is_unsure) {
                let digest = shard.keys.digester.of(flood.key);
                let received = self.keys.get(&digest).and_then(|key| key.get(&router));
                let state = &self.routers[usize::from(router)];
                let holding = received.and_then(|it| state.excerpts.get(&(it.origin.at, digest)));
                // It may be from before the restart, or from a twin.
                let holding = holding.filter(|it| !is_unsure(router) || state.is_from_its_only_sender(it));
                let wanted = self.wanted.entry(context.routers[router].vantage).or_default();
                if wanted.len() < MOST_WANTED && holding.is_none_or(|it| it.lasts_until < context.now) {
                    wanted.push(WantedKey {
                        key: flood.key.into(),
                        classes: flood.facts.kind.selector.classes,
                    });
                }
            }
        }
    }

    /// A baseline is kept for as long as the samples that came with it can be weighed.
    fn forget_old_excerpts(&mut self) {
        let (context, _) = self.tracker.parts();
        for (index, state) in (0..=RouterIndex::MAX).zip(&mut self.routers) {
            let until =
                context.routers[index].learnable_until.max(context.now - LATEST_MS - LONGEST_WINDOW_MS);
            for ((_, digest), _) in state.excerpts.extract_if(..(until, 0), |_, _| true) {
                let key = self.keys.get_mut(&digest).expect("each excerpt is held by its key");
                key.remove(&index);
                self.excerpts -= 1;
                let can_wait = state.is_unhurried && !key.is_empty();
                if key.is_empty() {
                    self.keys.remove(&digest);
                }
                if can_wait { &mut self.drifted } else { &mut self.revised }.insert(digest);
            }
        }
    }

    /// Panics if one is broken. It looks at everything, so it is for simulations.
    pub fn check_invariants(&self) {
        self.tracker.check_invariants();
        let by_router: usize = self.routers.iter().map(|state| state.excerpts.len()).sum();
        assert_eq!(self.excerpts, by_router, "each excerpt is counted");
        assert_eq!(
            self.keys.values().map(BTreeMap::len).sum::<usize>(),
            by_router,
            "each excerpt is listed once"
        );
    }
}

#[test]
fn many_liars_share_a_bounded_room_and_leave_each_router_its_part() {
    let held = (0..250).fold(0, |held, _| held + room_for_excerpts(held, 1000));
    assert!(held < 2 * SHARED_EXCERPTS && room_for_excerpts(held, 1000) >= 1000, "{held}");
}

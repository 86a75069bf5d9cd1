//! The judge's side: it turns excerpts, which repeat and may be lost, back into samples, baselines and watermarks.

use std::collections::BTreeMap;

use floodwatch_model::claim::Class;
use floodwatch_model::keys::Sender;
use floodwatch_model::names::VantageId;
use floodwatch_model::run::RunIds;
use floodwatch_model::time::Mono;
use rustc_hash::{FxHashMap, FxHashSet};

use super::carriers::Questions;
use super::forwarder::TAIL_MS;
use super::page::{
    Compact, Excerpt, FloodSelector, Item, Judgment, KeyBaseline, Progress, SamplesPage, Weighed, WeighedPage,
};
use super::progress::Follower;
use crate::chance::Digest;
use crate::flood::selector::Selector;
use crate::intake::Entry;
use crate::key::baselines::{Baselines, Row};
use crate::key::level::Level;
use crate::prefix::Prefix;
use crate::report::Report;
use crate::routers::{RouterIndex, Routers};
use crate::sampling::{Breadth, SamplingPolicy};
use crate::time::{LATEST_MS, LONG_AGO, LONGEST_WINDOW_MS, Ms, millis, mono};
use crate::tracker::Tracker;

/// Twins forward the same samples, so each excerpt is taken from one of them, until that has been silent for this long.
const TAKEOVER_MS: Ms = 250;
/// By how much twins may differ in dating one datagram. A takeover loses that much, sooner than count it twice.
const TWINS_DIFFER_MS: Ms = 10;
/// A sender's two clocks differ by more than this from one page to the next only if it has restarted.
const RESTART_MS: Ms = 1000;
const UPKEEP_MS: Ms = 100;
/// Each sender says something every second, so a judge that has heard none for this long is deaf.
const DEAF_MS: Ms = 1200;
/// A router's excerpts beyond this are refused, and its watermark then stands still.
const MOST_EXCERPTS: usize = 1 << 16;
/// So many of them are looked at in a millisecond, at most.
const EXCERPTS_PER_MS: usize = 256;
/// So many floods are remembered for an excerpt's next answer.
const MOST_FLOODS: usize = 8;

/// A tracker that is fed by forwarders.
pub struct Assembler {
    pub tracker: Tracker,
    keys: FxHashMap<Digest, BTreeMap<RouterIndex, Received>>,
    routers: Vec<RouterState>,
    /// The keys whose baselines have changed since the last poll.
    revised: FxHashSet<Digest>,
    questions: Questions,
    next_upkeep_at: Ms,
    is_deaf: bool,
}

/// The newest excerpt of one key and router.
struct Received {
    origin: Origin,
    baseline: KeyBaseline,
    /// The floods that have taken its samples since it was last answered.
    floods: Vec<Selector>,
}

/// Which page something came in.
#[derive(Clone, Copy)]
struct Origin {
    sender: Sender,
    at: Ms,
    written_at: u32,
}

#[derive(Default)]
struct RouterState {
    /// Its excerpts, by the times of their pages, and until when each is surely sent.
    excerpts: BTreeMap<(Ms, Digest), Ms>,
    senders: BTreeMap<Sender, Follower>,
}

/// Which of an excerpt's samples have not come before.
#[derive(Clone, Copy)]
enum Unseen {
    SentWithin(Ms),
    After(Ms),
}

impl Origin {
    /// None if the page is to be passed over.
    fn unseen_since(self, last: Option<Self>) -> Option<Unseen> {
        let Some(last) = last else { return Some(Unseen::After(LONG_AGO)) };
        let (gap_ms, own_gap_ms) =
            (self.at - last.at, Ms::from(self.written_at.wrapping_sub(last.written_at).cast_signed()));
        match self.sender == last.sender && (gap_ms - own_gap_ms).abs() < RESTART_MS {
            true => (own_gap_ms > 0).then_some(Unseen::SentWithin(own_gap_ms)),
            false => (gap_ms >= TAKEOVER_MS).then_some(Unseen::After(last.at + TWINS_DIFFER_MS)),
        }
    }

    fn entry(self, router: RouterIndex, key: Prefix, sample: &Compact, unseen: Unseen) -> Option<Entry> {
        let sent_at = self.at - Ms::from(sample.sent_ms);
        let at = sent_at - Ms::from(sample.waited_ms);
        let is_unseen = match unseen {
            Unseen::SentWithin(gap_ms) => Ms::from(sample.sent_ms) < gap_ms,
            Unseen::After(time) => time < if sample.is_late { sent_at } else { at },
        };
        let [source, source_port, destination_port] = sample.ends.map(u16::from_le_bytes);
        (is_unseen && at > self.at - LATEST_MS).then(|| Entry {
            destination: key.first() + sample.offset,
            at,
            span_ms: sample.span_ms,
            lead_ms: sample.span_ms / 2,
            router,
            weight: sample.weight.value(),
            class: sample.class,
            length: sample.length,
            source,
            source_port,
            destination_port,
        })
    }
}

impl Assembler {
    /// The tracker must have a judge's [duty](crate::Duty).
    pub fn new(tracker: Tracker) -> Self {
        let (keys, revised, questions) = Default::default();
        Self {
            tracker,
            keys,
            routers: Vec::new(),
            revised,
            questions,
            next_upkeep_at: LONG_AGO,
            is_deaf: false,
        }
    }

    /// The page was `written` at that time, by the judge's clock. Copies and overtaken pages change nothing.
    pub fn on_page(&mut self, now: Mono, sender: Sender, written: Mono, page: &SamplesPage) {
        self.routers.resize_with(self.tracker.routers_mut(now).len(), RouterState::default);
        let origin = Origin { sender, at: millis(written.min(now)), written_at: page.written_at };
        for item in &page.items {
            match item {
                Item::Excerpt(excerpt) => _ = self.on_excerpt(now, origin, excerpt),
                Item::Progress(progress) => self.on_progress(now, origin, *progress),
                &Item::Reply { question, carries } => {
                    let (context, shard) = self.tracker.parts();
                    self.questions.on_reply(context, shard, question, carries);
                }
            }
        }
    }

    /// None if it is passed over.
    fn on_excerpt(&mut self, now: Mono, origin: Origin, excerpt: &Excerpt) -> Option<()> {
        let routers = self.tracker.routers_mut(now);
        let index = routers.index_of(excerpt.vantage).filter(|&index| routers[index].is_in_service())?;
        let state = &mut self.routers[usize::from(index)];
        if excerpt.baseline.exposure_s == 0 && state.has_warmer_twin(origin) {
            return None;
        }
        let router = &mut routers[index];
        router.set_weight(excerpt.router_weight.value());
        router.set_load(excerpt.router_load.value(), origin.at);
        (router.is_slow, router.lacks_flags) = (excerpt.is_slow, excerpt.lacks_flags);

        let ((context, shard), prefix) = (self.tracker.parts(), Prefix::from(excerpt.key));
        let digest = shard.keys.digester.of(prefix);
        let last = self.keys.get(&digest).and_then(|key| Some(key.get(&index)?.origin));
        let unseen =
            origin.unseen_since(last).filter(|_| last.is_some() || state.excerpts.len() < MOST_EXCERPTS)?;
        last.into_iter().for_each(|last| _ = state.excerpts.remove(&(last.at, digest)));
        state.excerpts.insert((origin.at, digest), origin.at + Ms::from(excerpt.lasts_ms));
        let first = || Received { origin, baseline: KeyBaseline::default(), floods: Vec::new() };
        let received = self.keys.entry(digest).or_default().entry(index).or_insert_with(first);
        received.origin = origin;

        if last.is_none() || received.baseline != excerpt.baseline || shard.keys.find_digest(digest).is_none()
        {
            received.baseline.clone_from(&excerpt.baseline);
            self.revised.insert(digest);
        }
        let id = shard.open_key(context, prefix, index)?;
        for sample in &excerpt.samples {
            let Some(entry) = origin.entry(index, prefix, sample, unseen) else { continue };
            let flood = shard.feed(context, id, entry, sample.is_late, excerpt.risen);
            let floods = &mut received.floods;
            floods.extend(flood.filter(|it| floods.len() < MOST_FLOODS && !floods.contains(it)));
        }
        Some(())
    }

    fn on_progress(&mut self, now: Mono, origin: Origin, progress: Progress) {
        let routers = self.tracker.routers_mut(now);
        let Some(index) = routers.index_of(progress.vantage).filter(|&it| routers[it].is_in_service()) else {
            return;
        };
        let state = &mut self.routers[usize::from(index)];
        // A liar can repeat its progress many times in a page, and each costs a walk through its excerpts.
        let rest_ms = (state.excerpts.len() / EXCERPTS_PER_MS) as Ms;
        if state.senders.get(&origin.sender).is_some_and(|it| origin.at <= it.heard_at + rest_ms) {
            return;
        }
        // One that is no longer sent must not stand in for one that has been lost.
        let mut sent = state.excerpts.iter().filter(|&(_, &sent_until)| sent_until >= origin.at);
        let arrived_until = match progress.excerpts.checked_sub(1) {
            Some(newer) => sent.nth_back(newer as usize).map_or(LONG_AGO, |(&(at, _), _)| at),
            None => origin.at,
        };
        let follower = state.senders.entry(origin.sender).or_default();
        follower.add(origin.at, progress);
        follower.follow(arrived_until + TWINS_DIFFER_MS, &mut routers[index].coverage);
    }

    /// Adds the questions for the routers whose progress the page gives.
    pub fn ask(&self, page: &SamplesPage, answer: &mut WeighedPage) {
        for item in &page.items {
            if let Item::Progress(progress) = item {
                answer.questions.extend(self.questions.for_router(progress.vantage));
            }
        }
    }

    /// Adds what the tracker has made of the page's excerpts so far.
    pub fn answer(&mut self, page: &SamplesPage, answer: &mut WeighedPage) {
        let (context, shard) = self.tracker.parts();
        for item in &page.items {
            let &Item::Excerpt(Excerpt { vantage, key: net, .. }) = item else { continue };
            let digest = shard.keys.digester.of(net.into());
            let Some((id, index)) = shard.keys.find_digest(digest).zip(context.routers.index_of(vantage))
            else {
                continue;
            };
            let Some(received) = self.keys.get_mut(&digest).and_then(|it| it.get_mut(&index)) else {
                continue;
            };
            received.floods.retain(|selector| shard.has_flood(context, selector));
            for &Selector { victim, classes, mark } in &received.floods {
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

    /// Every rise that one of the router's senders had found by then has arrived.
    pub fn forwarded_until(&self, vantage: VantageId) -> Mono {
        let state = self.tracker.routers().index_of(vantage).and_then(|it| self.routers.get(usize::from(it)));
        let followers = state.into_iter().flat_map(|state| state.senders.values());
        mono(followers.map(Follower::forwarded_until).max().unwrap_or(LONG_AGO))
    }

    /// In place of [`Tracker::poll`].
    pub fn poll(&mut self, now: Mono, ids: &mut RunIds, mut emit: impl FnMut(Report)) {
        let mut reports = Vec::new();
        if millis(now) >= self.next_upkeep_at {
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
            let policy = shard.keys[id].policy();
            let baselines = self.keys.get(&digest).map(|received| add_up(received, context.routers, policy));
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
        self.routers.resize_with(routers.len(), RouterState::default);
        for (index, state) in (0..=RouterIndex::MAX).zip(&mut self.routers) {
            let now = millis(now);
            state.senders.retain(|_, follower| now < follower.heard_at + LATEST_MS);
            let until = state.senders.values().filter_map(|it| it.given_up_until(now)).min();
            let until = until.unwrap_or(now - TAIL_MS);
            routers[index].coverage.record(until..until, 0.0);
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
                if key.is_empty() {
                    self.keys.remove(&digest);
                }
                self.revised.insert(digest);
            }
        }
    }

    /// Panics if one is broken. It looks at everything, so it is for simulations.
    pub fn check_invariants(&self) {
        self.tracker.check_invariants();
        let by_router: usize = self.routers.iter().map(|state| state.excerpts.len()).sum();
        assert_eq!(
            self.keys.values().map(BTreeMap::len).sum::<usize>(),
            by_router,
            "each excerpt is listed once"
        );
    }
}

impl RouterState {
    /// Whether the sender has yet to learn the router, and its twin has.
    fn has_warmer_twin(&self, origin: Origin) -> bool {
        let is_warm = |follower: &Follower| follower.is_warm && origin.at < follower.heard_at + TAIL_MS;
        !self.senders.get(&origin.sender).is_some_and(is_warm) && self.senders.values().any(is_warm)
    }
}

fn add_up(
    received: &BTreeMap<RouterIndex, Received>,
    routers: &Routers,
    policy: SamplingPolicy,
) -> Baselines {
    let mut sum = Baselines::default();
    for (&router, Received { baseline, .. }) in received {
        sum.exposure_ms = sum.exposure_ms.max(1000 * Ms::from(baseline.exposure_s));
        sum.cold_routers.extend((baseline.exposure_s == 0).then_some(router));
        for own in &baseline.classes {
            if policy.breadth == Breadth::Block && policy.can_flood(own.class) {
                let areas = baseline.areas.filter(|&(class, _)| class == own.class);
                let each = areas.map_or([own.usual; _], |(_, each)| each);
                sum.areas
                    .of_mut(own.class)
                    .iter_mut()
                    .zip(each)
                    .for_each(|(it, pps)| it.recent += pps.value());
            }
            let level = Level::with(own.recent.value(), own.usual.value(), own.settled.value());
            sum.rows.push(Row::new(router, own.class, level));
        }
        if baseline.lengths.is_empty() {
            continue;
        }
        for (place, level) in (0..).zip(sum.lengths.get_or_insert_default().iter_mut()) {
            let listed = baseline.lengths.iter().find(|listed| listed.place == place);
            let pps = listed.map_or(baseline.other_lengths, |listed| listed.usual).value();
            level.recent += pps / policy.thinned(Class::Udp, routers[router].weight);
        }
    }
    sum
}

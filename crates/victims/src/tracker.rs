//! Decides when each key is weighed.

mod absence;
mod claims;
mod hearing;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::claim::{Class, LONGEST_MS, Part, RosterTag, WINDOWS_MS};
use floodwatch_model::groups::Tolerance;
use floodwatch_model::names::VantageId;
use floodwatch_model::sample::{Delivery, Sample};
use floodwatch_model::time::{LEASE, Mono};
use rustc_hash::FxHashMap;

use self::absence::Absence;
use self::hearing::{Heard, Hearing};
use crate::assess::{Assessor, strength};
use crate::blindness::{Cause, Sight, Sights};
use crate::intake::Intake;
use crate::key::Key;
use crate::outbox::{Outbox, adds_up};
use crate::prefixes::Prefixes;
use crate::routers::{Millis, Unheard};
use crate::saved::{self, Unreadable};

const WINDOWS: usize = WINDOWS_MS.len();
/// How often a claim is weighed anew. That is also how soon its end is seen.
const REFRESH_MS: u64 = 400;
/// How often a key can be weighed. It is the most that waiting adds to an abrupt flood's delay.
const SOONEST_MS: u64 = 2;
/// How often the keys with no new samples are looked at.
const ROUND_MS: u64 = 50;
/// After a start or a stall, a flood that is already there may take this long to show.
const WAKING_MS: u64 = WINDOWS_MS[1] as u64;
/// For how long calm waits for a suspect rise to be named. The lease in hand outlasts it, so nothing blinks.
const SUSPICION_MS: u64 = 500;

/// The samples of a rise that chance seldom gives any of thousands of services.
const DOUBTFUL_RISE: f32 = 10.0;

/// Windows with fewer samples are cheap to weigh. Those with more are enough to size a flood.
const FEW: u32 = 48;
const MANY: u32 = 512;
/// The samples that one poll weighs in longer windows. That takes a millisecond or two.
const MOST_WORK: u32 = 16_384;

/// A key that has risen, or is under attack.
#[derive(Default)]
struct Rising {
    /// When each window was last weighed, and how many samples it had then.
    weighed: [(Millis, u32); WINDOWS],
    /// The most that its claim has lately shown.
    strength: (usize, usize, u32),
    has_claim: bool,
    /// Since when it has been due, if it has had to wait.
    waiting: Option<Millis>,
    /// Whether its claim has a confirmed flood.
    is_confirmed: bool,
    /// Until then, a judge's word that the attack is open may be about the one before.
    unanswered_until: Millis,
    /// Whether one has said so since.
    is_answered: bool,
    /// When one last said so.
    named: Heard,
    /// When its attack was first known to be open. Its flood was there at least then.
    opened: Sight,
    /// Set once this tracker has seen the flood itself.
    sights: Option<Sights>,
    /// When a gauge was last full.
    risen: Millis,
    /// The classes that have risen, and when the last of them did.
    classes: u32,
    since: Millis,
    /// When a flood that lacks only time will have had it.
    ripe: Option<Millis>,
    claimed: Millis,
    /// Until then it may be flooded, for all that a tracker with no normal for it knows.
    doubted_until: Millis,
    /// When its attack can end, unless the flood shows again.
    over: Option<Millis>,
    /// Whether it has lacked only more samples to be confirmed. That holds calm back once in a rise.
    was_suspect: bool,
}

/// Follows the routers of one cell at one sender, and puts their victims forward.
pub struct Tracker {
    intake: Intake,
    roster: RosterTag,
    cell_roster: usize,
    tolerance: Tolerance,
    rising: FxHashMap<Key, Rising>,
    outbox: Outbox,
    now: Millis,
    /// When the first delivery began.
    started: Option<Millis>,
    /// Until then it cannot rule out a flood that it will soon name, and one that it has no normal for.
    waking_until: Millis,
    doubted_until: Millis,
    /// When keys became suspect, within the last [`SUSPICION_MS`].
    suspicions: VecDeque<Millis>,
    /// Its routers that count for nothing. What they show is not learned either.
    in_maintenance: BTreeSet<VantageId>,
    hearing: Hearing,
    absence: Absence,
    polled: Millis,
    next_second: Millis,
    next_look: Millis,
    /// The latest time at which a flood that lacks only time will have had it.
    ripe: Option<Millis>,
    next_round: Millis,
    /// The samples that this poll has weighed.
    work: u32,
}

impl Tracker {
    /// `routers` are sorted. `seed` must be secret, so that nobody can aim at one counter.
    pub fn new(
        routers: &[VantageId],
        cell_roster: usize,
        tolerance: Tolerance,
        prefixes: Arc<Prefixes>,
        seed: u64,
    ) -> Self {
        let intake = Intake::new(routers, cell_roster, tolerance.liars(cell_roster), prefixes, seed);
        let outbox = Outbox::new(routers.len());
        let (rising, now, started, polled, next_second, next_look, next_round) = Default::default();
        Self {
            intake,
            roster: RosterTag::of(routers.iter().copied()),
            cell_roster,
            tolerance,
            rising,
            outbox,
            now,
            started,
            waking_until: 0,
            doubted_until: 0,
            suspicions: VecDeque::new(),
            in_maintenance: BTreeSet::new(),
            hearing: Hearing::default(),
            absence: Absence::default(),
            polled,
            next_second,
            next_look,
            ripe: None,
            next_round,
            work: 0,
        }
    }

    /// Takes the routers and settings of `next`, which is new and then spent, and keeps all that it has learned.
    pub fn revise(&mut self, next: &mut Self) {
        (self.roster, self.cell_roster, self.tolerance) = (next.roster, next.cell_roster, next.tolerance);
        self.intake.revise(self.now, &mut next.intake);
    }

    /// Asks for the state that the router's next delivery will need.
    #[inline]
    pub fn prefetch(&self, router: usize) {
        self.intake.routers[router].prefetch();
    }

    /// `router` is a place in the list given to `new`. A delivery without samples says that it is heard.
    pub fn on_delivery(&mut self, router: usize, delivery: &Delivery) {
        self.on_waited(router, delivery, Mono(Duration::from_millis(self.now)).max(delivery.to));
    }

    /// For a delivery whose datagram `arrived` earlier. Cached flows are played from then.
    pub fn on_waited(&mut self, router: usize, delivery: &Delivery, arrived: Mono) {
        let (from, to) = (millis(delivery.from), millis(delivery.to));
        self.now = self.now.max(to).max(millis(arrived));
        if self.started.is_none() {
            (self.started, self.waking_until) = (Some(self.now), self.now + WAKING_MS);
        }
        self.notice_stall();
        let sender = &mut self.intake.routers[router];
        self.absence.on_delivery(self.now, sender);
        // Headers that cannot be read show no lull at any destination.
        let is_blank = !delivery.samples.is_empty() && delivery.samples.iter().all(|it| it.destination == 0);
        if is_blank || self.in_maintenance.contains(&sender.vantage) {
            return;
        }
        if std::mem::replace(&mut sender.is_slow, delivery.is_slow) != delivery.is_slow {
            self.intake.on_changed(self.now, router);
        }
        let sender = &mut self.intake.routers[router];
        if let Some(tcp) = delivery.samples.iter().find(|sample| sample.protocol == Sample::TCP) {
            sender.lacks_flags = tcp.flags & Sample::GUESSED != 0;
        }
        if let Some(sample) = delivery.samples.first() {
            let gain = if sender.weight == 0.0 { 1.0 } else { 1.0 / 16.0 };
            sender.weight += gain * (sample.weight as f32 - sender.weight);
            sender.fineness.on_sample(sample.weight as f32);
            if self.intake.weight == 0.0 {
                self.intake.weight = sender.weight;
            }
        }
        if delivery.is_slow {
            let (arrived, span) = (millis(arrived), to.saturating_sub(from));
            sender.on_heard(arrived, arrived);
            sender.blindness.on_flows(arrived, span);
            return self.intake.on_flows(arrived..self.now, router as u32, from..to, delivery.samples);
        }
        sender.on_heard(from, to);
        if let Some(sample) = delivery.samples.first() {
            sender.blindness.on_samples(self.now, from, to);
            sender.load.add(to, sample.weight as f32 * delivery.samples.len() as f32);
            self.intake.on_samples(router as u32, from, to, delivery.samples);
        }
    }

    /// Nothing is learned across a long stall, so that time warms no router.
    fn notice_stall(&mut self) {
        if self.now >= self.polled + u64::from(LONGEST_MS) {
            self.intake.routers.iter_mut().for_each(|router| router.on_stall(self.now));
        }
    }

    /// A flood could now go on without showing in the router's deliveries.
    pub fn on_impaired(&mut self, router: usize, at: Mono) {
        self.intake.routers[router].blindness.on_fault(millis(at), Cause::Unread, 0.0);
    }

    /// Most of the router's datagrams are lost. A flood still shows at its rate in the share that is `kept`.
    pub fn on_loss(&mut self, router: usize, at: Mono, kept: f32) {
        self.intake.routers[router].blindness.on_fault(millis(at), Cause::Loss, kept);
    }

    /// The router's normals say nothing, and are learned anew.
    pub fn make_cold(&mut self, router: usize) {
        self.intake.routers[router].heard_ms = 0;
        self.intake.on_changed(self.now, router);
    }

    /// Call it after each batch of deliveries, and at least every 10 ms.
    pub fn poll(&mut self, now: Mono) {
        self.now = self.now.max(millis(now));
        let now = self.now;
        if now < self.next_look {
            return;
        }
        self.intake.play_flows(now);
        self.intake.flush(now);
        if now >= self.next_second && self.started.is_some() {
            self.next_second = now + 1000;
            self.intake.on_second(now);
            if self.absence.defers(now) {
                self.intake.make_young();
            }
        }

        if now >= self.polled + millis(Mono(LEASE)) {
            self.waking_until = now + WAKING_MS;
        }
        // What passed in a long stall was lost. It was no lull, so it is not learned as one.
        if now >= self.polled + u64::from(LONGEST_MS) {
            self.intake.watches.iter_mut().for_each(|watch| watch.learned = now);
        }
        self.notice_stall();
        if now >= self.polled + 20 {
            self.intake.fold(now, now - self.polled);
            self.polled = now;
        }
        for key in self.absence.take_back(now) {
            self.intake.place(key).into_iter().for_each(|place| self.intake.watches[place].make_warm());
        }
        self.suspicions.retain(|&since| now < since + SUSPICION_MS);
        (self.next_look, self.work) = (now + SOONEST_MS, 0);
        let (mut keys, mut rising) =
            (std::mem::take(&mut self.intake.woken), std::mem::take(&mut self.rising));
        if now >= self.next_round {
            self.next_round = now + ROUND_MS;
            keys.extend(rising.keys());
        }
        // Those that have waited go first, and a carpet before its parts.
        keys.sort_by_cached_key(|&key| {
            (rising.get(&key).and_then(|it| it.waiting).unwrap_or(now), key.length(), key)
        });
        keys.dedup();
        keys.retain(|&key| {
            let place =
                self.intake.place(key).filter(|&place| self.attend(place, rising.entry(key).or_default()));
            if place.is_none() {
                rising.remove(&key);
                self.outbox.remove(key);
            }
            place.is_some_and(|place| {
                self.intake.watches[place].fresh[0] > 0 || rising[&key].waiting.is_some()
            })
        });
        (self.intake.woken, self.rising) = (keys, rising);
    }

    /// Weighs the key if that is due. False once it is calm.
    fn attend(&mut self, place: usize, state: &mut Rising) -> bool {
        self.intake.watches[place].open.take_if(|_| self.hearing.has_lapsed(state.named));
        let (now, watch) = (self.now, &self.intake.watches[place]);
        let is_open = watch.open.is_some();
        let is_missed = |entry: &crate::watch::Entry| {
            self.intake.routers[entry.router as usize].missed(watch.picked, now).is_some()
        };
        let is_cold = || !self.intake.is_warm() || !watch.is_warm() || watch.log.iter().any(is_missed);
        if now < state.doubted_until && is_cold() {
            self.doubted_until = now + 2 * ROUND_MS;
        }
        // The parts of a carpet are not named while it lasts, nor afterwards for what came with it.
        if !is_open && self.intake.is_covered(watch.key, watch.owner) {
            self.intake.carpets.remove(&watch.key);
            self.intake.watches[place].clear(now, &mut self.intake.routers);
            return false;
        }
        if watch.fresh[0] > 0 {
            state.risen = now;
        }
        let waiting = state.waiting.take().or(Some(now));
        if !is_open && self.absence.awaits_a_note(now) {
            state.waiting = waiting;
            return true;
        }
        if state.classes != watch.risen {
            (state.classes, state.since) = (watch.risen, now);
        }
        // With no normal, every busy block has risen. That is no reason to hurry the long windows.
        let is_cold = !(self.intake.is_warm() && watch.is_warm());
        let most_youth = if is_cold && !watch.key.is_host() { WINDOWS_MS[1] } else { LONGEST_MS };
        // A window is weighed when it has doubled, or sooner while that is cheap. A liar can swell it, so new
        // samples wait no longer than a part of its length either. That bounds the work for each sample.
        let is_due = |&window: &usize| {
            let ((at, samples), fresh, length) =
                (state.weighed[window], watch.fresh[window], WINDOWS_MS[window]);
            let is_young = now < state.since + 2 * u64::from(length.min(most_youth)) + REFRESH_MS;
            let is_keen = !watch.is_attacked && (is_young || state.has_claim);
            let growth = if is_keen && samples < FEW { samples / 8 } else { samples };
            let is_ripe = window == 0 && state.ripe.is_some_and(|ripe| now >= ripe);
            let patience = u64::from(length)
                / match (is_keen, is_young || window == 0) {
                    (true, true) => 6,
                    (true, false) => 3,
                    (false, _) => 1,
                };
            fresh > 0 && (fresh > growth && state.ripe.is_none() || now >= at + patience || is_ripe)
        };
        let is_stale = (state.has_claim || is_open) && now >= state.claimed + REFRESH_MS;
        let Some(windows) =
            (if is_stale { Some(WINDOWS) } else { (0..WINDOWS).rfind(is_due).map(|last| last + 1) })
        else {
            let is_calm = !state.has_claim && !is_open && now >= state.risen + u64::from(LONGEST_MS) / 4;
            if is_calm {
                self.intake.watches[place].calm();
            }
            return !is_calm;
        };

        // Beyond its share of this poll, only what could be an abrupt flood goes ahead.
        state.waiting = waiting.filter(|_| self.work >= MOST_WORK && (windows > 1 || watch.is_attacked));
        let (windows, is_stale) = match state.waiting.is_some() {
            true if watch.is_attacked || !is_due(&0) => return true,
            true => (1, false),
            false => (windows, is_stale),
        };
        // A heavy flood is refreshed from a short window alone.
        let enough =
            (1..WINDOWS).find(|&window| state.weighed[window].1 >= MANY).map_or(WINDOWS, |window| window + 1);
        let was = (state.strength.0 > 0, state.strength.1 > 0);
        let is_short =
            is_stale && was != (false, false) && enough < WINDOWS && !(was.0 && is_due(&(WINDOWS - 1)));
        // Judges add up only the same windows, and a collector's liars can swell its short ones.
        let is_shared = self.intake.routers.len() > 1;
        let is_as_before = |parts: &[Part]| match strength(parts) {
            (0, unconfirmed, _) => {
                !was.0 && unconfirmed > 0 && !(is_shared && parts.iter().any(|part| !part.tables.is_empty()))
            }
            _ => true,
        };
        // A thin carpet beside it needs its own windows.
        let named: Vec<_> = watch.lately_named(now).map(Key::net).collect();
        let has = |parts: &[Part], victim| {
            let findings = parts.iter().filter_map(|part| part.finding.as_ref());
            findings.filter(|it| it.is_confirmed || !was.0).any(|it| it.victim.contains(victim))
        };
        let is_as_before =
            |parts: &[Part]| is_as_before(parts) && named.iter().all(|victim| has(parts, victim));
        let short =
            is_short.then(|| self.assess(place, state, enough, false)).filter(|short| is_as_before(&short.0));
        // Between refreshes, an unconfirmed flood is only asked whether it has become confirmed.
        let is_probing = !is_stale && was == (false, true);
        let weighed = if short.is_some() { enough } else { windows };
        let (parts, unripe_ms) = short.unwrap_or_else(|| self.assess(place, state, windows, is_probing));
        // It is weighed again with no normal, unless the judges say that it is attacked.
        let may_begin = || strength(&parts).0 > 0 || adds_up(&parts);
        if !(is_cold || is_open || state.is_confirmed) && self.absence.defers(now) && may_begin() {
            self.intake.watches[place].make_cold(now);
            self.absence.on_deferred(self.intake.watches[place].key);
            (state.sights, state.waiting) = (None, waiting);
            return true;
        }
        state.ripe = unripe_ms.filter(|_| state.strength.0 == 0).map(|wait| now + u64::from(wait));
        self.ripe = self.ripe.max(state.ripe);

        let watch = &mut self.intake.watches[place];
        for (window, &length) in WINDOWS_MS[..weighed].iter().enumerate() {
            let older = watch.log.partition_point(|entry| entry.age(now) > length);
            (state.weighed[window], watch.fresh[window]) = ((now, (watch.log.len() - older) as u32), 0);
        }
        // A cold key has many more shapes to try.
        self.work += (state.weighed[weighed - 1].1.min(MOST_WORK) + FEW) * if is_cold { 4 } else { 1 };
        let shown = strength(&parts);
        let is_news = shown > state.strength;
        if is_news || windows == WINDOWS && !is_probing {
            // A claim that wavers at a threshold is not news each time.
            let is_wavering = shown.0 > 0 || shown.0 == state.strength.0 && !parts.is_empty();
            state.strength = if is_wavering { state.strength.max(shown) } else { shown };
            self.claim(place, state, parts, is_news);
        }
        true
    }

    fn assess(
        &mut self,
        place: usize,
        state: &mut Rising,
        windows: usize,
        is_probing: bool,
    ) -> (Vec<Part>, Option<u16>) {
        let (intake, watch) = (&self.intake, &self.intake.watches[place]);
        let assessor = Assessor {
            now: self.now,
            routers: &intake.routers,
            out: &self.in_maintenance,
            cell_roster: self.cell_roster,
            tolerance: self.tolerance,
            prefixes: &intake.prefixes,
            cares: &Class::ALL.map(|class| intake.care(class, watch.owner)),
            unripe_ms: None.into(),
            doubted_ms: None.into(),
            shown: Vec::new().into(),
            is_suspect: false.into(),
            flooded: Vec::new().into(),
            around: intake.attacks_around(watch.key, watch.owner),
            weight: intake.weight,
            finer: intake.finer,
            doubt: intake.doubt,
            is_warm: intake.is_warm(),
            is_probing,
            is_active: &|guard, vantage| intake.is_active(self.now, guard, vantage),
        };
        let parts = assessor.parts(&intake.watches[place], windows);
        // A window that stays the same is weighed once in its length.
        let doubted_until = assessor.doubted_ms.get().map_or(0, |ms| self.now + u64::from(ms) + REFRESH_MS);
        // A service that had no room is no reason for doubt, once its routers know it.
        let is_known = || intake.rise(self.now, watch).is_some_and(|rise| rise < DOUBTFUL_RISE);
        if doubted_until > 0 && !(intake.is_warm() && watch.is_warm() && is_known()) {
            state.doubted_until = state.doubted_until.max(doubted_until);
        }
        for (vantage, window_ms) in assessor.shown.take() {
            state.sights.get_or_insert_default().add(vantage, Sight { at: self.now, window_ms });
        }
        if assessor.is_suspect.get()
            && !std::mem::replace(&mut state.was_suspect, true)
            && self.suspicions.back() != Some(&self.now)
        {
            self.suspicions.push_back(self.now);
        }
        let (unripe_ms, flooded) = (assessor.unripe_ms.get(), assessor.flooded.into_inner());
        flooded.into_iter().for_each(|vantage| self.intake.watches[place].distrust(self.now, vantage));
        (parts, unripe_ms)
    }

    /// Since when there may be a flood that the ledger does not hold. Its sender must vouch for no calm after that.
    pub fn suspects_since(&self) -> Option<Mono> {
        // A flood that was there while it was blind may be of any age.
        let (since, blind_until) = (self.outbox.unanswered_since, self.waking_until.max(self.doubted_until));
        let since = if since.unwrap_or(self.now) < blind_until { Some(0) } else { since };
        let since = since.into_iter().chain(self.suspicions.front().copied()).min();
        since.map(|since| Mono(Duration::from_millis(since)))
    }

    /// Whether the address is a victim now, or lies in one.
    pub fn is_flooded(&self, address: u128) -> bool {
        let (intake, host) = (&self.intake, Key::host(address));
        intake.place(host).is_some_and(|place| intake.watches[place].is_attacked)
            || intake.prefixes.find(address).is_some_and(|owner| intake.is_covered(host, owner))
    }

    /// Whether the next samples may confirm a flood, so that none of them should wait.
    pub fn is_hurried(&self) -> bool {
        self.ripe.is_some_and(|ripe| self.now < ripe + ROUND_MS)
    }

    /// Whether a claim should go now, and not at the next tick.
    pub fn has_news(&self) -> bool {
        self.outbox.has_news()
    }

    /// Encodes the claims most worth sending, and returns their length, which is 0 if none is due.
    pub fn write_page(&mut self, now: Mono, page: &mut [u8]) -> usize {
        let now = self.now.max(millis(now));
        let unheard = Unheard::new(&self.intake.routers, now, self.hearing.hold_ms());
        self.outbox.write(now, self.roster, &unheard, page)
    }

    /// The normals. They hold no flood, so they can be saved at any time.
    pub fn save(&self) -> Vec<u8> {
        let is_open =
            |key: Key| self.intake.place(key).is_some_and(|it| self.intake.watches[it].open.is_some());
        let open = self.rising.iter().filter(|(key, _)| is_open(**key));
        let sights = open.map(|(_, state)| state.sights.as_ref().map_or(state.opened.from(), Sights::oldest));
        saved::save(&self.intake, self.now, sights.fold(self.news().from(), u64::min))
    }

    /// Takes up what `save` gave, before the first delivery. The roster may have changed since.
    pub fn restore(&mut self, now: Mono, saved: &[u8]) -> Result<(), Unreadable> {
        self.now = self.now.max(millis(now));
        saved::restore(&mut self.intake, self.now, saved)
    }

    /// Before the first delivery. What it has restored is this old.
    pub fn on_absence(&mut self, away: Duration) {
        self.absence.on_start(millis(Mono(away)));
    }

    /// Takes, from what another cell's tracker saved, the normals of the routers that have just moved here.
    pub fn adopt(&mut self, now: Mono, saved: &[u8]) -> Result<(), Unreadable> {
        self.now = self.now.max(millis(now));
        saved::adopt(&mut self.intake, self.now, saved)
    }
}

#[inline]
fn millis(time: Mono) -> Millis {
    time.0.as_secs() * 1000 + u64::from(time.0.subsec_millis())
}

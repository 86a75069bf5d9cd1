//! One picked key: its recent samples, and each router's normal for it.
//!
//! Samples are learned only as they leave the longest window. By then a flood has been confirmed, so none of
//! it is ever part of a normal.

use std::collections::VecDeque;

use branches::prefetch_read_data;
use floodwatch_model::claim::{CLASSES, Class, LONGEST_MS, WINDOWS_MS};
use floodwatch_model::names::VantageId;
use floodwatch_model::wire::note::Kinds;
use floodwatch_rule::survey::Header;

use crate::classes::{Care, floor_seconds};
use crate::gauges::{Gauge, OwnGauge, OwnGauges, tag, untag};
use crate::key::Key;
use crate::lengths::Lengths;
use crate::peaks::{self, Peak, SharedPeaks};
use crate::prefixes::Match;
use crate::routers::{FOLD_MS, MEMORY_MS, Millis, Router};

/// Judges name an open attack again within this long, unless hundreds are open.
const NAMED_MS: u64 = 3000;
/// A class with fewer samples in the longest window often has under half of them by chance.
const FEWEST_MISSED: f32 = 8.0;
/// Beyond this many routers in a class, those that seldom see it share one normal.
const OWN_NORMALS: usize = 4;
/// In samples a second.
pub const SELDOM: f32 = 0.3;
/// The most that one router can keep up in the shared normal.
const POOLED: f32 = 3.0 * SELDOM;

/// A sample, as a key keeps it.
#[derive(Clone, Copy, Debug)]
pub struct Entry {
    /// When it was delivered. Only differences count, so it may wrap.
    pub at: u32,
    /// It passed at most this long before that.
    pub span_ms: u16,
    /// Both have been raised by this much, to keep its log in order.
    pub moved_ms: u16,
    pub router: u32,
    pub weight: f32,
    pub class: Class,
    pub length: u16,
    pub source_port: u16,
    pub source: u16,
    pub destination_port: u16,
    /// The bits of its destination that follow the key.
    pub host: u16,
}

impl Entry {
    #[inline]
    pub fn header(&self) -> Header {
        let Self { class, length, source, source_port, destination_port, .. } = *self;
        Header { class, length, source, source_port, destination_port }
    }

    pub fn age(&self, now: Millis) -> u32 {
        (now as u32).wrapping_sub(self.at)
    }
}

/// One router's normal for one class.
#[derive(Clone, Copy, Debug)]
pub struct Normal {
    pub router: u32,
    pub class: Class,
    pub pps: f32,
    pub peak_pps: Peak,
}

/// What all routers share of one class. Rates are in samples a second.
#[derive(Clone, Copy, Debug, Default)]
#[repr(align(32))]
pub struct Shared {
    /// The normal from before the key was picked.
    pub prior: f32,
    /// The normal of the routers that have none of their own.
    pub pool: f32,
    drain: f32,
    gauge: Gauge,
    /// In seconds at the floor.
    volume: Gauge,
}

/// What a fold needs to know of the tracker.
pub struct Learning<'a> {
    pub routers: &'a mut [Router],
    /// The router that has been heard longest, whose gain the shared normals take.
    pub eldest: usize,
    pub liars: usize,
    pub most_normals: u32,
    /// The weight of a router's samples of a class, as this key keeps them.
    pub weight: &'a dyn Fn(&Router, Class) -> f32,
    /// A guard is weighed without the pool, so its members keep their own normals.
    pub is_guard: &'a dyn Fn(&Router) -> bool,
}

#[repr(C, align(64))] // What each sample touches lies together.
pub struct Watch {
    pub key: Key,
    /// Oldest first.
    pub log: VecDeque<Entry>,
    latest: u32,
    /// A bit for each class in which some router has a gauge of its own.
    gauged: u32,
    pub owner: Match,
    /// How much time its normals cover.
    pub exposure_ms: u64,
    /// Set while the judges say that it is under attack.
    pub open: Option<Kinds>,
    /// The f largest normals could be liars', so each of those drains only its own router's gauge.
    gauges: OwnGauges,
    /// Whether it shows a flood that this tracker or a judge has confirmed.
    pub is_attacked: bool,
    /// Whether that flood was found by its volume. It then lasts whatever else fills the links.
    pub is_volume: bool,
    /// A bit for each class whose gauge has filled since it was last found calm.
    pub risen: u32,
    /// How many samples of those have come since each window was weighed.
    pub fresh: [u32; WINDOWS_MS.len()],
    pub shared: [Shared; CLASSES],
    /// Sorted by router and class.
    pub normals: Vec<Normal>,
    pub lengths: Lengths,
    pub peaks: Box<SharedPeaks>,
    /// All classes, against a ceiling that the operator has set.
    pub volume: Gauge,
    pub picked: Millis,
    /// Samples up to here have been learned, or must never be.
    pub learned: Millis,
    pub next_fold: Millis,
    /// When the samples of a narrower victim were last kept from it.
    pub withheld: Option<Millis>,
    /// When this tracker last saw a flood that it could confirm.
    pub flooded: Option<Millis>,
    /// Likewise, each of the latest carpets in it. The newest is last.
    pub carpets: Vec<(Key, Millis)>,
    /// Whether a carpet in it has ever kept its parts from being followed.
    pub has_covered: bool,
    /// The kinds of the carpet that hid it since a cold start. It may be what is left of that.
    pub outlasted: Option<Kinds>,
    /// The victims in it that judges have lately named, and when.
    named: Vec<(Key, Millis)>,
    /// When each of these routers last showed a flood all by itself.
    distrusted: Vec<(VantageId, Millis)>,
}

impl Watch {
    pub fn new(key: Key, owner: Match, now: Millis, exposure_ms: u64) -> Self {
        let (log, normals, shared, volume, fresh) = Default::default();
        Self {
            key,
            owner,
            log,
            normals,
            shared,
            lengths: Lengths::default(),
            peaks: Box::default(),
            volume,
            risen: 0,
            latest: (now as u32).wrapping_sub(LONGEST_MS),
            gauged: 0,
            gauges: OwnGauges::default(),
            exposure_ms,
            fresh,

            picked: now,
            learned: now,
            next_fold: now + u64::from(LONGEST_MS) + FOLD_MS / 2,
            open: None,
            withheld: None,
            flooded: None,
            carpets: Vec::new(),
            has_covered: false,
            outlasted: None,
            named: Vec::new(),
            distrusted: Vec::new(),
            is_attacked: false,
            is_volume: false,
        }
    }

    /// A key that was picked as the tracker started may always have been busy.
    pub fn is_warm(&self) -> bool {
        self.exposure_ms > 0
    }

    /// Its normals may be too low, and are learned anew. Until then they are the least that it has had.
    pub fn make_cold(&mut self, now: Millis) {
        (self.exposure_ms, self.learned) = (0, now);
    }

    /// It goes by the normals that it had, after all.
    pub fn make_warm(&mut self) {
        self.exposure_ms = self.exposure_ms.max(FOLD_MS);
    }

    /// Asks for the fields that a sample of `class` will need.
    #[inline]
    pub fn prefetch(&self, class: Class) {
        prefetch_read_data::<_, 0>(&self.key);
        prefetch_read_data::<_, 0>(&self.owner);
        prefetch_read_data::<_, 0>(&self.shared[class as usize]);
    }

    /// Asks for the memory to which those point.
    #[inline]
    pub fn prefetch_further(&self, router: u32, class: Class) {
        let next = self.log.back().map_or(std::ptr::null(), std::ptr::from_ref).wrapping_add(1);
        prefetch_read_data::<_, 0>(next);
        prefetch_read_data::<_, 0>(next.wrapping_add(1));
        self.gauges.prefetch(router, class);
    }

    /// Whether the sample's class has risen towards the floor. Its normal may be short by `doubt`.
    #[inline]
    pub fn push(&mut self, mut entry: Entry, care: &Care, doubt: f32) -> bool {
        // Line cards deliver out of order. A later time with a longer span claims no more than was known.
        if let later @ 1.. = self.latest.wrapping_sub(entry.at) as i32 {
            entry.at = entry.at.wrapping_add(later as u32);
            entry.moved_ms = later.try_into().unwrap_or(u16::MAX).min(u16::MAX - entry.span_ms);
            entry.span_ms += entry.moved_ms;
        }
        self.log.push_back(entry);
        self.latest = entry.at;
        let (volume, seconds) =
            (&mut self.shared[entry.class as usize].volume, floor_seconds(entry.weight, entry.length));
        let is_ignored = entry.class == Class::Download || entry.class == Class::Quic && !self.key.is_host();
        if is_ignored || !volume.add(entry.at, seconds, care.least_floor, care.least_floor / 8.0) {
            return false;
        }
        let has_own = self.gauged >> entry.class as u32 & 1 == 1;
        let shared = &mut self.shared[entry.class as usize];
        match has_own.then(|| self.gauges.get_mut(entry.router, entry.class)).flatten() {
            Some(OwnGauge { pps, gauge, .. }) => {
                gauge.add_sample(entry.at, *pps / entry.weight + doubt, care.least_rise / 2.0)
            }
            None => shared.gauge.add_sample(entry.at, shared.drain + shared.prior + doubt, care.least_rise),
        }
    }

    #[inline]
    pub fn rise(&mut self, class: Class) {
        self.risen |= 1 << class as u32;
        self.fresh = self.fresh.map(|fresh| fresh.saturating_add(1));
    }

    /// Keeps an unconfirmed flood out of its own router's normal, so that it stays on the wall while it lasts.
    /// Only that router's samples can cause this, so no liar can stop another's learning.
    pub fn distrust(&mut self, now: Millis, vantage: VantageId) {
        self.distrusted.retain(|held| held.0 != vantage);
        self.distrusted.push((vantage, now));
    }

    pub fn calm(&mut self) {
        (self.risen, self.fresh) = Default::default();
    }

    pub fn on_named(&mut self, now: Millis, victim: Key) {
        self.named.retain(|named| named.0 != victim && now < named.1 + NAMED_MS);
        self.named.push((victim, now));
    }

    /// The victims in it whose attacks are surely still open. Judges do not say when one ends.
    pub fn lately_named(&self, now: Millis) -> impl Iterator<Item = Key> {
        self.named.iter().filter(move |named| now < named.1 + NAMED_MS).map(|named| named.0)
    }

    /// Whether the last victims that judges named in it have any of the key's addresses.
    pub fn was_named_at(&self, key: Key) -> bool {
        self.named.iter().any(|named| named.0.contains(key) || key.contains(named.0))
    }

    /// Whether narrower victims have taken most of some class's usual traffic with them. If that were learned, it
    /// would be a rise on their return.
    pub fn lacks_victims(&self, now: Millis) -> bool {
        let is_short = |class: Class| {
            let usual = self.drain(class) * LONGEST_MS as f32 / 1e3;
            let recent = self.log.iter().filter(|entry| entry.class == class && entry.age(now) <= LONGEST_MS);
            usual >= FEWEST_MISSED && (recent.count() as f32) < usual / 2.0
        };
        self.withheld.is_some_and(|at| now < at + u64::from(LONGEST_MS))
            && Class::ALL.into_iter().any(is_short)
    }

    /// A flood's samples say nothing of what is usual.
    pub fn is_after_flood(&self, entry: &Entry, now: Millis) -> bool {
        self.flooded.is_none_or(|at| now > at + u64::from(entry.age(now)))
    }

    pub fn has_normal(&self) -> bool {
        !self.normals.is_empty()
            || self.shared.iter().any(|shared| shared.pool > 0.0)
            || self.peaks.pools.iter().any(|peak| peak.highest() > 0.0)
    }

    /// Forgets the samples of a narrower victim, so that they neither make a carpet nor become normal.
    pub fn forget(&mut self, narrower: Key, routers: &mut [Router]) {
        let hosts = self.key.host_bits(narrower.first())..=self.key.host_bits(narrower.last());
        self.discard(routers, |entry| hosts.contains(&entry.host));
    }

    /// Forgets the samples of a flood that is over, but for the last second's, which may be of a new one.
    pub fn forget_flood(&mut self, now: Millis, routers: &mut [Router]) {
        let risen = self.risen;
        self.learned = self.learned.max(now.saturating_sub(1000));
        self.discard(routers, |entry| risen >> entry.class as u32 & 1 == 1 && entry.age(now) > 1000);
    }

    /// Gives each sample's room back to its router.
    fn discard(&mut self, routers: &mut [Router], is_unwanted: impl Fn(&Entry) -> bool) {
        self.log.retain(|entry| {
            if is_unwanted(entry) {
                routers[entry.router as usize].entries -= 1;
                return false;
            }
            true
        });
    }

    pub fn clear(&mut self, now: Millis, routers: &mut [Router]) {
        self.log.drain(..).for_each(|entry| routers[entry.router as usize].entries -= 1);
        (self.learned, self.is_attacked) = (now, false);
        self.calm();
    }

    /// Moves the samples that have left the longest window into the normals, unless they came under attack.
    pub fn fold(&mut self, now: Millis, learning: &mut Learning) {
        // An old normal changes slowly, but a new router must have one by the time that it is warm.
        let is_young = self.exposure_ms < 4 * FOLD_MS
            || self.log.iter().any(|entry| !learning.routers[entry.router as usize].is_warm());
        self.next_fold = now + if is_young { FOLD_MS } else { 2 * FOLD_MS };
        let until = now.saturating_sub(LONGEST_MS.into());
        let old = self.log.partition_point(|entry| entry.age(now) > LONGEST_MS);
        let span = until.saturating_sub(self.learned);
        // A first normal needs more than a moment's samples.
        if !self.is_warm() && (1..FOLD_MS / 2).contains(&span) {
            self.next_fold = now + FOLD_MS / 2 - span;
            return;
        }
        // Silence is no lull, so only the time in which a router was heard is learned.
        let learned = self.learned;
        let heard = |router: &Router| router.heard_in(now, learned..until);
        let eldest = &learning.routers[learning.eldest];
        let others = self.log.range(..old).map(|entry| heard(&learning.routers[entry.router as usize]));
        let heard_ms = if heard(eldest) == span { span } else { others.fold(heard(eldest), u64::max) };
        let exposure_ms = self.exposure_ms + heard_ms;
        let gain = eldest.gain(now, heard_ms, exposure_ms);
        // A router's gain, and what each of its packets adds to its normal.
        let gains = |router: &Router| {
            let (heard_ms, gain) = (heard(router), router.gain(now, heard(router), exposure_ms));
            (gain, gain * 1e3 / heard_ms.max(1) as f32)
        };
        self.lengths.fade(gain);
        // As numbers, they sort by router and class several times faster than entries do.
        let mut samples: Vec<u64> = Vec::with_capacity(old);
        for entry in self.log.drain(..old) {
            let from = &mut learning.routers[entry.router as usize];
            from.entries -= 1;
            if span > 0 && u64::from(entry.age(now)) <= now.saturating_sub(self.learned) {
                if Lengths::counts(entry.class) {
                    let samples = entry.weight / (learning.weight)(from, entry.class);
                    self.lengths.add(entry.class, entry.length, gains(from).1 * samples);
                }
                samples.push(
                    u64::from(tag(entry.router, entry.class)) << 32 | u64::from(entry.weight.to_bits()),
                );
            }
        }
        if self.log.capacity() > 8 * self.log.len() + 16 {
            self.log.shrink_to(2 * self.log.len());
        }
        if self.log.is_empty() {
            self.latest = until as u32;
        }
        if span == 0 {
            return;
        }
        samples.sort_unstable();
        self.distrusted.retain(|held| held.1 > self.learned);
        self.learned = until;

        self.exposure_ms = exposure_ms;
        for shared in &mut self.shared {
            (shared.prior, shared.pool) = (shared.prior * (1.0 - gain), shared.pool * (1.0 - gain));
        }
        if self.peaks.pass(span) {
            self.normals.iter_mut().for_each(|own| own.peak_pps.begin_week());
        }
        // Each normal, with the samples that it has just had.
        let mut normals: Vec<(Normal, usize)> = Vec::with_capacity(self.normals.len() + samples.len());
        let (mut held, mut samples) = (&self.normals[..], &samples[..]);
        while !held.is_empty() || !samples.is_empty() {
            let held_tag = held.first().map_or(u32::MAX, |own| tag(own.router, own.class));
            let first = samples.first().map_or(held_tag, |&sample| held_tag.min((sample >> 32) as u32));
            let (router, class) = untag(first);
            let own = (held_tag == first).then(|| held.split_off_first()).flatten().copied();
            let run;
            (run, samples) =
                samples.split_at(samples.iter().take_while(|&it| (it >> 32) as u32 == first).count());
            let from = &mut learning.routers[router as usize];
            from.normals -= u32::from(own.is_some());
            let mut own = own.unwrap_or(Normal { router, class, pps: 0.0, peak_pps: Peak::default() });
            let is_trusted = self.distrusted.iter().all(|held| held.0 != from.vantage);
            let packets: f32 = run.iter().map(|&sample| f32::from_bits(sample as u32)).sum();
            let (gain, each) = gains(from);
            own.pps += f32::from(is_trusted) * (each * packets - gain * own.pps);
            if peaks::is_remembered(class) {
                own.peak_pps.raise(own.pps, from.heard_ms.min(exposure_ms));
            }
            normals.push((own, run.len()));
        }
        self.keep(normals, learning, gain);
        self.raise_shared_peaks();
    }

    fn raise_shared_peaks(&mut self) {
        for class in Class::ALL.into_iter().filter(|&class| peaks::is_remembered(class)) {
            let Shared { pool, drain, .. } = self.shared[class as usize];
            self.peaks.pools[class as usize].raise(pool, self.exposure_ms);
            self.peaks.totals[class as usize].raise(drain, self.exposure_ms);
        }
        self.peaks.raise_lengths(&self.lengths, self.exposure_ms);
    }

    /// Takes normals that were learned elsewhere, for routers that have none here.
    pub fn add_normals(&mut self, more: Vec<Normal>, learning: &mut Learning) {
        self.normals.iter().for_each(|own| learning.routers[own.router as usize].normals -= 1);
        let mut normals: Vec<_> = self.normals.drain(..).chain(more).map(|own| (own, 0)).collect();
        normals.sort_unstable_by_key(|(own, _)| (own.router, own.class));
        self.keep(normals, learning, 1.0);
    }

    /// Keeps the normals that matter, pools the small ones, and sets the gauges' drains. `normals` are sorted as its own are.
    /// The pool has just faded by `gain`.
    fn keep(&mut self, mut normals: Vec<(Normal, usize)>, learning: &mut Learning, gain: f32) {
        // By class, and the largest rate first.
        let order = |(place, (own, _)): (usize, &(Normal, usize))| {
            let rate = own.pps / (learning.weight)(&learning.routers[own.router as usize], own.class);
            (own.class as u128) << 64 | u128::from(!rate.to_bits()) << 32 | place as u128
        };
        let mut ranked: Vec<_> = normals.iter().enumerate().map(order).collect();
        ranked.sort_unstable();
        self.shared.iter_mut().for_each(|shared| shared.drain = shared.pool);
        self.gauged = 0;
        let (mut largest, mut is_kept) = (Vec::new(), vec![false; normals.len()]);
        for class in ranked.chunk_by(|a, b| a >> 64 == b >> 64) {
            for (rank, &order) in class.iter().enumerate() {
                let (place, rate) = (order as u32 as usize, f32::from_bits(!(order >> 32) as u32));
                let (own, fresh) = normals[place];
                let (shared, router) =
                    (&mut self.shared[own.class as usize], &mut learning.routers[own.router as usize]);
                let highest = rate.max(own.peak_pps.highest() / (learning.weight)(router, own.class));
                let is_small = highest < SELDOM && fresh <= 2;
                let is_spare =
                    rank >= OWN_NORMALS && !(learning.is_guard)(router) || highest < 250.0 / MEMORY_MS as f32;
                // Each router refills the pool no faster than a few samples would, however heavy it says they are.
                let is_pooled = is_small && (is_spare || router.normals >= learning.most_normals);
                let pooled = if is_pooled { rate.min(POOLED * gain) } else { 0.0 };
                (shared.pool, shared.drain) = (shared.pool + pooled, shared.drain + pooled);
                if !is_pooled || pooled < rate {
                    normals[place].0.pps -= pooled * (learning.weight)(router, own.class);
                    let rate = rate - pooled;
                    // One that was dropped would make a flood of its service. The room for keys bounds these.
                    let is_largest = rank < learning.liars && rate >= SELDOM;
                    shared.drain += if is_largest { 0.0 } else { rate };
                    router.normals += 1;
                    is_kept[place] = true;
                    if is_largest {
                        largest.push((own.router, own.class, own.pps));
                        self.gauged |= 1 << own.class as u32;
                    }
                }
            }
        }
        self.gauges = self.gauges.succeed(&largest);
        self.normals = normals.iter().zip(is_kept).filter(|it| it.1).map(|it| it.0.0).collect();
    }

    /// Gives back the routers' memory.
    pub fn release(self, routers: &mut [Router]) {
        self.log.iter().for_each(|entry| routers[entry.router as usize].entries -= 1);
        self.normals.iter().for_each(|own| routers[own.router as usize].normals -= 1);
    }

    /// A class's whole normal, in samples a second, but for the largest routers'.
    pub fn drain(&self, class: Class) -> f32 {
        self.shared[class as usize].drain
    }

    /// The most that one length can be of a class's normal. `doubt` is what chance may have left out of it.
    pub fn share_of_length(&self, class: Class, length: u16, doubt: f32) -> f32 {
        ((self.lengths.at_most(class, length) + doubt) / self.drain(class).max(f32::MIN_POSITIVE)).min(1.0)
    }

    /// For normals that were learned elsewhere.
    pub fn forget_lengths(&mut self) {
        let each = Class::ALL.into_iter().filter(|&class| Lengths::counts(class)).map(|it| self.drain(it));
        self.lengths = Lengths::unknown(each.fold(0.0, f32::max));
    }

    pub fn has_largest(&self) -> bool {
        self.gauged != 0
    }
}

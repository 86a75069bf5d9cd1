//! Takes in samples, picks keys, and keeps each router within its share of memory.

mod flows;
mod revise;
mod room;
mod upkeep;

use std::collections::BTreeMap;
use std::sync::Arc;

use floodwatch_model::attack::Vector;
use floodwatch_model::claim::{CLASSES, Class};
use floodwatch_model::names::VantageId;
use floodwatch_model::sample::Sample;
use floodwatch_model::wire::note::Kinds;
use rustc_hash::FxHashMap;

use self::flows::Playing;
use self::room::Room;
use crate::classes::{Care, Dice};
use crate::counters::{Counters, LEAST_SHARE, RECENT_S};
use crate::key::Key;
use crate::prefixes::{FormerList, Match, Prefixes};
use crate::routers::{Millis, Router};
use crate::watch::{Entry, Watch};

/// The samples that each router may have kept before those of its busiest keys are thinned,
const ENTRIES_EACH: usize = 8192;
/// and those that the routers share evenly, so that a lone vantage has room.
const ENTRIES_SHARED: usize = 1 << 17;
/// A key with fewer is thinned only when a router has four times its share.
const BUSY_KEY: usize = 512;
/// A key's samples are halved once at most for each so many of their class that it has kept in this time:
/// for a host, and for a block, whose carpets need more.
const SPARED: [usize; 2] = [4, 16];
const SPARED_MS: u32 = 250;

/// An overrun router's trials go this many times as readily to the keys that it does not know to be busy.
const NEW_FIRST: f32 = 8.0;

/// A guard's member that has sampled none of its prefixes for this long stands by.
const ACTIVE_MS: u64 = 60_000;

/// How many samples are counted together.
const BATCH: usize = 128;

/// A sample that has outlasted the thinning.
#[derive(Clone, Copy)]
struct Kept {
    host: Key,
    entry: Entry,
    /// Zero if it is thinned out of the blocks.
    weight_for_blocks: f32,
    fineness: f32,
}

/// One sample on its way to one key.
struct Step {
    key: Key,
    digest: u64,
    owner: Option<Match>,
    /// As [`Match::fineness`].
    fineness: f32,
    entry: Entry,
    share: f32,
    is_picked: bool,
    place: Option<u32>,
}

/// How a sample's narrower keys stand, which decides whether it counts for a block around them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Narrower {
    Calm,
    /// The sample counts only for a block that is under attack without it.
    Flooded,
    /// The host has an attack of its own, so the sample counts for no other.
    NamedHost,
}

impl Narrower {
    #[inline]
    fn of(watch: &Watch) -> Self {
        match watch.is_attacked {
            true if watch.open.is_some() && watch.key.is_host() => Self::NamedHost,
            true => Self::Flooded,
            false => Self::Calm,
        }
    }
}

pub struct Intake {
    pub routers: Vec<Router>,
    pub prefixes: Arc<Prefixes>,
    /// Those that recent revisions have added to, and when.
    former_lists: Vec<(Millis, FormerList)>,
    /// For the default limits.
    cares: [Care; CLASSES],
    /// The list from before some limits may have been lowered, and when that was.
    former_limits: Option<(Millis, Arc<Prefixes>)>,
    pub counters: Counters,
    pub watches: Vec<Watch>,
    pub room: Room,
    /// The carpets that are being seen in each block that has any.
    pub carpets: FxHashMap<Key, Vec<Key>>,
    /// By each key's digest, which is secret and long enough never to be another's.
    places: FxHashMap<u64, u32>,
    seed: u64,
    batch: Vec<Kept>,
    steps: Vec<Step>,
    /// The keys with samples of a rise that have not been weighed.
    pub woken: Vec<Key>,
    /// When each router last sampled each guard's prefixes.
    active: FxHashMap<(u32, VantageId), Millis>,
    /// Cached flows, which are played over as long as they took. So their rate is the true one.
    /// Each with its router, and whether only a guess at that one's sweeps puts it so late.
    flows: BTreeMap<Millis, Vec<(u32, Sample, bool)>>,
    playing: Playing,
    /// The median router's sampling weight, and the router that has been heard longest.
    pub weight: f32,
    eldest: usize,
    /// How many times more samples the same traffic gives than while it was learned.
    pub finer: f32,
    /// How far a normal may be short, in samples a second: as if it had missed two in all the time that it covers.
    pub doubt: f32,
    liars: usize,
    /// This tracker's share of its cell.
    part: f32,
    share: u32,
    dice: Dice,
    /// Where the next fold starts.
    turn: usize,
    /// The samples that keys have been given since the last.
    kept: usize,
}

impl Intake {
    pub fn new(
        routers: &[VantageId],
        roster: usize,
        liars: usize,
        prefixes: Arc<Prefixes>,
        seed: u64,
    ) -> Self {
        Self {
            routers: routers.iter().map(|&vantage| Router::new(vantage)).collect(),
            cares: Class::ALL.map(|class| Care::of(class, routers.len() as f32 / roster as f32)),
            prefixes,
            former_lists: Vec::new(),
            former_limits: None,
            counters: Counters::default(),
            watches: Vec::new(),
            room: Room::new(routers.len()),
            carpets: FxHashMap::default(),
            places: FxHashMap::default(),
            seed,
            batch: Vec::new(),
            steps: Vec::new(),
            woken: Vec::new(),
            active: FxHashMap::default(),
            flows: BTreeMap::new(),
            playing: Playing::default(),
            weight: 0.0,
            eldest: 0,
            finer: 1.0,
            doubt: 1.0,
            liars,
            share: (ENTRIES_EACH + ENTRIES_SHARED / routers.len().max(1)) as u32,
            dice: Dice::new(seed),
            part: routers.len() as f32 / roster as f32,
            turn: 0,
            kept: 0,
        }
    }

    /// How closely a class is followed in the owner's prefix.
    #[inline]
    pub fn care(&self, class: Class, owner: Match) -> Care {
        self.cares[class as usize].scaled(owner.fineness)
    }

    #[inline]
    pub fn place(&self, key: Key) -> Option<usize> {
        self.places.get(&key.digest(self.seed)).map(|&place| place as usize)
    }

    /// Whether a carpet that is being seen has the key among its parts.
    pub fn is_covered(&self, key: Key, owner: Match) -> bool {
        let mut carpets = key.blocks(owner.length).filter_map(|block| self.carpets.get(&block)).flatten();
        !self.carpets.is_empty() && carpets.any(|carpet| carpet.contains(key))
    }

    /// The blocks around the key whose open attacks have its addresses, whether or not those count for them.
    fn attacked_blocks(&self, key: Key, owner: Match) -> impl Iterator<Item = &Watch> {
        let owners = [owner].into_iter().chain(self.prefixes.around(owner));
        let blocks = owners.flat_map(move |it| key.blocks(it.length)).filter_map(|block| self.place(block));
        blocks.map(|place| &self.watches[place]).filter(move |it| it.open.is_some() && it.was_named_at(key))
    }

    pub fn is_in_attack(&self, key: Key, owner: Match) -> bool {
        self.attacked_blocks(key, owner).next().is_some()
    }

    /// The attacked blocks whose addresses a newly listed prefix has given to the key.
    fn blocks_left(&self, key: Key, owner: Match) -> impl Iterator<Item = &Watch> {
        let wider = self.attacked_blocks(key, owner).filter(move |block| block.key.length() < owner.length);
        wider.filter(move |block| self.has_left(key, block.key))
    }

    /// The kinds of the open attacks that the key may be what is left of: those of the blocks that it has left, and for
    /// a host those that this tracker has never seen as a carpet. One of the usual mix can have any shape.
    pub fn attacks_around(&self, key: Key, owner: Match) -> Option<Kinds> {
        let is_unseen = |block: &&Watch| {
            key.is_host()
                && block.key.length() >= owner.length
                && block.flooded.is_none()
                && !block.has_covered
        };
        let blocks = self.attacked_blocks(key, owner).filter(is_unseen).chain(self.blocks_left(key, owner));
        let kinds = blocks.filter_map(|block| block.open).reduce(Kinds::and)?;
        Some(if kinds.has(Vector::Volume) { Kinds::of(&[]) } else { kinds })
    }

    pub fn is_warm(&self) -> bool {
        self.routers.get(self.eldest).is_some_and(Router::is_warm)
    }

    pub fn is_active(&self, now: Millis, guard: u32, vantage: VantageId) -> bool {
        self.active.get(&(guard, vantage)).is_some_and(|&at| now < at + ACTIVE_MS)
    }

    /// Thins the samples, and sets the rest aside for [`Self::flush`].
    #[inline]
    pub fn on_samples(&mut self, router: u32, from: Millis, to: Millis, samples: &[Sample]) {
        let span_ms = to.saturating_sub(from).try_into().unwrap_or(u16::MAX);
        for sample in samples {
            let (class, weight, roll) = (Class::of(sample), sample.weight as f32, self.dice.roll());
            // Most samples are thinned out under any prefix's limits, and need no search for their own.
            let finest = self.cares[class as usize].scaled(self.prefixes.fineness());
            if roll * finest.thinned(weight, true) >= weight || sample.destination == 0 {
                continue;
            }
            let fineness = self.prefixes.fineness_at(sample.destination);
            let care = self.cares[class as usize].scaled(fineness);
            let (for_host, for_blocks) = (care.thinned(weight, true), care.thinned(weight, false));
            if roll * for_host >= weight {
                continue;
            }
            let entry = Entry {
                at: to as u32,
                span_ms,
                moved_ms: 0,
                router,
                weight: for_host,
                class,
                length: sample.length,
                source_port: sample.source_port,
                source: (sample.source_digest().wrapping_mul(0x9e37_79b1) >> 16) as u16,
                destination_port: sample.destination_port,
                host: 0,
            };
            let weight_for_blocks = if roll * for_blocks < weight { for_blocks } else { 0.0 };
            self.batch.push(Kept { host: Key::host(sample.destination), entry, weight_for_blocks, fineness });
        }
        if self.batch.len() >= BATCH {
            self.flush(to);
        }
    }

    /// Counts the samples that were set aside, and gives them to their keys.
    ///
    /// The time goes in cache misses. So each step is first done for all samples with no branch that waits on
    /// memory, and the misses overlap.
    pub fn flush(&mut self, now: Millis) {
        let (mut batch, mut steps) = (std::mem::take(&mut self.batch), std::mem::take(&mut self.steps));
        for &Kept { host, entry, weight_for_blocks, fineness } in &batch {
            steps.push(self.step(host, None, fineness, entry));
            if weight_for_blocks > 0.0 {
                self.on_blocks(now, host, Entry { weight: weight_for_blocks, ..entry }, &mut steps);
            }
        }

        for step in &mut steps {
            step.place = self.places.get(&step.digest).copied();
            match step.place {
                Some(place) => self.watches[place as usize].prefetch(step.entry.class),
                None => self.counters.prefetch(step.digest, step.entry.class),
            }
        }
        for step in &mut steps {
            // A busy key is not counted, or it would get every key picked that shares its counters.
            let Entry { router, class, .. } = step.entry;
            match step.place {
                Some(place) => self.watches[place as usize].prefetch_further(router, class),
                None => {
                    let mut chance = self.room.chance(now, router);
                    if let Some(overrun) = &mut self.routers[router as usize].overrun {
                        let is_new =
                            chance < 1.0 && overrun.is_under(step.key, class, 1.0 / RECENT_S / step.share);
                        chance *= if is_new { NEW_FIRST } else { 1.0 };
                        let care = self.cares[class as usize].scaled(step.fineness);
                        overrun.add(step.key, class, &care, step.entry.weight);
                    }
                    step.is_picked = (chance >= 1.0 || self.dice.roll() < chance)
                        && self.counters.add(step.digest, class, step.share);
                }
            }
        }
        let mut narrower = Narrower::Calm;
        for step in &steps {
            // A carpet must stand without the narrower victims, unless they are parts of it.
            if step.key.is_host() {
                narrower = Narrower::Calm;
            }
            if step.place.is_some() || step.is_picked {
                narrower = narrower.max(self.on_entry(now, step, narrower));
            }
        }
        batch.clear();
        steps.clear();
        (self.batch, self.steps) = (batch, steps);
    }

    #[inline]
    fn step(&mut self, key: Key, owner: Option<Match>, fineness: f32, entry: Entry) -> Step {
        let care = self.cares[entry.class as usize].scaled(fineness);
        let share = care.share(entry.weight, entry.length, key.is_host());
        // The counters are too coarse for a smaller share, so it is rounded at random.
        let is_counted = self.dice.roll() * LEAST_SHARE < share;
        let share = if share > LEAST_SHARE { share } else { LEAST_SHARE * f32::from(is_counted) };
        Step {
            key,
            digest: key.digest(self.seed),
            owner,
            fineness,
            entry,
            share,
            is_picked: false,
            place: None,
        }
    }

    fn on_blocks(&mut self, now: Millis, host: Key, entry: Entry, steps: &mut Vec<Step>) {
        let Some(owner) = self.prefixes.find(host.first()).filter(|owner| !owner.is_exempt) else { return };
        if owner.is_guarded && self.dice.roll() < 1.0 / 8.0 {
            let vantage = self.routers[entry.router as usize].vantage;
            // Most routers are in no guard, and the owner is seldom in the cache.
            let guards =
                if self.prefixes.is_guarding(vantage) { &self.prefixes.owner(owner).guards[..] } else { &[] };
            let guards = guards.iter();
            for &guard in guards.filter(|&&guard| self.prefixes.guard(guard).1.contains(&vantage)) {
                self.active.insert((guard, vantage), now);
            }
        }
        for block in host.blocks(owner.length) {
            steps.push(self.step(
                block,
                Some(owner),
                owner.fineness,
                Entry { host: block.host_bits(host.first()), ..entry },
            ));
        }
    }

    /// Returns how the key stands, for the blocks around it.
    #[inline]
    fn on_entry(&mut self, now: Millis, step: &Step, narrower: Narrower) -> Narrower {
        let is_within = narrower != Narrower::Calm;
        let Step { key, is_picked, mut entry, .. } = *step;
        // An earlier step may have picked it, or moved it.
        let held = step.place.map(|place| place as usize);
        let held = held
            .filter(|&place| self.watches.get(place).is_some_and(|it| it.key == key))
            .or_else(|| self.place(key));
        let picked = || (is_picked && !is_within).then(|| self.pick(now, step)).flatten();
        let Some(place) = held.or_else(picked) else { return Narrower::Calm };
        // It is followed only so that its attack can end.
        if self.watches[place].owner.is_exempt {
            return Narrower::Calm;
        }
        if is_within && !self.watches[place].is_attacked || narrower == Narrower::NamedHost {
            self.watches[place].withheld = Some(now);
            return Narrower::Calm;
        }
        let (watch, router) = (&mut self.watches[place], &mut self.routers[entry.router as usize]);

        // Each further quarter of its share halves what a router may add.
        let over = router.entries.saturating_sub(if watch.log.len() < BUSY_KEY {
            4 * self.share
        } else {
            self.share
        });
        if over > 0 {
            // But no class of a key is left blind, or the largest floods would be the first to pass for over.
            // A backlog is read router by router, so the log can be ahead of this sample.
            let is_recent =
                |it: &&Entry| (now as u32).wrapping_sub(it.at).cast_signed() < SPARED_MS.cast_signed();
            let recent = watch.log.iter().rev().take(BUSY_KEY).take_while(is_recent);
            let recent = recent
                .filter(|it| it.class == entry.class)
                .step_by(SPARED[usize::from(!key.is_host())])
                .skip(1);
            let halvings = recent.take((1 + 4 * over / self.share).min(24) as usize).count();
            let factor = (1u64 << halvings) as f32;
            if self.dice.roll() * factor >= 1.0 {
                return Narrower::of(watch);
            }
            entry.weight *= factor;
        }
        router.entries += 1;
        self.kept += 1;
        let care = self.cares[entry.class as usize].scaled(step.fineness);
        let mut has_risen = watch.push(entry, &care, self.doubt);
        if watch.owner.has_ceiling {
            let limits = &self.prefixes.owner(watch.owner).limits;
            let of =
                |ceiling: Option<u64>, amount: f32| ceiling.map_or(0.0, |ceiling| amount / ceiling as f32);
            let bits = entry.weight * 8.0 * f32::from(entry.length);

            let seconds = of(limits.ceiling_pps, entry.weight).max(of(limits.ceiling_bps, bits));
            has_risen |=
                key.is_host() && watch.volume.add(entry.at, seconds, self.part / 2.0, self.part / 16.0);
        }
        if has_risen {
            if watch.fresh[0] == 0 {
                self.woken.push(key);
            }
            watch.rise(entry.class);
        }
        Narrower::of(watch)
    }

    #[cold]
    fn pick(&mut self, now: Millis, &Step { key, owner, entry, .. }: &Step) -> Option<usize> {
        let owner = owner.or_else(|| self.prefixes.find(key.first())).filter(|owner| !owner.is_exempt)?;
        // The hosts of a large carpet would fill the table.
        if self.room.chance(now, entry.router) <= 0.0 || self.is_covered(key, owner) {
            return None;
        }
        let place = self.watch(now, key, owner);
        // This sample tells the length of its class here. Its weight is not taken, since a liar's has no bound.
        let share = |care: &Care, weight| care.share(weight, entry.length, key.is_host());
        self.watches[place].shared[entry.class as usize].prior =
            self.prior(now, key, owner, entry.class, share);
        self.on_picked(now, place, entry.router);
        self.place(key)
    }
}

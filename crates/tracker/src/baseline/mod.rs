//! What is normal for one key, by router and class.
//!
//! Each router has its own rows, so a liar can poison only its own. A busy block is seldom seen by most of a
//! thousand routers, and those share a pool, to which each can add only a few samples' worth.

pub mod areas;
pub mod level;
pub mod levels;
pub mod sharing;
pub mod surplus;

use floodwatch_model::shape::{CLASSES, Class, Shape};
use floodwatch_rule::tiers::is_service;

use self::areas::Areas;
use self::level::Level;
use self::levels::{LEVELS, Levels};
use self::surplus::Surpluses;
use crate::classes::ClassSet;
use crate::prefix::Prefix;
use crate::routers::{PICKING_MS, RouterIndex, Routers};
use crate::thresholds::LEAST_LEARNED_MS;
use crate::time::{LONGEST_WINDOW_MS, Ms, seconds};

/// How many levels the lengths of a key's packets share.
pub const LENGTH_LEVELS: usize = LEVELS;

/// One router's baseline for one class, in packets a second.
#[derive(Clone, Copy, Debug)]
pub struct Row {
    pub router: RouterIndex,
    pub class: Class,
    pub level: Level,
    /// The usual level, less any slow ramp.
    pub baseline_pps: f32,
}

impl Row {
    #[inline]
    pub fn new(router: RouterIndex, class: Class, level: Level) -> Self {
        Self { router, class, level, baseline_pps: level.usual() }
    }

    /// What a rise in the shape is measured against. A service may grow to any size.
    #[inline]
    pub fn baseline_pps_for(&self, shape: Shape) -> f32 {
        if is_service(shape) { self.level.usual() } else { self.baseline_pps }
    }

    #[inline]
    pub fn order(&self) -> (RouterIndex, Class) {
        (self.router, self.class)
    }
}

/// The part of a class's baseline that belongs to no router, in samples a second.
#[derive(Clone, Copy, Debug, Default)]
pub struct Shared {
    /// What the key had before it was followed. It fades as the rest is learned.
    pub prior: f32,
    /// What the routers with no row of their own have.
    pub pool: Level,
    /// The usual level of the pool, less any slow ramp.
    pub pool_baseline: f32,
}

impl Shared {
    pub fn pool_baseline_for(&self, shape: Shape) -> f32 {
        if is_service(shape) { self.pool.usual() } else { self.pool_baseline }
    }
}

#[derive(Clone, Default)]
pub struct Baselines {
    /// Sorted by router and class.
    pub rows: Vec<Row>,
    pub shared: [Shared; CLASSES],
    /// How many samples a second can be of one length. Without this, a flood of one size would have to outgrow all
    /// sizes of its class. Collisions can only add, and at worst the whole baseline counts.
    pub lengths: Option<Box<Levels>>,
    /// A host has none.
    pub areas: Areas,
    pub surpluses: Surpluses,
    pub relearning: Option<Relearning>,
    /// How much time they cover. While that is none, the key is cold: it may always have been busy.
    pub exposure_ms: Ms,
    /// Samples that passed before this were not counted for the key. None if they always were.
    pub watched_from: Option<Ms>,
    /// The second, by the routers' clock, up to which the key has learned or must never learn.
    pub learned_second: u32,
    /// The day that the first of each level's peaks is for.
    pub day: u32,
}

/// A flood that began on a cold key has kept its classes from ever being learned. They are cold from its end on, and
/// the other classes stay as warm as they have become.
#[derive(Clone, Copy)]
pub struct Relearning {
    pub victim: Prefix,
    pub classes: ClassSet,
    pub from: Ms,
    /// By [`Routers::learned_ms`], every busy key in the victim has been picked and has learned something by then.
    until_learned_ms: Ms,
}

impl Relearning {
    pub fn new(now: Ms, victim: Prefix, classes: ClassSet, routers: &Routers) -> Self {
        Self {
            victim,
            classes,
            from: now,
            until_learned_ms: routers.learned_ms() + LONGEST_WINDOW_MS + PICKING_MS,
        }
    }
}

impl Baselines {
    /// None unless some classes are still cold.
    pub fn cold_classes(&self, routers: &Routers) -> Option<Relearning> {
        self.relearning.filter(|it| routers.learned_ms() < it.until_learned_ms)
    }

    /// Whether the class is still cold at one router.
    pub fn is_relearning(&self, class: Class, router: RouterIndex, routers: &Routers) -> bool {
        self.relearning.is_some_and(|it| {
            it.classes.has(class) && self.learned_since(Some(it.from), router, routers) < LEAST_LEARNED_MS
        })
    }

    pub fn is_warm(&self) -> bool {
        self.exposure_ms > 0
    }

    /// Whether they say what one router usually has. A cache tells of its past late, and a router may have been silent.
    #[inline]
    pub fn has_learned(&self, router: RouterIndex, routers: &Routers) -> bool {
        routers[router].is_warm() && self.learned_ms(router, routers) >= LEAST_LEARNED_MS
    }

    /// How much of one router's time they cover.
    #[inline]
    pub fn learned_ms(&self, router: RouterIndex, routers: &Routers) -> Ms {
        self.learned_since(self.watched_from, router, routers)
    }

    #[inline]
    fn learned_since(&self, from: Option<Ms>, router: RouterIndex, routers: &Routers) -> Ms {
        let unlearned_ms = routers.learnable_since(self.learned_second, Some(router));
        routers[router].exposure_since(from) - unlearned_ms
    }

    /// Drops all that is known of some classes, their peaks included. The levels of lengths are only upper bounds, and stay.
    pub fn forget(&mut self, classes: ClassSet) {
        self.rows.retain(|row| !classes.has(row.class));
        self.surpluses.0.retain(|(_, slot), _| !slot.class().is_some_and(|class| classes.has(class)));
        classes.iter().for_each(|class| self.shared[class as usize] = Shared::default());
        let areas = self.areas.iter_mut().filter(|&(class, _)| classes.has(class));
        areas.for_each(|(_, levels)| *levels = Levels::default());
    }

    /// The log has nothing from before now, and that time must not be learned as a lull.
    pub fn learn_only_the_future(&mut self, routers: &Routers) {
        self.learned_second = routers.second + seconds(LONGEST_WINDOW_MS).ceil() as u32;
    }

    /// The most samples a second that are usually of this class and length.
    pub fn of_length(&self, class: Class, length: u16) -> f32 {
        self.lengths.as_ref().map_or(0.0, |lengths| lengths.usual_of(length_place(class, length)))
    }

    /// Those of its lengths, and of each grid's areas.
    pub fn all_shared_mut(&mut self) -> impl Iterator<Item = &mut Levels> {
        self.lengths.as_deref_mut().into_iter().chain(self.areas.iter_mut().map(|(_, levels)| levels))
    }

    /// Moves the peaks on to `day`. A clock that has gone back moves nothing.
    pub fn set_day(&mut self, day: u32) {
        if let days @ 1.. = day.saturating_sub(std::mem::replace(&mut self.day, day)) {
            let pass = |level: &mut Level| level.pass_days(days as usize);
            self.rows.iter_mut().for_each(|row| pass(&mut row.level));
            self.shared.iter_mut().for_each(|shared| pass(&mut shared.pool));
            self.surpluses.0.values_mut().for_each(pass);
            self.all_shared_mut().for_each(|levels| levels.change(|all| all.iter_mut().for_each(pass)));
        }
    }
}

/// How far a mean of so much time may be short, in samples a second: as if it had missed two.
pub fn doubt_per_s(exposure_ms: Ms) -> f32 {
    2.0 / seconds(exposure_ms.max(LEAST_LEARNED_MS))
}

/// Whether any shape of the class is of one length.
#[inline]
pub fn has_lengths(class: Class) -> bool {
    matches!(class, Class::Ack | Class::Request | Class::Udp | Class::Service | Class::Other)
}

#[inline]
pub fn length_place(class: Class, length: u16) -> usize {
    let mixed = (u32::from(length) | (class as u32) << 16).wrapping_mul(0x9e37_79b1);
    (mixed >> (32 - LENGTH_LEVELS.ilog2())) as usize
}

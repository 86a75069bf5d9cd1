//! The one rule: is it a flood without the f loudest routers?
//!
//! Every figure is trimmed by its own size, so a liar gains nothing by being loud in one and quiet in another.

use floodwatch_model::attack::{REFLECTORS, Vector};
use floodwatch_model::claim::{Finding, Row, Shape, Size, Table, WINDOWS_MS};
use floodwatch_model::groups::Limits;
use ipnet::IpNet;

use super::carpet;
use super::tiers::{self, Demand, times};
use super::trim::{excess, share_out, trimmed};

/// Traffic that spans no more than this is one burst: 50 ms, and a little for jitter in its delivery.
pub const BURST_MS: u16 = 54;
/// A long window remembers a flood that is over. Only this long after its last samples does it still count.
pub const RECENT_MS: u16 = 2000;

/// A flood goes on while it has this share of the rate that began it. Otherwise one at the limit would flap.
const LASTING_SHARE: f32 = 0.75;

/// The rises that are tested for, as multiples of the normal. The first breaks even at three times the normal;
/// the others need fewer samples where the normal is near nothing.
const RISES: [f32; 3] = [7.0, 30.0, 300.0];
/// The log-likelihood ratio that a rise must reach. Calm traffic does that once in e^NATS windows, at the most.
const NATS: f32 = 18.0;
/// Calm traffic seldom has a certain shape, so far fewer windows get the chance.
const CERTAIN_NATS: f32 = 11.0;
/// What a sender with only some of a group's members needs before it asks the judges to add them up.
const PROMISING_NATS: f32 = 6.0;

/// The loudest rows of a table that are sent.
pub const ROWS: usize = 24;

/// Whether the rows of senders that each have `here` of a roster can together outnumber the liars.
pub fn tables_add_up(here: usize, roster: usize, liars: usize) -> bool {
    roster.div_ceil(here) * ROWS > liars
}

/// Whom a table is about, and how far its routers are trusted.
#[derive(Clone, Copy, Debug)]
pub struct Case<'a> {
    pub key: IpNet,
    pub limits: &'a Limits,
    pub liars: usize,
    /// The nats that the rows gained because only senders with a rise sent theirs.
    pub selection: f32,
    /// Whether a flood on the key is confirmed already.
    pub is_ongoing: bool,
}

impl Case<'_> {
    /// A confirmed flood, or else one that is there only with the loudest routers.
    pub fn weigh(&self, table: &Table) -> Option<Finding> {
        let confirmed = self.weigh_without(self.liars, table);
        // With the loudest rows kept, forgiving hundreds of the lowest would leave only the noise.
        let trusting = Self { liars: self.liars.min(1 + table.rows.len() / 32), ..*self };
        confirmed.or_else(|| (self.liars > 0).then(|| trusting.weigh_without(0, table)).flatten())
    }

    /// Whether the table could be `share` of a flood. It ignores what other traffic explains: if only the
    /// senders whose samples happen to look hostile spoke up, their sum would look hostile too.
    pub fn is_promising(&self, table: &Table, share: f32) -> bool {
        let limit = times(tiers::limit(table.shape, self.key, self.limits), share);
        self.rise(0, table) >= PROMISING_NATS
            && Timing::of(table, 0).is_some_and(|timing| timing.reaches(limit, table, 0))
    }

    /// Whether it is worth working out a table's times, sources and hosts.
    pub fn could_stand(&self, table: &Table, must_confirm: bool) -> bool {
        let limit = tiers::limit(table.shape, IpNet::from(self.key.addr()), self.limits);
        Timing::default().reaches(limit, table, 0)
            && self.stands(if must_confirm { self.liars } else { 0 }, table).is_some()
    }

    /// How much longer the traffic must last, if that may be all that it lacks to be confirmed.
    pub fn unripe_ms(&self, table: &Table, is_spread: bool) -> Option<u16> {
        let loudest = if is_spread { 0 } else { self.liars };
        let timing = self.stands(loudest, table).and_then(|_| Timing::of(table, loudest))?;
        timing.last.saturating_add(BURST_MS + 1).checked_sub(timing.first).filter(|&wait| wait > 0)
    }

    /// The samples that are left and how many of them nothing explains, if that is enough, and a rise.
    fn stands(&self, loudest: usize, table: &Table) -> Option<(f32, f32)> {
        let demand = Demand::of(table.shape);
        let samples = trimmed(table.rows.iter().map(|row| row.samples as f32), loudest);
        if self.limits.is_exempt || samples < demand.samples {
            return None;
        }
        let unexplained =
            excess(table.rows.iter().map(unexplained), loudest, self.liars, demand.most_explained());
        let nats = self.selection + if demand.is_certain { CERTAIN_NATS } else { NATS };
        let unexplained = unexplained - table.normal - table.explained + 0.5;
        (unexplained >= demand.samples && self.rise(loudest, table) >= nats).then_some((samples, unexplained))
    }

    fn weigh_without(&self, loudest: usize, table: &Table) -> Option<Finding> {
        let ((samples, unexplained), demand) = (self.stands(loudest, table)?, Demand::of(table.shape));
        let timing = Timing::of(table, loudest)
            .filter(|timing| timing.first > timing.last.saturating_add(BURST_MS))?;
        let is_host = self.key.prefix_len() == self.key.max_prefix_len();
        let floors = || timing.multiple_of(tiers::floor(self.key.addr().into(), self.limits), table, loudest);
        let victim = if is_host { self.key } else { carpet::name(self.key, table, loudest, floors())? };
        let reaches = |limit| timing.reaches(limit, table, loudest);
        // The rate must be beyond the noise of sampling, and most of all where nothing else marks a flood.
        let doubt = 1.0 + if tiers::is_service(table.shape) { 4.0 } else { 2.0 } * noise(table, loudest);
        let share = if self.is_ongoing { LASTING_SHARE } else { doubt };
        if !reaches(times(tiers::limit(table.shape, victim, self.limits), share)) {
            return None;
        }
        let normal = table.normal + trimmed(table.rows.iter().map(|row| row.normal.max(0.0)), loudest);
        let is_large = reaches(tiers::ceiling(victim, self.limits));
        let needed = if is_large { demand.samples } else { demand.samples_if_small };
        // Scans and tests come from a few sources. They stay far below the ceiling, and scans are of prefixes.
        let many = if is_host { demand.sources } else { demand.sources.max(2.0 * demand.sources.min(8.0)) };
        let needs_sources = !(demand.is_certain && is_host && is_large);
        if unexplained < needed || needs_sources && sources(table, loudest, normal / samples) < many {
            return None;
        }
        let (vectors, source_ports) = vectors(table, loudest)?;
        // The windows that pass are the lucky ones, so their rate is taken at its lower bound.
        let surely = (unexplained.min(samples) - 2.0 * samples.sqrt()).max(0.0);
        let hold_ms = hold_ms(
            surely * 1e3 / f32::from(timing.lasted.saturating_sub(timing.last).max(BURST_MS)),
            needed,
        );

        Some(Finding {
            victim,
            is_confirmed: loudest == self.liars,
            vectors,
            source_ports,
            first_ms: timing.first,
            latest_ms: timing.latest,
            hold_ms,
        })
    }

    /// Poisson's log-likelihood ratio for the likeliest of the rises.
    ///
    /// It is a sum of each router's excess over its own normal, trimmed as such. So a liar that repeats a busy
    /// router's traffic adds nothing, and one that poisons its normal takes away one sample.
    fn rise(&self, loudest: usize, table: &Table) -> f32 {
        let nats = |rise: f32| {
            let even = (rise - 1.0) / rise.ln();
            let each = table.rows.iter().map(|row| row.samples as f32 - even * row.normal.max(0.0));
            rise.ln() * (excess(each, loudest, self.liars, 1.0) - even * table.normal)
        };
        RISES.into_iter().map(nats).fold(f32::MIN, f32::max)
    }
}

/// Other traffic that has left a router, as in a failover, is no evidence beyond the noise of one sample.
pub fn unexplained(row: &Row) -> f32 {
    row.samples as f32 - row.normal.max(0.0) - row.explained.max(-1.0)
}

/// The calm that ends a flood: 2 s from 20 samples a second, and 15 s under 7. It is longer for a shape that
/// needs many `samples`, since a restarted collector must have had the time to find it again.
pub fn hold_ms(samples_per_s: f32, samples: f32) -> u16 {
    let seconds = (2.0 * (20.0 / samples_per_s).powi(2)).max(2.0 * samples / samples_per_s);
    (seconds.clamp(2.0, 15.0) * 1e3) as u16
}

/// How many of a flood's earliest or latest samples may be strays, given the calm traffic among them.
pub fn strays(samples: f32, normal: f32) -> f32 {
    (samples / 32.0 + normal + 3.0 * normal.sqrt()).min(samples / 2.0 - 0.5).floor().max(0.0)
}

/// A flood's ages, as in a [`Row`], that the loudest routers cannot stretch.
#[derive(Default)]
struct Timing {
    first: u16,
    last: u16,
    latest: u16,
    /// `first`, with the time that the skipped samples took.
    lasted: u16,
}

impl Timing {
    /// None unless the traffic is recent.
    fn of(table: &Table, loudest: usize) -> Option<Self> {
        let mut counts: Vec<u32> = table.rows.iter().map(|row| row.samples).collect();
        let place = counts.len().checked_sub(loudest + 1)?;
        let most = *counts.select_nth_unstable(place).1;
        let samples = trimmed(table.rows.iter().map(|row| row.samples as f32), loudest);
        let normal = table.normal + trimmed(table.rows.iter().map(|row| row.normal), loudest);
        // Rows count for no more than the loudest that is kept, so the liars' together stay within this.
        let skipped = strays(samples, normal.max(0.0)) + loudest as f32 * most as f32;
        let rank = |order: fn(&Row) -> i32| {
            let mut rows: Vec<_> = table.rows.iter().map(|row| (order(row), row.samples.min(most))).collect();
            rows.sort_unstable();
            let mut sum = 0.0;
            let found = rows.into_iter().find(|row| {
                sum += row.1 as f32;
                sum > skipped
            });
            found.map(|row| row.0.unsigned_abs() as u16)
        };
        let first = rank(|row| -i32::from(row.first_ms))?;
        let counted = samples + loudest as f32 * most as f32;
        // A start that is dated late raises the rate, and for a service the rate is all there is to go by.
        let share = if tiers::is_service(table.shape) { 0.0 } else { 1.0 - skipped / counted };
        let lasted = (f32::from(first.max(1)) / share.max(0.0)) as u32;
        Some(Self {
            first,
            lasted: lasted.min(WINDOWS_MS[usize::from(table.window)]) as u16,
            last: rank(|row| row.last_ms.into())?,
            latest: rank(|row| row.latest_ms.into()).filter(|&latest| latest <= RECENT_MS)?,
        })
    }

    /// What has lasted under a second needs a higher rate, by the root of how short it is.
    fn reaches(&self, limit: Size, table: &Table, loudest: usize) -> bool {
        self.multiple_of(limit, table, loudest) * self.seconds().sqrt().min(1.0) >= 1.0
    }

    fn seconds(&self) -> f32 {
        f32::from(self.lasted.max(BURST_MS)) / 1e3
    }

    /// How many times `limit` the rate is, in packets or in bits.
    fn multiple_of(&self, limit: Size, table: &Table, loudest: usize) -> f32 {
        // A row that began earlier counts only for its share of this time.
        let sum = |figure: fn(&Row) -> f32| {
            let share =
                |row: &Row| f32::from(self.lasted.max(1)) / f32::from(row.first_ms.max(self.lasted).max(1));
            trimmed(table.rows.iter().map(|row| figure(row).max(0.0) * share(row)), loudest)
        };
        (sum(|row| row.packets) / limit.pps).max(sum(|row| row.bits) / limit.bps) / self.seconds()
    }
}

/// The relative deviation of a rate. A few samples of a coarse router can outweigh all those of the fine ones.
fn noise(table: &Table, loudest: usize) -> f32 {
    let packets = trimmed(table.rows.iter().map(|row| row.packets.max(0.0)), loudest).max(1.0);
    let each =
        table.rows.iter().map(|row| (row.packets.max(0.0) / packets).powi(2) / row.samples.max(1) as f32);
    trimmed(each, loudest).sqrt()
}

/// The distinct sources of the rise. Calm traffic of the same shape has many, so its share is taken off.
fn sources(table: &Table, loudest: usize, calm_share: f32) -> f32 {
    let mut sources: Vec<_> = table.rows.iter().map(|row| row.sources.clone()).collect();
    let calm = calm_share * trimmed(sources.iter().map(|sources| sources.len() as f32), loudest);
    share_out(&mut sources.iter_mut().collect::<Vec<_>>());
    trimmed(sources.iter().map(|sources| sources.len() as f32), loudest) - (calm + 3.0 * calm.sqrt()).floor()
}

/// None for later fragments that follow no amplifier's answer.
fn vectors(table: &Table, loudest: usize) -> Option<(Vec<Vector>, Vec<u16>)> {
    let among = |reflectors: u32| {
        trimmed(
            table.rows.iter().filter(|row| row.reflectors & reflectors != 0).map(|row| row.samples as f32),
            loudest,
        )
    };
    let least = if table.shape == Shape::Amplified {
        among(u32::MAX) / 16.0
    } else {
        trimmed(table.rows.iter().map(|row| row.samples as f32), loudest) / 2.0
    };
    // Filters are built from these ports, so a liar must not be able to add one.
    let (source_ports, vectors): (Vec<_>, Vec<_>) = (0..REFLECTORS.len())
        .filter(|&place| among(1 << place) > least)
        .map(|place| REFLECTORS[place])
        .unzip();
    match table.shape {
        Shape::Amplified if table.rows.iter().all(|row| row.reflectors == 0) => None,
        Shape::OnePort(port) => Some((vec![Vector::Reflection], vec![port])),
        _ if !vectors.is_empty() => Some((vectors, source_ports)),
        shape => Some((vec![tiers::vector(shape)], source_ports)),
    }
}

/// Adds another shape or window of the same key to what has been found. What is confirmed counts alone.
pub fn combine(found: &mut Option<Finding>, other: Finding) {
    let Some(found) = found.as_mut().filter(|found| found.is_confirmed >= other.is_confirmed) else {
        *found = Some(other);
        return;
    };
    if found.is_confirmed == other.is_confirmed {
        if other.victim.contains(&found.victim) {
            found.victim = other.victim;
        }
        join(&mut found.vectors, &other.vectors);
        join(&mut found.source_ports, &other.source_ports);
        // Both are then said of the same packets.
        if found.vectors.contains(&Vector::Reflection) {
            found.vectors.retain(|&vector| vector != Vector::Udp);
        }
        // A longer window has more calm traffic to mistake for the start.
        found.first_ms = found.first_ms.min(other.first_ms);
        found.latest_ms = found.latest_ms.min(other.latest_ms);
        found.hold_ms = found.hold_ms.min(other.hold_ms);
    }
}

pub(super) fn join<T: Ord + Copy>(set: &mut Vec<T>, more: &[T]) {
    set.extend(more);
    set.sort_unstable();
    set.dedup();
}

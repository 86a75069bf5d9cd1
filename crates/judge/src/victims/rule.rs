//! The one rule: is it a flood without the f loudest routers?
//!
//! Every figure is trimmed by its own size, so a liar gains nothing by being loud in one and quiet in another.

use floodwatch_model::attack::{REFLECTORS, Vector};
use floodwatch_model::claim::{Finding, Row, Shape, Size, Table, WINDOWS_MS};
use floodwatch_model::groups::Limits;
use floodwatch_rule::poisson::{Count, by_chance, rise_nats};
use floodwatch_rule::sources::Traffic;
use ipnet::IpNet;

use super::carpet;
use super::tiers::{self, Demand, times};
use super::timing::Timing;
pub use super::timing::{BURST_MS, RECENT_MS, strays};
use super::trim::{excess, share_out, trimmed};

/// Each window is this many times as long as the one before.
const SHORTER: f32 = (WINDOWS_MS[3] / WINDOWS_MS[2]) as f32;

/// A flood goes on while it has this share of the rate that began it. Otherwise one at the limit would flap.
const LASTING_SHARE: f32 = 0.75;

/// What a sender with only some of a group's members needs before it asks the judges to add them up.
const PROMISING_NATS: f32 = 6.0;

/// Weighing so many rows again and again is worth no more than a millisecond saved.
const ROWS_A_MS: usize = 128;

/// How long two carpets have to show their own names, before the prefix around them is named.
const HALVES_MS: u16 = 1000;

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
    /// Whether one sender made the table from all of the group's routers.
    pub has_whole_group: bool,
    /// The nats that the rows gained because only senders with a rise sent theirs.
    pub selection: f32,
    /// Whether a flood on the key is confirmed already.
    pub is_ongoing: bool,
    /// The carpets in it that are under attack.
    pub open: &'a [IpNet],
    /// A confirmed carpet that has all of the table's samples. They need not be spread over it.
    pub inside: Option<IpNet>,
}

/// What a table shows without its loudest rows.
struct Rise {
    samples: f32,
    unexplained: f32,
    /// How many hosts it could hold at their floor.
    floors: f32,
    timing: Timing,
}

impl Case<'_> {
    /// A confirmed flood, or else one that is there only with the loudest routers.
    pub fn weigh(&self, table: &Table) -> Option<Finding> {
        self.weigh_part(table, &[])
    }

    /// Between those two it tries each of `depths`, for a sender that has only part of the group.
    pub fn weigh_part(&self, table: &Table, depths: &[usize]) -> Option<Finding> {
        let demand = Demand::of(table.shape);
        let without = |liars| Self { liars, ..*self }.weigh_without(liars, table, demand);
        let partly = || depths.iter().map_while(|&liars| without(liars)).last();
        // With the loudest rows kept, forgiving hundreds of the lowest would leave only the noise.
        let trusting = Self { liars: self.liars.min(1 + table.rows.len() / 32), ..*self };
        let unconfirmed = || (self.liars > 0).then(|| trusting.weigh_without(0, table, demand)).flatten();
        let found = without(self.liars).or_else(partly).or_else(unconfirmed)?;
        Some(Finding { is_confirmed: found.left_out as usize == self.liars, ..found })
    }

    /// Whether the table lacks only more of the same samples to be a confirmed flood.
    pub fn is_suspect(&self, table: &Table) -> bool {
        let demand = Demand::of(table.shape).for_suspicion();
        demand.is_some_and(|demand| self.weigh_without(self.liars, table, demand).is_some())
    }

    /// Whether the table could be `share` of a flood. It ignores what other traffic explains: if only the
    /// senders whose samples happen to look hostile spoke up, their sum would look hostile too.
    pub fn is_promising(&self, table: &Table, share: f32) -> bool {
        let limit = times(self.limit(self.key, table, 0).0, share);
        self.rise(0, table) >= PROMISING_NATS
            && Timing::of(table, 0).is_some_and(|timing| timing.reaches(limit, table, 0))
    }

    /// Whether it is worth working out a table's times, sources and hosts.
    pub fn could_stand(&self, table: &Table, loudest: usize, demand: Demand) -> bool {
        let limit = tiers::limit(table.shape, IpNet::from(self.key.addr()), self.limits);
        Timing::default().reaches(limit, table, 0) && self.stands(loudest, table, demand).is_some()
    }

    /// How much longer the traffic must last, if that may be all that it lacks to be confirmed.
    pub fn unripe_ms(&self, table: &Table, is_spread: bool) -> Option<u16> {
        let loudest = if is_spread { 0 } else { self.liars };
        let timing =
            self.stands(loudest, table, Demand::of(table.shape)).and_then(|_| Timing::of(table, loudest))?;
        // From then on, any datagram can show it.
        (timing.first <= timing.last.saturating_add(BURST_MS))
            .then(|| (BURST_MS + 1).saturating_sub(timing.first).max((table.rows.len() / ROWS_A_MS) as u16))
    }

    /// The samples that are left and how many of them nothing explains, if that is enough, and a rise.
    fn stands(&self, loudest: usize, table: &Table, demand: Demand) -> Option<(f32, f32)> {
        let samples = trimmed(table.rows.iter().map(|row| row.samples as f32), loudest);
        if self.limits.is_exempt || samples < demand.samples {
            return None;
        }
        let unexplained =
            excess(table.rows.iter().map(unexplained), loudest, self.liars, demand.most_explained());
        let nats = self.selection + demand.nats;
        let unexplained = unexplained - table.normal - table.explained + 0.5;
        (unexplained >= demand.samples && self.rise(loudest, table) >= nats).then_some((samples, unexplained))
    }

    fn weigh_without(&self, loudest: usize, table: &Table, demand: Demand) -> Option<Finding> {
        let (samples, unexplained) = self.stands(loudest, table, demand)?;
        let timing = Timing::of(table, loudest)
            .filter(|timing| timing.first > timing.last.saturating_add(BURST_MS))?;
        let floors = timing.multiple_of(tiers::floor(self.key.addr().into(), self.limits), table, loudest);
        let rise = Rise { samples, unexplained, floors, timing };
        if let Some(victim) = self.inside.or(self.is_host().then_some(self.key)) {
            return self.weigh_as(victim, loudest, table, demand, &rise);
        }
        let extent = carpet::extent(self.key, self.open, table, loudest, floors)?;
        let half = |&half: &IpNet| {
            let hosts = carpet::hosts(self.key, half);
            self.weigh_without(loudest, &carpet::cut(table, |host| hosts.contains(&host)), demand)
        };
        let is_whole = extent.is_carpet && (extent.halves.is_empty() || rise.timing.first >= HALVES_MS);
        let whole = || is_whole.then(|| self.weigh_as(extent.prefix, loudest, table, demand, &rise))?;
        // The time since a flood has stopped must not put its hosts under their floor.
        let Timing { lasted, latest, .. } = rise.timing;
        let floors =
            floors * f32::from(lasted.max(BURST_MS)) / f32::from(lasted.saturating_sub(latest).max(BURST_MS));
        let is_one_name = |_: &Finding| {
            self.open.contains(&extent.prefix)
                || carpet::is_beyond_scatter(self, extent.prefix, table, loudest, floors)
        };
        extent.halves.iter().find_map(half).or_else(|| whole().filter(is_one_name))
    }

    fn is_host(&self) -> bool {
        self.key.prefix_len() == self.key.max_prefix_len()
    }

    /// A host inside a carpet is not followed by itself, so a table must only put that host above its own limit.
    /// With whose limit it is.
    fn limit(&self, victim: IpNet, table: &Table, loudest: usize) -> (Size, IpNet) {
        let limit = tiers::limit(table.shape, victim, self.limits);
        let share = self.inside.map_or(0.0, |_| carpet::share_of_one_host(table, loudest));
        if share <= 0.5 {
            return (limit, victim);
        }
        let host = victim.addr().into();
        let own = times(tiers::limit(table.shape, host, self.limits), share.recip());
        (Size { pps: limit.pps.min(own.pps), bps: limit.bps.min(own.bps) }, host)
    }

    fn weigh_as(
        &self,
        victim: IpNet,
        loudest: usize,
        table: &Table,
        demand: Demand,
        &Rise { samples, unexplained, floors, ref timing }: &Rise,
    ) -> Option<Finding> {
        let is_host = self.is_host();
        let reaches = |limit| timing.reaches(limit, table, loudest);
        let normal = table.normal + trimmed(table.rows.iter().map(|row| row.normal.max(0.0)), loudest);
        let (limit, limited) = self.limit(victim, table, loudest);
        let usual =
            timing.multiple_of(limit, table, loudest) * timing.share_of_window(table) * normal / samples;
        let limit = times(limit, tiers::headroom(table.shape, limited, self.limits, usual));
        let share = if self.is_ongoing {
            LASTING_SHARE
        } else {
            1.0 + demand.doubt(self.limits) * noise(table, loudest)
        };
        if !reaches(times(limit, share)) {
            return None;
        }
        let ceilings = |count| reaches(times(tiers::ceiling(victim, self.limits), count));
        let is_large = ceilings(if self.is_ongoing { LASTING_SHARE } else { demand.small });
        let against_calls = demand.samples_against_calls(timing.pps(table, loudest))
            * if self.is_ongoing { LASTING_SHARE } else { 1.0 };
        let needed = against_calls.max(if is_large { demand.samples } else { demand.samples_if_small });
        let surely_over = if self.is_ongoing { LASTING_SHARE } else { 1.0 + 4.0 * noise(table, loudest) };
        let connections = table.rows.iter().filter(|_| is_host).map(|row| row.spread as f32);
        let traffic = Traffic {
            shape: table.shape,
            is_to_host: is_host,
            ceilings: timing.counted_multiple(tiers::ceiling(victim, self.limits), table, loudest)
                / surely_over,
            lone_connections: trimmed(connections, loudest),
        };
        let many = traffic.sources_needed(demand);
        if unexplained < needed || many > 0.0 && sources(table, loudest, normal / samples) < many {
            return None;
        }
        // The longest window is for thin floods. A heavy one that is still on stands in the next, and one that is
        // over must not be revived by what little comes after it.
        let plenty = if self.is_ongoing { 2.0 * SHORTER } else { SHORTER };
        let wanted = needed.max(if is_host { 32.0 } else { carpet::samples_needed(floors).max(32.0) });
        if usize::from(table.window) + 1 == WINDOWS_MS.len()
            && unexplained >= plenty * wanted
            && self.rise(loudest, table) >= 2.0 * plenty * demand.nats
            && reaches(times(limit, 2.0))
        {
            return None;
        }
        let (vectors, source_ports) = vectors(table, loudest)?;
        // The windows that pass are the lucky ones, so their rate is taken at its lower bound.
        let surely = (unexplained.min(samples) - 2.0 * samples.sqrt()).max(0.0);
        let hold_ms = hold_ms(
            surely * 1e3 / f32::from(timing.lasted.saturating_sub(timing.last).max(BURST_MS)),
            against_calls.max(if ceilings(2.0) { demand.samples } else { demand.samples_if_small }),
        );

        Some(Finding {
            victim,
            is_confirmed: false,
            left_out: loudest as u32,
            vectors,
            source_ports,
            first_ms: timing.first.into(),
            latest_ms: timing.latest,
            hold_ms,
        })
    }

    fn rise(&self, loudest: usize, table: &Table) -> f32 {
        let counts = table.rows.iter().map(|row| Count { samples: row.samples as f32, expected: row.normal });
        rise_nats(counts, table.normal, loudest, self.liars)
    }
}

/// Other traffic that has left a router, as in a failover, is no evidence beyond the noise of one sample.
pub fn unexplained(row: &Row) -> f32 {
    row.samples as f32 - row.normal.max(0.0) - row.explained.max(-1.0)
}

/// The calm that ends a flood: 2 s from 20 samples a second, and 15 s under 7. It is longer for a shape that
/// needs many `samples`, since a restarted collector must have had the time to find it again.
pub fn hold_ms(samples_per_s: f32, samples: f32) -> u16 {
    let seconds =
        (2.0 * (20.0 / samples_per_s).powi(2)).max((samples + 4.0 * samples.sqrt()) / samples_per_s);
    (seconds.clamp(2.0, 15.0) * 1e3) as u16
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
    let evenly = calm_share * trimmed(sources.iter().map(|sources| sources.len() as f32), loudest);
    // A scan's few rows are cut short, and the many calm ones are not.
    let shared = table.normal / table.rows.iter().filter(|row| row.samples > 0).count().max(1) as f32;
    let calm_of = |row: &Row| {
        row.sources.len() as f32 * ((row.normal.max(0.0) + shared) / row.samples.max(1) as f32).min(1.0)
    };
    let calm = evenly.max(trimmed(table.rows.iter().map(calm_of), loudest));
    share_out(&mut sources.iter_mut().collect::<Vec<_>>());
    // Short lists hold more than their share of calm sources, so only sparse calm gets the benefit of the doubt.
    trimmed(sources.iter().map(|sources| sources.len() as f32), loudest)
        - (by_chance(calm) + (calm - 0.25).clamp(0.0, 0.75)).floor()
}

/// None for later fragments that follow no amplifier's answer.
fn vectors(table: &Table, loudest: usize) -> Option<(Vec<Vector>, Vec<u16>)> {
    let among = |reflectors: u32| {
        trimmed(
            table.rows.iter().filter(|row| row.reflectors & reflectors != 0).map(|row| row.samples as f32),
            loudest,
        )
    };
    let least = if table.shape.is_amplified() {
        among(u32::MAX) / 16.0
    } else {
        trimmed(table.rows.iter().map(|row| row.samples as f32), loudest) / 2.0
    };
    // Filters are built from these ports, so a liar must not be able to add one.
    let (source_ports, vectors): (Vec<_>, Vec<_>) = (0..REFLECTORS.len())
        .filter(|&place| among(1 << place) > least)
        .map(|place| REFLECTORS[place])
        .unzip();
    let flagged = table.rows.iter().filter(|row| !row.lacks_flags).map(|row| row.samples as f32);
    let flagless = table.rows.iter().filter(|row| row.lacks_flags).map(|row| row.samples as f32);
    match table.shape {
        // It may as well be SYNs, which the rule for `ack` would let through.
        shape
            if tiers::vector(shape) == Vector::Ack
                && trimmed(flagless, loudest) > trimmed(flagged, loudest) =>
        {
            Some((vec![Vector::Tcp], Vec::new()))
        }
        Shape::Amplified if table.rows.iter().all(|row| row.reflectors == 0) => None,
        Shape::OnePort(port) => Some((vec![Vector::Reflection], vec![port])),
        _ if !vectors.is_empty() => Some((vectors, source_ports)),
        shape => Some((vec![tiers::vector(shape)], source_ports)),
    }
}

/// Adds another shape or window of the same key to what has been found. The surest counts alone, and of two
/// carpets that lie apart the first.
pub fn combine(found: &mut Option<Finding>, other: Finding) {
    let sureness = |it: &Finding| if it.is_confirmed { u64::MAX } else { it.left_out.into() };
    let Some(found) = found.as_mut().filter(|found| sureness(found) >= sureness(&other)) else {
        *found = Some(other);
        return;
    };
    if sureness(found) == sureness(&other) && carpet::overlap(found.victim, other.victim) {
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

/// Gives a carpet the vectors of what `more` finds on its hosts, unless that began after the carpet had stopped.
pub fn add_vectors(carpet: &mut Finding, more: &Finding) {
    if more.first_ms >= carpet.latest_ms.into() {
        join(&mut carpet.vectors, &more.vectors);
        join(&mut carpet.source_ports, &more.source_ports);
    }
}

pub fn join<T: Ord + Copy>(set: &mut Vec<T>, more: &[T]) {
    set.extend(more);
    set.sort_unstable();
    set.dedup();
}

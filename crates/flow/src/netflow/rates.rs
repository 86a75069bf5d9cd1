//! The sampling rates and timeouts that one exporting process has announced, and which a record falls under.

use floodwatch_model::sample::Sample;
use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use super::fields::{Field, Fields, Values};
use super::sessions::Session;
use super::volume::Volume;
use crate::quality::MAX_PLAIN_RATE;
use crate::timing::{Micros, SECOND};

const MAX_SCOPES: usize = 2048;
/// What has missed so many of its announcements is overdue.
const MISSED: u32 = 3;
/// A process may repeat itself for this long as it starts, more often than it will later.
const START: Micros = 8 * SECOND;
/// A record that states a rate has one of these. All but the first are parts of a ratio.
pub const RATE_FIELDS: [Field; 6] = [
    Field::Rate,
    Field::PacketsTaken,
    Field::TimeTaken,
    Field::SampleSize,
    Field::Population,
    Field::Probability,
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Scope {
    Sampler(u64),
    Template(u16),
    Interface(u64),
    Everything,
}

/// What a record says about where it was sampled.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Origin {
    pub(super) session: u32,
    pub(super) template: u16,
    /// `None` if its template has no such element.
    pub(super) sampler: Option<u64>,
    /// Zero if it does not say.
    pub(super) interface: u64,
}

/// A point in time, or a span, which is also counted in rounds of the traffic's templates. Exporters repeat both
/// by the clock or by their datagrams, so neither count says alone that an announcement is overdue.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Time {
    rounds: u32,
    micros: Micros,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Rates {
    known: HashMap<Scope, Rate>,
    /// The rate of all samplers, and of all interfaces, if they agree. It serves records that name none.
    common: [Option<u32>; 2],
    /// Active timeouts in seconds, by template or for all.
    timeouts: HashMap<Option<u16>, u16>,
    /// Whether an options template has promised a rate.
    pub is_promised: bool,
    /// The longest that it has taken to repeat a rate, after its start.
    period: Option<Time>,
    #[serde(skip)]
    first_announced: Option<Micros>,
    #[serde(skip)]
    round: Time,
    /// Whether datagrams have been lost in this round, which may have held announcements.
    #[serde(skip)]
    pub has_lost: bool,
    #[serde(skip)]
    is_changed: bool,
    /// Whether a saved rate of 1, as 0.7.0 misread some, has been announced as higher since this was last taken.
    #[serde(skip)]
    pub has_begun_sampling: bool,
    #[serde(skip)]
    volume: Volume,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Rate {
    /// `None` once it is overdue or taken back.
    rate: Option<u32>,
    #[serde(skip)]
    announced: Option<Time>,
    /// False for one that was only restored.
    #[serde(skip)]
    is_heard: bool,
}

impl Rates {
    pub fn on_options(&mut self, now: Micros, fields: Fields, values: &Values) {
        let template = Some(values[Field::Template] as u16).filter(|&template| template != 0);
        if let Ok(timeout @ 1..) = u16::try_from(values[Field::ActiveTimeout]) {
            self.set_timeout(template, timeout);
        }
        if fields.has_any(RATE_FIELDS) {
            let scope = match (template, values[Field::Input]) {
                _ if fields.has(Field::Sampler) => Scope::Sampler(values[Field::Sampler]),
                (Some(template), _) => Scope::Template(template),
                (None, 0) => Scope::Everything,
                (None, interface) => Scope::Interface(interface),
            };
            self.set(scope, stated(fields, values), Some(now));
        }
    }

    /// Takes a record that has no rate of its own.
    #[inline]
    pub fn on_packets(&mut self, sample: &Sample, packets: u64) {
        self.volume.add(sample, packets);
    }

    pub fn set_timeout(&mut self, template: Option<u16>, seconds: u16) {
        if self.timeouts.len() < MAX_SCOPES || self.timeouts.contains_key(&template) {
            self.timeouts.insert(template, seconds);
        }
    }

    pub fn set(&mut self, scope: Scope, rate: Option<u32>, now: Option<Micros>) {
        // Those in use are announced again.
        if self.known.len() >= MAX_SCOPES && !self.known.contains_key(&scope) {
            self.known.clear();
        }
        let announced = now.map(|micros| Time { micros, ..self.round });
        self.first_announced = self.first_announced.or(now);
        let old = self.known.insert(scope, Rate { rate, announced, is_heard: now.is_some() });
        self.is_changed |= old.is_none_or(|old| old.rate != rate);
        self.has_begun_sampling |=
            old.is_some_and(|old| !old.is_heard && old.rate == Some(1)) && rate > Some(1);
        if let Some((now, then)) = announced.zip(old.and_then(|old| old.announced))
            && now.rounds > then.rounds
            && self.first_announced.is_some_and(|first| now.micros >= first + START)
        {
            self.volume.on_announced(now.micros);
            let Time { rounds, micros } = self.period.unwrap_or_default();
            let (rounds, micros) =
                (rounds.max(now.rounds - then.rounds), micros.max(now.micros - then.micros));
            self.period = Some(Time { rounds, micros });
        }
    }

    /// A template for traffic has been repeated.
    pub fn on_round(&mut self, now: Micros) {
        if now < self.round.micros + SECOND / 2 {
            return;
        }
        let rounds = self.round.rounds + u32::from(!std::mem::take(&mut self.has_lost));
        self.round = Time { rounds, micros: now };
        self.volume.on_round(now);
        let Some(period) = self.period else { return };
        let is_overdue = |it: &Rate| {
            it.announced.is_some_and(|then| {
                rounds - then.rounds > period.rounds.saturating_mul(MISSED)
                    && now - then.micros > period.micros.saturating_mul(MISSED.into())
            })
        };
        // A timer that has been lengthened holds back all the rates, and leaves the sampled packets as few.
        let are_all_overdue = self.known.values().filter(|it| it.rate.is_some()).all(is_overdue);
        for it in self.known.values_mut() {
            let Some(rate) = it.rate else { continue };
            it.announced.get_or_insert(self.round);
            if is_overdue(it) && !(are_all_overdue && self.volume.is_still_sampled(rate)) {
                (it.rate, self.is_changed) = (None, true);
            }
        }
        self.is_promised &= !self.is_changed || self.known.values().any(|it| it.rate.is_some());
    }

    /// Call it after a set of announcements. True if any record's rate may have changed.
    pub fn settle(&mut self) -> bool {
        if self.is_changed {
            let common = |is_of_kind: fn(&Scope) -> bool| {
                let mut rates = self.known.iter().filter(|it| is_of_kind(it.0)).filter_map(|it| it.1.rate);
                rates.next().filter(|&first| rates.all(|rate| rate == first))
            };
            self.common = [
                common(|it| matches!(it, Scope::Sampler(_))),
                common(|it| matches!(it, Scope::Interface(_))),
            ];
        }
        std::mem::take(&mut self.is_changed)
    }

    pub fn timeout_ms(&self, template: u16) -> Option<u32> {
        self.timeouts
            .get(&Some(template))
            .or(self.timeouts.get(&None))
            .map(|&timeout| 1000 * u32::from(timeout))
    }

    fn of_scope(&self, scope: Scope) -> Option<u32> {
        self.known.get(&scope)?.rate
    }

    fn of_sampler(&self, origin: Origin) -> Option<u32> {
        self.of_scope(Scope::Sampler(origin.sampler?))
    }

    /// By the narrowest scope. Another process's templates are not the record's.
    fn of(&self, origin: Origin, is_own: bool) -> Option<u32> {
        self.of_sampler(origin)
            .or_else(|| self.of_scope(Scope::Template(origin.template)).filter(|_| is_own))
            .or_else(|| self.of_scope(Scope::Interface(origin.interface)))
            .or_else(|| self.of_scope(Scope::Everything))
            .or(self.common[0].filter(|_| origin.sampler.is_none()))
            .or(self.common[1].filter(|_| origin.interface == 0))
    }
}

/// The rate for a record of the session `own`. Some routers announce their line cards' rates centrally, from a
/// process that exports no traffic. And a sampler has one number throughout a router.
#[inline(never)]
pub fn find(sessions: &[Session], own: &Session, origin: Origin) -> Option<u32> {
    let lent = |other: &Session| match other.describes_traffic {
        false => other.rates.of(origin, false),
        true => other.rates.of_sampler(origin).filter(|_| other.domain != own.domain),
    };
    own.rates.of(origin, true).or_else(|| {
        let lenders = sessions.iter().filter(|other| other.id != own.id);
        lenders.filter_map(|other| Some((other.heard, lent(other)?))).max().map(|(_, rate)| rate)
    })
}

/// The rate that a record gives, in any of the ways of RFC 3954 and RFC 5477, if it is credible.
///
/// A template may have room for several ways. Those that are not in use read 0, or 1 in 1, so the highest rate counts.
#[inline]
pub fn stated(fields: Fields, values: &Values) -> Option<u32> {
    let [_, ratio_fields @ ..] = RATE_FIELDS;
    let rate =
        if fields.has_any(ratio_fields) { by_ratio(fields, values) } else { 0 }.max(values[Field::Rate]);
    u32::try_from(rate).ok().filter(|rate| (1..=MAX_PLAIN_RATE).contains(rate))
}

#[inline(never)]
fn by_ratio(fields: Fields, values: &Values) -> u64 {
    let one_in = |taken: u64, of: u64| of.saturating_add(taken / 2).checked_div(taken).unwrap_or(0);
    let in_turn = |taken, skipped| match fields.has(skipped) {
        true => one_in(values[taken], values[taken].saturating_add(values[skipped])),
        false => 0,
    };
    let bits = values[Field::Probability];
    let probability = u32::try_from(bits).map_or(f64::from_bits(bits), |bits| f32::from_bits(bits).into());
    let rates = [
        in_turn(Field::PacketsTaken, Field::PacketsSkipped),
        in_turn(Field::TimeTaken, Field::TimeSkipped),
        one_in(values[Field::SampleSize].max(1), values[Field::Population]),
        if probability > 0.0 { probability.recip().round() as u64 } else { 0 },
    ];
    // Some exporters write the rate itself as the packets that are taken, and nothing beside it.
    let alone = || values[Field::PacketsTaken].max(values[Field::SampleSize]);
    rates.into_iter().max().filter(|&rate| rate > 0).unwrap_or_else(alone)
}

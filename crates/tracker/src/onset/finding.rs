//! Describes a shape that has passed the rule: its vectors, its entrances, and which samples are its own from now on.

use floodwatch_model::attack::{REFLECTORS, Vector};
use floodwatch_model::run::VectorSet;
use floodwatch_model::shape::{Class, FULL_SEGMENT, Shape, Size};
use floodwatch_rule::survey::Survey;
use floodwatch_rule::tiers::{self, Demand};
use floodwatch_rule::trim::{share_out, trimmed};

use super::evidence::Evidence;
use super::parts::VictimFloods;
use super::timing::Timing;
use crate::claim::{Mark, Role, Selector};
use crate::group::Group;
use crate::intake::Entry;
use crate::prefix::Prefix;
use crate::routers::RouterIndex;
use crate::thresholds::{
    FRAGMENT_SOURCES, LONG_NTP_FOR_EACH_SHORT, LUCKY_WINDOW_DEVIATIONS, NAMED_AMPLIFIER_SHARE,
    NTP_RATIO_ERROR_SHARE, THIN_SAMPLES,
};
use crate::time::{LONGEST_WINDOW_MS, Ms};

const NTP_PORT: u16 = 123;

/// What a flood is called.
#[derive(Clone, Debug)]
pub struct Kind {
    pub selector: Selector,
    pub role: Role,
    pub vectors: VectorSet,
    /// Filters are built from these, so a liar must not be able to add one.
    pub source_ports: Vec<u16>,
}

#[derive(Clone, Debug)]
pub struct Finding {
    pub kind: Kind,
    /// As [`Evidence::apart`].
    pub apart: Vec<Prefix>,
    pub shape: Shape,
    pub group: Group,
    /// When it was last delivered, as of the window's anchor.
    pub age_ms: Ms,
    /// Whether every earlier window has been weighed, so that no backlog holds an earlier part of it.
    pub is_earliest: bool,
    /// Without the loudest routers.
    pub rate: Size,
    /// As [`Timing::steady_share`].
    pub steady_share: f32,
    pub samples: f32,
    /// What one of those samples stands for.
    pub weight: f32,
    pub entrances: Vec<(RouterIndex, Size)>,
}

impl Evidence<'_> {
    /// None if its samples show no vector yet, as later fragments that follow no amplifier's answer do.
    pub fn describe(&self, loudest: usize, timing: Timing) -> Option<Finding> {
        let samples = self.sum(loudest, |router| router.samples);
        let showing = self.routers.iter().filter(|router| router.samples > 2.0 * router.expected);
        let entrances = showing.map(|router| (router.own.index, timing.rate_of(self, router)));
        Some(Finding {
            kind: self.kind(loudest, timing)?,
            apart: self.apart.clone(),
            shape: self.shape(),
            group: self.window.group.clone(),
            age_ms: timing.latest_ms,
            is_earliest: false,
            rate: timing.rate(self, loudest),
            steady_share: timing.steady_share(self, loudest),
            samples,
            weight: self.sum(loudest, |router| router.packets) / samples,
            entrances: entrances.filter(|(_, size)| size.pps > 0.0).collect(),
        })
    }

    pub fn count(&self, loudest: usize, is_wanted: impl Fn(&Entry) -> bool) -> f32 {
        self.sum(loudest, |router| self.shaped(router).filter(|entry| is_wanted(entry)).count() as f32)
    }

    fn kind(&self, loudest: usize, timing: Timing) -> Option<Kind> {
        let shape = self.shape();

        let mut kind = Kind {
            selector: Selector::of_shape(self.victim, shape, Mark::Any),
            role: Role::Shaped,
            vectors: tiers::vector(shape).into(),
            source_ports: Vec::new(),
        };
        if let Shape::OneSize(_, length) | Shape::Spray(length) = shape {
            kind.selector.mark = Mark::Length(length);
        }
        let samples = self.sum(loudest, |router| router.samples);
        if shape.is_amplified() {
            let answers = self.count(loudest, |entry| entry.class == Class::Amplified);
            let named = self.name_reflectors(&mut kind, loudest, answers * NAMED_AMPLIFIER_SHARE, false);
            let only_fragments = || self.has_waited_for_an_answer(loudest, timing).then_some(0);
            kind.selector.mark = Mark::Reflectors(named.or_else(only_fragments)?);
        } else if kind.vectors.contains(Vector::Volume) {
            kind.role = Role::Volume;
        } else if kind.vectors.contains(Vector::Ack) {
            // With no flags it may as well be SYNs, which the rule for `ack` would let through.
            let with = |lacks_flags| {
                self.sum(loudest, |it| f32::from(it.own.router.lacks_flags == lacks_flags) * it.samples)
            };
            if with(true) > with(false) {
                kind.vectors = Vector::Tcp.into();
            }
        } else if let Some(port) = self.one_source_port(loudest, samples) {
            // Whichever shape shows a reflection first, it has one name.
            kind.selector.mark = Mark::SourcePort(port);
            (kind.vectors, kind.source_ports) = (Vector::Reflection.into(), vec![port]);
        } else if self.sieve.draws_on(Class::Service) {
            let ntp = self.count(loudest, |entry| entry.source_port == NTP_PORT);
            let others = self.count(loudest, |entry| Class::reflector(entry.source_port).is_none());
            let are_ends = ntp > samples / 4.0 && self.are_ends_of_ntp(loudest)?;
            let named = self.name_reflectors(&mut kind, loudest, others.max(samples / 4.0), are_ends);
            // Plain UDP needs its share too. Among liars' samples, a part or a thin flood may show no name at all.
            let can_wait = shape == Shape::Only(Class::Service) || samples < THIN_SAMPLES as f32;
            if named.is_none() && ntp + others <= samples / 4.0 && can_wait {
                return None;
            }
        }
        Some(kind)
    }

    /// Only a first fragment tells its reflector, and a thin flood may never show one at more than f routers. Its later
    /// ones then name it. A tunnel cuts a packet in two, so none of its later fragments is full.
    fn has_waited_for_an_answer(&self, loudest: usize, timing: Timing) -> bool {
        let samples = self.sum(loudest, |router| router.samples);
        if timing.first_ms <= LONGEST_WINDOW_MS / 2 || samples >= THIN_SAMPLES as f32 {
            return false;
        }
        let mut sources =
            Vec::from_iter(self.routers.iter().map(|it| Vec::from_iter(self.shaped(it).map(|it| it.source))));
        share_out(&mut Vec::from_iter(&mut sources));
        let sources = trimmed(sources.iter().map(|own| own.len() as f32), loudest);
        self.count(loudest, |it| it.length >= FULL_SEGMENT) >= Demand::of(self.shape()).samples
            && sources >= FRAGMENT_SOURCES.max(samples)
    }

    /// Calls the flood after the reflectors that have more than `least` samples each, and returns a bit for each.
    fn name_reflectors(&self, kind: &mut Kind, loudest: usize, least: f32, are_ends: bool) -> Option<u32> {
        // The rule for `ntp` spares short packets, so a flood of those must not get that name.
        let reflector_of = |entry: &Entry| match entry.class {
            Class::Amplified => Class::reflector(entry.source_port),
            Class::Service if entry.source_port != NTP_PORT || are_ends => {
                Class::reflector(entry.source_port)
            }
            _ => None,
        };
        let all = || self.routers.iter().flat_map(|router| self.shaped(router));
        let seen = all().filter_map(reflector_of).fold(0u32, |bits, place| bits | 1 << place);
        let is_named = |&place: &usize| {
            // What goes to one host of a carpet, or to those that stand apart, is their own flood.
            let is_own =
                |entry: &Entry| reflector_of(entry) == Some(place) && !self.stands_apart(entry.destination);
            let mut hosts = all().filter(|entry| is_own(entry)).map(|entry| entry.destination);
            seen >> place & 1 == 1
                && self.count(loudest, is_own) > least
                && (self.victim.is_host() || hosts.next().is_some_and(|first| hosts.any(|it| it != first)))
        };
        let named: Vec<_> = (0..REFLECTORS.len()).filter(is_named).collect();
        if named.is_empty() {
            return None;
        }
        let (ports, vectors): (_, Vec<_>) = named.iter().map(|&place| REFLECTORS[place]).unzip();
        (kind.vectors, kind.source_ports) = (VectorSet::from_iter(vectors), ports);
        Some(named.into_iter().fold(0, |bits, place| bits | 1 << place))
    }

    /// Whether these are only the few short packets that end the long answers of an NTP flood. None while sampling
    /// leaves that in doubt.
    fn are_ends_of_ntp(&self, loudest: usize) -> Option<bool> {
        let is_ntp =
            |attack: &&VictimFloods| attack.victim == self.victim && attack.vectors.contains(Vector::Ntp);
        let Some(long) = self.window.of.attacks.iter().find(is_ntp) else { return Some(false) };
        let short_pps = Timing::of(self, loudest)?.rate(self, loudest).pps;
        let ratio = long.latest_pps.max(long.rate.pps) / (LONG_NTP_FOR_EACH_SHORT * short_pps);
        let error = LUCKY_WINDOW_DEVIATIONS / self.sum(loudest, |router| router.samples).sqrt();
        (error < (ratio - 1.0).abs().max(NTP_RATIO_ERROR_SHARE)).then_some(ratio > 1.0)
    }

    /// The source port of most of the shape's plain UDP, if one is.
    fn one_source_port(&self, loudest: usize, samples: f32) -> Option<u16> {
        match self.shape() {
            Shape::OnePort(port) => return Some(port),
            _ if !self.sieve.draws_on(Class::Udp) => return None,
            _ => {}
        }
        let port = self.window.commonest(Class::Udp, |header| header.source_port)?;
        let [own, others] =
            [true, false].map(|is_own| self.count(loudest, |it| (it.source_port == port) == is_own));
        (own > others && 4.0 * own > samples).then_some(port)
    }
}

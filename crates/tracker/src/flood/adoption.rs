//! Takes up a flood that another owner, or another group, has followed.

use floodwatch_model::attack::Vector;
use floodwatch_model::groups::Limits;
use floodwatch_model::run::{self, Handover, Signature};
use floodwatch_model::shape::{Class, Shape};
use floodwatch_rule::tiers;

use super::baseline::Baseline;
use super::track::Track;
use super::witnesses::Witness;
use super::{Flood, TrackScope};
use crate::claim::{Mark, Role, Selector};
use crate::group::Group;
use crate::key::Key;
use crate::listings::Terms;
use crate::onset::finding::Kind;
use crate::prefix::Prefix;
use crate::report::Reporter;
use crate::routers::Routers;
use crate::thresholds::{LONGEST_TIMEOUT_MS, RISE};
use crate::time::Ms;

impl Flood {
    /// A flood that listens for what the handover's owner did.
    pub fn like(handover: &Handover, victim: Prefix, key: &Key, terms: &Terms, routers: &Routers) -> Self {
        let Handover { vectors, peak, baseline, .. } = *handover;
        let (shape, mut selector, role) = match handover.signature {
            Some(Signature { shape, mark, role, .. }) => {
                (shape, Selector::of_shape(victim, shape, mark), role)
            }
            None => guess(handover, victim, terms),
        };
        // A cold key could not name the flood again if its length has changed meanwhile.
        let fills_its_class = baseline.is_some_and(|usual| peak.sure.pps as f32 >= RISE * usual.pps as f32);
        if matches!(selector.mark, Mark::Length(_)) && fills_its_class && !key.is_warm(routers) {
            selector.mark = Mark::Any;
        }
        let kind = Kind { selector, role, vectors, source_ports: handover.source_ports.clone() };
        let mut flood =
            Self::new(kind, shape, peak.sure.bps as f32 / peak.sure.pps.max(1) as f32, key, terms, routers);
        flood.is_adopted = true;
        // What the key has presumed since the flood began is only an excuse, as it was for the former owner.
        if let Some(former) = handover.signature.filter(|_| baseline.is_some() && !flood.is_key_cold) {
            let own = &mut flood.facts.baseline;
            let grown_pps =
                (own.sure_pps(routers.liars()) - former.baseline_pps as f32).min(own.prior_pps).max(0.0);
            own.prior_pps -= grown_pps;
            flood.explained_before_pps -= RISE * grown_pps;
            flood.facts.set_limits(&terms.limits, routers);
        }
        if handover.signature.is_none() && role == Role::Shaped {
            flood.facts.most_baseline_pps = peak.sure.pps as f32 / RISE;
            flood.facts.set_limits(&terms.limits, routers);
        }
        flood
    }

    /// A group with no track of its own listens to the handover's witnesses, and a cold flood takes its baseline.
    pub fn adopt(&mut self, now: Ms, group: &Group, handover: &Handover, limits: &Limits, routers: &Routers) {
        if self.is_cold() {
            let baseline = &mut self.facts.baseline;
            if let Some(known) = Baseline::handed_over(
                now,
                handover,
                &self.facts.kind.selector,
                routers,
                baseline.shared_weight,
            ) {
                *baseline = known;
            } else if self.tracks.iter().all(Track::is_quiet) {
                baseline.holds_from = now;
            }
            self.facts.set_limits(limits, routers);
        }
        let place = self.facts.groups.iter().position(|own| own == group);
        if let Some(place) = place.filter(|&place| self.tracks[place].is_quiet()) {
            let witness = |listed: &run::Witness| {
                Some(Witness {
                    router: routers.index_of(listed.vantage)?,
                    pps: listed.pps as f32,
                    shown_at: now,
                    weight: None,
                    flood_weight: None,
                    cache_known_at: now + LONGEST_TIMEOUT_MS,
                    outlasts_fault: handover.outlasts_faults,
                })
            };
            let witnesses = handover.witnesses.iter().filter_map(witness).collect();
            self.tracks[place].adopt(&TrackScope::new(now, routers, &self.facts, place), handover, witnesses);
        }
    }

    /// Takes the victim's new terms. What a guard that is gone has followed goes to the groups that have its witnesses.
    pub fn revise(&mut self, now: Ms, terms: &Terms, routers: &Routers, reporter: &mut Reporter) {
        let mut left = Vec::new();
        for place in (0..self.tracks.len()).rev() {
            if !terms.groups.contains(&self.facts.groups[place]) {
                let mut track = self.tracks.remove(place);
                track.abandon(&TrackScope::new(now, routers, &self.facts, place), reporter);
                left.extend(track.handover());
                self.facts.groups.remove(place);
            }
        }
        for group in &terms.groups {
            if !self.facts.groups.contains(group) {
                self.facts.groups.push(group.clone());
                self.tracks.push(Track::quiet());
            }
        }
        let took_pps = self.facts.pps_for_a_name();
        self.facts.set_limits(&terms.limits, routers);
        self.facts.is_name_outdated |= self.facts.pps_for_a_name() > took_pps;
        for handover in left {
            let witnesses = handover.witnesses.iter().filter_map(|it| routers.index_of(it.vantage));
            let can_confirm = |group: &&Group| {
                witnesses.clone().filter(|&it| group.counts(&routers[it])).count() > group.liars(routers)
            };
            for group in terms.groups.iter().filter(can_confirm) {
                let handover = Handover { group: group.id(reporter.cell), ..handover.clone() };
                self.adopt(now, group, &handover, &terms.limits, routers);
            }
        }
    }
}

/// For a flood that an earlier release named, of which only the vectors are known.
fn guess(handover: &Handover, victim: Prefix, terms: &Terms) -> (Shape, Selector, Role) {
    let mut selector = Selector::of_vectors(victim, handover.vectors, &handover.source_ports);
    // That class's baseline is mostly of DNS, which would be held against the other reflectors' samples.
    if matches!(selector.mark, Mark::Reflectors(_)) && !handover.vectors.contains(Vector::Dns) {
        selector.classes = selector.classes - Class::Service.into();
    }
    let hostile = selector.classes.iter().find(|&it| !tiers::is_service(Shape::Only(it)));
    match handover.vectors.contains(Vector::Volume) {
        true if victim.is_host() && terms.listed.has_ceiling() => (Shape::Volume, selector, Role::Volume),
        true => (Shape::Only(Class::Download), selector, Role::Volume),
        false => (Shape::Only(hostile.unwrap_or(Class::Udp)), selector, Role::Shaped),
    }
}

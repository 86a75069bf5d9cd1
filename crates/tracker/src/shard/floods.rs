//! The life of a flood in its shard: it claims samples from its beginning or adoption until its last track ends.

use floodwatch_model::ids::CellId;
use floodwatch_model::run::Handover;

use super::reviews::is_released;
use super::table::KeyId;
use super::unwatched::Extent;
use super::{Context, Shard};
use crate::carpets::open::OpenCarpet;
use crate::classes::ClassSet;
use crate::flood::ending::LEAST_CALM_MS;
use crate::flood::selector::Mark;
use crate::flood::{Flood, FloodId};
use crate::intake::Entry;
use crate::key::{Claim, Holder};
use crate::listings::Terms;
use crate::onset::finding::Finding;
use crate::prefix::Prefix;
use crate::report::Reporter;
use crate::routers::RouterIndex;
use crate::time::Ms;

/// Once a victim has this many floods, the next takes its whole class. So a flood that hops through lengths or ports
/// cannot make each sample pass more claims than this.
const MOST_MARKED_FLOODS: usize = 16;
/// What it costs to advance a flood, in samples.
const ADVANCE_WORK: usize = 64;

impl Shard {
    pub(super) fn begin(
        &mut self,
        context: Context,
        id: KeyId,
        terms: &Terms,
        mut finding: Finding,
        reporter: &mut Reporter,
    ) {
        let (key, selector) = (&mut self.keys[id], &mut finding.kind.selector);
        let is_sibling = |claim: &&Claim| claim.selector.victim == selector.victim && claim.flood().is_some();
        if key.claims.iter().filter(is_sibling).count() >= MOST_MARKED_FLOODS {
            selector.mark = Mark::Any;
        }
        let (selector, packet_bits) = (*selector, finding.rate.bps / finding.rate.pps);
        let mut flood =
            Flood::new(finding.kind.clone(), finding.shape, packet_bits, key, terms, context.routers);
        // A flood of all traffic has counted the samples in the log already, so this one counts from now on.
        let are_counted = !key.claims.iter().all(Claim::is_exclusive);
        if are_counted {
            finding.age_ms = 0;
        }
        key.log.take(&mut self.room, |entry| {
            let is_own = selector.selects(entry);
            if is_own && !are_counted {
                flood.count(entry, context.routers);
            }
            is_own && selector.classes != ClassSet::ALL
        });
        flood.set_carriers(self.carriers(context, id, terms));
        flood.begin(context.now, finding, context.routers, reporter);
        self.install(context, id, flood);
    }

    /// Listens for a flood that has no live owner, or gives a cold flood its baseline.
    pub fn adopt(&mut self, context: Context, cell: CellId, victim: Prefix, handover: &Handover) {
        let Some(terms) = context.listings.terms(victim) else { return };
        let Some(group) = terms.groups.iter().find(|group| group.id(cell) == handover.group) else { return };
        let Some(prefix) = victim.narrowest_key(terms.listed.length) else { return };
        if !context.routers.iter().any(|(_, router)| group.counts(router)) {
            return;
        }
        let id = self.keys.find(prefix).unwrap_or_else(|| self.follow(context, prefix, terms.listed));
        let mut missing = handover.clone();
        for flood in self.keys[id].floods() {
            let flood = &mut self.floods[flood];
            if flood.victim() == victim && !(flood.facts.kind.vectors & handover.vectors).is_empty() {
                let vectors = flood.facts.kind.vectors & handover.vectors;
                flood.adopt(
                    context.now,
                    group,
                    &Handover { vectors, ..handover.clone() },
                    &terms.limits,
                    context.routers,
                );
                missing.vectors = missing.vectors - vectors;
            }
        }
        if !missing.vectors.is_empty() {
            let mut flood = Flood::like(&missing, victim, &self.keys[id], &terms, context.routers);
            flood.adopt(context.now, group, &missing, &terms.limits, context.routers);
            self.keys[id].stale_classes |= flood.facts.kind.selector.classes;
            self.install(context, id, flood);
        }
    }

    fn install(&mut self, context: Context, id: KeyId, flood: Flood) {
        let (selector, due) = (flood.facts.kind.selector, flood.next_due(context.now));
        let flood = self.floods.insert(flood);
        if !selector.victim.is_host() {
            self.carpets.insert(flood, OpenCarpet::new(context.now));
        }
        self.to_advance.add(due, flood);
        let key = &mut self.keys[id];
        key.add_claim(Claim { selector, holder: Holder::Flood(flood) });
        key.charged_to.take().into_iter().for_each(|router| self.room.release_key(router));
        for block in key.prefix.blocks(key.listed.length) {
            if let Some(block) = self.keys.find(block) {
                self.keys[block].stale_classes |= selector.classes;
                self.keys[block].rise.naming.on_narrower_victim(context.now);
            }
        }
    }

    /// The routers of the victim's guards that have a baseline for it, or for a block around it.
    fn carriers(&self, context: Context, id: KeyId, terms: &Terms) -> Vec<RouterIndex> {
        let carries = |&router: &RouterIndex| {
            let mut keys =
                [id].into_iter().chain(self.keys.around(self.keys[id].prefix, terms.listed.length));
            keys.any(|id| {
                self.keys[id].baselines.rows.binary_search_by_key(&router, |row| row.router).is_ok()
            })
        };
        let guarding = terms.groups.iter().flat_map(|group| group.guarding());
        guarding.filter_map(|&vantage| context.routers.index_of(vantage)).filter(carries).collect()
    }

    /// Each sample counts for one flood. A key's log may still hold copies of the samples of a flood that has begun
    /// on a narrower or a wider key, and this takes them out. It is done only when the log is needed, so a thousand
    /// victims in a block cost it one pass.
    pub(super) fn drop_claimed_samples(&mut self, now: Ms, id: KeyId) -> usize {
        let (prefix, listed_length) = (self.keys[id].prefix, self.keys[id].listed.length);
        let mut stale = std::mem::take(&mut self.keys[id].stale_classes);
        for claim in self.keys.around(prefix, listed_length).flat_map(|block| &self.keys[block].claims) {
            if claim.selector.victim.contains(prefix) {
                stale |= claim.selector.classes;
            }
        }
        if stale.is_empty() {
            return 0;
        }
        let mut log = std::mem::take(&mut self.keys[id].log);
        let is_claimed = |entry: &Entry| {
            let narrowest_claim = |other: KeyId| {
                let mut claims = self.keys[other].claims.iter();
                claims.find(|claim| claim.takes(entry) && (other != id || claim.is_exclusive()))
            };
            stale.has(entry.class)
                && (self.keys.on_path(entry.destination, listed_length).find_map(narrowest_claim))
                    .is_some_and(|claim| !is_released(&self.carpets, now, claim, entry))
        };
        let work = log.len();
        log.take(&mut self.room, is_claimed);
        self.keys[id].log = log;
        work
    }

    pub(super) fn advance_next(&mut self, context: Context, reporter: &mut Reporter) -> Option<usize> {
        let Context { now, routers, listings, .. } = context;
        let (_, id) = self.to_advance.take_due(now)?;
        let reviewed = self.review(context, id);
        let flood = &mut self.floods[id];
        // A victim that is no longer protected gets no more samples, so its flood ends by itself.
        if self.relisted.remove(&id)
            && let Some(terms) = listings.terms(flood.victim())
        {
            flood.revise(now, &terms, routers, reporter);
        }
        flood.advance(now, routers, reporter);
        match flood.is_over() {
            true => self.end(context, id),
            false => self.to_advance.add(flood.next_due(now), id),
        }
        Some(reviewed + ADVANCE_WORK)
    }

    fn end(&mut self, context: Context, id: FloodId) {
        let flood = self.floods.remove(id);
        self.carpets.remove(&id);
        let key = self.keys.find(flood.key).expect("a key is kept while it has a flood");
        let key = &mut self.keys[key];
        let claim =
            key.claims.iter_mut().find(|claim| claim.flood() == Some(id)).expect("each flood has a claim");
        claim.holder = Holder::Ended { until: context.now.min(flood.last_seen() + LEAST_CALM_MS) };
        key.stale_classes |= claim.selector.classes;
        // It has kept the usual traffic of its kind from being learned, and there is no baseline from before it.
        if flood.hid_usual_traffic() {
            self.make_cold(context, flood.victim(), Extent::AllWithin);
        }
    }

    /// Whether the address is a victim now, or lies in one.
    pub fn is_flooded(&self, address: u128, listed_length: u8) -> bool {
        let mut claims = self.keys.on_path(address, listed_length).flat_map(|id| &self.keys[id].claims);
        claims.any(|claim| claim.flood().is_some() && claim.selector.victim.has(address))
    }
}

//! Hands an open carpet's samples on, once they have been [reviewed](crate::carpets::open).

use floodwatch_rule::tiers;

use super::table::KeyId;
use super::{Context, Shard};
use crate::carpets::open::{OpenCarpet, Review};
use crate::carpets::{baseline_around, fringes_of};
use crate::claim::{Claim, FloodId, Role};
use crate::flood::Flood;
use crate::intake::Entry;
use crate::key::Key;
use crate::key::edges::{Side, beyond_edges};
use crate::key::naming::{Fringe, Released};
use crate::listings::Terms;
use crate::onset::Weighing;
use crate::onset::beside::OtherTraffic;
use crate::onset::finding::Finding;
use crate::prefix::{Prefix, outermost};
use crate::thresholds::{LEAST_CALM_MS, LEFT_SHARE_OF_LIMIT, NARROWING_MS, RISE};
use crate::time::{LONG_AGO, LONGEST_WINDOW_MS, Ms};

/// It has released what stands apart in the key's log.
pub fn open_carpet(
    context: Context,
    key: &Key,
    terms: &Terms,
    flood: &Flood,
    finding: &Finding,
) -> OpenCarpet {
    let (Context { now, routers, .. }, selector, group) = (context, finding.kind.selector, &finding.group);
    let samples_per_s =
        finding.entrances.iter().map(|&(router, size)| size.pps / routers[router].weight).sum();
    let mut carpet = OpenCarpet::new(now, samples_per_s);
    carpet.share.set(now, finding.rate.pps / selector.victim.addresses() as f32);
    carpet.release(now, finding.apart.clone());
    if !selector.victim.is_host() && !key.log.late().is_empty() {
        let floor = tiers::floor(Prefix::host(selector.victim.first()).into(), &terms.limits);
        let calm_pps = flood.facts.baseline.trimmed_pps(group.liars(routers));
        let review = Review {
            now,
            carpet: selector.victim,
            holes: &[],
            routers,
            group,
            floor,
            calm_pps: &|_| calm_pps,
        };
        let backlog: Vec<_> = key.log.iter().filter(|entry| selector.selects(entry)).collect();
        carpet.review_backlog(&review, backlog.iter());
    }
    carpet
}

fn is_part_of(part: &Flood, whole: &Flood) -> bool {
    let is_alike = !(whole.facts.kind.vectors & part.facts.kind.vectors).is_empty();
    is_alike && whole.victim() != part.victim() && whole.victim().contains(part.victim())
}

impl Shard {
    pub(super) fn note_carpets_within(&mut self, id: KeyId) {
        let block = self.keys[id].prefix;
        let keys = (!block.is_host() && self.floods.has_carpets()).then(|| self.keys.blocks_within(block));
        let claims = keys.into_iter().flatten().flat_map(|key| &self.keys[key].claims);
        self.keys[id].rise.naming.carpets =
            claims.filter(|it| it.flood().is_some()).map(|it| it.selector).collect();
    }

    pub(super) fn note_baseline_around(&mut self, context: Context, id: KeyId) {
        let key = &self.keys[id];
        let blocks = (self.floods.has_carpets()).then(|| self.keys.around(key.prefix, key.listed.length));
        let floods = blocks.into_iter().flatten().flat_map(|block| self.keys[block].floods());
        let mut around =
            floods.map(|flood| &self.floods[flood]).filter(|it| it.victim().contains(key.prefix));
        let is_cold = !key.is_warm(context.routers);
        let known = is_cold.then(|| around.find_map(baseline_around));
        drop(around);
        self.keys[id].rise.naming.baseline_around = known.flatten();
    }

    pub(super) fn note_releases(&mut self, now: Ms, id: KeyId) {
        let Key { prefix: key, listed, .. } = self.keys[id];
        let blocks = (self.floods.has_carpets()).then(|| self.keys.around(key, listed.length).chain([id]));
        let mut released = Vec::new();
        for flood in blocks.into_iter().flatten().flat_map(|block| self.keys[block].floods()) {
            let Some(carpet) = self.floods.carpet(flood) else { continue };
            let (classes, share) = (self.floods[flood].facts.kind.selector.classes, carpet.share);
            let is_cold = self.floods[flood].is_cold();
            released.extend(carpet.released_of(now, key).map(|prefix| Released {
                prefix,
                classes,
                share,
                is_cold,
            }));
        }
        self.keys[id].rise.naming.released = released;
    }

    /// Those that are the key's to name. A fringe lies in the same listed prefix as its carpet.
    pub(super) fn fringes_in(&self, now: Ms, id: KeyId) -> Vec<Fringe> {
        let Key { prefix: key, listed, .. } = self.keys[id];
        if key.is_host() {
            return Vec::new();
        }
        let is_near = |&address: &u128| {
            self.floods.has_carpets()
                && key.widest_block().has(address)
                && Prefix::new(key.first(), listed.length).has(address)
        };
        let beside = key.beside().into_iter().filter(is_near);
        let blocks = beside.flat_map(|it| self.keys.around(Prefix::host(it), listed.length)).chain([id]);
        let blocks = blocks.map(|it| &self.keys[it]).filter(|it| it.listed.length == listed.length);
        let carpets = blocks.flat_map(Key::floods).map(|it| &self.floods[it]);
        let fringes = carpets.filter(|it| it.facts.kind.role == Role::Shaped).flat_map(fringes_of);
        let own = fringes.filter(|it| it.prefix.narrowest_key(listed.length) == Some(key));
        own.chain(self.edges.fringes_in(now, key, listed.length)).collect()
    }

    /// An open carpet at the edge of its /16 or /32 is one side of whatever touches it there. That goes for one
    /// that was handed over and has no size yet, or two sides would each wait for the other's notice.
    pub(super) fn tell_beyond_edges(&mut self, Context { now, listings, .. }: Context, id: FloodId) {
        let flood = &self.floods[id];
        let (victim, shape) = (flood.victim(), flood.facts.shape);
        if flood.facts.kind.role == Role::Shaped
            && beyond_edges(victim, 0).next().is_some()
            && let Some(terms) = listings.terms(victim)
        {
            let side = Side { victim, shape, packet_bits: flood.facts.packet_bits };
            self.edges.tell(now, side, (terms.listed.length, &terms.limits), fringes_of(flood));
        }
    }

    /// Tells the key its fringes, and its pieces of the ranges that it or the blocks around it have lately found. A fringe
    /// needs fewer samples than a piece around it, and would leave the rest of that piece with no name.
    pub(super) fn note_fringes(&mut self, now: Ms, id: KeyId) {
        let Key { prefix: key, listed, .. } = self.keys[id];
        let blocks = (!key.is_host()).then(|| self.keys.around(key, listed.length).chain([id]));
        let ranges = blocks.into_iter().flatten().map(|block| &self.keys[block].rise.naming.ranges);
        let pieces = ranges.filter(move |(_, until)| now < *until).flat_map(|(pieces, _)| pieces);
        let pieces = Vec::from_iter(pieces.copied());
        let is_inside = |it: &Fringe, piece: &Fringe| {
            piece.shape == it.shape && piece.prefix != it.prefix && piece.prefix.contains(it.prefix)
        };
        let mut fringes = self.fringes_in(now, id);
        fringes.retain(|it| !pieces.iter().any(|piece| is_inside(it, piece)));
        fringes.extend(pieces.into_iter().filter(|it| it.prefix.narrowest_key(listed.length) == Some(key)));
        self.keys[id].rise.naming.fringes = fringes;
    }

    pub(super) fn fringe_limit_pps(&self, now: Ms, flood: &Flood) -> f32 {
        let may_be_one = !flood.victim().is_host() && flood.facts.kind.role == Role::Shaped;
        let fringes =
            may_be_one.then(|| self.keys.find(flood.key)).flatten().map(|id| self.fringes_in(now, id));
        Fringe::limit_pps(&fringes.unwrap_or_default(), flood.facts.shape, flood.victim())
    }

    /// A handover does not say what share of a range's limit its carpet had. One that has never had a whole limit, and
    /// touches a carpet of its shape, must have had a share. It gets half of its peak.
    pub(super) fn restore_range(&mut self, now: Ms, id: FloodId) {
        let (flood, carpet) = (&self.floods[id], self.floods.carpet(id));
        let is_new = |it: &&OpenCarpet| now < it.opened_at + LONGEST_WINDOW_MS;
        let peak_pps = carpet.filter(is_new).and_then(|it| it.adopted_pps);
        let Some(peak_pps) = peak_pps.filter(|&it| it < flood.facts.whole_limit_pps()) else { return };
        let Some(listed) = self.keys.find(flood.key).map(|key| self.keys[key].listed) else { return };
        let has_carpet = |address| {
            let floods =
                self.keys.around(Prefix::host(address), listed.length).flat_map(|it| self.keys[it].floods());
            floods.map(|it| &self.floods[it]).any(|it| {
                it.facts.shape == flood.facts.shape
                    && it.victim().has(address)
                    && !it.victim().contains(flood.victim())
            })
        };
        if flood.victim().beside().into_iter().filter(|&it| flood.key.widest_block().has(it)).any(has_carpet)
        {
            self.floods[id].facts.share_limit(peak_pps / 2.0);
        }
    }

    /// The open floods on wider prefixes that share a vector with it.
    fn carpets_around(&self, flood: &Flood) -> impl Iterator<Item = FloodId> {
        let own = (self.floods.has_carpets()).then(|| self.keys.find(flood.key)).flatten();
        let blocks = own
            .into_iter()
            .flat_map(|id| self.keys.around(flood.key, self.keys[id].listed.length).chain([id]));
        blocks.flat_map(|block| self.keys[block].floods()).filter(|&id| is_part_of(flood, &self.floods[id]))
    }

    pub(super) fn return_to_carpets(&mut self, part: &Flood) {
        for id in Vec::from_iter(self.carpets_around(part)) {
            self.floods.with_carpet(id).1.into_iter().for_each(|carpet| carpet.take_back(part.victim()));
        }
    }

    /// How many packets a second of a flood are only its share of the carpets around it.
    pub(super) fn share_of_carpets_pps(&self, id: FloodId) -> f32 {
        let part = self.floods[id].victim().addresses();
        // A carpet that has narrowed to this part still has its last size.
        let outlasted_at = self.floods.carpet(id).map_or(LONG_AGO, |it| it.opened_at + LEAST_CALM_MS);
        let share_pps = |carpet: &Flood| {
            let size = carpet.last_size().filter(|_| carpet.last_seen() >= outlasted_at)?.size;
            Some(size.sure.pps as f32 * (part / (carpet.victim().addresses() - part)) as f32)
        };
        self.carpets_around(&self.floods[id]).filter_map(|id| share_pps(&self.floods[id])).sum()
    }

    /// If enough is left of a carpet for a part to get a name of its own, until when the carpet's end waits for that.
    pub(super) fn parts_named_by(
        &self,
        Context { now, routers, listings, .. }: Context,
        id: FloodId,
    ) -> Option<Ms> {
        let (carpet, flood) = (self.floods.carpet(id)?, &self.floods[id]);
        let is_missing = now >= flood.last_seen() + LEAST_CALM_MS;
        let left_ms =
            is_missing.then(|| flood.last_seen() + NARROWING_MS - flood.complete_until(now, routers));
        let left_ms = left_ms.filter(|it| (1..NARROWING_MS).contains(it))?;
        let (victim, shape) = (flood.victim(), flood.facts.shape);
        let (key, terms) = (&self.keys[self.keys.find(flood.key)?], &listings.terms(victim)?);
        let is_named = |entry: &Entry| {
            let keys = self.keys.on_path(entry.destination, terms.listed.length);
            keys.flat_map(|id| &self.keys[id].claims).find(|it| it.takes(entry)).and_then(Claim::flood)
                != Some(id)
        };
        let left = carpet.leftover.rate(flood, routers, is_named)?;
        let weighing = Weighing { now, routers, key, terms, attacks: &[], seeks_unconfirmed: false };
        let explained_pps = OtherTraffic { weighing, victim, is_released: &|_| false }
            .explained_pps(shape, flood.complete_until(now, routers))
            + (RISE - 1.0) * self.share_of_carpets_pps(id);
        let limit = tiers::limit(shape, Prefix::host(victim.first()).into(), &terms.limits);
        let share = (1.0 - explained_pps / left.pps) * f32::max(left.pps / limit.pps, left.bps / limit.bps);
        (share >= LEFT_SHARE_OF_LIMIT).then_some(now + left_ms)
    }

    pub(super) fn review_next(&mut self, context: Context) -> Option<usize> {
        self.floods.take_surging().map(|id| self.review(context, id))
    }

    /// Returns how many samples there were. A flood on a host has none.
    pub(super) fn review(&mut self, context: Context, id: FloodId) -> usize {
        let Context { now, routers, listings, .. } = context;
        let Some(carpet) = self.floods.carpet(id) else { return 0 };
        let (whole, own) = (&self.floods[id], self.keys.find(self.floods[id].key));
        let others = self.keys.blocks_within(whole.victim()).chain(own).flat_map(|it| self.keys[it].floods());
        let parts = others.map(|it| &self.floods[it]).filter(|it| is_part_of(it, whole)).map(Flood::victim);
        let holes =
            &outermost(parts.chain(carpet.released_of(now, whole.victim())).filter(|it| !it.is_host()));
        let (flood, Some(carpet)) = self.floods.with_carpet(id) else { return 0 };
        let (victim, group) = (flood.victim(), flood.surest_group(routers));
        let limits = listings.terms(victim).map(|terms| terms.limits).unwrap_or_default();
        let floor = tiers::floor(Prefix::host(victim.first()).into(), &limits);
        let calm_pps = flood.facts.baseline.trimmed_pps(group.liars(routers));
        let review = Review { now, carpet: victim, holes, routers, group, floor, calm_pps: &|_| calm_pps };
        for group in flood.groups().iter().filter(|&other| other != group) {
            let hosts = carpet.loud_hosts(&Review { group, ..review }, group.liars(routers));
            carpet.release(now, hosts);
        }
        let mut held = carpet.review(&review);
        let work = held.len();
        held.retain(|observation| {
            let is_released = carpet.has_released(now, observation.entry.destination);
            if !is_released {
                flood.count(&observation.entry, routers);
            }
            is_released
        });
        self.count(context, &held);
        work
    }
}

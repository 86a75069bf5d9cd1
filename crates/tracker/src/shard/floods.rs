//! The life of a flood in its shard: it claims samples from its beginning or adoption until its last track ends.

use floodwatch_model::attack::Vector;
use floodwatch_model::ids::CellId;
use floodwatch_model::run::Handover;

use super::lengths::Lengths;
use super::open_floods::{GIVES_WAY_MS, is_thin};
use super::reviews::open_carpet;
use super::table::KeyId;
use super::{Context, Shard};
use crate::carpets::open::OpenCarpet;
use crate::claim::{Claim, FloodId, Holder, Mark, Role, Selector};
use crate::classes::ClassSet;
use crate::flood::Flood;
use crate::intake::Entry;
use crate::key::naming::Fringe;
use crate::listings::Terms;
use crate::onset::Weighing;
use crate::onset::beside::OtherTraffic;
use crate::onset::finding::{Finding, Kind};
use crate::onset::parts::VictimFloods;
use crate::prefix::Prefix;
use crate::report::Reporter;
use crate::routers::RouterIndex;
use crate::thresholds::{LEAST_CALM_MS, RECENT_MS, RISE};
use crate::time::{LATEST_MS, LONG_AGO, LONGEST_WINDOW_MS, Ms, PROMPT_MS};

/// Once a victim has this many floods, the next takes its whole class. So a flood that hops through lengths or ports
/// cannot make each sample pass more claims than this.
const MOST_MARKED_FLOODS: usize = 16;
/// What it costs to advance a flood before any tally is looked at, in samples.
const ADVANCE_WORK: usize = 128;

impl Shard {
    pub(super) fn begin(
        &mut self,
        context: Context,
        id: KeyId,
        terms: &Terms,
        mut finding: Finding,
        reporter: &mut Reporter,
    ) {
        let swept = self.swept_prefix(context, id, &finding);
        let (id, victim) = swept.unwrap_or((id, finding.kind.selector.victim));
        let (key, selector) = (&mut self.keys[id], &mut finding.kind.selector);
        selector.victim = victim;
        let is_sibling = |claim: &&Claim| claim.selector.victim == selector.victim && claim.flood().is_some();
        if key.claims.iter().filter(is_sibling).count() >= MOST_MARKED_FLOODS {
            selector.mark = Mark::Any;
        }
        let (selector, packet_bits) = (*selector, finding.rate.bps / finding.rate.pps);
        let mut flood =
            Flood::new(finding.kind.clone(), finding.shape, packet_bits, key, terms, context.routers);
        // A flood with no shape has counted the samples in the log already, so this one counts from now on.
        let role = finding.kind.role;
        let are_counted = key
            .claims
            .iter()
            .any(|it| !it.is_exclusive() && !(it.selector.classes & selector.classes).is_empty());
        if are_counted {
            finding.age_ms = 0;
        }
        // A backlog that has been weighed and held no flood is one no longer.
        let is_news = |entry: &Entry| key.rise.has_late_news || context.routers[entry.router].is_slow;
        let backlog = key.log.late().iter().filter(|it| selector.selects(it) && is_news(it));
        let backlog_from = backlog.map(|it| it.at).min().filter(|_| !finding.is_earliest);
        let ranges = key.rise.naming.fringes.iter().filter(|it| it.lasts);
        flood.facts.share_limit(Fringe::limit_pps(ranges, finding.shape, victim));
        let mut carpet = open_carpet(context, key, terms, &flood, &finding);
        carpet.moved_at = swept.map_or(LONG_AGO, |_| context.now);
        // How much more the log holds depends on when the key last learned, which must not date a ramp.
        // Nor must the moment of this weighing, so the time is counted back from the flood's latest sample.
        let from = match backlog_from {
            _ if finding.is_earliest => context.now - finding.age_ms - LONGEST_WINDOW_MS + PROMPT_MS,
            None => context.now - LONGEST_WINDOW_MS + (PROMPT_MS - finding.age_ms).max(0),
            Some(at) => Ms::min(context.now - LONGEST_WINDOW_MS, at - RECENT_MS),
        } - key.rise.waited_ms(context.now);
        let mut lengths = Lengths::default();
        key.log.take(&mut self.room, |entry| {
            let is_own = selector.selects(entry);
            if is_own {
                lengths.add(context.now, entry.length);
            }
            if is_own
                && !are_counted
                && entry.at >= from
                && !carpet.has_released(context.now, entry.destination)
            {
                flood.count(entry, context.routers);
            }
            is_own && role == Role::Shaped
        });
        let waited_ms = key.rise.waited_ms(context.now);
        if waited_ms > PROMPT_MS && self.room.overflowed_at > context.now - waited_ms {
            flood.facts.gappy_until = self.room.overflowed_at;
        }
        flood.set_carriers(self.carriers(context, id, terms));
        flood.facts.fringe_limit_pps = self.fringe_limit_pps(context.now, &flood);
        flood.begin(context.now, finding, backlog_from.is_some(), &terms.limits, context.routers, reporter);
        self.named += u64::from(!is_thin(&flood));
        self.install(context, id, flood, carpet, lengths);
        // Once a part is released, its block's copies of the carpet's first samples would pass for a flood of that time.
        if !selector.victim.is_host() {
            for block in Vec::from_iter(self.keys.blocks_within(selector.victim).filter(|&block| block != id))
            {
                self.drop_claimed_samples(context.now, block);
            }
        }
    }

    /// The warm floods of a key, added up by victim. They are left out once no part can be added to them.
    pub(super) fn attacks_in(&self, Context { now, routers, .. }: Context, id: KeyId) -> Vec<VictimFloods> {
        let mut attacks: Vec<_> =
            self.keys[id].floods().filter_map(|flood| self.floods[flood].as_attack(now, routers)).collect();
        attacks.sort_unstable_by_key(|attack| attack.victim);
        attacks.dedup_by(|next, kept| (kept.victim == next.victim).then(|| kept.absorb(next)).is_some());
        let complete_until = routers.all_complete_until.max(now - LATEST_MS);
        // The short packets of an NTP flood can pass the rule at any time, as it grows.
        attacks.retain(|it| {
            complete_until < it.first_seen + LONGEST_WINDOW_MS || it.vectors.contains(Vector::Ntp)
        });
        attacks
    }

    /// Listens for a flood that has no live owner, or gives a cold flood its baseline.
    pub fn adopt(&mut self, context: Context, cell: CellId, victim: Prefix, handover: &Handover) {
        let Some(terms) = context.listings.terms(victim) else { return };
        let Some(group) = terms.groups.iter().find(|group| group.id(cell) == handover.group) else { return };
        let Some(prefix) = victim.narrowest_key(terms.listed.length) else { return };
        // Calm in one part of a guard says nothing of the whole.
        let is_whole = group.guarding().iter().all(|&vantage| context.routers.index_of(vantage).is_some());
        if !is_whole || !context.routers.iter().any(|(_, router)| group.counts(router)) {
            return;
        }
        let id = self.keys.find(prefix).unwrap_or_else(|| self.follow(context, prefix, terms.listed));
        let mut missing = handover.clone();
        let selector = handover.signature.map(|it| Selector::of_shape(victim, it.shape, it.mark));
        for flood in self.keys[id].floods() {
            let flood = &mut self.floods[flood];
            let is_another = selector.is_some_and(|it| it.excludes(&flood.facts.kind.selector));
            if flood.victim() == victim
                && !is_another
                && !(flood.facts.kind.vectors & handover.vectors).is_empty()
            {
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
            self.install(
                context,
                id,
                flood,
                OpenCarpet::adopted(context.now, missing.peak.sure.pps as f32),
                Lengths::default(),
            );
        }
    }

    fn install(&mut self, context: Context, id: KeyId, flood: Flood, carpet: OpenCarpet, lengths: Lengths) {
        let Kind { selector, role, .. } = flood.facts.kind;
        let flood = self.floods.insert(context.now, flood, carpet, lengths);
        self.add_claim(context, id, Claim { selector, role, holder: Holder::Flood(flood) });
    }

    pub(super) fn add_claim(&mut self, context: Context, id: KeyId, claim @ Claim { selector, .. }: Claim) {
        let key = &mut self.keys[id];
        key.add_claim(claim);
        self.room.release_key(key.charged_to.take());
        for block in key.prefix.blocks(key.listed.length) {
            if let Some(block) = self.keys.find(block) {
                self.room.release_key(self.keys[block].charged_to.take());
                self.keys[block].stale_classes |= selector.classes;
                self.keys[block].rise.naming.on_narrower_victim(context.now);
            }
        }
    }

    /// The routers of the victim's guards that carry it.
    fn carriers(&self, context: Context, id: KeyId, terms: &Terms) -> Vec<RouterIndex> {
        let guarding = terms.groups.iter().flat_map(|group| group.guarding());
        let routers = guarding.filter_map(|&vantage| context.routers.index_of(vantage));
        routers.filter(|&router| self.carries(context, router, self.keys[id].prefix)).collect()
    }

    /// Whether the router has a baseline for the victim, or for a block around it.
    pub fn carries(&self, context: Context, router: RouterIndex, victim: Prefix) -> bool {
        let Some(listed) = context.listings.listed(victim) else { return false };
        let mut keys = self.keys.find(victim).into_iter().chain(self.keys.around(victim, listed.length));
        keys.any(|id| self.keys[id].baselines.rows.binary_search_by_key(&router, |row| row.router).is_ok())
    }

    /// The classes of which floods in or around the key have claimed samples from after that time.
    pub(super) fn claimed_classes(&self, id: KeyId, from: Ms) -> ClassSet {
        let key = &self.keys[id];
        let wider =
            self.keys.around(key.prefix, key.listed.length).flat_map(|block| &self.keys[block].claims);
        let claims = wider.filter(|claim| claim.selector.victim.contains(key.prefix)).chain(&key.claims);
        claims.filter(|claim| claim.reaches(from)).flat_map(|claim| claim.selector.classes.iter()).collect()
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
                    .is_some_and(|claim| {
                        let carpet = claim.flood().and_then(|id| self.floods.carpet(id));
                        !carpet.is_some_and(|it| it.has_lately_released(now, entry.destination))
                    })
        };
        let work = log.len();
        log.take(&mut self.room, is_claimed);
        self.keys[id].log = log;
        work
    }

    pub(super) fn advance_next(&mut self, context: Context, reporter: &mut Reporter) -> Option<usize> {
        let Context { now, routers, listings, .. } = context;
        let (due, id) = self.floods.take_due(now, self.to_weigh.waiting_since().is_some())?;
        let reviewed = self.review(context, id);
        if let Some(until) = self.floods.carpet(id).and_then(|carpet| carpet.holds_until(now)) {
            self.floods[id].report_lag(now, routers, reporter);
            self.floods.advance_at(until, id);
            return Some(reviewed + 1);
        }
        if self.floods[id].facts.kind.role == Role::Part {
            let leading = self
                .siblings(&self.floods[id])
                .map(|it| &self.floods[it])
                .filter(|it| it.facts.kind.role != Role::Part);
            self.floods[id].facts.followed_until = leading.map(Flood::last_seen).max().unwrap_or(Ms::MAX);
        }
        // Half of an excuse counts against a flood that is open, so a part goes on with twice its share.
        let carpets_pps = 2.0 * (RISE - 1.0) * self.share_of_carpets_pps(id);
        let parts_named_by = self.parts_named_by(context, id);
        if self.floods.carpet(id).is_some() {
            self.floods[id].facts.fringe_limit_pps = self.fringe_limit_pps(now, &self.floods[id]);
            self.restore_range(now, id);
            self.tell_beyond_edges(context, id);
        }
        let was_relisted = self.floods.take_relisted(id);
        let (flood, carpet) = self.floods.with_carpet(id);
        // A victim that is no longer protected gets no more samples, so its flood ends by itself.
        if was_relisted && let Some(terms) = listings.terms(flood.victim()) {
            flood.revise(now, &terms, routers, reporter);
        }
        let key = &self.keys[self.keys.find(flood.key).expect("a key is kept while it has a flood")];
        let (victim, carpet) = (flood.victim(), carpet.as_deref());
        let terms = (key.log.len() > 0 && key.is_warm(routers)).then(|| listings.terms(victim)).flatten();
        let weighing = terms.as_ref().map(|terms| Weighing {
            now,
            routers,
            key,
            terms,
            attacks: &[],
            seeks_unconfirmed: false,
        });
        let is_released = &|address| carpet.is_some_and(|it| it.has_released(now, address));
        let others = weighing.map(|weighing| OtherTraffic { weighing, victim, is_released });
        let explaining = others.as_ref().filter(|_| flood.can_be_explained());
        let unlearned_pps = explaining.map_or(0.0, |others| {
            others.explained_pps(flood.facts.shape, flood.complete_until(now, routers))
        });
        flood.facts.successor_named_by = parts_named_by.unwrap_or(LONG_AGO);
        if let Some(others) =
            others.filter(|_| now >= flood.last_seen() + LEAST_CALM_MS && !key.rise.is_over(now))
        {
            let complete_until = flood.complete_until(now, routers);
            let left_ms = flood.last_seen() + LONGEST_WINDOW_MS - complete_until;
            if (1..LONGEST_WINDOW_MS).contains(&left_ms) && others.may_become_a_flood(complete_until) {
                flood.facts.successor_named_by = parts_named_by.unwrap_or(now + left_ms);
            }
        }
        flood.excuse(now, key, unlearned_pps, carpets_pps, routers);
        let is_behind = self.workload.is_behind(now) && now > due + GIVES_WAY_MS;
        let work = ADVANCE_WORK + flood.advance(now, routers, is_behind, reporter);
        match flood.is_over() {
            true => self.end(context, id, reporter),
            false => self.floods.advance_at(self.floods[id].next_due(now), id),
        }
        Some(reviewed + work)
    }

    /// The open floods on a flood's victim.
    fn siblings(&self, flood: &Flood) -> impl Iterator<Item = FloodId> {
        let floods = self.keys.find(flood.key).into_iter().flat_map(|key| self.keys[key].floods());
        floods.filter(|&other| self.floods[other].victim() == flood.victim())
    }

    fn end(&mut self, context: Context, id: FloodId, reporter: &mut Reporter) {
        let flood = self.floods.remove(id);
        let key = self.keys.find(flood.key).expect("a key is kept while it has a flood");
        let key = &mut self.keys[key];
        let claim =
            key.claims.iter_mut().find(|claim| claim.flood() == Some(id)).expect("each flood has a claim");
        claim.holder = Holder::Ended { until: context.now.min(flood.last_seen() + LEAST_CALM_MS) };
        key.stale_classes |= claim.selector.classes;
        key.former_baselines.extend(flood.former_baseline(context.now, context.routers));
        if !flood.victim().is_host() {
            self.return_to_carpets(&flood);
        }
        let siblings: Vec<_> = self.siblings(&flood).collect();
        siblings.iter().for_each(|&other| self.floods[other].on_sibling_stopped(flood.last_seen()));
        if siblings.iter().all(|&other| self.floods[other].facts.kind.role == Role::Part) {
            for part in siblings {
                self.floods[part].close_with(context.now, &flood, context.routers, reporter);
            }
        }
        if flood.hid_usual_traffic() {
            self.relearn(context, flood.key, flood.facts.kind.selector);
        }
    }

    /// Whether the address is a victim now, or lies in one.
    pub fn is_flooded(&self, address: u128, listed_length: u8) -> bool {
        let mut claims = self.keys.on_path(address, listed_length).flat_map(|id| &self.keys[id].claims);
        claims.any(|claim| claim.flood().is_some() && claim.selector.victim.has(address))
    }
}

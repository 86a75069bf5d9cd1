//! Weighs the keys that have risen, and acts on what the rule finds.

use floodwatch_model::attack::{Entrance, MAX_ENTRANCES};
use floodwatch_rule::by_router::ByRouter;
use floodwatch_rule::trim::excess;

use super::named_floods::ListedFloods;
use super::table::KeyId;
use super::{Context, Shard};
use crate::classes::ClassSet;
use crate::group::Group;
use crate::key::Key;
use crate::key::rise::{Turn, Unconfirmed};
use crate::listings::Terms;
use crate::onset::finding::Finding;
use crate::onset::{Outcome, Weighing};
use crate::report::{Report, Reporter, UnconfirmedFlood, rate_of};
use crate::thresholds::{LEAST_CALM_MS, LOPSIDED_SAMPLES, RECENT_MS, STRAY_SHARE, UNCONFIRMED_AFTER_MS};
use crate::time::{LONGEST_WINDOW_MS, Ms, WINDOWS_MS};

/// A key rests for a millisecond for every so many samples that it took to weigh, which bounds its share of a core.
const WORK_PER_REST_MS: usize = 512;
/// Liars can swell that work, so they must not be able to delay a key for longer than this.
const LONGEST_REST_MS: Ms = 25;
/// A block's samples also go through the address tree.
const BLOCK_WORK_PER_SAMPLE: usize = 2;
/// A block with more victims than this seldom turns out to be one carpet, and each that is named makes it cheaper to
/// weigh. So what is weighed in vain there counts this many times, for its share of the work and for its rest.
const CROWD: f32 = 2.0;
const CROWDED_CHARGE: usize = 8;
/// So many samples are checked for a claim in the time that one takes to weigh.
const DROPPED_PER_WORK: usize = 4;
/// So many of a block's latest samples show whether one host has most of them.
const LONE_HOST_SAMPLES: usize = 128;
/// Late samples are seconds old, and cold blocks have all risen. Neither is worth weighing more often than this.
const UNHURRIED_REST_MS: Ms = 100;
/// For how long a block that wants finer samples gets them. Its longest window is weighed again within that.
const FINE_MS: Ms = 4000;
/// How often a carpet asks whether the block around it has decided.
const UNDECIDED_REST_MS: Ms = 10;
const UNCONFIRMED_EVERY_MS: Ms = 1000;
/// Liars alone can make the search for one costly, so it rests for a millisecond for every so many samples.
const WORK_PER_SEARCH_MS: usize = 8;

impl Shard {
    pub(super) fn weigh_next(&mut self, context: Context, reporter: &mut Reporter) -> Option<usize> {
        let id = self
            .keys
            .find_digest(self.to_weigh.take()?)
            .filter(|&id| self.keys[id].rise.turn == Turn::Waiting);
        let floods = self.floods.len();
        let work = id.map_or(1, |id| self.weigh(context, id, reporter));
        let has_named = self.floods.len() > floods;
        self.workload.has_named |= has_named;
        let can_wait = |id: KeyId| {
            let is_wide = self.keys[id].prefix.narrower_block_length().is_some();
            is_wide && self.is_hurried(context.now, id) || self.is_crowded(context.now, id)
        };
        self.to_weigh.charge(work * if !has_named && id.is_some_and(can_wait) { CROWDED_CHARGE } else { 1 });
        Some(work)
    }

    /// Whether it is a block, and many victims have lately been named in it or in a block around it.
    fn is_crowded(&self, now: Ms, id: KeyId) -> bool {
        let Key { prefix, listed, .. } = self.keys[id];
        let mut blocks = [id].into_iter().chain(self.keys.around(prefix, listed.length));
        !prefix.is_host() && blocks.any(|block| self.keys[block].rise.naming.taken_victims(now) > CROWD)
    }

    /// Whether a young rise on a block is sought only for a name, since a storm keeps others waiting for theirs. Most such
    /// rises are made of those victims, and are gone once they have been named. No calm is reported meanwhile.
    fn is_hurried(&self, now: Ms, id: KeyId) -> bool {
        let Key { prefix, rise, .. } = &self.keys[id];
        self.workload.is_behind(now) && !prefix.is_host() && !rise.is_old(now) && rise.unconfirmed.is_none()
    }

    /// Begins every flood that the key shows, one shape after another, each from the samples that the last has left.
    pub(super) fn weigh(&mut self, context: Context, id: KeyId, reporter: &mut Reporter) -> usize {
        self.weigh_at_least(context, id, 1, reporter)
    }

    /// However hurried the key is, so many of its windows are weighed if they are due.
    fn weigh_at_least(
        &mut self,
        context: Context,
        id: KeyId,
        least_windows: usize,
        reporter: &mut Reporter,
    ) -> usize {
        let Context { now, routers, listings, .. } = context;
        let key = &self.keys[id];
        let windows = key.rise.windows_due(now, (!key.is_cold_block(routers)).then(|| key.log.len()));
        let is_hurried = self.is_hurried(now, id);
        let windows = if is_hurried && key.rise.is_dense(now) { windows.min(least_windows) } else { windows };
        let Some(terms) = listings.terms(self.keys[id].prefix) else {
            self.keys[id].rise.on_weighed(now, windows, 0, None);
            return 1;
        };
        if listings.awaits_baselines(self.keys[id].prefix) {
            self.doubts.be_blind_until(now + UNHURRIED_REST_MS);
            self.weigh_again_at(now, now + UNHURRIED_REST_MS / 2, id);
            return 1;
        }
        if let Some(due) = self.next_search_of_a_thin_rise(context, id, &terms) {
            self.weigh_again_at(now, due.min(now + UNHURRIED_REST_MS), id);
            return 1;
        }
        let (mut work, mut has_asked_blocks) = (0, false);
        self.note_carpets_within(id);
        self.note_baseline_around(context, id);
        self.note_releases(now, id);
        self.note_fringes(now, id);
        loop {
            work += self.drop_claimed_samples(now, id) / DROPPED_PER_WORK;
            let key = &self.keys[id];
            let seeks_unconfirmed = !is_hurried && key.rise.seeks_unconfirmed(now, windows);
            let attacks = &self.attacks_in(context, id);
            let named = ListedFloods { shard: self, context, listed_length: key.listed.length };
            let weighing = Weighing { now, routers, key, terms: &terms, attacks, seeks_unconfirmed };
            if let Some(excuses) = weighing.excuses() {
                let key = &mut self.keys[id];
                excuses.each.into_iter().for_each(|(class, excuse)| key.gauges.excuse(class, excuse));
                key.rise.next_excuse_at = now + excuses.length_ms.min(key.gauges.all_excuses_last_ms(now));
                work += excuses.work;
                continue;
            }
            let outcome = weighing.weigh(windows, &named);
            work += outcome.work * if key.prefix.is_host() { 1 } else { BLOCK_WORK_PER_SAMPLE };
            let Some(classes) = outcome.confirmed.first().map(|finding| finding.kind.selector.classes) else {
                for &side in &outcome.sides {
                    self.edges.tell(now, side, (terms.listed.length, &terms.limits), std::iter::empty());
                }
                self.conclude(context, id, windows, outcome, reporter);
                return work;
            };
            // A flood in a backlog may be over, which only the watermarks can show. It must not be shown as open.
            if routers.are_marks_stale && outcome.confirmed.iter().all(|it| it.age_ms >= LEAST_CALM_MS) {
                self.weigh_again_at(now, now + UNDECIDED_REST_MS, id);
                return work;
            }
            if !std::mem::replace(&mut has_asked_blocks, true)
                && !self.is_lone(context, id, &outcome.confirmed[0])
            {
                let carpets = self.floods.carpet_count();
                // A block that is given fewer windows than its part would lose its name to that part.
                let least_windows = if self.keys[id].prefix.is_host() { 1 } else { windows };
                work += self.weigh_blocks_around(context, id, classes, least_windows, reporter);
                if self.floods.carpet_count() > carpets {
                    continue;
                }
                if self.wait_for_a_block(context, id, &outcome.confirmed[0]) {
                    return work;
                }
            }
            for finding in outcome.confirmed {
                self.begin(context, id, &terms, finding, reporter);
            }
        }
    }

    /// A log with no more samples than there may be liars can show only an unconfirmed flood. In a large cell, thousands
    /// of young keys have such a rise for seconds on end, so they are searched only as often as one is reported.
    fn next_search_of_a_thin_rise(
        &self,
        Context { now, routers, .. }: Context,
        id: KeyId,
        terms: &Terms,
    ) -> Option<Ms> {
        let key = &self.keys[id];
        let confirms_nothing =
            |group: &Group| key.log.len() <= group.liars(routers) || !group.is_in_cell(routers);
        let is_thin = key.has_stale_rise(now, routers) && terms.groups.iter().all(confirms_nothing);
        key.rise.searched_in_vain(now, UNCONFIRMED_EVERY_MS).filter(|_| is_thin)
    }

    /// A host that has most of the rise in its narrowest block is no part of a carpet, so no block need be asked. In a
    /// storm neither is a carpet that has nearly all of it, with samples enough for that to be no chance.
    /// Each router says so of its own samples, and the loudest on either side are left out.
    fn is_lone(&self, Context { now, routers, .. }: Context, id: KeyId, finding: &Finding) -> bool {
        let (&Key { prefix, listed, .. }, liars) = (&self.keys[id], finding.group.liars(routers));
        let (latest, others_count) = match prefix.is_host() {
            true => (LONE_HOST_SAMPLES + 2 * liars, 1.0),
            false => (usize::MAX, STRAY_SHARE.recip() as f32),
        };
        let has_most_of = |block: KeyId| {
            let mut leads = ByRouter::with_capacity(self.keys[block].log.len());
            for it in
                self.keys[block].log.latest(latest).filter(|it| finding.kind.selector.classes.has(it.class))
            {
                *leads.entry(it.router.into(), || 0.0) +=
                    if prefix.has(it.destination) { it.weight } else { -others_count * it.weight };
            }
            excess(leads.values().iter().copied(), liars, liars, 0.0) > 0.0
        };
        let block = self.keys.narrowest_around(prefix, listed.length);
        if prefix.is_host() {
            return block.is_none_or(has_most_of);
        }
        self.workload.is_behind(now) && finding.samples >= LOPSIDED_SAMPLES && block.is_some_and(has_most_of)
    }

    /// A part of a carpet must not be named before the whole, so the blocks that have risen with it go first.
    fn weigh_blocks_around(
        &mut self,
        context: Context,
        id: KeyId,
        classes: ClassSet,
        least_windows: usize,
        reporter: &mut Reporter,
    ) -> usize {
        let blocks: Vec<_> = self.blocks_risen_in(id, classes).collect();
        let weigh = |block| {
            if self.is_worth_asking(context.now, block) {
                self.weigh_at_least(context, block, least_windows, reporter)
            } else {
                0
            }
        };
        blocks.into_iter().rev().map(weigh).sum()
    }

    /// Once a shard is behind, a block has news for each victim that asks, and the asking keeps the shard behind. So one
    /// that has already yielded a crowd of victims waits for its own turn, unless its samples have grown far.
    fn is_worth_asking(&self, now: Ms, block: KeyId) -> bool {
        let rise = &self.keys[block].rise;
        let has_yielded = self.workload.is_behind(now) && rise.naming.taken_victims(now) > CROWD;
        rise.is_worth_asking(now) && (!has_yielded || rise.has_many_more())
    }

    /// Among a carpet's many parts, some outlast a burst or have enough samples a moment before the whole does. Those
    /// wait for that moment.
    fn wait_for_a_block(&mut self, Context { now, .. }: Context, id: KeyId, finding: &Finding) -> bool {
        let selector = finding.kind.selector;
        let ready_at = |block: KeyId| {
            let rise = &self.keys[block].rise;
            let may_contain =
                rise.naming.may_contain(now, selector.victim, finding.samples, finding.rate.pps);
            rise.ripe_at(now).or(may_contain.then_some(now + UNDECIDED_REST_MS))
        };
        let Some(due) = self.blocks_risen_in(id, selector.classes).filter_map(ready_at).max() else {
            return false;
        };
        self.weigh_again_at(now, due, id);
        true
    }

    fn weigh_again_at(&mut self, now: Ms, due: Ms, id: KeyId) {
        self.keys[id].rise.put_off(now, due);
        self.to_weigh.add(due, self.keys.digester.of(self.keys[id].prefix));
    }

    fn blocks_risen_in(&self, id: KeyId, classes: ClassSet) -> impl Iterator<Item = KeyId> {
        let blocks = self.keys.around(self.keys[id].prefix, self.keys[id].listed.length);
        blocks.filter(move |&block| !(self.keys[block].rise.classes & classes).is_empty())
    }

    /// Notes what a weighing found short of a confirmed flood.
    fn conclude(
        &mut self,
        context: Context,
        id: KeyId,
        windows: usize,
        outcome: Outcome,
        reporter: &mut Reporter,
    ) {
        if let Some(wait_ms) = outcome.unripe_ms {
            self.signs.on_ripening(context.now + wait_ms, self.keys.digester.of(self.keys[id].prefix));
        }
        let (now, prefix) = (context.now, self.keys[id].prefix);
        let unnamed = outcome.unnamed.inspect(|unnamed| {
            // The block is searched again by then, if the flood goes on.
            let until = now + (RECENT_MS - unnamed.age_ms).max(UNCONFIRMED_EVERY_MS + 2 * UNHURRIED_REST_MS);
            self.doubts.on_unnamed(now, prefix, until);
        });
        if !outcome.ranges.is_empty() {
            self.keys[id].rise.naming.ranges = (outcome.ranges, now + LONGEST_WINDOW_MS);
        }
        let unnamed = unnamed.filter(|_| !self.doubts.has_unnamed_inside(now, prefix));
        let is_crowded = self.is_crowded(now, id);
        let key = &mut self.keys[id];
        key.rise.is_doubted = outcome.doubted_ms > Some(RECENT_MS);
        if let Some(window_ms) = outcome.doubted_ms {
            // The window is weighed again before this has passed, if the traffic goes on.
            self.doubts.be_blind_until(now + window_ms.min(RECENT_MS) + 2 * UNHURRIED_REST_MS);
        }
        if outcome.wants_finer_samples && !self.room.is_overrun(now, context.routers.liars()) {
            self.counting.fine.add(prefix, now + FINE_MS);
            key.log_finely(now..now + FINE_MS);
        }
        key.rise.has_grown |= outcome.has_grown;
        key.rise.tunnel = outcome.tunnel.or(key.rise.tunnel);
        if outcome.is_suspect {
            key.rise.was_suspect = true;
            self.doubts.suspect(now);
        }
        let can_wait = key.is_cold_block(context.routers) || key.has_stale_rise(now, context.routers);
        let rest_ms = match can_wait || key.log.late().len() > WORK_PER_REST_MS {
            true if outcome.unripe_ms.is_none() => UNHURRIED_REST_MS,
            // Liars can name no victim, so they cannot crowd a block.
            false if is_crowded && outcome.unripe_ms.is_none() => {
                ((CROWDED_CHARGE * outcome.work / WORK_PER_REST_MS) as Ms).min(UNHURRIED_REST_MS)
            }
            _ => ((outcome.work / WORK_PER_REST_MS) as Ms).min(LONGEST_REST_MS),
        };
        if key.rise.seeks_unconfirmed(now, windows) {
            key.rise.rest_search(now, ((outcome.work / WORK_PER_SEARCH_MS) as Ms).min(UNCONFIRMED_EVERY_MS));
        }
        key.rise.on_weighed(now, windows, rest_ms, outcome.unripe_ms);
        key.rise.await_samples(&outcome.lacking[..windows]);
        if windows < WINDOWS_MS.len() && key.claims.is_empty() {
            self.to_weigh.add(key.rise.await_last_look(), key.digest);
        }
        if let Some(undecided) = outcome.undecided {
            key.rise.naming.undecided.update(now, WINDOWS_MS[windows - 1], undecided);
        }
        outcome.flooded_routers.into_iter().for_each(|router| key.distrust(router, now));

        match (unnamed.or(outcome.unconfirmed), &mut key.rise.unconfirmed) {
            (Some(finding), Some(known)) => {
                known.report_at = now + UNCONFIRMED_EVERY_MS;
                report_unconfirmed(context, finding, known.since, reporter);
            }
            (Some(_), unknown) => {
                *unknown = Some(Unconfirmed { since: now, report_at: now + UNCONFIRMED_AFTER_MS })
            }
            (None, known) => _ = known.take_if(|it| now >= it.report_at),
        }
    }
}

fn report_unconfirmed(context: Context, mut finding: Finding, since: Ms, reporter: &mut Reporter) {
    finding.entrances.sort_unstable_by(|(_, one), (_, other)| other.pps.total_cmp(&one.pps));
    let entrance = |(router, size)| {
        let rate = rate_of(size);
        Entrance { vantage: context.routers[router].vantage, pps: rate.pps, bps: rate.bps }
    };
    let seen = context.now - finding.age_ms;
    let flood = UnconfirmedFlood {
        group: finding.group.id(reporter.cell),
        victim: finding.kind.selector.victim.into(),
        vectors: finding.kind.vectors,
        entrances: finding.entrances.into_iter().take(MAX_ENTRANCES).map(entrance).collect(),
        since: reporter.date(since.min(seen)),
        seen: reporter.date(seen),
    };
    (reporter.emit)(Report::Unconfirmed(flood));
}

//! Takes up a new roster and prefix list in place. A restart would forget the counters and the recent samples,
//! and every collector takes a revision at the same moment, so none could cover for another.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;

use floodwatch_judge::victims::trim::trimmed;
use floodwatch_model::claim::{Class, WINDOWS_MS};
use floodwatch_model::names::VantageId;

use super::Intake;
use crate::key::Key;
use crate::peaks::Peak;
use crate::prefixes::{FormerList, Match, Prefixes};
use crate::routers::{Millis, PICKED_MS};
use crate::watch::{Entry, Normal, Watch};

/// A part's flood is measured over this time before the revision, and stays this many times its normal.
const FLOOD_MS: u64 = WINDOWS_MS[2] as u64;
const LEAST_RISE: f32 = 5.0;

impl Intake {
    /// `next` is new, and gives the routers and the settings. All that was learned stays.
    pub fn revise(&mut self, now: Millis, next: &mut Self) {
        self.flush(now);
        if next.prefixes.fineness() < 1.0 && !Arc::ptr_eq(&self.prefixes, &next.prefixes) {
            let recent = self.former_limits.take().map(|(_, list)| list);
            self.former_limits = Some((now, recent.unwrap_or_else(|| self.prefixes.clone())));
        }
        (self.cares, self.liars, self.part, self.share) = (next.cares, next.liars, next.part, next.share);
        let before = mem::replace(&mut self.routers, mem::take(&mut next.routers));
        let place_of = |vantage: VantageId| self.routers.binary_search_by_key(&vantage, |it| it.vantage).ok();
        let places: Vec<_> = before.iter().map(|router| place_of(router.vantage)).collect();
        for (router, place) in before.into_iter().zip(&places) {
            if let &Some(place) = place {
                self.routers[place] = router;
            }
        }
        self.room.renumber(&places, self.routers.len());
        if places.iter().enumerate().any(|(was, &is)| is != Some(was)) {
            self.renumber(&places);
            self.choose_eldest(now);
        }
        if !Arc::ptr_eq(&self.prefixes, &next.prefixes) {
            self.relist(now, next.prefixes.clone());
        }
    }

    fn renumber(&mut self, places: &[Option<usize>]) {
        let stays = |router: &mut u32| places[*router as usize].map(|place| *router = place as u32).is_some();
        for watch in &mut self.watches {
            watch.log.retain_mut(|entry| stays(&mut entry.router));
            watch.normals.retain_mut(|own| stays(&mut own.router));
        }
        self.flows.values_mut().for_each(|flows| flows.retain_mut(|(router, ..)| stays(router)));
    }

    fn relist(&mut self, now: Millis, prefixes: Arc<Prefixes>) {
        let before = mem::replace(&mut self.prefixes, prefixes);
        for place in (0..self.watches.len()).rev() {
            // One that was exempt has had no samples, which says nothing of its normal.
            let Watch { key, owner, .. } = self.watches[place];
            match counted(&self.prefixes, key).filter(|_| !owner.is_exempt) {
                Some(owner) => self.watches[place].owner = owner,
                None => self.remove(place),
            }
        }
        let guards = self.prefixes.guard_places();
        let moved = |((guard, vantage), at)| Some(((*guards.get(&before.guard(guard).0)?, vantage), at));
        self.active = mem::take(&mut self.active).into_iter().filter_map(moved).collect();
        let former = before.replaced_by(&self.prefixes);
        if self.prefixes.has_added(&former) {
            self.on_added(now, former);
        }
    }

    /// Some keys have addresses that they lacked under the `former` list.
    fn on_added(&mut self, now: Millis, former: FormerList) {
        for watch in self.watches.iter_mut().filter(|watch| !watch.key.is_host() && !watch.is_attacked) {
            if self.prefixes.has_added_to(watch.key, &former) {
                watch.make_cold(now);
            }
        }
        self.former_lists.push((now, former));
    }

    /// A router that was hardly heard since a revision has not shown what it carries for the new addresses.
    pub(super) fn forget_former_lists(&mut self, now: Millis) {
        self.former_limits.take_if(|(since, _)| now >= *since + PICKED_MS);
        for (since, _) in self.former_lists.extract_if(.., |(since, _)| now >= *since + PICKED_MS) {
            for router in self.routers.iter_mut().filter(|it| it.heard_in(now, since..now) < PICKED_MS / 2) {
                router.heard_ms = 0;
            }
        }
    }

    /// Whether the key's addresses counted for the wider `block` until a recent revision.
    pub(super) fn has_left(&self, key: Key, block: Key) -> bool {
        let mut owners = self.former_lists.iter().filter_map(|(_, former)| former.owner_of(key));
        owners.any(|owner| !owner.is_exempt && owner.length <= block.length())
    }

    /// Whether a recent revision has given it addresses.
    pub(super) fn is_new(&self, key: Key) -> bool {
        self.former_lists.iter().any(|(_, former)| self.prefixes.has_added_to(key, former))
    }

    /// A part that leaves an attacked block cannot learn until its flood is over, and could not tell when that is.
    /// So it takes the normals of the block that it counted for. Most of those may be other parts', so it takes no
    /// more than leaves its traffic at the revision a flood.
    pub(super) fn inherit(&mut self, now: Millis, place: usize) {
        let Watch { key, owner, .. } = self.watches[place];
        let mut lists = self.former_lists.iter();
        let Some((since, former)) = lists.find(|it| self.prefixes.has_added_to(key, &it.1)) else { return };
        let home = former.owner_of(key).and_then(|was| self.place(key.blocks(was.length).next()?));
        let Some((home, attacked)) = home.zip(self.blocks_left(key, owner).next()) else { return };

        let hosts = attacked.key.host_bits(key.first())..=attacked.key.host_bits(key.last());
        let ages = now - since..now - since + FLOOD_MS;
        let is_its = |it: &&Entry| hosts.contains(&it.host) && ages.contains(&it.age(now).into());
        let (each, mut most) = (1e3 / FLOOD_MS as f32 / LEAST_RISE, BTreeMap::<_, (f32, f32)>::new());
        for entry in attacked.log.iter().filter(is_its) {
            let (samples, pps) = most.entry((entry.class, entry.router)).or_default();
            (*samples, *pps) = (*samples + each, *pps + each * entry.weight);
        }
        let bounded = |own: &Normal| {
            Some(Normal {
                pps: own.pps.min(most.get(&(own.class, own.router))?.1),
                peak_pps: Peak::default(),
                ..*own
            })
        };
        let normals = self.watches[home].normals.iter().filter_map(bounded).collect();
        let pools = Class::ALL.map(|class| {
            let samples = most.range((class, 0)..=(class, u32::MAX)).map(|it| it.1.0);
            self.watches[home].shared[class as usize].pool.min(trimmed(samples, self.liars))
        });
        self.learn(place, |watch, learning| {
            watch.shared.iter_mut().zip(pools).for_each(|(shared, pool)| shared.pool = pool);
            watch.add_normals(normals, learning);
            watch.forget_lengths();
        });
    }
}

/// The key's owner, if samples are counted for that key.
fn counted(prefixes: &Prefixes, key: Key) -> Option<Match> {
    let is_a_key =
        |owner: &Match| key.is_host() || Key::host(key.first()).blocks(owner.length).any(|it| it == key);
    prefixes.owner_of(key).filter(|owner| !owner.is_exempt && is_a_key(owner))
}

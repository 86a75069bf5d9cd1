//! The times in the past at which a key is weighed again.
//!
//! Windows end now. But a late sample changes the evidence of its own past, so the test is also run as of that past.
//! The windows then end at an *anchor*. Those of a prompt router that has nothing left from that time still end now,
//! since what it had may have been learned already.

use std::cmp::Reverse;

use floodwatch_rule::trim::{honest_most, trimmed};
use rustc_hash::FxHashMap;

use super::Weighing;
use super::parts::VictimFloods;
use crate::intake::Entry;
use crate::routers::RouterIndex;
use crate::thresholds::{POLL_LAG_MS, RECENT_MS, THIN_SAMPLES};
use crate::time::{LONG_AGO, Ms, WINDOWS_MS};

/// So many of each router's latest arrivals are news.
const NEWS: u16 = 64;
/// With so many in two slots, the sample at which a window ends adds little to that window.
const MANY: u16 = 32;
/// A cache is swept about this often, so each of its exports tells of about this much time.
const SLOT_MS: Ms = 1000;

pub struct Anchor {
    /// What is found is dated by this.
    pub at: Ms,
    /// No router's windows end before this.
    pub earliest: Ms,
    /// By router. It is empty if all end at the anchor.
    ends: Vec<Ms>,
}

impl Anchor {
    /// The same for all routers.
    pub fn at(at: Ms) -> Self {
        Self { at, earliest: at, ends: Vec::new() }
    }

    fn new(at: Ms, ends: Vec<Ms>) -> Self {
        Self { at, earliest: ends.iter().copied().min().unwrap_or(at), ends }
    }

    #[inline]
    pub fn end_for(&self, router: RouterIndex) -> Ms {
        self.ends.get(usize::from(router)).copied().unwrap_or(self.at)
    }
}

/// Some of one router's samples.
#[derive(Clone, Copy)]
struct Tally {
    samples: u16,
    latest_at: Ms,
}

impl Tally {
    const EMPTY: Self = Self { samples: 0, latest_at: LONG_AGO };

    fn add(&mut self, at: Ms) {
        *self = Self { samples: self.samples.saturating_add(1), latest_at: self.latest_at.max(at) };
    }
}

impl Weighing<'_> {
    /// Now; the busiest time that there is news of, which suits a heavy flood; and each router's own latest time,
    /// which suits a thin one, and which liars cannot draw away.
    /// A young attack has an anchor too, for its other parts.
    pub fn anchors(&self) -> Vec<Anchor> {
        let mut anchors = vec![Anchor::at(self.present())];
        if self.key.log.late().is_empty() || self.has_caught_up() {
            return anchors;
        }
        let liars = self.terms.groups.iter().map(|group| group.liars(self.routers));
        let (news, slots) = self.news();
        let mut busiest: Vec<_> = liars.clone().filter_map(|liars| self.busiest(&slots, liars)).collect();
        busiest.sort_unstable_by_key(|anchor| Reverse(anchor.at));
        busiest.dedup_by(|next, kept| kept.at - next.at <= WINDOWS_MS[0]);
        anchors.extend(busiest);
        anchors.extend(self.attacks.iter().filter_map(VictimFloods::anchor_at).map(|at| self.anchor(at)));
        let liars = liars.min().unwrap_or(0);
        let agreed_at = honest_most(news.iter().take(2 * liars + 2).map(|tally| tally.latest_at), liars);
        anchors.extend(
            agreed_at.map(|at| if self.has_lasted(liars) { self.staggered(at) } else { self.anchor(at) }),
        );
        anchors
    }

    /// The windows of a thin or lasting rise end with its latest sample. If they ended now, a twin that looked 10 ms
    /// later would find another rate, and a slow ramp's next chance is seconds away.
    ///
    /// So do those of a rise that has stopped while it waited for its turn or its last look. Overload then delays a flood, but
    /// loses none.
    fn present(&self) -> Ms {
        let rise = &self.key.rise;
        let waited_ms = if rise.awaits_last_look { Ms::MAX } else { rise.waited_ms(self.now) };
        let unseen_ms = waited_ms.min(self.now - rise.latest_at);
        if unseen_ms > POLL_LAG_MS {
            return self.now - unseen_ms;
        }
        let is_marginal = self.key.log.len() < THIN_SAMPLES || self.key.rise.fills_all_windows(self.now);
        if !is_marginal {
            return self.now;
        }
        let lately = self.now - POLL_LAG_MS..=self.now;
        let times = self.key.log.latest(NEWS.into()).map(|entry| entry.at);
        times.filter(|at| lately.contains(at)).max().unwrap_or(self.now)
    }

    /// Whether the late samples are a backlog that has been weighed. Each further look at it would be a chance of a
    /// lucky name that a twin which never stalled does not get.
    fn has_caught_up(&self) -> bool {
        !self.key.rise.has_late_news
            && self.attacks.is_empty()
            && self.is_warm()
            && self.key.log.late().iter().all(|entry| self.routers[entry.router].is_prompt(self.now))
    }

    /// Whether most of the rise lies outside its routers' busiest slots. One burst must not be staggered, or it would
    /// seem to last for as long as the routers' delays differ.
    fn has_lasted(&self, liars: usize) -> bool {
        let (mut slots, mut routers) = (FxHashMap::default(), FxHashMap::default());
        for entry in self.key.log.iter().filter(|entry| self.has_risen(entry)) {
            let in_slot = slots.entry((entry.router, entry.at.div_euclid(SLOT_MS))).or_insert(0.0);
            let [all, busiest] = routers.entry(entry.router).or_insert([0.0f32; 2]);
            *in_slot += 1.0;
            (*all, *busiest) = (*all + 1.0, busiest.max(*in_slot));
        }
        // A burst can straddle two slots. A router's first sample in a slot is no sign of one.
        let [all, bunched] = [|[all, _]: [f32; 2]| all, |[_, busiest]: [f32; 2]| busiest - 1.0]
            .map(|figure| trimmed(routers.values().copied().map(figure), liars));
        3.0 * bunched < all
    }

    /// Each cache's windows end at the time whose short flows it has just exported. So the samples of a lasting flood
    /// add up, although the quickest caches' have been learned before the slowest tell of the same time.
    fn staggered(&self, at: Ms) -> Anchor {
        let mut ends = vec![self.now; self.routers.len()];
        for entry in self.key.log.late().iter() {
            let coverage = &self.routers[entry.router].coverage;
            ends[usize::from(entry.router)] = match coverage.inactive_timeout_ms {
                0 => at,
                timeout_ms => self.now - timeout_ms + SLOT_MS,
            };
        }
        Anchor::new(at, ends)
    }

    fn has_risen(&self, entry: &Entry) -> bool {
        self.key.rise.classes.has(entry.class)
    }

    /// Each router's latest late samples, the loudest router first, and the slots that those lie in, sorted.
    fn news(&self) -> (Vec<Tally>, Vec<Ms>) {
        let (mut tallies, mut slots) = (vec![Tally::EMPTY; self.routers.len()], Vec::new());
        for entry in self.key.log.late().iter().rev().filter(|entry| self.has_risen(entry)) {
            let tally = &mut tallies[usize::from(entry.router)];
            let is_news = tally.samples < NEWS;
            tally.add(if is_news { entry.at } else { LONG_AGO });
            slots.extend(is_news.then_some(entry.at.div_euclid(SLOT_MS)));
        }
        tallies.retain(|tally| tally.samples > 0);
        tallies.sort_by_key(|tally| Reverse(tally.samples));
        slots.sort_unstable();
        slots.dedup();
        (tallies, slots)
    }

    /// The end of the samples in that slot which, with the one before it, has most without the loudest routers.
    ///
    /// Caches whose clocks have whole seconds date the same traffic up to a second apart. So the windows of a router
    /// that has many samples there end with its own last one.
    fn busiest(&self, slots: &[Ms], liars: usize) -> Option<Anchor> {
        let (mut tallies, first) = (FxHashMap::default(), *slots.first()?);
        let mut is_news = vec![false; (slots.last()? - first + 1) as usize];
        slots.iter().for_each(|slot| is_news[(slot - first) as usize] = true);
        for entry in self.key.log.since((first - 1) * SLOT_MS).filter(|entry| self.has_risen(entry)) {
            let own = entry.at.div_euclid(SLOT_MS);
            for slot in
                [own, own + 1].into_iter().filter(|slot| is_news.get((slot - first) as usize) == Some(&true))
            {
                tallies.entry((slot, entry.router)).or_insert(Tally::EMPTY).add(entry.at);
            }
        }
        let mut tallies: Vec<_> = tallies.into_iter().collect();
        tallies.sort_unstable_by_key(|&((slot, _), _)| slot);
        let samples = |slot: &&[(_, Tally)]| {
            [liars, 0].map(|loudest| {
                trimmed(slot.iter().map(|(_, tally)| f32::from(tally.samples)), loudest) as u64
            })
        };
        let slot = tallies.chunk_by(|one, next| one.0.0 == next.0.0).max_by_key(samples)?;
        let at = honest_most(slot.iter().map(|(_, tally)| tally.latest_at), liars.min(slot.len() - 1))?;
        let mut ends = self.anchor(at).ends;
        for &((_, router), tally) in slot.iter().filter(|(_, tally)| tally.samples >= MANY) {
            ends[usize::from(router)] = tally.latest_at;
        }
        Some(Anchor::new(at, ends))
    }

    fn anchor(&self, at: Ms) -> Anchor {
        let mut ends = vec![self.now; self.routers.len()];
        let is_near = |entry: &Entry| self.has_risen(entry) && (entry.at - at).abs() <= RECENT_MS;
        for entry in self.key.log.since(at - RECENT_MS).filter(is_near).chain(self.key.log.late().iter()) {
            ends[usize::from(entry.router)] = at;
        }
        Anchor::new(at, ends)
    }
}

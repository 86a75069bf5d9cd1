//! Lays a key's log out by router, and cuts it into windows.

use floodwatch_model::shape::Class;
use floodwatch_rule::survey::{Header, Survey};

use super::Weighing;
use super::anchor::Anchor;
use super::plenty::Strides;
use crate::baseline::Row;
use crate::group::Group;
use crate::intake::Entry;
use crate::routers::{PICKING_MS, Router, RouterIndex};
use crate::sampling::{Breadth, SamplingPolicy};
use crate::time::{LATEST_MS, LONGEST_WINDOW_MS, Ms, seconds};

/// One router's samples and baselines for a key.
#[derive(Clone, Copy)]
pub struct RouterSamples<'a> {
    pub index: RouterIndex,
    pub router: &'a Router,
    /// Newest first.
    pub entries: &'a [Entry],
    pub rows: &'a [Row],
    /// Whether its rows, or the lack of any, say what it usually has.
    pub is_warm: bool,
}

/// The routers of one group, in one window.
#[derive(Clone)]
pub struct Window<'a> {
    pub of: &'a Weighing<'a>,
    pub group: &'a Group,
    pub liars: usize,
    /// The time of its anchor. Its samples have been moved so that it seems to end now.
    pub ends_at: Ms,
    pub length_ms: Ms,
    pub strides: Strides,
    /// Whether overload may have thinned any samples that its routers' baselines remember.
    pub may_be_thinned: bool,
    pub routers: Vec<RouterSamples<'a>>,
    /// For a guard, the same window of the victim's other guards.
    pub other_guards: Vec<Window<'a>>,
}

impl Window<'_> {
    pub fn seconds(&self) -> f32 {
        seconds(self.length_ms)
    }

    pub fn share_of_longest(&self) -> f32 {
        self.length_ms as f32 / LONGEST_WINDOW_MS as f32
    }

    /// How many samples a rate gives that was learned in samples a second.
    pub fn expected(&self, per_s: f32) -> f32 {
        per_s * self.seconds() * self.of.key.refinement(self.of.routers)
    }

    /// What one of its samples stands for on average, from a router that samples one in `router_weight`.
    pub fn weight_of(&self, class: Class, router_weight: f32) -> f32 {
        self.weights_of(class)(router_weight)
    }

    /// The same for each weight that it is given.
    #[inline]
    pub fn weights_of(&self, class: Class) -> impl Fn(f32) -> f32 + use<> {
        let Weighing { key, now, .. } = *self.of;
        let (policy, stride, length_s) = (key.policy(), self.strides[class as usize] as f32, self.seconds());
        let fine_ms = key.fine.end.min(now) - key.fine.start.max(now - self.length_ms);
        move |router_weight| {
            let weight = policy.thinned(class, router_weight);
            if fine_ms <= 0 {
                return stride * weight;
            }
            let fine = SamplingPolicy { breadth: Breadth::Host, ..policy }.thinned(class, router_weight);
            stride * weight / (1.0 + (weight / fine - 1.0) * seconds(fine_ms) / length_s)
        }
    }

    /// How many samples it has for each that the key's usual thinning would leave.
    pub fn fineness(&self, class: Class) -> f32 {
        let weight = self.of.routers.typical_weight;
        self.of.key.policy().thinned(class, weight) / self.weight_of(class, weight)
    }

    /// The most that one length can be of a class's baseline.
    pub fn share_of_length(&self, class: Class, length: u16) -> f32 {
        self.of.key.share_of_length(class, length, self.of.doubt_per_s(), self.of.routers)
    }
}

impl Survey for Window<'_> {
    fn routers(&self) -> impl Iterator<Item = impl Iterator<Item = Header>> {
        self.routers.iter().map(|own| own.entries.iter().map(Entry::header))
    }

    fn liars(&self) -> usize {
        self.liars.min(self.of.routers.roster.saturating_sub(1))
    }
}

impl<'a> Weighing<'a> {
    /// The samples of the last `length_ms`, each with its age behind the end of its router's windows.
    #[inline(always)]
    pub(super) fn aged(&self, anchor: &Anchor, length_ms: Ms) -> impl Iterator<Item = (Entry, Ms)> {
        let age = move |entry: &Entry| anchor.end_for(entry.router) - entry.at;
        let entries = self.key.log.since(anchor.earliest - length_ms);
        entries.filter_map(
            #[inline(always)]
            move |entry| Some((entry, age(&entry))).filter(|(_, age)| (0..=length_ms).contains(age)),
        )
    }

    /// The samples of the last `length_ms` by router, newest first. Their times are moved so that all windows end now.
    pub fn gather(&self, anchor: &Anchor, length_ms: Ms) -> Vec<Entry> {
        self.lay_out(self.aged(anchor, length_ms))
    }

    pub(super) fn lay_out(&self, aged: impl Iterator<Item = (Entry, Ms)>) -> Vec<Entry> {
        let mut entries = Vec::with_capacity(aged.size_hint().1.unwrap_or(0));
        aged.for_each(
            #[inline(always)]
            |(entry, age)| entries.push(Entry { at: self.now - age, ..entry }),
        );
        // Plain numbers sort several times faster than entries do.
        let number = |(place, entry): (u64, &Entry)| {
            u64::from(entry.router) << 48 | ((self.now - entry.at) as u64) << 32 | place
        };
        let mut order: Vec<_> = (0..).zip(&entries).map(number).collect();
        order.sort_unstable();
        order.into_iter().map(|number| entries[number as u32 as usize]).collect()
    }

    /// `gathered` must reach back at least `length_ms`.
    pub fn window(&'a self, group: &'a Group, gathered: &'a [Entry], length_ms: Ms) -> Window<'a> {
        let others =
            self.terms.groups.iter().filter(|&other| group.is_guard() && other.is_guard() && other != group);
        let other_guards = others.map(|other| self.own_window(other, gathered, length_ms)).collect();
        Window { other_guards, ..self.own_window(group, gathered, length_ms) }
    }

    fn own_window(&'a self, group: &'a Group, gathered: &'a [Entry], length_ms: Ms) -> Window<'a> {
        let mut entries = gathered.chunk_by(|one, next| one.router == next.router).peekable();
        let mut rows = self.key.baselines.rows.chunk_by(|one, next| one.router == next.router).peekable();
        let next = || {
            let firsts = [entries.peek().map(|own| own[0].router), rows.peek().map(|own| own[0].router)];
            let index = firsts.into_iter().flatten().min()?;
            let own = entries.next_if(|own| own[0].router == index).unwrap_or_default();
            Some(RouterSamples {
                index,
                router: &self.routers[index],
                entries: &own[..own.partition_point(|entry| entry.at >= self.now - length_ms)],
                rows: rows.next_if(|own| own[0].router == index).unwrap_or_default(),
                is_warm: false,
            })
        };
        // A cold key's rows are only lower bounds, so they say nothing of a router that has no samples.
        let matters = |own: &RouterSamples| !own.entries.is_empty() || self.is_warm() && !own.rows.is_empty();
        let mut routers =
            Vec::with_capacity(self.routers.len().min(gathered.len() + self.key.baselines.rows.len()));
        routers.extend(std::iter::from_fn(next).filter(|own| matters(own) && group.counts(own.router)));
        for own in &mut routers {
            // A router's first seconds leave no row if the key was picked only after them.
            own.is_warm = self.key.baselines.has_learned(own.index, self.routers)
                && (!own.rows.is_empty()
                    || self.key.baselines.learned_ms(own.index, self.routers) >= PICKING_MS);
        }
        Window {
            of: self,
            group,
            liars: group.liars(self.routers),
            ends_at: self.now,
            length_ms,
            strides: [1; _],
            may_be_thinned: routers.iter().any(|own| own.router.was_lately_thinned(self.now - 2 * LATEST_MS)),
            other_guards: Vec::new(),
            routers,
        }
    }
}

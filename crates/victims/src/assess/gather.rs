//! Takes from a key's log what is worth weighing. A log can have 100,000 samples, and a new flood waits meanwhile.

use floodwatch_judge::victims::rule::RECENT_MS;
use floodwatch_model::claim::{CLASSES, Class, WINDOWS_MS};

use super::Assessor;
use crate::classes::floor_seconds;
use crate::watch::{Entry, Watch};

const WINDOWS: usize = WINDOWS_MS.len();
/// The samples that the routers share between one window's end and the next's, and the least that each has.
const SHARED: usize = 2048;
const EACH: usize = 6;

impl Assessor<'_> {
    /// For each window, the risen classes whose plain totals could be a flood. Liars can only add to those.
    /// A flood that `is_spread` must stand without a block's loudest host.
    pub(super) fn candidates(&self, watch: &Watch, windows: usize, is_spread: bool) -> [u32; WINDOWS] {
        let (mut log, mut totals) = (watch.log.iter().rev().peekable(), [(0.0, 0.0); CLASSES]);
        let (loudest, mut recent) = (loudest_host(watch).filter(|_| is_spread), 0);
        std::array::from_fn(|window| {
            let seconds = WINDOWS_MS[window] as f32 / 1e3;
            let is_worth = window < windows && (window + 1 < WINDOWS || watch.risen & recent != 0);
            while let Some(entry) = log.next_if(|entry| is_worth && entry.age(self.now) <= WINDOWS_MS[window])
            {
                if Some(entry.host) != loudest {
                    recent |= u32::from(entry.age(self.now) <= RECENT_MS.into()) << entry.class as u32;
                    let total = &mut totals[entry.class as usize];
                    *total = (total.0 + 1.0, total.1 + floor_seconds(entry.weight, entry.length));
                }
            }
            // While cold, every block's SYNs are a rise. Those that are lost among the rest wait for a full weighing.
            let is_hurried = !self.is_warm(watch) && !watch.key.is_host() && windows < WINDOWS;
            let least = if is_hurried { totals.iter().map(|total| total.0).sum::<f32>() / 5.0 } else { 0.0 };
            let could_be = |&class: &Class| {
                let (mut samples, mut volume) = totals[class as usize];
                if matches!(class, Class::Amplified | Class::Head) {
                    let tails = totals[Class::Tail as usize];
                    (samples, volume) = (samples + tails.0, volume + tails.1);
                }
                let (care, normal) =
                    (&self.cares[class as usize], watch.drain(class) * f32::from(self.is_warm(watch)));
                samples >= least.max(care.least_rise + 2.0 * (normal + self.doubt) * seconds)
                    && volume >= care.least_floor / 2.0
            };
            let risen =
                Class::ALL.into_iter().filter(|&class| (watch.risen & recent) >> class as u32 & 1 == 1);
            risen.filter(could_be).fold(0, |bits, class| bits | 1 << class as u32)
        })
    }

    /// The samples of the first `windows` by router, newest first. None unless over `fewest` routers have any.
    ///
    /// Where a router has many, every so-manieth stands for those between. That is by its own count, so a liar
    /// cannot thin another's few. The routers that are `spared` can confirm a flood among themselves.
    /// In a block it takes only the hosts that are `wanted`.
    pub(super) fn gather(
        &self,
        watch: &Watch,
        windows: usize,
        fewest: usize,
        spared: &dyn Fn(usize) -> bool,
        wanted: impl Fn(u16) -> bool,
    ) -> Option<Vec<Entry>> {
        let start =
            |window: usize| watch.log.partition_point(|entry| entry.age(self.now) > WINDOWS_MS[window]);
        let bands: Vec<_> =
            (0..windows).map(|it| start(it)..it.checked_sub(1).map_or(watch.log.len(), start)).collect();
        let band = |window: usize| watch.log.range(bands[window].clone()).rev().filter(|it| wanted(it.host));
        if watch.log.len() - bands[windows - 1].start < self.routers.len().min(SHARED) / 4 {
            let mut entries: Vec<_> = (0..windows).flat_map(band).copied().collect();
            entries.sort_by_key(|entry| entry.router);
            return (entries.chunk_by(|a, b| a.router == b.router).count() > fewest).then_some(entries);
        }
        let mut counts = vec![[0; WINDOWS]; self.routers.len()];
        (0..windows)
            .for_each(|window| band(window).for_each(|entry| counts[entry.router as usize][window] += 1));
        let active = counts.iter().filter(|&&counts| counts != [0; WINDOWS]).count();
        if active <= fewest {
            return None;
        }
        // For each router: where its next sample goes, and in each band its stride and how many to pass over.
        let (mut plans, mut total) = (Vec::with_capacity(counts.len()), 0);
        for (router, counts) in counts.iter().enumerate() {
            let most = (SHARED / active).max(EACH);
            let most =
                if counts.iter().any(|&count| count > most) && spared(router) { SHARED / 2 } else { most };
            let strides = counts.map(|count: usize| if count > most { count.div_ceil(most) } else { 1 });
            plans.push((total, strides.map(|stride| (stride, 0))));
            total += counts
                .iter()
                .zip(strides)
                .map(|(&count, stride)| if stride == 1 { count } else { count.div_ceil(stride) })
                .sum::<usize>();
        }
        let mut entries = vec![*watch.log.back()?; total];
        for window in 0..windows {
            for entry in band(window) {
                let (next, bands) = &mut plans[entry.router as usize];
                let (stride, passed) = &mut bands[window];
                if *passed == 0 {
                    let count = counts[entry.router as usize][window];
                    let weight = entry.weight * count as f32 / count.div_ceil(*stride) as f32;
                    (entries[*next], *next, *passed) = (Entry { weight, ..*entry }, *next + 1, *stride);
                }
                *passed -= 1;
            }
        }
        Some(entries)
    }
}

/// The host that has most of a block's latest samples, if one has. A carpet must stand without it.
fn loudest_host(watch: &Watch) -> Option<u16> {
    let mut hosts: Vec<_> = watch
        .log
        .iter()
        .rev()
        .take(if watch.key.is_host() { 0 } else { 32 })
        .map(|entry| entry.host)
        .collect();
    hosts.sort_unstable();
    hosts.chunk_by(|a, b| a == b).find(|same| same.len() >= 12).map(|same| same[0])
}

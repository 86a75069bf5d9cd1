//! What a sender holds of one router's samples of one key, and how it words them.

use floodwatch_model::shape::Class;

use super::page::{
    Amount, ClassBaseline, Compact, Detail, Excerpt, KeyBaseline, LISTED_LENGTHS, LONGEST_SPAN_MS,
    LengthLevel, Progress, Rough,
};
use super::thinning::{Held, Lack, thin};
use crate::baseline::areas::Grid;
use crate::baseline::has_lengths;
use crate::baseline::level::Level;
use crate::baseline::surplus::Slot;
use crate::chance::Dice;
use crate::classes::ClassSet;
use crate::key::{Key, ramps};
use crate::prefix::Prefix;
use crate::routers::{Router, RouterIndex, Routers};
use crate::time::{LONG_AGO, LONGEST_WINDOW_MS, Ms, WINDOWS_MS};

/// New samples are sent at once if they add this share to the recent ones. So a flood is forwarded within that share
/// of its age, and a thin one sample by sample.
const NEWS_SHARE: f32 = 1.0 / 16.0;
/// A sample counts as recent for about this long.
const RECENT_MS: Ms = WINDOWS_MS[2];
/// So many new samples nearly fill a page. Some shapes need hundreds, so those go at once until the key has a flood.
const PAGE_OF_SAMPLES: usize = 32;
/// Samples that wait for the budget are thinned to half of this, whenever there are so many.
const MOST_UNSENT: usize = 128;

pub struct Draft {
    /// The window as it was last sent.
    sent: Vec<Held>,
    unsent: Vec<Held>,
    pub unsent_packets: f32,
    /// As of `sent_at`.
    recent_packets: f32,
    /// When the last sample of a risen class came, and the first after a lull.
    risen_at: Ms,
    pub resumed_at: Ms,
    /// When the last sample of a named flood came.
    flooded_at: Ms,
    pub sent_at: Ms,
}

impl Default for Draft {
    fn default() -> Self {
        Self {
            sent: Vec::new(),
            unsent: Vec::new(),
            unsent_packets: 0.0,
            recent_packets: 0.0,
            risen_at: LONG_AGO,
            resumed_at: LONG_AGO,
            flooded_at: LONG_AGO,
            sent_at: LONG_AGO,
        }
    }
}

impl Draft {
    /// Only the packets of classes that `have_risen` make it urgent.
    pub fn add(&mut self, held: Held, has_risen: bool, dice: &mut Dice) {
        self.unsent_packets += if has_risen { held.entry.weight } else { 0.0 };
        // A flood that is over must not make the next one wait.
        if has_risen && std::mem::replace(&mut self.risen_at, held.since) < held.since - WINDOWS_MS[1] {
            (self.recent_packets, self.resumed_at) = (0.0, held.since);
        }
        if held.flood.is_some() {
            self.flooded_at = held.since;
        }
        self.unsent.push(held);
        if self.unsent.len() >= MOST_UNSENT {
            forget_old(&mut self.unsent, held.since);
            thin(&mut self.unsent, MOST_UNSENT / 2, Lack::Nothing, held.since, dice);
        }
    }

    pub fn samples(&self) -> impl Iterator<Item = &Held> {
        self.sent.iter().chain(&self.unsent)
    }

    /// Those that came or were first sent `after` that time.
    pub fn unsent_copy(&self, after: Ms) -> Self {
        let unsent = self.samples().filter(|held| held.since > after).copied().collect();
        Self { unsent, ..Self::default() }
    }

    pub fn has_news(&self, is_flooded: bool) -> bool {
        self.unsent_packets > NEWS_SHARE * self.recent_packets
            || !is_flooded && self.unsent.len() >= PAGE_OF_SAMPLES
    }

    /// Whether its last sample shows nothing new: the router's rise has had its time to be named, and has since given no
    /// more than twice its recent rate would in `length_ms`. Beside a named flood, any other sample may be of a new one.
    pub fn is_steady_for(&self, length_ms: Ms, last: &Held) -> bool {
        last.since >= self.resumed_at + 2 * WINDOWS_MS[0]
            && (last.flood.is_some() || last.since > self.flooded_at + RECENT_MS)
            && self.unsent_packets * (RECENT_MS as f32) < 2.0 * self.recent_packets * length_ms as f32
    }

    /// Brings the window down to about `most` samples, and says how many of those are new. They get three quarters of the
    /// room, or more if the rest need less.
    pub fn thin_for_sending(
        &mut self,
        now: Ms,
        key: Prefix,
        most: usize,
        lack: Lack,
        dice: &mut Dice,
    ) -> usize {
        forget_old(&mut self.sent, now);
        forget_old(&mut self.unsent, now);
        let most = most.min(Excerpt::most_samples(key));
        thin(&mut self.sent, most.saturating_sub(self.unsent.len()).max(most / 4), lack, now, dice);
        thin(&mut self.unsent, most.saturating_sub(self.sent.len()), lack, now, dice);
        let fresh = self.unsent.len();
        self.sent.extend(self.unsent.drain(..).map(|held| Held { since: now, ..held }));
        self.sent.drain(..self.sent.len().saturating_sub(Excerpt::most_samples(key)));

        let kept_share = ((self.sent_at - now) as f32 / RECENT_MS as f32).exp();
        self.recent_packets = self.recent_packets * kept_share + std::mem::take(&mut self.unsent_packets);
        self.sent_at = now;
        fresh
    }

    pub fn latest(&self, now: Ms, key: Prefix, count: usize) -> Vec<Compact> {
        self.sent[self.sent.len().saturating_sub(count)..]
            .iter()
            .map(|held| compact(now, key, held))
            .collect()
    }
}

fn forget_old(samples: &mut Vec<Held>, now: Ms) {
    samples.retain(|held| now - LONGEST_WINDOW_MS < if held.is_late { held.since } else { held.entry.at });
}

fn compact(now: Ms, key: Prefix, &Held { entry, is_late, since, .. }: &Held) -> Compact {
    Compact {
        sent_ms: (now - since) as u16,
        waited_ms: (since - entry.at).max(0) as u32,
        span_ms: entry.span_ms.min(LONGEST_SPAN_MS),
        is_late,
        weight: Amount::of(entry.weight),
        class: entry.class,
        length: entry.length,
        ends: [entry.source, entry.source_port, entry.destination_port].map(u16::to_le_bytes),
        offset: entry.destination - key.first(),
    }
}

/// An excerpt with no serial number, baseline or samples.
pub fn empty(now: Ms, router: &Router, key: Prefix, risen: ClassSet, live_until: Ms) -> Excerpt {
    Excerpt {
        vantage: router.vantage,
        serial: 0,
        key: key.into(),
        risen,
        lasts_ms: (live_until - now) as u16,
        router_weight: Amount::of(router.weight),
        router_load: Amount::of(router.load(now)),
        is_slow: router.is_slow,
        lacks_flags: router.lacks_flags,
        baseline: None,
        samples: Vec::new(),
    }
}

/// It counts no excerpts, and `now` may be past. None until the router has a watermark.
pub fn progress_of(now: Ms, router: &Router, missed_from_ms: u32) -> Option<Progress> {
    let since = now..router.coverage.complete_until().max(now);
    let missed_since_ms = since.end - since.start - router.coverage.heard_ms(since);
    Some(Progress {
        vantage: router.vantage,
        excerpts: 0,
        serial: 0,
        unsent_ms: 0,
        lag_ms: (now - router.coverage.complete_until()).max(0).try_into().ok()?,
        missed_ms: missed_from_ms.wrapping_add((router.coverage.missed_ms() - missed_since_ms) as u32),
        longest_hole_ms: router.coverage.longest_hole_ms as u32,
        inactive_timeout_ms: router.coverage.inactive_timeout_ms as u32,
        unread_age_ms: (router.coverage.is_impaired(now))
            .then(|| (now - router.coverage.unread.end).max(0) as u32),
        is_warm: router.is_warm(),
    })
}

/// A router's rows, with its part of what belongs to no router. So many routers are `sharing` that.
pub fn baseline_of(
    key: &Key,
    router: RouterIndex,
    routers: &Routers,
    sharing: usize,
    risen: ClassSet,
) -> KeyBaseline {
    let (baselines, policy) = (&key.baselines, key.policy());
    let rows = &baselines.rows[baselines.rows.partition_point(|row| row.router < router)..];
    let rows = &rows[..rows.partition_point(|row| row.router == router)];
    let is_warm = key.is_warm(routers) && baselines.has_learned(router, routers);
    let pps_of = |class, per_s: f32| {
        per_s * routers.refinement * policy.thinned(class, routers.typical_weight) / sharing as f32
    };
    let of_class = |class: Class| {
        let (own, shared) = (rows.iter().find(|row| row.class == class), baselines.shared[class as usize]);
        let prior = if is_warm { shared.prior } else { 0.0 };
        let figures = |level: Level| [ramps::usual(class, level), level.recent, level.settled()];
        let (own, pool) = (figures(own.map(|row| row.level).unwrap_or_default()), figures(shared.pool));
        let [usual, recent, settled] = std::array::from_fn(|it| own[it] + pps_of(class, prior + pool[it]));
        (usual.max(recent) >= 1.0).then(|| ClassBaseline {
            class,
            usual: Rough::of(usual),
            recent: Rough::of(recent),
            settled: Rough::of(settled),
        })
    };

    // What a key had before it was followed can all have been of any one length.
    let priors = risen
        .iter()
        .filter(|&class| is_warm && has_lengths(class))
        .map(|class| baselines.shared[class as usize].prior);
    let prior = priors.fold(0.0, f32::max);
    // What is shared is divided among the routers, and a surplus is this one's alone.
    let surplus = |slot| baselines.surpluses.of(router, slot) * sharing as f32;
    let of_length = |per_s: f32| Rough::of(pps_of(Class::Udp, per_s + prior));
    let levels = (0..).zip(baselines.lengths.iter().flat_map(|levels| levels.iter()));
    let levels = levels.map(|(place, level)| (place, level.usual() + surplus(Slot::Length(place))));
    let mut lengths: Vec<_> = levels
        .filter(|&(_, per_s)| per_s > 0.0)
        .map(|(place, per_s)| LengthLevel { place, usual: of_length(per_s) })
        .collect();
    lengths.sort_by_key(|level| std::cmp::Reverse(level.usual));
    let other_lengths = lengths.get(LISTED_LENGTHS).map_or(of_length(0.0), |level| level.usual);
    lengths.truncate(LISTED_LENGTHS);

    let uneven = risen.iter().find(|&class| baselines.areas.quiet(class).next().is_some());
    let areas = uneven.into_iter().flat_map(|class| Grid::all(class, key.prefix)).map(|grid| {
        let prior_pps = pps_of(grid.class, baselines.shared[grid.class as usize].prior);
        let each = baselines.areas.usual_pps(grid);
        let pps = |area: usize| (each[area] + surplus(Slot::Area(grid, area as u8))) / sharing as f32;
        Detail::Areas(grid, std::array::from_fn(|area| Rough::of(pps(area) + prior_pps)))
    });
    let cold: ClassSet = risen.iter().filter(|&it| baselines.is_relearning(it, router, routers)).collect();
    let exposure_s = (baselines.exposure_ms / 1000).clamp(1, u8::MAX.into()) as u8;
    KeyBaseline {
        exposure_s: if is_warm { exposure_s } else { 0 },
        classes: Class::ALL.into_iter().filter_map(of_class).collect(),
        lengths,
        other_lengths,
        details: areas.chain((!cold.is_empty()).then_some(Detail::Relearning(cold))).collect(),
    }
}

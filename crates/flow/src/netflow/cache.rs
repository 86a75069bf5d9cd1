//! What a router's cached records show of the cache itself: its traffic, its timeout, and what was lost on the way.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use super::flow::Flow;
use super::long_flows::{LEAST_TIMEOUT_MS, MAX_TIMEOUT_MS};
use crate::health::{Description, Format};
use crate::timing::{MILLISECOND, Micros, SECOND, seconds};
use crate::unheard::Unheard;
use crate::watermark::Sender;

pub const MAX_TIMEOUT: Micros = MAX_TIMEOUT_MS as Micros * MILLISECOND;
/// A timeout that the roster or the exporter states counts up to this. An owner weighs no sample that is much older.
const MAX_STATED_TIMEOUT: Micros = 2 * MAX_TIMEOUT;
/// A cache that holds any traffic exports within its timeout and this much more.
const GRACE: Micros = 5 * SECOND;
/// A cache is swept about this often.
const SWEEP: Micros = SECOND;
/// A run of losses that is less likely than this, at the path's recent rate of loss, is an outage.
const CUT_CHANCE: f32 = 1e-4;

pub struct Cache {
    format: Format,
    /// The time whose flows may have been exported before its first records came, or in an outage.
    unheard: Unheard,
    last_heard: Micros,
    /// How long its latest datagram was on its way. All its other times are those of the export.
    transit: Micros,
    /// The datagrams that have gone missing since then, less those that have turned up.
    lost: f32,
    /// Whether datagrams were lost just before its latest.
    pub follows_loss: bool,
    /// The records of the present window of `MAX_TIMEOUT`, and those of the one before.
    windows: [Window; 2],
    /// Oldest first, as far back as a record can still belong to incomplete time.
    arrivals: VecDeque<Arrivals>,
}

#[derive(Clone, Copy, Default)]
pub struct Window {
    from: Micros,
    sampled: f32,
    packets: f32,
    /// The most that a flow's start, and its end, lay before its export.
    oldest_ms: u32,
    idlest_ms: u32,
    /// The longest active timeout that was stated for them.
    stated_ms: u32,
    /// The oldest start that was guessed for a record which should have had one, and whether any other had a duration.
    guessed_ms: u32,
    has_durations: bool,
}

/// The datagrams of the second that ends at `until`.
struct Arrivals {
    until: Micros,
    came: f32,
    lost: f32,
}

impl Cache {
    pub fn new(now: Micros, format: Format) -> Self {
        let windows = [Window { from: now, ..Window::default() }; 2];
        let mut unheard = Unheard::default();
        unheard.add(0..now);
        Self {
            format,
            unheard,
            last_heard: now,
            transit: 0,
            lost: 0.0,
            follows_loss: false,
            windows,
            arrivals: VecDeque::new(),
        }
    }

    pub fn on_lost(&mut self, datagrams: f32) {
        self.lost += datagrams;
    }

    /// `journey` runs from the datagram's export to its arrival.
    pub fn on_datagram(&mut self, journey: Range<Micros>, format: Format, records: Window) {
        let (now, lost_datagrams) = (journey.start.max(self.last_heard), std::mem::take(&mut self.lost));
        self.transit = journey.end - now;
        // Flows that began together leave together, so whole sweeps that are lost may have held all of a flood.
        let is_cut =
            now > self.last_heard + SWEEP + SWEEP / 2 && self.chance_of_losing(lost_datagrams) < CUT_CHANCE;
        if is_cut || self.is_overdue(journey.end) {
            // The outage costs the timeout before it all its coverage, so its loss is not counted again.
            self.unheard.add(self.exported_until()..now);
        } else {
            self.count_arrival(now, lost_datagrams);
        }
        if now > self.windows[0].from + MAX_TIMEOUT {
            self.windows = [Window { from: now, ..Window::default() }, self.windows[0]];
        }
        (self.format, self.last_heard) = (format, now);
        self.windows[0] = self.windows[0].and(records);
    }

    /// By Laplace's rule of succession.
    fn chance_of_losing(&self, datagrams: f32) -> f32 {
        let Arrivals { came, lost, .. } = self.all_arrivals();
        ((lost + 1.0) / (came + lost + 2.0)).powf(datagrams)
    }

    fn all_arrivals(&self) -> Arrivals {
        let sum = |count: fn(&Arrivals) -> f32| self.arrivals.iter().map(count).sum::<f32>();
        Arrivals {
            until: self.last_heard,
            came: sum(|second| second.came),
            lost: sum(|second| second.lost).max(0.0),
        }
    }

    fn count_arrival(&mut self, now: Micros, lost: f32) {
        match self.arrivals.back_mut() {
            Some(second) if now < second.until => {
                second.came += 1.0;
                second.lost += lost;
            }
            _ => {
                self.forget_arrivals_until(now.saturating_sub(2 * MAX_TIMEOUT));
                self.arrivals.push_back(Arrivals { until: now + SECOND, came: 1.0, lost });
            }
        }
    }

    fn forget_arrivals_until(&mut self, time: Micros) {
        while self.arrivals.pop_front_if(|second| second.until <= time).is_some() {}
    }

    /// How far back a record can reach: as far as recent ones have, or by the stated timeout if no flow has lasted that
    /// long lately. The cache is then found to be due only at its next sweep.
    fn timeout(&self) -> Micros {
        let all = self.both_windows();
        let (oldest_ms, stated_ms) = (all.reach_ms(), all.stated_ms);
        let stated = if stated_ms > 0 { Micros::from(stated_ms) * MILLISECOND + SWEEP } else { 0 };
        // Records that repeat their flow's first start reach further back than any timeout.
        let seen = (Micros::from(oldest_ms) * MILLISECOND).min(MAX_TIMEOUT.max(stated) + GRACE);
        seen.max(stated).min(MAX_STATED_TIMEOUT + GRACE)
    }

    /// All flows of the time before this have been exported.
    fn exported_until(&self) -> Micros {
        self.last_heard.saturating_sub(self.timeout())
    }

    fn both_windows(&self) -> Window {
        self.windows[1].and(self.windows[0])
    }

    pub fn is_overdue(&self, now: Micros) -> bool {
        now > self.last_heard + self.transit + self.timeout() + GRACE
    }

    pub fn is_forgotten(&self, now: Micros) -> bool {
        now > self.last_heard + (2 * MAX_TIMEOUT).max(self.timeout() + 2 * GRACE)
    }

    pub fn describe(&self, now: Micros) -> Description {
        let all = self.both_windows();
        Description {
            format: self.format,
            is_cached: true,
            sampling_rate: (all.packets / all.sampled).round() as u32,
            samples_per_second: (all.sampled / seconds(now - all.from).max(1.0)).into(),
            delay: Duration::from_millis(all.reach_ms().into()),
        }
    }
}

impl Sender for Cache {
    fn volume(&self, now: Micros) -> f32 {
        self.describe(now).packets_per_second()
    }

    fn complete_until(&self, now: Micros) -> Micros {
        let overdue_at = now.saturating_sub(self.transit + self.timeout() + GRACE);
        self.last_heard.max(overdue_at).saturating_sub(self.timeout())
    }

    fn next_edge(&self, from: Micros) -> Option<Micros> {
        self.unheard.next_edge(from).or(Some(self.exported_until()).filter(|&until| until > from))
    }

    fn longest_hole(&self) -> Micros {
        if self.all_arrivals().lost > 0.0 { self.timeout() } else { 0 }
    }

    fn inactive_timeout(&self) -> Micros {
        (Micros::from(self.both_windows().idlest_ms) * MILLISECOND).min(self.timeout()) + self.transit + SWEEP
    }

    /// Any datagram since the stretch began may have held its flows, and no weight makes up for a lost record.
    fn take_share(&mut self, stretch: &Range<Micros>) -> f32 {
        self.forget_arrivals_until(stretch.start);
        let Arrivals { came, lost, .. } = self.all_arrivals();
        let heard = self.unheard.take_heard(stretch, self.exported_until());
        came / (came + lost).max(1.0) * seconds(heard) / seconds(stretch.end - stretch.start)
    }
}

impl Window {
    #[inline(always)]
    pub fn add(&mut self, flow: &Flow, rate: u32) {
        let sampled = flow.packets.min(u32::MAX.into()) as u32 as f32 * flow.recent;
        let oldest_ms = flow.ages_ms.map_or(flow.timeout_ms.unwrap_or(MAX_TIMEOUT_MS), |[start, _]| start);
        let idlest_ms = flow.ages_ms.map_or(0, |[_, end]| end);
        let stated_ms = flow.timeout_ms.unwrap_or(0);
        *self = self.and(Self {
            from: 0,
            sampled,
            packets: sampled * rate as f32,
            oldest_ms: if flow.lacks_usual_start { idlest_ms } else { oldest_ms },
            idlest_ms,
            stated_ms,
            guessed_ms: if flow.lacks_usual_start { oldest_ms } else { 0 },
            has_durations: flow.has_packet_times && oldest_ms >= idlest_ms.saturating_add(LEAST_TIMEOUT_MS),
        });
    }

    #[inline(always)]
    fn and(self, later: Self) -> Self {
        Self {
            from: self.from,
            sampled: self.sampled + later.sampled,
            packets: self.packets + later.packets,
            oldest_ms: self.oldest_ms.max(later.oldest_ms),
            idlest_ms: self.idlest_ms.max(later.idlest_ms),
            stated_ms: self.stated_ms.max(later.stated_ms),
            guessed_ms: self.guessed_ms.max(later.guessed_ms),
            has_durations: self.has_durations | later.has_durations,
        }
    }

    /// How far back its records have reached. A guess counts only where no record tells.
    fn reach_ms(&self) -> u32 {
        if self.has_durations { self.oldest_ms } else { self.oldest_ms.max(self.guessed_ms) }
    }
}

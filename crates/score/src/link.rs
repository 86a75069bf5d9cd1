//! From a link's counts to its report.

use floodwatch_model::link::{
    Abstention, Alarm, Axis, CELL_FLOOR_PPS, FULL_SCORE, Level, LinkReport, Rise, SCORE_AT_LIMIT,
    pack_scores, unpack_scores,
};
use floodwatch_model::time::Mono;
use wide::f32x8;

use crate::average::Average;
use crate::backlog::Backlog;
use crate::baseline::{Baseline, HOST_FLOOR_PPS, Limits, all_of};
use crate::confirm::{Confirmation, Evidence, LONGEST_HOLD, lanes};
use crate::counts::Counts;
use crate::excess::Excess;
use crate::exempt::Exempt;
use crate::fall::Fall;
use crate::learn::{Learner, Sum};

/// Scores and lessons are made of blocks of at least this many seconds. A burst touches at most two.
const BLOCK_S: f32 = 0.1;
/// A link has vanished when it carries under this part of its normal packets, ...
const VANISHED: f32 = 0.01;
/// ... for [`LONGEST_HOLD`], and for as long as it normally takes to give this many samples.
const SAMPLES_MISSED: f32 = 50.0;

/// A witness stays one down to this part of its limit, so that a flood at the limit does not flap.
const HOLD: f32 = 0.85;
const ALL: u8 = Axis::Packets.bit();

/// After a start or a gap, calm takes this many samples and three blocks, or else [`LONGEST_HOLD`].
/// A flood would have been confirmed by then.
const SAMPLES_FOR_CALM: f32 = 32.0;

/// One vantage's view of its whole link.
///
/// Fields are in order of use, most frequent first, since a fleet of these outgrows any cache.
#[derive(Clone, Debug, Default)]
#[repr(C)]
pub struct Link {
    limits: Limits,
    block: Sum,
    /// The packets of that block which do not score.
    unscored: f32x8,
    /// The end of the newest span.
    newest: Mono,
    /// The packets that the last sample stood for.
    weight: f32,
    scores: u32,
    is_warm: bool,
    has_watched: bool,
    fall: Fall,
    /// The end of the last block in which the link had not vanished.
    alive: Mono,
    backlog: Backlog,
    exempt: Exempt,
    confirmation: Confirmation,
    average: Average,
    learner: Learner,
    /// What it has scored since it began to, until that is enough.
    watched: Sum,
    /// The stricter test that the packets must pass to score in full. It rests while they are under their limit.
    surge: Confirmation,
    excess: Excess,
}

impl Link {
    /// A calm delivery that ends no block needs only so many of its first bytes, and so does a calm report.
    pub const BUSY_BYTES: usize = std::mem::offset_of!(Self, confirmation) + Confirmation::BUSY_BYTES;
    /// A delivery that ends a block needs these too.
    pub const BLOCK_BYTES: std::ops::Range<usize> =
        std::mem::offset_of!(Self, average)..std::mem::offset_of!(Self, learner) + Learner::BUSY_BYTES;

    /// For a vantage in a cell of `roster`. A damaged baseline counts as none.
    pub fn new(saved: Option<Baseline>, roster: usize) -> Self {
        let limits = Limits { floor_pps: CELL_FLOOR_PPS / roster.max(1) as f32, ..Limits::default() };
        let mut link = Self { limits, weight: 1.0, ..Self::default() };
        if let Some(Baseline { pps, peaks }) = saved.filter(Baseline::is_sound) {
            let normal = link.learner.accept(pps.into());
            link.learner.peaks = peaks;
            link.adopt(Some(normal));
        }
        link
    }

    /// Its cell has grown or shrunk.
    pub fn set_roster(&mut self, roster: usize) {
        self.limits.floor_pps = CELL_FLOOR_PPS / roster.max(1) as f32;
    }

    /// A link that is quieter than its cell's `median` has a smaller part of the floor, or no flood that is in
    /// proportion to it would show there.
    pub fn share_floor(&mut self, roster: usize, median: Level) {
        self.set_roster(roster);
        let (equal, size) = (self.limits.floor_pps, all_of(self.limits.normal_pps) / median.pps());
        if self.is_warm {
            self.limits.floor_pps = (equal * size).max(HOST_FLOOR_PPS).min(equal);
        }
    }

    /// Takes the traffic between `from` and `to`. True if that makes it a witness on another axis, or gives one a full score.
    ///
    /// Spans may overlap, as a router's line cards' do, and time is then counted once. The time in a
    /// gap is not counted: what passed in it is unknown.
    #[inline]
    pub fn on_counts(&mut self, from: Mono, to: Mono, counts: &Counts) -> bool {
        // A span that comes after a later one has left a gap, so all of it is new.
        let seconds = to.since(if to < self.newest { from } else { from.max(self.newest) }).as_secs_f32();
        let gap = from.since(self.newest);
        if gap > LONGEST_HOLD {
            self.begin_to_watch();
            self.alive = from;
        }
        self.newest = self.newest.max(to);
        let (packets, all) = (f32x8::new(counts.packets), counts.on(Axis::Packets));
        if counts.samples > 0.0 {
            self.weight = (all / counts.samples).max(1.0);
        }
        let (was_confirmed, was_full) = (self.confirmation.confirmed, self.full_axes());
        if self.is_warm {
            let borrowed = self.backlog.add(gap.as_secs_f32() + seconds, all, self.weight);
            let per_packet = self.weight.recip();
            let unscored =
                self.exempt.excess(seconds, counts.exempt.into(), self.weight, self.limits.normal_pps);
            self.unscored += unscored;
            let scored = packets - unscored;
            let (seen, limit) =
                (scored * per_packet, self.limits.over(seconds + borrowed, all_of(scored)) * per_packet);
            let were_rising = self.confirmation.rising();
            self.confirm(Evidence { from, to, seconds, seen, limit }, borrowed);
            if self.confirmation.rising() != 0 {
                self.excess.add(were_rising, seconds + borrowed, scored, self.weight, &counts.aims);
            }
            // A plain flood's scores end with it, and not half a second later.
            if was_confirmed != 0 && self.confirmation.confirmed == 0 && self.average.is_off_scale() {
                (self.average, self.block, self.unscored, self.scores) = Default::default();
                return false;
            }
        }
        self.block.add(&Sum { packets, samples: counts.samples, seconds });
        if self.block.seconds > 0.999 * BLOCK_S {
            self.end_block();
        }
        self.confirmation.confirmed & !was_confirmed | self.full_axes() & !was_full != 0
    }

    /// A link that is over its limit on all packets is never calm, so that witness is given no owed time. But only
    /// its score can raise an alarm. That is full for a surge: a rise that no backlog explains, that is a deviation
    /// of a block's samples beyond the limit, and that has no hold.
    #[inline]
    fn confirm(&mut self, evidence: Evidence, borrowed_s: f32) {
        let Evidence { seconds, limit, .. } = evidence;
        let unexcused =
            if borrowed_s > 0.0 { limit * lanes(ALL, seconds / (seconds + borrowed_s), 1.0) } else { limit };
        let was_rising = self.confirmation.rising() & ALL != 0;
        self.confirmation.add(&Evidence { limit: unexcused, ..evidence }, HOLD);
        if self.confirmation.rising() & ALL != 0 {
            let deviation = (self.weight / all_of(self.limits.over(BLOCK_S, 0.0))).sqrt();
            self.surge.add(&Evidence { limit: limit * (1.0 + deviation), ..evidence }, 1.0);
        } else if was_rising {
            self.surge = Confirmation::default();
        }
    }

    #[inline]
    fn full_axes(&self) -> u8 {
        let confirmed = self.confirmation.confirmed;
        if confirmed & ALL == 0 { confirmed } else { confirmed & (self.surging_axes() | !ALL) }
    }

    /// Inlined, it would be read for calm links too, and miss the cache.
    #[cold]
    #[inline(never)]
    fn surging_axes(&self) -> u8 {
        self.surge.confirmed
    }

    /// A bit for each axis on which it would help to raise an alarm.
    #[inline]
    pub fn flooded_axes(&self) -> u8 {
        let has_tripled =
            self.is_warm && unpack_scores(self.scores)[Axis::Packets as usize] >= SCORE_AT_LIMIT - 1;
        self.full_axes() | (ALL * u8::from(has_tripled))
    }

    /// What has made it a witness.
    pub fn rises(&self) -> [Rise; 2] {
        self.excess.rises(self.confirmation.confirmed, self.limits.normal_pps)
    }

    fn begin_to_watch(&mut self) {
        (self.confirmation, self.block, self.unscored, self.average, self.scores) = Default::default();
        (self.surge, self.watched, self.has_watched, self.fall) = Default::default();
    }

    fn end_block(&mut self) {
        let block = std::mem::take(&mut self.block);
        if !self.has_watched {
            self.watched.add(&block);
            let Sum { samples, seconds, .. } = self.watched;
            self.has_watched = seconds > LONGEST_HOLD.as_secs_f32()
                || (samples >= SAMPLES_FOR_CALM && seconds > 2.5 * BLOCK_S);
        }
        let [all, normal_pps, limit_pps] =
            [block.packets, self.limits.normal_pps, self.limits.over(1.0, 0.0)].map(all_of);
        let seconds = self.backlog.end_block(block.seconds, all, normal_pps, limit_pps);
        self.scores =
            self.average.add(self.limits.rise(seconds, block.packets - std::mem::take(&mut self.unscored)));
        if self.is_warm {
            self.fall.add(block.seconds, all, normal_pps);
            self.exempt.end_block(&block, self.limits.normal_pps);
        }
        // A stall must not interrupt a flood that is known.
        if self.learner.is_alarmed() {
            self.backlog = Backlog::default();
        }
        if !self.is_warm || all >= VANISHED * normal_pps * block.seconds {
            self.alive = self.newest;
        }
        let normal = self.learner.add(self.newest, &block, self.is_warm.then_some(&self.limits));
        self.adopt(normal);
    }

    fn adopt(&mut self, normal_pps: Option<f32x8>) {
        if let Some(normal_pps) = normal_pps {
            if !self.is_warm {
                self.begin_to_watch();
            }
            (self.limits.normal_pps, self.is_warm) = (normal_pps, true);
        }
    }

    /// The silence that has just ended held nothing back, so it excuses no traffic.
    pub fn forget_backlog(&mut self) {
        self.backlog = Backlog::default();
    }

    /// What to say at `now`, up to which the router's traffic is known.
    pub fn report(&self, now: Mono) -> LinkReport {
        let quiet = now.since(self.alive);
        let missed = quiet.as_secs_f32() * all_of(self.limits.normal_pps) / self.weight;
        if !self.is_warm || !self.has_watched && self.confirmation.confirmed == 0 {
            LinkReport::Abstaining(Abstention::Learning)
        } else if quiet > LONGEST_HOLD && missed > SAMPLES_MISSED {
            LinkReport::Abstaining(Abstention::Vanished)
        } else if now.since(self.newest) > LONGEST_HOLD {
            LinkReport::Voting { anomalous: 0, scores: 0, rises: [Rise::NONE; 2] }
        } else {
            let (anomalous, full) = (self.confirmation.confirmed, self.full_axes());
            let rises = match self.fall.pps(all_of(self.limits.normal_pps), self.weight) {
                _ if anomalous != 0 => self.rises(),
                Some(pps) => [Rise::new(pps, false), Rise::NONE],
                None => [Rise::NONE; 2],
            };
            let full = std::array::from_fn(|axis| (full >> axis & 1) * FULL_SCORE);
            LinkReport::Voting { anomalous, scores: self.scores | pack_scores(full), rises }
        }
    }

    /// Whether its newest traffic was over a limit by more than chance. Exports that come in lumps may never confirm that.
    pub fn may_be_flooded(&self) -> bool {
        self.confirmation.armed != 0
    }

    /// The judges' word, about once a second. A link with no baseline abstains until it has had one.
    pub fn set_alarm(&mut self, now: Mono, alarm: Alarm) {
        self.learner.on_word(now, alarm);
        if !self.is_warm {
            let normal = self.learner.catch_up();
            self.adopt(normal);
        }
    }

    /// Whether it has a baseline.
    #[inline]
    pub fn is_warm(&self) -> bool {
        self.is_warm
    }

    /// A link with no baseline learns none while much of its traffic goes to flooded victims. `packets` counts
    /// that in the next counts, and is not called once there is a baseline.
    #[inline]
    pub fn on_flooded(&mut self, packets: impl FnOnce() -> f32) {
        if !self.is_warm {
            self.learner.on_flooded(packets());
        }
    }

    /// Its normal stands still until then, whatever is ordered: a drained link must find it again when its traffic returns.
    pub fn set_maintenance(&mut self, until: Mono) {
        self.learner.out_until = until;
    }

    /// Takes today's traffic as normal, within two lessons. Nothing happens if an alarm is open, or
    /// opens meanwhile.
    pub fn relearn(&mut self) {
        if self.newest >= self.learner.out_until {
            self.learner.order();
        }
    }

    /// Takes the last lesson as normal at once, on an operator's word that the open alarm is false.
    pub fn force_relearn(&mut self) {
        let normal = (self.newest >= self.learner.out_until).then(|| self.learner.latest()).flatten();
        self.adopt(normal);
    }

    /// What its judges keep for it. None while it is learning.
    pub fn level(&self) -> Option<Level> {
        self.is_warm.then(|| Level::of(all_of(self.limits.normal_pps)))
    }

    /// The level that it had before it lost its baseline. That serves only to tell that a flood has ended.
    pub fn recall(&mut self, level: Level) {
        self.learner.former_pps = level.pps();
    }

    /// What to save, every few seconds. None while it is learning.
    pub fn baseline(&self) -> Option<Baseline> {
        self.is_warm.then(|| Baseline { pps: self.limits.normal_pps.into(), peaks: self.learner.peaks })
    }
}

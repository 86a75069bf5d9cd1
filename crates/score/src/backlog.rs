//! Traffic that is only late.
//!
//! A router, its path or the collector's machine can stall and then catch up. Unless the router's clock says
//! so, the backlog looks like a flood with the normal mix. But lateness makes no packets: what comes too fast
//! was missing before. So the time in which a link falls well short of its usual rate is owed to it, and what
//! then comes too fast is spread over that time too.

/// A link is falling behind while it delivers under this part of its usual rate. Calm traffic pays off the rest.
const STALLED: f32 = 0.75;
/// Each second that it falls short by is owed this many times, which makes up for that allowance.
const GAIN: f32 = 2.0;
/// Chance leaves a link this many samples short about one time in fifty, so those excuse nothing.
const CHANCE_SAMPLES: f32 = 8.0;
/// After a stall of over 3 s, the decoder starts afresh.
const MOST_OWED_S: f32 = 3.0 * GAIN * STALLED;
/// After a stall that is twice what chance explains, a sender may only keep up for this long before it catches up.
/// After that it has no backlog: what was missing was lost, or never sent.
const HELD_S: f32 = 2.5;
/// A backlog is spread out to this part of the limit.
const HARMLESS: f32 = 0.87;
/// A link that has kept up for this long after a stall has shown whether a crowd has come meanwhile.
const SHOWN_S: f32 = 0.5;
/// A block's weight in the usual rate.
const USUAL_GAIN: f32 = 0.1;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Backlog {
    owed_s: f32,
    /// For how much longer it is kept. Until then only traffic above the usual pays it off.
    held_s: f32,
    /// What the link has fallen short by since it last stalled, less what it has made up.
    falling_s: f32,
    /// The packets a second of late, crowd and all, but no flood. Zero while nothing is to be excused.
    usual_pps: f32,
    /// What a backlog is spread out to.
    harmless_pps: f32,
    /// What was owed when this block began, and what the block has taken up.
    owed_before_s: f32,
    borrowed_s: f32,
    /// What has come since it began to fall behind, and in the first time after that in which it only kept up.
    since_stall: Tally,
    kept_up: Tally,
    usual_before_pps: f32,
}

#[derive(Clone, Copy, Debug, Default)]
struct Tally {
    seconds: f32,
    packets: f32,
}

impl Tally {
    #[inline]
    fn add(&mut self, seconds: f32, packets: f32) {
        *self = Self { seconds: self.seconds + seconds, packets: self.packets + packets };
    }
}

impl Backlog {
    /// Takes `packets` that came in `seconds`, in samples of `weight`. Gives the owed time that they take up besides.
    #[inline]
    pub fn add(&mut self, seconds: f32, packets: f32, weight: f32) -> f32 {
        if self.usual_pps <= 0.0 {
            return 0.0;
        }
        if self.held_s <= 0.0 && self.owed_s <= 0.0 {
            (self.since_stall, self.kept_up) = Default::default();
            self.usual_before_pps = self.usual_pps;
        }
        self.since_stall.add(seconds, packets);
        let per_packet = self.usual_pps.recip();
        let chance = GAIN * CHANCE_SAMPLES * weight * per_packet;
        let short = STALLED * seconds - packets * per_packet;
        let (falling_s, was_held) = (self.falling_s + GAIN * short, self.held_s > 0.0);
        (self.held_s, self.falling_s) = if falling_s > 2.0 * chance {
            self.kept_up = Tally::default();
            (HELD_S, 0.0)
        } else {
            (self.held_s - seconds, falling_s.max(0.0))
        };
        if was_held && self.held_s <= 0.0 {
            (self.owed_s, self.owed_before_s) = (self.falling_s, self.falling_s);
            return 0.0;
        }
        let spare = self.owed_s - chance;
        if spare > 0.0 && packets > self.harmless_pps * seconds {
            let borrowed = (packets / self.harmless_pps - seconds).min(spare);
            (self.owed_s, self.borrowed_s) = (self.owed_s - borrowed, self.borrowed_s + borrowed);
            return borrowed;
        }
        let short =
            if self.held_s > 0.0 && short < 0.0 { (seconds - packets * per_packet).min(0.0) } else { short };
        self.owed_s = (self.owed_s + GAIN * short).clamp(0.0, MOST_OWED_S);
        0.0
    }

    /// Time is owed for the largest crowd that is harmless, but a backlog holds only the traffic that there is.
    fn has_caught_up(&self) -> bool {
        let pps = (self.kept_up.packets / self.kept_up.seconds).max(self.usual_before_pps);
        STALLED * self.since_stall.packets > pps * self.since_stall.seconds
    }

    /// Gives the time over which the block's packets are spread.
    pub fn end_block(&mut self, seconds: f32, packets: f32, normal_pps: f32, limit_pps: f32) -> f32 {
        let borrowed_s = std::mem::take(&mut self.borrowed_s);
        if borrowed_s > 0.0 {
            // Sampling makes a slow catching up uneven, and its deliveries one by one would pay far too much.
            let due = (packets / self.harmless_pps - seconds).max(GAIN * (1.0 - STALLED) * seconds);
            self.owed_s = self.owed_s.max(self.owed_before_s - due);
            // It is still catching up.
            if self.held_s > 0.0 && packets > self.harmless_pps * seconds {
                self.held_s = HELD_S;
            }
        }
        if self.kept_up.seconds < SHOWN_S {
            let is_after_stall = self.held_s > 0.0 && self.held_s + seconds < HELD_S;
            if is_after_stall && packets <= self.harmless_pps * seconds {
                self.kept_up.add(seconds, packets);
            }
        } else if self.has_caught_up() {
            (self.owed_s, self.held_s) = (0.0, 0.0);
        }
        (self.owed_before_s, self.harmless_pps) = (self.owed_s, HARMLESS * limit_pps);
        // A flood is not usual, or its end would pass for a stall and excuse the next one.
        let pps = packets / (seconds + borrowed_s);
        let pps = if pps > self.harmless_pps / STALLED { normal_pps } else { pps.min(self.harmless_pps) };
        self.usual_pps = (self.usual_pps + (pps - self.usual_pps) * USUAL_GAIN).max(normal_pps);
        seconds + borrowed_s
    }
}

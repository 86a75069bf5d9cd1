//! How much less it takes to keep an alarm open than to raise one.
//!
//! A flood near the threshold would otherwise close and reopen its alarm by chance. A plain flood gets no
//! such help, since whatever is left when it ends is the region's own noise.

use std::ops::Range;
use std::time::Duration;

use floodwatch_model::time::{CALM_BEFORE_CLEAR, Mono, Now, TICK, UnixMs};

/// An open alarm stays open down to this part of the distance threshold and of the honest radius.
const LEAST_SCALE: f32 = 0.4;
/// But a flood whose merged distance has lately fallen by this factor has ended.
const FALL: f32 = 4.0;
/// What a tick leaves of the distance that a fall is measured from. It halves in under 2 s.
const FADE: f32 = 0.98;
/// The time after an attack finding in which a remnant counts. By its start the vantages have let go of a
/// flood that ended, so asking only then costs that flood no time. It ends before a clear can be agreed.
const LAST_CALL: Range<Duration> =
    Duration::from_millis(1200)..CALM_BEFORE_CLEAR.saturating_sub(TICK.saturating_mul(2));
/// Chance raises a cell for a moment, so a remnant counts only if the cell has been raised for this many ticks.
/// Each tick in which it is not takes one off, and a few more than are needed can be saved up.
const STANDING_TICKS: u32 = 200;
const MOST_TICKS: u32 = 240;
/// Remnants alone keep an alarm open no longer, since liars need only a few restless links to feign one.
const LONGEST_REMNANT: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Hold {
    last_attack: Option<Mono>,
    /// That finding's `seen`, from which servers count the calm. Liars can make it most of a lease older.
    last_seen: UnixMs,
    /// The last attack finding that did not rest on a remnant.
    last_proof: Mono,
    /// The highest merged distance, as a multiple of the honest radius, fading.
    height: f32,
    raised_ticks: u32,
}

impl Hold {
    pub fn on_attack(&mut self, now: Mono, seen: UnixMs, is_remnant: bool) {
        (self.last_attack, self.last_seen) = (Some(now), seen);
        if !is_remnant {
            self.last_proof = now;
        }
    }

    pub fn on_tick(&mut self, radii: f32, is_raised: bool) {
        self.raised_ticks =
            self.raised_ticks.saturating_add_signed(if is_raised { 1 } else { -1 }).min(MOST_TICKS);
        self.height = (self.height * FADE).max(radii);
    }

    /// On the honest radius, and so on the distance threshold.
    pub fn scale(&self, now: Mono) -> f32 {
        let is_open = self.last_attack.is_some_and(|last| now.since(last) < CALM_BEFORE_CLEAR);
        if is_open { (self.height / FALL).clamp(LEAST_SCALE, 1.0) } else { 1.0 }
    }

    /// Whether the alarm of a faint flood is about to close, unless a remnant of that flood is found.
    pub fn is_last_call(&self, now: Now) -> bool {
        self.last_attack.is_some_and(|last| LAST_CALL.contains(&now.mono.since(last)))
            && now.wall + TICK < self.last_seen + CALM_BEFORE_CLEAR
            && self.raised_ticks >= STANDING_TICKS
            && self.height <= FALL * LEAST_SCALE
            && now.mono.since(self.last_proof) < LONGEST_REMNANT
    }
}

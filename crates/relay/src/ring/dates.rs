//! Dates a ring's pages, whose own times are by the monotonic clock of one of the machine's boots.
//!
//! Each boot has one origin. So once a judge has borne the wall clock out, all of that boot's pages have true dates, also
//! those from before the clock was set, and from before a restart.

use std::ops::Range;

use floodwatch_model::ids::CellId;
use floodwatch_model::time::{Mono, Now, UnixMs};
use floodwatch_runs::MachineBoot;
use floodwatch_stream::time::{Ms, millis};

use super::file::Heading;

/// The two clocks are read one after the other, so only a larger change of their difference is a step.
const LEAST_STEP_MS: Ms = 100;

/// The newest boot first, which is the present one.
pub struct Dates(Vec<Boot>);

struct Boot {
    id: MachineBoot,
    origin_ms: Ms,
    is_true: bool,
    /// From its first page to its last.
    time: Range<Ms>,
}

impl Dates {
    pub fn new(now: Now, id: MachineBoot) -> Self {
        Self(vec![Boot { id, origin_ms: origin_ms(now), is_true: false, time: millis(now.mono)..Ms::MAX }])
    }

    /// Takes the headings of the files, the newest first. `last_at` reads the time of this one's last page.
    pub fn on_earlier(&mut self, heading: Heading, last_at: impl FnOnce() -> Option<Ms>) {
        let Heading { boot: id, origin_ms, is_true, from, .. } = heading;
        let Some(boot) = self.0.iter_mut().find(|boot| boot.id == id) else {
            return self.0.push(Boot { id, origin_ms, is_true, time: from..last_at().unwrap_or(from) });
        };
        boot.time.start = boot.time.start.min(from);
        if is_true && !boot.is_true {
            (boot.origin_ms, boot.is_true) = (origin_ms, true);
        }
    }

    pub fn on_true_time(&mut self, now: Now) {
        let present = &mut self.0[0];
        if !present.is_true || (origin_ms(now) - present.origin_ms).abs() > LEAST_STEP_MS {
            (present.origin_ms, present.is_true) = (origin_ms(now), true);
        }
        // A clock that nobody bore out may have been fast, and no boot ends after the next begins.
        let mut next_start = Ms::MAX;
        for boot in &mut self.0 {
            if !boot.is_true {
                boot.origin_ms = boot.origin_ms.min(next_start - boot.time.end);
            }
            next_start = boot.origin_ms + boot.time.start;
        }
    }

    /// For a page of the present boot.
    pub fn heading(&self, cell: CellId, from: Ms) -> Heading {
        let Boot { id: boot, origin_ms, is_true, .. } = self.0[0];
        Heading { cell, boot, origin_ms, is_true, is_known: false, from }
    }

    pub fn present(&self, now: Mono) -> UnixMs {
        UnixMs((self.0[0].origin_ms + millis(now)).max(0) as u64)
    }

    pub fn date(&self, heading: Heading, at: Ms) -> UnixMs {
        let boot = self.0.iter().find(|boot| boot.id == heading.boot);
        UnixMs((boot.map_or(heading.origin_ms, |boot| boot.origin_ms) + at).max(0) as u64)
    }
}

fn origin_ms(now: Now) -> Ms {
    now.wall.0 as Ms - millis(now.mono)
}

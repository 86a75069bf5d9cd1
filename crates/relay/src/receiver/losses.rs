//! The times of which a sender's records were given up.
//!
//! Records are numbered in the order of their arrival at the sender. So a hole in the numbers is a stretch of time, and it
//! is the same for all of that sender's routers.

use std::collections::VecDeque;
use std::ops::Range;

use floodwatch_stream::time::Ms;

/// As long as a flow cache's watermark can lag.
pub const REMEMBERED_MS: Ms = 128_000;
/// Holes within so long are merged, which bounds both this list and the stretches that it makes.
const MERGED_MS: Ms = 250;

#[derive(Default)]
pub struct Losses(VecDeque<Loss>);

struct Loss {
    span: Range<Ms>,
    lost_ms: f32,
}

impl Losses {
    /// So many records are missing between two that were written at these times.
    pub fn add(&mut self, between: Range<Ms>, count: u64) {
        // They have no claim to the gaps that the two on either side stand for.
        let margin_ms = (between.end - between.start).max(0) as f64 / (2 * (count + 1)) as f64;
        let lost_ms = ((between.end - between.start) as f64 - 2.0 * margin_ms).max(0.0) as f32;
        let earliest = self.0.back().map_or(Ms::MIN, |last| last.span.end);
        let start = (between.start + margin_ms as Ms).max(earliest);
        let span = start..(between.end - margin_ms as Ms).max(start);
        while self.0.pop_front_if(|it| it.span.end < span.end - REMEMBERED_MS).is_some() {}
        match self.0.back_mut() {
            Some(last) if span.end <= last.span.start + MERGED_MS => {
                (last.span.end, last.lost_ms) = (span.end, last.lost_ms + lost_ms)
            }
            _ if span.is_empty() => {}
            _ => self.0.push_back(Loss { span, lost_ms }),
        }
    }

    /// Cuts `time` into pieces, and gives each with the share of its records that came.
    pub fn pieces(&self, time: Range<Ms>, mut each: impl FnMut(Range<Ms>, f32)) {
        let mut from = time.start;
        let after = self.0.range(self.0.partition_point(|it| it.span.end <= time.start)..);
        for Loss { span, lost_ms } in after.take_while(|it| it.span.start < time.end) {
            let length_ms = (span.end - span.start) as f32;
            // The margins were rounded.
            let share = if length_ms > MERGED_MS as f32 { 0.0 } else { (1.0 - lost_ms / length_ms).max(0.0) };
            if from < span.start {
                each(from..span.start, 1.0);
            }
            each(from.max(span.start)..span.end.min(time.end), share);
            from = span.end;
        }
        if from < time.end {
            each(from..time.end, 1.0);
        }
    }

    pub fn share(&self, time: Range<Ms>) -> f32 {
        let (mut heard_ms, length_ms) = (0.0, time.end - time.start);
        self.pieces(time, |piece, share| heard_ms += (piece.end - piece.start) as f32 * share);
        if length_ms > 0 { heard_ms / length_ms as f32 } else { 1.0 }
    }
}

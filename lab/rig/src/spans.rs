//! Stretches of a scene's time, in seconds.

use std::ops::Range;

pub type Span = Range<f64>;

/// The same times in order, with no two spans within `gap_s` of each other.
pub fn joined(spans: impl IntoIterator<Item = Span>, gap_s: f64) -> Vec<Span> {
    let mut spans: Vec<_> = spans.into_iter().collect();
    spans.sort_by(|a, b| a.start.total_cmp(&b.start));
    spans.dedup_by(|next, last| {
        let touches = next.start <= last.end + gap_s;
        if touches {
            last.end = last.end.max(next.end);
        }
        touches
    });
    spans
}

/// For how long `spans`, which must not overlap each other, are inside `within`.
pub fn overlap_s(spans: &[Span], within: &Span) -> f64 {
    spans.iter().map(|span| (span.end.min(within.end) - span.start.max(within.start)).max(0.0)).sum()
}

//! The geometric median, by Weiszfeld's iteration.
//!
//! It departs from the textbook in three ways. Equal points are taken once, with a weight: scores are
//! coarse, so most are equal. Distances are floored, since the plain iteration divides by zero on an
//! input point. And it starts from the coordinate median, not the mean, so that stopping early does
//! not favour the liars.

use floodwatch_model::link::{AXES, FULL_SCORE, unpack_scores};
use wide::f32x8;

const NEAREST: f32 = 1.0 / 16.0;
const CONVERGED: f32 = 1e-3;
const MOST_STEPS: usize = 64;

/// The point with the least summed distance to the packed `scores`, which it reorders. The origin if
/// there are none.
pub fn geometric_median(scores: &mut [u32]) -> [f32; AXES] {
    // A point with half of the weight is the median.
    if 2 * scores.iter().filter(|&&packed| packed == 0).count() >= scores.len() {
        return [0.0; AXES];
    }
    scores.sort_unstable();
    let points: Vec<_> = scores.chunk_by(u32::eq).map(|same| (unpack_scores(same[0]), same.len())).collect();
    let mut median = f32x8::new(std::array::from_fn(|axis| {
        let is_middle = |score: &u8| {
            let below = points.iter().filter(|(point, _)| point[axis] <= *score);
            2 * below.map(|(_, weight)| weight).sum::<usize>() >= scores.len()
        };
        (0..FULL_SCORE).find(is_middle).unwrap_or(FULL_SCORE).into()
    }));
    for _ in 0..MOST_STEPS {
        let (mut pull, mut weights) = (f32x8::ZERO, 0.0);
        for &(point, weight) in &points {
            let towards = f32x8::new(point.map(f32::from)) - median;
            let weight = weight as f32 / length(towards.to_array()).max(NEAREST);
            pull += towards * weight;
            weights += weight;
        }
        median += pull / weights;
        if length(pull.to_array()) < CONVERGED * scores.len() as f32 {
            break;
        }
    }
    median.to_array()
}

pub fn length(vector: [f32; AXES]) -> f32 {
    let vector = f32x8::new(vector);
    (vector * vector).reduce_add().sqrt()
}

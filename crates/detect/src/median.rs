//! The geometric median, by Weiszfeld's iteration.
//!
//! It departs from the textbook in two ways. Distances are floored, since the plain iteration divides
//! by zero on an input point, and identical points are common here. And it starts from the coordinate
//! median, not the mean, so that stopping early does not favour the liars.

use floodwatch_model::report::AXES;
use wide::f32x8;

/// One step of a score.
const NEAREST: f32 = 1.0 / 16.0;
const CONVERGED: f32 = 1e-3;
const MOST_STEPS: usize = 64;

/// The point with the least summed distance to `points`, which it reorders. The origin if there are none.
pub fn geometric_median(points: &mut [[f32; AXES]]) -> [f32; AXES] {
    if points.is_empty() {
        return [0.0; AXES];
    }
    let middle = (points.len() - 1) / 2;
    let mut median = f32x8::new(std::array::from_fn(|axis| {
        points.select_nth_unstable_by(middle, |a, b| a[axis].total_cmp(&b[axis])).1[axis]
    }));
    for _ in 0..MOST_STEPS {
        let (mut pull, mut weights) = (f32x8::ZERO, 0.0);
        for &point in &*points {
            let towards = f32x8::new(point) - median;
            let weight = length(towards.to_array()).max(NEAREST).recip();
            pull += towards * weight;
            weights += weight;
        }
        median += pull / weights;
        if length(pull.to_array()) < CONVERGED * points.len() as f32 {
            break;
        }
    }
    median.to_array()
}

pub fn length(vector: [f32; AXES]) -> f32 {
    let vector = f32x8::new(vector);
    (vector * vector).reduce_add().sqrt()
}

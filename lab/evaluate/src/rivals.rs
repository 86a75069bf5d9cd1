//! The textbook ways to merge a cell, read from the same reports that the real judges get.
//!
//! Each is given the fair threshold: the one that our distance test uses when everyone is heard.

use floodwatch_judge::links::{geometric_median, length};
use floodwatch_model::link::{AXES, unpack_scores};
use floodwatch_model::status::Status;

use crate::case::bounds;
use crate::rig::Rig;

type Vector = [f32; AXES];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Method {
    Mean,
    CoordinateMedian,
    /// Drops the tolerated share of those heard from each end of each axis.
    TrimmedMean,
    GeometricMedian,
    /// A cell's geometric median, by how far it lies from the median of all the cells.
    Minimax,
    Ours,
}

impl Method {
    pub const ALL: [Self; 6] = [
        Self::Mean,
        Self::CoordinateMedian,
        Self::TrimmedMean,
        Self::GeometricMedian,
        Self::Minimax,
        Self::Ours,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::Mean => "mean",
            Self::CoordinateMedian => "coordinate median",
            Self::TrimmedMean => "trimmed mean",
            Self::GeometricMedian => "geometric median alone",
            Self::Minimax => "cross-cell minimax",
            Self::Ours => "Floodwatch's rules",
        }
    }

    /// What each cell reads now.
    pub fn read(self, rig: &Rig) -> Vec<Status> {
        let fleet = &rig.world.scenario().fleet;
        let each = |merge: &dyn Fn(&mut [u32]) -> Vector| -> Vec<_> {
            (0..rig.courts.len()).map(|cell| merge(&mut rig.fresh_scores(cell))).collect()
        };
        let merged = match self {
            Self::Ours => return rig.courts.iter().map(|court| court.trace.status()).collect(),
            Self::Mean => each(&|scores| trimmed_mean(&mut vectors(scores), 0.0)),
            Self::CoordinateMedian => each(&|scores| trimmed_mean(&mut vectors(scores), 0.5)),
            Self::TrimmedMean => each(&|scores| trimmed_mean(&mut vectors(scores), fleet.tolerated_liars)),
            Self::GeometricMedian => each(&geometric_median),
            Self::Minimax => {
                let cells = each(&geometric_median);
                let typical = trimmed_mean(&mut cells.clone(), 0.5);
                cells.into_iter().map(|cell| difference(cell, typical)).collect()
            }
        };
        let roster = fleet.vantages / merged.len();
        let threshold = bounds(roster, fleet.tolerated_liars).distance_threshold(roster);
        let is_far = |vector| length(vector) > threshold.expect("a whole roster is enough");
        merged.into_iter().map(|vector| if is_far(vector) { Status::Attack } else { Status::Clear }).collect()
    }
}

fn vectors(scores: &[u32]) -> Vec<Vector> {
    scores.iter().map(|&packed| unpack_scores(packed).map(f32::from)).collect()
}

fn difference(a: Vector, b: Vector) -> Vector {
    std::array::from_fn(|axis| a[axis] - b[axis])
}

/// Trimming one half leaves the median.
fn trimmed_mean(points: &mut [Vector], trim: f64) -> Vector {
    let count = points.len();
    let dropped = ((count as f64 * trim) as usize).min(count.saturating_sub(1) / 2);
    std::array::from_fn(|axis| {
        points.sort_unstable_by(|a, b| a[axis].total_cmp(&b[axis]));
        let kept = &points[dropped..count - dropped];
        kept.iter().map(|point| point[axis]).sum::<f32>() / kept.len().max(1) as f32
    })
}

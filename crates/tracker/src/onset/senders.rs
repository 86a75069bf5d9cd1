//! Who sends a shape's samples: how many sources, and whether their connections come back.

use floodwatch_model::shape::{Class, Shape};
use floodwatch_rule::poisson::by_chance;
use floodwatch_rule::trim::{share_out_and_count, trimmed};

use super::evidence::{Evidence, RouterEvidence};
use crate::thresholds::{CONNECTION_PPS, CONNECTION_SAMPLES, LISTED_SOURCES, SAMPLES_EXPLAINED_BY_PAIR};
use crate::time::seconds;

impl<'a> Evidence<'a> {
    /// How many of a router's latest samples each connection has.
    fn connections(&self, router: &RouterEvidence<'a>) -> Vec<usize> {
        let latest = self.shaped(router).take(CONNECTION_SAMPLES);
        let mut ends: Vec<_> =
            latest.map(|entry| [entry.source, entry.source_port, entry.destination_port]).collect();
        ends.sort_unstable();
        ends.chunk_by(|one, next| one == next).map(<[_]>::len).collect()
    }

    pub fn lone_connections(&self, loudest: usize) -> f32 {
        self.sum(loudest, |router| {
            self.connections(router).into_iter().filter(|&samples| samples == 1).count() as f32
        })
    }

    /// Lets open connections explain samples, by how often a source and its ports come back. A flood draws new ports
    /// for each packet, or else sends each pair far faster than a connection runs.
    pub fn explain_by_connections(&mut self) {
        for place in 0..self.routers.len() {
            let router = self.routers[place];
            // Uploads show by their pushes, but not in cached flows.
            if router.samples < 2.0 || self.shape() == Shape::Only(Class::Bulk) && !router.own.router.is_slow
            {
                continue;
            }
            let pairs: usize =
                self.connections(&router).into_iter().map(|samples| samples * (samples - 1) / 2).sum();
            let Some(oldest) = self.shaped(&router).last().filter(|_| pairs > 0) else { continue };
            let (taken, pairs) = (router.samples.min(CONNECTION_SAMPLES as f32), pairs as f32);
            // By the birthday problem.
            let open = taken * (taken - 1.0) / 2.0 / pairs;
            let pps = router.excess_packets() / seconds((self.window.of.now - oldest.at).max(1));
            let share = (SAMPLES_EXPLAINED_BY_PAIR * pairs / taken).min(open * CONNECTION_PPS / pps.max(1.0));
            self.routers[place].explained = router.explained.max(router.samples * share);
            self.routers[place].has_kin = true;
        }
    }

    /// The distinct sources of the rise. Calm traffic of the same shape has many, so its share is taken off.
    /// So is a new service's, if the sources that keep coming back have most of the `unexplained` samples.
    pub fn sources(&self, loudest: usize, unexplained: f32) -> f32 {
        // The shorter the lists are, the less a swing in the calm traffic can add to them.
        let listed = |each: usize| self.sum(loudest, |router| router.samples.min(each as f32));
        let doubling = std::iter::successors(Some(1), |each| (*each < LISTED_SOURCES).then_some(2 * each));
        let each = doubling
            .into_iter()
            .find(|&each| listed(each) >= LISTED_SOURCES as f32)
            .unwrap_or(LISTED_SOURCES);
        let list = |router: &RouterEvidence<'a>, each: usize| -> Vec<u16> {
            let apart = (router.samples as usize / each).max(1);
            self.shaped(router).step_by(apart).take(each).map(|entry| entry.source).collect()
        };
        let mut lists: Vec<_> = self.routers.iter().map(|router| list(router, each)).collect();
        let distinct = share_out_and_count(&mut lists, loudest);
        let repeats = self.routers.iter().zip(&lists).map(|(router, shared)| {
            // By chance, half of a short list can be a crowd's sources.
            let mut own = list(router, LISTED_SOURCES);
            own.sort_unstable();
            own.dedup();
            let repeated =
                |list: &[u16], each: usize| 1.0 - list.len() as f32 / router.samples.clamp(1.0, each as f32);
            let share = repeated(shared, each).max(repeated(&own, LISTED_SOURCES));
            if share > 0.5 { share * router.samples } else { 0.0 }
        });
        let with_service = f32::from(trimmed(repeats, loudest) >= unexplained / 2.0);

        let calm_if_even = listed(each) * self.expected(loudest) / self.sum(loudest, |router| router.samples);
        // A scan's few lists are cut short, and the many calm ones are not.
        let showing = self.routers.iter().filter(|router| router.samples > 0.0).count().max(1);
        let calm_by_router = self.sum(loudest, |router| {
            let own = router.expected + with_service * router.explained.max(0.0);
            let calm_share = (own + self.shared_expected / showing as f32) / router.samples.max(1.0);
            router.samples.min(each as f32) * calm_share.min(1.0)
        });
        let calm = calm_if_even.max(calm_by_router);
        // Short lists hold more than their share of calm sources, so only sparse calm gets the benefit of the doubt.
        let allowance = by_chance(calm) + (calm - 0.25).clamp(0.0, 0.75);
        distinct - allowance.floor()
    }
}

//! What a flood's victim had of its kind of traffic before it. A flood keeps this for as long as it lasts.

use floodwatch_model::attack::Rate;
use floodwatch_model::run::Handover;
use floodwatch_model::shape::Shape;
use floodwatch_rule::trim::{honest_most, trimmed};

use crate::baseline::Row;
use crate::claim::{Mark, Selector};
use crate::group::Group;
use crate::key::Key;
use crate::routers::{RouterIndex, Routers};
use crate::time::{LONG_AGO, Ms};

#[derive(Clone, Copy, Debug)]
pub struct RouterBaseline {
    pub router: RouterIndex,
    pub pps: f32,
}

#[derive(Clone, Debug)]
pub struct Baseline {
    /// Sorted by router.
    pub rows: Vec<RouterBaseline>,
    /// What belongs to no router, and so counts for any group,
    pub prior_pps: f32,
    /// and what counts only for the cell.
    pub pool_pps: f32,
    /// What one sample of those two stands for.
    pub shared_weight: f32,
    /// What the week's peak adds to all that. A service may return with it, which must hold no flood open.
    pub paused_pps: f32,
    /// The figure that a run gives to the next owner. None while the tracker is cold.
    pub for_run: Option<Rate>,
    /// The flood has been held against this baseline since then.
    pub holds_from: Ms,
}

impl Baseline {
    /// `weight` is what a typical router's sample of the flood stands for.
    pub fn none(weight: f32) -> Self {
        Self {
            rows: Vec::new(),
            prior_pps: 0.0,
            pool_pps: 0.0,
            shared_weight: weight,
            paused_pps: 0.0,
            for_run: None,
            holds_from: LONG_AGO,
        }
    }

    /// It goes by the recent mean, less any slow ramp.
    pub fn of(key: &Key, selector: &Selector, shape: Shape, routers: &Routers, weight: f32) -> Self {
        let [recent, usual] = [f32::min, |_, usual| usual]
            .map(|pick| Self::picking(pick, key, selector, shape, routers, weight));
        let [recent_pps, usual_pps] = [&recent, &usual].map(|it| it.trimmed_pps(routers.liars()));
        // A part of a block has no more than its own areas have.
        let most_pps = selector.classes.iter().map(|class| key.most_pps_in(selector.victim, class, routers));
        let share =
            if selector.victim == key.prefix { 1.0 } else { (most_pps.sum::<f32>() / usual_pps).min(1.0) };
        let surplus_pps = |router| {
            selector.classes.iter().map(|it| key.surplus_pps_in(selector.victim, it)(router)).sum::<f32>()
        };
        Self {
            rows: recent
                .rows
                .iter()
                .map(|row| RouterBaseline {
                    pps: row.pps.min(share * row.pps + surplus_pps(row.router)),
                    ..*row
                })
                .collect(),
            prior_pps: share * recent.prior_pps,
            pool_pps: share * recent.pool_pps,
            paused_pps: share * (usual_pps - recent_pps),
            ..recent
        }
    }

    /// `pick` is given a recent mean, and the figure that a rise is measured against.
    fn picking(
        pick: fn(f32, f32) -> f32,
        key: &Key,
        selector: &Selector,
        shape: Shape,
        routers: &Routers,
        weight: f32,
    ) -> Self {
        let share = |class| match selector.mark {
            _ if !selector.classes.has(class) => 0.0,
            Mark::Length(length) => key.share_of_length(class, length, 0.0, routers),
            _ => 1.0,
        };
        let share_of_row = |row: &Row| match selector.mark {
            Mark::Length(length) if selector.classes.has(row.class) => {
                key.share_of_length_in(row, length, share(row.class), routers)
            }
            _ => share(row.class),
        };
        let mut baseline = Self::none(weight);
        for own in key.baselines.rows.chunk_by(|one, next| one.router == next.router) {
            let pps: f32 = own
                .iter()
                .map(|row| share_of_row(row) * pick(row.level.recent, row.baseline_pps_for(shape)))
                .sum();
            baseline.rows.extend((pps > 0.0).then_some(RouterBaseline { router: own[0].router, pps }));
        }
        for class in selector.classes.iter() {
            let shared = &key.baselines.shared[class as usize];
            let weight = key.policy().thinned(class, routers.typical_weight) * key.refinement(routers);
            baseline.prior_pps += shared.prior * weight;
            baseline.pool_pps +=
                share(class) * pick(shared.pool.recent, shared.pool_baseline_for(shape)) * weight;
        }
        baseline
    }

    /// None if the former owner was cold.
    pub fn handed_over(
        now: Ms,
        handover: &Handover,
        selector: &Selector,
        routers: &Routers,
        weight: f32,
    ) -> Option<Self> {
        let whole = handover.baseline?;
        let row = |witness: &floodwatch_model::run::Witness| {
            let router = routers.index_of(witness.vantage).filter(|_| witness.baseline_pps > 0)?;
            Some(RouterBaseline { router, pps: witness.baseline_pps as f32 })
        };
        let mut rows: Vec<_> = handover.witnesses.iter().filter_map(row).collect();
        rows.sort_unstable_by_key(|row| row.router);
        rows.dedup_by_key(|row| row.router);
        let alike = handover
            .signature
            .filter(|it| Selector::of_shape(selector.victim, it.shape, it.mark) == *selector);
        let pps = alike.map_or(whole.pps, |it| it.baseline_pps);
        let most = honest_most_pps(&rows, routers.liars());
        let prior_pps = (pps as f32 - rows.iter().map(|row| row.pps.min(most)).sum::<f32>()).max(0.0);
        Some(Self { rows, prior_pps, for_run: Some(whole), holds_from: now, ..Self::none(weight) })
    }

    pub fn pps_of(&self, router: RouterIndex) -> f32 {
        self.rows.binary_search_by_key(&router, |row| row.router).map_or(0.0, |place| self.rows[place].pps)
    }

    pub fn shared_pps(&self, group: &Group) -> f32 {
        self.prior_pps + if group.is_guard() { 0.0 } else { self.pool_pps }
    }

    /// The whole cell's, with no router counted as more than the largest that cannot be a liar.
    pub fn sure_pps(&self, liars: usize) -> f32 {
        self.trimmed_pps(liars) + liars as f32 * honest_most_pps(&self.rows, liars)
    }

    /// The whole cell's, without the routers that have the most.
    pub fn trimmed_pps(&self, loudest: usize) -> f32 {
        trimmed(self.rows.iter().map(|row| row.pps), loudest) + self.shared_pps(&Group::Cell)
    }
}

fn honest_most_pps(rows: &[RouterBaseline], liars: usize) -> f32 {
    honest_most(rows.iter().map(|row| row.pps.to_bits()), liars).map_or(0.0, f32::from_bits)
}

//! Adds up the runs of one attack: its vectors, its entrances and both its sizes.
//!
//! Each sample counts for one run of its owner, so an owner's runs in a group add up. The owners of a group read the
//! same routers, so the largest counts. Cells share no packet and add up, but a guard sees the cells' packets again.

use std::cmp::Reverse;
use std::time::Duration;

use floodwatch_model::attack::MAX_ENTRANCES;
use floodwatch_model::ids::GroupId;
use floodwatch_model::names::VantageId;
use floodwatch_model::run::{JudgeId, MAX_SOURCE_PORTS, Owner, Period, Run, Size, VectorSet};
use floodwatch_model::time::{TICK, UnixMs};
use floodwatch_record::Profile;

use super::leg::{Extent, Standing};

/// By how much two cells can differ in dating one moment of an abrupt flood.
const SKEW: Duration = Duration::from_millis(100);
/// A peak gets a verdict when it has risen by more than this. The outbox limits how often that can be.
const RECORDED_GROWTH_PERCENT: u64 = 5;
/// A run's outline ignores smaller changes of its size.
const OUTLINE_ERROR_PERCENT: u64 = 25;

/// The owner of the floods that releases up to 0.5.0, or another zone, left. Its
/// figures are totals over all cells, so nothing adds to them.
pub fn former_release() -> Owner {
    Owner::Judge(JudgeId::default())
}

/// Whether no other cell's run can have the same packets.
fn adds_up(run: &Run, extent: &Extent) -> bool {
    run.id.by.owner != former_release() && !extent.spans_cells
}

/// The runs of one attack, sorted by group and owner.
pub(super) struct Parts<'a> {
    runs: Vec<(&'a Run, Extent)>,
    flooded: Period,
}

impl<'a> Parts<'a> {
    pub(super) fn new(mut runs: Vec<(&'a Run, Extent)>, flooded: Period) -> Self {
        runs.sort_by_key(|(run, _)| (run.group, run.id));
        runs.dedup_by_key(|(run, _)| run.id);
        Self { runs, flooded }
    }

    pub(super) fn runs(&self) -> impl Iterator<Item = &'a Run> {
        self.runs.iter().map(|&(run, _)| run)
    }

    fn groups(&self) -> impl Iterator<Item = &[(&'a Run, Extent)]> {
        self.runs.chunk_by(|(one, _), (other, _)| one.group == other.group)
    }

    /// The figures of these runs alone, for an attack that has `recorded` those of `others` too.
    pub(super) fn restate<'b>(&self, recorded: &Profile, others: impl Iterator<Item = &'b Run>) -> Profile {
        // A run lists only its present entrances, so the record is all that knows of its earlier ones.
        let mut entrances = recorded.entrances.clone();
        for other in others {
            entrances.retain(|&vantage| other.entrances().iter().all(|it| it.vantage != vantage));
        }
        let routers = if entrances == recorded.entrances { recorded.routers } else { entrances.len() as u32 };
        let own = self.profile(&Profile { entrances, routers, ..Profile::default() });
        // Likewise an outline is rough, and may have lost the moment at which the runs' sum was at its peak.
        let most = match self.runs().any(|run| run.sizes.is_coarse()) {
            true => add_up(&self.runs, |(run, _)| run.sizes.peak()).max(own.peaks()),
            false => own.peaks(),
        };
        let is_borne_out = !recorded.peaks().exceeds(most, OUTLINE_ERROR_PERCENT);
        let peak = own.peaks().max(if is_borne_out { recorded.peaks() } else { Size::default() });
        Profile { peak: peak.sure, reported_peak: Some(peak.reported), ..own }
    }

    /// It has all that is in `recorded`.
    pub(super) fn profile(&self, recorded: &Profile) -> Profile {
        let peak = self.peak(|extent| extent.sure_until).max(recorded.peaks());
        let routers = |group: &[(&Run, Extent)]| {
            group
                .iter()
                .filter(|(run, extent)| adds_up(run, extent))
                .map(|(run, _)| run.routers)
                .max()
                .unwrap_or(0)
        };
        let routers = over_groups(&self.runs, routers, u32::saturating_add, u32::max).max(recorded.routers);
        let sizes = Profile {
            vectors: recorded.vectors.clone(),
            source_ports: recorded.source_ports.clone(),
            routers: self.runs().map(|run| run.routers).fold(routers, u32::max),
            entrances: self.entrances(&recorded.entrances),
            peak: peak.sure,
            reported_peak: Some(peak.max(Size { reported: peak.sure, ..peak }).reported),
        };
        with_vectors_of(sizes, self.runs())
    }

    /// Whether the peak would get a verdict if the followed runs were known to be flooded still. Their owners' next
    /// heartbeats will tell.
    pub(super) fn may_outgrow(&self, profile: &Profile) -> bool {
        let presumed_until = |extent: &Extent| match extent.standing {
            Standing::Followed { .. } => UnixMs(u64::MAX),
            Standing::Over | Standing::Unowned => extent.sure_until,
        };
        self.runs.len() > 1 && self.peak(presumed_until).exceeds(profile.peaks(), RECORDED_GROWTH_PERCENT)
    }

    /// Whether `profile` is worth a verdict after `recorded`.
    pub(super) fn outgrows(&self, profile: &Profile, recorded: &Profile) -> bool {
        let is_among = |group: &[(&Run, Extent)], entrances: &[VantageId]| {
            group
                .iter()
                .flat_map(|(run, _)| run.entrances())
                .any(|witness| entrances.contains(&witness.vantage))
        };
        profile.vectors.len() > recorded.vectors.len()
            || profile.source_ports.len() > recorded.source_ports.len()
            || profile.routers > recorded.routers
            || profile.peaks().exceeds(recorded.peaks(), RECORDED_GROWTH_PERCENT)
            || self
                .groups()
                .any(|group| is_among(group, &profile.entrances) && !is_among(group, &recorded.entrances))
    }

    /// The largest sum at one moment. A sum can rise only when a run begins or its size changes.
    fn peak(&self, until: impl Fn(&Extent) -> UnixMs) -> Size {
        let moments = self.runs.iter().flat_map(|(run, extent)| {
            let counts_from = extent.outweighed_until.map(|until| until.min(self.flooded.until) + TICK);
            run.sizes.changes().chain([extent.flooded.from]).chain(counts_from)
        });
        let sums = moments.map(|at| self.size_at(at.clamp(self.flooded.from, self.flooded.until), &until));
        // A run that another attack shares may have had its peak there.
        let whole = self.runs.iter().filter(|(_, extent)| {
            self.flooded.hull(extent.flooded) == self.flooded && extent.outweighed_until.is_none()
        });
        sums.chain(whole.map(|(run, _)| run.sizes.peak())).fold(Size::default(), Size::max)
    }

    fn size_at(&self, at: UnixMs, until: impl Fn(&Extent) -> UnixMs) -> Size {
        // It began about then, or lasted through it. So a flood that moves to another cell is not counted in both.
        let is_flooded = |extent: &Extent| {
            extent.flooded.from <= at && (at <= extent.flooded.from + SKEW || at + SKEW < until(extent))
        };
        let size_of = |run: &Run, extent: &Extent| match extent.outweighed_until {
            Some(until) if at <= until => Size::default(),
            _ => run.sizes.at(at),
        };
        let sum = add_up(&self.runs, |(run, extent)| {
            let is_pausing = run.sizes.at(at + SKEW) == Size::default();
            if is_flooded(extent) && !is_pausing && adds_up(run, extent) {
                size_of(run, extent)
            } else {
                Size::default()
            }
        });
        let lasting =
            self.runs.iter().filter(|(_, extent)| extent.flooded.overlaps(Period { from: at, until: at }));
        lasting.map(|(run, extent)| size_of(run, extent)).fold(sum, Size::max)
    }

    /// The loudest first. The runs take turns for the places, so that every cell which the flood reaches is listed.
    fn entrances(&self, recorded: &[VantageId]) -> Vec<VantageId> {
        // Each with its best place in any run, and its highest rate.
        let mut entrances = Vec::with_capacity(recorded.len() + MAX_ENTRANCES * self.runs.len());
        entrances.extend(recorded.iter().map(|&vantage| (usize::MAX, Reverse(0), vantage)));
        for run in self.runs() {
            entrances.extend(
                run.entrances().iter().enumerate().map(|(place, it)| (place, Reverse(it.pps), it.vantage)),
            );
        }
        entrances.sort_unstable_by_key(|&(.., vantage)| vantage);
        entrances.dedup_by(|next, kept| {
            (next.2 == kept.2).then(|| *kept = (kept.0.min(next.0), kept.1.min(next.1), kept.2)).is_some()
        });
        if entrances.len() > MAX_ENTRANCES {
            entrances.select_nth_unstable(MAX_ENTRANCES);
            entrances.truncate(MAX_ENTRANCES);
        }
        entrances.sort_unstable_by_key(|&(_, pps, vantage)| (pps, vantage));
        entrances.iter().map(|&(.., vantage)| vantage).collect()
    }
}

/// Adds their vectors and source ports.
fn with_vectors_of<'a>(mut profile: Profile, runs: impl Iterator<Item = &'a Run>) -> Profile {
    let known = VectorSet::from_iter(profile.vectors.iter().copied());
    let mut vectors = known;
    for run in runs {
        vectors |= run.vectors;
        for port in &run.source_ports {
            if profile.source_ports.len() < MAX_SOURCE_PORTS && !profile.source_ports.contains(port) {
                profile.source_ports.push(*port);
            }
        }
    }
    profile.source_ports.sort_unstable();
    if vectors != known {
        profile.vectors = vectors.iter().collect();
    }
    profile
}

/// The size of an attack whose runs have these sizes at one moment. They must be sorted by group and owner.
pub fn add_up<P>(runs: &[(&Run, P)], size: impl Fn(&(&Run, P)) -> Size) -> Size {
    let of_group = |group: &[(&Run, P)]| {
        let owners = group.chunk_by(|(one, _), (other, _)| one.id.series() == other.id.series());
        owners.map(|own| own.iter().map(&size).sum()).fold(Size::default(), Size::max)
    };
    over_groups(runs, of_group, |sum, size| sum + size, Size::max)
}

/// The sum of the cells' figures, or a guard's if that is larger.
fn over_groups<P, T: Default>(
    runs: &[(&Run, P)],
    figure: impl Fn(&[(&Run, P)]) -> T,
    add: fn(T, T) -> T,
    max: fn(T, T) -> T,
) -> T {
    let (mut cells, mut guards) = (T::default(), T::default());
    for group in runs.chunk_by(|(one, _), (other, _)| one.group == other.group) {
        match group[0].0.group {
            GroupId::Cell(_) => cells = add(cells, figure(group)),
            GroupId::Guard(_) => guards = max(guards, figure(group)),
        }
    }
    max(cells, guards)
}

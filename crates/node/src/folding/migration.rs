//! Turns what the releases up to 0.5.0 left unfinished into runs: open attacks, their kept peaks, and kept floods.
//!
//! They are runs of an owner that no longer exists, so the fold hands each to its group's trackers, or ends it. Their
//! ids follow from the floods alone, and every server may send them.

use std::collections::{BTreeMap, BTreeSet};

use floodwatch_migrate::kept::{Episode, Peak};
use floodwatch_migrate::ledger::attacks_of_alarm;
use floodwatch_model::attack::{Basis, Rate};
use floodwatch_model::ids::GroupId;
use floodwatch_model::names::RegionName;
use floodwatch_model::run::{
    Boot, Curve, Incarnation, Period, Run, RunId, RunState, Size, Versions, Witness,
};
use floodwatch_model::time::{CALM_BEFORE_CLEAR, UnixMs};
use floodwatch_model::topology::Cell;
use floodwatch_record::{Begin, Key, RegionState};
use floodwatch_runs::{Roster, former_release};

/// Takes over the attacks that are open in the ledger, but that the fold did not begin.
#[derive(Clone, Debug, Default)]
pub(super) struct Takeover {
    peaks: BTreeMap<Key, Peak>,
}

impl Takeover {
    pub(super) fn keep_peaks(&mut self, peaks: Vec<Peak>) {
        self.peaks.extend(peaks.into_iter().map(|peak| (peak.key, peak)));
    }

    pub(super) fn has_peaks(&self) -> bool {
        !self.peaks.is_empty()
    }

    /// `state` must be the newest. Nobody remembers when these floods were last seen, so that is taken to be
    /// this server's start.
    pub(super) fn take_runs(
        &mut self,
        roster: &Roster,
        region: &RegionName,
        state: &RegionState,
        started_at: UnixMs,
    ) -> Vec<Run> {
        let (peaks, held) = (std::mem::take(&mut self.peaks), state.folds().victims());
        let mut begins = Vec::new();
        if let Some(head) = state.migrated_alarm().filter(|_| held.is_empty()) {
            begins = attacks_of_alarm(head, started_at);
        }
        let is_all_taken = peaks.is_empty() && state.open().len() <= state.folds().attacks();
        for (key, begin) in state.open().iter().take_while(|_| !is_all_taken) {
            let peak = peaks.get(key).filter(|peak| peak.began == begin.began);
            if peak.is_some() || held.get(&begin.victim).is_none_or(|state| state.progress.attack.is_none()) {
                let mut begin = Begin::clone(begin);
                begin.profile.raise(peak.map(|peak| peak.rate).unwrap_or_default());
                begins.push(begin);
            }
        }
        // The ledger has admitted them already.
        let versions = Versions { config: u64::MAX, maintenance: u64::MAX };
        begins.iter().flat_map(|begin| runs_of(roster, region, begin, started_at, versions)).collect()
    }
}

pub(super) fn runs_of_kept(roster: &Roster, region: &RegionName, flood: &Episode) -> Vec<Run> {
    let mut runs = runs_of(
        roster,
        region,
        &flood.begin,
        flood.seen,
        Versions { config: u64::MAX, maintenance: flood.schedule },
    );
    if flood.is_calm {
        for run in &mut runs {
            run.state =
                RunState::Closed { calm: Period { from: flood.seen, until: flood.seen + CALM_BEFORE_CLEAR } };
        }
    }
    runs
}

/// One unheard run for each group that the flood has reached.
fn runs_of(
    roster: &Roster,
    region: &RegionName,
    begin: &Begin,
    last_seen_at: UnixMs,
    judged_under: Versions,
) -> Vec<Run> {
    let profile = &begin.profile;
    let run = |(place, group): (usize, GroupId)| {
        let plain = Run::new(id_of(begin, group), group, begin.victim, begin.began.min(last_seen_at));
        let members = roster.members(&plain);
        let entrances = profile.entrances.iter().filter(|vantage| members.binary_search(vantage).is_ok());
        let pps = profile.peak.pps / u64::from(profile.routers.max(1));
        // The groups' parts are not known, so the first has it all.
        let (peak, routers) = if place == 0 { (profile.peak, profile.routers) } else { (Rate::default(), 0) };
        Run {
            vectors: profile.vectors.iter().copied().collect(),
            source_ports: profile.source_ports.clone(),
            last_seen_at,
            state: RunState::Unheard,
            sizes: Curve::flat(Size { sure: peak, reported: peak }),
            routers,
            witnesses: entrances.map(|&vantage| Witness { vantage, pps, baseline_pps: 0 }).collect(),
            is_slow: begin.is_slow,
            judged_under,
            ..plain
        }
    };
    groups_of(roster, region, begin).into_iter().enumerate().map(run).collect()
}

fn groups_of(roster: &Roster, region: &RegionName, begin: &Begin) -> BTreeSet<GroupId> {
    let (topology, entrances) = (roster.topology(), &begin.profile.entrances);
    let guards = roster
        .guards(begin.victim)
        .filter(|guard| guard.vantages.iter().any(|member| entrances.contains(member)));
    let guards = guards.filter(|_| begin.basis == Basis::Guard).map(|guard| GroupId::Guard(guard.id()));
    let entered = entrances
        .iter()
        .filter_map(|&vantage| Some(topology.seat(vantage)?.0))
        .filter(|cell| cell.region == *region);
    let id = |cell: &Cell| GroupId::Cell(topology.cell_id(&cell.name));
    let choices: [BTreeSet<_>; 3] =
        [guards.collect(), entered.map(id).collect(), topology.cells_of(region).map(id).collect()];
    choices.into_iter().find(|groups| !groups.is_empty()).unwrap_or_default()
}

fn id_of(begin: &Begin, group: GroupId) -> RunId {
    let name = postcard::to_stdvec(&(begin.victim, begin.began, group)).expect("it is plain data");
    let number = u64::from_le_bytes(*blake3::hash(&name).as_bytes().first_chunk().expect("a hash is longer"));
    // Servers may have kept different accounts of one flood. As those of twins, the largest counts, and none add up.
    let boot =
        Boot(begin.began.0 ^ begin.profile.peak.bps.rotate_left(20) ^ begin.profile.peak.pps.rotate_left(42));
    RunId { by: Incarnation { owner: former_release(), boot }, number }
}

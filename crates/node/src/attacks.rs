//! The open attacks at one place in the log, with their sizes now.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodwatch_model::attack::{Attack, AttackId, Flood, Rate};
use floodwatch_model::names::RegionName;
use floodwatch_model::run::Size;
use floodwatch_model::time::UnixMs;
use floodwatch_record::folded::VictimState;
use floodwatch_record::{Begin, Key, Profile, RegionState};

use crate::cursor::Cursor;
use crate::folding::{RunSizes, SizeOfAttack};

/// It shares all that it holds with the node, whose thread thus spends some 20 ns on each attack.
#[derive(Debug)]
pub(crate) struct Open {
    pub key: Key,
    pub begin: Arc<Begin>,
    /// With what has not been worth a verdict yet.
    pub profile: Option<Arc<Profile>>,
    /// As far as it is on a disk. No size above it is shown.
    pub peak: Rate,
    /// The newest word on it, if a judge still sees it.
    pub flood: Option<Arc<Flood>>,
    /// In a node that folds: its runs, and the sizes of all runs now.
    pub runs: Option<(Arc<VictimState>, Arc<RunSizes>)>,
}

#[derive(Debug)]
pub struct OpenAttacks {
    pub(crate) cursor: Cursor,
    /// Each region's newest `seq`, and its attacks by key.
    pub(crate) regions: BTreeMap<RegionName, (u64, Vec<Open>)>,
}

impl Open {
    pub(crate) fn all(state: &RegionState, sizes: RunSizes) -> Vec<Self> {
        let sizes = Arc::new(sizes);
        let open = state.open().iter().map(|(&key, begin)| {
            let runs = state.folds().victims().get(&begin.victim).map(|runs| (runs.clone(), sizes.clone()));
            Self { key, begin: begin.clone(), profile: None, peak: begin.profile.peak, flood: None, runs }
        });
        open.collect()
    }

    fn to_attack(&self, region: &RegionName) -> Attack {
        let profile = self.profile.as_deref().unwrap_or(&self.begin.profile).clone();
        let attack = self.begin.to_attack(self.key.id(region), Profile { peak: self.peak, ..profile }, None);
        if let Some(SizeOfAttack { size, entrances }) =
            self.runs.as_ref().and_then(|(runs, sizes)| sizes.of(runs))
        {
            // No size above the recorded peak is shown, so that no restart lowers one.
            let Size { sure, .. } = size.zip(self.begin.profile.peaks(), u64::min);
            return Attack { pps: sure.pps, bps: sure.bps, entrance_rates: entrances, ..attack };
        }
        let Some(flood) = &self.flood else { return attack };
        let (pps, bps) = (flood.rate.pps.min(self.peak.pps), flood.rate.bps.min(self.peak.bps));
        Attack { pps, bps, entrance_rates: flood.entrances.clone(), ..attack }
    }
}

impl OpenAttacks {
    /// A stream that is resumed from it carries every later verdict.
    pub fn cursor(&self) -> Cursor {
        self.cursor
    }

    /// The number of the last slot that it takes in.
    pub fn last_slot(&self) -> u64 {
        self.cursor.place.slot - 1
    }

    /// Whether the verdict that `id` names was recorded by then.
    pub fn knows(&self, id: &AttackId) -> bool {
        self.regions.get(&id.region).is_some_and(|&(seq, _)| id.seq <= seq)
    }

    /// None if it is not open.
    pub fn get(&self, id: &AttackId) -> Option<Attack> {
        let (_, open) = self.regions.get(&id.region)?;
        let place = open.binary_search_by_key(&Key::of(id), |open| open.key).ok()?;
        Some(open[place].to_attack(&id.region))
    }

    /// The last to begin first, starting after `before`.
    pub fn newest(&self, before: Option<&Attack>, limit: usize) -> Vec<Attack> {
        let before = before.map(|attack| (attack.began_ms, &attack.region, Key::of(&attack.id)));
        let all =
            self.regions.iter().flat_map(|(region, (_, open))| open.iter().map(move |open| (region, open)));
        let mut ranked: Vec<((UnixMs, _, _), _)> =
            all.map(|(region, open)| ((open.begin.began, region, open.key), open)).collect();
        ranked.retain(|(rank, _)| before.is_none_or(|before| *rank < before));
        ranked.sort_unstable_by_key(|&(rank, _)| std::cmp::Reverse(rank));
        ranked.iter().take(limit).map(|((_, region, _), open)| open.to_attack(region)).collect()
    }
}

//! The open attacks at one place in the log, with their sizes now.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodwatch_model::attack::{Attack, AttackId, Flood, Rate};
use floodwatch_model::names::RegionName;
use floodwatch_model::run::Size;
use floodwatch_model::time::UnixMs;
use floodwatch_record::folded::VictimState;
use floodwatch_record::{Begin, Key, Profile, RegionState, State};

use crate::cursor::Cursor;
use crate::folding::{RunSizes, SizeOfAttack};

/// It shares all that it holds with its maker, whose thread thus spends some 20 ns on each attack.
#[derive(Clone, Debug)]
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

/// Which open attacks come first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Sort {
    #[default]
    Newest,
    /// Those with the highest reported peak, in bits a second.
    Peak,
}

impl Open {
    /// With only what the ledger holds.
    fn recorded(key: Key, begin: &Arc<Begin>) -> Self {
        Self { key, begin: begin.clone(), profile: None, peak: begin.profile.peak, flood: None, runs: None }
    }

    pub(crate) fn all(state: &RegionState, sizes: RunSizes) -> Vec<Self> {
        let sizes = Arc::new(sizes);
        let open = state.open().iter().map(|(&key, begin)| {
            let runs = state.folds().victims().get(&begin.victim).map(|runs| (runs.clone(), sizes.clone()));
            Self { runs, ..Self::recorded(key, begin) }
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
            let Size { sure, reported } = size.zip(self.begin.profile.peaks(), u64::min);
            return Attack {
                pps: sure.pps,
                bps: sure.bps,
                reported_pps: reported.pps,
                reported_bps: reported.bps,
                entrance_rates: entrances,
                ..attack
            };
        }
        let Some(flood) = &self.flood else { return attack };
        let (pps, bps) = (flood.rate.pps.min(self.peak.pps), flood.rate.bps.min(self.peak.bps));
        Attack { pps, bps, entrance_rates: flood.entrances.clone(), ..attack }
    }
}

impl OpenAttacks {
    /// `sized` gives a region's attacks, if it knows more of them than the ledger does.
    pub(crate) fn of(
        cursor: Cursor,
        state: &State,
        sized: impl Fn(&RegionName, &RegionState) -> Option<Vec<Open>>,
    ) -> Self {
        let regions = state.regions().filter_map(|(name, state)| {
            let recorded = || state.open().iter().map(|(&key, begin)| Open::recorded(key, begin)).collect();
            Some((name.clone(), (state.head()?.seq, sized(name, state).unwrap_or_else(recorded))))
        });
        Self { cursor, regions: regions.collect() }
    }

    /// Takes the sizes from a list that may be of an earlier slot. An attack that has begun since has its first size.
    pub fn with_sizes_of(mut self, sized: &Self) -> Self {
        for (region, (_, all)) in &mut self.regions {
            for open in all {
                match sized.find(region, open.key) {
                    Some(known) if known.begin == open.begin => *open = known.clone(),
                    // A later verdict has changed it, so that has its vectors.
                    Some(known) => {
                        let (begin, peak) = (open.begin.clone(), known.peak.at_least(open.peak));
                        *open = Open { begin, profile: None, peak, ..known.clone() };
                    }
                    None => open.flood = Some(open.begin.to_flood().into()),
                }
            }
        }
        self
    }

    fn find(&self, region: &RegionName, key: Key) -> Option<&Open> {
        let (_, open) = self.regions.get(region)?;
        open.binary_search_by_key(&key, |open| open.key).ok().map(|place| &open[place])
    }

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
        Some(self.find(&id.region, Key::of(id))?.to_attack(&id.region))
    }

    /// The last to begin first, starting after `before`.
    pub fn newest(&self, before: Option<&Attack>, limit: usize) -> Vec<Attack> {
        self.sorted(Sort::Newest, before).take(limit).collect()
    }

    /// Those that follow `before`. Each is put together only as it is taken.
    pub fn sorted(&self, sort: Sort, before: Option<&Attack>) -> impl Iterator<Item = Attack> {
        Self::sorted_among([self], sort, before)
    }

    /// The same for the lists of several ledgers, which share no region.
    pub fn sorted_among<'a>(
        lists: impl IntoIterator<Item = &'a Self>,
        sort: Sort,
        before: Option<&Attack>,
    ) -> impl Iterator<Item = Attack> {
        let figure = move |began: UnixMs, peak_bps: u64| match sort {
            Sort::Newest => began.0,
            Sort::Peak => peak_bps,
        };
        let before =
            before.map(|it| (figure(it.began_ms, it.peak().reported.bps), &it.region, Key::of(&it.id)));
        let figure = |open: &Open| {
            figure(open.begin.began, open.begin.profile.peaks().reported.bps.max(open.peak.bps))
        };
        let all = lists
            .into_iter()
            .flat_map(|list| &list.regions)
            .flat_map(|(region, (_, open))| open.iter().map(move |open| (region, open)));
        let mut ranked: Vec<_> = all.map(|(region, open)| ((figure(open), region, open.key), open)).collect();
        ranked.retain(|(rank, _)| before.is_none_or(|before| *rank < before));
        ranked.sort_unstable_by_key(|&(rank, _)| std::cmp::Reverse(rank));
        ranked.into_iter().map(|((_, region, _), open)| open.to_attack(region))
    }
}

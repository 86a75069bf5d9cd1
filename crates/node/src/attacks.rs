//! The open attacks at one place in the log, with their sizes now.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodwatch_model::attack::{Attack, AttackId};
use floodwatch_model::names::RegionName;
use floodwatch_model::run::Size;
use floodwatch_model::time::UnixMs;
use floodwatch_record::folded::VictimState;
use floodwatch_record::{Begin, Key, State};

use crate::cursor::Cursor;
use crate::sizes::{SizeOfAttack, SizesNow};

/// It shares all that it holds with its maker.
#[derive(Debug)]
struct Open {
    key: Key,
    begin: Arc<Begin>,
    runs: Option<Arc<VictimState>>,
}

/// It is cheap to clone.
#[derive(Clone, Debug)]
pub struct OpenAttacks {
    cursor: Cursor,
    /// Each region's newest `seq`, and its attacks by key.
    regions: BTreeMap<RegionName, (u64, Arc<[Open]>)>,
    sizes: SizesNow,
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
    fn recorded(&self, region: &RegionName) -> Attack {
        self.begin.to_attack(self.key.id(region), self.begin.profile.clone(), None)
    }

    fn with_size(&self, attack: Attack, sizes: &SizesNow) -> Attack {
        let now = self.runs.as_ref().and_then(|runs| sizes.of(&attack.region, runs));
        let Some(SizeOfAttack { size, entrances: entrance_rates }) = now else { return attack };
        // No size above the recorded peak is shown, so that no restart lowers one.
        let Size { sure, reported } = size.zip(self.begin.profile.peaks(), u64::min);
        Attack {
            pps: sure.pps,
            bps: sure.bps,
            reported_pps: reported.pps,
            reported_bps: reported.bps,
            entrance_rates,
            ..attack
        }
    }
}

impl OpenAttacks {
    pub(crate) fn of(cursor: Cursor, state: &State) -> Self {
        let regions = state.regions().filter_map(|(name, state)| {
            let open = state.open().iter().map(|(&key, begin)| Open {
                key,
                begin: begin.clone(),
                runs: state.folds().victims().get(&begin.victim).cloned(),
            });
            Some((name.clone(), (state.head()?.seq, open.collect())))
        });
        Self { cursor, regions: regions.collect(), sizes: SizesNow::default() }
    }

    pub fn with_sizes(self, sizes: SizesNow) -> Self {
        Self { sizes, ..self }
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
        let open = self.find(&id.region, Key::of(id))?;
        Some(open.with_size(open.recorded(&id.region), &self.sizes))
    }

    /// The last to begin first, starting after `before`.
    pub fn newest(&self, before: Option<&Attack>, limit: usize) -> Vec<Attack> {
        Self::sorted_among([self], Sort::Newest, before, |_| true).take(limit).collect()
    }

    /// Those that follow `before` in the lists of ledgers that share no region. Each is put together only as it is taken, and
    /// gets its size now only if it `is_wanted`.
    pub fn sorted_among<'a>(
        lists: impl IntoIterator<Item = &'a Self>,
        sort: Sort,
        before: Option<&Attack>,
        is_wanted: impl Fn(&Attack) -> bool,
    ) -> impl Iterator<Item = Attack> {
        let figure = move |began: UnixMs, peak_bps: u64| match sort {
            Sort::Newest => began.0,
            Sort::Peak => peak_bps,
        };
        let before =
            before.map(|it| (figure(it.began_ms, it.peak().reported.bps), &it.region, Key::of(&it.id)));
        let figure = |open: &Open| figure(open.begin.began, open.begin.profile.peaks().reported.bps);
        let mut ranked = Vec::new();
        for list in lists {
            for (region, (_, all)) in &list.regions {
                ranked.extend(all.iter().map(|open| ((figure(open), region, open.key), open, &list.sizes)));
            }
        }
        ranked.retain(|(rank, ..)| before.is_none_or(|before| *rank < before));
        ranked.sort_unstable_by_key(|&(rank, ..)| std::cmp::Reverse(rank));
        ranked.into_iter().filter_map(move |((_, region, _), open, sizes)| {
            Some(open.recorded(region)).filter(&is_wanted).map(|attack| open.with_size(attack, sizes))
        })
    }
}

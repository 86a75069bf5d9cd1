//! The open attacks at one place in the log, with their sizes now.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodwatch_model::attack::{Attack, AttackId};
use floodwatch_model::names::RegionName;
use floodwatch_model::run::{RunId, Size};
use floodwatch_model::time::UnixMs;
use floodwatch_record::folded::{Victim, VictimState};
use floodwatch_record::{Begin, Dismissals, Key, State};
use imbl::OrdMap;
use imbl::ordmap::DiffItem;

use crate::cursor::Cursor;
use crate::sizes::{SizeOfAttack, SizesNow};

/// One region's part. It shares all that it holds with the state that it was made from.
#[derive(Clone, Debug, Default)]
struct OpenInRegion {
    /// That of the newest verdict.
    seq: u64,
    attacks: OrdMap<Key, Arc<Begin>>,
    runs: OrdMap<Victim, Arc<VictimState>>,
}

/// It is cheap to make and to clone, however many attacks are open.
#[derive(Clone, Debug)]
pub struct OpenAttacks {
    cursor: Cursor,
    regions: BTreeMap<RegionName, OpenInRegion>,
    sizes: SizesNow,
    dismissals: Dismissals,
}

/// How a later list differs from an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Difference {
    /// The attack has begun, or a verdict has changed it.
    Open(Key, Victim),
    Ended(Key, Victim),
    /// The victim's runs have changed, and with them perhaps its size.
    Runs(Victim),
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

impl OpenAttacks {
    pub fn of(cursor: Cursor, state: &State) -> Self {
        let regions = state.regions().filter_map(|(name, state)| {
            let (attacks, runs) = (state.open().clone(), state.folds().victims().clone());
            Some((name.clone(), OpenInRegion { seq: state.head()?.seq, attacks, runs }))
        });
        Self {
            cursor,
            regions: regions.collect(),
            sizes: SizesNow::default(),
            dismissals: state.dismissals().clone(),
        }
    }

    pub fn with_sizes(self, sizes: SizesNow) -> Self {
        Self { sizes, ..self }
    }

    pub fn sizes(&self) -> &SizesNow {
        &self.sizes
    }

    /// Its work follows the differences, since the two lists share the rest. With no earlier one, all attacks differ.
    pub fn for_each_difference(&self, earlier: Option<&Self>, mut take: impl FnMut(&RegionName, Difference)) {
        let (none, nothing) = (BTreeMap::new(), OpenInRegion::default());
        let earlier = earlier.map_or(&none, |it| &it.regions);
        for name in BTreeSet::from_iter(earlier.keys().chain(self.regions.keys())) {
            let [old, new] = [earlier, &self.regions].map(|regions| regions.get(name).unwrap_or(&nothing));
            for item in old.attacks.diff(&new.attacks) {
                match item {
                    DiffItem::Add(&key, begin) => take(name, Difference::Open(key, begin.victim)),
                    DiffItem::Remove(&key, begin) => take(name, Difference::Ended(key, begin.victim)),
                    DiffItem::Update { old: (_, old), new: (&key, new) } => {
                        // A restore may have given its id to another.
                        if old.victim != new.victim {
                            take(name, Difference::Ended(key, old.victim));
                        }
                        take(name, Difference::Open(key, new.victim));
                    }
                }
            }
            for item in old.runs.diff(&new.runs) {
                let (DiffItem::Add(&victim, _)
                | DiffItem::Remove(&victim, _)
                | DiffItem::Update { new: (&victim, _), .. }) = item;
                take(name, Difference::Runs(victim));
            }
        }
    }

    /// Those whose sizes add up to that of the victim's attack.
    pub fn active_runs(&self, region: &RegionName, victim: Victim) -> impl Iterator<Item = RunId> {
        let held = self.regions.get(region).and_then(|own| own.runs.get(&victim));
        let runs = held.into_iter().flat_map(|state| &state.runs).map(|held| &held.run);
        runs.filter(|run| run.is_active()).map(|run| run.id)
    }

    /// For an attack from the store, which knows no dismissal.
    pub fn marked(&self, attack: Attack) -> Attack {
        self.dismissals.mark(attack)
    }

    fn with_size(&self, attack: Attack) -> Attack {
        let attack = self.marked(attack);
        let runs = self.regions[&attack.region].runs.get(&attack.victim);
        let now = runs.and_then(|runs| self.sizes.of(&attack.region, runs));
        let Some(SizeOfAttack { size, trimmed, entrances: entrance_rates }) = now else { return attack };
        // No size above the recorded peak is shown, so that no restart lowers one.
        let Size { sure, reported } = size.zip(attack.peak(), u64::min);
        Attack {
            pps: sure.pps,
            bps: sure.bps,
            reported_pps: reported.pps,
            reported_bps: reported.bps,
            trimmed,
            measured_bps: size.reported.bps,
            entrance_rates,
            ..attack
        }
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
        self.regions.get(&id.region).is_some_and(|own| id.seq <= own.seq)
    }

    /// The `seq` of each region's newest verdict.
    pub fn heads(&self) -> BTreeMap<RegionName, u64> {
        self.regions.iter().map(|(name, own)| (name.clone(), own.seq)).collect()
    }

    pub fn has(&self, id: &AttackId) -> bool {
        self.regions.get(&id.region).is_some_and(|own| own.attacks.contains_key(&Key::of(id)))
    }

    /// None if it is not open.
    pub fn get(&self, id: &AttackId) -> Option<Attack> {
        let begin = self.regions.get(&id.region)?.attacks.get(&Key::of(id))?;
        Some(self.with_size(recorded(id.clone(), begin)))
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
        let figure = |begin: &Begin| figure(begin.began, begin.profile.peaks().reported.bps);
        let mut ranked = Vec::new();
        for list in lists {
            for (region, own) in &list.regions {
                ranked.extend(own.attacks.iter().map(|(&key, it)| ((figure(it), region, key), it, list)));
            }
        }
        ranked.retain(|(rank, ..)| before.is_none_or(|before| *rank < before));
        ranked.sort_unstable_by_key(|&(rank, ..)| std::cmp::Reverse(rank));
        ranked.into_iter().filter_map(move |((_, region, key), begin, list)| {
            Some(recorded(key.id(region), begin)).filter(&is_wanted).map(|attack| list.with_size(attack))
        })
    }
}

/// With only what the ledger holds.
fn recorded(id: AttackId, begin: &Begin) -> Attack {
    begin.to_attack(id, begin.profile.clone(), None)
}

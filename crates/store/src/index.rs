//! Finds a region's verdicts by `seq`, and attacks by id, newest first, or by a search.
//!
//! The index follows the archive from its first slot, away from the alarm's path. It only says where to look,
//! and each answer is read from a slot. So a damaged or stale row can cost time, but cannot give a wrong verdict.
//!
//! It waits at a gap that is being filled, and goes past one that is not. That leaves a *hole*: whatever may have been
//! in it is refused, and the index starts again if any of it turns up. A slot that is lost after it was indexed keeps
//! its rows, and readers pass over them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use floodwatch_ledger::{Gap, Link, Slot};
use floodwatch_model::names::RegionName;
use floodwatch_record::Key;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::contents::{past_actions, records};
use crate::error::{Result, StoreError};
use crate::folder::Folder;
use crate::keys::{self, Keys};
use crate::past::PastRow;
use crate::table::Table;

pub const MARK: &str = "index";
/// The row of a verdict in a hole. No slot has its number.
pub const LOST: [u64; 3] = [0; 3];
const LOST_ROWS_AT_ONCE: u64 = 1 << 16;

/// Attacks are numbered from 0 in the order of the log. An entry is found by its slot and its place there.
pub struct Index {
    folder: Arc<Folder>,
    /// By `seq`: the entry, and the number of the first attack that it begins.
    verdicts: Mutex<BTreeMap<RegionName, Arc<Table<3>>>>,
    /// By attack: the entry that began it, and its place among that entry's attacks.
    pub begins: Table<3>,
    /// By attack: the entry that ended it.
    pub ends: Table<2>,
    /// By attack: what a search tests.
    pub keys: Table<4>,
    /// By past action, in the order of the log.
    pub past: Table<7>,
    pub mark: Mutex<Mark>,
    /// Set until the rows have been written again.
    pub is_damaged: AtomicBool,
}

/// How far the rows go.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Mark {
    pub link: Link,
    pub begun: u64,
    pub ended: u64,
    pub seqs: BTreeMap<RegionName, u64>,
    /// They are stored after the rest, where format 2 has nothing.
    #[serde(skip)]
    pub holes: Vec<Hole>,
    /// It is stored last, where format 6 has nothing.
    #[serde(skip)]
    pub past: PastMark,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct PastMark {
    pub rows: u64,
    /// When the last of their actions was over.
    pub latest: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hole {
    pub first: u64,
    pub last: u64,
    /// How many attacks come before it.
    pub begun: u64,
}

impl Hole {
    pub fn lies_in(&self, gaps: &[Gap]) -> bool {
        gaps.iter().any(|gap| gap.first <= self.first && self.last <= gap.last.number)
    }
}

impl Mark {
    fn load(folder: &Folder) -> Option<Self> {
        (folder.load(MARK).map(|(mark, holes, past)| Self { holes, past, ..mark }))
            .or_else(|| folder.load(MARK).map(|(mark, holes)| Self { holes, ..mark }))
            .or_else(|| folder.load(MARK))
    }

    /// Goes past the gap, which holds the next slot.
    pub fn pass(&mut self, gap: &Gap) {
        self.holes.push(Hole { first: self.link.number + 1, last: gap.last.number, begun: self.begun });
        self.link = gap.last;
    }
}

impl Index {
    pub fn open(folder: &Arc<Folder>) -> Result<Self> {
        Ok(Self {
            folder: folder.clone(),
            verdicts: Mutex::default(),
            begins: Table::buffered(folder.file("index-begins")?),
            ends: Table::buffered(folder.file("index-ends")?),
            keys: Table::buffered(folder.file("index-keys")?),
            past: Table::buffered(folder.file("index-past")?),
            mark: Mark::load(folder).unwrap_or_default().into(),
            is_damaged: false.into(),
        })
    }

    pub fn verdicts(&self, region: &RegionName) -> Result<Arc<Table<3>>> {
        let mut tables = self.verdicts.lock();
        if !tables.contains_key(region) {
            tables.insert(
                region.clone(),
                Table::buffered(self.folder.file(&format!("index-of-{region}"))?).into(),
            );
        }
        Ok(tables[region].clone())
    }

    /// Writes the rows of the slots right after `mark`. On failure the mark stays.
    pub fn extend(&self, mark: &mut Mark, slots: &[Slot]) -> Result<()> {
        let mut verdicts = BTreeMap::<_, (u64, Vec<_>)>::new();
        let (mut begins, mut keys, mut ends) = (Vec::new(), Vec::new(), Vec::new());
        let (mut past, mut past_mark) = (Vec::new(), mark.past);
        for slot in slots {
            for ([entry, place], action) in past_actions(slot)? {
                past.push(PastRow::next(&mut past_mark, &action, [slot.number(), entry, place]).columns());
            }
            for (place, record) in records(slot)? {
                let first_attack = mark.begun + begins.len() as u64;
                begins.extend(record.keyed_begins().map(|(key, _)| [slot.number(), place, key.place.into()]));
                keys.extend(record.began.iter().map(|begin| keys::of(&record.region, begin)));
                let times = record.ended.iter().map(|end| (end.began, end.ended));
                ends.extend(record.ends().zip(times).map(|(id, at)| (id, at, [slot.number(), place])));
                let (_, rows) = verdicts.entry(record.region).or_insert((record.seq, Vec::new()));
                rows.push([slot.number(), place, first_attack]);
            }
        }
        for (region, (first, rows)) in &verdicts {
            let table = self.verdicts(region)?;
            for lost in (mark.seqs.get(region).unwrap_or(&0) + 1..*first).step_by(LOST_ROWS_AT_ONCE as usize)
            {
                table.put(lost, &vec![LOST; LOST_ROWS_AT_ONCE.min(first - lost) as usize])?;
            }
            table.put(*first, rows)?;
        }
        self.past.put(mark.past.rows, &past)?;
        self.begins.put(mark.begun, &begins)?;
        self.keys.put(mark.begun, &keys)?;
        // Their numbers may have been those of attacks that were given up.
        self.ends.blank(mark.begun, begins.len())?;
        let mut ended = 0;
        for (id, at, entry) in &ends {
            match self.number_of(&id.region, Key::of(id)) {
                Ok(attack) => {
                    self.ends.put(attack, &[*entry])?;
                    let keys = self.keys.row(attack).whole().map(|keys| keys::with_end(keys, *at));
                    self.keys.put(attack, keys.as_slice())?;
                    ended += 1;
                }
                // It began in a hole, or the pass that repairs that row writes this one too.
                Err(StoreError::Incomplete) => {}
                Err(error) => return Err(error),
            }
        }
        mark.seqs.extend(
            verdicts.into_iter().map(|(region, (first, rows))| (region, first + rows.len() as u64 - 1)),
        );
        mark.begun += begins.len() as u64;
        mark.ended += ended;
        mark.past = past_mark;
        mark.link = slots.last().map_or(mark.link, Slot::link);
        Ok(())
    }

    /// Of an attack whose first verdict is indexed.
    pub fn number_of(&self, region: &RegionName, key: Key) -> Result<u64> {
        match self.verdicts(region)?.row(key.seq).whole().ok_or_else(|| self.on_damage())? {
            LOST => Err(StoreError::Incomplete),
            [_, _, first] => Ok(first + u64::from(key.place.saturating_sub(1))),
        }
    }

    /// An attack's end writes its row again, which a read at that moment may take for damage.
    pub fn keys_at_rest(&self, attack: u64) -> Result<Keys> {
        let _no_writer = self.mark.lock();
        self.keys.row(attack).whole().ok_or_else(|| self.on_damage())
    }

    pub fn on_damage(&self) -> StoreError {
        if !self.is_damaged.swap(true, SeqCst) {
            self.folder.damage.count(format_args!("a row of the index is wrong, and will be written again"));
        }
        StoreError::Incomplete
    }

    /// After this, a start need not index the same slots again.
    pub fn save(&self) -> Result<()> {
        let mark = self.mark.lock().clone();
        let tables: Vec<_> = self.verdicts.lock().values().cloned().collect();
        tables.iter().try_for_each(|table| table.sync())?;
        self.begins.sync()?;
        self.ends.sync()?;
        self.keys.sync()?;
        self.past.sync()?;
        self.folder.sync_names()?;
        self.folder.save(MARK, &(&mark, &mark.holes, mark.past))
    }
}

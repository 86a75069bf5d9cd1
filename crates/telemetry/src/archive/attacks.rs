//! An attack's file, and how long it is kept.

use std::collections::BTreeMap;
use std::fs;
use std::time::Duration;

use anyhow::Result;
use floodwatch_model::attack::AttackId;
use floodwatch_model::time::UnixMs;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{Archive, DAY_MS, Folder, Name, unframed};
use crate::load::LoadSeries;
use crate::profile::{Profile, worth};

/// A file takes whole blocks of the disk.
const BLOCK_BYTES: u64 = 4096;

/// Stored by its place in this list, so new ones go last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Part {
    /// A [`Profile`].
    Profile,
    /// The victim's traffic before the attack, as a [`LoadSeries`].
    Prelude,
    /// These two are JSON, as the API gives them.
    Chart,
    Diversions,
    /// How much of the flood the rules matched, when that was last known.
    MatchedShare,
}

/// Each part has a rank of its own, and of two versions the higher stands.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AttackFile(BTreeMap<Part, (u64, Vec<u8>)>);

impl AttackFile {
    pub fn get<T: DeserializeOwned>(&self, part: Part) -> Option<T> {
        postcard::from_bytes(&self.0.get(&part)?.1).ok()
    }

    pub fn has(&self, part: Part) -> bool {
        self.0.contains_key(&part)
    }

    /// It changes nothing unless `rank` is higher than the part has.
    pub fn set(&mut self, part: Part, rank: u64, value: &impl Serialize) {
        let rank = rank.min(u64::MAX >> 8);
        self.merge(Self([(part, (rank, postcard::to_stdvec(value).expect("it is plain data")))].into()));
    }

    pub fn merge(&mut self, other: Self) {
        for (part, theirs) in other.0 {
            if self.0.get(&part).is_none_or(|own| own.0 < theirs.0) {
                self.0.insert(part, theirs);
            }
        }
    }

    /// Adds what has been gathered since the file was written.
    pub fn extend(&mut self, gathered: Profile, prelude: &LoadSeries) {
        if !gathered.sightings.is_empty() {
            let mut profile: Profile = self.get(Part::Profile).unwrap_or_default();
            profile.extend(gathered);
            self.set(Part::Profile, worth(&profile.sightings) as u64, &profile);
        }
        if !prelude.is_unknown() {
            let steps = prelude.loads.iter().flatten();
            self.set(
                Part::Prelude,
                steps.map(|load| 1 + load.rate().pps).fold(0, u64::saturating_add),
                prelude,
            );
        }
    }

    fn rank(&self) -> u64 {
        self.0.values().map(|(rank, _)| 1 + rank).fold(0, u64::saturating_add)
    }

    /// From a whole file of another server's.
    pub fn of_peer(bytes: &[u8]) -> Option<Self> {
        Self::decode(unframed(bytes)?.1)
    }

    pub(super) fn decode(body: &[u8]) -> Option<Self> {
        postcard::from_bytes(&lz4_flex::block::decompress_size_prepended(body).ok()?).ok()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Retention {
    pub time: Duration,
    pub bytes: u64,
}

impl Archive {
    /// Empty if there is none.
    pub fn attack(&self, began: UnixMs, id: &AttackId) -> AttackFile {
        let body = self.body(&Name::Attack { began, id: id.clone() });
        body.and_then(|body| AttackFile::decode(&body)).unwrap_or_default()
    }

    pub fn update_attack(
        &self,
        began: UnixMs,
        id: &AttackId,
        change: impl FnOnce(&mut AttackFile),
    ) -> Result<()> {
        let _writing = self.writing.lock();
        let mut file = self.attack(began, id);
        let before = file.rank();
        change(&mut file);
        if file.rank() == before {
            return Ok(());
        }
        let body = lz4_flex::block::compress_prepend_size(&postcard::to_stdvec(&file)?);
        self.write(&Name::Attack { began, id: id.clone() }, file.rank(), &body)
    }

    /// Removes the attacks' files that are too old. If the rest is over the budget, the fullest days lose their smallest
    /// files. So a campaign pushes out its own least victims, and not the rest of the year.
    pub fn prune_attacks(&self, now: UnixMs, retention: Retention) -> Result<()> {
        let mut days = Vec::new();
        for folder in self.folders() {
            match folder {
                Folder::Attacks { day } if day < (now - retention.time).0 / DAY_MS => {
                    fs::remove_dir_all(self.folder_path(folder))?
                }
                Folder::Attacks { .. } => {
                    days.push((self.sizes_in(folder).iter().map(|it| blocks(it.0)).sum::<u64>(), folder))
                }
                Folder::Steps { .. } => {}
            }
        }
        days.sort_unstable();
        let mut room = retention.bytes;
        for (left, (mut bytes, folder)) in (1..=days.len() as u64).rev().zip(days) {
            let share = room / left;
            let mut smallest = if bytes > share { self.sizes_in(folder) } else { Vec::new() }.into_iter();
            while bytes > share
                && let Some((length, name)) = smallest.next()
            {
                fs::remove_file(self.path(&name))?;
                bytes = bytes.saturating_sub(blocks(length));
            }
            room = room.saturating_sub(bytes);
        }
        Ok(())
    }

    /// The shortest first.
    fn sizes_in(&self, folder: Folder) -> Vec<(u64, Name)> {
        let names = self.names_in(folder).into_iter();
        let mut sizes =
            Vec::from_iter(names.filter_map(|name| Some((fs::metadata(self.path(&name)).ok()?.len(), name))));
        sizes.sort_unstable();
        sizes
    }
}

fn blocks(length: u64) -> u64 {
    length.next_multiple_of(BLOCK_BYTES)
}

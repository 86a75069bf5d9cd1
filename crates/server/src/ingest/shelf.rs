//! The baselines that collectors have left here. They lie beside the ledger, since they can be learned again.
//!
//! A deposit stays for as long as it is the newest for some router on the roster. So the shelf needs no other bound,
//! and an old deposit that is sent again changes nothing. Lone vantages may lie, so they have no use of it.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::SystemTime;
use std::{fs, io, thread};

use anyhow::Result;
use floodwatch_daemon::parts::{PIECE_LEN, Summary};
use floodwatch_daemon::shelf::{Heading, MAX_DEPOSIT_BYTES};
use floodwatch_model::keys::CollectorId;
use floodwatch_model::names::VantageId;
use floodwatch_model::time::UnixMs;
use floodwatch_tables::Blob;
use tracing::warn;

pub struct Shelf {
    /// Newest first.
    deposits: Vec<(Heading, Blob)>,
    /// The pieces of the one deposit that each collector is sending.
    arriving: HashMap<CollectorId, (Summary, BTreeMap<u32, Vec<u8>>)>,
    /// Takes all the deposits that should be on disk.
    saver: mpsc::SyncSender<Vec<Blob>>,
}

impl Shelf {
    pub fn open(data_dir: &Path) -> io::Result<Self> {
        let (folder, (saver, wanted)) = (data_dir.join("baselines"), mpsc::sync_channel::<Vec<Blob>>(1));
        let mut shelf = Self { deposits: Vec::new(), arriving: HashMap::new(), saver };
        for path in files_in(&folder) {
            let deposit = fs::read(&path).ok().map(Blob::from).filter(|it| path_of(&folder, it) == path);
            deposit.into_iter().for_each(|deposit| shelf.insert(deposit));
        }
        let keep_saving = move || {
            for deposits in wanted {
                save(&folder, &deposits).unwrap_or_else(|why| warn!("cannot keep the baselines: {why:#}"));
            }
        };
        thread::Builder::new().name("baselines".into()).spawn(keep_saving)?;
        Ok(shelf)
    }

    /// `is_listed` says whether a router is on the roster.
    pub fn on_piece(
        &mut self,
        from: CollectorId,
        of: Summary,
        (number, piece): (u32, Vec<u8>),
        is_listed: impl Fn(VantageId) -> bool,
    ) {
        let count = of.len.div_ceil(PIECE_LEN as u32);
        if of.len > MAX_DEPOSIT_BYTES || number >= count {
            return;
        }
        let begun = self.arriving.remove(&from).filter(|(summary, _)| *summary == of);
        let mut pieces = begun.map(|(_, pieces)| pieces).unwrap_or_default();
        pieces.insert(number, piece);
        if pieces.len() < count as usize {
            self.arriving.insert(from, (of, pieces));
            return;
        }
        let deposit = Blob::from(pieces.into_values().collect::<Vec<_>>().concat());
        if Summary::of(&deposit) == of {
            self.insert(deposit);
            self.deposits = self.newest_of(is_listed).cloned().collect();
            // A disk that is behind is brought up to date with the next deposit.
            _ = self.saver.try_send(self.deposits.iter().map(|(_, deposit)| deposit.clone()).collect());
        }
    }

    /// The deposits that are the newest for any of the wanted routers.
    pub fn newest_of(&self, is_wanted: impl Fn(VantageId) -> bool) -> impl Iterator<Item = &(Heading, Blob)> {
        let mut seen = HashSet::new();
        self.deposits.iter().filter(move |(heading, _)| {
            heading.routers.iter().filter(|&&router| is_wanted(router) && seen.insert(router)).count() > 0
        })
    }

    /// Those that are newer than this date, for any of these routers.
    pub fn newer_than(&self, known: &[(VantageId, UnixMs)]) -> Vec<Blob> {
        let known = HashMap::<_, _>::from_iter(known.iter().copied());
        let is_newer = |heading: &Heading| {
            heading
                .routers
                .iter()
                .any(|router| known.get(router).is_some_and(|&it| heading.learned_until > it))
        };
        self.deposits
            .iter()
            .filter(|(heading, _)| is_newer(heading))
            .map(|(_, deposit)| deposit.clone())
            .collect()
    }

    fn insert(&mut self, deposit: Blob) {
        let Some(mut heading) = Heading::of(&deposit) else { return };
        // A clock that was once ahead must not keep later deposits out.
        heading.learned_until = heading.learned_until.min(UnixMs::from(SystemTime::now()));
        let place = self.deposits.partition_point(|(held, _)| held.learned_until > heading.learned_until);
        self.deposits.insert(place, (heading, deposit));
    }
}

fn files_in(folder: &Path) -> HashSet<PathBuf> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path()).collect()
}

/// The name is the hash, so a damaged file is known.
fn path_of(folder: &Path, deposit: &Blob) -> PathBuf {
    folder.join(hex::encode(deposit.digest()))
}

fn save(folder: &Path, deposits: &[Blob]) -> Result<()> {
    fs::create_dir_all(folder)?;
    let mut outdated = files_in(folder);
    for deposit in deposits {
        let path = path_of(folder, deposit);
        if !outdated.remove(&path) {
            floodwatch_config::replace_durably(&path, deposit.bytes())?;
        }
    }
    Ok(outdated.into_iter().try_for_each(fs::remove_file)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn deposit(date: u64, routers: &[u32]) -> Blob {
        let heading = Heading::new(UnixMs(date), routers.iter().copied().map(VantageId).collect());
        Blob::encode(&(heading, vec![7_u8; 3 * PIECE_LEN]))
    }

    /// The last piece comes first.
    fn leave(shelf: &mut Shelf, of: Summary, bytes: &[u8]) {
        for (number, piece) in bytes.chunks(PIECE_LEN).enumerate().rev() {
            shelf.on_piece(CollectorId(1), of, (number as u32, piece.into()), |router| router.0 < 9);
        }
    }

    fn dates(shelf: &Shelf, routers: &[u32]) -> Vec<u64> {
        shelf.newest_of(|it| routers.contains(&it.0)).map(|(heading, _)| heading.learned_until.0).collect()
    }

    #[test]
    fn each_listed_router_keeps_its_newest_whole_deposit() {
        let dir = tempfile::tempdir().unwrap();
        let mut shelf = Shelf::open(dir.path()).unwrap();
        for whole in [deposit(10, &[1, 2]), deposit(20, &[1]), deposit(5, &[1, 2]), deposit(30, &[9])] {
            leave(&mut shelf, Summary::of(&whole), whole.bytes());
        }
        let newest = deposit(40, &[1, 2]);
        leave(&mut shelf, Summary::of(&newest), deposit(41, &[1, 2]).bytes());
        leave(&mut shelf, Summary::of(&newest), &newest.bytes()[..PIECE_LEN]);
        assert_eq!([dates(&shelf, &[1, 2, 9]), dates(&shelf, &[1])], [vec![20, 10], vec![20]]);
        assert_eq!(shelf.deposits.len(), 2);
    }

    #[test]
    fn a_restart_finds_what_was_saved_last_unless_it_is_damaged() {
        let dir = tempfile::tempdir().unwrap();
        let (folder, damaged) = (dir.path().join("baselines"), deposit(30, &[3]));
        save(&folder, &[deposit(10, &[1])]).unwrap();
        save(&folder, &[deposit(20, &[2]), damaged.clone()]).unwrap();
        fs::write(path_of(&folder, &damaged), &damaged.bytes()[..100]).unwrap();
        assert_eq!(dates(&Shelf::open(dir.path()).unwrap(), &[1, 2, 3]), [20]);
    }
}

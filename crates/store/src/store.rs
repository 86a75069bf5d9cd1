//! Opening a store, and writing to it.
//!
//! A write puts its slots in the archive without a sync, and is then synced in the journal. Later the
//! archive and the checkpoint are synced too, away from the alarm's path: the write is *settled*. A start
//! replays the writes that were not, so its time does not depend on the length of the history.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use floodwatch_ledger::{Checkpoint, Gap, LedgerId, Meta, Slot, Stored, Write};
use floodwatch_model::names::ClusterName;
use parking_lot::Mutex;

use crate::archive::{Archive, Reading};
use crate::contents;
use crate::damage::Damage;
use crate::error::{Result, StoreError};
use crate::folder::Folder;
use crate::held::Held;
use crate::index::Index;
use crate::journal::Journal;
use crate::kept::Sequel;
use crate::label;
use crate::spare::{Checkpoints, follows};

pub(crate) const CHECKPOINT: &str = "checkpoint";
pub(crate) const LEDGER: &str = "ledger";
/// Stands for the identity of a disk that has had a ledger, and can no longer say which.
const UNREADABLE: LedgerId = LedgerId([0; 16]);

/// One thread writes to it, while any others read.
#[derive(Clone)]
pub struct Store(pub(crate) Arc<Opened>);

pub(crate) struct Opened {
    pub folder: Arc<Folder>,
    pub cluster: ClusterName,
    pub archive: Archive,
    pub index: Index,
    pub held: Mutex<Held>,
    /// The gaps that every server was last known to have.
    pub lost: Mutex<Vec<Gap>>,
    pub checkpoints: Checkpoints,
    pub sequel: Mutex<Sequel>,
    journal: Mutex<Journal>,
    ledger: Mutex<Option<LedgerId>>,
    unsettled: Mutex<Unsettled>,
    settled: AtomicU64,
    /// Set by a failed sync, since the next one would wrongly succeed.
    has_failed: Mutex<bool>,
}

#[derive(Clone, Default)]
struct Unsettled {
    newest: u64,
    due: u64,
    /// With the number of its write.
    checkpoint: Option<(u64, Checkpoint)>,
}

impl Store {
    /// Opens or creates the store. It refuses a format that it cannot read and another cluster's folder before it
    /// writes anything, and never fails for damage.
    pub fn open(folder: impl Into<Arc<Folder>>, cluster: &ClusterName) -> Result<(Self, Stored)> {
        let folder = folder.into();
        label::check(&folder, cluster)?;
        let (journal, records) = Journal::open(&folder)?;
        let archive = Archive::open(&folder)?;
        if label::is_upgrade(&folder) {
            let checkpoint = records.iter().rev().find_map(|record| record.checkpoint.clone());
            contents::check_from(checkpoint.or_else(|| folder.load(CHECKPOINT)).as_ref(), &archive)?;
            for slot in records.iter().flat_map(|record| record.slots.iter().chain(record.meta.voted())) {
                contents::entries(slot)?;
            }
        }
        label::write(&folder, cluster)?;

        let mut unsettled = Unsettled { due: journal.due(), ..Unsettled::default() };
        let (mut meta, mut settled) = (None, 0);
        for record in records {
            runs(&record.slots).try_for_each(|run| archive.put_again(run))?;
            unsettled.checkpoint = record.checkpoint.map(|new| (record.number, new)).or(unsettled.checkpoint);
            (unsettled.newest, settled, meta) = (record.number, record.settled, Some(record.meta));
        }
        // A spare checkpoint may have been saved after the journal's last write.
        unsettled
            .checkpoint
            .take_if(|(_, old)| folder.load(CHECKPOINT).is_some_and(|saved| follows(&saved, old)));
        let store = Self(Arc::new(Opened {
            cluster: cluster.clone(),
            archive,
            index: Index::open(&folder)?,
            held: Mutex::default(),
            lost: Mutex::default(),
            checkpoints: Checkpoints::default(),
            sequel: Mutex::default(),
            journal: journal.into(),
            ledger: folder.load(LEDGER).or(folder.path_of(LEDGER).exists().then_some(UNREADABLE)).into(),
            unsettled: unsettled.into(),
            settled: settled.into(),
            has_failed: false.into(),
            folder,
        }));
        store.0.folder.sync_names()?;
        if let Some(meta) = &meta {
            store.hold(meta);
            store.belong(meta)?;
        } else if store.ledger().is_some() {
            store.damage().count(format_args!("the journal is lost, so this disk counts as an empty one"));
        }
        let checkpoint = store.checkpoint().inspect(|found| store.0.checkpoints.on_durable(found));
        let tail =
            checkpoint.as_ref().map(|checkpoint| store.tail(checkpoint, meta.is_some())).unwrap_or_default();
        Ok((store, Stored { meta, checkpoint, tail }))
    }

    /// The last that a start would find.
    pub fn checkpoint(&self) -> Option<Checkpoint> {
        let unsettled = self.0.unsettled.lock().checkpoint.clone();
        unsettled.map(|(_, checkpoint)| checkpoint).or_else(|| self.0.folder.load(CHECKPOINT))
    }

    /// With no journal to name the head, the stored slots still show that the ledger has a history.
    fn tail(&self, checkpoint: &Checkpoint, has_journal: bool) -> Vec<Slot> {
        let (archive, mut tail) = (&self.0.archive, Vec::new());
        let after = |last: u64| match has_journal {
            true => self.slots(last),
            false => Ok(archive
                .page(last + 1..archive.end()?, Reading::Forwards)
                .into_iter()
                .map_while(|it| it)
                .collect()),
        };
        while let Ok(page) = after(checkpoint.link.number + tail.len() as u64)
            && !page.is_empty()
        {
            tail.extend(page);
        }
        tail
    }

    /// Returns once the write is synced. If the disk is full it can be repeated. After any other error the
    /// process must stop, since nobody knows what the disk holds.
    pub fn write(&self, write: &Write) -> Result<()> {
        let mut journal = self.0.journal.lock();
        runs(&write.slots).try_for_each(|run| self.0.archive.put(run))?;
        // They are chosen, so readers need not wait for this disk's sync.
        self.hold(&write.meta);
        let checkpoints = &self.0.checkpoints;
        let spare = write.checkpoint.as_ref().filter(|new| checkpoints.is_spare(new, &write.meta));
        let needed = write.checkpoint.as_ref().filter(|_| spare.is_none());
        let number = journal.append(write, needed, self.0.settled.load(SeqCst), || self.settle())?;
        {
            let mut unsettled = self.0.unsettled.lock();
            (unsettled.newest, unsettled.due) = (number, journal.due());
            if let Some(checkpoint) = needed {
                checkpoints.on_durable(checkpoint);
                unsettled.checkpoint = Some((number, checkpoint.clone()));
            }
        }
        spare.into_iter().for_each(|checkpoint| checkpoints.on_spare(number, checkpoint.clone()));
        for run in runs(&write.slots) {
            self.damage().on_stored(run[0].number()..=run[run.len() - 1].number());
        }
        self.belong(&write.meta)
    }

    fn hold(&self, meta: &Meta) {
        *self.0.held.lock() = Held { head: meta.head(), missing: meta.missing().to_vec() };
    }

    /// Kept apart from the journal, so that a disk that has lost its journal is never taken for a new one.
    fn belong(&self, meta: &Meta) -> Result<()> {
        if let Some(members) = meta.members().filter(|members| self.ledger() != Some(members.ledger)) {
            self.0.folder.save(LEDGER, &members.ledger)?;
            *self.0.ledger.lock() = Some(members.ledger);
        }
        Ok(())
    }

    /// The ledger that this disk belongs to, or did before it was damaged.
    pub fn ledger(&self) -> Option<LedgerId> {
        *self.0.ledger.lock()
    }

    /// Whether a write will soon have to wait for [`Self::settle`].
    pub(crate) fn must_settle(&self) -> bool {
        self.0.settled.load(SeqCst) < self.0.unsettled.lock().due
    }

    pub(crate) fn settle(&self) -> Result<()> {
        let mut has_failed = self.0.has_failed.lock();
        if *has_failed {
            return Err(StoreError::Sync(std::io::Error::other("an earlier sync failed")));
        }
        let Unsettled { newest, checkpoint, .. } = self.0.unsettled.lock().clone();
        if newest > self.0.settled.load(SeqCst) {
            self.0.archive.sync().inspect_err(|_| *has_failed = true)?;
            checkpoint.iter().try_for_each(|(write, checkpoint)| self.save_checkpoint(*write, checkpoint))?;
            self.0.unsettled.lock().checkpoint.take_if(|(number, _)| *number <= newest);
            self.0.settled.store(newest, SeqCst);
        }
        Ok(())
    }

    pub fn damage(&self) -> &Damage {
        &self.0.folder.damage
    }

    pub fn folder(&self) -> &Folder {
        &self.0.folder
    }
}

fn runs(slots: &[Slot]) -> impl Iterator<Item = &[Slot]> {
    slots.chunk_by(|a, b| a.number() + 1 == b.number())
}

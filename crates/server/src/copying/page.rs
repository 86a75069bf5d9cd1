//! One errand's worth of each store: what is asked, what is answered, and how far that has got. All of it waits for the disk.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use floodwatch_evidence::archive::{self, Found, Lookup};
use floodwatch_evidence::traffic::store::{Copies, FRESH, Holdings};
use serde::{Deserialize, Serialize};

use crate::profiles::Profiles;
use crate::unconfirmed::{self, Changes, HistoryFile, Mark};

/// Files are synced in batches, by which time the kernel has written most of them.
const MOST_UNSYNCED: usize = 4096;

#[derive(Clone)]
pub struct Stores {
    pub floods: Arc<HistoryFile>,
    pub profiles: Arc<Profiles>,
}

/// A store that the asker does not keep is left out.
#[derive(Serialize, Deserialize)]
pub struct Wants {
    floods: Mark,
    traffic: Option<Holdings>,
    /// With the newest steps of traffic, which the asker would otherwise get from the senders.
    is_complete: bool,
    profiles: Option<Lookup>,
}

#[derive(Serialize, Deserialize)]
pub struct Page {
    floods: Changes,
    traffic: Option<Copies>,
    profiles: Option<Found>,
}

impl Page {
    /// Roughly.
    pub fn bytes(&self) -> usize {
        self.floods.bytes()
            + self.traffic.as_ref().map_or(0, Copies::bytes)
            + self.profiles.as_ref().map_or(0, Found::bytes)
    }
}

impl Stores {
    pub fn page_for(&self, Wants { floods, traffic, is_complete, profiles }: Wants) -> Page {
        let now = if is_complete { self.profiles.now() + FRESH } else { self.profiles.now() };
        let floods = self.floods.history.lock().changes_for_peer(floods);
        Page {
            floods,
            traffic: traffic.map(|holdings| self.profiles.traffic.copies_for(now, &holdings)),
            profiles: profiles.map(|lookup| self.profiles.archive.look_up(lookup)),
        }
    }
}

/// How far one peer has been copied.
#[derive(Default)]
pub struct Position {
    floods: unconfirmed::Progress,
    profiles: archive::Progress,
    /// Whether the pass has reached the end of the floods, the traffic and the profiles.
    ends: [bool; 3],
    pub had_all_traffic_at: Option<Instant>,
    unsynced: Vec<PathBuf>,
}

impl Position {
    /// Nothing is copied twice: a pass goes on from where the last one got.
    pub fn begin_pass(&mut self) {
        self.floods.begin_pass();
        self.profiles.begin_pass();
        self.ends = [false; 3];
    }

    pub fn has_ended_pass(&self) -> bool {
        self.ends == [true; 3]
    }

    pub fn wants(&self, Stores { profiles, .. }: &Stores, is_owed: bool) -> Wants {
        Wants {
            floods: self.floods.mark(),
            traffic: profiles.keeps_traffic().then(|| profiles.traffic.holdings()),
            is_complete: is_owed,
            profiles: profiles.keeps().then(|| self.profiles.next_lookup()),
        }
    }

    /// One store's failure does not keep the others from their part.
    pub fn take(&mut self, stores: &Stores, page: Page, is_owed: bool) -> Result<()> {
        let Stores { floods, profiles } = stores;
        self.floods.advance(&floods.history, page.floods);
        let traffic = page.traffic.map_or(Ok(true), |copies| {
            self.had_all_traffic_at = None;
            if copies.bytes() > 0 {
                profiles.check_room()?;
            }
            profiles.traffic.take_copies(&copies, &mut self.unsynced)?;
            self.had_all_traffic_at = copies.is_all.then(Instant::now);
            anyhow::Ok(copies.is_all)
        });
        let profiles = page.profiles.map_or(Ok(true), |found| {
            self.profiles.advance(&profiles.archive, found, &mut self.unsynced)?;
            anyhow::Ok(self.profiles.is_complete())
        });
        if !is_owed {
            self.unsynced.clear();
        }
        let ends = [self.floods.is_complete(), traffic?, profiles?];
        self.ends = std::array::from_fn(|store| self.ends[store] || ends[store]);
        if is_owed && self.has_ended_pass() {
            ensure!(floods.save(), "the unconfirmed floods cannot be saved");
            self.unsynced.push(floods.path());
        }
        if self.has_ended_pass() || self.unsynced.len() >= MOST_UNSYNCED {
            self.sync()?;
        }
        Ok(())
    }

    /// With the folders that name them. A file that has been pruned since needs none.
    fn sync(&mut self) -> Result<()> {
        let paths: BTreeSet<_> = self.unsynced.iter().flat_map(|path| path.ancestors().take(2)).collect();
        for path in paths {
            match File::open(path).and_then(|file| file.sync_all()) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                synced => synced.with_context(|| format!("cannot sync {}", path.display()))?,
            }
        }
        self.unsynced.clear();
        Ok(())
    }
}

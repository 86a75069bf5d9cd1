//! A stopped server's data folder, whichever format it holds.

use anyhow::Result;
use floodwatch_config::ServerConfig;
use floodwatch_ledger::Stored;
use floodwatch_migrate::ledger::OldLedger;
use floodwatch_store::{Folder, Store, StoreError};

pub struct Disk {
    pub store: Store,
    pub holds: Holds,
}

pub enum Holds {
    Nothing,
    /// The ledger of an earlier release, not yet upgraded.
    Old(OldLedger),
    New(Box<Stored>),
}

impl Disk {
    /// Writes nothing.
    pub fn read(config: &ServerConfig) -> Result<Self> {
        Self::open(Folder::read_only(&config.data_dir)?, config)
    }

    pub fn write(config: &ServerConfig) -> Result<Self> {
        Self::open(Folder::writable(&config.data_dir)?, config)
    }

    fn open(folder: Folder, config: &ServerConfig) -> Result<Self> {
        let (store, stored) = Store::open(folder, config.topology.cluster())?;
        let holds = match store.ledger() {
            Some(_) => Holds::New(stored.into()),
            None => floodwatch_store::open_old_ledger(&config.data_dir)?.map_or(Holds::Nothing, Holds::Old),
        };
        Ok(Self { store, holds })
    }

    pub fn missing(&self) -> anyhow::Error {
        StoreError::Missing(self.store.folder().path().into()).into()
    }
}

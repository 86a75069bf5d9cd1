//! Gives the [conversion of an old ledger](floodwatch_migrate::ledger::upgrade) this server's store and links.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use floodwatch_config::ServerConfig;
use floodwatch_ledger::{Slot, Stored};
use floodwatch_migrate::ledger::OldLedger;
use floodwatch_migrate::ledger::upgrade::{self, Answer, NewStore, Question, Setback};
use floodwatch_model::names::{RegionName, ServerName};
use floodwatch_model::verdict::Verdict;
use floodwatch_record::Entry;
use floodwatch_store::{Founding, Store, StoreError, Upkeep, open_old_ledger};
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tracing::{error, warn};

use crate::peers::{Errand, Outcome, Peers};

const RETRY: Duration = Duration::from_millis(100);

pub struct Upgrade {
    store: Store,
    /// Only if the store had no ledger at the start.
    old: Option<OldLedger>,
    is_damaged: bool,
}

impl Upgrade {
    pub fn open(store: Store) -> Result<Self> {
        let dir = store.folder().path();
        let (old, is_damaged) = match store.ledger().map_or_else(|| open_old_ledger(dir), |_| Ok(None)) {
            Err(damaged @ StoreError::Corrupt(_)) => {
                error!("{damaged}. It stays in {}, and this server counts as an empty one", dir.display());
                (None, true)
            }
            old => (old?, false),
        };
        Ok(Self { store, old, is_damaged })
    }

    /// Whether the disk shows no trace of any ledger, so that a founding token may be used.
    pub fn is_blank(&self) -> bool {
        self.store.ledger().is_none() && self.old.is_none() && !self.is_damaged
    }

    pub fn answer(&self, question: Question) -> Result<Answer> {
        upgrade::answer(question, self.old.as_ref(), self)
    }

    /// Returns what the node starts from. It waits for as long as a member is missing.
    pub async fn finish(
        self: &Arc<Self>,
        config: &ServerConfig,
        peers: &Peers,
        stored: Stored,
    ) -> Result<Stored> {
        let mut said = String::new();
        while self.old.is_some() {
            let (this, config, peers) = (self.clone(), config.clone(), peers.clone());
            match spawn_blocking(move || this.attempt(&config, &peers)).await? {
                Ok(founded) => return Ok(founded.unwrap_or(stored)),
                Err(Setback::Refuse(error)) => return Err(error.context("cannot upgrade the ledger")),
                Err(Setback::Wait(why)) if why == said => {}
                Err(Setback::Wait(why)) => {
                    warn!("upgrading the ledger: {why}");
                    said = why;
                }
            }
            sleep(RETRY).await;
        }
        Ok(stored)
    }

    fn attempt(&self, config: &ServerConfig, peers: &Peers) -> Result<Option<Stored>, Setback> {
        let Some(old) = &self.old else { return Ok(None) };
        let ask = |peer: &ServerName, question| match Handle::current().block_on(peers.ask(
            peer,
            &config.peers[peer],
            &Errand::Upgrade(question),
        ))? {
            Outcome::Upgrade(answer) => Ok(answer),
            _ => bail!("it has answered another question"),
        };
        upgrade::attempt(old, self, &config.name, &Vec::from_iter(config.topology.members().cloned()), ask)
    }

    fn founding_on(&self, history: impl Iterator<Item = Result<Entry>>) -> Result<Founding> {
        let mut founding = Founding::anew(&self.store)?;
        for entry in history {
            founding.push(&entry?)?;
        }
        Ok(founding)
    }
}

impl NewStore for Upgrade {
    fn has_ledger(&self) -> bool {
        self.store.ledger().is_some()
    }

    fn founding_slot(&self) -> Option<Slot> {
        self.store.founding_slot()
    }

    fn verdict(&self, region: &RegionName, seq: u64) -> Result<Option<Verdict>> {
        Ok(self.store.verdicts(region, seq.saturating_sub(1), 1)?.pop())
    }

    fn slots_up_to(&self, last: u64) -> Vec<Slot> {
        self.store.load(1..=last)
    }

    fn found(
        &self,
        history: impl Iterator<Item = Result<Entry>>,
        members: Vec<ServerName>,
    ) -> Result<Stored> {
        let stored = self.founding_on(history)?.finish(members)?;
        Ok(Upkeep::finish(&self.store).map(|()| stored)?)
    }

    fn found_like(
        &self,
        history: impl Iterator<Item = Result<Entry>>,
        founding: &Slot,
        fetch: impl Fn(u64) -> Result<Vec<Slot>, Setback>,
    ) -> Result<Stored, Setback> {
        let stored = self.founding_on(history)?.finish_like(founding, fetch)?;
        Ok(Upkeep::finish(&self.store).map(|()| stored)?)
    }
}

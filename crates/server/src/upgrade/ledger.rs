//! Carries the ledger of an earlier release over to the present format, before the node starts.
//!
//! The members tell each other how their old histories end. One of them converts the whole, and founds a ledger on
//! it. Every other server checks that its own verdicts are there, converts them to the same slots, and fetches those that
//! differ. A first start needs every member, so the ledger begins with its history on all their disks. An old disk that
//! comes later joins as an empty one does. The old files never change, so a crash at any point only starts this again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use floodwatch_config::ServerConfig;
use floodwatch_ledger::{Slot, Stored};
use floodwatch_migrate::ledger::{self, OldLedger, Plan, Summary, Verdict};
use floodwatch_model::names::{RegionName, ServerName, list};
use floodwatch_store::{Founding, Store, StoreError, Upkeep, open_old_ledger};
use futures_util::future::join_all;
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tracing::{error, info, warn};

use crate::peers::{Errand, Outcome, Peers};

const RETRY: Duration = Duration::from_millis(100);

pub struct Upgrade {
    store: Store,
    /// Only if the disk did not belong to a ledger of a later format at the start.
    old: Option<OldLedger>,
    is_damaged: bool,
}

/// Why a round did not end the upgrade.
enum Setback {
    Wait(String),
    Refuse(anyhow::Error),
}

impl<E: Into<anyhow::Error>> From<E> for Setback {
    fn from(error: E) -> Self {
        Self::Refuse(error.into())
    }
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

    pub fn describe(&self) -> Outcome {
        match self.store.ledger() {
            Some(_) => Outcome::NewDisk(self.store.founding_slot()),
            None => Outcome::OldDisk(self.old.as_ref().map(|old| old.summary().clone())),
        }
    }

    pub fn old_page(&self, region: &RegionName, after: u64) -> Result<Vec<Verdict>> {
        Ok(self.old.as_ref().context("it has no ledger of format 1")?.page(region, after)?)
    }

    /// Returns what the node starts from. It waits for as long as a member is missing.
    pub async fn finish(
        self: &Arc<Self>,
        config: &ServerConfig,
        peers: &Peers,
        stored: Stored,
    ) -> Result<Stored> {
        let Some(old) = &self.old else { return Ok(stored) };
        let mut said = String::new();
        loop {
            match self.try_to_finish(config, peers, old.summary()).await {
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
    }

    async fn try_to_finish(
        self: &Arc<Self>,
        config: &ServerConfig,
        peers: &Peers,
        own: &Summary,
    ) -> Result<Option<Stored>, Setback> {
        let ask = async |peer: &ServerName, errand| {
            let outcome = peers.ask(peer, &config.peers[peer], &errand).await;
            outcome.map_err(|error| Setback::Wait(format!("waiting for {peer}: {error:#}")))
        };
        let others: Vec<_> = config.topology.members().filter(|member| **member != config.name).collect();
        let answers = join_all(others.iter().map(|peer| ask(peer, Errand::DescribeDisk))).await;
        let (mut disks, mut absent, mut upgraded) = (BTreeMap::new(), Vec::new(), Vec::new());
        for (peer, answer) in others.into_iter().zip(answers) {
            match answer {
                Ok(Outcome::NewDisk(founding)) => upgraded.push((peer, founding)),
                Ok(Outcome::OldDisk(disk)) => _ = disks.insert(peer.clone(), disk),
                _ => absent.push(peer),
            }
        }
        let mut setback = Setback::Wait(format!("waiting for ledger members {}", list(&absent)));
        upgraded.sort_by_key(|(_, founding)| founding.is_none());
        for (peer, founding) in &upgraded {
            match (check_heads(own, peer, async |errand| ask(peer, errand).await).await, founding.clone()) {
                (Err(wait @ Setback::Wait(_)), _) => setback = wait,
                (Ok(()), Some(founding)) => {
                    let (this, peers) = (self.clone(), peers.clone());
                    let (peer, address) = ((*peer).clone(), config.peers[*peer].clone());
                    let fetch = move |last| match Handle::current().block_on(peers.ask(
                        &peer,
                        &address,
                        &Errand::FetchSlots(last),
                    )) {
                        Ok(Outcome::Slots(page)) if !page.is_empty() => Ok(page),
                        _ => Err(Setback::Wait(format!("{peer} did not send its slots"))),
                    };
                    return spawn_blocking(move || this.convert_like(&founding, fetch)).await?.map(Some);
                }
                (checked, _) => return checked.map(|()| None),
            }
        }
        if !absent.is_empty() || !upgraded.is_empty() {
            return Err(setback);
        }
        if config.topology.members().any(|member| *member == config.name) {
            disks.insert(config.name.clone(), Some(own.clone()));
        }
        let plan = ledger::settle(&disks).map_err(|unsettled| Setback::Wait(unsettled.to_string()))?;
        if plan.founder != config.name {
            return Err(Setback::Wait(format!("waiting for {} to convert the history", plan.founder)));
        }

        info!("converting the ledger of an earlier release");
        let rest = fetch_rest(own, &plan, ask).await?;
        let this = self.clone();
        let stored = spawn_blocking(move || this.convert(rest, &disks)).await??;
        info!("converted the ledger. {} stays as it is, and is no longer used", ledger::FILE);
        Ok(Some(stored))
    }

    fn convert(&self, rest: Vec<Verdict>, disks: &BTreeMap<ServerName, Option<Summary>>) -> Result<Stored> {
        let mut heads = BTreeMap::<_, Vec<_>>::new();
        for (server, disk) in disks {
            for head in disk.iter().flat_map(Summary::heads) {
                heads.entry((head.region.clone(), head.seq)).or_default().push((server, head));
            }
        }
        let mut founding = Founding::anew(&self.store)?;
        for verdict in self.old.iter().flat_map(|old| old.verdicts_with(&rest)) {
            let verdict = verdict?;
            for (server, head) in heads.get(&(verdict.region.clone(), verdict.seq)).into_iter().flatten() {
                ensure!(**head == verdict, "{}: empty the data folder that is wrong", differs(head, server));
            }
            founding.push(&verdict.into_entry())?;
        }
        let stored = founding.finish(disks.keys().cloned())?;
        Upkeep::finish(&self.store)?;
        Ok(stored)
    }

    fn convert_like(
        &self,
        slot: &Slot,
        fetch: impl Fn(u64) -> Result<Vec<Slot>, Setback>,
    ) -> Result<Stored, Setback> {
        info!("converting this server's copy of the ledger of an earlier release");
        let mut founding = Founding::anew(&self.store)?;
        for verdict in self.old.iter().flat_map(|old| old.verdicts_with(&[])) {
            founding.push(&verdict?.into_entry())?;
        }
        let stored = founding.finish_like(slot, fetch)?;
        Upkeep::finish(&self.store)?;
        info!("{} stays as it is, and is no longer used", ledger::FILE);
        Ok(stored)
    }
}

/// What the founder's own history lacks.
async fn fetch_rest(
    own: &Summary,
    plan: &Plan,
    ask: impl AsyncFn(&ServerName, Errand) -> Result<Outcome, Setback>,
) -> Result<Vec<Verdict>, Setback> {
    let mut rest = Vec::new();
    for (region, end) in &plan.ends {
        let head = own.tips.get(region).and_then(|tip| tip.head.as_ref());
        let mut seq = head.map_or(0, |head| head.seq);
        while seq < end.seq {
            // From one before, to see that the two histories are one.
            let errand = Errand::FetchOld { region: region.clone(), after: seq.saturating_sub(1) };
            let page = match ask(&end.holder, errand).await? {
                Outcome::Old(page) if page.last().is_some_and(|last| last.seq > seq) => page,
                _ => return Err(Setback::Wait(format!("{} did not send its verdicts", end.holder))),
            };
            if let Some(head) = head.filter(|head| head.seq == page[0].seq && **head != page[0]) {
                return Err(
                    anyhow!("{}: empty the data folder that is wrong", differs(head, &end.holder)).into()
                );
            }
            let after = std::mem::replace(&mut seq, page[page.len() - 1].seq);
            rest.extend(page.into_iter().filter(|verdict| verdict.seq > after));
        }
        rest.extend(end.voted.clone());
    }
    Ok(rest)
}

/// An old disk may join only the ledger that has its verdicts.
async fn check_heads(
    own: &Summary,
    peer: &ServerName,
    ask: impl AsyncFn(Errand) -> Result<Outcome, Setback>,
) -> Result<(), Setback> {
    for head in own.heads() {
        let ours = serde_json::to_string(&floodwatch_model::verdict::Verdict::from(head.clone()))?;
        match ask(Errand::FetchVerdict { region: head.region.clone(), seq: head.seq }).await? {
            Outcome::Verdict(Some(theirs)) if theirs == ours => {}
            Outcome::Verdict(Some(_)) => {
                let advice = "Back this history up if you want it, and empty the data folder";
                return Err(anyhow!("{}. {advice}", differs(head, peer)).into());
            }
            _ => return Err(Setback::Wait(format!("{peer} lacks verdict {} of {}", head.seq, head.region))),
        }
    }
    Ok(())
}

fn differs(verdict: &Verdict, peer: &ServerName) -> String {
    format!(
        "this server and {peer} have different histories, as verdict {} of {} shows",
        verdict.seq, verdict.region
    )
}

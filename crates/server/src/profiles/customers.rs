//! Keeps this member's record of customers' traffic, and reads it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use floodwatch_evidence::traffic::STEP_MS;
use floodwatch_evidence::traffic::busiest::Busiest;
use floodwatch_evidence::traffic::series::LoadSeries;
use floodwatch_evidence::traffic::store::Selection;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use tracing::warn;

use super::members::READER_WAIT;
use super::{Profiles, is_member, upkeep};
use crate::peers::{Errand, Outcome, Peers};

const SAVE_EVERY: Duration = Duration::from_millis(250);
const TIDY_EVERY: Duration = Duration::from_mins(1);
/// For this long after a peer had nothing to add, readers are answered from this store alone.
const CURRENT_FOR: Duration = Duration::from_secs(30);

/// What one server asks of a member.
#[derive(Serialize, Deserialize)]
pub enum TrafficLookup {
    Series(Selection),
    Busiest,
}

#[derive(Serialize, Deserialize)]
pub enum TrafficFound {
    Series(LoadSeries),
    Busiest(Busiest),
}

impl Profiles {
    /// It may wait for the disk.
    pub fn look_up_traffic(&self, lookup: TrafficLookup) -> TrafficFound {
        let now = self.clock.now().wall;
        match lookup {
            TrafficLookup::Series(selection) => TrafficFound::Series(self.traffic.series(now, selection)),
            TrafficLookup::Busiest => {
                let busiest = self.subscriber.lock().busiest();
                TrafficFound::Busiest(Arc::unwrap_or_clone(busiest))
            }
        }
    }

    pub fn check_room(&self) -> Result<()> {
        ensure!(upkeep::has_room(&self.disk), "the disk is nearly full, and the rest is left to the ledger");
        Ok(())
    }

    /// What cannot be written is given up, and is copied from another member later.
    pub(super) async fn keep_saving_traffic(self: Arc<Self>) {
        let (mut is_failing, mut tidy_at) = (false, Instant::now());
        loop {
            sleep(SAVE_EVERY).await;
            let is_due = Instant::now() >= tidy_at;
            let work = move |own: &Self| {
                let unsaved = std::iter::from_fn(|| own.subscriber.lock().take_unsaved_step());
                let save =
                    |(step, row)| own.check_room().and_then(|()| own.traffic.save(STEP_MS, step, &row));
                let tidied =
                    is_due.then(|| own.traffic.tidy(own.clock.now().wall).and_then(|()| own.traffic.scrub()));
                Vec::from_iter(tidied.filter(Result::is_err).into_iter().chain(unsaved.map(save)))
            };
            for outcome in self.blocking(work).await {
                if let (Err(why), false) = (&outcome, std::mem::replace(&mut is_failing, outcome.is_err())) {
                    warn!("customers' traffic is not being saved: {why:#}");
                }
            }
            if is_due {
                tidy_at = Instant::now() + TIDY_EVERY;
            }
        }
    }

    pub fn keeps_traffic(&self) -> bool {
        is_member(&self.config())
    }

    /// When the other members last had nothing to add.
    pub fn set_traffic_current_at(&self, at: Option<Instant>) {
        *self.traffic_current_at.lock() = at;
    }

    /// Whether the other members have lately had nothing to add.
    pub fn has_current_traffic(&self) -> bool {
        self.traffic_current_at.lock().is_some_and(|at| at.elapsed() < CURRENT_FOR)
    }

    /// None if this server keeps no record, and reaches no member.
    pub async fn series(self: &Arc<Self>, peers: &Peers, selection: Selection) -> Option<LoadSeries> {
        let is_member = is_member(&self.config());
        let is_current = is_member && self.has_current_traffic();
        let own = async {
            let turn = self.disk_turns.clone().acquire_owned().await;
            self.blocking(move |own| (own.look_up_traffic(TrafficLookup::Series(selection)), turn).0).await
        };
        let lookup = (!is_current).then_some(TrafficLookup::Series(selection));
        let (own, others) = tokio::join!(own, self.ask_all_members(peers, lookup));
        let found = is_member.then_some(own).into_iter().chain(others);
        let all =
            found.filter_map(|it| if let TrafficFound::Series(series) = it { Some(series) } else { None });
        all.reduce(|mut best, other| {
            best.fill(other);
            best
        })
    }

    /// None if this server keeps no record, and reaches no member.
    pub async fn busiest(self: &Arc<Self>, peers: &Peers) -> Option<Busiest> {
        let own = Arc::unwrap_or_clone(self.with_subscriber(|it, _| it.busiest()).await);
        let others =
            self.ask_all_members(peers, own.from_ms.is_none().then_some(TrafficLookup::Busiest)).await;
        let others = others
            .into_iter()
            .filter_map(|it| if let TrafficFound::Busiest(it) = it { Some(it) } else { None });
        let config = self.config();
        let mut newest = others.chain(is_member(&config).then_some(own)).max_by_key(|it| it.from_ms)?;
        // A hub adds this to other zones' lists, which then lack all of these routers.
        if newest.from_ms.is_none() {
            newest.missing_routers =
                config.topology.cells().iter().map(|cell| cell.roster.len() as u32).sum();
        }
        // Whoever keeps no addresses, or only their networks, is shown no host.
        if config.cluster.profiles.days == 0 || config.cluster.profiles.mask_addresses {
            newest.hosts.clear();
        }
        Some(newest)
    }

    /// The answers that come while a reader can wait.
    async fn ask_all_members(&self, peers: &Peers, lookup: Option<TrafficLookup>) -> Vec<TrafficFound> {
        let Some(errand) = lookup.map(Errand::Traffic) else { return Vec::new() };
        let members = peers.member_addresses(&self.config());
        let _turn = self.errand_turns.acquire().await;
        let asked = FuturesUnordered::new();
        members.iter().for_each(|(name, address)| asked.push(peers.ask(name, address, &errand)));
        let answers: Vec<_> = asked.take_until(sleep(READER_WAIT)).collect().await;
        answers
            .into_iter()
            .filter_map(|it| if let Ok(Outcome::Traffic(found)) = it { Some(found) } else { None })
            .collect()
    }
}

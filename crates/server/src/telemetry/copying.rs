//! Copies what this server's archive lacks from its peers: at leisure, and at once for a reader who waits.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use floodwatch_model::attack::Attack;
use floodwatch_model::names::ServerName;
use floodwatch_model::run::Period;
use floodwatch_telemetry::archive::{AttackFile, Found, Lookup, Name, Part, Progress};
use floodwatch_telemetry::load::{Account, LoadSeries};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};

use super::Telemetry;
use crate::peers::{Errand, Outcome, Peers};
use crate::rota::Rota;

/// Each errand costs both servers a TLS handshake, so peers are asked less often while they have nothing new.
const IDLE_PAUSE: Duration = Duration::from_secs(8);
const READER_WAIT: Duration = Duration::from_millis(600);

impl Telemetry {
    pub(super) async fn keep_copying(self: Arc<Self>, mut rota: Rota) {
        let mut peers = HashMap::<ServerName, Progress>::new();
        loop {
            let next =
                |peer: &ServerName| Errand::Telemetry(peers.entry(peer.clone()).or_default().next_lookup());
            let (config, keeps) = (self.config(), self.keeps());
            let is_wanted =
                |peer: &ServerName| keeps && config.topology.members().any(|member| member == peer);
            let Some((peer, Outcome::Telemetry(found))) = rota.ask_next_among(is_wanted, next).await else {
                continue;
            };
            let progress = peers.remove(&peer).unwrap_or_default();
            let progress = self.blocking(|own| progress.advance(&own.archive, found)).await;
            if peers.entry(peer).or_insert(progress).is_complete() {
                self.has_caught_up.store(true, Relaxed);
                sleep(IDLE_PAUSE).await;
            }
        }
    }

    pub async fn attack_file(self: &Arc<Self>, peers: &Peers, attack: &Arc<Attack>) -> AttackFile {
        let own = attack.clone();
        let mut file = self.with_disk(move |archive| archive.attack(own.began_ms, &own.id)).await;
        if !(self.keeps() && (file.has(Part::Profile) || self.has_caught_up.load(Relaxed))) {
            let lookup = Lookup::Files(vec![Name::Attack { began: attack.began_ms, id: attack.id.clone() }]);
            let read = |found| {
                if let Found::Files(files) = found { AttackFile::of_peer(files.first()?) } else { None }
            };
            file.merge(self.ask_members(peers, lookup, read).await.unwrap_or_default());
        }
        file
    }

    /// None if this server keeps no graphs, and no member answers.
    pub async fn series(
        self: &Arc<Self>,
        peers: &Peers,
        account: Account,
        period: Period,
    ) -> Option<LoadSeries> {
        let (now, mut series) = (self.clock.now().wall, Vec::new());
        if self.keeps() {
            series.push(self.with_disk(move |archive| archive.series(now, account, period)).await);
        }
        if !(self.keeps() && self.has_caught_up.load(Relaxed)) {
            let read = |found| if let Found::Series(series) = found { Some(series) } else { None };
            series.extend(self.ask_members(peers, Lookup::Series(account, period), read).await);
        }
        series.into_iter().max_by_key(|series| series.loads.iter().flatten().count())
    }

    /// The first answer that `read` takes.
    async fn ask_members<T>(
        &self,
        peers: &Peers,
        lookup: Lookup,
        read: impl Fn(Found) -> Option<T>,
    ) -> Option<T> {
        let (config, errand, mut members) = (self.config(), Errand::Telemetry(lookup), peers.addresses());
        members.retain(|(name, _)| config.topology.members().any(|member| member == name));
        let race = async {
            let _turn = self.errand_turns.acquire().await;
            let mut asked = FuturesUnordered::new();
            members.iter().for_each(|(name, address)| asked.push(peers.ask(name, address, &errand)));
            loop {
                if let Ok(Outcome::Telemetry(found)) = asked.next().await?
                    && let Some(found) = read(found)
                {
                    return Some(found);
                }
            }
        };
        timeout(READER_WAIT, race).await.ok().flatten()
    }
}

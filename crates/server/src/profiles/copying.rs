//! Copies what this server's archive lacks from its peers: at leisure, and at once for a reader who waits.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_evidence::archive::{Archive, Found, Lookup, Progress};
use floodwatch_evidence::profile::Profile;
use floodwatch_evidence::wire::AttackKey;
use floodwatch_model::names::ServerName;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};

use super::Profiles;
use crate::peers::{Errand, Outcome, Peers};
use crate::rota::Rota;

/// Each errand costs both servers a TLS handshake, so peers are asked less often while they have nothing new.
pub(super) const IDLE_PAUSE: Duration = Duration::from_secs(8);
pub(super) const READER_WAIT: Duration = Duration::from_millis(600);

impl Profiles {
    pub(super) async fn keep_copying(self: Arc<Self>, mut rota: Rota) {
        let mut peers = HashMap::<ServerName, Progress>::new();
        loop {
            let next =
                |peer: &ServerName| Errand::Profiles(peers.entry(peer.clone()).or_default().next_lookup());
            let (config, keeps) = (self.config(), self.keeps());
            let is_wanted =
                |peer: &ServerName| keeps && config.topology.members().any(|member| member == peer);
            let Some((peer, Outcome::Profiles(found))) = rota.ask_next_among(is_wanted, next).await else {
                continue;
            };
            let progress = peers.remove(&peer).unwrap_or_default();
            let progress = self.blocking(|own| progress.advance(&own.archive, found)).await;
            peers.insert(peer, progress);
            if peers.values().all(Progress::is_complete) {
                sleep(IDLE_PAUSE).await;
            }
        }
    }

    /// The first copy that any member has.
    pub(super) async fn ask_members(&self, peers: &Peers, attack: &AttackKey) -> Option<Profile> {
        let (config, mut members) = (self.config(), peers.addresses());
        members.retain(|(name, _)| config.topology.members().any(|member| member == name));
        let errand = Errand::Profiles(Lookup::Files(vec![attack.clone()]));
        let race = async {
            let _turn = self.errand_turns.acquire().await;
            let mut asked = FuturesUnordered::new();
            members.iter().for_each(|(name, address)| asked.push(peers.ask(name, address, &errand)));
            loop {
                if let Ok(Outcome::Profiles(Found::Files(files))) = asked.next().await?
                    && let Some(profile) = files.first().and_then(|file| Archive::profile_of_peer(file))
                {
                    return Some(profile);
                }
            }
        };
        timeout(READER_WAIT, race).await.ok().flatten()
    }
}

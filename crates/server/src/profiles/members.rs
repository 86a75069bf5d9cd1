//! Fetches a profile that this server's archive lacks, for a reader who waits.

use std::time::Duration;

use floodwatch_evidence::archive::{Archive, Found, Lookup};
use floodwatch_evidence::profile::Profile;
use floodwatch_evidence::wire::AttackKey;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::timeout;

use super::Profiles;
use crate::peers::{Errand, Outcome, Peers};

pub(super) const READER_WAIT: Duration = Duration::from_millis(600);

impl Profiles {
    /// The first copy that any member has.
    pub(super) async fn ask_members(&self, peers: &Peers, attack: &AttackKey) -> Option<Profile> {
        let members = peers.member_addresses(&self.config());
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

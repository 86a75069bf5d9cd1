//! Gets the version that the log names: from this server's own disk, or from a peer.

use floodwatch_config::{Address, Configuration, Inventory};
use floodwatch_model::names::ServerName;
use floodwatch_tables::Digest;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::follow::{Follower, RETRY};
use crate::peers::{Errand, Outcome};

impl Follower {
    /// The log may have gone on by the time that it returns. A fetch is not given up for that, or a slow one would
    /// never end while changes keep coming.
    pub(super) async fn fetch(&self) -> Configuration {
        let named = || self.revisions.logged.borrow().revision.as_ref().map(|revision| revision.digest);
        if let Some(held) = named().and_then(|digest| self.revisions.held(&digest)) {
            return held;
        }
        let (peers, turns) = (self.peers.addresses().into_iter(), Semaphore::new(1));
        let mut holders: FuturesUnordered<_> =
            peers.map(|peer| self.fetch_from(peer, named, &turns)).collect();
        tokio::select! {
            Some(fetched) = holders.next() => fetched,
            Some(own) = self.own_file(named()) => own,
            else => std::future::pending().await,
        }
    }

    /// The server's `cluster.toml`, if that is just what the log names. It may be the last copy.
    async fn own_file(&self, named: Option<Digest>) -> Option<Configuration> {
        let (own, version) = (self.revisions.links(), self.revisions.logged.borrow().version);
        let file = own.configuration.is_none().then(|| own.cluster.clone())?;
        let made =
            spawn_blocking(move || Configuration::of_file(version, file)).await.expect("a panic aborts");
        made.ok().filter(|made| Some(made.digest()) == named)
    }

    /// It asks until the peer has the version that is `wanted` by then.
    pub(super) async fn fetch_from(
        &self,
        (peer, address): (ServerName, Address),
        wanted: impl Fn() -> Option<Digest>,
        turns: &Semaphore,
    ) -> Configuration {
        let mut pause = RETRY / 16;
        loop {
            if let Some(digest) = wanted()
                && let Some(fetched) = self.ask_for(&peer, &address, digest, turns).await
            {
                return fetched;
            }
            sleep(pause).await;
            pause = RETRY.min(2 * pause);
        }
    }

    async fn ask_for(
        &self,
        peer: &ServerName,
        address: &Address,
        digest: Digest,
        turns: &Semaphore,
    ) -> Option<Configuration> {
        let present = self.revisions.present_versions();
        let known = Inventory::of(present.iter().flat_map(Configuration::blobs));
        let answer =
            self.peers.ask_in_turn(peer, address, &Errand::FetchVersion { digest, known }, turns).await;
        let Ok(Outcome::Version(parcel)) = answer else { return None };
        let opened = spawn_blocking(move || parcel.open(&present)).await.expect("a panic aborts");
        opened.ok().filter(|opened| opened.digest() == digest)
    }
}

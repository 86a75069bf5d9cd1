//! The tables on disk: a line with the BLAKE3 digest of the rest, and then JSON.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use floodwatch_routes::{PeerSettings, Tables};
use futures_util::FutureExt;
use serde::{Deserialize, Serialize};
use tokio::task::JoinHandle;
use tokio::time::Instant;
use tracing::warn;

use crate::speaker::Saved;

const FILE_NAME: &str = "bgp-tables";
const VERSION: u32 = 1;
const SAVE_EVERY: Duration = Duration::from_secs(1);
/// A stuck disk delays a stop by no more than this.
const STOP_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
struct Contents {
    version: u32,
    tables: Tables,
    #[serde(default)]
    peers: Vec<PeerSettings>,
}

/// Saves behind the sessions, since the controller can always give the tables again. No route waits for the disk.
pub struct Saver {
    path: PathBuf,
    is_outdated: bool,
    due_at: Instant,
    writing: Option<JoinHandle<Result<()>>>,
    is_failing: bool,
}

impl Saver {
    pub fn new(state_dir: &Path) -> Self {
        let path = state_dir.join(FILE_NAME);
        Self { path, is_outdated: false, due_at: Instant::now(), writing: None, is_failing: false }
    }

    pub fn load(&self) -> Result<Saved> {
        if !self.path.try_exists()? {
            return Ok(Saved::default());
        }
        let read = || {
            let text = std::fs::read_to_string(&self.path)?;
            let (digest, json) = text.trim_end().split_once('\n').unwrap_or_default();
            ensure!(blake3::hash(json.as_bytes()).to_hex().as_str() == digest, "it is damaged");
            let Contents { version, tables, peers } = serde_json::from_str(json)?;
            ensure!(version == VERSION, "it has format {version}, of a later release");
            Ok(Saved { tables, peers })
        };
        read().with_context(|| format!("cannot read {}", self.path.display()))
    }

    pub fn on_change(&mut self) {
        self.is_outdated = true;
    }

    pub fn is_failing(&self) -> bool {
        self.is_failing
    }

    pub fn poll(&mut self, saved: impl FnOnce() -> Saved) {
        if let Some(outcome) = self.writing.as_mut().and_then(FutureExt::now_or_never) {
            let error = outcome.expect("a save does not panic").err();
            if let Some(error) = error.as_ref().filter(|_| !self.is_failing) {
                warn!("{error:#}");
            }
            (self.writing, self.is_failing) = (None, error.is_some());
            self.is_outdated |= self.is_failing;
        }
        if self.is_outdated && self.writing.is_none() && Instant::now() >= self.due_at {
            (self.is_outdated, self.due_at) = (false, Instant::now() + SAVE_EVERY);
            self.writing = Some(self.write(saved()));
        }
    }

    pub async fn finish(mut self, saved: Saved) {
        let flush = async {
            if let Some(writing) = self.writing.take() {
                _ = writing.await;
            }
            if self.is_outdated
                && let Ok(Err(error)) = self.write(saved).await
            {
                warn!("{error:#}");
            }
        };
        _ = tokio::time::timeout(STOP_TIMEOUT, flush).await;
    }

    fn write(&self, Saved { tables, peers }: Saved) -> JoinHandle<Result<()>> {
        let path = self.path.clone();
        tokio::task::spawn_blocking(move || {
            let json = serde_json::to_string(&Contents { version: VERSION, tables, peers })?;
            let text = format!("{}\n{json}", blake3::hash(json.as_bytes()));
            // Tables that are known to be outdated would bring a released route back.
            floodwatch_config::replace_with_reserve(&path, text.as_bytes())
                .inspect_err(|_| _ = std::fs::remove_file(&path))
        })
    }
}

#[cfg(test)]
mod tests {
    use floodwatch_routes::Route;

    use super::*;
    use crate::tests::{diversion, settings};

    #[test]
    fn tables_that_0_6_0_wrote_open_whole() {
        let Saved { tables, peers } = Saver::new("tests/fixtures/state-v1".as_ref()).load().unwrap();
        let words = tables[&peers[0].address].routes().map(|route| match route {
            Route::Unicast(route) => format!("{} to {}", route.prefix, route.next_hop),
            Route::Flowspec(rule) => format!("{} {}: {:?}", rule.destination, rule.filter, rule.action),
        });
        let written = [
            "10.7.1.9/32 udp from port 123 over 300 bytes: Limit { rate_bps: 1000000 }",
            "10.7.1.9/32 udp fragments over 900 bytes: Limit { rate_bps: 1000000 }",
            "10.7.2.9/32 udp from port 123 over 300 bytes: Discard",
            "10.7.2.9/32 udp fragments over 900 bytes: Discard",
            "10.7.3.0/24 to 192.0.2.66",
            "10.7.4.9/32 to 192.0.2.99",
        ];
        assert_eq!(Vec::from_iter(words), written);
        assert_eq!(peers[0].peer_as, 64_500);
    }

    #[tokio::test]
    async fn tables_are_saved_where_no_new_file_can_be_made() {
        let folder = tempfile::tempdir().unwrap();
        let mut saver = Saver::new(folder.path());
        saver.write(Saved::default()).await.unwrap().unwrap();
        let file = std::fs::File::open(&saver.path).unwrap();
        saver.path = format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&file)).into();
        let saved = || Saved { tables: Tables::new(), peers: vec![settings()] };
        saver.write(saved()).await.unwrap().unwrap();
        assert_eq!(saver.load().unwrap(), saved());
    }

    #[tokio::test]
    async fn saved_tables_come_back_unless_a_byte_has_changed() {
        let folder = tempfile::tempdir().unwrap();
        let tables = Tables::from([(settings().address, [diversion(7)].into_iter().collect())]);
        let saver = Saver::new(folder.path());
        assert_eq!(saver.load().unwrap(), Saved::default());
        let saved = || Saved { tables: tables.clone(), peers: vec![settings()] };
        saver.write(saved()).await.unwrap().unwrap();
        assert_eq!(saver.load().unwrap(), saved());

        let text = std::fs::read_to_string(&saver.path).unwrap();
        std::fs::write(&saver.path, text.replace("10.0.7.0", "10.0.6.0")).unwrap();
        assert!(format!("{:#}", saver.load().unwrap_err()).ends_with("it is damaged"));
    }
}

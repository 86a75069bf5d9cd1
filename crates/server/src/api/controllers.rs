//! Each controller's last report. A copy is kept on disk, since the routes of a controller that is down stay out.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use floodwatch_model::mitigation::{ControllerReport, DOWN_AFTER};
use floodwatch_model::time::UnixMs;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tracing::warn;

use super::Api;

const FILE: &str = "controllers.json";
const VERSION: u32 = 1;
const REPORTS_AT_ONCE: usize = 3;
const SAVE_EVERY: Duration = Duration::from_secs(1);
/// Long lists are saved less often, since the ledger shares the disk.
const PAUSE_FOR_A_BYTE: Duration = Duration::from_micros(1);
/// How far behind the saved time of the last report may be.
const HEARD_WITHIN_MS: u64 = 60_000;

pub struct Controllers {
    pub heard: Mutex<BTreeMap<String, Heard>>,
    /// Bounds the memory that bodies take.
    pub turns: Semaphore,
    /// Locked while it is written.
    file: Mutex<PathBuf>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Heard {
    /// None if it was before this server started.
    #[serde(skip)]
    pub at: Option<Instant>,
    /// When its diversions last came.
    #[serde(skip)]
    pub listed_at: Option<Instant>,
    pub at_ms: UnixMs,
    pub report: ControllerReport,
}

#[derive(Serialize, Deserialize)]
struct Saved {
    version: u32,
    controllers: BTreeMap<String, Heard>,
}

impl Heard {
    pub fn is_up(&self) -> bool {
        self.at.is_some_and(|at| at.elapsed() < DOWN_AFTER)
    }
}

impl Controllers {
    /// A file that cannot be read stops nothing: every controller that is up reports again.
    pub fn open(data_dir: &Path) -> Self {
        let file = data_dir.join(FILE);
        let heard = load(&file).unwrap_or_else(|why| {
            warn!("controllers that are down are not listed, since {} is unreadable: {why}", file.display());
            BTreeMap::new()
        });
        Self { heard: Mutex::new(heard), turns: Semaphore::new(REPORTS_AT_ONCE), file: Mutex::new(file) }
    }

    /// Changes when a save is due.
    fn gist(&self) -> Vec<impl PartialEq + use<>> {
        let gist = |(name, heard): (&String, &Heard)| {
            (name.clone(), heard.listed_at, heard.is_up(), heard.at_ms.0 / HEARD_WITHIN_MS)
        };
        self.heard.lock().iter().map(gist).collect()
    }

    /// Returns how many bytes it wrote.
    pub fn save(&self) -> Result<usize> {
        let file = self.file.lock();
        let controllers = self.heard.lock().clone();
        let json = serde_json::to_vec(&Saved { version: VERSION, controllers })?;
        floodwatch_config::replace_durably(&file, &json).map(|()| json.len())
    }
}

fn load(file: &Path) -> Result<BTreeMap<String, Heard>> {
    let Saved { version, controllers } = match std::fs::read(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(BTreeMap::new()),
        json => serde_json::from_slice(&json?)?,
    };
    ensure!(version == VERSION, "it has version {version}");
    Ok(controllers)
}

/// No report waits for the disk.
pub fn keep_saving(api: Arc<Api>) -> impl Future<Output = ()> {
    let (mut saved, mut is_failing) = (api.controllers.gist(), false);
    async move {
        loop {
            sleep(SAVE_EVERY).await;
            let (gist, api) = (api.controllers.gist(), api.clone());
            if gist == saved {
                continue;
            }
            match spawn_blocking(move || api.controllers.save()).await {
                Ok(Ok(bytes)) => {
                    (saved, is_failing) = (gist, false);
                    sleep(PAUSE_FOR_A_BYTE * bytes as u32).await;
                }
                Ok(Err(why)) if !is_failing => {
                    warn!("the controllers' reports are not being saved: {why:#}");
                    is_failing = true;
                }
                _ => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn opened(json: &str) -> BTreeMap<String, Heard> {
        let dir = tempfile::tempdir().unwrap();
        std::fs::write(dir.path().join(FILE), json).unwrap();
        Controllers::open(dir.path()).heard.into_inner()
    }

    #[test]
    fn saved_reports_open_as_down_and_damaged_or_later_ones_as_none() {
        let fixture = include_str!("../../tests/fixtures/controllers-v1.json");
        let heard = &opened(fixture)["one"];
        assert!(!heard.is_up());
        assert_eq!(heard.report.diversions.as_ref().unwrap()[0].prefix.to_string(), "192.0.2.0/24");
        assert!(opened(&fixture[..fixture.len() / 2]).is_empty());
        assert!(opened(&fixture.replace(r#""version":1"#, r#""version":2"#)).is_empty());
    }
}

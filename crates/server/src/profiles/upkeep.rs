//! Writes what has been fetched to the archive, and keeps that within its limits.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use floodwatch_config::{ProfileSettings, ServerConfig};
use floodwatch_evidence::archive::Limits;
use floodwatch_model::time::UnixMs;
use floodwatch_node::Feed;
use tokio::time::sleep;
use tracing::warn;

use super::Profiles;
use crate::driver::NodeHandle;
use crate::metrics::DiskMetrics;

const SAVE_EVERY: Duration = Duration::from_millis(250);
/// The ledger shares the disk, so a campaign is saved at leisure.
const SAVED_AT_ONCE: usize = 128;
/// Tidying looks at every file. It comes sooner when the archive is nearly full.
const TIDY_EVERY: [Duration; 2] = [Duration::from_hours(1), Duration::from_secs(10)];
/// No profile is written to a disk that has less free than this, or than a tenth of its size.
const LEFT_TO_THE_LEDGER_BYTES: i64 = 1 << 30;

pub(super) fn limits(config: &ServerConfig, now: UnixMs, disk: &DiskMetrics) -> Limits {
    let ProfileSettings { days, disk_mib, mask_addresses, .. } = config.cluster.profiles;
    Limits {
        since: if days == 0 { UnixMs(u64::MAX) } else { now - Duration::from_hours(24 * u64::from(days)) },
        bytes: u64::from(disk_mib) << 20,
        masks: mask_addresses,
        has_room: has_room(disk),
    }
}

pub(super) fn has_room(disk: &DiskMetrics) -> bool {
    disk.free_bytes.get() >= LEFT_TO_THE_LEDGER_BYTES.min(disk.size_bytes.get() / 10)
}

impl Profiles {
    pub(super) async fn keep_saving(self: Arc<Self>, node: NodeHandle) {
        let (mut is_failing, mut tidied) = (false, None::<(Instant, ProfileSettings)>);
        loop {
            sleep(SAVE_EVERY).await;
            let (config, last) = (self.config(), tidied.clone());
            // Without a quorum, its clock and its settings may be wrong, and would remove files for good.
            let is_current =
                |feed: &Arc<Feed>| feed.is_confirmed() && config.topology.version() >= feed.config_version();
            let may_tidy = node.feeds.borrow().as_ref().is_some_and(is_current);
            let work = move |own: &Self| {
                own.archive.set_limits(limits(&config, own.clock.now().wall, &own.disk));
                let (settings, every) =
                    (&config.cluster.profiles, TIDY_EVERY[usize::from(own.archive.is_nearly_full())]);
                let is_due =
                    may_tidy && last.is_none_or(|(at, former)| at.elapsed() >= every || former != *settings);
                if is_due {
                    own.archive.tidy();
                }
                (own.save(), is_due.then(|| (Instant::now(), settings.clone())))
            };
            let (outcomes, new) = self.blocking(work).await;
            tidied = new.or(tidied);
            for outcome in outcomes {
                if let (Err(why), false) = (&outcome, std::mem::replace(&mut is_failing, outcome.is_err())) {
                    warn!("attacks' profiles are not being saved: {why:#}");
                }
            }
        }
    }

    /// What cannot be written is given up, since the other members have it too.
    fn save(&self) -> Vec<Result<()>> {
        let unsaved = std::iter::from_fn(|| self.subscriber.lock().take_unsaved()).take(SAVED_AT_ONCE);
        let save = |(attack, mut profile)| {
            self.add_asns(&mut profile);
            self.archive.add(&attack, profile)
        };
        unsaved.map(save).collect()
    }
}

//! Writes what has been gathered to the archive, and keeps that within its bounds.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use floodwatch_config::ProfileSettings;
use floodwatch_model::run::Period;
use floodwatch_model::time::Mono;
use floodwatch_telemetry::archive::Retention;
use floodwatch_telemetry::subscriber::Gathered;
use floodwatch_telemetry::wire::LATEST;
use tokio::time::sleep;
use tracing::warn;

use super::Telemetry;

const SAVE_EVERY: Duration = Duration::from_millis(500);
const TIDY_EVERY: Duration = Duration::from_secs(30);
/// Pruning looks at every attack's file. So it is done once an hour, and in a campaign after so many writes.
const PRUNE_EVERY: Duration = Duration::from_hours(1);
const WRITES_PER_PRUNING: u64 = 8192;

impl Telemetry {
    pub(super) async fn keep_saving(self: Arc<Self>) {
        let mut is_failing = false;
        loop {
            sleep(SAVE_EVERY).await;
            for saved in self.blocking(Self::save).await {
                if let (Err(why), false) = (&saved, std::mem::replace(&mut is_failing, saved.is_err())) {
                    warn!("profiles and traffic graphs are not being saved: {why:#}");
                }
            }
        }
    }

    /// What cannot be written is given up, since the other members have it too.
    fn save(&self) -> Vec<Result<()>> {
        let now = self.clock.now();
        let steps = self.subscriber.lock().take_changed_steps(now);
        let mut outcomes =
            Vec::from_iter(steps.iter().map(|(number, row)| self.archive.save_step(*number, row)));
        let due = self.subscriber.lock().due_for_saving(now.mono);
        for attack in due {
            let gathered = self.subscriber.lock().gathered(now, &attack).filter(|_| self.keeps());
            if let Some(Gathered { profile, prelude, .. }) = gathered.map(|it| self.with_asns(it)) {
                outcomes.push(
                    self.archive
                        .update_attack(attack.began_ms, &attack.id, |it| it.extend(profile, &prelude)),
                );
            }
            self.subscriber.lock().on_saved(now.mono, &attack.id);
        }
        outcomes
    }

    /// Its time is that of the newest step, on which a sender and this server have agreed. So one wrong clock removes nothing.
    pub(super) async fn keep_tidying(self: Arc<Self>) {
        let mut pruned = None::<(Mono, u64, Retention)>;
        loop {
            let (now, writes) = (self.clock.now(), self.archive.writes());
            let ProfileSettings { days, disk_mib, .. } = self.config().cluster.profiles;
            let retention = Retention {
                time: Duration::from_hours(24 * u64::from(days)),
                bytes: u64::from(disk_mib) << 20,
            };
            let is_due = pruned.is_none_or(|(at, written, former)| {
                now.mono.since(at) >= PRUNE_EVERY
                    || writes >= written + WRITES_PER_PRUNING
                    || former != retention
            });
            pruned = if is_due { Some((now.mono, writes, retention)) } else { pruned };
            let tidy = move |own: &Self| {
                let until = own.archive.last_step().unwrap_or_default().min(now.wall);
                is_due.then(|| own.archive.prune_attacks(until, retention)).transpose()?;
                own.archive.prune_steps(until)?;
                own.archive.roll_up(Period { from: until - LATEST - TIDY_EVERY, until })
            };
            self.blocking(tidy)
                .await
                .unwrap_or_else(|why| warn!("cannot tidy the profiles and graphs: {why:#}"));
            sleep(TIDY_EVERY).await;
        }
    }
}

//! What is normal, on disk, so that a collector that restarts in a flood does not learn the flood.
//!
//! The file is `FWB`, a version byte and the BLAKE3 hash of the rest, which is its sender and what that has saved, in
//! postcard's encoding.

use std::fs::{self, File};
use std::io::{ErrorKind, Read};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use floodwatch_migrate::baselines as migrate;
use floodwatch_model::keys::Sender;
use floodwatch_model::names::VantageId;
use floodwatch_model::time::Mono;
use tracing::error;

use super::clock;
use crate::tracking::{Collector, Saved};

const MAGIC: [u8; 3] = *b"FWB";
/// Only `FLOODWATCH_PIPELINE=runs` of 0.6.0 wrote version 3, and its data is disposable.
const VERSION: u8 = 4;
const MAX_FILE_BYTES: u64 = 1 << 30;
pub(super) const SHORTEST_PAUSE: Duration = Duration::from_secs(5);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
/// Saves are this many times as frequent while links show a flood that no judge hears.
pub(super) const EARLY_SAVES: u32 = 20;
/// That is 17 GB a day.
const WRITTEN_BYTES_PER_S: f64 = 200_000.0;

#[derive(Clone, Debug, PartialEq)]
pub(super) struct State(Saved);

/// Until the next save. A large file is written less often, except while its baselines are young and change quickly.
pub(super) fn pause_after(file_bytes: usize, running_for: Duration) -> Duration {
    let by_size = Duration::from_secs_f64(file_bytes as f64 / WRITTEN_BYTES_PER_S);
    by_size.min(running_for / 2).clamp(SHORTEST_PAUSE, LONGEST_PAUSE)
}

/// To be held while the process runs. None if another has it.
pub(super) fn lock(state: &Path) -> Option<File> {
    File::create(state.with_added_extension("lock")).ok().filter(|file| file.try_lock().is_ok())
}

/// Whether a save has failed for another reason than a wrong path. That must not keep a sender from its floods.
pub(super) fn is_disk_fault(error: &anyhow::Error, path: &Path) -> bool {
    let kind = error.downcast_ref().map(std::io::Error::kind);
    matches!(kind, Some(ErrorKind::StorageFull | ErrorKind::QuotaExceeded))
        || path.exists() && kind != Some(ErrorKind::PermissionDenied)
}

impl State {
    pub(super) fn of(collector: &Collector) -> Self {
        Self(collector.save(clock::now().mono))
    }

    pub(super) fn templates(&self) -> &[(VantageId, Vec<u8>)] {
        &self.0.templates
    }

    /// Before any traffic.
    pub(super) fn restore(self, collector: &Collector, now: Mono) {
        collector.restore(now, &self.0);
    }

    /// None if the file is missing or damaged. Refuses a file that is not this sender's to overwrite.
    /// With the [`lock`], another collector's is taken over: one that is added again has a new number.
    pub(super) fn load(path: &Path, sender: Sender, lock: Option<&File>) -> Result<Option<Self>> {
        let (name, mut bytes) = (path.display(), Vec::new());
        match File::open(path).and_then(|file| file.take(MAX_FILE_BYTES).read_to_end(&mut bytes)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result.with_context(|| format!("cannot read {name}"))?,
        };
        // A lost write leaves zeroes. Anything else is somebody's file.
        ensure!(
            bytes.starts_with(&MAGIC) || bytes.iter().all(|byte| *byte == 0),
            "{name} is not a baseline: give --state another path"
        );
        let Some((owner, saved)) = Self::decode(&bytes) else {
            let aside = path.with_added_extension("unreadable");
            fs::rename(path, &aside).with_context(|| format!("cannot set the unreadable {name} aside"))?;
            error!(
                "the baseline is damaged, or of a later release or `FLOODWATCH_PIPELINE=runs`; moved it to {}",
                aside.display()
            );
            return Ok(None);
        };
        let is_heir =
            lock.is_some() && matches!((owner, sender), (Sender::Collector(_), Sender::Collector(_)));
        ensure!(owner == sender || is_heir, "{name} belongs to {}: give --state another path", owner);
        Ok(Some(saved))
    }

    /// Atomic, and blocks until it is on the disk. Gives the file's length.
    pub(super) fn save(&self, path: &Path, sender: Sender) -> Result<usize> {
        let mut file = postcard::to_extend(&(sender, &self.0), vec![0; MAGIC.len() + 1 + blake3::OUT_LEN])?;
        let (head, body) = file.split_at_mut(MAGIC.len() + 1 + blake3::OUT_LEN);
        head.copy_from_slice(&[&MAGIC[..], &[VERSION], blake3::hash(body).as_bytes()].concat());
        floodwatch_config::replace_durably(path, &file).and(Ok(file.len()))
    }

    fn decode(bytes: &[u8]) -> Option<(Sender, Self)> {
        let (version, rest) = bytes.strip_prefix(&MAGIC)?.split_first()?;
        let (hash, body) = rest.split_first_chunk::<{ blake3::OUT_LEN }>()?;
        let decoded = match *version {
            _ if blake3::hash(body) != *hash => return None,
            VERSION => postcard::from_bytes(body).ok(),
            earlier => migrate::read(earlier, body).map(|state| (state.sender, state.into())),
        };
        decoded.map(|(sender, saved)| (sender, Self(saved)))
    }
}

#[cfg(test)]
mod tests {
    use floodwatch_daemon::shelf::Heading;
    use floodwatch_model::keys::CollectorId;
    use floodwatch_model::time::UnixMs;
    use floodwatch_tables::Blob;

    use super::*;
    use crate::tracking::{Baselines, Normals};

    const SENDER: Sender = Sender::Collector(CollectorId(3));

    fn saved() -> State {
        State(Saved { at: UnixMs(5), templates: vec![(VantageId(1), vec![1, 2, 3])], ..Saved::default() })
    }

    #[test]
    fn a_baseline_of_format_1_is_migrated() {
        let (sender, State(saved)) =
            State::decode(include_bytes!("../../tests/fixtures/v1.baseline")).unwrap();
        let [(vantage, baseline)] = &saved.baselines[0].normals.links[..] else { panic!("{saved:?}") };
        assert_eq!(sender, Sender::Vantage(*vantage));
        assert!(saved.at > UnixMs(0) && baseline.pps(floodwatch_model::link::Axis::Packets) > 0.0);
    }

    /// A collector wrote it after some 40 s of sFlow from routers 1 to 50.
    #[test]
    fn a_state_of_format_2_opens_whole() {
        let file = include_bytes!("../../tests/fixtures/v2.state");
        let (_, State(saved)) = State::decode(file).unwrap();
        let Normals { links, destinations, .. } = &saved.baselines[0].normals;
        let routers: Vec<_> = links.iter().map(|(vantage, _)| *vantage).collect();
        assert_eq!(routers, (1..=50).map(VantageId).collect::<Vec<_>>());
        let pps = links[0].1.pps(floodwatch_model::link::Axis::Packets);
        assert!((150e3..250e3).contains(&pps), "{pps}");

        let snapshot = floodwatch_tracker::Snapshot::from_bytes(destinations.as_ref().unwrap()).unwrap();
        assert!(snapshot.routers().eq(routers.clone()));
        let dated: Vec<_> = routers.into_iter().map(|vantage| (vantage, saved.at)).collect();
        assert_eq!(saved.baselines[0].routers, dated);
    }

    #[test]
    fn a_state_of_format_4_and_a_deposit_of_format_1_open_whole() {
        let (_, State(saved)) = State::decode(include_bytes!("../../tests/fixtures/v4.state")).unwrap();
        let deposit = Blob::from(include_bytes!("../../tests/fixtures/v1.deposit").to_vec());
        let (heading, deposited) = deposit.decode::<(Heading, Baselines)>().unwrap();
        assert_eq!((Heading::of(&deposit), saved.baselines.len()), (Some(heading), 1));
        for Baselines { routers, normals, .. } in saved.baselines.iter().chain([&deposited]) {
            let snapshot =
                floodwatch_tracker::Snapshot::from_bytes(normals.destinations.as_ref().unwrap()).unwrap();
            assert!(snapshot.routers().eq(routers.iter().map(|(vantage, _)| *vantage)));
            assert_eq!([routers.len(), normals.links.len()], [5; 2]);
        }
    }

    #[test]
    fn a_full_or_failing_disk_is_no_wrong_path() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("state");
        let kinds = [ErrorKind::StorageFull, ErrorKind::ReadOnlyFilesystem, ErrorKind::PermissionDenied];
        let is_fault = |kind| {
            is_disk_fault(&anyhow::Error::new(std::io::Error::from(kind)).context("cannot write"), &path)
        };
        assert_eq!(kinds.map(is_fault), [true, false, false]);
        saved().save(&path, SENDER).unwrap();
        assert_eq!(kinds.map(is_fault), [true, true, false]);
    }

    #[test]
    fn the_file_of_a_collector_that_has_stopped_is_taken_over() {
        let dir = tempfile::tempdir().unwrap();
        let (path, heir) = (dir.path().join("state"), Sender::Collector(CollectorId(4)));
        saved().save(&path, SENDER).unwrap();
        let running = lock(&path).unwrap();
        assert!(State::load(&path, heir, lock(&path).as_ref()).is_err());
        drop(running);
        assert_eq!(State::load(&path, heir, lock(&path).as_ref()).unwrap(), Some(saved()));
    }

    #[test]
    fn damage_is_set_aside_and_a_strangers_file_is_refused() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("state");
        saved().save(&path, SENDER).unwrap();
        assert_eq!(State::load(&path, SENDER, None).unwrap(), Some(saved()));
        let refusal = State::load(&path, Sender::Vantage(VantageId(3)), lock(&path).as_ref()).unwrap_err();
        assert!(refusal.to_string().contains("belongs to collector 3"), "{refusal}");

        let whole = fs::read(&path).unwrap();
        for place in MAGIC.len()..whole.len() {
            let mut damaged = whole.clone();
            damaged[place] ^= 4;
            fs::write(&path, &damaged).unwrap();
            assert_eq!(State::load(&path, SENDER, None).unwrap(), None);
            assert_eq!(fs::read(dir.path().join("state.unreadable")).unwrap(), damaged);
        }
        fs::write(&path, "notes").unwrap();
        assert!(State::load(&path, SENDER, None).is_err() && path.exists());
    }
}

//! What is normal, on disk, so that a collector that restarts in a flood does not learn the flood.
//!
//! The file is `FWB`, a version byte and the BLAKE3 hash of the rest, which is its sender and what that has saved, in
//! postcard's encoding.

use std::fs::{self, File};
use std::io::{ErrorKind, Read};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use floodwatch_model::keys::Sender;
use floodwatch_model::names::VantageId;
use floodwatch_model::time::UnixMs;
use floodwatch_model::wire::CellTag;
use floodwatch_score::format1;
use serde::{Deserialize, Serialize};
use tracing::error;

use super::clock;
use super::revision::Revision;
use super::shared::Cells;
use crate::tracking::{Baselines, Collector, Normals, Saved};

const MAGIC: [u8; 3] = *b"FWB";
const MAX_FILE_BYTES: u64 = 1 << 30;

#[derive(Clone, Debug, PartialEq)]
pub(super) enum State {
    Format2(Format2),
    Format3(Saved),
}

/// What the releases 0.4.0 and 0.5.0 saved.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Format2 {
    pub(super) at: UnixMs,
    pub(super) normals: Vec<(CellTag, Normals)>,
    pub(super) templates: Vec<(VantageId, Vec<u8>)>,
}

/// To be held while the process runs. None if another has it.
pub(super) fn lock(state: &Path) -> Option<File> {
    File::create(state.with_added_extension("lock")).ok().filter(|file| file.try_lock().is_ok())
}

impl State {
    pub(super) fn of(Cells { revision, collector, .. }: &Cells) -> Self {
        match revision.claims.is_in_use() {
            true => Self::Format2(revision.claims.save(clock::now().wall)),
            false => Self::Format3(collector.save(clock::now().mono)),
        }
    }

    pub(super) fn templates(&self) -> &[(VantageId, Vec<u8>)] {
        match self {
            Self::Format2(saved) => &saved.templates,
            Self::Format3(saved) => &saved.templates,
        }
    }

    /// Before any traffic.
    pub(super) fn restore(self, revision: &Revision, collector: &Collector) {
        match self {
            Self::Format2(saved) if revision.claims.is_in_use() => {
                revision.claims.restore(&saved, clock::now())
            }
            Self::Format2(saved) => collector.restore(clock::now().mono, &saved.migrate()),
            Self::Format3(saved) => collector.restore(clock::now().mono, &saved),
        }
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
            error!("the baseline is damaged or of a later version; moved it to {}", aside.display());
            return Ok(None);
        };
        let is_heir =
            lock.is_some() && matches!((owner, sender), (Sender::Collector(_), Sender::Collector(_)));
        ensure!(owner == sender || is_heir, "{name} belongs to {}: give --state another path", owner);
        Ok(Some(saved))
    }

    /// Atomic, and blocks until it is on the disk.
    pub(super) fn save(&self, path: &Path, sender: Sender) -> Result<()> {
        let (version, body) = match self {
            Self::Format2(saved) => (2, postcard::to_stdvec(&(sender, saved))?),
            Self::Format3(saved) => (3, postcard::to_stdvec(&(sender, saved))?),
        };
        let file = [&MAGIC[..], &[version], blake3::hash(&body).as_bytes(), &body].concat();
        floodwatch_config::replace_durably(path, &file)
    }

    fn decode(bytes: &[u8]) -> Option<(Sender, Self)> {
        let (version, rest) = bytes.strip_prefix(&MAGIC)?.split_first()?;
        let (hash, body) = rest.split_first_chunk::<{ blake3::OUT_LEN }>()?;
        let decoded = match *version {
            _ if blake3::hash(body) != *hash => return None,
            1 => postcard::from_bytes(body).map(|(id, it)| (Sender::Vantage(id), Self::from_format1(id, it))),
            2 => postcard::from_bytes(body).map(|(sender, saved)| (sender, Self::Format2(saved))),
            3 => postcard::from_bytes(body).map(|(sender, saved)| (sender, Self::Format3(saved))),
            _ => return None,
        };
        decoded.ok()
    }

    fn from_format1(vantage: VantageId, baseline: Option<format1::Baseline>) -> Self {
        let links = baseline.iter().map(|baseline| (vantage, baseline.migrate())).collect();
        Self::Format2(Format2 {
            at: baseline.map(|baseline| baseline.measured).unwrap_or_default(),
            normals: vec![(CellTag::default(), Normals { links, destinations: None })],
            templates: Vec::new(),
        })
    }
}

impl Format2 {
    fn migrate(self) -> Saved {
        let baselines = self.normals.into_iter().map(|(_, normals)| Baselines::migrated(normals, self.at));
        Saved { at: self.at, baselines: baselines.collect(), templates: self.templates }
    }
}

#[cfg(test)]
mod tests {
    use floodwatch_model::groups::{PrefixList, Tolerance};
    use floodwatch_model::keys::CollectorId;
    use floodwatch_model::time::Mono;
    use floodwatch_victims::{Prefixes, Tracker};

    use super::*;

    const SENDER: Sender = Sender::Collector(CollectorId(3));

    fn saved() -> State {
        let normals =
            vec![(CellTag::default(), Normals { links: Vec::new(), destinations: Some(vec![1, 2, 3]) })];
        State::Format3(Format2 { at: UnixMs(5), templates: Vec::new(), normals }.migrate())
    }

    fn earlier(file: &[u8]) -> (Sender, Format2) {
        let Some((sender, State::Format2(saved))) = State::decode(file) else { panic!("it does not open") };
        (sender, saved)
    }

    #[test]
    fn a_baseline_of_format_1_is_migrated() {
        let (sender, saved) = earlier(include_bytes!("../../tests/fixtures/v1.baseline"));
        let [(vantage, baseline)] = &saved.normals[0].1.links[..] else { panic!("{saved:?}") };
        assert_eq!(sender, Sender::Vantage(*vantage));
        assert!(saved.at > UnixMs(0) && baseline.pps(floodwatch_model::link::Axis::Packets) > 0.0);
    }

    /// A collector wrote it after some 40 s of sFlow from routers 1 to 50.
    #[test]
    fn a_state_of_format_2_opens_whole() {
        let file = include_bytes!("../../tests/fixtures/v2.state");
        let (sender, saved) = earlier(file);
        assert!(file.ends_with(&postcard::to_stdvec(&(sender, &saved)).unwrap()));
        let Normals { links, destinations } = &saved.normals[0].1;
        let routers: Vec<_> = links.iter().map(|(vantage, _)| *vantage).collect();
        assert_eq!(routers, (1..=50).map(VantageId).collect::<Vec<_>>());
        let pps = links[0].1.pps(floodwatch_model::link::Axis::Packets);
        assert!((150e3..250e3).contains(&pps), "{pps}");

        let prefixes = Prefixes::new(&PrefixList::new(Vec::new()).unwrap()).into();
        let mut tracker = Tracker::new(&routers, 50, Tolerance { share: 0.25, most: Some(1) }, prefixes, 0);
        tracker.restore(Mono::default(), destinations.as_ref().unwrap()).unwrap();

        let snapshot = floodwatch_tracker::Snapshot::from_bytes(destinations.as_ref().unwrap()).unwrap();
        assert!(snapshot.routers().eq(routers.clone()));
        let dated: Vec<_> = routers.into_iter().map(|vantage| (vantage, saved.at)).collect();
        assert_eq!(saved.migrate().baselines[0].routers, dated);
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

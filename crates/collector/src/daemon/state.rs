//! What is normal, on disk, so that a collector that restarts in a flood does not learn the flood.
//!
//! The file is `FWB`, a version byte, the BLAKE3 hash of the rest, and a [`Saved`] in postcard's encoding.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{ErrorKind, Read};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use floodwatch_model::keys::Sender;
use floodwatch_model::names::VantageId;
use floodwatch_model::time::{Now, UnixMs};
use floodwatch_model::wire::CellTag;
use floodwatch_score::{Baseline, format1};
use serde::{Deserialize, Serialize};
use tracing::{error, warn};

use super::revision::Revision;
use crate::Normals;

const MAGIC: [u8; 3] = *b"FWB";
const VERSION: u8 = 2;
const MAX_FILE_BYTES: u64 = 1 << 30;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Saved {
    sender: Sender,
    at: UnixMs,
    normals: Vec<(CellTag, Normals)>,
    /// Each router's templates and sampling rates, as its decoder keeps them.
    templates: Vec<(VantageId, Vec<u8>)>,
}

/// To be held while the process runs. None if another has it.
pub(super) fn lock(state: &Path) -> Option<File> {
    File::create(state.with_added_extension("lock")).ok().filter(|file| file.try_lock().is_ok())
}

impl Saved {
    pub(super) fn of(revision: &Revision, at: UnixMs) -> Self {
        let sender = revision.plan.key.sender;
        let mut saved = Self { sender, at, normals: Vec::new(), templates: Vec::new() };
        for cell in &revision.cells {
            let state = cell.state.lock();
            saved.normals.push((cell.tag, state.reporter.save()));
            for (entry, exporter) in cell.routers.iter().zip(&state.exporters) {
                saved.templates.extend(exporter.router.save().map(|templates| (entry.vantage, templates)));
            }
        }
        saved
    }

    /// Before any traffic.
    pub(super) fn restore(self, revision: &Revision, now: Now) {
        if now.wall.since(self.at) > Baseline::SHELF_LIFE {
            for cell in &revision.cells {
                self.normals.iter().for_each(|(_, normals)| cell.state.lock().reporter.recall(normals));
            }
            return warn!("what was saved as normal is hours old, so it is learned afresh");
        }
        let templates: HashMap<_, _> = self.templates.into_iter().collect();
        for cell in &revision.cells {
            let mut state = cell.state.lock();
            state.reporter.on_absence(now.wall.since(self.at));
            let normals = self.normals.iter().find(|(tag, _)| *tag == cell.tag);
            if let Some(Err(why)) = normals.map(|(_, normals)| state.reporter.restore(now.mono, normals)) {
                warn!("{why}, so they are learned afresh");
            }
            for (entry, exporter) in cell.routers.iter().zip(&mut state.exporters) {
                if let Some(Err(why)) = templates.get(&entry.vantage).map(|it| exporter.router.restore(it)) {
                    warn!("vantage {} waits for its router's templates: {why}", entry.vantage);
                }
            }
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
        let Some(saved) = Self::decode(&bytes) else {
            let aside = path.with_added_extension("unreadable");
            fs::rename(path, &aside).with_context(|| format!("cannot set the unreadable {name} aside"))?;
            error!("the baseline is damaged or of a later version; moved it to {}", aside.display());
            return Ok(None);
        };
        let is_heir =
            lock.is_some() && matches!((saved.sender, sender), (Sender::Collector(_), Sender::Collector(_)));
        ensure!(
            saved.sender == sender || is_heir,
            "{name} belongs to {}: give --state another path",
            saved.sender
        );
        Ok(Some(saved))
    }

    /// Atomic, and blocks until it is on the disk.
    pub(super) fn save(&self, path: &Path) -> Result<()> {
        let body = postcard::to_stdvec(self)?;
        let file = [&MAGIC[..], &[VERSION], blake3::hash(&body).as_bytes(), &body].concat();
        floodwatch_config::replace_durably(path, &file)
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (version, rest) = bytes.strip_prefix(&MAGIC)?.split_first()?;
        let (hash, body) = rest.split_first_chunk::<{ blake3::OUT_LEN }>()?;
        match *version {
            _ if blake3::hash(body) != *hash => None,
            1 => postcard::from_bytes(body).ok().map(Self::migrate),
            VERSION => postcard::from_bytes(body).ok(),
            _ => None,
        }
    }

    fn migrate((vantage, baseline): (VantageId, Option<format1::Baseline>)) -> Self {
        let links = baseline.iter().map(|baseline| (vantage, baseline.migrate())).collect();
        Self {
            sender: Sender::Vantage(vantage),
            at: baseline.map(|baseline| baseline.measured).unwrap_or_default(),
            normals: vec![(CellTag::default(), Normals { links, destinations: None })],
            templates: Vec::new(),
        }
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

    fn saved() -> Saved {
        let normals =
            vec![(CellTag::default(), Normals { links: Vec::new(), destinations: Some(vec![1, 2, 3]) })];
        Saved { sender: SENDER, at: UnixMs(5), templates: Vec::new(), normals }
    }

    #[test]
    fn a_baseline_of_format_1_is_migrated() {
        let saved = Saved::decode(include_bytes!("../../tests/fixtures/v1.baseline")).unwrap();
        let [(vantage, baseline)] = &saved.normals[0].1.links[..] else { panic!("{saved:?}") };
        assert_eq!(saved.sender, Sender::Vantage(*vantage));
        assert!(saved.at > UnixMs(0) && baseline.pps(floodwatch_model::link::Axis::Packets) > 0.0);
    }

    /// A collector wrote it after some 40 s of sFlow from routers 1 to 50.
    #[test]
    fn a_state_of_format_2_opens_whole() {
        let file = include_bytes!("../../tests/fixtures/v2.state");
        let saved = Saved::decode(file).unwrap();
        assert!(file.ends_with(&postcard::to_stdvec(&saved).unwrap()));
        let Normals { links, destinations } = &saved.normals[0].1;
        let routers: Vec<_> = links.iter().map(|(vantage, _)| *vantage).collect();
        assert_eq!(routers, (1..=50).map(VantageId).collect::<Vec<_>>());
        let pps = links[0].1.pps(floodwatch_model::link::Axis::Packets);
        assert!((150e3..250e3).contains(&pps), "{pps}");

        let prefixes = Prefixes::new(&PrefixList::new(Vec::new()).unwrap()).into();
        let mut tracker = Tracker::new(&routers, 50, Tolerance { share: 0.25, most: Some(1) }, prefixes, 0);
        tracker.restore(Mono::default(), destinations.as_ref().unwrap()).unwrap();
    }

    #[test]
    fn the_file_of_a_collector_that_has_stopped_is_taken_over() {
        let dir = tempfile::tempdir().unwrap();
        let (path, heir) = (dir.path().join("state"), Sender::Collector(CollectorId(4)));
        saved().save(&path).unwrap();
        let running = lock(&path).unwrap();
        assert!(Saved::load(&path, heir, lock(&path).as_ref()).is_err());
        drop(running);
        assert_eq!(Saved::load(&path, heir, lock(&path).as_ref()).unwrap(), Some(saved()));
    }

    #[test]
    fn damage_is_set_aside_and_a_strangers_file_is_refused() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("state");
        saved().save(&path).unwrap();
        assert_eq!(Saved::load(&path, SENDER, None).unwrap(), Some(saved()));
        let refusal = Saved::load(&path, Sender::Vantage(VantageId(3)), lock(&path).as_ref()).unwrap_err();
        assert!(refusal.to_string().contains("belongs to collector 3"), "{refusal}");

        let whole = fs::read(&path).unwrap();
        for place in MAGIC.len()..whole.len() {
            let mut damaged = whole.clone();
            damaged[place] ^= 4;
            fs::write(&path, &damaged).unwrap();
            assert_eq!(Saved::load(&path, SENDER, None).unwrap(), None);
            assert_eq!(fs::read(dir.path().join("state.unreadable")).unwrap(), damaged);
        }
        fs::write(&path, "notes").unwrap();
        assert!(Saved::load(&path, SENDER, None).is_err() && path.exists());
    }
}

//! What this server's owners have saved: a file for each group, beside the ledger, since it can be learned again.

use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use floodwatch_model::names::{RegionName, VantageId};
use floodwatch_model::time::UnixMs;
use floodwatch_owner::Saved;
use parking_lot::{Condvar, Mutex};
use tracing::warn;

/// The ledger syncs on the same disk, so large baselines are written less often.
const BYTES_PER_S: f64 = 2e6;
/// An owner saves every few seconds. One that has not for so long is gone, and others have taken its routers' baselines.
const KEPT_FOR: Duration = Duration::from_secs(86_400);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(60);

pub struct Baselines {
    folder: PathBuf,
    files: Mutex<BTreeMap<PathBuf, File>>,
    changed: Condvar,
}

struct File {
    saved: Saved,
    /// When it was last replaced, or read from the disk.
    renewed_at: Instant,
    /// Since when the disk has had an older one.
    unwritten_since: Option<Instant>,
}

impl Baselines {
    /// A file that cannot be read is passed over. Its owner takes another owner's baselines, or learns them.
    pub fn open(data_dir: &Path) -> Self {
        let folder = data_dir.join("owners");
        let read = |path: PathBuf| {
            let saved = Saved::from_bytes(&fs::read(&path).ok()?)?;
            Some((path, File { saved, renewed_at: Instant::now(), unwritten_since: None }))
        };
        let paths = fs::read_dir(&folder).into_iter().flatten().flatten().map(|entry| entry.path());
        Self { files: Mutex::new(paths.filter_map(read).collect()), folder, changed: Condvar::new() }
    }

    pub fn start_writing(self: &Arc<Self>) -> io::Result<()> {
        let own = self.clone();
        let keep_writing = move || {
            loop {
                let pause = own.write_next().unwrap_or_else(|why| {
                    warn!("cannot keep the owners' baselines: {why:#}");
                    PAUSE_AFTER_FAILURE
                });
                thread::sleep(pause);
            }
        };
        thread::Builder::new().name("owners-disk".into()).spawn(keep_writing).map(drop)
    }

    /// It never waits for the disk.
    pub fn keep(&self, region: &RegionName, all: Vec<Saved>) {
        for saved in all {
            let group = saved.cell.map_or("guards".into(), |cell| hex::encode(cell.0));
            let (path, now) = (self.folder.join(format!("{region}.{group}")), Instant::now());
            let mut files = self.files.lock();
            let unwritten_since = files.get(&path).and_then(|it| it.unwritten_since).or(Some(now));
            let former = files.insert(path, File { saved, renewed_at: now, unwritten_since });
            drop((files, former));
            self.changed.notify_one();
        }
    }

    pub fn all(&self) -> Arc<[Saved]> {
        self.files.lock().values().map(|file| file.saved.clone()).collect()
    }

    /// The warm ones that are newer than this date, for any of these routers.
    pub fn newer_than(&self, known: &[(VantageId, UnixMs)]) -> Vec<Saved> {
        let known = HashMap::<_, _>::from_iter(known.iter().copied());
        let is_newer = |(vantage, date): &(_, UnixMs)| known.get(vantage).is_some_and(|known| date > known);
        self.all().iter().filter(|it| it.is_warm && it.dates.iter().any(is_newer)).cloned().collect()
    }

    /// Waits for a change, writes the file that has waited longest, and gives the pause that is due.
    fn write_next(&self) -> anyhow::Result<Duration> {
        let mut files = self.files.lock();
        self.changed.wait_while(&mut files, |files| files.values().all(|it| it.unwritten_since.is_none()));
        let unwritten = files.iter_mut().filter(|(_, file)| file.unwritten_since.is_some());
        let (path, file) =
            unwritten.min_by_key(|(_, file)| file.unwritten_since).expect("it has waited for one");
        file.unwritten_since = None;
        let (path, saved) = (path.clone(), file.saved.clone());
        let gone = Vec::from_iter(files.extract_if(.., |_, file| file.renewed_at.elapsed() > KEPT_FOR));
        drop(files);
        let bytes = saved.to_bytes();
        fs::create_dir_all(&self.folder)?;
        floodwatch_config::replace_durably(&path, &bytes)?;
        gone.into_iter().try_for_each(|(path, _)| fs::remove_file(path))?;
        Ok(Duration::from_secs_f64(bytes.len() as f64 / BYTES_PER_S))
    }
}

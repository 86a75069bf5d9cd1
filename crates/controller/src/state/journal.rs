//! The state file: a header, and then a line for each change, with a checksum and its facts. A line counts whole
//! or not at all.
//!
//! A thread of its own writes it, so a slow or full disk delays no decision. When the file has doubled, or a
//! write has failed, that thread writes it anew from its own copy of the state. Space is set aside beyond
//! its end, so that lines can still be added when others have filled the disk.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Seek, SeekFrom, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError, TrySendError};
use std::time::{Duration, Instant};
use std::{iter, mem, thread};

use anyhow::{Context, Result, ensure};
use floodwatch_config::{replace_durably, replace_with_reserve};
use floodwatch_migrate::controller as migrate;
use nix::fcntl::{FallocateFlags, fallocate};
use serde::de::DeserializeOwned;
use serde_json::Value;
use tokio::sync::watch;

use super::facts::{Fact, State};

/// Version 7 differs in that it has no dismissals, and has customers' names in lower case.
const VERSION: u64 = 8;
/// These differ also in that their confirmations hold no exact routes. Version 5 also lacks what was refused of orders.
const VERSION_6: u64 = 6;
const VERSION_5: u64 = 5;
/// Of `["0123456789abcdef",`.
const SUM_BYTES: usize = 20;
/// Beside the state file, with its routes once more. Nothing else could give back all that damage takes of those.
pub const ROUTES: &str = "routes.jsonl";
pub const DESTINATIONS: &str = "destinations";
const QUEUE: usize = 4_096;
/// About a gigabyte. Only a disk that hangs for days lets so many wait.
const MOST_WAITING: usize = 4_000_000;
const SMALLEST_REWRITE_BYTES: usize = 1 << 20;
/// Beyond that. Some ten thousand attacks, or hours of holds.
const RESERVE_BYTES: usize = 16 << 20;
const RETRY_EVERY: Duration = Duration::from_secs(1);

fn header(version: u64) -> String {
    format!("{{\"version\":{version}}}\n")
}

/// It also returns where lines can be added, if they can.
pub fn read(path: &Path) -> Result<(State, Option<u64>)> {
    let (mut file, mut first) = (BufReader::new(File::open(path)?), Vec::new());
    file.read_until(b'\n', &mut first)?;
    let named = serde_json::from_slice::<Value>(&first).ok().and_then(|header| header["version"].as_u64());
    ensure!(named <= Some(VERSION), "a later release wrote it: upgrade Floodwatch");
    let version =
        migrate::VERSIONS.chain(VERSION_5..=VERSION).find(|&version| first == header(version).as_bytes());
    let mut state = State::default();
    let sound_bytes = match version {
        Some(VERSION_5..=VERSION) | None => read_lines(file, true, |fact| state.apply(fact))?,
        Some(old) => {
            let mut facts = Vec::new();
            let sound_bytes = read_lines(file, migrate::has_checksums(old), |fact| facts.push(fact))?;
            let migrated = migrate::read_journal(facts, |fact| state.apply(fact));
            state.take_over(migrated).ok().and(sound_bytes)
        }
    };
    state.make_confirmations_exact();
    if version.is_some_and(|version| version < VERSION_6) {
        state.mark_old_refusals();
    }
    if version.is_some_and(|version| version < VERSION) {
        state.mark_folded_customers();
    }
    if sound_bytes.is_none() || version.is_none() {
        state.is_damaged = true;
        state.note_loss();
    }
    Ok((state, sound_bytes.filter(|_| version == Some(VERSION)).map(|bytes| first.len() as u64 + bytes)))
}

/// Returns how many bytes are sound, or None after damage. A last line without its end is no damage: a crash cut it
/// off, and nothing was done on its word.
fn read_lines<F: DeserializeOwned>(
    mut file: impl BufRead,
    has_sums: bool,
    mut take: impl FnMut(F),
) -> Result<Option<u64>> {
    let (mut line, mut sound_bytes) = (Vec::new(), Some(0));
    loop {
        line.clear();
        file.read_until(b'\n', &mut line)?;
        let Some((&end, text)) = line.split_last() else { return Ok(sound_bytes) };
        let json = checked(text).or((!has_sums).then_some(text));
        match (json.and_then(|json| serde_json::from_slice::<Vec<F>>(json).ok()), end) {
            (Some(facts), b'\n') => {
                facts.into_iter().for_each(&mut take);
                sound_bytes = sound_bytes.map(|bytes| bytes + line.len() as u64);
            }
            (None, b'\n') | (Some(_), _) => sound_bytes = None,
            (None, _) => {}
        }
    }
}

fn checked(line: &[u8]) -> Option<&[u8]> {
    let (start, json) = line.strip_suffix(b"]")?.split_at_checked(SUM_BYTES)?;
    (start == sum(json).as_bytes()).then_some(json)
}

fn sum(json: &[u8]) -> String {
    format!("[\"{}\",", &blake3::hash(json).to_hex()[..16])
}

#[derive(Clone, Debug, Default)]
pub struct Progress {
    /// How many changes the writer is done with, one way or the other.
    pub changes: u64,
    /// How many facts are on the disk.
    pub saved: u64,
    pub error: Option<String>,
}

pub struct Journal {
    queue: mpsc::SyncSender<Vec<Fact>>,
    /// What did not fit the queue. It goes with the next change.
    waiting: Vec<Fact>,
    changes: u64,
    progress: watch::Receiver<Progress>,
}

impl Journal {
    /// `on_written` is called once the file is known to hold `state`.
    pub fn start(path: PathBuf, state: State, on_written: impl FnOnce() + Send + 'static) -> Result<Self> {
        let ((queue, changes), (sender, progress)) =
            (mpsc::sync_channel(QUEUE), watch::channel(Progress::default()));
        let keep = move || keep(path, state, &changes, &sender, on_written);
        thread::Builder::new().name("state".into()).spawn(keep)?;
        Ok(Self { queue, waiting: Vec::new(), changes: 0, progress })
    }

    /// Returns the number of the last change, for [`Progress`].
    pub fn write(&mut self, facts: Vec<Fact>) -> Result<u64> {
        self.waiting.extend(facts);
        if !self.waiting.is_empty() {
            match self.queue.try_send(mem::take(&mut self.waiting)) {
                Ok(()) => self.changes += 1,
                Err(TrySendError::Full(facts) | TrySendError::Disconnected(facts)) => self.waiting = facts,
            }
        }
        ensure!(self.waiting.len() < MOST_WAITING, "the disk of the state folder hangs");
        Ok(self.changes)
    }

    pub fn progress(&self) -> watch::Receiver<Progress> {
        self.progress.clone()
    }

    pub fn error(&self) -> Option<String> {
        let hangs = (!self.waiting.is_empty()).then(|| "the disk of the state folder hangs".into());
        self.progress.borrow().error.clone().or(hangs)
    }
}

fn keep(
    path: PathBuf,
    state: State,
    queue: &mpsc::Receiver<Vec<Fact>>,
    progress: &watch::Sender<Progress>,
    on_written: impl FnOnce(),
) {
    let routes =
        State { routes: state.routes.clone(), receivers: state.receivers.clone(), ..State::default() };
    let (mut copy, mut writer) = (Writer::new(path.with_file_name(ROUTES), routes), Writer::new(path, state));
    let (mut on_written, mut batch, mut facts) = (Some(on_written), Vec::<Vec<_>>::new(), 0);
    let (destinations_path, mut unsaved_destinations) = (writer.path.with_file_name(DESTINATIONS), None);
    loop {
        let is_route = |fact: &&Fact| matches!(fact, Fact::Route(..) | Fact::Receivers(_));
        let (count, routes) =
            (batch.len() as u64, Vec::from_iter(batch.iter().flatten().filter(is_route).cloned()));
        facts += batch.iter().map(Vec::len).sum::<usize>() as u64;
        unsaved_destinations = take_destinations(&mut batch).or(unsaved_destinations);
        let failure =
            unsaved_destinations.as_ref().and_then(|text| replace_if_changed(&destinations_path, text).err());
        unsaved_destinations.take_if(|_| failure.is_none());
        writer.write(mem::take(&mut batch));
        if writer.file.is_some() {
            on_written.take().into_iter().for_each(|call| call());
        }
        progress.send_modify(|progress| {
            progress.changes += count;
            progress.saved = if writer.file.is_some() && failure.is_none() { facts } else { progress.saved };
            progress.error = writer.error.clone().or(failure.map(|error| format!("{error:#}")));
        });
        copy.write(Vec::from_iter((!routes.is_empty()).then_some(routes)));
        match queue.recv_timeout(RETRY_EVERY) {
            Ok(first) => batch.extend(iter::once(first).chain(queue.try_iter().take(QUEUE))),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
    }
}

/// Takes them out of the batch, and returns the text of the newest.
fn take_destinations(batch: &mut [Vec<Fact>]) -> Option<Vec<u8>> {
    let taken =
        batch.iter_mut().flat_map(|facts| facts.extract_if(.., |fact| matches!(fact, Fact::Destinations(_))));
    let Fact::Destinations(newest) = taken.last()? else { return None };
    Some(serde_json::to_vec(&newest).expect("they were read from text"))
}

fn replace_if_changed(path: &Path, text: &[u8]) -> Result<()> {
    let is_saved =
        fs::read(path).is_ok_and(|found| found.len() > text.len() && found.trim_ascii_end() == text);
    if is_saved { Ok(()) } else { replace_with_reserve(path, text) }
}

struct Writer {
    path: PathBuf,
    state: State,
    /// None while the file may lack something.
    file: Option<File>,
    /// How many bytes may be added before it is written anew.
    room: usize,
    tried: Option<Instant>,
    error: Option<String>,
}

impl Writer {
    fn new(path: PathBuf, state: State) -> Self {
        let writer = Self { path, state, file: None, room: 0, tried: None, error: None };
        Self { file: writer.reopened(), ..writer }
    }

    fn write(&mut self, changes: Vec<Vec<Fact>>) {
        let lines = lines(changes.iter());
        changes.into_iter().flatten().for_each(|fact| self.state.apply(fact));
        let mut outcome = self.file.take().map(|file| self.append(file, &lines));
        let is_due = self.file.is_none() || self.room == 0;
        if is_due && self.tried.is_none_or(|tried| tried.elapsed() >= RETRY_EVERY) {
            let rewritten = self.rewrite();
            outcome = outcome.filter(|_| rewritten.is_err() && self.file.is_some()).or(Some(rewritten));
        }
        let Some(outcome) = outcome else { return };
        let error = outcome.err().map(|error| format!("{error:#}"));
        match &error {
            Some(error) if self.error.is_none() => tracing::error!("{error}; carrying on without it"),
            None if self.error.is_some() => tracing::info!("{} is saved again", self.path.display()),
            _ => {}
        }
        self.error = error;
    }

    /// The file as the last run left it, since a full disk may have no room but that which is set aside there.
    fn reopened(&self) -> Option<File> {
        let (_, sound_bytes) = read(&self.path).ok().filter(|(found, _)| *found == self.state)?;
        let mut file = File::options().write(true).open(&self.path).ok()?;
        // To cut a broken last line off would give that room away. What is left of it has no end either.
        file.seek(SeekFrom::Start(sound_bytes?)).and_then(|_| file.sync_data()).ok()?;
        Some(file)
    }

    fn append(&mut self, mut file: File, lines: &[u8]) -> Result<()> {
        if !lines.is_empty() {
            let written = file.write_all(lines).and_then(|()| file.sync_data());
            written.with_context(|| format!("cannot write {}", self.path.display()))?;
        }
        (self.file, self.room) = (Some(file), self.room.saturating_sub(lines.len()));
        Ok(())
    }

    fn rewrite(&mut self) -> Result<()> {
        self.tried = Some(Instant::now());
        let text = [
            header(VERSION).as_bytes(),
            &lines(self.state.clone().into_facts().into_iter().map(|fact| [fact])),
        ]
        .concat();
        let replaced = replace_durably(&self.path, &text);
        // It can fail after the old file has lost its name.
        self.file.take_if(|old| !old.metadata().is_ok_and(|found| found.nlink() > 0));
        replaced?;
        self.file = None;
        let file = File::options().append(true).open(&self.path);
        let file = self.file.insert(file.with_context(|| format!("cannot write {}", self.path.display()))?);
        (self.room, self.tried) = (text.len().max(SMALLEST_REWRITE_BYTES), None);
        // Not every file system can, and the file is sound without it.
        _ = fallocate(
            file,
            FallocateFlags::FALLOC_FL_KEEP_SIZE,
            0,
            (text.len() + self.room + RESERVE_BYTES) as i64,
        );
        Ok(())
    }
}

fn lines(changes: impl Iterator<Item = impl serde::Serialize>) -> Vec<u8> {
    let mut text = Vec::new();
    for change in changes {
        let start = text.len();
        text.resize(start + SUM_BYTES, 0);
        serde_json::to_writer(&mut text, &change).expect("facts are plain data");
        let (head, json) = text[start..].split_at_mut(SUM_BYTES);
        head.copy_from_slice(sum(json).as_bytes());
        text.extend(b"]\n");
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn changes_are_saved_in_space_set_aside_while_no_new_file_can_be_made() {
        let parent = tempfile::tempdir().unwrap();
        let [folder, moved] = ["state", "moved"].map(|name| parent.path().join(name));
        std::fs::create_dir(&folder).unwrap();
        let mut journal = Journal::start(folder.join("file"), State::default(), || {}).unwrap();
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let mut save = |facts| {
            let change = journal.write(facts).unwrap();
            runtime.block_on(journal.progress().wait_for(|progress| progress.changes == change)).unwrap();
        };
        save(vec![Fact::LastOrder(1)]);
        assert!(std::fs::metadata(folder.join("file")).unwrap().blocks() * 512 > RESERVE_BYTES as u64);
        std::fs::rename(&folder, &moved).unwrap();
        save(vec![Fact::LastOrder(2); SMALLEST_REWRITE_BYTES / 10]);
        save(vec![Fact::LastOrder(3)]);
        assert_eq!(read(&moved.join("file")).unwrap().0.last_order, Some(3));
    }

    #[test]
    fn only_an_earlier_versions_names_count_as_folded() {
        let customers = serde_json::from_str(r#"{"names": ["acme"], "prefixes": []}"#).unwrap();
        let (file, line) =
            (tempfile::NamedTempFile::new().unwrap(), lines([[Fact::Customers(customers)]].iter()));
        for version in VERSION_5..=VERSION {
            std::fs::write(&file, [header(version).as_bytes(), &line].concat()).unwrap();
            assert_eq!(read(file.path()).unwrap().0.customers.is_folded, version < 8);
        }
    }

    #[test]
    fn a_start_that_can_make_no_new_file_adds_to_the_old_one_over_a_broken_line() {
        let dir = tempfile::tempdir().unwrap();
        let (path, old) = (dir.path().join("file"), lines([[Fact::LastOrder(1)]].iter()));
        let broken = lines([vec![Fact::LastOrder(9); 20]].iter());
        std::fs::write(&path, [header(VERSION).as_bytes(), &old, &broken[..200]].concat()).unwrap();
        let mut writer = Writer::new(path.clone(), read(&path).unwrap().0);
        writer.path = dir.path().join("no folder/file");
        writer.write(vec![vec![Fact::Skew(7)]]);
        let State { last_order, skew_ms, is_damaged, .. } = read(&path).unwrap().0;
        assert_eq!((last_order, skew_ms, is_damaged, writer.error), (Some(1), Some(7), false, None));
    }
}

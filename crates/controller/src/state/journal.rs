//! The state file: a header, and then a line for each change, with a checksum and its facts. A line counts whole
//! or not at all.
//!
//! A thread of its own writes it, so a slow or full disk delays no decision. When the file has doubled, or a
//! write has failed, that thread writes it anew from its own copy of the state.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError, TrySendError};
use std::time::{Duration, Instant};
use std::{iter, mem, thread};

use anyhow::{Context, Result, bail, ensure};
use floodwatch_config::replace_durably;
use tokio::sync::watch;

use super::facts::{Fact, State};
use crate::event::News;

const HEADER: &str = "{\"version\":3}\n";
/// Its lines are bare facts.
const HEADER_2: &str = "{\"version\":2}\n";
/// Of `["0123456789abcdef",`.
const SUM_BYTES: usize = 20;
const QUEUE: usize = 4_096;
/// About a gigabyte. Only a disk that hangs for days lets so many wait.
const MOST_WAITING: usize = 4_000_000;
const SMALLEST_REWRITE_BYTES: usize = 1 << 20;
const RETRY_EVERY: Duration = Duration::from_secs(1);

/// A last line without its end was cut off by a crash, and nothing was done on its word. The error for a damaged
/// line lists the routes of the sound ones, for a person to withdraw.
pub fn read(path: &Path) -> Result<State> {
    let (mut file, mut line) = (BufReader::new(File::open(path)?), Vec::new());
    file.read_until(b'\n', &mut line)?;
    let has_sums = line == HEADER.as_bytes();
    ensure!(
        has_sums || line == HEADER_2.as_bytes(),
        "it is damaged, or a later release wrote it: upgrade Floodwatch"
    );
    let (mut state, mut damaged) = (State::default(), None);
    for number in 2.. {
        line.clear();
        file.read_until(b'\n', &mut line)?;
        let Some((&end, text)) = line.split_last() else { break };
        let json = if has_sums { checked(text) } else { Some(text) };
        match (json.and_then(|json| serde_json::from_slice::<Vec<Fact>>(json).ok()), end) {
            (Some(facts), b'\n') => facts.into_iter().for_each(|fact| state.apply(fact)),
            (None, b'\n') | (Some(_), _) => damaged = damaged.or(Some(number)),
            (None, _) => {}
        }
    }
    let Some(number) = damaged else { return Ok(state) };
    let routes = state.routes.iter().filter(|(_, sent)| sent.may_be_in_force());
    let routes =
        routes.map(|((output, _), sent)| format!("{} at {output}", News::Announce(sent.route.clone())));
    bail!(
        "line {number} is damaged. The other lines have these in force: [{}]",
        Vec::from_iter(routes).join("; ")
    )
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
        let writer = Writer { path, state, file: None, room: 0, tried: None, progress: sender };
        thread::Builder::new().name("state".into()).spawn(move || writer.run(&changes, on_written))?;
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

struct Writer {
    path: PathBuf,
    state: State,
    /// None while the file may lack something.
    file: Option<File>,
    /// How many bytes may be added before it is written anew.
    room: usize,
    tried: Option<Instant>,
    progress: watch::Sender<Progress>,
}

impl Writer {
    fn run(mut self, queue: &mpsc::Receiver<Vec<Fact>>, on_written: impl FnOnce()) {
        let (mut on_written, mut batch) = (Some(on_written), Vec::new());
        loop {
            let (count, lines) = (batch.len() as u64, lines(batch.iter()));
            batch.drain(..).flatten().for_each(|fact| self.state.apply(fact));
            let outcome = match self.file.take().filter(|_| lines.len() <= self.room) {
                Some(file) => Some(self.append(file, &lines)),
                None if self.tried.is_none_or(|tried| tried.elapsed() >= RETRY_EVERY) => Some(self.rewrite()),
                None => None,
            };
            if self.file.is_some() {
                on_written.take().into_iter().for_each(|call| call());
            }
            self.progress.send_modify(|progress| {
                progress.changes += count;
                let Some(outcome) = outcome else { return };
                let error = outcome.err().map(|error| format!("{error:#}"));
                match &error {
                    Some(error) if progress.error.is_none() => {
                        tracing::error!("{error}; carrying on without it")
                    }
                    None if progress.error.is_some() => tracing::info!("the state is saved again"),
                    _ => {}
                }
                progress.error = error;
            });
            match queue.recv_timeout(RETRY_EVERY) {
                Ok(first) => batch.extend(iter::once(first).chain(queue.try_iter().take(QUEUE))),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
        }
    }

    fn append(&mut self, mut file: File, lines: &[u8]) -> Result<()> {
        if !lines.is_empty() {
            let written = file.write_all(lines).and_then(|()| file.sync_data());
            written.with_context(|| format!("cannot write {}", self.path.display()))?;
        }
        (self.file, self.room) = (Some(file), self.room - lines.len());
        Ok(())
    }

    fn rewrite(&mut self) -> Result<()> {
        self.tried = Some(Instant::now());
        let text = [HEADER.as_bytes(), &lines(self.state.clone().into_facts().map(|fact| [fact]))].concat();
        replace_durably(&self.path, &text)?;
        let file = File::options().append(true).open(&self.path);
        self.file = Some(file.with_context(|| format!("cannot write {}", self.path.display()))?);
        (self.room, self.tried) = (text.len().max(SMALLEST_REWRITE_BYTES), None);
        Ok(())
    }
}

fn lines(changes: impl Iterator<Item = impl serde::Serialize>) -> Vec<u8> {
    let mut text = Vec::new();
    for change in changes {
        let json = serde_json::to_vec(&change).expect("facts are plain data");
        text.extend([sum(&json).as_bytes(), &json, b"]\n"].concat());
    }
    text
}

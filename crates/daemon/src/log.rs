//! The log on standard error. Writing to it never waits, and its size is bounded.
//!
//! One thread does the writing, behind a queue that drops lines when it is full. Each statement in the code
//! has an allowance of its own, so that a noisy one cannot crowd out the rest. Whatever is left out is counted
//! in the next line that gets through.

use std::collections::HashMap;
use std::io::{self, IsTerminal, Write};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{LazyLock, OnceLock};
use std::time::{Duration, Instant};
use std::{env, thread};

use nix::sys::signal::SigSet;
use nix::sys::stat::fstat;
use parking_lot::Mutex;
use tracing::callsite::Identifier;
use tracing::{Event, Level, Metadata, Subscriber};
use tracing_subscriber::fmt::MakeWriter;
use tracing_subscriber::layer::{Context, Layer, SubscriberExt};
use tracing_subscriber::util::SubscriberInitExt;

const QUEUE_LINES: usize = 1024;
const MAX_LINE_BYTES: usize = 2048;
/// One statement may write this many lines at once, and then one for each `PACE`.
const BURST: u32 = 256;
const PACE: Duration = Duration::from_secs(1);
/// How long a process that is ending waits for its last lines to be read.
const LAST_WAIT: Duration = Duration::from_secs(1);

static STDERR: OnceLock<Log> = OnceLock::new();
/// A child inherits the variable, but may write elsewhere.
static IS_JOURNAL: LazyLock<bool> = LazyLock::new(|| {
    let own = fstat(io::stderr()).map(|file| format!("{}:{}", file.st_dev, file.st_ino));
    own.is_ok_and(|own| env::var("JOURNAL_STREAM") == Ok(own))
});

/// Sends `tracing`'s events to the log.
pub fn init() {
    let format = tracing_subscriber::fmt().with_writer(Stderr).with_ansi(io::stderr().is_terminal());
    match *IS_JOURNAL {
        true => format.without_time().with_level(false).finish().with(Pacing).init(),
        false => format.finish().with(Pacing).init(),
    }
}

/// Spares the work of formatting a line that would be left out.
struct Pacing;

impl<S: Subscriber> Layer<S> for Pacing {
    fn event_enabled(&self, event: &Event<'_>, _: Context<'_, S>) -> bool {
        !stderr().leaves_out(Instant::now(), &event.metadata().callsite())
    }
}

/// The journal keeps the time itself, and takes a line's priority from its start.
fn prefix(level: Level) -> &'static str {
    match level {
        _ if !*IS_JOURNAL => "",
        Level::ERROR => "<3>",
        Level::WARN => "<4>",
        _ => "<6>",
    }
}

/// Call it before the process ends. `last_words`, which may be empty, follow the lines that are queued.
pub fn finish(last_words: &str) {
    if !last_words.is_empty() || STDERR.get().is_some() {
        let lines = last_words.split_inclusive('\n').flat_map(|line| [prefix(Level::ERROR), line]);
        stderr().finish(&lines.collect::<String>());
    }
}

/// Commands that log nothing start no thread.
fn stderr() -> &'static Log {
    STDERR.get_or_init(|| Log::new(io::stderr()))
}

struct Log {
    queue: SyncSender<Item>,
    allowances: Mutex<HashMap<Identifier, Allowance>>,
}

struct Item {
    text: String,
    written: Option<SyncSender<()>>,
}

struct Allowance {
    /// When the whole burst is available again.
    full_at: Instant,
    left_out: u64,
}

impl Allowance {
    fn is_spent(&self, now: Instant) -> bool {
        self.full_at + PACE > now + PACE * BURST
    }
}

impl Log {
    fn new(out: impl Write + Send + 'static) -> Self {
        let (queue, items) = mpsc::sync_channel(QUEUE_LINES);
        // Without the thread the queue is closed, and lines are dropped.
        _ = thread::Builder::new().name("log".into()).spawn(|| drain(items, out));
        Self { queue, allowances: Mutex::default() }
    }

    /// Whether the statement has spent its allowance. Its line is then counted as left out.
    fn leaves_out(&self, now: Instant, statement: &Identifier) -> bool {
        let mut allowances = self.allowances.lock();
        allowances.get_mut(statement).filter(|own| own.is_spent(now)).map(|own| own.left_out += 1).is_some()
    }

    fn write(&self, now: Instant, statement: Identifier, line: &str) {
        let mut allowances = self.allowances.lock();
        let allowance = allowances.entry(statement).or_insert(Allowance { full_at: now, left_out: 0 });
        let full_at = allowance.full_at.max(now) + PACE;
        let is_queued = !allowance.is_spent(now) && {
            let kept = line[..line.floor_char_boundary(MAX_LINE_BYTES)].trim_end();
            let cut = if line.len() > MAX_LINE_BYTES { "..." } else { "" };
            let text = match allowance.left_out {
                0 => format!("{kept}{cut}\n"),
                count => format!("{kept}{cut} ({count} earlier lines like this were left out)\n"),
            };
            self.queue.try_send(Item { text, written: None }).is_ok()
        };
        if is_queued {
            *allowance = Allowance { full_at, left_out: 0 };
        } else {
            allowance.left_out += 1;
        }
    }

    fn finish(&self, last_words: &str) {
        let ((written, wait), queue, text) = (mpsc::sync_channel(1), self.queue.clone(), last_words.into());
        // The queue may be full, and the standard library's has no send that gives up.
        _ = thread::Builder::new().spawn(move || queue.send(Item { text, written: Some(written) }));
        _ = wait.recv_timeout(LAST_WAIT);
    }
}

fn drain(items: Receiver<Item>, mut out: impl Write) {
    // Signals are for the threads that expect them.
    _ = SigSet::all().thread_block();
    for Item { text, written } in items {
        // A full disk loses the line, and nothing else.
        _ = out.write_all(text.as_bytes());
        written.inspect(|written| _ = written.send(()));
    }
}

struct Stderr;

/// The formatter hands over each event in one write.
struct Statement(Option<(Identifier, Level)>);

impl MakeWriter<'_> for Stderr {
    type Writer = Statement;

    fn make_writer(&self) -> Statement {
        Statement(None)
    }

    fn make_writer_for(&self, metadata: &Metadata<'_>) -> Statement {
        Statement(Some((metadata.callsite(), *metadata.level())))
    }
}

impl Write for Statement {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if let Some((statement, level)) = self.0.clone() {
            stderr().write(
                Instant::now(),
                statement,
                &format!("{}{}", prefix(level), String::from_utf8_lossy(line)),
            );
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tracing::Callsite;

    use super::*;

    fn statements() -> [Identifier; 2] {
        let noisy = tracing::callsite!(name: "noisy", kind: tracing::metadata::Kind::EVENT, fields: a);
        let rare = tracing::callsite!(name: "rare", kind: tracing::metadata::Kind::EVENT, fields: a);
        [noisy.metadata().callsite(), rare.metadata().callsite()]
    }

    #[test]
    fn a_noisy_statement_is_paced_and_counted_and_crowds_out_no_other() {
        let (reader, writer) = io::pipe().unwrap();
        let (log, [noisy, rare], now) = (Log::new(writer), statements(), Instant::now());
        (0..10_000).for_each(|_| log.write(now, noisy.clone(), "noise\n"));
        log.write(now, rare, &"é".repeat(10_000));
        log.write(now + PACE, noisy, "noise\n");
        drop(log);
        let text = io::read_to_string(reader).unwrap();
        let lines: Vec<_> = text.lines().collect();
        let long = "é".repeat(MAX_LINE_BYTES / 2) + "...";
        assert_eq!(lines[BURST as usize..], [&long, "noise (9744 earlier lines like this were left out)"]);
    }

    #[test]
    fn a_log_that_nobody_reads_holds_up_nobody() {
        let (reader, writer) = io::pipe().unwrap();
        let (log, [noisy, _], now) = (Log::new(writer), statements(), Instant::now());
        (0..10_000).for_each(|k| log.write(now + PACE * k, noisy.clone(), &"x".repeat(999)));
        log.finish("the end\n");
        drop(log);
        let text = io::read_to_string(reader).unwrap();
        assert!(text.lines().count() < 3 * QUEUE_LINES && text.ends_with("the end\n"));
    }
}

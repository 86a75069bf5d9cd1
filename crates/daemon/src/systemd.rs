//! What a daemon tells systemd. Outside a unit of `Type=notify`, all of it does nothing.

use std::process::ExitCode;
use std::sync::LazyLock;
use std::sync::mpsc::{self, SyncSender};
use std::time::{Duration, Instant};
use std::{env, fmt, thread};

use sd_notify::NotifyState;

/// `EX_CONFIG`. The units do not restart after it, and so show as failed.
const BAD_CONFIGURATION: u8 = 78;
const PULSE_EVERY: Duration = Duration::from_secs(1);

/// Tells systemd that a loop still turns, and when the daemon is first ready. It never waits.
#[derive(Default)]
pub struct Pulse {
    last: Option<(Instant, bool)>,
}

impl Pulse {
    /// Call it at least every few seconds. `trouble` is why the daemon is not ready, as `systemctl status` shows it.
    pub fn beat(&mut self, trouble: Option<&str>) {
        let (Some(queue), is_ready) = (&*QUEUE, trouble.is_none()) else { return };
        if self.last.is_none_or(|(at, was_ready)| was_ready != is_ready || at.elapsed() >= PULSE_EVERY) {
            _ = queue.try_send(trouble.map(|trouble| trouble.replace('\n', " ")));
            self.last = Some((Instant::now(), is_ready));
        }
    }
}

/// A send to systemd's socket can block, so it has a thread of its own.
static QUEUE: LazyLock<Option<SyncSender<Option<String>>>> = LazyLock::new(|| {
    env::var_os("NOTIFY_SOCKET")?;
    let (queue, troubles) = mpsc::sync_channel::<Option<String>>(4);
    let tell = move || {
        for trouble in troubles {
            let states = [
                NotifyState::Watchdog,
                NotifyState::Status(trouble.as_deref().unwrap_or("ready")),
                NotifyState::Ready,
            ];
            _ = sd_notify::notify(false, &states[..if trouble.is_none() { 3 } else { 2 }]);
        }
    };
    thread::Builder::new().name("systemd".into()).spawn(tell).ok().map(|_| queue)
});

#[derive(Debug)]
struct BadConfiguration(anyhow::Error);

impl fmt::Display for BadConfiguration {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:#}", self.0)
    }
}

impl std::error::Error for BadConfiguration {}

/// Marks an error that no restart will cure.
pub fn bad_configuration(error: anyhow::Error) -> anyhow::Error {
    BadConfiguration(error).into()
}

pub fn exit_code(error: &anyhow::Error) -> ExitCode {
    let is_final = error.is::<BadConfiguration>() && env::var_os("NOTIFY_SOCKET").is_some();
    ExitCode::from(if is_final { BAD_CONFIGURATION } else { 2 })
}

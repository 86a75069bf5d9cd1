//! Joins a Unix socket to ExaBGP, which talks only to its own children, on their standard streams.
//!
//! The controller is not that child itself, because ExaBGP would end its other outputs with every
//! restart, and ExaBGP exits when a child dies six times in a minute.

mod line;
mod sessions;

use std::cell::Cell;
use std::fs::{self, Permissions};
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::{SinkExt, StreamExt, stream};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, stdin, stdout};
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::{Mutex, mpsc, watch};
use tokio::time::{sleep, timeout};
use tokio_util::codec::{Framed, LinesCodec};

use self::line::Fence;
pub use self::line::Line;
use self::sessions::{QUESTION, Sessions};

const MAX_LINE_BYTES: usize = 4_096;
const MAX_CONTROLLERS: usize = 64;
/// ExaBGP answers within milliseconds, or not at all.
const ANSWER_WITHIN: Duration = Duration::from_millis(500);
const ASK_EVERY: Duration = Duration::from_secs(1);

/// A [`Line`] goes one way, and ExaBGP's answer, `done` or `error`, comes back.
pub type Connection = Framed<UnixStream, LinesCodec>;

pub fn connection(stream: UnixStream) -> Connection {
    Framed::new(stream, LinesCodec::new_with_max_length(MAX_LINE_BYTES))
}

/// Runs until ExaBGP closes standard input.
pub async fn run(socket: &Path) -> Result<()> {
    let listener = listen(socket).await.with_context(|| format!("cannot listen on {}", socket.display()))?;
    let ((answer, answers), fresh_sessions) = (mpsc::channel(1), watch::Sender::new(()));
    let announcing_since = Cell::new(Instant::now());
    let exabgp = Mutex::new(ExaBgp { answers, fence: Fence::default(), acknowledges: true });
    let accepted =
        stream::unfold(listener, async |listener| Some((listener.accept().await.ok()?.0, listener)));
    let serving = accepted.for_each_concurrent(MAX_CONTROLLERS, async |stream| {
        let served = serve(connection(stream), &exabgp, fresh_sessions.subscribe(), &announcing_since).await;
        if let Err(error) = served {
            tracing::warn!("dropped a controller: {error:#}");
        }
    });
    tokio::select! {
        () = serving => anyhow::bail!("cannot accept on {}", socket.display()),
        ended = ask_about_sessions(&exabgp) => ended,
        ended = read_answers(answer, &fresh_sessions, &announcing_since) => ended,
    }
}

async fn listen(socket: &Path) -> Result<UnixListener> {
    if fs::symlink_metadata(socket).is_ok_and(|found| found.file_type().is_socket()) {
        ensure!(UnixStream::connect(socket).await.is_err(), "another relay has it");
        fs::remove_file(socket)?;
    }
    let listener = UnixListener::bind(socket)?;
    fs::set_permissions(socket, Permissions::from_mode(0o660))?;
    Ok(listener)
}

/// Reads all the time, because ExaBGP blocks, BGP sessions and all, on a child that does not.
async fn read_answers(
    answer: mpsc::Sender<String>,
    fresh_sessions: &watch::Sender<()>,
    announcing_since: &Cell<Instant>,
) -> Result<()> {
    let (mut lines, mut sessions) = (BufReader::new(stdin()).lines(), Sessions::default());
    while let Some(line) = lines.next_line().await? {
        if line == "done" || line == "error" {
            _ = answer.try_send(line);
        } else if sessions.on_line(Instant::now(), announcing_since.get(), &line) {
            tracing::info!(
                "a BGP session has started afresh, so the controllers will announce their routes again"
            );
            fresh_sessions.send_replace(());
        }
    }
    Ok(())
}

async fn ask_about_sessions(exabgp: &Mutex<ExaBgp>) -> Result<()> {
    loop {
        sleep(ASK_EVERY).await;
        let mut exabgp = exabgp.lock().await;
        if !exabgp.fence.is_empty() {
            exabgp.tell(QUESTION).await?;
        }
    }
}

/// A controller takes the end of its connection as the sign to announce everything again.
async fn serve(
    mut controller: Connection,
    exabgp: &Mutex<ExaBgp>,
    mut fresh_sessions: watch::Receiver<()>,
    announcing_since: &Cell<Instant>,
) -> Result<()> {
    loop {
        let text = tokio::select! {
            _ = fresh_sessions.changed() => None,
            text = controller.next() => text.transpose()?,
        };
        let Some(text) = text else { return Ok(()) };
        // Answers do not say what they answer, so one line is in flight at a time.
        let (line, mut exabgp) = (text.parse()?, exabgp.lock().await);
        if exabgp.fence.is_empty() {
            announcing_since.set(Instant::now());
        }
        let answer = exabgp.obey(&line).await?;
        drop(exabgp);
        controller.send(answer).await?;
    }
}

struct ExaBgp {
    answers: mpsc::Receiver<String>,
    fence: Fence,
    /// False from a missing answer until the next that comes. With `api.ack` off there is none.
    acknowledges: bool,
}

impl ExaBgp {
    async fn obey(&mut self, line: &Line) -> Result<String> {
        if !self.fence.admits(line) {
            let what = line.what.trim_start_matches("route ");
            tracing::info!("kept {what}: it was announced for a newer attack than its withdrawal names");
            return Ok("done".into());
        }
        self.tell(&line.for_exabgp()).await
    }

    /// A line that gets no answer counts as done: it is in ExaBGP's pipe, and only ExaBGP's end loses it.
    async fn tell(&mut self, text: &str) -> Result<String> {
        self.acknowledges |= self.answers.try_recv().is_ok();
        let mut exabgp = stdout();
        exabgp.write_all(format!("{text}\n").as_bytes()).await?;
        exabgp.flush().await?;
        if self.acknowledges {
            match timeout(ANSWER_WITHIN, self.answers.recv()).await {
                Ok(answer) => return answer.context("ExaBGP went away"),
                Err(_) => {
                    tracing::warn!("ExaBGP did not acknowledge a line; not waiting until it does again")
                }
            }
        }
        self.acknowledges = false;
        Ok("done".into())
    }
}

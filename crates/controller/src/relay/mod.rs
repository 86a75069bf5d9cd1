//! Joins a Unix socket to ExaBGP, which talks only to its own children, on their standard streams.
//!
//! The controller is not that child itself, because ExaBGP would end its other outputs with every
//! restart, and ExaBGP exits when a child dies six times in a minute.

mod order;

use std::fs::{self, Permissions};
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use futures_util::{SinkExt, StreamExt, stream};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, stdin, stdout};
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::{Mutex, mpsc};
use tokio_util::codec::{Framed, LinesCodec};

use self::order::Fence;
pub use self::order::Order;

const MAX_LINE_BYTES: usize = 4_096;
const MAX_CONTROLLERS: usize = 16;

/// An [`Order`] goes one way, and ExaBGP's answer, `done` or `error`, comes back.
pub type Connection = Framed<UnixStream, LinesCodec>;

pub fn connection(stream: UnixStream) -> Connection {
    Framed::new(stream, LinesCodec::new_with_max_length(MAX_LINE_BYTES))
}

/// Runs until ExaBGP closes standard input.
pub async fn run(socket: &Path) -> Result<()> {
    let listener = listen(socket).await.with_context(|| format!("cannot listen on {}", socket.display()))?;
    let (answer, answers) = mpsc::channel(1);
    let exabgp = Mutex::new(ExaBgp { answers, fence: Fence::default() });
    let accepted =
        stream::unfold(listener, async |listener| Some((listener.accept().await.ok()?.0, listener)));
    let serving = accepted.for_each_concurrent(MAX_CONTROLLERS, async |stream| {
        if let Err(error) = serve(connection(stream), &exabgp).await {
            tracing::warn!("dropped a controller: {error:#}");
        }
    });
    tokio::select! {
        () = serving => anyhow::bail!("cannot accept on {}", socket.display()),
        ended = read_answers(answer) => ended,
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
async fn read_answers(answer: mpsc::Sender<String>) -> Result<()> {
    let mut lines = BufReader::new(stdin()).lines();
    while let Some(line) = lines.next_line().await? {
        if line == "done" || line == "error" {
            _ = answer.try_send(line);
        }
    }
    Ok(())
}

async fn serve(mut controller: Connection, exabgp: &Mutex<ExaBgp>) -> Result<()> {
    while let Some(line) = controller.next().await.transpose()? {
        // Answers do not say what they answer, so one line is in flight at a time.
        let answer = exabgp.lock().await.obey(&line.parse()?).await?;
        controller.send(answer).await?;
    }
    Ok(())
}

struct ExaBgp {
    answers: mpsc::Receiver<String>,
    fence: Fence,
}

impl ExaBgp {
    async fn obey(&mut self, order: &Order) -> Result<String> {
        if !self.fence.admits(order) {
            tracing::info!(
                "kept {}: it was announced for a newer attack than its withdrawal names",
                order.prefix
            );
            return Ok("done".into());
        }
        let mut exabgp = stdout();
        exabgp.write_all(format!("{}\n", order.for_exabgp()).as_bytes()).await?;
        exabgp.flush().await?;
        self.answers.recv().await.context("ExaBGP went away")
    }
}

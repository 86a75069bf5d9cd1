//! The speaker's end of the controller's socket.

use std::convert::Infallible;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use floodwatch_routes::{Notice, Session, Tables, Update, listen, split};
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::timeout;
use tracing::warn;

use crate::speaker::Gap;

/// How long to wait when the process is out of files or memory.
const RETRY: Duration = Duration::from_millis(100);
const CHECK_PATH_EVERY: Duration = Duration::from_millis(500);

/// The socket lies in the controller's state folder, which may be emptied or restored while the speaker runs.
pub struct Listener {
    socket: UnixListener,
    path: PathBuf,
    identity: Option<(u64, u64)>,
}

impl Listener {
    pub async fn bind(path: PathBuf) -> Result<Self> {
        Ok(Self { socket: listen(&path).await?, identity: identity(&path), path })
    }

    async fn accept(&mut self) -> UnixStream {
        loop {
            match timeout(CHECK_PATH_EVERY, self.socket.accept()).await {
                Ok(Ok((stream, _))) => return stream,
                Ok(Err(_)) => tokio::time::sleep(RETRY).await,
                Err(_) if self.identity.is_some() && identity(&self.path) == self.identity => {}
                // It fails until the folder is back.
                Err(_) => _ = Self::bind(self.path.clone()).await.map(|again| *self = again),
            }
        }
    }
}

fn identity(file: &Path) -> Option<(u64, u64)> {
    file.metadata().ok().map(|found| (found.dev(), found.ino()))
}

pub enum Request {
    Tables(oneshot::Sender<Tables>),
    Apply(Update, oneshot::Sender<Result<(), Gap>>),
}

pub async fn serve(
    mut listener: Listener,
    requests: mpsc::Sender<Request>,
    sessions: watch::Receiver<Vec<Session>>,
) -> Infallible {
    loop {
        tokio::spawn(converse(listener.accept().await, requests.clone(), sessions.clone()));
    }
}

/// Reading never waits for writing. A controller that is slow to read gets only the newest of each notice.
async fn converse(
    stream: UnixStream,
    requests: mpsc::Sender<Request>,
    mut sessions: watch::Receiver<Vec<Session>>,
) -> Result<()> {
    let (mut updates, mut notices) = split::<Update, Notice>(stream);
    let (answer, tables) = oneshot::channel();
    requests.send(Request::Tables(answer)).await?;
    let hello = Notice::Hello { tables: tables.await? };
    let (acknowledge, mut acknowledged) = watch::channel(0);
    let read = async {
        let mut last = None;
        while let Some(update) = updates.receive().await? {
            let (number, (answer, outcome)) = (update.number(), oneshot::channel());
            ensure!(update.follows(last.replace(number)), "an update before number {number} is missing");
            requests.send(Request::Apply(update, answer)).await?;
            ensure!(outcome.await?.is_ok(), "another controller has sent a snapshot since");
            acknowledge.send_replace(number);
        }
        Ok(())
    };
    let write = async {
        let mut notice = hello;
        sessions.mark_changed();
        loop {
            notices.send(&notice).await?;
            notice = tokio::select! {
                biased;
                changed = acknowledged.changed() => {
                    changed.map(|()| Notice::Acknowledged { number: *acknowledged.borrow_and_update() })?
                }
                changed = sessions.changed() => changed.map(|()| Notice::Sessions(sessions.borrow_and_update().clone()))?,
            };
        }
    };
    tokio::select! {
        outcome = read => outcome.inspect_err(|error| warn!("hanging up on a controller: {error:#}")),
        outcome = write => outcome,
    }
}

#[cfg(test)]
#[tokio::test]
async fn a_socket_that_vanished_just_as_it_was_bound_is_bound_again() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("socket");
    let socket = listen(&path).await.unwrap();
    std::fs::remove_file(&path).unwrap();
    let mut listener = Listener { socket, identity: identity(&path), path: path.clone() };
    let connect = async {
        while UnixStream::connect(&path).await.is_err() {
            tokio::time::sleep(RETRY).await;
        }
    };
    timeout(Duration::from_secs(60), async { tokio::join!(listener.accept(), connect) }).await.unwrap();
}

//! The speaker's end of the controller's socket.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Result, ensure};
use floodwatch_routes::{Notice, Session, Tables, Update, split};
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::{mpsc, oneshot, watch};
use tracing::warn;

use crate::speaker::Gap;

/// How long to wait when the process is out of files or memory.
const RETRY: Duration = Duration::from_millis(100);

pub enum Request {
    Tables(oneshot::Sender<Tables>),
    Apply(Update, oneshot::Sender<Result<(), Gap>>),
}

pub async fn serve(
    listener: UnixListener,
    requests: mpsc::Sender<Request>,
    sessions: watch::Receiver<Vec<Session>>,
) -> Infallible {
    loop {
        match listener.accept().await {
            Ok((stream, _)) => drop(tokio::spawn(converse(stream, requests.clone(), sessions.clone()))),
            Err(_) => tokio::time::sleep(RETRY).await,
        }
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

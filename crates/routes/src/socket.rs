//! Messages on a Unix socket, as one line of JSON each.

use std::fs::{self, Permissions};
use std::marker::PhantomData;
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use futures_util::StreamExt;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::AsyncWriteExt;
use tokio::net::unix::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{UnixListener, UnixStream};
use tokio_util::codec::{FramedRead, LinesCodec};

/// The name of the speaker's socket in the controller's state folder.
pub const SPEAKER_SOCKET: &str = "bgp.sock";
/// A snapshot of some four million routes.
const MAX_MESSAGE_BYTES: usize = 1 << 30;

/// Takes the place of a socket that a dead process has left. The new one is open to its owner's group.
pub async fn listen(socket: &Path) -> Result<UnixListener> {
    let bind = async {
        if fs::symlink_metadata(socket).is_ok_and(|found| found.file_type().is_socket()) {
            ensure!(UnixStream::connect(socket).await.is_err(), "another process has it");
            fs::remove_file(socket)?;
        }
        let listener = UnixListener::bind(socket)?;
        fs::set_permissions(socket, Permissions::from_mode(0o660))?;
        Ok(listener)
    };
    bind.await.with_context(|| format!("cannot listen on {}", socket.display()))
}

pub fn split<In, Out>(stream: UnixStream) -> (Receiver<In>, Sender<Out>) {
    let (reading, writing) = stream.into_split();
    let lines = FramedRead::new(reading, LinesCodec::new_with_max_length(MAX_MESSAGE_BYTES));
    (Receiver { lines, message: PhantomData }, Sender { writing, message: PhantomData })
}

pub struct Receiver<T> {
    lines: FramedRead<OwnedReadHalf, LinesCodec>,
    message: PhantomData<fn() -> T>,
}

impl<T: DeserializeOwned> Receiver<T> {
    /// None once the other side has hung up. Safe to cancel.
    pub async fn receive(&mut self) -> Result<Option<T>> {
        let Some(line) = self.lines.next().await else { return Ok(None) };
        serde_json::from_str(&line?).map(Some).context("the other side is not of this release")
    }
}

pub struct Sender<T> {
    writing: OwnedWriteHalf,
    message: PhantomData<fn(T)>,
}

impl<T: Serialize> Sender<T> {
    /// If it is cancelled, the connection must be dropped.
    pub async fn send(&mut self, message: &T) -> Result<()> {
        let mut line = serde_json::to_vec(message)?;
        line.push(b'\n');
        Ok(self.writing.write_all(&line).await?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BLACKHOLE, Change, FlowAction, FlowRule, Match, Route, Table, Tables, UnicastRoute, Update};

    #[tokio::test]
    async fn a_snapshot_and_a_difference_give_the_far_end_the_same_tables() {
        let (peer, prefix) = ("[2001:db8::1]:179".parse().unwrap(), "203.0.113.7/32".parse().unwrap());
        let blackhole = Route::Unicast(UnicastRoute {
            prefix,
            next_hop: [192, 0, 2, 99].into(),
            local_preference: None,
            communities: BLACKHOLE.into(),
            is_blackhole: true,
        });
        let rule = Route::Flowspec(FlowRule {
            destination: prefix,
            filter: Match { source_port: Some(123.into()), ..Match::default() },
            action: FlowAction::Limit { rate_bps: 1_000_000 },
            communities: [].into(),
        });
        let changes = vec![
            Change::Withdraw { peer, target: blackhole.target() },
            Change::Announce { peer, route: rule.clone() },
        ];
        let difference = Update::Difference { number: 8, changes };
        let tables = Tables::from([(peer, Table::from_iter([blackhole]))]);

        let (near, far) = UnixStream::pair().unwrap();
        let ((_, mut sender), (mut receiver, _)) = (split::<(), Update>(near), split::<Update, ()>(far));
        sender.send(&Update::Snapshot { number: 7, peers: Vec::new(), tables }).await.unwrap();
        sender.send(&difference).await.unwrap();
        drop(sender);
        let (mut copy, mut last) = (Tables::new(), None);
        while let Some(update) = receiver.receive().await.unwrap() {
            assert!(update.follows(last.replace(update.number())));
            update.apply_to(&mut copy);
        }
        assert_eq!(copy, Tables::from([(peer, Table::from_iter([rule]))]));
        assert!(!difference.follows(None) && !difference.follows(Some(6)));
    }
}

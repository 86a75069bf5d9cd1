//! A syslog line for each attack that begins, changes or ends, and for each thing that another output has done.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::PathBuf;

use anyhow::{Context, Result};
use floodwatch_client::{clock, table, words};
use floodwatch_config::Address;
use floodwatch_daemon::dns;
use tokio::net::{UdpSocket, UnixDatagram};
use tokio::sync::Mutex;

use crate::event::News;

/// The facility `daemon`, with each severity.
const WARNING: u8 = 3 * 8 + 4;
const NOTICE: u8 = 3 * 8 + 5;
/// What every receiver should take (RFC 5426, section 3.2).
const MAX_BYTES: usize = 2_048;

pub enum Syslog {
    /// Lines take turns, so that a daemon which has stopped reading ties up one socket.
    Local(PathBuf, Mutex<()>),
    Remote(Address),
}

impl Syslog {
    pub async fn deliver(&self, news: &News) -> Result<()> {
        let News::Verdict(verdict) = news else { return Ok(()) };
        for line in table::verdict_lines(verdict) {
            self.send(if line.contains(" ATTACK ") { WARNING } else { NOTICE }, "verdict", &line).await?;
        }
        Ok(())
    }

    pub async fn mention(&self, output: &str, news: &News) -> Result<()> {
        self.send(NOTICE, news.name(), &format!("{news} at {output}")).await
    }

    async fn send(&self, priority: u8, id: &str, text: &str) -> Result<()> {
        let (pid, text) = (std::process::id(), words::printable(text));
        let cut = |line: &String| line.floor_char_boundary(MAX_BYTES);
        match self {
            // What listens on /dev/log adds the time and the host, and journald reads no other form.
            Self::Local(path, turn) => {
                let line = format!("<{priority}>floodwatch[{pid}]: {text}");
                let (_turn, socket) = (turn.lock().await, UnixDatagram::unbound()?);
                // Only a connected socket can wait for room. Any other always seems to have some.
                socket.connect(path).with_context(|| format!("no syslog at {}", path.display()))?;
                socket.send(&line.as_bytes()[..cut(&line)]).await?;
            }
            // RFC 5424.
            Self::Remote(address) => {
                let (time, host) = (words::timestamp(clock::now().wall), host_name());
                let line = format!("<{priority}>1 {time:.3} {host} floodwatch {pid} {id} - {text}");
                let to = *dns::lookup(address).await?.first().context("the name has no address")?;
                let any =
                    if to.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
                UdpSocket::bind(SocketAddr::new(any, 0))
                    .await?
                    .send_to(&line.as_bytes()[..cut(&line)], to)
                    .await?;
            }
        }
        Ok(())
    }
}

pub fn host_name() -> String {
    let name = nix::unistd::gethostname().unwrap_or_default().to_string_lossy().into_owned();
    if floodwatch_model::mitigation::is_controller_name(&name) { name } else { "localhost".into() }
}

#[cfg(test)]
#[tokio::test]
async fn a_daemon_that_does_not_read_ties_up_one_socket() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("log");
    let _daemon = UnixDatagram::bind(&path).unwrap();
    let syslog = Syslog::Local(path, Mutex::default());
    let files = || std::fs::read_dir("/proc/self/fd").unwrap().count();
    let mut lines = Vec::from_iter((0..900).map(|_| Box::pin(syslog.send(NOTICE, "id", "text"))));
    let before = files();
    for line in &mut lines {
        _ = futures_util::FutureExt::now_or_never(line);
    }
    // Other tests open a few files meanwhile.
    assert!(files() < before + 200);
}

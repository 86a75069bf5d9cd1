//! A speaker in this process, its controller's socket, and routes to give it.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::net::{IpAddr, TcpStream};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::process::Command;
use std::sync::mpsc;

use floodwatch_bgp::{Settings, run_until};
use floodwatch_routes::*;
use tempfile::TempDir;
use tokio::runtime::{Builder, Runtime};

use crate::support::{PATIENCE, PAUSE, Process, enter_private_network, eventually, ip, poll, wait_for};

pub const ROUTER: &str = "192.0.2.1";
pub const SPEAKER: &str = "192.0.2.2";
pub const ROUTER_6: &str = "2001:db8:ffff::1";
pub const SPEAKER_6: &str = "2001:db8:ffff::2";
pub const ROUTER_AS: u32 = 64_500;
pub const OTHER_AS: u32 = 4_200_000_000;
pub const METRICS: &str = "127.0.0.1:7400";

pub struct Lab {
    folder: TempDir,
    pub peer: PeerSettings,
}

impl Lab {
    pub fn new(local_as: u32) -> Self {
        enter_private_network();
        for address in [ROUTER, SPEAKER, ROUTER_6, SPEAKER_6] {
            ip(&format!("address add {address} dev lo"));
        }
        let router: IpAddr = ROUTER.parse().unwrap();
        let mut peer = PeerSettings::new((router, 179).into(), local_as, ROUTER_AS, SPEAKER.parse().unwrap());
        peer.local_address = SPEAKER.parse().ok();
        Self { folder: TempDir::new().unwrap(), peer }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn write(&self, name: &str, text: &str) -> PathBuf {
        std::fs::write(self.path(name), text).unwrap();
        self.path(name)
    }

    fn command(&self, words: &[&str]) -> Command {
        let mut command = Command::new(words[0]);
        command.args(&words[1..]).current_dir(&self.folder);
        command
    }

    pub fn start_router(&self, line: &str) -> Process {
        let log = File::create(self.path("router.log")).unwrap();
        Process::start(
            self.command(&Vec::from_iter(line.split(' '))).stdout(log.try_clone().unwrap()).stderr(log),
        )
    }

    pub fn ask(&self, words: &[&str]) -> String {
        String::from_utf8(self.command(words).output().unwrap().stdout).unwrap()
    }

    #[track_caller]
    pub fn ask_until(&self, words: &[&str], is_right: impl Fn(&str) -> bool) {
        let answer = || self.command(words).output().ok().filter(|output| output.status.success());
        if poll(PAUSE, || answer().filter(|output| is_right(&String::from_utf8_lossy(&output.stdout))))
            .is_none()
        {
            panic!("{}\n{}", self.ask(words), std::fs::read_to_string(self.path("router.log")).unwrap());
        }
    }

    pub fn start_speaker(&self) -> Speaker {
        // A program that another test is just starting holds copies of a crashed speaker's sockets until its exec.
        wait_for("the last speaker's sockets to close", || {
            UnixStream::connect(self.path("state").join(SPEAKER_SOCKET)).is_err()
                && TcpStream::connect(METRICS).is_err()
        });
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let settings = Settings {
            state_dir: self.path("state"),
            peers: vec![self.peer.clone()],
            metrics: METRICS.parse().ok(),
        };
        runtime.spawn(async { run_until(settings, std::future::pending()).await.unwrap() });
        let socket = eventually("the speaker's socket", || {
            UnixStream::connect(self.path("state").join(SPEAKER_SOCKET)).ok()
        });
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        Speaker { runtime, socket: BufReader::new(socket), peer: self.peer.clone(), number: 0 }
    }
}

/// Dropping it is a crash: its tasks end wherever they are.
pub struct Speaker {
    runtime: Runtime,
    socket: BufReader<UnixStream>,
    pub peer: PeerSettings,
    number: u64,
}

impl Speaker {
    /// Its sockets stay open, but it does nothing until the result is dropped.
    pub fn hang(&self) -> mpsc::Sender<()> {
        let (hold, release) = mpsc::channel();
        self.runtime.spawn(async move { release.recv() });
        hold
    }

    pub fn send(&mut self, update: Update) {
        self.number = update.number();
        writeln!(self.socket.get_ref(), "{}", serde_json::to_string(&update).unwrap()).unwrap();
    }

    pub fn send_table(&mut self, table: &Table) {
        let (peers, tables) = (vec![self.peer.clone()], [(self.peer.address, table.clone())].into());
        self.send(Update::Snapshot { number: self.number + 1, peers, tables });
    }

    pub fn send_changes(&mut self, changes: Vec<Change>) {
        self.send(Update::Difference { number: self.number + 1, changes });
    }

    fn until_session(&mut self, is_right: impl Fn(&SessionState) -> bool) {
        let mut notices =
            (&mut self.socket).lines().map(|line| serde_json::from_str(&line.unwrap()).unwrap());
        let is_awaited =
            |notice| matches!(&notice, Notice::Sessions(all) if all.iter().any(|one| is_right(&one.state)));
        assert!(notices.any(is_awaited), "the speaker hung up");
    }

    pub fn until_all_is_sent(&mut self) {
        let latest = Some(self.number);
        self.until_session(
            |state| matches!(state, SessionState::Established { sent_number, .. } if *sent_number == latest),
        );
    }

    pub fn until_down_because(&mut self, words: &str) {
        self.until_session(|state| matches!(state, SessionState::Down { reason } if reason.contains(words)));
    }
}

pub fn route(prefix: &str, is_blackhole: bool) -> Route {
    let next_hop = if prefix.contains(':') { "2001:db8:ffff::66" } else { "192.0.2.66" };
    let own = [Community::Standard(64_500, 10), Community::Large(OTHER_AS, 1, 2)];
    Route::Unicast(UnicastRoute {
        prefix: prefix.parse().unwrap(),
        next_hop: next_hop.parse().unwrap(),
        local_preference: Some(200),
        communities: if is_blackhole { BLACKHOLE.into() } else { own.into() },
        is_blackhole,
    })
}

pub fn rule(destination: &str, filter: Match, action: FlowAction) -> Route {
    Route::Flowspec(FlowRule {
        destination: destination.parse().unwrap(),
        filter,
        action,
        communities: [].into(),
    })
}

pub fn ntp() -> Match {
    Match {
        protocol: Some(Protocol::Udp),
        source_port: Some(123.into()),
        longer_than: Some(300),
        ..Match::default()
    }
}

/// Every family, component and action.
pub fn assortment() -> Table {
    let syn = Match { protocol: Some(Protocol::Tcp), tcp_flags: Some(TcpFlags::Syn), ..Match::default() };
    let fragments = Match { protocol: Some(Protocol::Udp), fragment: true, ..Match::default() };
    Table::from_iter([
        route("203.0.113.0/24", false),
        route("203.0.113.7/32", true),
        route("2001:db8:7::/48", false),
        rule("203.0.113.8/32", syn, FlowAction::Limit { rate_bps: 8_000_000 }),
        rule("203.0.113.8/32", fragments, FlowAction::Discard),
        rule("2001:db8:7::8/128", ntp(), FlowAction::Discard),
    ])
}

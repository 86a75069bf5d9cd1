//! One vantage between a mock router and a mock judge.

use std::io::{BufRead, BufReader};
use std::net::{SocketAddr, UdpSocket};
use std::process::Stdio;
use std::time::{Duration, Instant, SystemTime};

use floodwatch_config::{VantageFile, write_toml};
use floodwatch_model::keys::SenderKey;
use floodwatch_model::link::{Abstention, Alarm, LinkReport};
use floodwatch_model::time::{LEASE, UnixMs};
use floodwatch_model::wire::calm::Calm;
use floodwatch_model::wire::note::Note;
use floodwatch_model::wire::{self, Envelope, Header, Kind, links};
use nix::sys::signal::Signal;
use tempfile::TempDir;

use crate::{Process, floodwatch, init, wait_for};

#[derive(Clone, Copy, PartialEq)]
pub enum Traffic {
    Calm,
    Flood,
    /// The flood, marked as dropped.
    Dropped,
    /// Calm, from an address that is not the exporter's.
    Foreign,
    /// Only the counters of a port that carries nothing.
    Idle,
}

#[derive(Debug)]
struct Report {
    end: UnixMs,
    link: LinkReport,
}

struct Rig {
    dir: TempDir,
    judge: UdpSocket,
    key: SenderKey,
    vantage: Process,
    sflow: SocketAddr,
    /// The router takes one sample of each kind a millisecond, counted from here.
    began: Instant,
}

impl Rig {
    fn new() -> Self {
        let (dir, deployment) = init("--regions 1");
        let judge = UdpSocket::bind("127.0.0.1:0").unwrap();
        judge.set_nonblocking(true).unwrap();
        let id = deployment.topology().cells()[0].roster[0].vantage;
        let mut file = VantageFile::load(&deployment.vantage_path(id)).unwrap();
        file.judges = vec![judge.local_addr().unwrap().to_string().try_into().unwrap()];
        write_toml(&dir.path().join("lone.toml"), &file).unwrap();
        let (vantage, sflow) = start(&dir);
        Self { dir, judge, key: file.key.into(), vantage, sflow, began: Instant::now() }
    }

    /// Plays the traffic until a report about it is `wanted`.
    fn play_until(&self, traffic: Traffic, what: &str, mut wanted: impl FnMut(&Report) -> bool) -> Report {
        let router = if traffic == Traffic::Foreign { "127.0.0.2:0" } else { "127.0.0.1:0" };
        let router = UdpSocket::bind(router).unwrap();
        let (from, mut sent) = (UnixMs::from(SystemTime::now()), self.began.elapsed().as_millis() as u32);
        wait_for(what, || {
            let due = self.began.elapsed().as_millis() as u32;
            for sequence in sent..due {
                router.send_to(&datagram(sequence, traffic), self.sflow).unwrap();
            }
            sent = due;
            std::iter::from_fn(|| self.receive())
                .flatten()
                .filter(|report| report.end > from)
                .find(&mut wanted)
        })
    }

    /// The next page's link report, if it has one. The judge says that no alarm is open.
    fn receive(&self) -> Option<Option<Report>> {
        let (mut page, mut answer, mut report) = ([0; wire::MAX_LEN], [0; wire::MAX_LEN], None);
        let (len, vantage) = self.judge.recv_from(&mut page).ok()?;
        let envelope = Envelope::parse(&page[..len]).unwrap();
        let room = &mut [0; _];
        let (header, body) = (envelope.header, envelope.open(&self.key, room).unwrap());
        if header.asks_for_note {
            let note = Note { alarm: Some(Alarm::Closed), ..Note::default() };
            let sealed =
                Header { kind: Kind::Note, ..header }.seal(&self.key, &mut answer, |it| note.write(it));
            self.judge.send_to(sealed, vantage).unwrap();
        }
        if header.kind == Kind::Links {
            // As at a judge, a late report counts for nothing.
            let fresh = |age, link| {
                (age < LEASE.as_millis() as u64).then(|| Report { end: UnixMs(header.stamp.0 - age), link })
            };
            let body = Calm::read(body).unwrap().1;
            links::read(body, |_, age, link| report = fresh(age, link)).unwrap();
        }
        Some(report)
    }
}

impl Rig {
    /// Whether the pages that it recalls of that time have the flood's victim.
    fn recalls_the_flood(&self, from: UnixMs, until: UnixMs) -> bool {
        let (mut cursor, mut has_victim, buffer) = (0, false, &mut [0; wire::MAX_LEN]);
        wait_for("the end of a recall", || {
            while let Ok((len, vantage)) = self.judge.recv_from(buffer) {
                let page = Envelope::parse(&buffer[..len]).unwrap();
                if page.header.kind == Kind::Links {
                    let write = |it: &mut [u8]| {
                        postcard::to_slice(&(from, until, cursor, 64_u32, false), it).unwrap().len()
                    };
                    let header = Header { kind: Kind::Recall, ..page.header };
                    self.judge.send_to(header.seal(&self.key, &mut [0; _], write), vantage).unwrap();
                } else if page.header.kind == Kind::Recalled {
                    let room = &mut [0; _];
                    let ((tag, answered, step, _), records): ((u16, u64, u64, UnixMs), _) =
                        postcard::take_from_bytes(page.open(&self.key, room).unwrap()).unwrap();
                    // Answers to the recall before this one may still be on their way.
                    if tag != until.0 as u16 {
                        continue;
                    }
                    has_victim |= records.windows(4).any(|it| it == [203, 0, 113, 7]);
                    cursor += if answered == cursor { step } else { 0 };
                    if records.is_empty() && answered == cursor {
                        return Some(has_victim);
                    }
                }
            }
            None
        })
    }
}

fn start(dir: &TempDir) -> (Process, SocketAddr) {
    let mut command = floodwatch(dir.path(), "vantage --config lone.toml --sflow 127.0.0.1:0");
    let mut vantage = Process::start(command.stderr(Stdio::piped()));
    let mut lines = BufReader::new(vantage.0.stderr.as_mut().unwrap()).lines();
    let address = lines.find_map(|line| line.unwrap().split(' ').find_map(|word| word.parse().ok()));
    (vantage, address.expect("it logs its address"))
}

/// A TCP packet to some customer and, in a flood, ten times as many SYNs to 203.0.113.7, as decoded records.
pub fn datagram(sequence: u32, traffic: Traffic) -> Vec<u8> {
    let sample = |rate, size, destination, flags, output| {
        [
            1,
            72,
            sequence,
            1,
            rate,
            0,
            0,
            1,
            output,
            1,
            3,
            32,
            size,
            6,
            sequence,
            destination,
            40_000,
            443,
            flags,
            0,
        ]
    };
    let flood = matches!(traffic, Traffic::Flood | Traffic::Dropped);
    // Format 1 is a discard, and 258 says that an access list made it.
    let output = if traffic == Traffic::Dropped { 1 << 30 | 258 } else { 2 };
    let mut words = vec![5, 1, 1, 0, sequence, 0, if flood { 11 } else { 1 }];
    if traffic == Traffic::Idle {
        words.extend([2, 108, sequence, 1, 1, 1, 88, 1].into_iter().chain([0; 21]));
    } else {
        words.extend(sample(100, 1000, 0xc612_0000 | (sequence % 256) << 8, 0x10, 2));
    }
    words.extend(sample(100, 40, 0xcb00_7107, 0x02, output).repeat(if flood { 10 } else { 0 }));
    words.into_iter().flat_map(u32::to_be_bytes).collect()
}

fn votes(report: &Report) -> bool {
    matches!(report.link, LinkReport::Voting { .. })
}

fn is_witness(report: &Report) -> bool {
    matches!(report.link, LinkReport::Voting { anomalous: 1.., .. })
}

fn is_calm(report: &Report) -> bool {
    votes(report) && !is_witness(report)
}

#[test]
fn a_restart_in_mid_flood_does_not_learn_the_flood() {
    let mut rig = Rig::new();
    rig.play_until(Traffic::Calm, "a calm report", is_calm);
    rig.play_until(Traffic::Flood, "a witness", is_witness);
    assert!(rig.vantage.stop());
    (rig.vantage, rig.sflow) = start(&rig.dir);
    assert!(!is_calm(&rig.play_until(Traffic::Flood, "a vote", votes)));
}

#[test]
fn a_flood_is_recalled_after_a_restart_or_from_memory_if_the_ring_cannot_be_written() {
    for has_disk in [true, false] {
        let (mut rig, began) = (Rig::new(), UnixMs::from(SystemTime::now()));
        if !has_disk {
            assert!(rig.vantage.stop());
            let ring = rig.dir.path().join("lone.baseline.ring");
            _ = std::fs::remove_dir_all(&ring);
            std::fs::write(ring, "no folder").unwrap();
            (rig.vantage, rig.sflow) = start(&rig.dir);
        }
        let calm_until = rig.play_until(Traffic::Calm, "a calm report", is_calm).end - 2 * LEASE;
        let flooded_until = rig.play_until(Traffic::Flood, "a witness", is_witness).end;
        if has_disk {
            assert!(rig.vantage.stop());
            (rig.vantage, rig.sflow) = start(&rig.dir);
        }
        assert!(!rig.recalls_the_flood(began, calm_until));
        assert!(rig.recalls_the_flood(began, flooded_until));
    }
}

#[test]
fn a_vantage_that_hears_only_strangers_abstains() {
    let rig = Rig::new();
    rig.play_until(Traffic::Calm, "a calm report", is_calm);
    let mut reports = 0;
    rig.play_until(Traffic::Foreign, "some reports", |report| {
        assert_eq!(report.link, LinkReport::Abstaining(Abstention::NoSamples));
        reports += 1;
        reports == 20
    });
    rig.play_until(Traffic::Calm, "a calm report again", is_calm);
}

#[test]
fn a_feed_that_never_had_traffic_is_not_calm_and_does_not_learn_a_flood() {
    let rig = Rig::new();
    let learned = UnixMs::from(SystemTime::now()) + 3 * floodwatch_score::WARM_UP;
    rig.play_until(Traffic::Idle, "some reports with a baseline", |report| {
        assert_eq!(report.link, LinkReport::Abstaining(Abstention::NoSamples));
        report.end > learned
    });
    rig.play_until(Traffic::Flood, "a witness", is_witness);
    rig.play_until(Traffic::Idle, "a calm report", is_calm);
}

#[test]
fn the_backlog_after_a_pause_is_no_flood() {
    let rig = Rig::new();
    rig.play_until(Traffic::Calm, "a calm report", is_calm);
    rig.vantage.signal(Signal::SIGSTOP);
    let until = UnixMs::from(SystemTime::now()) + Duration::from_secs(3);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            std::thread::sleep(Duration::from_millis(700));
            rig.vantage.signal(Signal::SIGCONT);
        });
        rig.play_until(Traffic::Calm, "calm after the pause", |report| {
            assert!(!is_witness(report), "{report:?}");
            report.end > until && is_calm(report)
        });
    });
}

#[test]
fn listening_to_the_network_needs_an_exporter() {
    let (dir, deployment) = init("--regions 1");
    let id = deployment.topology().cells()[0].roster[0].vantage;
    let arguments = format!("vantage --config vantages/{id}.toml --sflow 0.0.0.0:0");
    let output = floodwatch(dir.path(), &arguments).output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("name the router with --exporter"));
}

//! A real exporter, real vantages and real servers.

use std::fs;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpStream, UdpSocket};
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use floodwatch_setup::Deployment;
use serde_json::{Value, json};

use crate::{PATIENCE, Process, enter_private_network, floodwatch, init, ip, wait_for};

const VANTAGES: u16 = 6;
const SINK_PORT: u16 = 9000;
const SFLOW_PORT: u16 = 6343;
const CALM_PPS: u32 = 10_000;
const FLOOD_PPS: u32 = 50_000;
const LONGEST_FLOOD: Duration = Duration::from_secs(10);

#[test]
#[ignore = "needs root, iproute2 and pmacct"]
fn sflow_from_pmacct_reads_clear_then_attack_then_unknown() {
    enter_private_network();
    ip("route add local 198.18.0.0/15 dev lo src 127.0.0.1");
    ip("route add local 203.0.113.0/24 dev lo src 127.0.0.1");
    let _sink = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, SINK_PORT)).unwrap();
    let (dir, deployment) = init(&format!("--regions 1 --vantages {VANTAGES}"));
    let _cluster = start_cluster(dir.path(), &deployment);
    let mut exporter = start_pmacct(dir.path());
    let api = deployment.cluster().servers[0].api.socket_addrs(|| None).unwrap()[0];
    let get = |path: &str| -> Option<Value> {
        let (mut stream, mut answer) = (TcpStream::connect(api).ok()?, String::new());
        write!(stream, "GET {path} HTTP/1.0\r\nHost: {api}\r\n\r\n").ok()?;
        stream.read_to_string(&mut answer).ok()?;
        serde_json::from_str(answer.split_once("\r\n\r\n")?.1).ok()
    };
    let wait_for_status = |status: &str| {
        let began = Instant::now();
        wait_for(status, || (get("/v1/regions")?["regions"][0]["status"] == status).then_some(()));
        println!("{status} after {:?}", began.elapsed());
    };
    let alarms = || {
        let path = format!("/v1/regions/{}/verdicts", deployment.topology().cells()[0].region);
        let verdicts = wait_for("the history", || get(&path)?["verdicts"].as_array().cloned());
        verdicts.into_iter().filter(|verdict| verdict["status"] == "attack").collect::<Vec<_>>()
    };

    let customer = |n: u32| (Ipv4Addr::new(198, 18, n as u8, 1), 100 + n as usize * 37 % 1200);
    while_sending(CALM_PPS, 4 * PATIENCE, customer, || {
        wait_for_status("clear");
        thread::sleep(Duration::from_secs(5));
        assert_eq!(alarms(), Vec::<Value>::new(), "lumps are no flood");

        while_sending(
            FLOOD_PPS,
            LONGEST_FLOOD,
            |_| (Ipv4Addr::new(203, 0, 113, 7), 20),
            || {
                wait_for_status("attack");
                let named = |alarm: &Value| alarm["evidence"]["targets"] != json!([]);
                println!("{}", wait_for("a target", || alarms().into_iter().find(named)));
            },
        );
        wait_for_status("clear");
        assert_eq!(alarms().last().unwrap()["evidence"]["targets"], json!(["203.0.113.0/24"]));

        exporter.stop();
        wait_for_status("unknown");
        thread::sleep(Duration::from_secs(3));
        assert_eq!(get("/v1/regions").unwrap()["regions"][0]["status"], "unknown", "silence is not calm");
    });
}

fn start_cluster(dir: &Path, deployment: &Deployment) -> Vec<Process> {
    let servers =
        deployment.cluster().servers.iter().map(|it| format!("server --config server-{}.toml", it.name));
    let seats = deployment.topology().cells().iter().flat_map(|cell| &cell.roster).zip(SFLOW_PORT..);
    let vantages = seats.map(|(seat, port)| {
        format!("vantage --config vantages/{}.toml --sflow 127.0.0.1:{port}", seat.vantage)
    });
    servers.chain(vantages).map(|arguments| Process::start(&mut floodwatch(dir, &arguments))).collect()
}

/// One probe for each vantage, each taking samples of its own.
fn start_pmacct(dir: &Path) -> Process {
    let probes: Vec<_> = (0..VANTAGES).map(|n| format!("sfprobe[p{n}]")).collect();
    let mut text = format!("pcap_interface: lo\npcap_filter: udp dst port {SINK_PORT}\nsampling_rate: 10\n");
    text += &format!("plugins: {}\n", probes.join(", "));
    text.extend((0..VANTAGES).map(|n| format!("sfprobe_receiver[p{n}]: 127.0.0.1:{}\n", SFLOW_PORT + n)));
    fs::write(dir.join("pmacctd.conf"), text).unwrap();
    Process::start(Command::new("pmacctd").current_dir(dir).args(["-f", "pmacctd.conf"]))
}

/// Sends `packet(n)`, a destination and a size, until `work` ends or `limit` has passed.
fn while_sending(pps: u32, limit: Duration, packet: fn(u32) -> (Ipv4Addr, usize), work: impl FnOnce()) {
    struct SetOnDrop<'a>(&'a AtomicBool);
    impl Drop for SetOnDrop<'_> {
        fn drop(&mut self) {
            self.0.store(true, Relaxed);
        }
    }
    let (done, began) = (AtomicBool::new(false), Instant::now());
    // A stream of equal packets from one source is a speed test or a tunnel.
    let sources = (1..=200).map(|host| UdpSocket::bind((Ipv4Addr::new(127, 0, 9, host), 0)).unwrap());
    let sources: Vec<_> = sources.collect();
    thread::scope(|scope| {
        scope.spawn(|| {
            let mut sent = 0;
            while !done.load(Relaxed) && began.elapsed() < limit {
                let due = (began.elapsed().as_secs_f64() * f64::from(pps)) as u32;
                // After a stall, sending all that is due would be a flood of its own.
                for n in sent.max(due.saturating_sub(pps / 100))..due {
                    let ((address, size), socket) = (packet(n), &sources[n as usize * 7 % sources.len()]);
                    socket.send_to(&[0; 1300][..size], (address, SINK_PORT)).unwrap();
                }
                sent = due;
                thread::sleep(Duration::from_micros(500));
            }
        });
        let _done = SetOnDrop(&done);
        work();
    });
}

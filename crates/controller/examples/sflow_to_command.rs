//! Times the whole path: from a flood's first sFlow datagram to the start of the controller's command.
//!
//! It starts three servers, a cell of vantages and a controller on loopback, and plays the routers itself.
//!
//!     sflow_to_command target/release/floodwatch [VANTAGES] [FLOODS]

use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::os::unix::net::UnixDatagram;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use anyhow::{Context, Result, bail, ensure};

/// How often each router sends a datagram.
const EXPORT_EVERY: Duration = Duration::from_millis(2);
const PATIENCE: Duration = Duration::from_secs(60);

fn main() -> Result<()> {
    let args: Vec<String> = env::args().skip(1).collect();
    let count = |at: usize, default| args.get(at).map_or(Ok(default), |text| text.parse::<u8>());
    match args.as_slice() {
        // The controller's command is this same program.
        [first, socket, call @ ..] if first == "--tell" => {
            Ok(UnixDatagram::unbound()?.send_to(call.join(" ").as_bytes(), socket).map(drop)?)
        }
        [binary, ..] => measure(&fs::canonicalize(binary)?, count(1, 12)?, count(2, 20)?),
        [] => bail!("usage: sflow_to_command FLOODWATCH [VANTAGES] [FLOODS]"),
    }
}

fn measure(binary: &Path, vantages: u8, floods: u8) -> Result<()> {
    ensure!(floods > 0, "there must be a flood to time");
    let dir = tempfile::tempdir()?;
    let calls = UnixDatagram::bind(dir.path().join("calls"))?;
    calls.set_nonblocking(true)?;
    let socket = UdpSocket::bind("127.0.0.1:0")?;
    let ports = (9_000..10_000).filter(|&port| is_free(port)).take(vantages.into());
    let collectors: Vec<_> = ports.map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port))).collect();
    let mut cluster = start(binary, dir.path(), &collectors)?;
    // Nothing is sent until every port has proved to be ours.
    thread::sleep(Duration::from_secs(1));
    for Process(child) in &mut cluster {
        ensure!(
            child.try_wait()?.is_none(),
            "a process ended:\n{}",
            fs::read_to_string(dir.path().join("log"))?
        );
    }
    let mut routers =
        Routers { socket, calls, collectors, sequence: 0, due: Instant::now(), worst_lag: Duration::ZERO };
    let mut times = Vec::new();
    let played = routers.play_until(None, "clear r0").and_then(|_| {
        (0..floods).map(|flood| Ipv4Addr::new(198, 19, flood, 0)).try_for_each(|target| {
            times.push(routers.play_until(Some(target), &format!("divert {target}/24"))?);
            routers.play_until(None, &format!("release {target}/24")).map(drop)
        })
    });
    println!("the routers were at most {:.0?} late", routers.worst_lag);
    if played.is_err() {
        Command::new(binary).args(["history", "--config", "site/reader.toml"]).current_dir(&dir).status()?;
        return played;
    }
    println!("{times:.0?}");
    times.sort();
    let (least, median, most) = (times[0], times[times.len() / 2], times[times.len() - 1]);
    println!("{vantages} vantages, {floods} floods: least {least:.0?}, median {median:.0?}, most {most:.0?}");
    Ok(())
}

/// Ports are picked below the range from which the vantages' own sockets get theirs.
fn is_free(port: u16) -> bool {
    UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).is_ok()
        && TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok()
}

struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

fn start(binary: &Path, dir: &Path, collectors: &[SocketAddr]) -> Result<Vec<Process>> {
    let spawn = |args: String| {
        let log = fs::File::options().append(true).create(true).open(dir.join("log"))?;
        let mut command = Command::new(binary);
        command.args(args.split(' ')).current_dir(dir).stdout(Stdio::null()).stderr(log);
        command.spawn().map(Process).context("cannot start floodwatch")
    };
    let base =
        (8_000..9_000).step_by(30).find(|&base| (base..base + 30).all(is_free)).context("no free ports")?;
    let init = format!("init site --regions 1 --vantages {} --base-port {base}", collectors.len());
    ensure!(spawn(init)?.0.wait()?.success(), "init failed: {}", fs::read_to_string(dir.join("log"))?);
    let output = format!("kind = 'command'\nprogram = {:?}\nargs = ['--tell', 'calls']", env::current_exe()?);
    fs::write(
        dir.join("rules.toml"),
        format!("allow = ['198.18.0.0/15']\nhold_s = 0\n[output.timer]\n{output}"),
    )?;

    let mut commands =
        vec!["controller --config site/reader.toml --rules rules.toml --state-dir state".to_owned()];
    commands.extend((0..3).map(|server| format!("server --config site/server-s{server}.toml")));
    for (file, collector) in fs::read_dir(dir.join("site/vantages"))?.zip(collectors) {
        commands.push(format!(
            "vantage --config site/vantages/{} --sflow {collector}",
            file?.file_name().display()
        ));
    }
    commands.into_iter().map(spawn).collect()
}

struct Routers {
    socket: UdpSocket,
    calls: UnixDatagram,
    collectors: Vec<SocketAddr>,
    sequence: u32,
    due: Instant,
    worst_lag: Duration,
}

impl Routers {
    /// Returns how long it took until the command was run with `call`. Any other diversion is an error.
    fn play_until(&mut self, flooded: Option<Ipv4Addr>, call: &str) -> Result<Duration> {
        let (mut began, mut buffer) = (None, [0; 128]);
        loop {
            let behind = Instant::now().checked_duration_since(self.due);
            if let Some(lag) = behind {
                self.worst_lag = self.worst_lag.max(lag);
                began.get_or_insert_with(Instant::now);
                self.export(flooded)?;
            }
            let took = began.map_or(Duration::ZERO, |began| began.elapsed());
            ensure!(took < PATIENCE, "gave up waiting for {call:?}");
            match self.calls.recv(&mut buffer).map(|len| String::from_utf8_lossy(&buffer[..len])) {
                Ok(heard) if heard == call => return Ok(took),
                Ok(heard) => {
                    ensure!(!heard.starts_with("divert") || call.contains(&heard[7..]), "wrong: {heard}")
                }
                Err(_) if behind.is_none() => thread::sleep(Duration::from_micros(200)),
                Err(_) => {}
            }
        }
    }

    /// Two samples of customers' TCP and, in a flood, ten of SYNs, all at 1 in 1,000.
    fn export(&mut self, flooded: Option<Ipv4Addr>) -> Result<()> {
        (self.sequence, self.due) = (self.sequence + 1, self.due + EXPORT_EVERY);
        let sequence = self.sequence;
        let sample = |bytes: u32, destination: u32, tcp_flags: u32| {
            let flow_sample = [1, 72, sequence, 1, 1_000, 0, 0, 1, 2, 1];
            [flow_sample, [3, 32, bytes, 6, sequence, destination, 40_000, 443, tcp_flags, 0]].concat()
        };
        let mut words = vec![5, 1, 1, 0, sequence, 0, if flooded.is_some() { 12 } else { 2 }];
        words.extend(sample(1_000, Ipv4Addr::new(198, 18, sequence as u8, 1).to_bits(), 0x10).repeat(2));
        words.extend(flooded.iter().flat_map(|target| sample(40, target.to_bits() + 7, 0x02).repeat(10)));
        let datagram: Vec<u8> = words.into_iter().flat_map(u32::to_be_bytes).collect();
        for collector in &self.collectors {
            self.socket.send_to(&datagram, collector)?;
        }
        Ok(())
    }
}

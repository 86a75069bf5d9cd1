//! What a server bears from its surroundings: crowds, probes, signals and a log that nobody reads.

mod support;

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixDatagram;
use std::process::Stdio;

use floodwatch_config::{ClusterFile, ServerConfig};
use floodwatch_setup::Deployment;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use support::{PATIENCE, Process, private_address, wait_for};
use tempfile::TempDir;

const STREAM: &str = "GET /v1/stream HTTP/1.1\r\n";

/// A cluster of one, which hears no vantage.
struct Server {
    process: Process,
    dir: TempDir,
    api: SocketAddr,
}

fn write(scheme: &str, api: SocketAddr) -> TempDir {
    let (dir, reports, peer) = (TempDir::new().unwrap(), private_address(), private_address());
    let cluster: ClusterFile = floodwatch_config::parse_toml(&format!(
        "name = 'test'\nrevision = 1\n[[cell]]\nname = 'c0'\nregion = 'r0'\nvantages = '1-4'\n\
         [[server]]\nname = 's0'\nmember = true\nreports = '{reports}'\npeer = '{peer}'\napi = '{scheme}://{api}'"
    ))
    .unwrap();
    Deployment::create(dir.path(), cluster).unwrap().write_all().unwrap();
    dir
}

impl Server {
    fn start(dir: TempDir, api: SocketAddr, log: Option<Stdio>) -> Self {
        let log = log.unwrap_or_else(|| File::create(dir.path().join("log")).unwrap().into());
        let process = Process::start(support::floodwatch(&dir, "server --config server-s0.toml").stderr(log));
        wait_for("the API to listen", || TcpStream::connect(api).is_ok());
        Self { process, dir, api }
    }

    fn plain(log: Option<Stdio>) -> Self {
        let (files, api) = (getrlimit(Resource::RLIMIT_NOFILE).unwrap().1, private_address());
        setrlimit(Resource::RLIMIT_NOFILE, files, files).unwrap();
        let server = Self::start(write("http", api), api, log);
        wait_for("it to be ready", || server.get("/readyz").contains(" 200 "));
        server
    }

    fn send(&self, request: &str) -> TcpStream {
        let mut tcp = TcpStream::connect(self.api).unwrap();
        tcp.set_read_timeout(Some(PATIENCE)).unwrap();
        _ = tcp.write_all(request.as_bytes());
        tcp
    }

    /// As `nc -N` asks.
    fn get(&self, path: &str) -> String {
        let tcp = self.send(&format!("GET {path} HTTP/1.0\r\n\r\n"));
        tcp.shutdown(Shutdown::Write).unwrap();
        io::read_to_string(tcp).unwrap()
    }

    fn subscribe(&self, headers: &str) -> Option<TcpStream> {
        let (mut tcp, mut status) = (self.send(&format!("{STREAM}{headers}\r\n")), [0; 12]);
        tcp.read_exact(&mut status).unwrap();
        status.ends_with(b"200").then_some(tcp)
    }

    fn signal(&self, signal: Signal) {
        kill(Pid::from_raw(self.process.0.id() as i32), signal).unwrap();
    }

    fn until_logged(&self, text: &str) {
        wait_for(text, || fs::read_to_string(self.dir.path().join("log")).unwrap().contains(text));
    }

    fn peak_memory_mb(&self) -> u64 {
        procfs::process::Process::new(self.process.0.id() as i32).unwrap().status().unwrap().vmhwm.unwrap()
            / 1000
    }
}

#[test]
#[ignore = "needs 10,000 open files"]
fn crowds_lock_out_neither_probes_nor_a_controller_and_take_bounded_memory() {
    let server = Server::plain(None);
    let unfinished = format!("{STREAM}x: {}", "x".repeat(60_000));
    let stalled = Vec::from_iter((0..4_000).map(|_| server.send(&unfinished)));
    assert!(server.get("/healthz").contains(" 200 "));
    assert!(server.peak_memory_mb() < 100, "{} MB", server.peak_memory_mb());
    drop(stalled);

    let streams = Vec::from_iter((0..4_200).filter_map(|_| server.subscribe("")));
    assert_eq!(streams.len(), 4_096);
    let _idle = Vec::from_iter((0..600).map(|_| server.send("GET")));
    assert!(server.get("/healthz").contains(" 200 ") && server.get("/metrics").contains("subscribers 4096"));
    assert!(server.subscribe("Floodwatch-Role: controller\r\n").is_some());
    let floodwatch =
        |arguments| support::floodwatch(&server.dir, arguments).output().unwrap().status.success();
    assert!(floodwatch("token add . alice --role read") && floodwatch("apply . --config admin.toml"));
    let alice = floodwatch_config::ClientFile::load(&server.dir.path().join("tokens/alice.toml")).unwrap();
    let alice = format!("Authorization: Bearer {}\r\n", alice.token.unwrap().expose());
    assert!(
        io::read_to_string(server.send(&format!("GET /v1/regions HTTP/1.0\r\n{alice}\r\n")))
            .unwrap()
            .contains(" 200 ")
    );
    assert!(server.subscribe(&format!("{alice}Floodwatch-Role: controller\r\n")).is_none());
    let token =
        floodwatch_config::ClientFile::load(&server.dir.path().join("admin.toml")).unwrap().token.unwrap();
    let request = format!(
        "GET /v1/replica/stream HTTP/1.1\r\nLast-Event-ID: test~0\r\nAuthorization: Bearer {}\r\n\r\n",
        token.expose()
    );
    assert_eq!(
        io::read_to_string(server.send(&request).take(12)).unwrap(),
        "HTTP/1.1 200",
        "a hub is locked out"
    );
    server.until_logged("at its limit of event streams");
}

#[test]
fn a_log_that_nobody_reads_stops_neither_the_server_nor_its_exit() {
    let (_unread, pipe) = io::pipe().unwrap();
    let size = nix::fcntl::fcntl(&pipe, nix::fcntl::FcntlArg::F_GETPIPE_SZ).unwrap();
    (&pipe).write_all(&vec![b'.'; size as usize]).unwrap();
    let mut server = Server::plain(Some(pipe.into()));
    server.signal(Signal::SIGHUP);
    assert!(server.get("/healthz").contains(" 200 "));
    server.signal(Signal::SIGTERM);
    assert!(support::eventually("it to exit", || server.process.0.try_wait().unwrap()).success());
}

#[test]
fn a_server_that_hears_none_of_a_cell_says_so() {
    let server = Server::plain(None);
    server.until_logged("judges cell c0, but hears none of its 4 vantages");
    wait_for("the metric", || server.get("/metrics").contains("cell_deaf{region=\"r0\",cell=\"c0\"} 1"));
}

#[test]
fn sighup_loads_a_renewed_certificate_and_keeps_the_old_over_a_broken_one() {
    let api = private_address();
    let [dir, renewal] = [(); 2].map(|()| write("https", api));
    let [old, new] = [&dir, &renewal].map(|dir| {
        let ca = reqwest::Certificate::from_pem(&fs::read(dir.path().join("ca.pem")).unwrap()).unwrap();
        // A new client each time, so that no session is resumed.
        let client =
            move || reqwest::blocking::Client::builder().no_proxy().add_root_certificate(ca.clone()).build();
        move || client().unwrap().get(format!("https://{api}/healthz")).send().is_ok()
    });
    let server = Server::start(dir, api, None);
    assert!(old() && !new());

    let (folder, identity) = (
        server.dir.path(),
        ServerConfig::load(&renewal.path().join("server-s0.toml")).unwrap().api_tls.unwrap(),
    );
    let mut file = File::options().append(true).open(folder.join("server-s0.toml")).unwrap();
    writeln!(file, "[api_certificate]\nchain = 'c.pem'\nkey = 'k.pem'").unwrap();
    fs::write(folder.join("c.pem"), identity.chain).unwrap();
    server.signal(Signal::SIGHUP);
    server.until_logged("the old secrets and certificates stay");
    assert!(old());

    fs::write(folder.join("k.pem"), identity.key.expose()).unwrap();
    server.signal(Signal::SIGHUP);
    server.until_logged("have been read again");
    wait_for("the new certificate", || new() && !old());
}

/// As systemd starts it: with a socket to notify, and the journal as standard error.
fn as_a_unit(dir: &TempDir, arguments: &str) -> (std::process::Command, UnixDatagram) {
    let (socket, log) = (dir.path().join("notify"), File::create(dir.path().join("log")).unwrap());
    _ = fs::remove_file(&socket);
    let (systemd, journal) = (UnixDatagram::bind(&socket).unwrap(), log.metadata().unwrap());
    systemd.set_read_timeout(Some(PATIENCE)).unwrap();
    let mut command = support::floodwatch(dir, arguments);
    command
        .env("NOTIFY_SOCKET", socket)
        .env("JOURNAL_STREAM", format!("{}:{}", journal.dev(), journal.ino()))
        .stderr(log);
    (command, systemd)
}

fn notice(systemd: &UnixDatagram) -> String {
    let mut buffer = [0; 512];
    let len = systemd.recv(&mut buffer).unwrap();
    String::from_utf8_lossy(&buffer[..len]).into()
}

#[test]
fn systemd_hears_when_a_daemon_is_ready_and_that_it_lives() {
    let (api, dir) = (private_address(), TempDir::new().unwrap());
    let init = format!("init . --hosts {0},{0} --base-port 21000", api.ip());
    assert!(support::floodwatch(&dir, &init).output().unwrap().status.success());
    let (mut command, systemd) = as_a_unit(&dir, "server --config server-s0.toml");
    let _first = Process::start(&mut command);
    for waiting in [(); 2].map(|()| notice(&systemd)) {
        assert!(waiting.contains("STATUS=starting") && !waiting.contains("READY"), "{waiting}");
    }
    let _second =
        Process::start(support::floodwatch(&dir, "server --config server-s1.toml").stderr(Stdio::null()));
    wait_for("it to be ready", || notice(&systemd).contains("READY=1"));
    assert!(notice(&systemd).contains("WATCHDOG=1"));
    let log = fs::read_to_string(dir.path().join("log")).unwrap();
    assert!(
        log.starts_with('<') && log.lines().any(|line| line.starts_with("<4>") && line.contains("not ready")),
        "{log}"
    );

    let (mut command, systemd) = as_a_unit(&dir, &format!("vantage --config vantages/1.toml --sflow {api}"));
    let _vantage = Process::start(&mut command);
    wait_for("it to be ready", || notice(&systemd).contains("READY=1"));
}

#[test]
fn only_a_bad_configuration_keeps_a_unit_from_restarting() {
    let api = private_address();
    let (dir, _taken) = (write("http", api), std::net::TcpListener::bind(api).unwrap());
    let exit = |arguments: &str| as_a_unit(&dir, arguments).0.status().unwrap().code();
    assert_eq!(exit("server --config server-s0.toml"), Some(2));
    for daemon in ["server", "collector", "vantage", "controller --dry-run"] {
        assert_eq!(exit(&format!("{daemon} --config cluster.toml")), Some(78));
        assert!(fs::read_to_string(dir.path().join("log")).unwrap().starts_with("<3>error: "));
    }
}

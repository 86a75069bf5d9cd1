//! A site with real collectors, made-up routers that send them sFlow, and a reader who notes each unknown.
//!
//! The collectors get their files once, in a folder of their own, as on another machine.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex};
use std::thread::{self, sleep};
use std::time::{Duration, Instant, SystemTime};

use floodwatch_model::status::{Status, Statuses};
use floodwatch_model::time::{LEASE, UnixMs};
use serde_json::Value;

use crate::site::{Site, TRIO};
use crate::support::{PAUSE, Process, floodwatch, private_address, wait_for};

const ROUND: Duration = Duration::from_millis(10);
/// After its start, for which a flood is told from the normal only by its shape.
pub const WARM_UP: Duration = Duration::from_secs(18);

/// Longer than the judges of the last revision work on, and than their last lease.
pub const SETTLE: Duration = Duration::from_secs(4);

#[derive(Clone, Default)]
pub struct Traffic {
    pub routers: BTreeSet<u32>,
    /// Each victim, and the routers through which its flood enters.
    pub floods: Vec<(Ipv4Addr, RangeInclusive<u32>)>,
    /// A host that takes much ordinary traffic through every router.
    pub busy: Option<Ipv4Addr>,
}

pub struct Network {
    pub site: Site,
    pub traffic: Arc<Mutex<Traffic>>,
    addresses: [SocketAddr; 2],
    collectors: Vec<Process>,
    unknowns: Arc<Mutex<Vec<String>>>,
}

impl Network {
    /// Routers 101 to 106 in cell c0, with 203.0.113.0/24 protected. It reads clear.
    pub fn start(scheme: &str) -> Self {
        let (site, addresses) = (Site::write(scheme), [(); 2].map(|()| private_address()));
        let traffic = Arc::new(Mutex::new(Traffic { routers: (101..=106).collect(), ..Traffic::default() }));
        let mut network = Self { site, traffic, addresses, collectors: Vec::new(), unknowns: Arc::default() };
        network.write_roster(&[("c0", 101..=106)]);
        fs::write(network.site.path("prefixes.csv"), "prefix\n203.0.113.0/24\n").unwrap();
        network.site.run("init . --update --roster roster.csv --prefixes prefixes.csv --max-liars 1", 0);
        Site::copy(network.site.path("collectors"), network.site.path("far"));
        network.site.start(&TRIO);
        network.restart_collectors();
        let traffic = Arc::downgrade(&network.traffic);
        thread::spawn(move || export(addresses, || Some(traffic.upgrade()?.lock().unwrap().clone())));
        network.site.wait_until_reading(Status::Clear);
        network
    }

    pub fn write_roster(&self, cells: &[(&str, RangeInclusive<u32>)]) {
        let ([a, b], mut text) =
            (self.addresses, String::from("vantage,region,cell,name,exporter,agent,collectors\n"));
        for (cell, routers) in cells {
            text.extend(
                routers.clone().map(|k| format!("{k},r0,{cell},edge{k},127.0.0.1,10.0.0.{k},{a} {b}\n")),
            );
        }
        fs::write(self.site.path("roster.csv"), text).unwrap();
    }

    pub fn stop_collectors(&mut self) {
        self.collectors.clear();
    }

    pub fn restart_collectors(&mut self) {
        self.stop_collectors();
        for (k, address) in self.addresses.iter().enumerate() {
            let log = File::create(self.site.path(&format!("c{k}.log"))).unwrap();
            let arguments = format!("collector --config {}-{}.toml", address.ip(), address.port());
            self.collectors.push(Process::start(floodwatch(self.site.path("far"), &arguments).stderr(log)));
        }
    }

    pub fn collector_log(&self, k: usize) -> String {
        fs::read_to_string(self.site.path(&format!("c{k}.log"))).unwrap()
    }

    /// The bytes of the outboxes on the collectors' disks.
    pub fn outboxes(&self) -> [Vec<u8>; 2] {
        self.addresses.map(|address| {
            let file = self.site.path(&format!("far/{}-{}.toml", address.ip(), address.port()));
            let state = floodwatch_config::CollectorFile::load(&file).unwrap().state;
            fs::read(state.with_added_extension("outbox").join("r0.runs")).unwrap_or_default()
        })
    }

    /// From now on, notes each time that server k reads other than clear or attack.
    pub fn watch(&self, k: usize) {
        let (unknowns, http) = (Arc::downgrade(&self.unknowns), self.site.http());
        let (url, token) = (format!("{}v1/regions", self.site.api(k)), self.site.token.clone());
        thread::spawn(move || {
            while let Some(unknowns) = unknowns.upgrade() {
                let answer = http.get(&url).bearer_auth(&token).send().and_then(|it| it.json::<Statuses>());
                match answer.map(|mut statuses| statuses.regions.remove(0)) {
                    Ok(region) if region.status != Status::Unknown => {}
                    other => unknowns
                        .lock()
                        .unwrap()
                        .push(format!("at {}: {other:?}", UnixMs::from(SystemTime::now()).0)),
                }
                sleep(PAUSE);
            }
        });
    }

    #[track_caller]
    pub fn assert_never_unknown(&self) {
        let unknowns = self.unknowns.lock().unwrap().clone();
        assert!(
            unknowns.is_empty(),
            "{} readings, from {:?} to {:?}",
            unknowns.len(),
            unknowns[0],
            unknowns.last()
        );
    }

    /// Makes the next revision with these options of `init`, applies it, and waits for both collectors.
    #[track_caller]
    pub fn change(&self, options: &str) -> String {
        self.site.run(format!("init . --update {options}").trim_end(), 0);
        let said = self.site.apply(0);
        self.wait_for_collectors(&said);
        said
    }

    pub fn wait_for_collectors(&self, applied: &str) {
        let (line, began) = (applied.lines().last().unwrap().split(',').next().unwrap(), Instant::now());
        wait_for(line, || (0..2).all(|k| self.collector_log(k).contains(line)));
        println!("{line} at both collectors after {:?}", began.elapsed());
    }

    pub fn attacks(&self, query: &str) -> Vec<String> {
        let answer: Value = crate::support::eventually("attacks", || {
            self.site.get(0, &format!("/v1/attacks{query}"))?.json().ok()
        });
        answer["attacks"]
            .as_array()
            .unwrap()
            .iter()
            .map(|it| it["victim"].as_str().unwrap_or("null").into())
            .collect()
    }

    /// Starts a flood, and waits until it is named.
    #[track_caller]
    pub fn flood(&self, victim: &str, routers: RangeInclusive<u32>) {
        self.traffic.lock().unwrap().floods.push((victim.parse().unwrap(), routers));
        let began = Instant::now();
        wait_for(victim, || self.attacks("?open=true").contains(&format!("{victim}/32")));
        println!("{victim} was named after {:?}", began.elapsed());
    }

    #[track_caller]
    pub fn calm(&self) {
        self.traffic.lock().unwrap().floods.clear();
        self.site.wait_until_reading(Status::Clear);
    }

    pub fn states(&self, k: usize) -> Vec<String> {
        let answer = self.site.get(k, "/v1/vantages?region=r0").and_then(|it| it.json::<Value>().ok());
        let vantages = answer.iter().flat_map(|answer| answer["vantages"].as_array().unwrap());
        vantages.map(|it| it["state"].as_str().unwrap().into()).collect()
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        (0..2).for_each(|k| eprintln!("--- collector {k}\n{}", self.collector_log(k)));
    }
}

/// Each router has 1,000 samples a second of calm traffic, and a flood adds 100: too few to show on its link.
fn export(collectors: [SocketAddr; 2], traffic: impl Fn() -> Option<Traffic>) {
    let (socket, began, mut samples) =
        (UdpSocket::bind("127.0.0.1:0").unwrap(), Instant::now(), [0_u32; 256]);
    for round in 1.. {
        let Some(Traffic { routers, floods, busy }) = traffic() else { return };
        for router in routers {
            let calm = (0..10).map(|k| (0xc612_0000 | ((round * 10 + k) * 977 % 65_536), 1000, 0x10));
            let floods = floods.iter().filter(|flood| flood.1.contains(&router));
            let packets: Vec<_> = (calm.chain(busy.map(|host| (host.to_bits(), 60, 0x10))))
                .chain(floods.map(|flood| (flood.0.to_bits(), 40, 0x02)))
                .collect();
            let mut words = vec![5, 1, 0x0a00_0000 | router, 0, round, round * 10, packets.len() as u32];
            for (destination, size, flags) in packets {
                let count = &mut samples[router as usize];
                *count += 1;
                words.extend([1, 72, *count, 1, 1000, *count * 1000, 0, 1, 2, 1, 3, 32, size, 6]);
                words.extend([count.wrapping_mul(0x9e37_79b1), destination, 40_000, 443, flags, 0]);
            }
            let datagram: Vec<_> = words.into_iter().flat_map(u32::to_be_bytes).collect();
            collectors.iter().for_each(|collector| _ = socket.send_to(&datagram, collector));
        }
        sleep((ROUND * round).saturating_sub(began.elapsed()));
        let late = began.elapsed().saturating_sub(ROUND * round);
        if late > LEASE / 2 {
            eprintln!("the made-up routers are {late:?} behind");
        }
    }
}

//! Stands in for vantages 1 to 20. Like real ones, they go on sending to the judges that they started with.

use std::collections::BTreeMap;
use std::net::UdpSocket;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Instant, SystemTime};

use floodwatch_collector::tracking::Collector;
use floodwatch_model::keys::SenderKey;
use floodwatch_model::link::{Axis, LinkReport, Rise};
use floodwatch_model::names::VantageId;
use floodwatch_model::sample::Delivery;
use floodwatch_model::time::{Mono, Now, TICK};
use floodwatch_model::wire::{Envelope, Header, Kind};
use floodwatch_setup::Deployment;

use crate::support::vantage::{collector, link_page};

#[derive(Clone, Copy, Default)]
pub struct Orders {
    pub flooded: bool,
    /// Of the keys in use.
    pub generation: u16,
}

/// They stop when this is dropped.
pub struct Vantages(Arc<Mutex<Orders>>);

/// The pages by which a vantage shows that no victim has been flooded since `from`.
fn calm_victims(core: &Collector, from: Mono, now: Now) -> Vec<Vec<u8>> {
    core.on_counted(0, &[(0, Delivery { from, to: now.mono, samples: &[], is_slow: false }, None)]);
    let mut pages = Vec::new();
    core.poll(now, |_, page| pages.push(page.to_vec()));
    pages.retain(|page| Envelope::parse(page).unwrap().header.kind == Kind::Relayed);
    pages
}

impl Vantages {
    pub fn start(deployment: &Deployment) -> Self {
        let address = |judge| deployment.cluster().server(judge).unwrap().reports.listen();
        let judges: Vec<_> = deployment.topology().cells()[0].judges.iter().map(address).collect();
        let (own, secret) = (Arc::<Mutex<Orders>>::default(), deployment.fleet_secret().clone());
        let (orders, socket) = (Arc::downgrade(&own), UdpSocket::bind("127.0.0.1:0").unwrap());
        let (topology, started) = (deployment.topology().clone(), Instant::now());
        thread::spawn(move || {
            let (mut cores, mut before) = (BTreeMap::new(), Mono::default());
            for sequence in 0.. {
                let Some(orders) = orders.upgrade().map(|orders| *orders.lock().unwrap()) else { return };
                let (anomalous, scores) = if orders.flooded { (Axis::Syn.bit(), 0xf0) } else { (0, 0) };
                let (kind, cell, stamp) = (Kind::Links, Default::default(), SystemTime::now().into());
                let now = Now { wall: stamp, mono: Mono(started.elapsed()) };
                let header = Header { kind, cell, stamp, sequence, is_urgent: false, asks_for_note: false };
                for vantage in (1..=20).map(VantageId) {
                    let key: SenderKey = secret.key(vantage, orders.generation).into();
                    let page = link_page(
                        header,
                        &key,
                        vantage,
                        LinkReport::Voting { anomalous, scores, rises: [Rise::NONE; 2] },
                    );
                    judges.iter().for_each(|judge| _ = socket.send_to(&page, judge));
                    let new = || collector(&topology, key.clone(), vantage.0);
                    let core = cores.entry((vantage, orders.generation)).or_insert_with(new);
                    for page in calm_victims(core, before, now) {
                        judges.iter().for_each(|judge| _ = socket.send_to(&page, judge));
                    }
                }
                before = now.mono;
                thread::sleep(TICK);
            }
        });
        Self(own)
    }

    pub fn order(&self, change: impl FnOnce(&mut Orders)) {
        change(&mut self.0.lock().unwrap());
    }
}

//! Stands in for the vantages of r0: ready-made reports each tick, to every judge.

use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::SystemTime;

use floodwatch_model::keys::FleetSecret;
use floodwatch_model::names::VantageId;
use floodwatch_model::note::Note;
use floodwatch_model::report::{Axes, Report};
use floodwatch_model::time::TICK;

use crate::cluster::Cluster;

#[derive(Clone, Copy, Default)]
pub struct Orders {
    pub flooded: bool,
    /// Of the keys in use.
    pub generation: u16,
}

/// Stops when dropped.
pub struct Fleet {
    orders: Arc<Mutex<Orders>>,
    socket: UdpSocket,
    secret: FleetSecret,
}

pub fn judges(cluster: &Cluster) -> Vec<SocketAddr> {
    cluster.deployment.cluster().servers.iter().map(|server| server.reports.listen()).collect()
}

pub fn calm_now() -> Report {
    Report { end: SystemTime::now().into(), ..Report::default() }
}

impl Fleet {
    pub fn start(cluster: &Cluster) -> Self {
        let (socket, judges) = (UdpSocket::bind("127.0.0.1:0").unwrap(), judges(cluster));
        socket.set_read_timeout(Some(TICK)).unwrap();
        let fleet =
            Self { orders: Arc::default(), socket, secret: cluster.deployment.fleet_secret().clone() };
        let (orders, secret) = (Arc::downgrade(&fleet.orders), fleet.secret.clone());
        let socket = fleet.socket.try_clone().unwrap();
        thread::spawn(move || {
            while let Some(orders) = orders.upgrade().map(|orders| *orders.lock().unwrap()) {
                let anomalous = if orders.flooded { Axes::ALL } else { Axes::NONE };
                for key in (1..=20).map(|id| secret.key(VantageId(id), orders.generation)) {
                    let datagram = Report { anomalous, ..calm_now() }.seal(&key);
                    judges.iter().for_each(|judge| _ = socket.send_to(&datagram, judge));
                }
                thread::sleep(TICK);
            }
        });
        fleet
    }

    pub fn order(&self, change: impl FnOnce(&mut Orders)) {
        change(&mut self.orders.lock().unwrap());
    }

    /// The next authentic note and the judge that sent it, unless a tick passes without one.
    pub fn note(&self) -> Option<(SocketAddr, Note)> {
        let mut buffer = [0; 128];
        let (length, from) = self.socket.recv_from(&mut buffer).ok()?;
        let key = self.secret.key(Note::addressee(&buffer[..length]).unwrap(), 0);
        Some((from, Note::open(&buffer[..length], &key).unwrap()))
    }
}

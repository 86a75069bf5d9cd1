//! The speaker's metrics and health.

use std::fmt;
use std::time::Instant;

use floodwatch_daemon::health::Health;
use floodwatch_routes::PeerAddress;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType;

use crate::peer::Peer;
use crate::speaker::Speaker;

#[derive(Clone, Debug)]
pub struct Status {
    at: Instant,
    has_heard_controller: bool,
    is_save_failing: bool,
    peers: Vec<PeerStatus>,
}

#[derive(Clone, Debug)]
struct PeerStatus {
    address: PeerAddress,
    is_established: bool,
    routes: usize,
    backlog: usize,
}

impl Status {
    pub fn of(speaker: &Speaker, is_save_failing: bool) -> Self {
        let status = |peer: &Peer| PeerStatus {
            address: peer.settings().address,
            is_established: peer.is_established(),
            routes: peer.table().map_or(0, |table| table.len()),
            backlog: peer.backlog(),
        };
        let (has_heard_controller, peers) =
            (speaker.has_heard_controller(), speaker.peers().map(status).collect());
        Self { at: Instant::now(), has_heard_controller, is_save_failing, peers }
    }
}

impl Health for Status {
    const PREFIX: &str = "floodwatch_bgp";

    fn updated_at(&self) -> Option<Instant> {
        Some(self.at)
    }

    fn trouble(&self) -> Option<String> {
        if !self.has_heard_controller {
            return Some("the controller has not sent its tables yet".into());
        }
        let down = self.peers.iter().find(|peer| !peer.is_established)?;
        Some(format!("the session with {} is down", down.address))
    }
}

impl Collector for Status {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let help = "1 while its tables cannot be saved";
        let mut metric = encoder.encode_descriptor("save_failing", help, None, MetricType::Gauge)?;
        metric.encode_gauge(&i64::from(self.is_save_failing))?;
        let mut by_peer = |name, help, value: fn(&PeerStatus) -> usize| {
            let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            self.peers.iter().try_for_each(|peer| {
                metric
                    .encode_family(&[("peer", peer.address.to_string())])?
                    .encode_gauge(&(value(peer) as i64))
            })
        };
        by_peer("session_up", "1 while the session is established", |peer| peer.is_established.into())?;
        by_peer("routes", "Routes and Flowspec rules in the peer's table", |peer| peer.routes)?;
        by_peer("backlog", "Changes that the peer has yet to be sent", |peer| peer.backlog)
    }
}

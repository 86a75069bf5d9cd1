//! The routers that a trial has found, as `floodwatch init --roster` reads them.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};

use floodwatch_config::RouterEntry;

use crate::NAME;

const COLUMNS: [&str; 12] = [
    "vantage",
    "region",
    "cell",
    "name",
    "exporter",
    "agent",
    "collectors",
    "sampling_rate",
    "active_timeout_s",
    "direction",
    "overrule",
    "vrfs",
];

pub fn as_csv(routers: &[RouterEntry], listen: SocketAddr) -> Vec<u8> {
    let mut csv = csv::Writer::from_writer(Vec::new());
    let mut write = || {
        csv.write_record(COLUMNS)?;
        routers.iter().try_for_each(|it| {
            let RouterEntry {
                vantage,
                name,
                exporter,
                agent,
                sampling_rate,
                active_timeout_s,
                direction,
                overrule,
                vrfs,
                ..
            } = it;
            let collector = exporter.and_then(|exporter| as_seen_from(exporter, listen));
            csv.serialize((
                vantage,
                NAME,
                NAME,
                name,
                exporter,
                agent,
                collector,
                sampling_rate,
                active_timeout_s,
                direction,
                overrule.then_some("yes"),
                Vec::from_iter(vrfs.iter().map(u32::to_string)).join(" "),
            ))
        })
    };
    write().expect("every row has each column");
    csv.into_inner().expect("it writes to memory")
}

/// A port that is open on every address has the one by which this machine would answer. Nothing is sent.
fn as_seen_from(exporter: IpAddr, listen: SocketAddr) -> Option<SocketAddr> {
    if !listen.ip().is_unspecified() {
        return Some(listen);
    }
    let any: IpAddr =
        if exporter.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((any, 0)).ok()?;
    socket.connect((exporter, listen.port())).ok()?;
    Some((socket.local_addr().ok()?.ip(), listen.port()).into())
}

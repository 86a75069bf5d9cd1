//! A collector that passes its routers' datagrams on.

use std::fs;
use std::net::{Ipv4Addr, UdpSocket};

use tempfile::TempDir;

use crate::support::{enter_private_network, private_address};
use crate::{Process, floodwatch, ip, wait_for};

/// An sFlow datagram with no samples.
fn datagram(sequence: u32) -> Vec<u8> {
    [5, 1, 1, 0, sequence, sequence, 0].into_iter().flat_map(u32::to_be_bytes).collect()
}

/// Gives the address from which the router's datagrams reach the other system.
fn forwarded_from(router: Ipv4Addr, options: &str) -> Ipv4Addr {
    let (dir, collector, other) =
        (TempDir::new().unwrap(), private_address(), UdpSocket::bind(private_address()).unwrap());
    fs::write(
        dir.path().join("r.csv"),
        format!("vantage,region,exporter,collectors\n1,r0,{router},{collector}\n"),
    )
    .unwrap();
    assert!(
        floodwatch(dir.path(), "init site --roster r.csv --max-liars 0").output().unwrap().status.success()
    );
    let file = format!("site/collectors/{}-{}.toml", collector.ip(), collector.port());
    // No server runs, so its file is the whole part that one would send.
    let deployment = floodwatch_setup::Deployment::open(&dir.path().join("site")).unwrap();
    let part = deployment.issuer().collector_file(&deployment.topology().collectors()[0]).unwrap();
    floodwatch_config::write_toml(&dir.path().join(&file), &part).unwrap();
    // The second address makes a loop.
    let forward = format!("--forward {} --forward {collector}{options}", other.local_addr().unwrap());
    let _collector =
        Process::start(&mut floodwatch(dir.path(), &format!("collector --config {file} {forward}")));
    let [own, stranger] =
        [router, Ipv4Addr::new(127, 0, 7, 7)].map(|from| UdpSocket::bind((from, 0)).unwrap());
    other.set_nonblocking(true).unwrap();
    let (mut sent, mut seen, mut buffer) = (0, Vec::new(), [0; 64]);
    wait_for("forwarded datagrams", || {
        sent += 1;
        stranger.send_to(b"stranger", collector).unwrap();
        own.send_to(&datagram(sent), collector).unwrap();
        let (len, from) = other.recv_from(&mut buffer).ok()?;
        let number = (1..=sent)
            .find(|&number| buffer[..len] == datagram(number))
            .expect("it is the router's, unchanged");
        assert!(!seen.contains(&number), "it came round again");
        seen.push(number);
        (seen.len() == 100).then(|| from.ip().to_string().parse().unwrap())
    })
}

#[test]
fn only_the_rosters_datagrams_are_passed_on() {
    let router = Ipv4Addr::new(127, 0, 8, 8);
    assert_ne!(forwarded_from(router, ""), router);
}

#[test]
#[ignore = "needs root and iproute2"]
fn the_source_address_can_be_kept_and_makes_no_loop() {
    enter_private_network();
    ip("address add 192.0.2.1/32 dev lo");
    let router = Ipv4Addr::new(192, 0, 2, 1);
    assert_eq!(forwarded_from(router, " --keep-source"), router);
}

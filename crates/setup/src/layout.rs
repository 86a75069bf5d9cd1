//! Where the servers of a new cluster listen, and their entries in `cluster.toml`.

use anyhow::{Context, Result};
use floodwatch_config::{Address, ServerEntry};
pub use url::Host;

/// The ports of two servers on one host lie this far apart.
const PORT_STRIDE: usize = 10;

/// Where others reach one server.
pub struct Addresses {
    pub reports: Address,
    pub api: Address,
    pub peer: Address,
}

pub fn parse_host(text: &str) -> Result<Host> {
    let text = text.trim();
    let host = text.parse().map(Host::Ipv6).or_else(|_| Host::parse(text));
    host.context("give a host name or an IP address, with no port")
}

/// One server for each of `hosts`, which may repeat.
pub fn on_hosts(hosts: &[Host], base_port: u16) -> Result<Vec<Addresses>> {
    let server = |(index, host): (usize, &Host)| {
        let neighbours = hosts[..index].iter().filter(|other| *other == host).count();
        let address = |offset: usize| -> Result<Address> {
            let port = usize::from(base_port) + PORT_STRIDE * neighbours + offset;
            Ok(Address { host: host.clone(), port: port.try_into().context("--base-port is too high")? })
        };
        Ok(Addresses { reports: address(0)?, api: address(1)?, peer: address(2)? })
    };
    hosts.iter().enumerate().map(server).collect()
}

/// Names them s0, s1, ... The first `members` are the ledger's members.
pub fn entries(servers: Vec<Addresses>, members: usize) -> Result<Vec<ServerEntry>> {
    let entry = |(index, Addresses { reports, api, peer })| {
        let scheme = if api.is_loopback() { "http" } else { "https" };
        Ok(ServerEntry {
            name: format!("s{index}").parse()?,
            domain: (!api.is_loopback()).then(|| api.host.to_string()),
            member: index < members,
            reports,
            peer,
            api: format!("{scheme}://{api}").parse()?,
        })
    };
    servers.into_iter().enumerate().map(entry).collect()
}

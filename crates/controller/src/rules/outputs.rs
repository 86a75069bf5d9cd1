//! The `[output.NAME]` tables: what each output is, what it takes, and how much.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use floodwatch_config::{Address, Url};
use floodwatch_model::mitigation::Action;
use floodwatch_routes::{BLACKHOLE, Community, NO_EXPORT, PeerSettings};
use ipnet::IpNet;
use serde::Deserialize;

use super::bounds::{Bounds, Lengths};
use super::peering::{EVERY_NEIGHBOR, Endpoint, Peering, Speaker};
use super::profile::{
    ACTIONS, Destination, Hook, MAX_PACE, Profile, SyslogTarget, Verdicts, default_lengths,
};

const EXABGP_PACE: u32 = 200;
/// So many large communities leave room for a rule in an UPDATE of 4,096 bytes.
const MAX_COMMUNITIES: usize = 200;
/// On iBGP. Networks give their customers' routes a local preference of a few hundred at most.
const DIVERT_PREFERENCE: u32 = 1_000;
/// A router may get both actions for one prefix from two controllers, and must then take the blackhole.
const BLACKHOLE_PREFERENCE: u32 = 2_000;
/// A flood of this size fills the commonest customer's port.
pub const CRITICAL_BPS: f64 = 1e9;

/// Every key of every kind. `settle` refuses those that are not the kind's.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OutputEntry {
    kind: Kind,
    actions: Option<Vec<Action>>,
    max_routes: Option<usize>,
    max_rules: Option<usize>,
    pace: Option<u32>,
    max_parallel: Option<usize>,
    divert: Option<ActionEntry>,
    blackhole: Option<toml::Value>,
    flowspec: Option<ActionEntry>,
    program: Option<PathBuf>,
    args: Option<Vec<String>>,
    #[serde(default, deserialize_with = "unquoted_url")]
    url: Option<Url>,
    token_file: Option<PathBuf>,
    ca_file: Option<PathBuf>,
    address: Option<Address>,
    socket: Option<PathBuf>,
    format: Option<Format>,
    neighbor: Option<IpAddr>,
    next_hop_v4: Option<Ipv4Addr>,
    next_hop_v6: Option<Ipv6Addr>,
    communities: Option<Vec<Community>>,
    local_preference: Option<u32>,
    sync: Option<bool>,
    critical_bps: Option<f64>,
    #[serde(default, deserialize_with = "unquoted_url")]
    page_url: Option<Url>,
    port: Option<u16>,
    local_address: Option<IpAddr>,
    local_as: Option<u32>,
    peer_as: Option<u32>,
    router_id: Option<Ipv4Addr>,
    md5_password_file: Option<PathBuf>,
    ttl_security_hops: Option<u8>,
    hold_time_s: Option<u16>,
    graceful_restart_s: Option<u16>,
}

/// The library's own error quotes the URL, which may hold a secret.
pub fn unquoted_url<'de, D: serde::Deserializer<'de>>(text: D) -> Result<Option<Url>, D::Error> {
    String::deserialize(text)?.parse().map(Some).map_err(serde::de::Error::custom)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Kind {
    Command,
    Webhook,
    Alertmanager,
    Bgp,
    Exabgp,
    Syslog,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Format {
    Text,
    Json,
}

impl Kind {
    fn is_bgp(self) -> bool {
        matches!(self, Self::Bgp | Self::Exabgp)
    }
}

/// An `[output.NAME.ACTION]` table.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ActionEntry {
    length_v4: Option<u8>,
    length_v6: Option<u8>,
    next_hop_v4: Option<Ipv4Addr>,
    next_hop_v6: Option<Ipv6Addr>,
    pub communities: Option<Vec<Community>>,
    pub local_preference: Option<u32>,
}

impl ActionEntry {
    pub fn next_hop(&self, prefix: IpNet) -> Option<IpAddr> {
        match prefix {
            IpNet::V4(_) => self.next_hop_v4.map(Into::into),
            IpNet::V6(_) => self.next_hop_v6.map(Into::into),
        }
    }

    /// Inside its own network, a route must beat the customer's routes, and must not leak to other networks.
    fn take_ibgp_defaults(&mut self, action: Action) {
        match action {
            Action::Divert => {
                self.local_preference.get_or_insert(DIVERT_PREFERENCE);
                self.communities.get_or_insert(vec![NO_EXPORT]);
            }
            Action::Blackhole => _ = self.local_preference.get_or_insert(BLACKHOLE_PREFERENCE),
            Action::Flowspec => {}
        }
    }

    fn lengths(&self, action: Action, is_ibgp: bool) -> Result<Lengths> {
        let Lengths { v4, v6 } = if is_ibgp { Lengths::HOST } else { default_lengths(action) };
        let lengths = Lengths { v4: self.length_v4.unwrap_or(v4), v6: self.length_v6.unwrap_or(v6) };
        ensure!((16..=32).contains(&lengths.v4), "{action}.length_v4 must be from 16 to 32");
        ensure!((32..=128).contains(&lengths.v6), "{action}.length_v6 must be from 32 to 128");
        Ok(lengths)
    }

    /// A router ends the session at a next hop that is no host's address (RFC 4271, section 6.3; RFC 2545, section 3).
    fn check_next_hops(&self, action: Action) -> Result<()> {
        let v4 = self.next_hop_v4.filter(|ip| ip.octets()[0] == 0 || ip.is_multicast() || ip.is_broadcast());
        let v6 = self
            .next_hop_v6
            .filter(|ip| ip.is_unspecified() || ip.is_multicast() || ip.is_unicast_link_local());
        match v4.map(IpAddr::from).or(v6.map(IpAddr::from)) {
            Some(ip) => bail!("{action}: routers refuse {ip} as a next hop; use a unicast address"),
            None => Ok(()),
        }
    }

    fn next_hops(&self) -> impl Iterator<Item = IpAddr> {
        self.next_hop_v4.map(IpAddr::from).into_iter().chain(self.next_hop_v6.map(IpAddr::from))
    }

    fn has_attributes(&self) -> bool {
        *self != Self { length_v4: self.length_v4, length_v6: self.length_v6, ..Self::default() }
    }
}

impl OutputEntry {
    /// `plain` has the file's budgets.
    pub fn settle(mut self, plain: Profile, bounds: &Bounds) -> Result<(Profile, Destination)> {
        let mut profile = plain;
        let destination = match self.kind {
            Kind::Command => {
                self.take_actions(&mut profile, bounds, false)?;
                let args = self.args.take().unwrap_or_default();
                Destination::Command { program: needed("program", &mut self.program)?, args }
            }
            Kind::Webhook => {
                (profile.kind, profile.overlaps) = ("webhook", true);
                self.take_actions(&mut profile, bounds, false)?;
                Destination::Webhook(self.take_hook()?)
            }
            Kind::Alertmanager => {
                (profile.kind, profile.verdicts) = ("alertmanager", Verdicts::Latest);
                profile.actions.clear();
                let critical_bps = self.critical_bps.take().unwrap_or(CRITICAL_BPS);
                ensure!((0.0..1e16).contains(&critical_bps), "critical_bps must be a size like 10e9");
                profile.critical_bps = Some(critical_bps as u64);
                Destination::Alertmanager { hook: self.take_hook()?, page_url: self.page_url.take() }
            }
            Kind::Bgp => {
                profile.kind = "bgp";
                let settings = self.take_peer_settings()?;
                let endpoint = Endpoint { speaker: Speaker::Own, peer: settings.address };
                self.take_peering(endpoint, Some(settings), &mut profile, bounds)?
            }
            Kind::Exabgp => {
                (profile.kind, profile.pace) = ("exabgp", EXABGP_PACE);
                let speaker = Speaker::ExaBgp(needed("socket", &mut self.socket)?);
                let peer =
                    self.neighbor.take().map_or(EVERY_NEIGHBOR, |neighbor| SocketAddr::new(neighbor, 0));
                self.take_peering(Endpoint { speaker, peer }, None, &mut profile, bounds)?
            }
            Kind::Syslog => {
                profile.kind = "syslog";
                profile.actions.clear();
                let target = SyslogTarget::new(self.address.take(), self.socket.take())?;
                Destination::Syslog { target, is_json: self.format.take() == Some(Format::Json) }
            }
        };
        if let Some(key) = self.left_over() {
            bail!("{key} is not a key of this {} output", profile.kind);
        }
        let takes = |actions: &[Action]| actions.iter().any(|action| profile.actions.contains_key(action));
        let (has_routes, has_rules) = (takes(&ACTIONS[..2]), takes(&ACTIONS[2..]));
        profile.max_routes *= usize::from(has_routes);
        profile.max_rules *= usize::from(has_rules);
        profile.receiver = destination.receiver();
        Ok((profile, destination))
    }

    fn take_peering(
        &mut self,
        endpoint: Endpoint,
        settings: Option<PeerSettings>,
        profile: &mut Profile,
        bounds: &Bounds,
    ) -> Result<Destination> {
        let is_ibgp = settings.as_ref().is_some_and(|own| own.local_as == own.peer_as);
        let attributes = self.take_actions(profile, bounds, is_ibgp)?;
        let is_external = settings.as_ref().is_some_and(|own| own.local_as != own.peer_as);
        ensure!(
            !is_external || attributes.values().all(|table| table.local_preference.is_none()),
            "eBGP does not carry local_preference: set it in the router's import policy"
        );
        let neighbor = endpoint.peer.ip();
        for ip in attributes.values().flat_map(ActionEntry::next_hops) {
            let is_its_own = ip == neighbor
                || (ip.is_loopback() && !neighbor.is_loopback() && endpoint.peer != EVERY_NEIGHBOR);
            ensure!(!is_its_own, "the router would discard a route whose next hop, {ip}, is its own address");
        }
        profile.verdicts = Verdicts::None;
        profile.peering = Some(Peering { endpoint: endpoint.clone(), settings, attributes });
        Ok(Destination::Peer(endpoint))
    }

    /// Every family is offered, so that no change of the tables or of `allow` resets the session.
    fn take_peer_settings(&mut self) -> Result<PeerSettings> {
        let neighbor = needed("neighbor", &mut self.neighbor)?;
        let address = SocketAddr::new(neighbor, self.port.take().unwrap_or(PeerSettings::PORT));
        let (local_as, peer_as) =
            (needed("local_as", &mut self.local_as)?, needed("peer_as", &mut self.peer_as)?);
        let settings = PeerSettings {
            local_address: self.local_address.take(),
            md5_password_file: self.md5_password_file.take(),
            ttl_security_hops: self.ttl_security_hops.take(),
            hold_time_s: self.hold_time_s.take().unwrap_or(PeerSettings::HOLD_TIME_S),
            graceful_restart_s: self.graceful_restart_s.take().unwrap_or(PeerSettings::GRACEFUL_RESTART_S),
            ..PeerSettings::new(address, local_as, peer_as, needed("router_id", &mut self.router_id)?)
        };
        ensure!(
            !neighbor.is_unspecified() && !neighbor.is_multicast(),
            "neighbor must be a router's address"
        );
        ensure!(address.port() > 0, "port must be from 1 to 65535");
        ensure!(local_as > 0 && peer_as > 0, "local_as and peer_as must be from 1 to 4294967295");
        ensure!(!settings.router_id.is_unspecified(), "router_id must not be 0.0.0.0");
        ensure!(
            settings.local_address.is_none_or(|local| local.is_ipv4() == neighbor.is_ipv4()),
            "local_address and neighbor must both be IPv4, or both IPv6"
        );
        ensure!(settings.ttl_security_hops != Some(0), "ttl_security_hops must be from 1 to 255");
        ensure!(settings.hold_time_s >= 3, "hold_time_s must be from 3 to 65535");
        ensure!(settings.graceful_restart_s <= 4_095, "graceful_restart_s must be from 0 to 4095");
        Ok(settings)
    }

    fn take_hook(&mut self) -> Result<Hook> {
        let (token_file, ca_file) = (self.token_file.take(), self.ca_file.take());
        Ok(Hook { url: needed("url", &mut self.url)?, token_file, ca_file })
    }

    fn take_actions(
        &mut self,
        profile: &mut Profile,
        bounds: &Bounds,
        is_ibgp: bool,
    ) -> Result<BTreeMap<Action, ActionEntry>> {
        let is_bgp = self.kind.is_bgp();
        profile.max_routes = self.max_routes.take().unwrap_or(profile.max_routes);
        profile.max_rules = self.max_rules.take().unwrap_or(profile.max_rules);
        profile.pace = self.pace.take().unwrap_or(profile.pace);
        profile.max_parallel = self.max_parallel.take_if(|_| !is_bgp).unwrap_or(profile.max_parallel);
        profile.syncs = self.sync.take_if(|_| !is_bgp).unwrap_or(false);
        ensure!(profile.max_routes.min(profile.max_rules) > 0, "max_routes and max_rules must be at least 1");
        ensure!((1..=MAX_PACE).contains(&profile.pace), "pace must be from 1 to {MAX_PACE}");
        ensure!((1..=256).contains(&profile.max_parallel), "max_parallel must be from 1 to 256");

        let mut tables = self.take_tables(profile)?;
        let named = self.actions.take();
        let usual = || ACTIONS.into_iter().filter(|action| !is_bgp || tables.contains_key(action)).collect();
        let is_drained = named.as_ref().is_some_and(Vec::is_empty);
        if is_drained {
            profile.drained = usual();
            profile.drained.extend(profile.blackholes_diversions.then_some(Action::Divert));
        }
        let actions: Vec<_> = named.unwrap_or_else(usual);
        let allowed: Vec<_> = bounds.allowed().collect();
        ensure!(
            !is_bgp || is_drained || !actions.is_empty() || allowed.is_empty(),
            "allow holds {}, so set {}",
            allowed[0],
            next_hop_key(allowed[0])
        );
        profile.actions.clear();
        for action in actions {
            let table = tables.entry(action).or_default();
            ensure!(
                is_bgp || !table.has_attributes(),
                "{action}: only a bgp or exabgp output has BGP attributes"
            );
            if action == Action::Flowspec {
                let is_plain = ActionEntry { communities: None, ..table.clone() };
                ensure!(!is_plain.has_attributes(), "a Flowspec rule has no next hop or local preference");
            } else if let Some(&prefix) = allowed.iter().find(|&&net| is_bgp && table.next_hop(net).is_none())
            {
                bail!("allow holds {prefix}, so set {} for {action}", next_hop_key(prefix));
            }
            table.check_next_hops(action)?;
            if action == Action::Blackhole && is_bgp {
                table.communities.get_or_insert(BLACKHOLE.into());
            }
            if is_ibgp {
                table.take_ibgp_defaults(action);
            }
            if is_ibgp && action == Action::Divert {
                profile.adapts_lengths = [table.length_v4.is_none(), table.length_v6.is_none()];
            }
            let communities = table.communities.as_ref().map_or(0, Vec::len);
            ensure!(communities <= MAX_COMMUNITIES, "{action} has over {MAX_COMMUNITIES} communities");
            profile.actions.insert(action, table.lengths(action, is_ibgp)?);
        }
        Ok(tables)
    }

    /// The attributes beside `kind` are those of a diversion or, with `blackhole = true`, of a blackhole.
    fn take_tables(&mut self, profile: &mut Profile) -> Result<BTreeMap<Action, ActionEntry>> {
        let mut main = self.divert.take();
        if self.kind.is_bgp() {
            let table = main.clone().unwrap_or_default();
            let table = ActionEntry {
                next_hop_v4: table.next_hop_v4.or(self.next_hop_v4.take()),
                next_hop_v6: table.next_hop_v6.or(self.next_hop_v6.take()),
                communities: table.communities.or(self.communities.take()),
                local_preference: table.local_preference.or(self.local_preference.take()),
                ..table
            };
            main = (main.is_some() || table.has_attributes()).then_some(table);
        }
        let (divert, blackhole) = match self.blackhole.take() {
            None | Some(toml::Value::Boolean(false)) => (main, None),
            Some(toml::Value::Boolean(true)) if self.kind.is_bgp() => {
                profile.blackholes_diversions = true;
                let mut table = main.unwrap_or_default();
                table.communities.get_or_insert_default().extend(BLACKHOLE);
                (None, Some(table))
            }
            Some(table) => match table.try_into() {
                Ok(table) => (main, Some(table)),
                Err(error) => bail!("blackhole: {}", toml::de::Error::message(&error)),
            },
        };
        let tables = ACTIONS.into_iter().zip([divert, blackhole, self.flowspec.take()]);
        Ok(tables.filter_map(|(action, table)| Some((action, table?))).collect())
    }

    fn left_over(&self) -> Option<&'static str> {
        macro_rules! first_set {
            ($($key:ident)*) => { None$(.or(self.$key.as_ref().map(|_| stringify!($key))))* };
        }
        first_set!(actions max_routes max_rules pace max_parallel divert blackhole flowspec program args url
            token_file ca_file address socket format neighbor next_hop_v4 next_hop_v6 communities local_preference
            sync critical_bps page_url port local_address local_as peer_as router_id md5_password_file
            ttl_security_hops hold_time_s graceful_restart_s)
    }
}

fn needed<T>(key: &str, value: &mut Option<T>) -> Result<T> {
    value.take().ok_or_else(|| anyhow::anyhow!("it needs {key}"))
}

fn next_hop_key(prefix: IpNet) -> &'static str {
    if prefix.addr().is_ipv4() { "next_hop_v4" } else { "next_hop_v6" }
}

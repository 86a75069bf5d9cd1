//! What is known of an output once its table has been checked: what it takes, and where it leads.

use std::collections::BTreeMap;
use std::path::PathBuf;

use floodwatch_config::{Address, Url};
use floodwatch_model::mitigation::Action;
use floodwatch_routes::Target;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use serde_json::json;
use smol_str::SmolStr;

use super::bounds::Lengths;
use super::peering::{EVERY_NEIGHBOR, Endpoint, Peering, Speaker};

pub const ACTIONS: [Action; 3] = [Action::Divert, Action::Blackhole, Action::Flowspec];
pub const MAX_PACE: u32 = 1_000_000;
const PARALLEL: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hook {
    pub url: Url,
    pub token_file: Option<PathBuf>,
    pub ca_file: Option<PathBuf>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Destination {
    Command {
        program: PathBuf,
        args: Vec<String>,
    },
    Webhook(Hook),
    /// Alerts link to the operators' page at `page_url`.
    Alertmanager {
        hook: Hook,
        page_url: Option<Url>,
    },
    Peer(Endpoint),
    Syslog {
        target: SyslogTarget,
        is_json: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum SyslogTarget {
    Socket(PathBuf),
    Server(Address),
}

impl SyslogTarget {
    pub fn new(address: Option<Address>, socket: Option<PathBuf>) -> anyhow::Result<Self> {
        anyhow::ensure!(
            address.is_none() || socket.is_none(),
            "socket is not a key of a syslog that has an address"
        );
        Ok(address.map_or_else(|| Self::Socket(socket.unwrap_or("/dev/log".into())), Self::Server))
    }
}

impl Destination {
    /// The same for as long as it leads to one receiver of routes. It is a digest, since a URL may hold a secret.
    pub fn receiver(&self) -> SmolStr {
        let words = match self {
            Self::Command { program, args } => json!(["command", program, args]),
            Self::Webhook(Hook { url, .. }) => {
                json!(["webhook", url.host_str(), url.port_or_known_default(), url.path(), url.query()])
            }
            Self::Peer(Endpoint { speaker: Speaker::Own, peer }) => json!(["bgp", peer]),
            Self::Peer(Endpoint { speaker: Speaker::ExaBgp(socket), peer }) => {
                json!(["exabgp", socket, (*peer != EVERY_NEIGHBOR).then(|| peer.ip())])
            }
            Self::Alertmanager { .. } => json!(["alertmanager"]),
            Self::Syslog { .. } => json!(["syslog"]),
        };
        digest(&words.to_string())
    }
}

pub fn digest(text: &str) -> SmolStr {
    blake3::hash(text.as_bytes()).to_hex()[..16].into()
}

/// Which verdicts an output gets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdicts {
    None,
    Every,
    /// Each region's latest, again and again.
    Latest,
}

/// What the plan must know of an output.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Profile {
    pub kind: &'static str,
    /// The actions that it takes, and how far it widens a victim for each.
    pub actions: BTreeMap<Action, Lengths>,
    /// Whether it diverts each victim's own prefix, and fits that to its budget, in IPv4 and in IPv6.
    pub adapts_lengths: [bool; 2],
    /// Those that it would take but for `actions = []`.
    pub drained: Vec<Action>,
    /// Whether it blackholes what a policy diverts, as `blackhole = true` asks.
    pub blackholes_diversions: bool,
    pub max_routes: usize,
    pub max_rules: usize,
    /// Announcements and withdrawals a second.
    pub pace: u32,
    pub verdicts: Verdicts,
    pub max_parallel: usize,
    /// Whether a new route may be sent while another delivery has only just begun.
    pub overlaps: bool,
    /// Whether it has asked for `sync` events.
    pub syncs: bool,
    /// For Alertmanager, the size from which a victim's alert is critical.
    pub critical_bps: Option<u64>,
    /// Some if it is a BGP peer's table, and None if it is sent events.
    pub peering: Option<Peering>,
    /// Stands for whoever gets its routes.
    pub receiver: SmolStr,
}

impl Profile {
    /// The profile of a command with no keys but its program.
    pub fn plain(max_routes: usize, max_rules: usize) -> Self {
        Self {
            kind: "command",
            actions: ACTIONS.map(|action| (action, default_lengths(action))).into(),
            adapts_lengths: [false; 2],
            drained: Vec::new(),
            blackholes_diversions: false,
            max_routes,
            max_rules,
            pace: MAX_PACE,
            verdicts: Verdicts::Every,
            max_parallel: PARALLEL,
            overlaps: false,
            syncs: false,
            critical_bps: None,
            peering: None,
            receiver: SmolStr::default(),
        }
    }

    /// The profile of an output that is known only from the state folder.
    pub fn saved(receiver: SmolStr, destination: Option<&Destination>) -> Self {
        let profile = Self { receiver, max_parallel: 1, ..Self::plain(0, 0) };
        match destination {
            Some(Destination::Webhook(_)) => Self { kind: "webhook", ..profile },
            Some(Destination::Peer(endpoint)) => Self {
                kind: if endpoint.speaker == Speaker::Own { "bgp" } else { "exabgp" },
                peering: Some(Peering {
                    endpoint: endpoint.clone(),
                    settings: None,
                    attributes: BTreeMap::new(),
                }),
                ..profile
            },
            _ => profile,
        }
    }

    /// The same output once it has left the rules, when it is sent only withdrawals.
    pub fn retired(&self) -> Self {
        Self {
            max_routes: 0,
            max_rules: 0,
            verdicts: Verdicts::None,
            syncs: false,
            critical_bps: None,
            peering: self.peering.clone().map(|peering| Peering { settings: None, ..peering }),
            ..self.clone()
        }
    }

    pub fn budgets(&self) -> Budgets<usize> {
        Budgets { routes: self.max_routes, rules: self.max_rules }
    }

    fn endpoints<'a>(&'a self, other: &'a Self) -> Option<(&'a Endpoint, &'a Endpoint)> {
        Some((&self.peering.as_ref()?.endpoint, &other.peering.as_ref()?.endpoint))
    }

    /// Whether one router may get the routes of both. Nothing says where a webhook or a command leads.
    pub fn may_share_router(&self, other: &Self) -> bool {
        self.endpoints(other).is_none_or(|(own, other)| {
            own.peer.ip() == other.peer.ip() || [own.peer, other.peer].contains(&EVERY_NEIGHBOR)
        })
    }

    /// Whether it is certain that each router which gets the routes of `other` gets its own too.
    pub fn reaches_every_router_of(&self, other: &Self) -> bool {
        self.endpoints(other).is_some_and(|(own, other)| {
            own.speaker == other.speaker && [other.peer, EVERY_NEIGHBOR].contains(&own.peer)
        })
    }

    /// If it adapts its diversions of `net`, the length of the blocks that hosts are merged into, and wider victims split into.
    pub fn block_length(&self, net: IpNet) -> Option<u8> {
        self.adapts_lengths[usize::from(net.addr().is_ipv6())].then(|| Lengths::ROUTABLE.of(net))
    }

    /// What it does when a policy asks for `action`.
    pub fn does(&self, action: Action) -> Option<(Action, Lengths)> {
        let action =
            if self.blackholes_diversions && action == Action::Divert { Action::Blackhole } else { action };
        Some((action, *self.actions.get(&action)?))
    }
}

pub fn default_lengths(action: Action) -> Lengths {
    if action == Action::Divert { Lengths::ROUTABLE } else { Lengths::HOST }
}

/// Something for an output's budget of routes, and the like for its budget of Flowspec rules.
#[derive(Clone, Copy, Debug, Default)]
pub struct Budgets<T> {
    pub routes: T,
    pub rules: T,
}

impl<T> Budgets<T> {
    pub fn of_mut(&mut self, target: Target) -> &mut T {
        if target.filter.is_some() { &mut self.rules } else { &mut self.routes }
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        [&self.routes, &self.rules].into_iter()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut T> {
        [&mut self.routes, &mut self.rules].into_iter()
    }

    pub fn map<U>(self, convert: impl Fn(T) -> U) -> Budgets<U> {
        Budgets { routes: convert(self.routes), rules: convert(self.rules) }
    }
}

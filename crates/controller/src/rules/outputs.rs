//! The `[output.NAME]` tables: what each output is, what it takes, and how much.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use floodwatch_config::{Address, Url};
use floodwatch_model::mitigation::Action;
use floodwatch_routes::{BLACKHOLE, Community};
use ipnet::IpNet;
use serde::Deserialize;
use smol_str::SmolStr;

use super::bounds::{Bounds, Lengths};

const ACTIONS: [Action; 3] = [Action::Divert, Action::Blackhole, Action::Flowspec];
const BGP_PACE: u32 = 200;
const MAX_PACE: u32 = 1_000_000;
const PARALLEL: usize = 16;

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
    neighbor: Option<IpAddr>,
    next_hop_v4: Option<Ipv4Addr>,
    next_hop_v6: Option<Ipv6Addr>,
    communities: Option<Vec<Community>>,
    local_preference: Option<u32>,
}

/// The library's own error quotes the URL, which may hold a secret.
fn unquoted_url<'de, D: serde::Deserializer<'de>>(text: D) -> Result<Option<Url>, D::Error> {
    String::deserialize(text)?.parse().map(Some).map_err(serde::de::Error::custom)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Kind {
    Command,
    Webhook,
    Alertmanager,
    Exabgp,
    Syslog,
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

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hook {
    pub url: Url,
    pub token_file: Option<PathBuf>,
    pub ca_file: Option<PathBuf>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peering {
    pub socket: PathBuf,
    /// With none, every neighbor that lists the relay.
    pub neighbor: Option<IpAddr>,
    pub attributes: BTreeMap<Action, ActionEntry>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Destination {
    Command { program: PathBuf, args: Vec<String> },
    Webhook(Hook),
    Alertmanager(Hook),
    ExaBgp(Peering),
    SyslogSocket(PathBuf),
    SyslogServer(Address),
}

impl Destination {
    /// The same for as long as it leads to one receiver. A digest, since a URL may hold a secret.
    fn receiver(&self) -> SmolStr {
        let words = match self {
            Self::Command { program, args } => serde_json::json!(["command", program, args]),
            Self::Webhook(Hook { url, .. }) => {
                let port = url.port_or_known_default();
                serde_json::json!(["webhook", url.host_str(), port, url.path(), url.query()])
            }
            Self::ExaBgp(Peering { socket, neighbor, .. }) => serde_json::json!(["exabgp", socket, neighbor]),
            Self::Alertmanager(_) | Self::SyslogSocket(_) | Self::SyslogServer(_) => {
                return SmolStr::default();
            }
        };
        blake3::hash(words.to_string().as_bytes()).to_hex()[..16].into()
    }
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
    /// Whether announcing a prefix again replaces what was announced for it.
    pub replaces: bool,
    /// The one BGP neighbor that it speaks to.
    pub neighbor: Option<IpAddr>,
    /// Stands for whoever gets its routes.
    pub receiver: SmolStr,
}

impl Profile {
    /// Of a command with no keys but its program.
    pub fn plain(max_routes: usize, max_rules: usize) -> Self {
        Self {
            kind: "command",
            actions: ACTIONS.map(|action| (action, default_lengths(action))).into(),
            drained: Vec::new(),
            blackholes_diversions: false,
            max_routes,
            max_rules,
            pace: MAX_PACE,
            verdicts: Verdicts::Every,
            max_parallel: PARALLEL,
            overlaps: false,
            replaces: false,
            neighbor: None,
            receiver: SmolStr::default(),
        }
    }

    /// Whether one BGP table may get the routes of both.
    pub fn may_share_peer(&self, other: &Self) -> bool {
        self.replaces
            && other.replaces
            && self.neighbor.zip(other.neighbor).is_none_or(|(own, other)| own == other)
    }

    /// What it does when a policy asks for `action`.
    pub fn does(&self, action: Action) -> Option<(Action, Lengths)> {
        let action =
            if self.blackholes_diversions && action == Action::Divert { Action::Blackhole } else { action };
        Some((action, *self.actions.get(&action)?))
    }
}

fn default_lengths(action: Action) -> Lengths {
    if action == Action::Divert { Lengths::ROUTABLE } else { Lengths::HOST }
}

impl ActionEntry {
    pub fn next_hop(&self, prefix: IpNet) -> Option<IpAddr> {
        match prefix {
            IpNet::V4(_) => self.next_hop_v4.map(Into::into),
            IpNet::V6(_) => self.next_hop_v6.map(Into::into),
        }
    }

    fn lengths(&self, action: Action) -> Result<Lengths> {
        let Lengths { v4, v6 } = default_lengths(action);
        let lengths = Lengths { v4: self.length_v4.unwrap_or(v4), v6: self.length_v6.unwrap_or(v6) };
        ensure!((16..=32).contains(&lengths.v4), "{action}.length_v4 must be from 16 to 32");
        ensure!((32..=128).contains(&lengths.v6), "{action}.length_v6 must be from 32 to 128");
        Ok(lengths)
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
                self.take_actions(&mut profile, bounds)?;
                let args = self.args.take().unwrap_or_default();
                Destination::Command { program: needed("program", &mut self.program)?, args }
            }
            Kind::Webhook => {
                (profile.kind, profile.overlaps) = ("webhook", true);
                self.take_actions(&mut profile, bounds)?;
                Destination::Webhook(self.take_hook()?)
            }
            Kind::Alertmanager => {
                (profile.kind, profile.verdicts) = ("alertmanager", Verdicts::Latest);
                profile.actions.clear();
                Destination::Alertmanager(self.take_hook()?)
            }
            Kind::Exabgp => {
                let (verdicts, pace) = (Verdicts::None, BGP_PACE);
                profile =
                    Profile { kind: "exabgp", verdicts, pace, max_parallel: 1, replaces: true, ..profile };
                let attributes = self.take_actions(&mut profile, bounds)?;
                let (socket, neighbor) = (needed("socket", &mut self.socket)?, self.neighbor.take());
                profile.neighbor = neighbor;
                Destination::ExaBgp(Peering { socket, neighbor, attributes })
            }
            Kind::Syslog => {
                profile.kind = "syslog";
                profile.actions.clear();
                match self.address.take() {
                    Some(address) => Destination::SyslogServer(address),
                    None => Destination::SyslogSocket(self.socket.take().unwrap_or("/dev/log".into())),
                }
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

    fn take_hook(&mut self) -> Result<Hook> {
        let (token_file, ca_file) = (self.token_file.take(), self.ca_file.take());
        Ok(Hook { url: needed("url", &mut self.url)?, token_file, ca_file })
    }

    fn take_actions(
        &mut self,
        profile: &mut Profile,
        bounds: &Bounds,
    ) -> Result<BTreeMap<Action, ActionEntry>> {
        let is_bgp = self.kind == Kind::Exabgp;
        profile.max_routes = self.max_routes.take().unwrap_or(profile.max_routes);
        profile.max_rules = self.max_rules.take().unwrap_or(profile.max_rules);
        profile.pace = self.pace.take().unwrap_or(profile.pace);
        profile.max_parallel = self.max_parallel.take_if(|_| !is_bgp).unwrap_or(profile.max_parallel);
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
            ensure!(is_bgp || !table.has_attributes(), "{action}: only an exabgp output has BGP attributes");
            if action == Action::Flowspec {
                let is_plain = ActionEntry { communities: None, ..table.clone() };
                ensure!(!is_plain.has_attributes(), "a Flowspec rule has no next hop or local preference");
            } else if let Some(&prefix) = allowed.iter().find(|&&net| is_bgp && table.next_hop(net).is_none())
            {
                bail!("allow holds {prefix}, so set {} for {action}", next_hop_key(prefix));
            }
            if action == Action::Blackhole && is_bgp {
                table.communities.get_or_insert(BLACKHOLE.into());
            }
            profile.actions.insert(action, table.lengths(action)?);
        }
        Ok(tables)
    }

    /// The attributes beside `kind` are those of a diversion or, with `blackhole = true`, of a blackhole.
    fn take_tables(&mut self, profile: &mut Profile) -> Result<BTreeMap<Action, ActionEntry>> {
        let mut main = self.divert.take();
        if self.kind == Kind::Exabgp {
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
            Some(toml::Value::Boolean(true)) if self.kind == Kind::Exabgp => {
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
            token_file ca_file address socket neighbor next_hop_v4 next_hop_v6 communities local_preference)
    }
}

fn needed<T>(key: &str, value: &mut Option<T>) -> Result<T> {
    value.take().ok_or_else(|| anyhow::anyhow!("it needs {key}"))
}

fn next_hop_key(prefix: IpNet) -> &'static str {
    if prefix.addr().is_ipv4() { "next_hop_v4" } else { "next_hop_v6" }
}

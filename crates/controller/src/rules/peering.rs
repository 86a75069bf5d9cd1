//! An output that is a BGP peer's table: where it leads, and which attributes its routes have.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use floodwatch_config::folder_of;
use floodwatch_model::mitigation::Action;
use floodwatch_routes::{FlowAction, FlowRule, PeerAddress, PeerSettings, Route, Target, UnicastRoute};
use serde::{Deserialize, Serialize};

use super::outputs::ActionEntry;
use crate::event::Measure;

/// ExaBGP knows its neighbors' ports, so their addresses have port 0 here. This one stands for all of them.
pub const EVERY_NEIGHBOR: PeerAddress = SocketAddr::new(IpAddr::V4(Ipv4Addr::UNSPECIFIED), 0);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Speaker {
    /// `floodwatch bgp`, with its socket in the state folder.
    Own,
    /// The adapter that an ExaBGP runs, with this socket.
    ExaBgp(PathBuf),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endpoint {
    pub speaker: Speaker,
    pub peer: PeerAddress,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peering {
    pub endpoint: Endpoint,
    /// None for ExaBGP, which has its own file, and for a peer that has left the rules.
    pub settings: Option<PeerSettings>,
    pub attributes: BTreeMap<Action, ActionEntry>,
}

impl Peering {
    /// Relative paths start at `folder`. Outputs that spell one socket differently must still share its connection.
    pub fn resolve_paths(&mut self, folder: &Path) {
        if let Speaker::ExaBgp(socket) = &mut self.endpoint.speaker {
            let whole = folder.join(&socket);
            let real = folder_of(&whole).canonicalize().ok().zip(whole.file_name());
            *socket = real.map(|(folder, name)| folder.join(name)).unwrap_or(whole);
        }
        if let Some(file) = self.settings.as_mut().and_then(|settings| settings.md5_password_file.as_mut()) {
            *file = folder.join(&file);
        }
    }

    pub fn route(&self, Target { prefix, filter }: Target, measure: Measure) -> Route {
        let attributes = self.attributes.get(&measure.action).cloned().unwrap_or_default();
        let communities = attributes.communities.iter().flatten().copied().collect();
        match filter {
            Some(filter) => {
                let action =
                    measure.rate_bps.map_or(FlowAction::Discard, |rate_bps| FlowAction::Limit { rate_bps });
                Route::Flowspec(FlowRule { destination: prefix, filter, action, communities })
            }
            None => Route::Unicast(UnicastRoute {
                prefix,
                next_hop: attributes.next_hop(prefix).expect("the rules have one for each allowed family"),
                local_preference: attributes.local_preference,
                communities,
                is_blackhole: measure.action == Action::Blackhole,
            }),
        }
    }
}

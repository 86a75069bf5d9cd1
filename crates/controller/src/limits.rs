//! The bounds that the controller acts within, whatever a verdict says.

use std::time::Duration;

use ipnet::IpNet;

#[derive(Clone, Debug)]
pub struct Limits {
    /// Aggregated, so no two entries overlap. Empty: verdicts are reported and nothing is diverted.
    pub allow: Vec<IpNet>,
    pub shortest_v4: u8,
    pub shortest_v6: u8,
    pub max_routes: usize,
    /// How long a prefix must be seen unharmed before it is released.
    pub hold: Duration,
    /// How often an output is reminded of what is in force.
    pub repeat: Duration,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Refusal {
    TooShort,
    NotAllowed,
}

impl Limits {
    /// The parts of `target` that may be diverted. Its length is checked before it is cut to the allow
    /// list, or a default route would turn into every prefix that the network owns.
    pub fn routes(&self, target: IpNet) -> Result<Vec<IpNet>, Refusal> {
        let shortest = if target.addr().is_ipv4() { self.shortest_v4 } else { self.shortest_v6 };
        if target.prefix_len() < shortest {
            return Err(Refusal::TooShort);
        }
        let routes: Vec<_> =
            self.allow.iter().filter_map(|&allowed| overlap(allowed, target.trunc())).collect();
        if routes.is_empty() { Err(Refusal::NotAllowed) } else { Ok(routes) }
    }

    pub fn permits(&self, prefix: IpNet) -> bool {
        self.routes(prefix) == Ok(vec![prefix])
    }
}

/// Two prefixes are either nested or apart.
pub fn overlap(a: IpNet, b: IpNet) -> Option<IpNet> {
    a.contains(&b).then_some(b).or(b.contains(&a).then_some(a))
}

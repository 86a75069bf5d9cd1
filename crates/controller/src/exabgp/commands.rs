//! The lines that bring ExaBGP's neighbors to hold their tables.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::IpAddr;
use std::ops::RangeInclusive;

use floodwatch_routes::{
    Community, Component, FlagTest, FlowAction, Match, PeerAddress, Route, Tables, Target, components,
};
use ipnet::IpNet;

use crate::event::Measure;
use crate::rules::EVERY_NEIGHBOR;

/// ExaBGP has long since sent so many withdrawals, so their attributes need not be remembered.
const MAX_WITHDRAWN: usize = 100_000;

/// Why a target is looked at.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Occasion {
    Change,
    /// The controller knows of a route there, which an earlier adapter may have announced.
    Withdrawal(PeerAddress),
    Reminder,
    NewSession,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Command {
    pub peer: PeerAddress,
    pub is_announcement: bool,
    target: Target,
    /// A withdrawal has attributes too, for then ExaBGP keeps it and the next announcement in order.
    attributes: Option<Route>,
}

#[derive(Debug, Default)]
pub struct Commands {
    /// The last command for each neighbor. A neighbor that has none has had only those for every neighbor.
    last: BTreeMap<Target, BTreeMap<PeerAddress, Command>>,
    withdrawn: usize,
    /// Each of ExaBGP's, with whether its session is up. Empty until ExaBGP has named them.
    pub neighbors: BTreeMap<IpAddr, bool>,
}

impl Commands {
    /// A neighbor holds its own table, and for each other target the route of [`EVERY_NEIGHBOR`].
    pub fn for_target(&mut self, tables: &Tables, target: Target, occasion: Occasion) -> Vec<Command> {
        if self.withdrawn >= MAX_WITHDRAWN {
            self.last.retain(|_, last| last.values().any(|command| command.is_announcement));
            self.withdrawn = 0;
        }
        let last = self.last.entry(target).or_default();
        let own_route = |peer| tables.get(&peer).and_then(|table| table.get(&target));
        let general = own_route(EVERY_NEIGHBOR);
        let is_overridden =
            tables.keys().any(|&peer| own_route(peer).is_some_and(|own| Some(own) != general));

        let mut named = BTreeSet::from_iter(tables.keys().chain(last.keys()).copied());
        named.remove(&EVERY_NEIGHBOR);
        let mut commands = Vec::new();
        for peer in [EVERY_NEIGHBOR].into_iter().chain(named) {
            let wanted = own_route(peer).or(general);
            let before = last.get(&peer).or(last.get(&EVERY_NEIGHBOR));
            let is_due = match occasion {
                _ if wanted != before.and_then(Command::announced) => true,
                Occasion::Change => false,
                Occasion::Withdrawal(from) => from == peer && !last.contains_key(&peer),
                Occasion::Reminder if peer == EVERY_NEIGHBOR && is_overridden => false,
                Occasion::Reminder | Occasion::NewSession => own_route(peer).is_some(),
            };
            if !is_due {
                continue;
            }
            let attributes = wanted.cloned().or_else(|| before?.attributes.clone());
            let command = Command { peer, is_announcement: wanted.is_some(), target, attributes };
            // ExaBGP has no word for all neighbors but some. So a withdrawal names the others, if they are known. Otherwise
            // those with a route of their own get it back at once.
            if peer == EVERY_NEIGHBOR && wanted.is_none() && is_overridden && !self.neighbors.is_empty() {
                let all = self.neighbors.keys().map(|&ip| PeerAddress::new(ip, 0));
                let others = all.filter(|&peer| own_route(peer).is_none());
                commands.extend(others.map(|peer| Command { peer, ..command.clone() }));
                let spared = tables.keys().filter(|&&peer| own_route(peer).is_some());
                let had = |&peer| Some((peer, last.get(&peer).or(last.get(&EVERY_NEIGHBOR))?.clone()));
                *last = spared.filter_map(had).chain([(peer, command)]).collect();
                continue;
            }
            // ExaBGP 4.2 files what it has yet to send by attributes, and sends the files in any order. Only a
            // withdrawal takes a route out of its former file, so one goes before each change of attributes. That
            // leaves a gap, so it is spared a route that only new rules change, while the sessions empty the files.
            let is_up = self
                .neighbors
                .iter()
                .any(|(&ip, &is_up)| is_up && (peer == EVERY_NEIGHBOR || peer.ip() == ip));
            let is_in_the_way = |old: &Command| {
                old.attributes != command.attributes
                    && !(is_up && old.announced().map(Measure::of) == wanted.map(Measure::of))
            };
            let mut replaced = last.values().filter(|_| peer == EVERY_NEIGHBOR).chain(before);
            if command.is_announcement && replaced.any(is_in_the_way) {
                let each = self.neighbors.keys().map(|&ip| PeerAddress::new(ip, 0));
                let needs_it = |own: &PeerAddress| last.get(own).or(before).is_some_and(is_in_the_way);
                let peers = match peer == EVERY_NEIGHBOR && !each.clone().all(|own| needs_it(&own)) {
                    true => Vec::from_iter(each.filter(needs_it)),
                    false => vec![peer],
                };
                commands.extend(peers.into_iter().map(|peer| Command {
                    peer,
                    is_announcement: false,
                    ..command.clone()
                }));
            }
            if peer == EVERY_NEIGHBOR {
                last.clear();
            }
            last.insert(peer, command.clone());
            self.withdrawn += usize::from(!command.is_announcement);
            commands.push(command);
        }
        commands
    }
}

impl Command {
    fn announced(&self) -> Option<&Route> {
        self.attributes.as_ref().filter(|_| self.is_announcement)
    }
}

impl fmt::Display for Command {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Target { prefix, filter } = self.target;
        if self.peer != EVERY_NEIGHBOR {
            write!(f, "neighbor {} ", self.peer.ip())?;
        }
        f.write_str(if self.is_announcement { "announce" } else { "withdraw" })?;
        match filter {
            Some(filter) => write!(f, " {}", flow(prefix, filter))?,
            None => write!(f, " route {prefix}")?,
        }
        let communities = match &self.attributes {
            None if filter.is_some() => return write!(f, " discard"),
            None => return write!(f, " next-hop {}", prefix.addr()),
            Some(Route::Unicast(route)) => {
                write!(f, " next-hop {}", route.next_hop)?;
                if let Some(preference) = route.local_preference {
                    write!(f, " local-preference {preference}")?;
                }
                &route.communities
            }
            Some(Route::Flowspec(rule)) => {
                match rule.action {
                    FlowAction::Discard => write!(f, " discard")?,
                    FlowAction::Limit { rate_bps } => write!(f, " rate-limit {}", rate_bps / 8)?,
                }
                &rule.communities
            }
        };
        let (large, standard): (Vec<_>, _) =
            communities.iter().partition(|own| matches!(own, Community::Large(..)));
        for (keyword, list) in [("community", standard), ("large-community", large)] {
            if !list.is_empty() {
                write!(
                    f,
                    " {keyword} [ {} ]",
                    Vec::from_iter(list.into_iter().map(Community::to_string)).join(" ")
                )?;
            }
        }
        Ok(())
    }
}

fn flow(prefix: IpNet, filter: Match) -> String {
    let keyword = if prefix.addr().is_ipv4() { "protocol" } else { "next-header" };
    let tests = components(prefix, filter).map(|component| match component {
        Component::Source(source) => format!(" source {source}"),
        Component::Protocol(number) => format!(" {keyword} {number}"),
        Component::DestinationPort(ports) => format!(" destination-port {}", in_range(ports)),
        Component::SourcePort(ports) => format!(" source-port {}", in_range(ports)),
        Component::IcmpType(number) => format!(" icmp-type {number}"),
        Component::TcpFlags(tests) => {
            format!(" tcp-flags [ {} ]", Vec::from_iter(tests.into_iter().map(tcp_flags)).join(" "))
        }
        Component::Length(lengths) => format!(" packet-length {}", in_range(lengths)),
        Component::Fragment(_) if filter.fragment => " fragment [ is-fragment ]".into(),
        Component::Fragment(_) => " fragment [ first-fragment ]".into(),
    });
    format!("flow route destination {prefix}{}", String::from_iter(tests))
}

/// A router knows a rule by its bytes. So no spelling may change, or a rule of an earlier release is never withdrawn.
fn in_range(range: RangeInclusive<u16>) -> String {
    match range.into_inner() {
        (low, high) if low == high => format!("={low}"),
        (low @ 1.., u16::MAX) => format!(">{}", low - 1),
        (low, high) => format!("[ >={low}&<={high} ]"),
    }
}

/// The order of the names must not change either.
fn tcp_flags(FlagTest { set, unset }: FlagTest) -> String {
    const NAMES: [(u8, &str); 5] =
        [(0x08, "push"), (0x02, "syn"), (0x01, "fin"), (0x04, "rst"), (0x10, "ack")];
    let terms = [(set, ""), (unset, "!")].into_iter().flat_map(|(flags, not)| {
        NAMES.iter().filter(move |(bit, _)| flags & bit != 0).map(move |(_, name)| format!("{not}{name}"))
    });
    Vec::from_iter(terms).join("&")
}

#[cfg(test)]
mod tests {
    use floodwatch_routes::{Table, UnicastRoute};
    use proptest::prelude::*;

    use super::*;

    fn route(next_hop: u8) -> Route {
        Route::Unicast(UnicastRoute {
            prefix: "203.0.113.0/24".parse().unwrap(),
            next_hop: [192, 0, 2, next_hop].into(),
            local_preference: None,
            communities: BTreeSet::new(),
            is_blackhole: false,
        })
    }

    #[test]
    fn each_rule_is_spelt_as_0_7_0_spelt_it() {
        for (words, tests) in [
            ("tcp syn", "6 tcp-flags [ syn&!ack ]"),
            ("tcp syn-ack", "6 tcp-flags [ syn&ack ]"),
            ("tcp ack", "6 tcp-flags [ ack&!syn&!rst ]"),
            ("tcp odd", "6 tcp-flags [ push&syn push&rst syn&fin syn&rst ]"),
            ("udp from port 123 over 300 bytes", "17 source-port =123 packet-length >300"),
            ("udp fragments over 900 bytes", "17 packet-length >900 fragment [ is-fragment ]"),
        ] {
            let rule: floodwatch_model::flowspec::Rule = format!("discard {words}").parse().unwrap();
            let command = flow("192.0.2.7/32".parse().unwrap(), rule.filter);
            assert_eq!(command, format!("flow route destination 192.0.2.7/32 protocol {tests}"));
        }
    }

    #[test]
    fn a_change_of_attributes_is_preceded_by_a_withdrawal_with_the_new_ones() {
        let mut commands = Commands::default();
        for (is_wanted, hop, verbs) in [
            (true, 66, &["announce"][..]),
            (true, 66, &[]),
            (true, 99, &["withdraw", "announce"]),
            (false, 99, &["withdraw"]),
            (true, 66, &["withdraw", "announce"]),
        ] {
            let tables = Tables::from([(EVERY_NEIGHBOR, Table::from_iter(is_wanted.then(|| route(hop))))]);
            let lines = commands.for_target(&tables, route(hop).target(), Occasion::Change);
            let text = |verb| format!("{verb} route 203.0.113.0/24 next-hop 192.0.2.{hop}");
            assert!(lines.iter().map(Command::to_string).eq(verbs.iter().map(text)), "{lines:?}");
        }
    }

    #[test]
    fn a_route_of_an_earlier_adapter_is_withdrawn_when_the_controller_names_it() {
        let occasion = Occasion::Withdrawal(EVERY_NEIGHBOR);
        let lines = Commands::default().for_target(&Tables::new(), route(66).target(), occasion);
        assert!(
            lines.iter().map(Command::to_string).eq(["withdraw route 203.0.113.0/24 next-hop 203.0.113.0"])
        );
    }

    #[test]
    fn a_neighbor_that_keeps_its_route_through_new_rules_is_sent_no_withdrawal() {
        let [kept, other] = ["192.0.2.1:0", "192.0.2.2:0"].map(|text| text.parse::<PeerAddress>().unwrap());
        let mut commands =
            Commands { neighbors: [kept, other].map(|own| (own.ip(), true)).into(), ..Commands::default() };
        for (peer, hop, expected) in
            [(EVERY_NEIGHBOR, 66, 0), (EVERY_NEIGHBOR, 67, 0), (kept, 67, 1), (EVERY_NEIGHBOR, 68, 1)]
        {
            let tables = Tables::from([(peer, Table::from_iter([route(hop)]))]);
            let lines = commands.for_target(&tables, route(hop).target(), Occasion::Change);
            let withdrawn = lines.iter().filter(|own| !own.is_announcement).map(|own| own.peer);
            assert_eq!(Vec::from_iter(withdrawn), vec![other; expected]);
        }
    }

    proptest! {
        #[test]
        fn each_neighbor_ends_with_its_own_route_or_the_general_one_and_a_reminder_changes_none(
            steps in prop::collection::vec([prop::option::of(1..4_u8), prop::option::of(1..4_u8)], 0..20),
            are_known: bool,
        ) {
            let named = "192.0.2.1:0".parse().unwrap();
            let (mut commands, mut neighbors) = (Commands::default(), [None, None]);
            if are_known {
                commands.neighbors = [1, 2].map(|host| ([192, 0, 2, host].into(), true)).into();
            }
            for hops in steps {
                let [own, general] = hops.map(|hop| hop.map(route));
                let tables = [(named, own.clone()), (EVERY_NEIGHBOR, general.clone())];
                let tables = Tables::from(tables.map(|(peer, route)| (peer, Table::from_iter(route))));
                let expected = [own.or(general.clone()), general];
                for occasion in [Occasion::Change, Occasion::Reminder] {
                    for command in commands.for_target(&tables, route(1).target(), occasion) {
                        let is_other = ![named, EVERY_NEIGHBOR].contains(&command.peer);
                        neighbors[is_other.into()..if command.peer == named { 1 } else { 2 }].fill(command.announced().cloned());
                        prop_assert!(occasion == Occasion::Change || neighbors == expected);
                    }
                    prop_assert_eq!(&neighbors, &expected);
                }
            }
        }
    }
}

//! Whether one rule takes packets from another. A router applies only the first that matches (RFC 8955, section 5.1).

use floodwatch_model::flowspec::{Match, Ports};

use crate::event::Target;
use crate::rules::overlaps;

/// Whether some packet matches both rules, and a router may sort `rule` ahead of the `other`.
pub fn shadows(rule: Target, other: Target) -> bool {
    let Some((filter, others)) = rule.filter.zip(other.filter) else { return false };
    other.prefix.contains(&rule.prefix)
        && have_common_packets(filter, others)
        && (rule.prefix != other.prefix || !is_surely_first(others, filter))
}

fn have_common_packets(a: Match, b: Match) -> bool {
    fn agree<T>(a: Option<T>, b: Option<T>, test: fn(T, T) -> bool) -> bool {
        a.zip(b).is_none_or(|(a, b)| test(a, b))
    }
    let ports = |a: Ports, b: Ports| a.first <= b.last && b.first <= a.last;
    // What no one test rules out, two may: a later fragment has no ports, and neither has ICMP.
    let both = Match {
        protocol: a.protocol.or(b.protocol),
        source_port: a.source_port.or(b.source_port),
        destination_port: a.destination_port.or(b.destination_port),
        tcp_flags: a.tcp_flags.or(b.tcp_flags),
        icmp_type: a.icmp_type.or(b.icmp_type),
        longer_than: a.longer_than.max(b.longer_than),
        shorter_than: a.shorter_than.into_iter().chain(b.shorter_than).min(),
        fragment: a.fragment || b.fragment,
        first_fragment: a.first_fragment || b.first_fragment,
        source: None,
    };
    both.check().is_ok()
        && agree(a.protocol, b.protocol, |a, b| a == b)
        && agree(a.icmp_type, b.icmp_type, |a, b| a == b)
        && agree(a.source, b.source, overlaps)
        && agree(a.source_port, b.source_port, ports)
        && agree(a.destination_port, b.destination_port, ports)
        && agree(a.tcp_flags, b.tcp_flags, |a, b| (0..32).any(|flags| a.matches(flags) && b.matches(flags)))
}

/// On one prefix, the first test in which two rules differ decides, and the rule that has it goes first. If both have it,
/// that depends on the bytes which a speaker writes.
fn is_surely_first(a: Match, b: Match) -> bool {
    fn differs<T: PartialEq>(a: Option<T>, b: Option<T>) -> Option<bool> {
        (a != b).then_some(b.is_none())
    }
    let tests = [
        differs(a.source, b.source),
        differs(a.protocol, b.protocol),
        differs(a.destination_port, b.destination_port),
        differs(a.source_port, b.source_port),
        differs(a.icmp_type, b.icmp_type),
        differs(a.tcp_flags, b.tcp_flags),
        differs(a.lengths(), b.lengths()),
    ];
    tests.into_iter().flatten().next().unwrap_or(!b.fragment && !b.first_fragment)
}

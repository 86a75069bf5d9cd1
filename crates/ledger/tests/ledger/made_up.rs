//! Made-up clusters and histories. The fixtures hold these, so they must not change.

use floodwatch_model::names::VantageId;
use floodwatch_model::time::Epoch;
use floodwatch_model::topology::{Cell, Seat, Server, Topology};
use floodwatch_model::verdict::{Evidence, FloodKind, Ruling, Verdict};

/// `members` are separated by spaces.
pub fn topology(cluster: &str, members: &str) -> Topology {
    let server = |name: &str| Server { name: name.parse().unwrap(), domain: name.into(), member: true };
    let (name, region) = ("c0".parse().unwrap(), "r0".parse().unwrap());
    let cell = Cell { name, region, roster: vec![Seat::new(VantageId(1))], judges: Vec::new() };
    Topology::new(cluster.parse().unwrap(), 1, 0.25, members.split(' ').map(server).collect(), vec![cell])
        .unwrap()
}

pub fn verdict(region: &str, seq: u64) -> Verdict {
    let evidence = Evidence {
        kind: Some(FloodKind::Syn),
        targets: vec!["203.0.113.0/24".parse().unwrap(), "2001:db8::/48".parse().unwrap()],
        pps: seq,
        bps: 600 * seq,
        witnesses: 9,
        heard: 11,
        roster: 12,
        distance: 14.25.into(),
    };
    Verdict {
        region: region.parse().unwrap(),
        seq,
        epoch: Epoch(1000 + seq),
        status: Ruling::Attack,
        evidence,
    }
}

/// This many verdicts in r0, and then as many in r1.
pub fn history(count: u64) -> impl Iterator<Item = Verdict> {
    ["r0", "r1"].into_iter().flat_map(move |region| (1..=count).map(move |seq| verdict(region, seq)))
}

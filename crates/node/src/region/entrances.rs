//! Keeps every cell that a flood has reached among its attack's entrances.

use std::collections::BTreeMap;

use floodwatch_model::attack::MAX_ENTRANCES;
use floodwatch_model::names::VantageId;
use floodwatch_model::topology::Topology;
use floodwatch_record::Profile;

fn cell_of(topology: &Topology, vantage: VantageId) -> Option<usize> {
    Some(topology.place_of(vantage)?.0)
}

/// Those of `some` that are in a cell with none of `listed`.
pub(super) fn elsewhere(
    topology: &Topology,
    some: &[VantageId],
    listed: &[VantageId],
) -> impl Iterator<Item = VantageId> {
    let is_new = move |cell| !listed.iter().any(|&it| cell_of(topology, it) == Some(cell));
    some.iter().copied().filter(move |it| !listed.contains(it) && cell_of(topology, *it).is_some_and(is_new))
}

/// As [`Profile::merge`], but a cell that only one of them lists stays. The fullest cell makes room.
pub(super) fn merge(topology: &Topology, profile: &mut Profile, other: &Profile) {
    let (own, theirs) = (&profile.entrances, &other.entrances);
    let apart: Vec<_> = elsewhere(topology, own, theirs).chain(elsewhere(topology, theirs, own)).collect();
    profile.merge(other);
    let missing: Vec<_> = elsewhere(topology, &apart, &profile.entrances).collect();
    profile.entrances.extend(missing);
    while profile.entrances.len() > MAX_ENTRANCES {
        let mut cells = BTreeMap::<_, (usize, usize)>::new();
        for (place, &vantage) in profile.entrances.iter().enumerate() {
            let (count, last) = cells.entry(cell_of(topology, vantage)).or_default();
            (*count, *last) = (*count + 1, place);
        }
        profile.entrances.remove(cells.into_values().max().expect("it has entrances").1);
    }
}

#[test]
fn a_full_list_makes_room_for_another_cell() {
    use floodwatch_model::topology::{Cell, Seat, Server};
    let cells = [("a", 0..50), ("b", 50..60)].map(|(name, routers)| Cell {
        name: name.parse().unwrap(),
        region: "r".parse().unwrap(),
        roster: routers.map(VantageId).map(Seat::new).collect(),
        judges: Vec::new(),
    });
    let server = Server { name: "s".parse().unwrap(), domain: String::new(), member: true };
    let topology = Topology::new("test".parse().unwrap(), 1, 0.25, vec![server], cells.into()).unwrap();
    let through = |routers: std::ops::Range<u32>| Profile {
        routers: routers.len() as u32,
        entrances: routers.map(VantageId).collect(),
        ..Profile::default()
    };
    let mut profile = through(0..32);
    merge(&topology, &mut profile, &through(50..54));
    assert_eq!(profile.entrances, Vec::from_iter((0..28).chain(50..54).map(VantageId)));
}

//! Three zones, a folder and the hubs write the same few prefixes, while zones are out of reach and are rebuilt.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodwatch_config::{ClusterFile, Configuration, Lineage, Stamps, Tables, Undoes, Writes, parse_toml};
use floodwatch_model::base::Write;
use floodwatch_model::groups::{Guard, PrefixList, Terms};
use floodwatch_model::names::VantageId;
use floodwatch_model::time::UnixMs;
use floodwatch_setup::{Edit, differing};
use ipnet::IpNet;
use proptest::prelude::*;

use super::draft::State;
use super::{Export, ForwardedRows, HubStamp, WholeFile};

const ROWS: u8 = 2;
/// Whether each zone is in reach.
type Reach = [bool; 3];

#[derive(Clone, Debug)]
enum Step {
    /// The folder gets a revision that gives a row a customer or removes it, and is applied.
    Revise(u8, Option<u8>, Reach),
    ApplyAgain(Reach),
    AtHub(u8, Option<u8>, Reach),
    Forward(Reach),
    /// Once the zones are even.
    Export,
    /// From a hub's copy, so only the ledger's identity changes.
    Rebuild(usize),
}

fn steps() -> impl Strategy<Value = Vec<Step>> {
    let edit = || (0..ROWS, prop::option::of(0..2_u8), any::<Reach>());
    let step = prop_oneof![
        3 => edit().prop_map(|(row, customer, reach)| Step::Revise(row, customer, reach)),
        3 => edit().prop_map(|(row, customer, reach)| Step::AtHub(row, customer, reach)),
        2 => any::<Reach>().prop_map(Step::ApplyAgain),
        1 => any::<Reach>().prop_map(Step::Forward),
        1 => Just(Step::Export),
        1 => (0..3_usize).prop_map(Step::Rebuild),
    ];
    prop::collection::vec(step, 1..12)
}

fn net(row: u8) -> IpNet {
    format!("10.{row}.0.0/16").parse().unwrap()
}

fn terms(customer: Option<u8>) -> Option<Arc<Terms>> {
    customer.map(|it| Terms { customer: format!("c{it}").parse().ok(), ..Terms::default() }.into())
}

fn row_of(file: &ClusterFile, row: u8) -> Option<Arc<Terms>> {
    file.prefixes.get(net(row)).map(|it| it.value.clone())
}

fn state_of(cells: &str) -> State {
    let server = |k| {
        format!(
            "{{name = 's{k}', reports = '[::1]:1{k}', peer = '[::1]:2{k}', api = 'http://[::1]:3{k}', member = true}}"
        )
    };
    let servers = [0, 1, 2].map(server).join(", ");
    let text = format!("name = 'x'\nrevision = 1\nserver = [{servers}]\ncell = [{cells}]");
    let file = Tables::new(parse_toml(&text).unwrap()).unwrap();
    State {
        topology: file.topology().unwrap(),
        in_force: file.clone(),
        applied: file,
        taken_back: Default::default(),
        writes: Writes::of_file(1),
    }
}

struct Zone {
    state: State,
    /// The rest is what its folder notes.
    tried: Option<(Stamps, Tables)>,
    /// With whether it is of the present ledger.
    export: Option<(Tables, bool)>,
}

struct World {
    zones: [Zone; 3],
    folder: Tables,
    last_written: BTreeMap<u8, Option<Arc<Terms>>>,
    /// It serves for versions and for stamps.
    clock: u64,
}

impl World {
    fn new() -> Self {
        let state = state_of("{name = 'c', region = 'r', vantages = '1-4', judges = ['s0']}");
        let folder = state.in_force.clone();
        let zones = [(); 3].map(|()| Zone { state: state.clone(), tried: None, export: None });
        Self { zones, folder, last_written: BTreeMap::new(), clock: 1 }
    }

    fn tick(&mut self) -> u64 {
        self.clock += 10;
        self.clock
    }

    fn stamps(&self, zone: usize, file: &Tables) -> Stamps {
        let tried = self.zones[zone].tried.clone();
        tried.map(|(stamps, tried)| stamps.then(differing(&tried, file))).unwrap_or_default()
    }

    /// None if the zone refuses it.
    fn follow(&mut self, zone: usize, file: &Tables) -> Option<State> {
        let (now, stamps) = (self.tick(), self.stamps(zone, file));
        let Zone { state, export, .. } = &self.zones[zone];
        let export = export.clone().map(|(file, is_of_this_ledger)| Export { file, is_of_this_ledger });
        let lineage = Lineage::default();
        let whole = WholeFile { file: file.clone(), export, lineage, undoes: Undoes::Nothing, stamps };
        whole.follow(state, Write { version: now, stamp: now }, false).ok().map(|(next, ..)| next)
    }

    /// False if some zone has refused it, as the operator is then told.
    fn apply(&mut self, reach: Reach) -> bool {
        let (stamp, file, mut is_taken) = (self.tick(), self.folder.clone(), true);
        for (index, is_in_reach) in reach.into_iter().enumerate() {
            self.zones[index].tried = Some((self.stamps(index, &file).or(stamp), file.clone()));
            match is_in_reach.then(|| self.follow(index, &file)) {
                Some(Some(state)) => {
                    let export = self.zones[index].export.take().filter(|(export, _)| *export == file);
                    self.zones[index] = Zone { state, tried: None, export };
                }
                Some(None) => is_taken = false,
                None => {}
            }
        }
        is_taken
    }

    fn forward(&mut self, reach: Reach) {
        let pairs = (0..3).flat_map(|from| (0..3).map(move |to| (from, to)));
        for (from, to) in pairs.filter(|&(from, to)| reach[from] && reach[to]) {
            let State { in_force, applied, taken_back, writes, .. } = self.zones[from].state.clone();
            let source = Configuration::new(0, in_force, applied, taken_back, writes, BTreeMap::new());
            let rows = ForwardedRows::of_prefixes(&source, &Vec::from_iter((0..ROWS).map(net)));
            let (version, own) = (self.tick(), &mut self.zones[to].state);
            if rows.newer_than(&own.writes).is_some() {
                *own = own.with_forwarded(&rows, version, UnixMs(0)).ok().unwrap();
            }
        }
    }

    fn heal(&mut self) -> bool {
        self.apply([true; 3]);
        self.forward([true; 3]);
        self.apply([true; 3])
    }

    fn play(&mut self, step: Step) {
        match step {
            Step::Revise(row, customer, reach) => {
                let patch = [(net(row), terms(customer))].into_iter().collect();
                let file = self.folder.with_prefixes(PrefixList(self.folder.prefixes.patched(&patch)));
                let file =
                    Tables::new(ClusterFile { revision: file.revision + 1, ..file.to_file() }).unwrap();
                let is_change = row_of(&self.folder, row) != terms(customer);
                if is_change && (0..3).all(|zone| self.follow(zone, &file).is_some()) {
                    self.folder = file;
                    self.last_written.insert(row, terms(customer));
                    self.apply(reach);
                }
            }
            Step::ApplyAgain(reach) => _ = self.apply(reach),
            Step::AtHub(row, customer, reach) => {
                let edit =
                    Edit::Prefixes([(net(row), terms(customer))].into_iter().collect(), Default::default());
                let by = HubStamp { stamp: self.tick(), is_move: false };
                for (zone, _) in self.zones.iter_mut().zip(reach).filter(|(_, is_in_reach)| *is_in_reach) {
                    zone.state = zone.state.edited_by_hub(&edit, true, by, by.stamp).ok().unwrap();
                    self.last_written.insert(row, terms(customer));
                }
            }
            Step::Forward(reach) => self.forward(reach),
            Step::Export if self.heal() => {
                self.folder = self.zones[0].state.in_force.clone();
                self.zones.iter_mut().for_each(|zone| zone.export = Some((self.folder.clone(), true)));
            }
            Step::Export => {}
            Step::Rebuild(zone) => self.zones[zone].export.iter_mut().for_each(|export| export.1 = false),
        }
    }
}

#[test]
fn a_forwarded_prefix_whose_guard_is_refused_is_protected_once_it_comes_alone() {
    let state = state_of(
        "{name = 'a', region = 'r', vantages = '1-4', judges = ['s0', 's1']}, \
         {name = 'b', region = 'r', vantages = '5-8', judges = ['s1', 's2']}",
    );
    let row = |row, guard: [u32; 2]| {
        let guards = vec![Guard { vantages: guard.map(VantageId).into() }];
        (net(row), 9, Some(Terms { guards, ..Terms::default() }))
    };
    let guards_after = |rows: &[_]| {
        let next = state.with_forwarded(&ForwardedRows::Prefixes(rows.into()), 2, UnixMs(0)).ok()?;
        Some(Vec::from_iter(next.in_force.prefixes.iter().map(|it| it.guards.len())))
    };
    let rows = [row(0, [1, 2]), row(1, [4, 5])];
    assert_eq!([&rows[..], &rows[..1], &rows[1..]].map(guards_after), [None, Some(vec![1]), Some(vec![0])]);
}

/// Zone 2 misses a revision that adds a row, and the row is then removed everywhere.
fn apply_again_after_a_removal(is_from_the_same_folder: bool) {
    let mut world = World::new();
    world.play(Step::Revise(0, Some(0), [true, true, false]));
    world.play(Step::AtHub(0, None, [true; 3]));
    world.zones[2].tried.take_if(|_| !is_from_the_same_folder);
    assert!(world.heal());
    assert!(world.zones.iter().all(|zone| row_of(&zone.state.in_force, 0).is_none()), "the row is back");
}

#[test]
fn a_repeated_apply_undoes_no_later_removal() {
    apply_again_after_a_removal(true);
}

#[test]
#[should_panic = "the row is back"]
fn known_bug_a_repeated_apply_from_another_copy_of_the_folder_undoes_a_later_removal() {
    apply_again_after_a_removal(false);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn every_zone_ends_with_the_last_write_of_each_row(steps in steps()) {
        let mut world = World::new();
        steps.into_iter().for_each(|step| world.play(step));
        prop_assume!(world.heal());
        for (row, terms) in &world.last_written {
            for (index, zone) in world.zones.iter().enumerate() {
                prop_assert_eq!(&row_of(&zone.state.in_force, *row), terms, "row {} in zone {}", row, index);
            }
        }
    }
}

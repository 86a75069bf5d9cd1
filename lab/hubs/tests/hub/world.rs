//! All of it together, and random faults.

use std::time::Duration;

use floodwatch_ledger::MemoryStore;
use floodwatch_model::status::Status;
use floodwatch_model::time::{Mono, Now, UnixMs};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::hub::Hub;
use crate::reader::Reader;
use crate::zone::{SERVERS, Zone};

pub const STEP: Duration = Duration::from_millis(10);
const ZONES: usize = 3;

pub struct World {
    pub now: Now,
    pub zones: Vec<Zone>,
    pub hubs: Vec<Hub>,
    pub readers: Vec<Reader>,
    random: SmallRng,
    /// An earlier copy of each hub's disks.
    backups: Vec<Vec<MemoryStore>>,
    /// The zone that is gone, and since when.
    destroyed: Option<(usize, Mono)>,
    rebuilds: u32,
    /// The zones before this one are played by the simulator.
    pub first_scripted: usize,
}

impl World {
    /// Every region has its first verdict, and both hubs have copied it.
    pub fn new(seed: u64, readers: usize) -> Self {
        let hubs = vec![Hub::new(&[0, 40, 110]), Hub::new(&[40, 0, 80])];
        let mut world = Self {
            now: Now { wall: UnixMs(1_800_000_000_000), mono: Mono(Duration::from_secs(9)) },
            zones: (0..ZONES).map(Zone::new).collect(),
            backups: hubs.iter().map(|hub| hub.disks.clone()).collect(),
            hubs,
            readers: (0..readers).map(|_| Reader::default()).collect(),
            random: SmallRng::seed_from_u64(seed),
            destroyed: None,
            rebuilds: 0,
            first_scripted: 0,
        };
        world.zones.iter_mut().for_each(|zone| zone.decide(world.now, &[0, 1]));
        world.hubs.iter_mut().for_each(|hub| hub.start(world.now, &world.zones));
        world.run_for(1_000);
        world
    }

    pub fn step(&mut self) {
        self.now = self.now + STEP;
        for zone in &mut self.zones[self.first_scripted..] {
            // The servers learn of a slot at slightly different times.
            let serving = (0..SERVERS).filter(|&server| server == 0 || self.random.random_bool(0.5));
            serving.for_each(|server| zone.serve(self.now, server));
        }
        self.hubs.iter_mut().for_each(|hub| hub.step(self.now, &self.zones));
        self.readers.iter_mut().for_each(|reader| reader.step(self.now, &self.zones, &mut self.hubs));
    }

    pub fn run_for(&mut self, ms: u64) {
        (0..ms / STEP.as_millis() as u64).for_each(|_| self.step());
    }

    pub fn connect(&mut self, reader: usize, hub: usize) {
        self.readers[reader].go_to_hub(self.now, &self.zones, &mut self.hubs, hub, false);
    }

    /// About once in so many milliseconds.
    fn every(&mut self, ms: u32) -> bool {
        self.random.random_ratio(STEP.as_millis() as u32, ms)
    }

    fn work(&mut self) {
        // A read that the last step began must be earlier than what follows.
        self.now.mono = self.now.mono + Duration::from_nanos(1);
        for zone in
            (self.first_scripted..ZONES).filter(|&zone| self.zones[zone].has_quorum).collect::<Vec<_>>()
        {
            if self.every(150) {
                let regions = [&[][..], &[0], &[1], &[0, 1]][self.random.random_range(0..4)];
                self.zones[zone].decide(self.now, regions);
            }
            // More than a feed holds, and more than a checkpoint's worth.
            if self.every(60_000) {
                (0..1_500)
                    .for_each(|slot| self.zones[zone].decide(self.now, &[0][..usize::from(slot % 50 == 0)]));
            }
        }
        for index in 0..self.readers.len() {
            let (hub, zone) = (self.random.random_range(0..2), self.random.random_range(0..ZONES));
            let mean_stay_ms = if self.readers[index].is_connected() { 2_000 } else { 100 };
            let (moves, choice, reader) =
                (self.every(mean_stay_ms), self.random.random_range(0..10), &mut self.readers[index]);
            match choice {
                _ if !moves => {}
                0 => reader.forget(),
                1..=3 => reader.go_to_zone(&self.zones, zone),
                _ => reader.go_to_hub(self.now, &self.zones, &mut self.hubs, hub, choice == 4),
            }
        }
    }

    fn fault(&mut self) {
        let (index, zone) = (self.random.random_range(0..2), self.random.random_range(0..ZONES));
        let (hub, is_bad) = (&mut self.hubs[index], self.random.random_bool(0.4));
        let is_there = zone >= self.first_scripted && self.destroyed.is_none_or(|(gone, _)| gone != zone);
        match self.random.random_range(0..12) {
            0..=2 => hub.links[zone].is_cut = is_bad,
            3 => hub.sync_takes = Duration::from_millis(if is_bad { 1_500 } else { 10 }),
            4 => hub.clock_error_ms = [0, 0, -5_000, 5_000][self.random.random_range(0..4)],
            5 if is_there => self.zones[zone].has_quorum = !is_bad,
            6 if is_there => self.zones[zone].servers[self.random.random_range(1..SERVERS)].is_down = is_bad,
            7 => self.backups[index] = hub.disks.clone(),
            8 if is_bad => hub.process = None,
            // The verdicts that only a lost disk and a lost zone had are beyond any promise.
            9 if is_bad && self.destroyed.is_none() => {
                let is_empty = self.random.random_bool(0.5);
                hub.disks =
                    if is_empty { vec![MemoryStore::default(); ZONES] } else { self.backups[index].clone() };
                hub.start(self.now, &self.zones);
            }
            10 if is_bad && is_there && self.destroyed.is_none() && self.random.random_bool(0.2) => {
                self.destroy(zone)
            }
            _ if hub.process.is_none() => hub.start(self.now, &self.zones),
            _ => {}
        }
    }

    pub fn forget_copies(&mut self, zone: usize) {
        for (hub, backup) in self.hubs.iter_mut().zip(&mut self.backups) {
            (hub.disks[zone], backup[zone]) = Default::default();
            hub.start(self.now, &self.zones);
        }
    }

    pub fn destroy(&mut self, zone: usize) {
        self.zones[zone].servers.iter_mut().for_each(|server| server.is_down = true);
        (self.zones[zone].has_quorum, self.destroyed) = (false, Some((zone, self.now.mono)));
    }

    /// As the runbook says: from the longest copy, once nothing is on its way to a disk.
    fn rebuild_if_due(&mut self) {
        let Some((zone, _)) = self.destroyed.take_if(|(_, since)| self.now.mono.since(*since).as_secs() >= 5)
        else {
            return;
        };
        let length = |disks: &[MemoryStore]| disks[zone].meta.as_ref().map_or(0, |meta| meta.head().number);
        self.zones[zone].rebuild(self.hubs.iter().map(|hub| length(&hub.disks)).max().unwrap());
        self.backups = self.hubs.iter().map(|hub| hub.disks.clone()).collect();
        // A reader that was at the zone, or at a disk that is lost, may have seen more. A real one is told by the ledger's identity.
        let knows_more = |reader: &&mut Reader| {
            self.zones[zone].regions.iter().any(|it| reader.knows_beyond(it, self.zones[zone].seq(it)))
        };
        self.readers.iter_mut().filter(knows_more).for_each(Reader::forget);
        self.rebuilds += 1;
    }

    pub fn step_with_faults(&mut self) {
        self.work();
        if self.every(200) {
            self.fault();
        }
        self.step();
        self.rebuild_if_due();
    }

    fn heal(&mut self) {
        for hub in &mut self.hubs {
            hub.links.iter_mut().for_each(|link| link.is_cut = false);
            hub.sync_takes = Duration::ZERO;
            if hub.process.is_none() {
                hub.start(self.now, &self.zones);
            }
        }
        while self.destroyed.is_some() {
            self.step();
            self.rebuild_if_due();
        }
        for zone in &mut self.zones {
            zone.has_quorum = true;
            zone.decide(self.now, &Vec::from_iter(0..zone.regions.len()));
        }
    }
}

/// Gives how many verdicts the readers took, and how many zones were rebuilt.
fn play(seed: u64) -> (usize, u32) {
    let mut world = World::new(seed, 6);
    (0..3_000).for_each(|_| world.step_with_faults());
    finish(world)
}

/// Every reader must catch up once the faults are over.
pub fn finish(mut world: World) -> (usize, u32) {
    world.heal();
    for _ in 0..3 {
        world.run_for(3_000);
        (0..world.readers.len()).for_each(|reader| world.connect(reader, reader % 2));
    }
    world.run_for(3_000);
    for reader in &world.readers {
        let heads =
            world.zones.iter().flat_map(|zone| zone.regions.iter().map(|it| (it.clone(), zone.seq(it))));
        assert_eq!(reader.last, heads.collect(), "a reader has not caught up");
        let statuses = reader.statuses.as_ref().unwrap();
        assert!(statuses.regions.iter().all(|status| status.status != Status::Unknown), "{statuses:?}");
        assert!(world.rebuilds > 0 || reader.starts_over == 0, "a good cursor was refused");
    }
    (world.readers.iter().map(|reader| reader.verdicts.len()).sum(), world.rebuilds)
}

#[test]
fn the_promises_hold_through_random_cuts_kills_and_lost_disks() {
    let seeds = crate::seeds(100);
    let (mut verdicts, mut rebuilds) = (0, 0);
    for seed in seeds.clone() {
        let played =
            std::panic::catch_unwind(|| play(seed)).unwrap_or_else(|_| panic!("seed {seed} has failed"));
        (verdicts, rebuilds) = (verdicts + played.0, rebuilds + played.1);
    }
    println!("{verdicts} verdicts were checked, and {rebuilds} zones rebuilt");
    assert!(verdicts as u64 > 500 * seeds.count() as u64);
}

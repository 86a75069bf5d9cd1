//! One region goes from zone to zone at random. The operator calls moves off, zones take their revisions late, deliveries
//! come late, twice or in part, and hubs are cut off or lose their disks.

use std::time::Duration;

use floodwatch_hub::merge::{Refused, Step, Subscriber};
use floodwatch_model::names::RegionName;
use floodwatch_model::status::{RegionStatus, Statuses};
use floodwatch_model::time::{Mono, Now, UnixMs};
use floodwatch_model::topology::Move;
use floodwatch_model::verdict::{Ruling, Verdict};
use floodwatch_node::{Cursors, Mirror};
use floodwatch_record::{Copied, Delivery, Entry, Record, State, Transfer};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::hub::Hub;
use crate::zone::{SERVERS, Zone};

const STEP_MS: u64 = 50;
const ZONES: usize = 3;

struct World {
    now: Now,
    rng: SmallRng,
    region: RegionName,
    zones: Vec<Zone>,
    /// Each zone's state, and the move in the revision that it runs.
    ledgers: Vec<(State, Option<Move>)>,
    hubs: Vec<Hub>,
    readers: Vec<Reader>,
    /// The move in the operator's folder.
    wanted: Option<Move>,
    /// Every one that was ever sent.
    deliveries: Vec<(usize, Delivery)>,
    /// Of the last verdict that any zone has decided.
    seq: u64,
}

#[derive(Default)]
struct Reader {
    cursors: Option<Cursors>,
    seq: u64,
    hub: usize,
    /// When its request began, and the last `seq` that any zone had decided by then.
    asked: Option<(Mono, u64)>,
    stream: Option<Subscriber>,
}

impl World {
    fn new(seed: u64) -> Self {
        let (now, zones) = (
            Now { wall: UnixMs(1_800_000_000_000), mono: Mono::default() },
            Vec::from_iter((0..ZONES).map(Zone::new)),
        );
        let mut hubs = vec![Hub::new(&[0, 40, 110]), Hub::new(&[110, 0, 40])];
        hubs.iter_mut().for_each(|hub| hub.start(now, &zones));
        Self {
            now,
            rng: SmallRng::seed_from_u64(seed),
            region: "roaming".parse().unwrap(),
            zones,
            ledgers: vec![Default::default(); ZONES],
            hubs,
            readers: (0..4).map(|_| Reader::default()).collect(),
            wanted: None,
            deliveries: Vec::new(),
            seq: 0,
        }
    }

    fn append(&mut self, zone: usize, entries: Vec<Entry>) {
        let state = &mut self.ledgers[zone].0;
        entries.iter().for_each(|entry| state.apply(entry));
        *state = State::restore(&state.checkpoint()).unwrap();
        if !entries.is_empty() {
            self.zones[zone].record(&entries);
        }
    }

    fn lists_it(&self, zone: usize) -> bool {
        self.ledgers[zone].1.as_ref().map_or(zone == 0, |own| own.to == self.zones[zone].cluster())
    }

    /// A server may still run any earlier revision that had the region.
    fn try_to_decide(&mut self, zone: usize) {
        let (state, running) = &self.ledgers[zone];
        let state = state.region(&self.region);
        let is_on_old_revision = (zone == 0 || state.tenure().progress() > 0) && state.is_recorded_here(None);
        if is_on_old_revision || self.lists_it(zone) && state.is_recorded_here(running.as_ref()) {
            assert_eq!(state.head().map_or(0, |head| head.seq), self.seq, "the history has forked");
            self.seq += 1;
            let verdict = Verdict::plain(
                self.region.clone(),
                self.seq,
                self.now.wall.epoch(),
                Ruling::Attack,
                Default::default(),
            );
            self.append(zone, vec![Entry::Verdict(Record::migrated(&verdict))]);
        }
    }

    fn order_move(&mut self, zone: usize) {
        let first = Move { number: 0, from: Vec::new(), to: self.zones[0].cluster() };
        let (last, to) = (self.wanted.clone().unwrap_or(first), self.zones[zone].cluster());
        if last.to != to {
            let from = last.from.into_iter().chain([last.to]).filter(|other| *other != to).collect();
            self.wanted = Some(Move { number: last.number + 1, from, to });
        }
    }

    fn take_revision(&mut self, zone: usize) {
        let own = self.zones[zone].cluster();
        self.ledgers[zone].1 =
            self.wanted.clone().filter(|wanted| wanted.to == own || wanted.from.contains(&own));
    }

    fn seal(&mut self, zone: usize) {
        let (state, running) = &self.ledgers[zone];
        let owed = running.clone().filter(|wanted| state.region(&self.region).tenure().owes_seal(wanted));
        self.append(
            zone,
            Vec::from_iter(
                owed.map(|it| Entry::Transferred(Transfer::Sealed(self.region.clone(), it).into())),
            ),
        );
    }

    fn send_delivery(&mut self, hub: usize) {
        for pending in self.hubs[hub].process.as_ref().unwrap().view.pending_moves() {
            let entries = self.zones[pending.from].slots.iter().flat_map(|slot| slot.entries());
            let lacked = |it: &Record| {
                it.region == self.region && (pending.copied + 1..=pending.seq).contains(&it.seq)
            };
            let verdicts = entries
                .filter_map(|entry| Entry::verdict_in(entry))
                .filter(lacked)
                .take(20)
                .map(Copied)
                .collect();
            self.deliveries.push((pending.to, Delivery { verdicts, ..pending.delivery }));
        }
    }

    fn deliver(&mut self, among_last: usize, most_entries: usize) {
        let recent = &self.deliveries[self.deliveries.len().saturating_sub(among_last)..];
        let Some((zone, delivery)) = recent.choose(&mut self.rng) else { return };
        let owed =
            delivery.owed(self.ledgers[*zone].0.region(&self.region), self.zones[*zone].head().number + 1);
        self.append(
            *zone,
            owed.into_iter().take(most_entries).map(|it| Entry::Transferred(it.into())).collect(),
        );
    }

    fn work(&mut self) {
        let (zone, hub) = (self.rng.random_range(0..ZONES), self.rng.random_range(0..2));
        match self.rng.random_range(0..9) {
            0 | 1 => self.try_to_decide(zone),
            2 => self.zones[zone].decide(self.now, &[0]),
            3 => self.take_revision(zone),
            4 => self.seal(zone),
            5 => self.send_delivery(hub),
            6 => self.deliver(1, usize::MAX),
            7 => self.deliver(3, 1),
            _ => self.deliver(usize::MAX, usize::MAX),
        }
    }

    fn disturb(&mut self) {
        let (zone, hub, reader) =
            (self.rng.random_range(0..ZONES), self.rng.random_range(0..2), self.rng.random_range(0..4));
        match self.rng.random_range(0..150) {
            0..3 => self.order_move(zone),
            3..12 => self.hubs[hub].links[zone].is_cut = self.rng.random_bool(0.2),
            12 => {
                self.hubs[hub].disks[zone] = Default::default();
                self.hubs[hub].start(self.now, &self.zones);
                self.readers
                    .iter_mut()
                    .filter(|reader| reader.hub == hub)
                    .for_each(|reader| reader.move_to(hub));
            }
            13..20 => self.readers[reader].move_to(hub),
            _ => {}
        }
    }

    fn step(&mut self) {
        let step = Duration::from_millis(STEP_MS);
        self.now = Now { wall: self.now.wall + step, mono: self.now.mono + step };
        for zone in 0..ZONES {
            let (state, unknown) =
                (self.ledgers[zone].0.region(&self.region), Mirror::default().unvouched(&self.region, ""));
            let confirmed = RegionStatus {
                seq: state.head().map(|head| head.seq),
                alarm_open: Some(state.is_alarm_open()),
                ..unknown.clone()
            };
            let status =
                if state.is_recorded_here(self.ledgers[zone].1.as_ref()) { confirmed } else { unknown };
            self.zones[zone].guest = self.lists_it(zone).then_some(status);
            (0..SERVERS).for_each(|server| self.zones[zone].serve(self.now, server));
        }
        self.hubs.iter_mut().for_each(|hub| hub.step(self.now, &self.zones));
        // Some readers are slow, so that they come upon several moves at once.
        for (reader, eagerness) in self.readers.iter_mut().zip([1.0, 1.0, 0.1, 0.01]) {
            if self.seq == 0 || self.rng.random_bool(eagerness) {
                reader.connect(self.now, &mut self.hubs[reader.hub], (&self.region, self.seq));
                reader.read(&self.hubs[reader.hub], &self.zones, &self.region);
            }
        }
    }
}

impl Reader {
    fn move_to(&mut self, hub: usize) {
        (self.hub, self.asked, self.stream) = (hub, None, None);
    }

    fn connect(&mut self, now: Now, hub: &mut Hub, (region, seq): (&RegionName, u64)) {
        let (began, decided) = *self.asked.get_or_insert_with(|| {
            hub.begin_read(now);
            (now.mono, seq)
        });
        let reading = hub.reading(now, began).filter(|_| self.stream.is_none());
        let Some(reading) = reading else { return };
        assert!(
            seq_in(&reading.statuses(now), region).is_none_or(|read| read >= decided),
            "a read is behind"
        );
        match Subscriber::new(self.cursors.clone(), None, &reading) {
            Err(Refused::Undecided) => self.asked = None,
            stream => self.stream = Some(stream.unwrap()),
        }
    }

    fn read(&mut self, hub: &Hub, zones: &[Zone], region: &RegionName) {
        while let Some(stream) = &mut self.stream {
            match stream.step(&hub.process.as_ref().unwrap().view) {
                Step::Verdict(verdict) if verdict.region == *region => {
                    assert_eq!(verdict.seq, self.seq + 1, "a gap or a repeat");
                    self.seq += 1;
                }
                Step::Verdict(_) => {}
                Step::Statuses(statuses) => {
                    assert_eq!(seq_in(&statuses, region).unwrap_or(self.seq), self.seq)
                }
                Step::Load { zone, after } => stream.on_page(zone, zones[zone].page_after(after)),
                Step::Wait => return,
                Step::Close => return self.move_to(self.hub),
            }
            self.cursors = stream.cursors().or(self.cursors.take());
        }
    }
}

fn seq_in(statuses: &Statuses, region: &RegionName) -> Option<u64> {
    let own: Vec<_> = statuses.regions.iter().filter(|status| status.region == *region).collect();
    assert!(
        own.len() <= 1 && own.iter().flat_map(|own| &own.reason).all(|why| !why.contains("two zones")),
        "{own:?}"
    );
    own.first()?.seq
}

#[test]
fn a_region_that_roams_has_one_history_and_each_reader_gets_it_once_and_in_order() {
    let (seeds, mut arrivals) = (crate::seeds(8), 0);
    for seed in seeds.clone() {
        println!("seed {seed}");
        let mut world = World::new(seed);
        (0..40).for_each(|_| world.step());
        for _ in 0..1_500 {
            world.disturb();
            world.work();
            world.step();
        }
        world.hubs.iter_mut().flat_map(|hub| &mut hub.links).for_each(|link| link.is_cut = false);
        let (before, number) = (world.seq, world.wanted.as_ref().unwrap().number);
        let has_healed = (0..5_000).any(|_| {
            world.work();
            world.step();
            let has_arrived = world
                .ledgers
                .iter()
                .any(|(state, _)| state.region(&world.region).tenure().arrived_by() == number);
            has_arrived && world.readers.iter().all(|reader| reader.seq > before + 20)
        });
        assert!(has_healed);
        arrivals += world
            .ledgers
            .iter()
            .map(|(state, _)| state.region(&world.region).tenure().arrivals.len() as u64)
            .sum::<u64>();
    }
    println!("{arrivals} moves were completed");
    assert!(arrivals > 2 * seeds.count() as u64);
}

/// The region goes from zone 0 to zone 1, with a verdict in each. Hub 1 hears nothing of zone 0 meanwhile.
fn moved_behind_a_hubs_back() -> (World, Cursors) {
    let mut world = World::new(0);
    let pause = |world: &mut World| (0..40).for_each(|_| world.step());
    world.readers[0].move_to(1);
    pause(&mut world);
    let before = world.readers[0].cursors.clone().unwrap();
    world.hubs[1].links[0].is_cut = true;
    world.try_to_decide(0);
    world.order_move(1);
    for zone in 0..2 {
        world.take_revision(zone);
        world.seal(zone);
    }
    pause(&mut world);
    world.send_delivery(0);
    world.deliver(1, usize::MAX);
    world.try_to_decide(1);
    world.zones[1].decide(world.now, &[0]);
    pause(&mut world);
    assert_eq!((world.readers[0].seq, world.readers[1].seq), (0, 2));
    (world, before)
}

#[test]
#[should_panic(expected = "is held back")]
fn known_bug_a_hub_that_cannot_copy_a_seal_holds_back_the_new_zones_other_regions() {
    let (world, _) = moved_behind_a_hubs_back();
    let slot = world.readers[0].stream.as_ref().unwrap().slots().nth(1).unwrap();
    assert!(slot > Some(world.zones[1].head().number), "the new zone is held back");
}

#[test]
#[should_panic(expected = "it skips")]
fn known_bug_a_stream_at_the_new_zone_skips_what_its_reader_had_yet_to_get_from_the_old() {
    let (world, mut cursors) = moved_behind_a_hubs_back();
    let feed = world.zones[1].feed(0).unwrap();
    let mut stream = floodwatch_node::Subscriber::new(cursors.take_own(feed.ledger()), feed.clone()).unwrap();
    let floodwatch_node::Step::Verdict(first) = stream.step(feed) else { panic!("no verdict") };
    assert_eq!(first.seq, 1, "it skips a verdict");
}

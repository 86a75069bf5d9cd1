//! Single faults, with what a reader must get and how soon.

use floodwatch_model::status::Status;

use crate::world::World;

/// The zone that is furthest from hub 0.
const FAR: usize = 2;

fn with_a_reader() -> World {
    let mut world = World::new(0, 2);
    world.connect(0, 0);
    world.run_for(1_000);
    world
}

fn reason(world: &World, reader: usize, region: &str) -> Option<String> {
    let statuses = &world.readers[reader].statuses.as_ref().unwrap().regions;
    let status = statuses.iter().find(|status| status.region.as_str() == region).unwrap();
    (status.status == Status::Unknown).then(|| status.reason.clone().unwrap())
}

fn seqs(world: &World, reader: usize, region: &str) -> Vec<u64> {
    let verdicts = world.readers[reader].verdicts.iter().map(|(_, verdict)| verdict);
    verdicts.filter(|verdict| verdict.region.as_str() == region).map(|verdict| verdict.seq).collect()
}

#[test]
fn with_no_fault_no_region_ever_reads_unknown() {
    let mut world = with_a_reader();
    for step in 0..1_000 {
        world.zones[step % 3].decide(world.now, &[step % 2][..usize::from(step % 7 == 0)]);
        world.step();
        assert!(
            ["a0", "b1", "a2", "b2"].iter().all(|region| reason(&world, 0, region).is_none()),
            "step {step}"
        );
    }
}

#[test]
fn a_zone_that_is_cut_off_or_replayed_delays_no_other() {
    let mut world = with_a_reader();
    world.hubs[0].links[FAR].is_cut = true;
    (0..20_000).for_each(|_| world.zones[FAR].decide(world.now, &[0]));
    for round in 0..60 {
        world.hubs[0].links[FAR].is_cut = round < 20;
        assert!(
            !(12..20).contains(&round)
                || reason(&world, 0, "a2").unwrap() == "zone z2 is out of this hub's reach"
        );
        world.zones[0].decide(world.now, &[0]);
        world.run_for(10);
        assert_eq!(seqs(&world, 0, "a0").len(), round + 1, "the verdict is late");
        // The reader takes 30 events in a step.
        world.run_for(40);
        let statuses = world.readers[0].statuses.as_ref().unwrap();
        assert_eq!((statuses.regions[0].seq, reason(&world, 0, "a0")), (Some(round as u64 + 2), None));
        world.run_for(50);
    }
    assert!((1..20_000).contains(&seqs(&world, 0, "a2").len()), "the replay was to last throughout");
    world.run_for(20_000);
    assert!(seqs(&world, 0, "a2").into_iter().eq(2..=20_001));
}

#[test]
fn a_stream_that_begins_in_a_cut_gets_what_is_decided_from_then_on() {
    let mut world = with_a_reader();
    world.hubs[0].links[FAR].is_cut = true;
    world.zones[FAR].decide(world.now, &[0]);
    world.run_for(2_000);
    world.connect(1, 0);
    world.run_for(1_000);
    world.zones[FAR].decide(world.now, &[0]);
    world.run_for(1_000);
    world.hubs[0].links[FAR].is_cut = false;
    world.run_for(2_000);
    assert_eq!([seqs(&world, 0, "a2"), seqs(&world, 1, "a2")], [vec![2, 3], vec![3]]);
    assert_eq!(reason(&world, 1, "a2"), None);
}

#[test]
fn so_it_does_at_a_hub_that_has_started_in_the_cut_even_with_an_empty_disk() {
    for (is_empty, resumes_at) in [(false, None), (true, None), (true, Some(0)), (true, Some(1))] {
        let mut world = with_a_reader();
        world.hubs[0].links[FAR].is_cut = true;
        world.zones[FAR].decide(world.now, &[0]);
        world.run_for(1_000);
        if is_empty {
            world.hubs[0].disks[FAR] = Default::default();
        }
        world.hubs[0].start(world.now, &world.zones);
        world.run_for(2_000);
        world.connect(1, 0);
        for _ in 0..2 {
            world.run_for(1_000);
            world.zones[FAR].decide(world.now, &[0]);
        }
        resumes_at.into_iter().for_each(|hub| world.connect(1, hub));
        world.hubs[0].links[FAR].is_cut = false;
        world.run_for(3_000);
        assert_eq!((seqs(&world, 1, "a2"), reason(&world, 1, "a2")), (vec![3, 4], None));
    }
}

#[test]
fn a_zone_that_is_rebuilt_from_the_shorter_copy_costs_the_longer_one_nothing() {
    let mut world = with_a_reader();
    let shorter = world.zones[FAR].head().number;
    world.hubs[1].links[FAR].is_cut = true;
    world.run_for(2_000);
    world.zones[FAR].decide(world.now, &[0]);
    world.run_for(1_000);
    let longer = world.hubs[0].disks[FAR].clone();
    world.readers[0].forget();
    world.destroy(FAR);
    world.run_for(2_000);
    world.zones[FAR].rebuild(shorter);
    world.hubs[1].links[FAR].is_cut = false;
    for _ in 0..3 {
        world.zones[FAR].decide(world.now, &[0]);
        world.run_for(1_000);
    }
    (0..2).for_each(|index| world.connect(index, index));
    world.run_for(1_000);
    assert!(reason(&world, 0, "a2").unwrap().contains("contradicts this hub's copy"));
    assert_eq!([reason(&world, 0, "a1"), reason(&world, 1, "a2")], [None, None]);
    assert_eq!(world.hubs[0].disks[FAR], longer);
}

#[test]
fn a_restart_replays_only_what_follows_a_checkpoint() {
    let mut world = with_a_reader();
    (0..20_000).for_each(|_| world.zones[0].decide(world.now, &[0]));
    world.run_for(10_000);
    let stored = world.hubs[0].disks[0].stored();
    assert!(stored.tail.len() < 5_000 && stored.meta.unwrap().head() == world.zones[0].head());
    world.hubs[0].links[0].is_cut = true;
    world.hubs[0].start(world.now, &world.zones);
    assert_eq!(world.hubs[0].process.as_ref().unwrap().view.zones[0].feed.link(), world.zones[0].head());
}

#[test]
#[should_panic(expected = "it vouches")]
fn known_bug_an_empty_hub_reads_unknown_until_it_has_copied_a_long_history() {
    let mut world = with_a_reader();
    (0..20_000).for_each(|_| world.zones[FAR].decide(world.now, &[]));
    world.forget_copies(FAR);
    world.connect(0, 0);
    world.run_for(3_000);
    assert_eq!(reason(&world, 0, "a2"), None, "it vouches for the zone");
}

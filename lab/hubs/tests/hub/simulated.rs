//! The first zone is a whole cluster of the simulator, with its real nodes, floods and faults. The others stay scripted.

use floodwatch_model::names::RegionName;
use floodwatch_model::time::UnixMs;
use floodwatch_node::Feed;
use floodwatch_sim::Sight;

use crate::world::{STEP, World, finish};
use crate::zone::{SERVERS, Server, Zone};

fn regions_of(feed: &Feed) -> Vec<RegionName> {
    feed.statuses().regions.iter().map(|status| status.region.clone()).collect()
}

/// None until the cluster has a ledger.
fn begin(seed: u64, sight: &Sight) -> Option<World> {
    let feed = sight.feeds().flatten().find(|feed| feed.is_confirmed())?;
    let mut world = World::new(seed, 4);
    world.zones[0] = Zone {
        regions: regions_of(&feed),
        ledger: feed.ledger()?,
        slots: Vec::new(),
        servers: (0..sight.feeds().count().max(SERVERS)).map(|_| Server::default()).collect(),
        ..Zone::new(0)
    };
    world.forget_copies(0);
    world.first_scripted = 1;
    Some(world)
}

fn follow(zone: &mut Zone, sight: &Sight) {
    sight.chosen().skip(zone.slots.len()).for_each(|slot| zone.push(slot.clone()));
    zone.has_quorum = sight.feeds().flatten().any(|feed| feed.is_confirmed());
    for listed in sight.feeds().flatten().map(|feed| regions_of(&feed)) {
        let added = Vec::from_iter(listed.iter().filter(|region| !zone.regions.contains(region)).cloned());
        let is_removed = |region: &&RegionName| !listed.contains(region) && !zone.revised.contains(region);
        let removed = Vec::from_iter(zone.regions.iter().filter(is_removed).cloned());
        zone.revised.extend([added.clone(), removed].concat());
        zone.regions.extend(added);
    }
    for (server, feed) in zone.servers.iter_mut().zip(sight.feeds()) {
        for status in feed.iter().flat_map(|feed| &feed.statuses().regions) {
            let longest = zone.leases.entry((status.region.clone(), status.seq.unwrap_or(0))).or_default();
            *longest = status.valid_until_ms.into_iter().fold(*longest, UnixMs::max);
        }
        server.feed = feed;
    }
}

/// Gives how many of the cluster's verdicts were read while it ran.
fn play(seed: u64) -> usize {
    let mut world = None;
    floodwatch_sim::run_observed(seed, &mut |sight| {
        world = world.take().or_else(|| begin(seed, &sight));
        while let Some(world) = world.as_mut().filter(|world| world.now.wall + STEP <= sight.now()) {
            follow(&mut world.zones[0], &sight);
            world.step_with_faults();
        }
    });
    let Some(mut world) = world else { return 0 };
    let verdicts = world.readers.iter().flat_map(|reader| &reader.verdicts);
    let read = verdicts.filter(|(_, verdict)| world.zones[0].regions.contains(&verdict.region)).count();
    // The script takes the zone over for the healing.
    world.zones[0].servers.fill_with(Server::default);
    world.first_scripted = 0;
    finish(world);
    read
}

#[test]
fn the_promises_hold_at_the_hubs_of_a_simulated_cluster() {
    let seeds = crate::seeds(64);
    let played =
        |seed| std::panic::catch_unwind(|| play(seed)).unwrap_or_else(|_| panic!("seed {seed} has failed"));
    let read: usize = seeds.clone().map(played).sum();
    println!("{read} of the clusters' verdicts were checked");
    assert!(read > seeds.count());
}

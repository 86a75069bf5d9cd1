//! Times the generator without its sockets: `play SCENARIO VANTAGES SECONDS` plays the first so many.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use floodwatch_model::keys::FleetSecret;
use floodwatch_model::time::UnixMs;
use floodwatch_synth::{Fleet, Scenario, WARM_UP, World};

const T0: UnixMs = UnixMs(1_800_000_000_000);

fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [path, vantages, seconds] = &arguments[..] else { bail!("usage: play SCENARIO VANTAGES SECONDS") };
    let (vantages, seconds): (usize, u64) = (vantages.parse()?, seconds.parse()?);
    let world = World::new(&Scenario::parse(&std::fs::read_to_string(path)?)?);
    let start = T0 - WARM_UP - Duration::from_secs(1);
    let mut fleet = Fleet::new(&world, &world.topology(1)?, &FleetSecret([0; 32]), 0..vantages, start);
    fleet.set_t0(T0);
    fleet.step(T0, |_| {});
    for second in 1..=seconds {
        let (began, mut datagrams) = (Instant::now(), 0);
        fleet.step(T0 + Duration::from_secs(second), |_| datagrams += 1);
        println!("second {second}: {datagrams} datagrams, {:.3} cores", began.elapsed().as_secs_f64());
    }
    Ok(())
}

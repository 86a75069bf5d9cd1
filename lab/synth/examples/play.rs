//! Times the generator without its sockets: `play SCENARIO VANTAGES SECONDS` plays the first so many.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use floodwatch_model::keys::FleetSecret;
use floodwatch_model::time::UnixMs;
use floodwatch_synth::{Fleet, Scenario, World};

const T0: UnixMs = UnixMs(1_800_000_000_000);

fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [path, vantages, seconds] = &arguments[..] else { bail!("usage: play SCENARIO VANTAGES SECONDS") };
    let (vantages, seconds): (usize, u64) = (vantages.parse()?, seconds.parse()?);
    let world = World::new(&Scenario::parse(&std::fs::read_to_string(path)?)?);
    let mut fleet = Fleet::with_a_past(&world, &world.topology(1)?, &FleetSecret([0; 32]), 0..vantages, T0);
    fleet.set_t0(T0);
    for second in 1..=seconds {
        let (mut datagrams, mut total, mut longest) = (0, Duration::ZERO, Duration::ZERO);
        while fleet.next_due() <= T0 + Duration::from_secs(second) {
            let began = Instant::now();
            fleet.step(fleet.next_due(), |_| datagrams += 1);
            (total, longest) = (total + began.elapsed(), longest.max(began.elapsed()));
        }
        let cores = total.as_secs_f64();
        println!(
            "second {second}: {datagrams} datagrams, {cores:.3} cores, and {longest:.0?} for the longest step"
        );
    }
    Ok(())
}

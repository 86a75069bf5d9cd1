//! Floods so many hosts at once, and prints how soon they are shown: `storm 100000`. It takes minutes.

use floodwatch_rig::prelude::*;

const ONSET_S: f64 = 22.0;
const PPS_EACH: f64 = 1.4e5;

fn main() -> anyhow::Result<()> {
    let hosts: u32 = std::env::args().nth(1).map_or(Ok(100_000), |count| count.parse())?;
    let storm = flood(Vector::Syn, "11.0.0.0/11", PPS_EACH * f64::from(hosts)).scattered(hosts, 32);
    let scene = Scene::new(60.0).routers(64).sampling(0..64, 8192).layout(Layout::Single).servers(1);
    let outcome = scene.checked_every(2000).with(storm.during(ONSET_S..ONSET_S + 6.0)).run();
    let attacks = outcome.attacks();
    let wide = outcome.victims().iter().filter(|victim| victim.prefix_len() < 32).count();
    let open = attacks.iter().filter(|attack| attack.shown.end.is_infinite()).count();
    println!("{} attacks on {hosts} hosts: {wide} on prefixes, and {open} left open", attacks.len());
    for percent in [50, 99, 100] {
        if let Some(attack) = attacks.get((attacks.len() * percent).div_ceil(100).saturating_sub(1)) {
            println!("{percent}% were shown within {:.2} s", attack.shown.start - ONSET_S);
        }
    }
    Ok(())
}

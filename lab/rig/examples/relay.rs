//! Prints the tables of journal/the-relay.md: twins and relayed layouts, on the same traffic.

use floodwatch_rig::Machines;
use floodwatch_rig::prelude::*;
use rayon::prelude::*;

const SERVERS: Machines = Servers(0..3);
const SEEDS: std::ops::Range<u64> = 0..6;
/// Each scene has so many floods, each in a /16 of its own.
const FLOODS: u32 = 16;
const PATIENCE_S: f64 = 10.0;

/// Each fleet, with the pages a second that it leaves for each router's samples.
const FLEETS: [(&str, Layout, Option<f64>); 5] = [
    ("split, a small fleet", Layout::Split, None),
    ("split, 10,000 routers", Layout::Split, Some(1024.0 / 168.0 * 2.0 / 3.0)),
    ("lone, a small fleet", Layout::Lone, None),
    ("lone, 1,000", Layout::Lone, Some(128.0 * 2.0 / 3.0)),
    ("lone, 10,000", Layout::Lone, Some(16.0 * 2.0 / 3.0)),
];

fn main() {
    println!("| of 96 short carpets | named |\n|---|---|");
    let carpets = |name: &str, scene: Scene| {
        let packets = Blend::new(1e5, vec![(1.0, udp(Port::Is(123), Port::Is(80), [468; 2]))]);
        let carpet = |to: &str| {
            flood(Vector::Ntp, to, 1.5e5).packets(packets.clone()).through(2..6).during(WARM..31.0)
        };
        println!("| {name} | {} |", delays(&scene, "2.0/24", carpet).len());
    };
    let scene = Scene::new(36.0).servers(1).checked_every(999);
    carpets("twins", scene.clone());
    layouts(&scene).for_each(|(name, scene)| carpets(name, scene));

    for (loss, calm_gbps) in [(0.0, 0.7), (0.95, 0.7), (0.95, 2.8)] {
        println!(
            "\n| {loss} lost, {calm_gbps} Gbit/s a router: samples a second | 3 | 10 | 100 |\n|---|---|---|---|"
        );
        let scene = Scene::new(WARM + PATIENCE_S).routers(16).sampling(0..16, 4096).checked_every(999);
        let scene = scene
            .carrier(|it| it.median_gbps = 4.0 * calm_gbps)
            .fault(20.0..99.0, Fault::Lossy(SERVERS, loss));
        for (name, scene) in [("twins", scene.clone())].into_iter().chain(layouts(&scene)) {
            let cell = |samples_per_s: f64| {
                let syn = |to: &str| flood(Vector::Syn, to, samples_per_s * 4096.0).during(WARM..99.0);
                let mut delays = delays(&scene, "2.3/32", syn);
                delays.sort_by(f64::total_cmp);
                let share = 100 * delays.len() / (SEEDS.count() * FLOODS as usize);
                format!(
                    "{share}%{}",
                    delays.get(delays.len() / 2).map_or(String::new(), |it| format!(", {it:.2} s"))
                )
            };
            println!("| {name} | {} |", [3.0, 10.0, 100.0].map(cell).join(" | "));
        }
    }
}

fn layouts(scene: &Scene) -> impl Iterator<Item = (&'static str, Scene)> {
    FLEETS.into_iter().map(|(name, layout, pages_per_router_s)| {
        (name, scene.clone().layout(layout).budget(pages_per_router_s))
    })
}

/// How long each flood took to be named, of those that were.
fn delays(scene: &Scene, tail: &str, traffic: impl Fn(&str) -> Traffic + Sync) -> Vec<f64> {
    let victims = Vec::from_iter((1..=FLOODS).map(|block| format!("10.{}.{tail}", 2 * block)));
    let of_seed = |seed: u64| {
        let outcome = scene.clone().seed(seed + 1).with_all(victims.iter().map(|it| traffic(it))).run();
        let named = |victim: &String| outcome.attacks().into_iter().find(|it| it.victim == Some(net(victim)));
        Vec::from_iter(victims.iter().filter_map(named).map(|attack| attack.shown.start - WARM))
    };
    SEEDS.into_par_iter().flat_map(of_seed).collect()
}

//! Senders with the budget of a large fleet, of whose pages and acks 95% are lost from 20 to 90 s.

use super::*;

fn lossy(until_s: f64, layout: Layout, pages_per_router_s: f64) -> Scene {
    let scene = Scene::new(until_s).routers(16).sampling(0..16, 4096).checked_every(999).layout(layout);
    let scene = scene.budget(Some(pages_per_router_s));
    scene.carrier(|it| it.median_gbps = 11.2).fault(20.0..90.0, Fault::Lossy(Servers(0..3), 0.95))
}

fn services() -> impl Iterator<Item = Traffic> {
    let of_block = |block: u32| {
        let (host, pps) = (|last| format!("10.{}.7.{last}", 100 + block), 2e3 * f64::from(1 << block));
        [web(&host(1), 4.0 * pps), game(&host(2), pps), gre_hub(&host(3), pps / 4.0)]
    };
    (0..6).flat_map(of_block)
}

#[test]
fn thin_floods_are_named_behind_busy_lone_vantages() {
    let victims = ["10.2.2.3", "10.4.2.3", "10.6.2.3", "10.8.2.3"];
    let floods = victims.map(|victim| flood(Vector::Syn, victim, 1.6e5).during(60.0..70.0));
    run(lossy(72.0, Layout::Lone, 10.7).with_all(floods)).assert_victims(victims);
}

#[test]
fn standing_services_raise_nothing_when_the_loss_begins_or_ends() {
    for (layout, pages_per_router_s) in [(Layout::Lone, 10.7), (Layout::Split, 4.1)] {
        let scene = lossy(110.0, layout, pages_per_router_s);
        assert_eq!(run(scene.with_all(services())).attacks().len(), 0);
    }
}

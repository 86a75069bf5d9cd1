//! How much a sender repeats, with a judge at the other end.

use floodwatch_model::keys::{CollectorId, Sender};
use floodwatch_model::names::VantageId;
use floodwatch_model::sample::{Coverage, Delivery, Sample};

use super::page::Excerpt;
use super::tests::{judge, tracker};
use super::{Forwarder, SamplesPage, WeighedPage};
use crate::Duty;
use crate::time::{Ms, millis, mono};

const ROUTERS: u32 = 40;
const END_MS: Ms = 5000;

/// Plays a flood on one host. Gives how many whole excerpts are sent from 3 s on, and how far the judge is behind in the end.
fn play(network: impl FnMut(Ms, &mut Vec<SamplesPage>)) -> (usize, Ms) {
    play_counting(ROUTERS, |it| it.baseline.is_some(), network)
}

fn play_counting(
    routers: u32,
    counts: fn(&Excerpt) -> bool,
    mut network: impl FnMut(Ms, &mut Vec<SamplesPage>),
) -> (usize, Ms) {
    let mut own = tracker(routers, 1, 1, Duty::Forward { cell_routers: 2 * routers as usize });
    let ((mut judge, mut ids), mut forwarder) = (judge(routers, 1, 2), Forwarder::new(3));
    let (vantages, sender) =
        (Vec::from_iter((1..=routers).map(VantageId)), Sender::Collector(CollectorId(1)));
    let mut counted = 0;
    for now in (1000..=END_MS).step_by(20) {
        let (from, to) = (mono(now - 20), mono(now));
        for router in 0..routers as usize {
            let (source, destination) =
                (Sample::ipv4(now as u32 * routers + router as u32), Sample::ipv4(0x0a01_0203));
            let (protocol, flags) = (Sample::TCP, Sample::SYN);
            let samples = &[Sample {
                source,
                destination,
                protocol,
                flags,
                length: 64,
                weight: 4096,
                ..Sample::default()
            }];
            own.on_delivery(to, router, &Delivery { from, to, samples, is_slow: false });
            own.on_coverage(router, Coverage { from, complete_until: to, share: 1.0, ..Coverage::default() });
        }
        own.poll(to, &mut ids, |_| {});
        let mut pages = Vec::new();
        forwarder.poll(to, &mut own, 32, |page| pages.push(SamplesPage::read(page.body, &vantages).unwrap()));
        counted +=
            pages.iter().flat_map(SamplesPage::excerpts).filter(|it| now >= 3000 && counts(it)).count();
        network(now, &mut pages);
        for page in pages {
            let mut answer = WeighedPage::default();
            judge.on_page(to, (sender, Default::default()), to, &page);
            judge.ask(to, (sender, Default::default()), &page, &mut answer);
            judge.answer(&page, &mut answer);
            forwarder.on_answer(&mut own, &answer);
        }
        judge.poll(to, &mut ids, |_| {});
    }
    let forwarded_until = std::collections::BTreeMap::from_iter(judge.take_forwarded());
    (counted, END_MS - millis(vantages.iter().map(|it| forwarded_until[it]).min().unwrap()))
}

#[test]
fn nothing_is_repeated_to_a_judge_that_gets_every_page_in_whatever_order() {
    for (whole, behind_ms) in [play(|_, _| {}), play(|_, pages| pages.reverse())] {
        assert!(whole == 0 && behind_ms <= 120, "{whole} whole, {behind_ms} ms behind");
    }
}

#[test]
fn a_loss_is_repaired_once() {
    let (whole, behind_ms) = play(|now, pages| pages.retain(|_| !(3100..3300).contains(&now)));
    // The host and its three blocks.
    assert!(whole == 4 * ROUTERS as usize && behind_ms <= 120, "{whole} whole, {behind_ms} ms behind");
}

#[test]
fn a_judge_that_gets_only_the_routers_progress_falls_behind() {
    let drop_excerpts = |page: &mut SamplesPage| {
        std::sync::Arc::make_mut(&mut page.items).retain(|it| !matches!(it, super::page::Item::Excerpt(_)))
    };
    let (_, behind_ms) = play(|now, pages| pages.iter_mut().filter(|_| now >= 4000).for_each(drop_excerpts));
    assert!(behind_ms >= 1000, "{behind_ms} ms behind");
}

#[test]
fn a_steady_flood_through_many_routers_is_sent_under_three_times_a_second() {
    let (excerpts, behind_ms) = play_counting(150, |it| it.key.prefix_len() == 32, |_, _| {});
    assert!((4 * 150..6 * 150).contains(&excerpts) && behind_ms <= 600, "{excerpts}, {behind_ms} ms behind");
}

//! How many pages a sender sends, and which of them count.

use std::time::Duration;

use floodwatch_collector::tracking::{Collector, Plan};
use floodwatch_model::names::VantageId;
use floodwatch_model::time::Now;
use floodwatch_model::view::VantageState;
use floodwatch_model::wire::budget::Budget;
use floodwatch_model::wire::{CellTag, DropReason, Envelope, Kind};

use crate::bench::{Bench, SECRET, STEP, plan};

fn is_of_links(page: &[u8]) -> bool {
    Envelope::parse(page).unwrap().header.kind == Kind::Links
}

#[test]
fn neither_floods_nor_loss_raise_a_sender_past_its_budget() {
    const PAGES: u32 = 2;
    const BURST: u32 = 64;
    for per_second in [8, 20, 128] {
        let mut bench = Bench::new(300, 300, Budget::from(per_second));
        bench.play(20, 0);
        for loss in [0.0, 0.95, 1.0] {
            bench.loss = loss;
            bench.play(4, 300);
            let (sent, allowed) = (bench.sent.len() as u32, 4 * PAGES * per_second);
            assert!((allowed / 4..=allowed + BURST).contains(&sent), "{sent} of {allowed}, with {loss} lost");
        }
    }
}

#[test]
fn calm_pages_share_datagrams_and_every_router_is_heard_in_calm_and_in_a_flood() {
    const ROUTERS: u32 = 1200;
    let mut bench = Bench::new(ROUTERS, ROUTERS, Budget::MOST);
    bench.play(8, 0);
    let mut play = |victims| {
        bench.play(1, victims);
        let headers = bench.sent.iter().map(|page| Envelope::parse(page).unwrap().header);
        let snapshots = headers.filter(|header| header.kind == Kind::Links && !header.is_urgent).count();
        let states = bench.judges.regions()[0].states(bench.now).next().unwrap().1;
        (snapshots, Vec::from_iter(states.into_iter().map(|it| it.state)))
    };
    // They fill eight pages, and each of those goes 40 times a second.
    assert_eq!(play(0), (2 * 40, vec![VantageState::Calm; ROUTERS as usize]));
    play(1);
    assert_eq!(play(1), (8 * 40, vec![VantageState::Witness; ROUTERS as usize]));
}

#[test]
fn a_roster_that_is_a_revision_apart_still_counts() {
    for at_collector in [38, 42] {
        let mut bench = Bench::new(at_collector, 40, Budget::MOST);
        bench.play(20, 0);
        let view = bench.judges.regions()[0].views(bench.now).next().unwrap();
        assert_eq!((view.calm, view.roster), (at_collector.min(40), 40));
    }
}

#[test]
fn link_news_is_repeated_only_until_the_alarm_is_open() {
    let news_with = |loss| {
        let mut bench = Bench::new(40, 40, Budget::MOST);
        bench.play(20, 0);
        bench.loss = loss;
        bench.play(1, 1);
        let headers = bench.sent.iter().map(|page| Envelope::parse(page).unwrap().header);
        headers.filter(|header| header.kind == Kind::Links && header.is_urgent).count()
    };
    let [heard, unheard] = [0.0, 1.0].map(news_with);
    assert!((1..=10).contains(&heard) && unheard >= 19, "{heard}, {unheard}");
}

#[test]
fn a_stall_is_not_made_up_for() {
    let mut bench = Bench::new(300, 300, Budget::MOST);
    bench.play(1, 0);
    let (now, mut sent) = (bench.now + Duration::from_secs(10), 0);
    bench.collector.poll(now, |_, page| sent += usize::from(is_of_links(page)));
    assert!((1..=3).contains(&sent), "{sent}");
}

#[test]
fn a_page_counts_only_once_in_time_and_from_its_own_sender() {
    let mut bench = Bench::new(4, 4, Budget::MOST);
    bench.play(2, 0);
    bench.sent.retain(|page| is_of_links(page));
    let mut offer = |page: &[u8]| bench.ledger.take(&mut bench.judges, bench.now, page);
    assert_eq!(offer(bench.sent.last().unwrap()), Err(DropReason::Duplicate));
    assert_eq!(offer(&bench.sent[0]), Err(DropReason::Late));

    let first_page = |plan: &Plan, now: Now| {
        let (collector, mut pages) = (Collector::new(plan, now, 2), Vec::new());
        (0..5).for_each(|step| collector.poll(now + STEP * step, |_, page| pages.push(page.to_vec())));
        pages.into_iter().find(|page| is_of_links(page)).unwrap()
    };
    // A router behind a collector has a key too, which must not give it a second word.
    let mut lone = Plan { key: SECRET.key(VantageId(0), 0).into(), ..plan(1, Budget::MOST) };
    (lone.cells[0].tag, lone.cells[0].region) = (CellTag::default(), None);
    assert_eq!(offer(&first_page(&lone, bench.now)), Err(DropReason::UnknownKey));
    assert_eq!(offer(&first_page(&bench.plan, bench.now + Duration::from_secs(1))), Err(DropReason::Future));
}

//! Floods that go on while their prefix changes hands.

use floodwatch_model::attack::Vector;
use floodwatch_model::mitigation::OrderKind;
use floodwatch_model::remarks::Seen;
use floodwatch_model::run::{Period, Run, RunState};
use floodwatch_model::time::TICK_MS;
use floodwatch_record::{Entry, Given, Revision};
use floodwatch_runs::{Haste, Roster, VERDICT_BYTES, fold};

use crate::bench::{Bench, JUDGE};
use crate::cached::listed;
use crate::parts::date;

const HOST: &str = "10.0.0.7/32";
const CHANGED_MS: u64 = 10_000;

fn with_former_customer() -> Bench {
    Bench { roster: Roster::new(listed(1, "former", false), 1), ..Bench::new() }
}

fn change_hands(bench: &mut Bench, customer: &str) {
    bench.until(CHANGED_MS);
    let revision = Revision { number: 2, digest: [0; 32], members: Default::default() };
    bench.ledger.apply(&Entry::Configured(revision.into(), date(CHANGED_MS)));
    bench.revise(date(CHANGED_MS), listed(2, customer, false), 2);
}

/// The dates and the customer of each attack on [`HOST`].
fn booked(bench: &Bench) -> Vec<(i64, Option<i64>, &str)> {
    let customers = bench.verdicts.iter().flat_map(|it| &it.began).map(|it| it.customer.as_deref().unwrap());
    bench.dates(HOST).into_iter().zip(customers).map(|((began, ended), name)| (began, ended, name)).collect()
}

/// A flood of 30 s, an order about it after 5 s, and a change of hands after 10 s.
fn ordered(kind: OrderKind, edit: impl Fn(&mut Given)) -> Bench {
    let mut bench = with_former_customer();
    bench.begin(0, 0, HOST, 1000);
    bench.until(5000);
    let id = bench.attacks_on(HOST)[0].id.clone();
    let mut given =
        Given { prefix: HOST.parse().ok(), at: date(5000), ..Given::new([1; 16], kind, "kim".into()) };
    match kind {
        OrderKind::Release => given.up_to = [(id.region, id.seq)].into(),
        _ => given.attack = Some(id),
    }
    given.seen =
        (kind == OrderKind::Dismiss).then(|| Seen { vectors: Vec::new(), peak_pps: 1000, peak_bps: 0 });
    edit(&mut given);
    bench.ledger.apply(&Entry::Format3);
    bench.ledger.apply(&Entry::Ordered(given, None));
    change_hands(&mut bench, "next");
    bench.until(30_000);
    bench
}

const KEPT: [(i64, Option<i64>, &str); 1] = [(0, None, "former")];
const HANDED_OVER: [(i64, Option<i64>, &str); 2] = [(0, Some(12_000), "former"), (12_000, None, "next")];

#[test]
fn an_attack_ends_when_its_prefix_changes_hands_and_the_next_customers_begins_in_that_verdict() {
    for (customer, stop_ms, expected) in [
        ("next", 30_000, vec![(0, Some(12_000), "former"), (12_000, Some(30_000), "next")]),
        ("next", 9500, vec![(0, Some(9500), "former")]),
        ("former", 30_000, vec![(0, Some(30_000), "former")]),
    ] {
        let mut bench = with_former_customer();
        let run = bench.begin(0, 0, HOST, 1000);
        change_hands(&mut bench, customer);
        bench.until(stop_ms + 2000);
        bench.close(&run);
        bench.until(35_000);
        assert_eq!(booked(&bench), expected);
        assert_eq!(bench.verdicts.len(), expected.len() + 1);
    }
}

#[test]
fn a_change_of_hands_undoes_no_dismissal_confirmation_or_release() {
    for kind in [OrderKind::Dismiss, OrderKind::Confirm, OrderKind::Release] {
        assert_eq!(booked(&ordered(kind, |_| {})), KEPT, "{kind:?}");
    }
    assert_eq!(booked(&ordered(OrderKind::Release, |it| it.prefix = "10.0.0.0/16".parse().ok())), KEPT);
}

#[test]
fn an_order_that_decides_nothing_for_an_attack_keeps_it_from_no_customer() {
    let elsewhere = ordered(OrderKind::Release, |it| it.prefix = "10.0.0.8/32".parse().ok());
    let earlier = ordered(OrderKind::Release, |it| it.up_to.values_mut().for_each(|seq| *seq -= 1));
    for bench in [elsewhere, earlier, ordered(OrderKind::Acknowledge, |_| {})] {
        assert_eq!(booked(&bench), HANDED_OVER);
    }
}

#[test]
fn an_attack_is_handed_over_once_its_release_has_expired() {
    let mut bench = ordered(OrderKind::Release, |it| it.expires = Some(date(60_000)));
    bench.until(59_000);
    assert_eq!(booked(&bench), KEPT);
    bench.until(65_000);
    assert_eq!(booked(&bench), HANDED_OVER);
}

#[test]
fn every_attack_of_a_campaign_is_handed_over_however_little_a_fold_takes() {
    for (room_bytes, haste) in [(VERDICT_BYTES, Haste::Spread), (48 << 10, Haste::NewFloods)] {
        let mut bench = with_former_customer();
        for host in 0..2000 {
            bench.begin(0, 0, &format!("10.0.{}.{}/32", host / 250, host % 250), 1000);
        }
        change_hands(&mut bench, "next");
        while bench.now_ms < 50_000 {
            let time = bench.time();
            for batch in bench.senders[0].outbox.poll(time.mono) {
                bench.inbox.add(time.mono, bench.ledger.folds(), batch);
            }
            let mut context = bench.ledger.context(&bench.roster, time);
            (context.room_bytes, context.haste) = (room_bytes, haste);
            if let Some(entry) = fold(&context, &bench.inbox).map(|fold| Entry::Folded(fold.into())) {
                assert!(entry.encode().len() <= room_bytes);
                bench.ledger.apply(&entry);
                bench.inbox.prune(time.mono, bench.ledger.folds());
            }
            let sender = &mut bench.senders[0];
            sender.outbox.on_receipt(time.mono, bench.ledger.receipt(sender.me, time));
            bench.now_ms += TICK_MS;
        }
        let open = bench.ledger.region().open().values();
        assert_eq!(open.filter(|it| it.customer.as_deref() == Some("next")).count(), 2000, "{haste:?}");
        assert_eq!(bench.ledger.attacks.len(), 4000);
    }
}

#[test]
fn a_replayed_flood_is_booked_to_each_customer_for_its_own_time() {
    for (from_ms, until_ms, expected) in [
        (3000, 20_000, vec![(3000, Some(12_000), "former"), (12_000, Some(20_000), "next")]),
        (3000, 8000, vec![(3000, Some(8000), "former")]),
        (13_000, 20_000, vec![(13_000, Some(20_000), "next")]),
    ] {
        let mut bench = with_former_customer();
        change_hands(&mut bench, "next");
        bench.until(30_000);
        let id = bench.senders[JUDGE].ids.another_series().next_id();
        let calm = Period { from: date(until_ms), until: date(until_ms + 2000) };
        let mut run = Run { id, state: RunState::Closed { calm }, ..bench.draft(JUDGE, 0, HOST, 1000) };
        (run.first_seen_at, run.confirmed_at, run.last_seen_at) = (date(from_ms), date(from_ms), calm.from);
        run.judged_under.config = if until_ms < CHANGED_MS { 1 } else { 2 };
        bench.put(run);
        bench.until(40_000);
        assert_eq!(booked(&bench), expected);
    }
}

/// A flow cache tells of the second vector before it tells whether the first has outlasted the change.
#[test]
fn a_cached_flood_that_gains_a_vector_after_a_change_of_hands_is_one_attack_for_each_customer() {
    for (joined_ms, stop_ms, next_from_ms) in
        [(13_000, 30_000, 12_000), (16_000, 30_000, 12_000), (16_000, 8000, 16_000)]
    {
        let mut bench = with_former_customer();
        let cached = |run: Run| Run { is_slow: true, end_delay_ms: 20_000, ..run };
        let first = cached(bench.draft(0, 0, HOST, 1000));
        bench.put(first.clone());
        change_hands(&mut bench, "next");
        bench.until(joined_ms);
        let mut second = cached(Run { vectors: Vector::Ntp.into(), ..bench.draft(0, 0, HOST, 5000) });
        (second.last_seen_at, second.judged_under.config) = (date(joined_ms + 2000), 2);
        bench.until(joined_ms + 2000);
        bench.put(second.clone());
        bench.until(joined_ms + 5000);
        assert_eq!(booked(&bench).len(), 2, "{:?}", booked(&bench));
        assert_eq!(bench.attacks_on(HOST)[1].vectors.len(), 2, "neither vector's rule may lapse");
        for (run, until_ms) in [(first, stop_ms), (second, 30_000)] {
            bench.until(until_ms + 20_000);
            let calm = Period { from: date(until_ms), until: date(bench.now_ms) };
            bench.put(Run { last_seen_at: calm.from, state: RunState::Closed { calm }, ..run });
        }
        bench.until(70_000);
        assert_eq!(booked(&bench), [HANDED_OVER[0], (next_from_ms, Some(30_000), "next")], "{joined_ms}");
    }
}

/// The cure is for orders to follow an attack to its successor.
#[test]
#[should_panic = "left: 1"]
fn known_bug_an_attack_under_an_order_stays_with_the_former_customer() {
    assert_eq!(booked(&ordered(OrderKind::Confirm, |_| {})).len(), HANDED_OVER.len());
}

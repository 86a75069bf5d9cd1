//! Floods that flow caches tell of after their victim's row has changed.

use std::sync::Arc;

use floodwatch_model::groups::{Limits, Listing, PrefixList};
use floodwatch_model::run::{Period, Run, Watch};
use floodwatch_model::topology::Topology;
use floodwatch_record::{Entry, Revision};
use floodwatch_runs::Roster;

use crate::bench::Bench;
use crate::parts::{date, topology};

const HOST: &str = "10.0.0.7/32";
const CHANGED_MS: u64 = 10_000;
const EXPORTED_MS: u64 = 25_000;

/// How the server that folds learns that version 1 is over.
#[derive(Clone, Copy, Debug)]
enum Server {
    TakesEach,
    Restarts,
    /// It sees version 2 in the ledger, but takes only version 3.
    Skips,
    /// It sees only version 3.
    Misses,
    MissesAndRestarts,
}

pub fn listed(version: u64, customer: &str, is_exempt: bool) -> Arc<Topology> {
    let (net, limits) = ("10.0.0.0/8".parse().unwrap(), Limits { is_exempt, ..Limits::default() });
    let row = Listing { net, customer: Some(customer.into()), limits, ..Listing::default() };
    let listed = topology(|parts| parts.prefixes = PrefixList::new(vec![row]).unwrap().into());
    Arc::unwrap_or_clone(listed).with_version(version).into()
}

/// Version 2 gives the prefix to the next customer, with no exemption. Returns the bench at the time of the export.
fn handed_on(server: Server, was_exempt: bool) -> Bench {
    use Server::*;
    let (mut bench, first) = (Bench::new(), listed(1, "former", was_exempt));
    bench.roster = Roster::new(first.clone(), 1);
    bench.senders[0].outbox.watch(Watch::new(
        Default::default(),
        Period { from: date(0), until: date(0) },
        1,
    ));
    bench.until(EXPORTED_MS);
    let last = if matches!(server, TakesEach | Restarts) { 2 } else { 3 };
    let dates = [0, CHANGED_MS, 20_000].map(date);
    for (number, at) in (1..=last).zip(dates) {
        let revision = Revision { number, digest: [number as u8; 32], members: Default::default() };
        bench.ledger.apply(&Entry::Configured(revision.into(), at));
    }
    let (next, at) = (listed(last, "next", false), dates[last as usize - 1]);
    match server {
        TakesEach | Skips => bench.roster = bench.roster.followed_by(at, Some(dates[1]), next, last),
        Misses => bench.roster = bench.roster.followed_by(at, None, next, last),
        Restarts | MissesAndRestarts => {
            bench.roster = Roster::new(next, last);
            bench.roster.remember(vec![(first, at)]);
        }
    }
    bench
}

/// An open run, which is named now from flows of that time.
fn export(bench: &mut Bench, from_ms: u64, until_ms: u64) -> Run {
    let mut run = bench.draft(0, 0, HOST, 1000);
    (run.first_seen_at, run.last_seen_at) = (date(from_ms), date(until_ms));
    (run.is_slow, run.end_delay_ms) = (true, 40_000);
    run.judged_under.config = bench.roster.topology().version();
    bench.put(run)
}

fn customers(server: Server, was_exempt: bool, from_ms: u64) -> Vec<String> {
    let mut bench = handed_on(server, was_exempt);
    export(&mut bench, from_ms, from_ms + 2000);
    bench.until(EXPORTED_MS + 5000);
    let open = bench.ledger.region().open().values();
    open.filter_map(|begin| begin.customer.as_deref().map(String::from)).collect()
}

#[test]
fn a_flood_after_a_change_is_the_next_customers_whichever_versions_the_server_missed() {
    use Server::*;
    for server in [TakesEach, Restarts, Skips, Misses, MissesAndRestarts] {
        for was_exempt in [false, true] {
            assert_eq!(customers(server, was_exempt, CHANGED_MS + 3000), ["next"], "{server:?} {was_exempt}");
        }
    }
}

#[test]
fn a_flood_before_a_change_goes_by_the_old_row_whichever_versions_the_server_missed() {
    use Server::*;
    for server in [TakesEach, Restarts, Skips, Misses, MissesAndRestarts] {
        assert_eq!(customers(server, false, 3000), ["former"], "{server:?}");
        assert!(customers(server, true, 3000).is_empty(), "{server:?}");
    }
}

#[test]
#[should_panic = "left: 0"]
fn known_bug_a_cached_flood_that_outlasts_an_exemption_waits_a_whole_timeout() {
    for (seen_ms, attacks) in [(8000, 0), (EXPORTED_MS + 4000, 1)] {
        let mut bench = handed_on(Server::TakesEach, true);
        let run = export(&mut bench, 1000, 7000);
        bench.until(EXPORTED_MS + 5000);
        assert_eq!(bench.dates(HOST), []);
        bench.put(Run { last_seen_at: date(seen_ms), ..run });
        bench.until(EXPORTED_MS + 6000);
        assert_eq!(bench.dates(HOST).len(), attacks);
    }
}

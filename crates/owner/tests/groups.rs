//! One server's owner of a calm lone vantage, across restarts.

use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::groups::Tolerance;
use floodwatch_model::ids::CellId;
use floodwatch_model::keys::Sender;
use floodwatch_model::names::VantageId;
use floodwatch_model::run::{Boot, Period, TrackerNews};
use floodwatch_model::sample::Coverage;
use floodwatch_model::time::{Mono, Now, TICK, UnixMs};
use floodwatch_model::widenings::ListStamp;
use floodwatch_owner::{Charge, Groups, LedgerView, Saved, Setup, SourceName};
use floodwatch_relay::{SenderSettings, Source};
use floodwatch_stream::{Event, Stream};
use floodwatch_tracker::{Decided, Roster};

const ROUTER: VantageId = VantageId(1);
const SOURCE: SourceName = (CellId([7; 8]), Sender::Vantage(ROUTER));
const EPOCH: UnixMs = UnixMs(1_800_000_000_000);
const PAGES_PER_S: f64 = 100.0;

/// All times are seconds since the sender's start.
struct Server {
    groups: Groups,
    sender: floodwatch_relay::Sender,
    started_s: u64,
    now: Now,
    saved: Vec<Saved>,
    /// Where each recall began.
    recalled_from_s: Vec<u64>,
    /// Where the first debt in its last news begins.
    owed_from_s: Option<u64>,
    /// By the wall clock.
    watched: Vec<Period>,
    /// Its ledger's identity, and the second until which that holds the cell as watched.
    ledger: (u64, Option<u64>),
    /// Whether the ledger takes its runs.
    is_recording: bool,
}

impl Server {
    fn start(started_s: u64, saved: &[Saved]) -> Self {
        let now = Now { wall: EPOCH + Duration::from_secs(started_s), mono: Mono::default() };
        let charge = Charge {
            cell: SOURCE.0,
            roster: Roster { routers: vec![ROUTER], tolerance: Tolerance { share: 0.0, most: None } },
            decided: Decided::Cell,
            version: 1,
            prefixes: Arc::default(),
            expected: Default::default(),
            shards: 1,
            spread: None,
        };
        let sources = vec![(SOURCE, Source { routers: vec![ROUTER], pages_per_s: PAGES_PER_S })];
        let mut groups = Groups::new(now, now.mono, "r0".parse().unwrap(), Boot(started_s));
        groups.revise(now, vec![Setup { charge, sources, seed: 1 }], saved);
        let settings =
            SenderSettings { routers: vec![ROUTER], owners: 1, pages_per_s: PAGES_PER_S, boot: 1, seed: 1 };
        let mut sender = floodwatch_relay::Sender::new(now.mono, settings);
        sender.set_list(ListStamp::of(1, &Default::default()));
        Self {
            groups,
            sender,
            started_s,
            now,
            saved: Vec::new(),
            recalled_from_s: Vec::new(),
            owed_from_s: None,
            watched: Vec::new(),
            ledger: (1, None),
            is_recording: true,
        }
    }

    fn run_until(mut self, until_s: u64) -> Self {
        while self.now.mono.0 < Duration::from_secs(until_s - self.started_s) {
            let (from, now, mut stream) = (self.now.mono, self.now + TICK, Stream::default());
            let coverage = Coverage { from, complete_until: now.mono, share: 1.0, ..Coverage::default() };
            stream.push(0, now.mono, Event::Coverage(coverage));
            self.sender.take(now.mono, &mut stream, |_, _| {});
            self.sender.poll(now.mono, |it| {
                self.groups.on_page(now.mono, SOURCE, now.mono, it.body, |_| {}).unwrap()
            });
            let outcome = self.groups.weigh(now, |_, recall| {
                let (from, _): (UnixMs, _) = postcard::take_from_bytes(recall).unwrap();
                self.recalled_from_s.push(from.since(EPOCH).as_secs());
            });
            let age = |date| TrackerNews::clock().date(now.mono).since(date);
            self.watched
                .extend(outcome.news.watched.iter().map(|it| it.period.map(|date| now.wall - age(date))));
            let debts = outcome.news.debts.iter().flat_map(|debts| debts.iter());
            self.owed_from_s =
                debts.map(|it| (now.wall - age(it.period().from)).since(EPOCH).as_secs()).min();
            if let Some(asked) = outcome.news.played_at_ms {
                let since = |until_s| Period { from: EPOCH + Duration::from_secs(until_s), until: now.wall };
                let view = LedgerView {
                    region: outcome.news.region,
                    to: outcome.news.boot,
                    ledger: self.ledger.0,
                    holds_runs_of: self.is_recording.then_some(asked),
                    unwatched: self
                        .ledger
                        .1
                        .map(|until_s| (SOURCE.0, vec![since(until_s)]))
                        .into_iter()
                        .collect(),
                    versions: Vec::new(),
                };
                self.groups.on_ledger(now, &view);
            }
            if !outcome.saved.is_empty() {
                self.saved = outcome.saved;
            }
            self.now = now;
        }
        self
    }
}

fn saved_at(time_s: u64) -> Vec<Saved> {
    Server::start(0, &[]).run_until(time_s).saved
}

#[test]
fn a_restarted_owner_recalls_the_time_since_it_saved_and_tells_what_it_had_watched() {
    let server = Server::start(300, &saved_at(30)).run_until(301);
    assert!((15..=20).contains(&server.recalled_from_s[0]), "{:?}", server.recalled_from_s);
    let Period { from, until } = server.watched[0];
    assert!(from.since(EPOCH).as_secs() == 0 && (25..=30).contains(&until.since(EPOCH).as_secs()));
}

#[test]
fn it_skips_what_another_owner_has_weighed_but_not_what_that_one_was_too_late_for() {
    let late = Server::start(100, &[]).run_until(300).saved;
    for (others, from_s) in [(saved_at(300), 295..=300), (late, 25..=30)] {
        let mut server = Server::start(300, &saved_at(30));
        server.groups.on_baselines(server.now, &[ROUTER], &others);
        let owed_from_s = server.run_until(301).owed_from_s.unwrap();
        assert!(from_s.contains(&owed_from_s), "{owed_from_s}");
    }
}

#[test]
fn time_whose_runs_the_ledger_lacks_is_owed_after_a_restart_and_pays_no_other_owners_debt() {
    let unrecorded =
        Server { is_recording: false, ..Server::start(0, &[]).run_until(30) }.run_until(300).saved;
    let mut server = Server::start(300, &unrecorded);
    server.groups.on_baselines(server.now, &[ROUTER], &unrecorded);
    let server = server.run_until(301);
    assert!((15..=20).contains(&server.recalled_from_s[0]), "{:?}", server.recalled_from_s);
    assert!(server.watched[0].until.since(EPOCH).as_secs() <= 30);
}

#[test]
fn with_another_ledger_or_no_file_the_debt_starts_where_the_ledgers_watched_time_ends() {
    let saved = saved_at(290);
    for (own, ledger, from_s) in [(&saved[..], 2, 89..=90), (&[], 2, 89..=90), (&saved[..], 1, 275..=280)] {
        let mut server = Server { ledger: (ledger, Some(100)), ..Server::start(300, own) };
        server.groups.on_baselines(server.now, &[ROUTER], &saved);
        let server = server.run_until(301);
        assert!(from_s.contains(&server.recalled_from_s[0]), "{:?}", server.recalled_from_s);
        assert_eq!(server.watched[0].from.since(EPOCH).as_secs() < 100, ledger == 1);
    }
}

#[test]
fn a_file_of_format_1_is_read() {
    let saved = Saved::from_bytes(include_bytes!("fixtures/v1.saved")).unwrap();
    assert!(saved.is_warm && saved.cell == Some(SOURCE.0));
    assert!((15..=20).contains(&Server::start(300, &[saved]).run_until(301).recalled_from_s[0]));
}

#[test]
fn a_damaged_file_is_not() {
    let mut bytes = saved_at(2)[0].to_bytes();
    assert!(Saved::from_bytes(&bytes).is_some() && Saved::from_bytes(&bytes[..bytes.len() - 1]).is_none());
    bytes[5] ^= 1;
    assert_eq!(Saved::from_bytes(&bytes), None);
}

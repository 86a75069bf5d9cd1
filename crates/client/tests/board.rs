//! The table, and what holds of the merge for any events. `cases.json` has the particular cases.

use std::time::Duration;

use floodwatch_client::{Board, table};
use floodwatch_model::attack::Unconfirmed;
use floodwatch_model::status::{RegionStatus, Status, Statuses};
use floodwatch_model::time::{Epoch, Mono, Now, UnixMs};
use floodwatch_model::verdict::{Evidence, FloodKind, Ruling, Verdict};
use proptest::prelude::*;

/// True time, in milliseconds, when each test starts.
const T0: u64 = 1_800_000_000_000;
const HOUR: i64 = 3_600_000;
/// What is left of a lease when a status is written.
const LEASE_LEFT: u64 = 900;

/// The reader's clocks at `ms` after the start.
fn at(ms: u64, clock_error: i64) -> Now {
    Now { wall: UnixMs((T0 + ms).strict_add_signed(clock_error)), mono: Mono(Duration::from_millis(ms)) }
}

/// Written at `ms`. Odd verdicts are clear and even ones are attacks.
fn statuses(ms: u64, seq: u64, clock_error: i64) -> Statuses {
    let attack = seq.is_multiple_of(2);
    let status = RegionStatus {
        region: "r0".parse().unwrap(),
        status: if attack { Status::Attack } else { Status::Clear },
        reason: None,
        seq: Some(seq),
        epoch: Some(Epoch(seq)),
        alarm_open: Some(attack),
        valid_until_ms: Some(UnixMs(T0 + ms + LEASE_LEFT)),
        cached_only: false,
        calm_as_of_ms: None,
        partly_watched: false,
        unconfirmed: Vec::new(),
    };
    Statuses { regions: vec![status], now_ms: at(ms, clock_error).wall, ..Statuses::default() }
}

fn cut_off(ms: u64) -> Statuses {
    let mut statuses = statuses(ms, 1, 0);
    let region = &mut statuses.regions[0];
    (region.status, region.reason) = (Status::Unknown, Some("no quorum\x1b[2J".into()));
    (region.seq, region.epoch, region.alarm_open, region.valid_until_ms) = (None, None, None, None);
    statuses
}

fn attack(seq: u64) -> Verdict {
    let targets =
        ["192.0.2.0/24", "198.51.100.0/24", "203.0.113.0/24"].map(|net| net.parse().unwrap()).into();
    let kind = Some(FloodKind::Syn);
    let evidence =
        Evidence { kind, targets, pps: 1_200_000, bps: 900, witnesses: 9, roster: 12, ..Evidence::default() };
    Verdict::plain("r0".parse().unwrap(), seq, Epoch(seq), Ruling::Attack, evidence)
}

fn read(board: &Board, now: Now) -> RegionStatus {
    board.statuses(now).remove(0)
}

#[test]
fn only_a_server_that_is_talking_says_that_cached_flows_alone_make_it_unknown() {
    let (mut board, mut said) = (Board::default(), statuses(0, 1, 0));
    let region = &mut said.regions[0];
    (region.status, region.valid_until_ms, region.cached_only) = (Status::Unknown, None, true);
    board.on_statuses(at(0, 0), 0, &said);
    assert_eq!([500, 1_500].map(|ms| read(&board, at(ms, 0)).cached_only), [true, false]);
}

#[test]
fn the_table_shows_no_bare_clear_beside_an_unconfirmed_flood() {
    let (mut board, mut said) = (Board::default(), statuses(0, 1, 0));
    let flood =
        |host: &str, vantages| Unconfirmed { victim: host.parse().unwrap(), vantages, bps: 52_000_000_000 };
    said.regions[0].unconfirmed = vec![flood("192.0.2.1/32", 1), flood("192.0.2.9/32", 16)];
    board.on_statuses(at(0, 0), 0, &said);
    assert_eq!(
        table::regions(&board, board.statuses(at(0, 0)), &[], false).lines().nth(1).unwrap(),
        "r0      clear?        1  1970-01-01T00:00:00Z  UNCONFIRMED flood on 192.0.2.9/32, 52.0 Gbit/s at 16 routers \
         and 1 more"
    );
}

#[test]
fn the_table_shows_an_open_alarm_through_unknown() {
    let mut board = Board::default();
    board.on_verdict(&attack(2));
    board.on_statuses(at(0, 0), 0, &cut_off(0));
    assert_eq!(
        table::regions(&board, board.statuses(at(0, 0)), &[], false).lines().nth(1).unwrap(),
        "r0      UNKNOWN       2  1970-01-01T00:00:00Z  no quorum [2J; ALARM OPEN: syn on 192.0.2.0/24 \
         198.51.100.0/24 and 1 more, 1.2 Mpps, 900 bit/s, 9 of 12 witnesses"
    );
}

#[test]
fn a_flood_on_whole_links_does_not_read_as_gone_or_empty() {
    let attack = serde_json::from_str(
        r#"{"id": "r0-4-1", "region": "r0", "victim": null, "customer": null, "vectors": ["syn"],
            "source_ports": [], "basis": "links", "slow": false, "began_ms": 0, "ended_ms": null, "pps": 0,
            "bps": 0, "peak_pps": 0, "peak_bps": 0, "routers": 8, "entrances": [], "entrance_rates": []}"#,
    );
    assert_eq!(
        table::attacks([&attack.unwrap()], &Default::default(), UnixMs(4000)).lines().nth(1).unwrap(),
        "r0-4-1  whole links  -         syn      size unknown  size unknown  1970-01-01T00:00:00Z  4s   8 routers"
    );
}

proptest! {
    #[test]
    fn never_steps_back_and_never_outlasts_a_lease(
        events in prop::collection::vec((0..2_usize, 0..400_u64, 0..3_000_u64), 1..80),
        clock_error in prop_oneof![Just(0), -2_000..2_000_i64, Just(HOUR), Just(-HOUR)],
    ) {
        let (mut board, mut ms, mut written, mut highest) = (Board::default(), 0, [0; 2], None);
        for server in 0..2 {
            board.on_statuses(at(0, clock_error), server, &statuses(0, 1, 0));
        }
        for (server, gap, delay) in events {
            ms += gap;
            written[server] = written[server].max(ms.saturating_sub(delay));
            board.on_statuses(at(ms, clock_error), server, &statuses(written[server], 1 + written[server] / 700, 0));
            let status = read(&board, at(ms, clock_error));
            prop_assert!(status.seq >= highest);
            highest = status.seq;
            // The allowance for drift is a two-thousandth of the time that has passed.
            prop_assert!(status.valid_until_ms.is_none_or(|until| T0 + ms - ms / 2_000 <= until.0));
        }
    }

    #[test]
    fn no_numbers_from_a_server_cause_a_panic(numbers in any::<[u64; 4]>(), ms in any::<u32>()) {
        let mut statuses = statuses(0, numbers[0], 0);
        statuses.now_ms = UnixMs(numbers[1]);
        statuses.regions[0].valid_until_ms = Some(UnixMs(numbers[2]));
        statuses.regions[0].epoch = Some(Epoch(numbers[3]));
        let mut board = Board::default();
        board.on_statuses(at(0, 0), 0, &statuses);
        prop_assert_eq!(table::regions(&board, board.statuses(at(ms.into(), 0)), &[], true).lines().count(), 2);
        prop_assert_eq!(read(&board, at(1_001, 0)).status, Status::Unknown);
    }
}

/// What a new reader with a right clock shows of servers that were paused for 5 s, and are that far behind.
fn beside_servers_that_are_behind(seq: u64, for_ms: u64) -> Status {
    let mut board = Board::default();
    (0..=for_ms)
        .step_by(250)
        .for_each(|ms| _ = board.on_statuses(at(5_000 + ms, 0), 0, &statuses(ms, seq, 0)));
    read(&board, at(5_000 + for_ms, 0)).status
}

#[test]
#[should_panic(expected = "its lease has run out")]
fn limit_a_new_reader_shows_an_alarm_on_the_lease_of_a_server_that_is_behind() {
    assert_eq!(beside_servers_that_are_behind(2, 0), Status::Unknown, "its lease has run out");
}

#[test]
#[should_panic(expected = "its lease has run out")]
fn limit_a_new_reader_shows_clear_on_the_leases_of_servers_that_are_behind() {
    assert_eq!(beside_servers_that_are_behind(1, 1_000), Status::Unknown, "its lease has run out");
}

#[test]
fn a_verdict_that_comes_without_its_status_leaves_its_region_unknown() {
    let mut board = Board::default();
    board.on_statuses(at(0, 0), 0, &statuses(0, 2, 0));
    assert_eq!(read(&board, at(10, 0)).status, Status::Attack);
    board.on_verdict(&attack(4));
    assert_eq!(read(&board, at(10, 0)).reason.unwrap(), "waiting for the latest verdict's status");
}

#[test]
fn only_the_regions_of_a_rebuilt_zone_start_over() {
    let at_hub = |ms, second: &str| {
        let mut statuses = statuses(ms, 3, 0);
        statuses.regions.push(RegionStatus { region: "r1".parse().unwrap(), ..statuses.regions[0].clone() });
        let zone_regions = statuses.regions.iter().map(|it| vec![it.region.clone()]).collect();
        let (ledger, zone_ledgers) = (Some(format!("a{second}")), vec!["a".into(), second.into()]);
        Statuses { ledger, zone_ledgers, zone_regions, ..statuses }
    };
    let mut board = Board::default();
    assert!(board.on_statuses(at(0, 0), 0, &at_hub(0, "b")).is_none());
    let gone = board.on_statuses(at(10, 0), 0, &at_hub(10, "c")).unwrap();
    assert_eq!(Vec::from_iter(gone.iter().map(|seen| seen.region.as_str())), ["r1"]);
}

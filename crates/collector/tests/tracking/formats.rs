//! The files that collectors wrote in an outage of their servers.

use std::time::Duration;

use floodwatch_collector::tracking::Collector;
use floodwatch_migrate::tapes::Tape;
use floodwatch_model::attack::Vector;
use floodwatch_model::run::{Boot, Incarnation, Owner, OwnerClock, Run};
use floodwatch_model::time::{Now, UnixMs};
use floodwatch_model::wire::budget::Budget;
use floodwatch_runs::{MachineBoot, Outbox};
use floodwatch_stream::Event;
use floodwatch_stream::prefix::Prefix;

use crate::bench::{Bench, START};

fn is_on(run: &Run, victim: &str, vector: Vector) -> bool {
    run.victim == victim.parse().ok() && run.vectors.iter().eq([vector])
}

#[test]
fn an_outbox_of_format_2_opens_whole() {
    let file = include_bytes!("../fixtures/v2.runs");
    let me = Incarnation { owner: Owner::Collector(Default::default()), boot: Boot(1) };
    let outbox = Outbox::restore(me, OwnerClock::new(START), START.mono, file).unwrap();
    for (victim, vector) in [("10.1.0.7/32", Vector::Ntp), ("10.1.1.7/32", Vector::Syn)] {
        assert!(outbox.runs().any(|run| is_on(run, victim, vector) && run.routers == 5), "{victim}");
    }
}

/// A collector of 0.7.0 wrote it for three routers that sample one packet in 2,048. Each had 50 samples a second of SYNs
/// to a host from 9 to 15 s, and as many of NTP to a /24 from 11 to 16 s. Their blocks had risen too.
#[test]
fn a_tape_of_0_7_0_gives_each_packet_once_under_its_own_date() {
    let zero_ms = 1_799_551_937_084;
    let now = Now { wall: UnixMs(zero_ms + 60_000), ..START };
    let tape = Tape::read(include_bytes!("../fixtures/v2-of-0.7.0.tape"), now, None).unwrap();
    let (mut samples, mut heard_s) = (Vec::new(), 0.0);
    tape.play(|_, stream| {
        for (told, own) in stream.iter() {
            samples.extend_from_slice(own);
            if let Event::Coverage(it) = told.event {
                heard_s += it.complete_until.since(it.from).as_secs_f32() * it.share / 3.0;
            }
        }
        stream.clear();
    });
    for (victim, start_s, end_s) in [("10.2.2.2/32", 9.0, 15.0), ("10.3.3.0/24", 11.0, 16.0)] {
        let victim = Prefix::from(victim.parse::<ipnet::IpNet>().unwrap());
        let own = samples.iter().filter(|it| (victim.first()..=victim.last()).contains(&it.destination()));
        let dates = own.clone().map(|it| (it.entry.at - zero_ms as i64) as f32 / 1000.0);
        let (first, last) = (dates.clone().fold(f32::MAX, f32::min), dates.fold(0.0, f32::max));
        assert!((first - start_s).abs() < 0.3 && (last - end_s).abs() < 0.3, "{first} to {last}");
        let share = own.map(|it| it.packets()).sum::<f32>() / (3.0 * 50.0 * 2048.0 * (end_s - start_s));
        assert!((0.9..1.1).contains(&share), "{share}");
    }
    assert!((15.0..20.0).contains(&heard_s), "{heard_s}");
}

/// The runs that a new judge finds on a tape of seven of its cell's eight routers, which was written in the bench's first
/// minute.
fn runs_on_the_tape(machine: Option<MachineBoot>, wall_step: Duration) -> Vec<Run> {
    let now = START + Duration::from_secs(60);
    let mut bench =
        Bench { now: Now { wall: now.wall + wall_step, ..now }, ..Bench::split(7, 8, Budget::MOST) };
    bench.collector = Collector::on_machine(machine, &bench.plan, bench.now, 1);
    let tape = (bench.plan.cells[0].id, &include_bytes!("../fixtures/v2.tape")[..]);
    bench.collector.take_tape(bench.now, Budget::MOST, tape, |_| {}).unwrap();
    bench.play(40, 0);
    bench.ledger.runs
}

#[test]
fn the_flood_on_a_tape_of_format_2_is_named() {
    let runs = runs_on_the_tape(None, Duration::ZERO);
    assert!(!runs.is_empty() && runs.iter().all(|run| is_on(run, "10.0.0.1/32", Vector::Syn)), "{runs:?}");
}

/// The tape names the same start of the machine.
#[test]
fn a_step_of_the_wall_clock_does_not_age_a_tape() {
    // A judge's trackers go by its monotonic clock.
    let onset_after = |step| runs_on_the_tape(Some(MachineBoot(1)), step)[0].first_seen_at;
    assert_eq!(onset_after(Duration::from_secs(3600)), onset_after(Duration::ZERO));
}

//! Times the judge of whole links: `cargo run --release -p floodwatch-judge --example links_cost`.

use std::hint::black_box;
use std::time::{Duration, Instant};

use floodwatch_judge::links::Judge;
use floodwatch_model::groups::Tolerance;
use floodwatch_model::link::{LinkReport, Rise};
use floodwatch_model::names::VantageId;
use floodwatch_model::time::{Now, TICK, UnixMs};
use floodwatch_model::topology::{Cell, Seat};

const CELLS: usize = 80;
const ROSTER: u32 = 1250;
const TICKS: u32 = 200;

/// A quarter claim a flood, and some of the others are a little above normal.
fn report(seat: u32) -> LinkReport {
    match seat.wrapping_mul(0x9e37_79b9) >> 28 {
        0..4 => LinkReport::Voting { anomalous: u8::MAX, scores: u32::MAX, rises: [Rise::GREATEST; 2] },
        4..6 => LinkReport::Voting { anomalous: 0, scores: 1, rises: [Rise::NONE; 2] },
        _ => LinkReport::Voting { anomalous: 0, scores: 0, rises: [Rise::NONE; 2] },
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let roster = (0..ROSTER).map(|number| Seat::new(VantageId(number))).collect();
    let cell = Cell { name: "c".parse()?, region: "r".parse()?, roster, judges: Vec::new() };
    let mut judges = vec![Judge::new(&cell, Tolerance { share: 0.25, most: None }); CELLS];
    let mut now = Now { wall: UnixMs(1_000_000), ..Now::default() };
    let (mut hearing, mut counting) = (Duration::ZERO, Duration::ZERO);
    for _ in 0..TICKS {
        now = now + TICK;
        let began = Instant::now();
        for judge in &mut judges {
            for copy in 0..2 {
                for seat in 0..ROSTER {
                    let end = UnixMs(now.wall.0 - u64::from(seat % 3 * 9));
                    judge.on_report(now, copy, seat as usize, end, black_box(report(seat)));
                }
            }
        }
        let heard = Instant::now();
        judges.iter_mut().for_each(|judge| _ = black_box(judge.poll(now)));
        (hearing, counting) = (hearing + (heard - began), counting + heard.elapsed());
    }
    let each = |total: Duration| total.as_secs_f64() * 1e9 / f64::from(TICKS * ROSTER) / CELLS as f64;
    println!("a report: {:.1} ns; a tick: {:.1} ns for each vantage", each(hearing) / 2.0, each(counting));
    Ok(())
}

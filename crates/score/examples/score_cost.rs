//! Times the scorer on a carrier's links: `cargo run --release -p floodwatch-score --example score_cost`.

use std::hint::black_box;
use std::time::{Duration, Instant};

use floodwatch_model::link::Alarm;
use floodwatch_model::sample::Sample;
use floodwatch_model::time::Mono;
use floodwatch_score::{Counts, Link};

const LINKS: usize = 10_000;
const SPAN: Duration = Duration::from_millis(30);
const ROUNDS: u32 = 500;

fn main() {
    let packet =
        |k: u32| Sample { protocol: Sample::TCP, flags: Sample::ACK, weight: 4096 + k, ..Sample::default() };
    let samples: Vec<_> = (0..7).map(packet).collect();
    let (mut links, mut now) = (vec![Link::new(None, LINKS); LINKS], Mono::default());
    let mut time = |what: &str, each: &dyn Fn(&mut Link, Mono)| {
        let began = Instant::now();
        for _ in 0..ROUNDS {
            links.iter_mut().for_each(|link| each(link, now));
            now = now + SPAN;
        }
        println!("{what}: {:.0?}", began.elapsed() / ROUNDS / LINKS as u32);
    };
    let deliver =
        |link: &mut Link, now| _ = link.on_counts(now, now + SPAN, &Counts::of(black_box(&samples)));
    time("a delivery while learning, and a judge's word", &|link, now| {
        deliver(link, now);
        link.set_alarm(now, Alarm::Closed);
    });
    time("a delivery of 7 samples", &deliver);
    time("a report", &|link, now| _ = black_box(link.report(now)));
    println!("a link: {} bytes", size_of::<Link>());
}

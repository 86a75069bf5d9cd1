//! Plays datagrams through a router in virtual time, and keeps what came out.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_flow::{Router, Scratch};
use floodwatch_model::link::Abstention;
use floodwatch_model::sample::{Coverage, Sample};
use floodwatch_model::time::{LEASE, Mono, Now, TICK, UnixMs};

use crate::build::{VICTIM, address};
use crate::exporter::UNIX_MS;

/// When it arrives, in microseconds, and the datagram.
pub type Arrival = (u64, Vec<u8>);

/// Our clock has run for a while when a test's time begins.
const START: Duration = Duration::from_secs(1000);

pub fn at(ms: u64) -> Mono {
    Mono(START + Duration::from_millis(ms))
}

pub struct Given {
    pub arrived_ms: f64,
    pub span_ms: Range<f64>,
    pub packets: f64,
    pub to_victim: f64,
    pub is_slow: bool,
    pub samples: Vec<Sample>,
}

pub struct Trace {
    pub router: Router,
    pub given: Vec<Given>,
    /// Each stretch, with the time in milliseconds at which it became complete.
    pub coverage: Vec<(u64, Coverage)>,
    /// For each 10 ms, whether a report could support clear for another tick.
    statuses: Vec<Result<(), Abstention>>,
}

pub fn play(arrivals: Vec<Arrival>) -> Trace {
    play_on(Router::new(Arc::default()), arrivals)
}

pub fn play_on(router: Router, arrivals: Vec<Arrival>) -> Trace {
    play_from_ports(router, from_port(1, arrivals))
}

pub fn from_port(port: u16, arrivals: Vec<Arrival>) -> Vec<(u16, Arrival)> {
    arrivals.into_iter().map(|arrival| (port, arrival)).collect()
}

pub fn play_from_ports(router: Router, arrivals: Vec<(u16, Arrival)>) -> Trace {
    play_by_clock(router, arrivals, |ms| UNIX_MS + ms)
}

/// Goes on for five seconds after the last arrival. `wall_ms` gives the collector's wall clock.
pub fn play_by_clock(router: Router, arrivals: Vec<(u16, Arrival)>, wall_ms: impl Fn(u64) -> u64) -> Trace {
    play_at_collector(router, arrivals, wall_ms, |ms| ms)
}

/// `read_ms` says when a datagram that arrived at some time is read. A collector that will read all of a time's
/// datagrams at once is stalled in that time, and polls nothing.
pub fn play_read_at(arrivals: Vec<Arrival>, read_ms: impl Fn(u64) -> u64) -> Trace {
    play_at_collector(Router::new(Arc::default()), from_port(1, arrivals), |ms| UNIX_MS + ms, read_ms)
}

fn play_at_collector(
    mut router: Router,
    mut arrivals: Vec<(u16, Arrival)>,
    wall_ms: impl Fn(u64) -> u64,
    read_ms: impl Fn(u64) -> u64,
) -> Trace {
    arrivals.sort_by_key(|(_, arrival)| arrival.0);
    let (mut scratch, mut given, mut statuses) = (Scratch::default(), Vec::new(), Vec::new());
    let (victim, until_ms) = (address(VICTIM), arrivals.last().map_or(0, |(_, last)| last.0 / 1000) + 5000);
    let ms_of = |time: Mono| (time.0.as_secs_f64() - START.as_secs_f64()) * 1000.0;
    let mut arrivals = arrivals.into_iter().peekable();
    let mut coverage = Vec::new();
    for ms in (0..until_ms).step_by(10) {
        let is_read = |(_, arrival): &(u16, Arrival)| read_ms(arrival.0.div_ceil(1000)) <= ms;
        while let Some((port, (micros, bytes))) = arrivals.next_if(is_read) {
            let now = at(0) + Duration::from_micros(micros);
            router.set_clock(Now { wall: UnixMs(wall_ms(ms)), mono: at(ms) });
            _ = router.on_datagram(now, port, &bytes, &mut scratch, |it| {
                assert!(
                    it.from <= it.to && it.to <= now && it.samples.iter().all(|sample| sample.weight > 0)
                );
                let sum = |is_all: bool| -> f64 {
                    let counted = it.samples.iter().filter(|sample| is_all || sample.destination == victim);
                    counted.map(|sample| f64::from(sample.weight)).sum()
                };
                let (arrived_ms, span_ms) = (ms_of(now), ms_of(it.from)..ms_of(it.to));
                given.push(Given {
                    arrived_ms,
                    span_ms,
                    packets: sum(true),
                    to_victim: sum(false),
                    is_slow: it.is_slow,
                    samples: it.samples.to_vec(),
                });
            });
        }
        let is_stalled = read_ms(ms) == read_ms(ms + 1) && read_ms(ms) > ms;
        while !is_stalled && let Some(stretch) = router.poll_coverage(at(ms)) {
            coverage.push((ms, stretch));
        }
        let is_fresh = |&until: &Mono| until <= at(ms) && until + LEASE > at(ms) + TICK;
        let known = router.known_until(at(ms));
        statuses
            .push(known.and_then(|until| if is_fresh(&until) { Ok(()) } else { Err(Abstention::NoSamples) }));
    }
    Trace { router, given, coverage, statuses }
}

impl Trace {
    fn rate(&self, span_ms: Range<u64>, of: impl Fn(&Given) -> f64) -> f64 {
        let (from, to) = (span_ms.start as f64, span_ms.end as f64);
        let share = |&Range { start, end }: &Range<f64>| match end - start {
            0.0 => f64::from((from..to).contains(&end)),
            length => (end.min(to) - start.max(from)).max(0.0) / length,
        };
        self.given.iter().map(|given| of(given) * share(&given.span_ms)).sum::<f64>() * 1000.0 / (to - from)
    }

    pub fn pps(&self, span_ms: Range<u64>) -> f64 {
        self.rate(span_ms, |given| given.packets)
    }

    pub fn victim_pps(&self, span_ms: Range<u64>) -> f64 {
        self.rate(span_ms, |given| given.to_victim)
    }

    /// The rate in each window of the span.
    pub fn windows(&self, span_ms: Range<u64>, width_ms: u64) -> impl Iterator<Item = f64> {
        (span_ms.start..=span_ms.end - width_ms)
            .step_by(width_ms as usize)
            .map(move |ms| self.pps(ms..ms + width_ms))
    }

    /// The mean is right to 15%, and no quarter of a second is a spike or a hole.
    #[track_caller]
    pub fn assert_steady(&self, span_ms: Range<u64>, pps: f64) {
        let mean = self.pps(span_ms.clone()) / pps;
        let windows: Vec<_> =
            self.windows(span_ms, 250).map(|window| (window / pps * 100.0).round()).collect();
        let is_even = windows.iter().all(|percent| (50.0..160.0).contains(percent));
        assert!((0.85..1.15).contains(&mean) && is_even, "{mean:.2} times the truth: {windows:?}");
    }

    #[track_caller]
    pub fn assert_status(&self, span_ms: Range<u64>, expected: Result<(), Abstention>) {
        for ms in span_ms.step_by(10) {
            assert_eq!(self.statuses[ms as usize / 10], expected, "at {ms} ms");
        }
    }

    #[track_caller]
    pub fn assert_never_known(&self, span_ms: Range<u64>) {
        self.assert_in_quorum(span_ms.clone());
        for ms in span_ms.step_by(10) {
            assert!(self.statuses[ms as usize / 10].is_err(), "known at {ms} ms");
        }
    }

    /// A judge leaves a sparse or slow router out of the quorum for clear.
    #[track_caller]
    pub fn assert_in_quorum(&self, span_ms: Range<u64>) {
        for ms in span_ms.step_by(10) {
            let status = self.statuses[ms as usize / 10];
            assert!(!matches!(status, Err(Abstention::Sparse | Abstention::Slow)), "{status:?} at {ms} ms");
        }
    }

    /// How often it went from known to unknown, or back.
    pub fn swaps(&self, span_ms: Range<u64>) -> usize {
        let statuses = &self.statuses[span_ms.start as usize / 10..span_ms.end as usize / 10];
        statuses.windows(2).filter(|pair| pair[0].is_ok() != pair[1].is_ok()).count()
    }
}

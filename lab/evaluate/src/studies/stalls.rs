//! Exports that stall and catch up, on top of a crowd. They are real sFlow, so the decoder places them.

use std::sync::Arc;
use std::time::Duration;

use floodwatch_flow::{Router, Scratch};
use floodwatch_judge::links::Judge;
use floodwatch_model::groups::Tolerance;
use floodwatch_model::link::{Alarm, LinkReport, Rise};
use floodwatch_model::names::VantageId;
use floodwatch_model::time::UnixMs;
use floodwatch_model::topology::{Cell, Seat};
use floodwatch_model::verdict::Ruling;
use floodwatch_score::{Counts, Link};
use floodwatch_synth::true_clocks;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::{Exp1, StandardNormal};
use rayon::prelude::*;

use super::Effort;
use crate::table::{Miss, Results};

const ROSTER: usize = 12;
const START_MS: u64 = 1_000_000;
/// When the trouble begins, and when the run ends, after the start.
const ONSET_MS: u64 = 7000;
const END_MS: u64 = 15_000;
const PPS: f64 = 400_000.0;
const SAMPLES_IN_A_DATAGRAM: u32 = 7;
/// Multiples of normal.
const CROWDS: [f64; 6] = [1.0, 2.0, 2.5, 2.6, 2.7, 2.9];
/// Nearer to three, chance decides with no stall at all.
const SURELY_HARMLESS: f64 = 2.5;
const TROUBLES: [Trouble; 5] =
    [Trouble::None, Trouble::Stall, Trouble::Stutter, Trouble::Crawl, Trouble::Lag];

#[derive(Clone, Copy, Debug)]
enum Trouble {
    None,
    /// Nothing leaves for 50 ms to 2 s.
    Stall,
    /// The same, again and again, for 10 to 300 ms.
    Stutter,
    /// It sends at 20 to 70% of the traffic's speed, until it is up to 2 s behind.
    Crawl,
    /// After a stall it only keeps up for a while.
    Lag,
}

/// What a router's uptime says.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Clock {
    Sampled,
    Sent,
}

#[derive(Clone, Copy, Debug)]
struct Trial {
    trouble: Trouble,
    clock: Clock,
    crowd: f64,
    seed: u64,
}

pub fn run(effort: &Effort) -> Results {
    let runs = effort.onsets.pow(2) as u64;
    let (mut results, mut rows) = (Results::default(), Vec::new());
    for (trouble, clock) in settings() {
        let mut row = vec![format!("{trouble:?}"), format!("{clock:?}")];
        for crowd in CROWDS {
            let trial = |run| Trial { trouble, clock, crowd, seed: effort.seed * 1000 + run };
            let alarms: Vec<_> = (0..runs).into_par_iter().map(trial).filter(Trial::alarms).collect();
            row.push(alarms.len().to_string());
            let miss = |trial| Miss { what: format!("{trial:?}: an alarm"), case: None };
            results.misses.extend(alarms.into_iter().filter(Trial::can_be_told).map(miss));
        }
        rows.push(row);
    }
    let crowds = CROWDS.map(|crowd| format!("crowd of {crowd}x"));
    let head: Vec<_> = ["trouble".into(), "uptime as".into()].into_iter().chain(crowds).collect();
    results.table(&format!("Stalls: false alarms in {runs} runs"), &head, rows);
    results
}

fn settings() -> impl Iterator<Item = (Trouble, Clock)> {
    TROUBLES.into_iter().flat_map(|trouble| [(trouble, Clock::Sampled), (trouble, Clock::Sent)])
}

impl Trial {
    /// With no clock, a backlog that built up unseen or long ago is the same datagrams as a flood.
    fn can_be_told(&self) -> bool {
        let is_unseen = matches!(self.trouble, Trouble::Crawl | Trouble::Lag) && self.clock == Clock::Sent;
        self.crowd <= SURELY_HARMLESS && !is_unseen
    }

    /// For each millisecond, how many of traffic can leave in it.
    fn speeds(&self, rng: &mut SmallRng) -> Vec<f64> {
        let mut between = |least: f64, most: f64| least * (most / least).powf(rng.random());
        let (stall_ms, catching_up) = (between(50.0, 2000.0), 1.0 + between(0.2, 30.0));
        let spells = match self.trouble {
            Trouble::None => Vec::new(),
            Trouble::Stall => vec![(stall_ms, 0.0)],
            Trouble::Stutter => (0..40)
                .flat_map(|_| [(between(10.0, 300.0), 0.0), (between(20.0, 400.0), 1.0 + catching_up)])
                .collect(),
            Trouble::Crawl => {
                let speed = between(0.2, 0.7);
                vec![(stall_ms / (1.0 - speed), speed)]
            }
            Trouble::Lag => vec![(stall_ms, 0.0), (between(100.0, 2000.0), 1.0)],
        };
        let spells = [(ONSET_MS as f64, 1.0)].into_iter().chain(spells).chain([(END_MS as f64, catching_up)]);
        spells.flat_map(|(ms, speed)| std::iter::repeat_n(speed, ms as usize)).take(END_MS as usize).collect()
    }

    /// The whole cell has the trouble at once, as behind one busy machine. In every other run a quarter claim a flood.
    fn alarms(&self) -> bool {
        let mut rng = SmallRng::seed_from_u64(self.seed);
        let (speeds, liars) = (self.speeds(&mut rng), (self.seed % 2) as usize * ROSTER / 4);
        // The crowd is there already, or comes with the trouble.
        let crowd_ms = ONSET_MS - [0, 2000][rng.random_range(0..2)];
        let (rate, short_udp) = ([256, 1024, 4096][rng.random_range(0..3)], rng.random_range(0.0..0.5));
        let mut vantages: Vec<_> = (liars..ROSTER).map(|_| Vantage::new(rate, short_udp)).collect();
        let roster = (0..ROSTER as u32).map(|number| Seat::new(VantageId(number))).collect();
        let (name, region) = ("c".parse().expect("a name"), "r".parse().expect("a name"));
        let cell = Cell { name, region, roster, judges: Vec::new() };
        let mut judge = Judge::new(&cell, Tolerance { share: 0.25, most: None });
        let (mut scratch, mut reached, mut sent_ms) = (Scratch::default(), 0.0, 0);
        for (ms, speed) in (0..).zip(speeds) {
            let now = true_clocks(UnixMs(START_MS + ms));
            reached = f64::min(reached + speed, (ms + 1) as f64);
            for passed_ms in std::mem::replace(&mut sent_ms, reached as u64)..sent_ms {
                let level = if passed_ms >= crowd_ms { self.crowd } else { 1.0 };
                let uptime_ms = if self.clock == Clock::Sampled { passed_ms } else { ms };
                for Vantage { agent, router, link } in &mut vantages {
                    agent.play(level, uptime_ms as u32, &mut rng, |datagram| {
                        let taken = router.on_datagram(now.mono, 0, datagram, &mut scratch, |it| {
                            link.on_counts(it.from, it.to, &Counts::of(it.samples));
                        });
                        taken.expect("a whole datagram");
                    });
                }
            }
            if ms % 10 != 0 {
                continue;
            }
            let lie = LinkReport::Voting { anomalous: u8::MAX, scores: u32::MAX, rises: [Rise::GREATEST; 2] };
            (0..liars).for_each(|seat| judge.on_report(now, 0, seat, now.wall, lie));
            for (seat, Vantage { router, link, .. }) in (liars..).zip(&mut vantages) {
                link.set_alarm(now.mono, Alarm::Closed);
                if let Ok(until) = router.known_until(now.mono) {
                    judge.on_report(now, 0, seat, now.wall - now.mono.since(until), link.report(until));
                }
            }
            if judge.poll(now).is_some_and(|finding| finding.ruling == Ruling::Attack) {
                return true;
            }
        }
        false
    }
}

struct Vantage {
    agent: Agent,
    router: Router,
    link: Link,
}

impl Vantage {
    fn new(rate: u32, short_udp: f64) -> Self {
        let agent = Agent { rate, short_udp, ..Agent::default() };
        Self { agent, router: Router::new(Arc::default()), link: Link::new(None, ROSTER) }
    }
}

/// Samples at random, and sends each datagram when it is full.
#[derive(Default)]
struct Agent {
    rate: u32,
    /// The share of its packets that are short UDP. The others are in no class.
    short_udp: f64,
    /// Its own swing, which has a deviation of one and a memory of half a second.
    swing: f64,
    until_next: f64,
    samples: u32,
    held: Vec<u32>,
}

impl Agent {
    /// One millisecond of `level` times its normal traffic.
    fn play(&mut self, level: f64, uptime_ms: u32, rng: &mut SmallRng, mut send: impl FnMut(&[u8])) {
        const MS: f64 = Duration::from_millis(1).as_secs_f64();
        self.swing += -2.0 * MS * self.swing + 2.0 * MS.sqrt() * rng.sample::<f64, _>(StandardNormal);
        self.until_next -= PPS * MS * level * (1.0 + 0.03 * self.swing) / f64::from(self.rate);
        while self.until_next < 0.0 {
            self.until_next += rng.sample::<f64, _>(Exp1);
            self.samples += 1;
            let length = if rng.random_bool(self.short_udp) { 100 } else { 1200 };
            let sample = [1, 84, self.samples, 1, self.rate, self.samples * self.rate, 0, 1, 2, 1];
            let packet = [0x4500_0000 | length, 0, 0x4011_0000, 0xc000_0201, 0xc633_6401, 0x9c40_6987, 0];
            self.held.extend([&sample[..], &[1, 44, 11, length, 0, 28], &packet].concat());
            if self.samples.is_multiple_of(SAMPLES_IN_A_DATAGRAM) {
                let number = self.samples / SAMPLES_IN_A_DATAGRAM;
                let head = [5, 1, 0xc000_0202, 0, number, uptime_ms, SAMPLES_IN_A_DATAGRAM];
                send(
                    &head
                        .into_iter()
                        .chain(self.held.drain(..))
                        .flat_map(u32::to_be_bytes)
                        .collect::<Vec<_>>(),
                );
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_exports_make_no_flood_of_a_crowd_and_hide_none() {
        for ((trouble, clock), seed) in settings().flat_map(|it| [(it, 1000), (it, 1001)]) {
            let trial = Trial { trouble, clock, crowd: SURELY_HARMLESS, seed };
            assert!(!(trial.can_be_told() && trial.alarms()), "{trial:?}");
            assert!(seed == 1001 || Trial { crowd: 5.0, ..trial }.alarms(), "{trial:?}");
        }
    }
}

#[test]
#[should_panic(expected = "a harmless crowd")]
fn limit_a_crowd_of_nearly_three_times_raises_an_alarm() {
    let trial = Trial { trouble: Trouble::None, clock: Clock::Sampled, crowd: 2.9, seed: 0 };
    assert!(!trial.alarms(), "a harmless crowd raised an alarm");
}

#[test]
#[should_panic(expected = "late exports")]
fn limit_a_backlog_that_no_clock_shows_raises_an_alarm() {
    let trial = |seed| Trial { trouble: Trouble::Crawl, clock: Clock::Sent, crowd: 2.0, seed };
    assert!(!(0..40).any(|seed| trial(seed).alarms()), "late exports raised an alarm");
}

#[test]
fn exports_that_stall_and_only_keep_up_for_a_while_raise_no_alarm() {
    let trial = |seed| Trial { trouble: Trouble::Lag, clock: Clock::Sent, crowd: 1.0, seed };
    assert_eq!((1000..1169).into_par_iter().find_first(|&seed| trial(seed).alarms()), None);
}

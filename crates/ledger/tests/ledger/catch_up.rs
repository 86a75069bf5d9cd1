//! A wiped member copying a long history, in virtual time, over links with a length and a speed.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use floodwatch_ledger::{MemoryStore, Message, Standing};
use floodwatch_model::time::{Mono, TICK};
use floodwatch_model::verdict::Verdict;
use proptest::prelude::*;

use crate::made_up::{history, verdict};
use crate::trio::{Letter, Trio};

const WIPED: usize = 2;
const MS: Duration = Duration::from_millis(1);

struct Transfer {
    trio: Trio,
    history: Vec<Verdict>,
    round_trip: Duration,
    bytes_per_s: f64,
    now: Duration,
    /// By arrival, and then by how many bytes were sent before.
    in_flight: BTreeMap<(Duration, usize), Letter>,
    /// When the link from each server to each other has sent all that it was given.
    idle_from: [[Duration; 3]; 3],
    bytes: usize,
    /// When each message was sent, and how long it waited for its link.
    waits: Vec<(Duration, Duration)>,
}

impl Transfer {
    fn new(history: Vec<Verdict>, round_trip_ms: u32, mbit_per_s: f64) -> Self {
        let mut trio = Trio::new();
        for region in history.chunk_by(|a, b| a.region == b.region) {
            for k in 0..2 {
                trio.ledgers[k].on_message(&trio.names[WIPED], Message::history(region.to_vec()));
            }
        }
        trio.disks[WIPED] = MemoryStore::default();
        (0..2).for_each(|k| trio.poll(k, &mut VecDeque::new()));
        trio.ledgers[WIPED] = trio.start(WIPED, 2);
        let (round_trip, bytes_per_s) = (round_trip_ms * MS, mbit_per_s * 125_000.0);
        let (now, in_flight, idle_from, bytes, waits) = Default::default();
        Self { trio, history, round_trip, bytes_per_s, now, in_flight, idle_from, bytes, waits }
    }

    /// Until the member is ready, with the whole history on its disk. `fate` is given the time and the
    /// sender, and says how late each copy of a message comes.
    fn run(&mut self, mut fate: impl FnMut(Duration, usize) -> Vec<Duration>) {
        let mut next_tick = Duration::ZERO;
        while self.trio.ledgers[WIPED].standing() != Standing::Ready {
            assert!(self.now < Duration::from_secs(120), "it is stuck");
            let letter = self.in_flight.first_entry().filter(|first| first.key().0 < next_tick);
            self.now = letter.as_ref().map_or(next_tick, |letter| letter.key().0);
            self.trio.ledgers.iter_mut().for_each(|ledger| ledger.set_time(Mono(self.now)));
            if let Some((from, to, message)) = letter.map(|letter| letter.remove()) {
                self.trio.ledgers[to].on_message(&self.trio.names[from], message);
            } else {
                self.trio.ledgers.iter_mut().for_each(|ledger| ledger.on_tick());
                next_tick += TICK;
            }
            let mut sent = VecDeque::new();
            (0..3).for_each(|k| self.trio.poll(k, &mut sent));
            sent.into_iter().for_each(|letter| self.send(&letter, fate(self.now, letter.0)));
        }
        let page = |region: &str| self.trio.disks[WIPED].page(&region.parse().unwrap(), 0, usize::MAX);
        assert!([page("r0"), page("r1")].concat() == self.history);
    }

    fn send(&mut self, letter: &Letter, copies: Vec<Duration>) {
        let bytes = postcard::to_stdvec(&letter.2).unwrap().len();
        let idle_from = &mut self.idle_from[letter.0][letter.1];
        self.waits.push((self.now, idle_from.saturating_sub(self.now)));
        *idle_from = self.now.max(*idle_from) + Duration::from_secs_f64(bytes as f64 / self.bytes_per_s);
        self.bytes += bytes;
        for late in copies {
            self.in_flight.insert((*idle_from + self.round_trip / 2 + late, self.bytes), letter.clone());
        }
    }

    fn history_bytes(&self) -> usize {
        postcard::to_stdvec(&self.history).unwrap().len()
    }

    /// How long two links need for the history and nothing else.
    fn ideal(&self) -> Duration {
        Duration::from_secs_f64(self.history_bytes() as f64 / self.bytes_per_s / 2.0)
    }

    fn longest_wait_after(&self, start: Duration) -> Duration {
        self.waits.iter().filter(|(sent, _)| *sent > start).map(|(_, wait)| *wait).max().unwrap()
    }
}

fn on_time(_: Duration, _: usize) -> Vec<Duration> {
    vec![Duration::ZERO]
}

fn with_most_targets(mut verdict: Verdict) -> Verdict {
    verdict.evidence.targets = vec![verdict.evidence.targets[0]; 256];
    verdict
}

#[test]
fn a_long_fast_link_takes_few_round_trips() {
    let mut transfer = Transfer::new(history(200_000).collect(), 65, 10_000.0);
    transfer.run(on_time);
    assert!(transfer.now < 8 * transfer.round_trip, "{:?}", transfer.now);
}

#[test]
fn a_slow_link_is_kept_full_and_holds_up_other_messages_only_briefly() {
    let links = [(1, 10.0, 40_000), (65, 10.0, 100_000), (65, 100.0, 400_000), (20, 1.0, 40_000)];
    for (round_trip_ms, mbit_per_s, count) in links {
        let mut transfer = Transfer::new(history(count).collect(), round_trip_ms, mbit_per_s);
        transfer.run(on_time);
        // The first window, and one doubling too many, come before the link is known.
        let wait = transfer.longest_wait_after(transfer.now / 2);
        assert!(transfer.now < transfer.ideal().mul_f64(1.3), "{:?} of {:?}", transfer.now, transfer.ideal());
        assert!(wait < 50 * MS, "{wait:?} at {mbit_per_s} Mbit/s");
    }
}

#[test]
fn a_round_trip_longer_than_the_first_timeout_is_learned() {
    let mut transfer = Transfer::new(history(200_000).collect(), 550, 1_000.0);
    transfer.run(on_time);
    assert!(transfer.now < 12 * transfer.round_trip, "{:?}", transfer.now);
    assert!(transfer.bytes < transfer.history_bytes() * 5 / 4);
}

#[test]
fn a_source_that_dies_costs_one_timeout() {
    let mut transfer = Transfer::new(history(200_000).collect(), 20, 10_000.0);
    transfer.run(|now, from| if from == 0 && now > 45 * MS { Vec::new() } else { on_time(now, from) });
    assert!(transfer.now < 500 * MS, "{:?}", transfer.now);
}

/// Many pages are cut short at once, and those behind them fill the room for pages that come early.
#[test]
fn a_history_that_turns_to_large_verdicts_does_not_crawl() {
    let light = (1..=200_000).map(|seq| verdict("r0", seq));
    let heavy = (200_001..=230_000).map(|seq| with_most_targets(verdict("r0", seq)));
    let mut transfer = Transfer::new(light.chain(heavy).collect(), 20, 10_000.0);
    transfer.run(on_time);
    assert!(transfer.now < 60 * transfer.round_trip, "{:?}", transfer.now);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn the_copy_is_whole_whatever_is_lost_repeated_or_overtaken(
        count in 1..20_000u64,
        round_trip_ms in 1..100u32,
        fates in prop::collection::vec(prop::collection::vec(0..400u32, 0..3), 1..300),
    ) {
        let mut fates = fates.into_iter().map(|copies| copies.into_iter().map(|late| late * MS).collect());
        let mut transfer = Transfer::new(history(count).collect(), round_trip_ms, 1_000.0);
        transfer.run(|now, from| fates.next().unwrap_or_else(|| on_time(now, from)));
    }
}

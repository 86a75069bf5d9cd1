//! Links that the reports themselves fill: a fixed capacity, and a queue that drops at its tail.

use std::collections::VecDeque;

use floodwatch_detect::{Reporter, phase_of};
use floodwatch_model::counters::SLOT;
use floodwatch_model::names::VantageId;
use floodwatch_model::report::Report;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;

use crate::support::{Court, Vantage, normal, syn_flood};

const SEATS: usize = 100;
const CELLS: usize = 3;
/// Datagrams in a slot from all vantages, while they are calm.
const CALM_LOAD: f64 = (CELLS * SEATS) as f64 / 5.0;
/// In slots. Two cells see a flood, which more than doubles the reports.
const BURST: std::ops::Range<usize> = 100..600;
/// From 6 s after it: a wait for the pause, its way through the queue, and then the queue must drain.
const COUNTED: std::ops::Range<usize> = 1200..2400;
const SHORT_QUEUE: f64 = 2.0;
const LONG_QUEUE: f64 = 120.0;

#[derive(Clone, Copy, Debug)]
enum Bottleneck {
    /// One link carries all that the vantages send.
    Senders,
    /// Each server has its own.
    Servers,
}

#[derive(Clone, Copy)]
struct Datagram {
    vantage: usize,
    server: usize,
    report: Report,
}

#[derive(Clone)]
struct Link {
    per_slot: usize,
    room: usize,
    queue: VecDeque<Datagram>,
}

impl Link {
    fn offer(&mut self, datagram: Datagram) {
        if self.queue.len() < self.room {
            self.queue.push_back(datagram);
        }
    }

    fn carry(&mut self) -> impl Iterator<Item = Datagram> {
        self.queue.drain(..self.per_slot.min(self.queue.len()))
    }
}

fn warm_vantage(id: u32) -> Vantage {
    let mut vantage = Vantage::new(1000, id, None);
    vantage.reporter = Reporter::new(VantageId(id), 3, phase_of(VantageId(id)), None);
    vantage.play(4.0, &normal(1.0));
    vantage
}

/// What the vantages send in one slot.
fn send(vantages: &mut [Vantage], is_burst: bool) -> Vec<Datagram> {
    let (calm, flood, mut sent) = (normal(1.0), syn_flood(5.0), Vec::new());
    for (index, vantage) in vantages.iter_mut().enumerate() {
        let streams = if is_burst && index >= SEATS { &flood } else { &calm };
        let Some(outgoing) = vantage.slot(Some(streams)) else { continue };
        for (server, copies) in outgoing.copies.into_iter().enumerate() {
            sent.extend((0..copies).map(|_| Datagram { vantage: index, server, report: outgoing.report }));
        }
    }
    sent
}

/// Gives the load after the burst, and the share of that time in which a cell had a finding.
/// `capacity` and the load are multiples of the calm load.
fn after_a_burst(bottleneck: Bottleneck, capacity: f64, queue_slots: f64) -> (f64, f64) {
    let link_count = match bottleneck {
        Bottleneck::Senders => 1,
        Bottleneck::Servers => 3,
    };
    let per_slot = capacity * CALM_LOAD / link_count as f64;
    let room = (per_slot * queue_slots) as usize;
    let mut links = vec![Link { per_slot: per_slot as usize, room, queue: VecDeque::new() }; link_count];
    let mut vantages: Vec<_> = (0..(CELLS * SEATS) as u32).map(warm_vantage).collect();
    let mut courts: [[Court; 3]; CELLS] = std::array::from_fn(|_| std::array::from_fn(|_| Court::new()));
    courts.as_flattened_mut().iter_mut().for_each(|court| court.now.wall = vantages[0].now);
    let (mut rng, mut valid_until) = (SmallRng::seed_from_u64(1), [vantages[0].now; CELLS]);
    let (mut offered, mut known) = (0, 0);
    for slot in 0..COUNTED.end {
        courts.as_flattened_mut().iter_mut().for_each(|court| court.now = court.now + SLOT);
        let mut sent = send(&mut vantages, BURST.contains(&slot));
        sent.shuffle(&mut rng);
        sent.iter().for_each(|&datagram| links[datagram.server % link_count].offer(datagram));
        for Datagram { vantage, server, report } in links.iter_mut().flat_map(Link::carry) {
            // Copies and late reports are refused.
            let _ = courts[vantage / SEATS][server].deliver((vantage % SEATS) as u32, report);
        }
        for ((judges, cell), until) in courts.iter_mut().zip(vantages.chunks_mut(SEATS)).zip(&mut valid_until)
        {
            for (server, Court { judge, now, .. }) in judges.iter_mut().enumerate() {
                *until = judge.poll(*now).map_or(*until, |finding| finding.valid_until.max(*until));
                judge.notes(*now, false, |seat, note| cell[seat].reporter.on_note(server, &note));
            }
        }
        if COUNTED.contains(&slot) {
            offered += sent.len();
            known += valid_until.iter().filter(|&&until| vantages[0].now < until).count();
        }
    }
    let slots = COUNTED.len() as f64;
    (offered as f64 / slots / CALM_LOAD, known as f64 / slots / CELLS as f64)
}

fn assert_one_copy_returns(capacity: f64, queue_slots: f64) {
    for bottleneck in [Bottleneck::Senders, Bottleneck::Servers] {
        let (load, known) = after_a_burst(bottleneck, capacity, queue_slots);
        assert!(load < 1.1 && known > 0.99, "{bottleneck:?}: load {load:.2}, known {known:.3}");
    }
}

#[test]
fn repeats_end_on_a_tight_link_with_a_short_queue() {
    assert_one_copy_returns(1.2, SHORT_QUEUE);
}

#[test]
fn repeats_end_on_a_tight_link_with_a_long_queue() {
    assert_one_copy_returns(1.2, LONG_QUEUE);
}

#[test]
fn repeats_end_on_a_link_too_small_for_the_calm_load() {
    assert_one_copy_returns(0.6, SHORT_QUEUE);
}

//! Three cells and three servers in virtual time, joined by links of a fixed capacity whose queues drop at the tail.

use std::collections::VecDeque;

use floodwatch_detect::{Reporter, phase_of};
use floodwatch_model::counters::SLOT;
use floodwatch_model::names::VantageId;
use floodwatch_model::note::Note;
use floodwatch_model::report::Report;
use floodwatch_model::time::UnixMs;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::support::{Court, Vantage, normal, syn_flood};

const SEATS: usize = 100;
const CELLS: usize = 3;
const SERVERS: usize = 3;
/// Datagrams in a slot from all vantages, while they are calm.
const CALM_LOAD: f64 = (CELLS * SEATS) as f64 / 5.0;

#[derive(Clone, Copy, Debug)]
pub enum Bottleneck {
    /// One link carries all that the vantages send.
    Senders,
    /// Each server has its own.
    Servers,
    /// Each cell has its own, and then each server.
    Both,
}

#[derive(Clone, Copy, Debug)]
pub struct Links {
    pub bottleneck: Bottleneck,
    /// In calm loads.
    pub capacity: f64,
    pub queue_slots: f64,
    /// What a note takes of the capacity, in reports. Notes have a queue of their own, and every other turn.
    pub note_cost: f64,
    /// What a datagram that finds the queue full takes of it, as on a host that is short of CPU.
    pub drop_cost: f64,
}

#[derive(Clone, Copy)]
struct Datagram<T> {
    vantage: usize,
    server: usize,
    body: T,
}

#[derive(Clone)]
struct Link {
    links: Links,
    per_slot: f64,
    credit: f64,
    reports: VecDeque<Datagram<Report>>,
    notes: VecDeque<Datagram<Note>>,
}

/// The links that a datagram takes one of.
struct Hop {
    links: Vec<Link>,
    by_cell: bool,
}

impl Hop {
    fn new(links: Links, count: usize, by_cell: bool) -> Self {
        let per_slot = links.capacity * CALM_LOAD / count as f64;
        let link = Link { links, per_slot, credit: 0.0, reports: VecDeque::new(), notes: VecDeque::new() };
        Self { links: vec![link; count], by_cell }
    }

    fn offer<T>(&mut self, sent: &mut Vec<Datagram<T>>, queue: fn(&mut Link) -> &mut VecDeque<Datagram<T>>) {
        let count = self.links.len();
        for datagram in sent.drain(..) {
            let way = if self.by_cell { datagram.vantage / SEATS } else { datagram.server };
            let link = &mut self.links[way % count];
            if queue(link).len() < (link.per_slot * link.links.queue_slots) as usize {
                queue(link).push_back(datagram);
            } else {
                link.credit = (link.credit - link.links.drop_cost).max(-0.5 * link.per_slot);
            }
        }
    }

    /// Takes what is offered in one slot, and leaves in its place what comes out.
    fn carry(&mut self, reports: &mut Vec<Datagram<Report>>, notes: &mut Vec<Datagram<Note>>) {
        self.offer(reports, |link| &mut link.reports);
        if self.links[0].links.note_cost > 0.0 {
            self.offer(notes, |link| &mut link.notes);
        }
        for link in &mut self.links {
            link.credit = link.credit.min(0.0) + link.per_slot;
            while link.credit > 0.0 && !(link.reports.is_empty() && link.notes.is_empty()) {
                reports.extend(link.reports.pop_front().inspect(|_| link.credit -= 1.0));
                notes.extend(link.notes.pop_front().inspect(|_| link.credit -= link.links.note_cost));
            }
        }
    }
}

/// What happens to the fleet.
#[derive(Clone, Copy, Debug)]
pub enum Weather {
    Calm,
    /// These many cells see a flood.
    Flood(usize),
    /// A flood elsewhere takes these shares of the reports and of the notes.
    Loss(f64, f64),
}

/// Means over some slots.
#[derive(Debug, Default)]
pub struct Tally {
    /// Reports and notes sent, in calm loads.
    pub load: f64,
    pub notes: f64,
    /// The share of the time in which a cell had a finding.
    pub known: f64,
}

pub struct Network {
    /// So many of each cell's vantages send nothing.
    pub silent: usize,
    vantages: Vec<Vantage>,
    courts: [[Court; SERVERS]; CELLS],
    hops: Vec<Hop>,
    /// For each hop, the notes that are about to enter it.
    notes: Vec<Vec<Datagram<Note>>>,
    valid_until: [UnixMs; CELLS],
    rng: SmallRng,
}

impl Network {
    pub fn new(links: Links) -> Self {
        let vantages: Vec<_> = (0..(CELLS * SEATS) as u32).map(warm_vantage).collect();
        let mut courts: [[Court; _]; _] = std::array::from_fn(|_| std::array::from_fn(|_| Court::new()));
        courts.as_flattened_mut().iter_mut().for_each(|court| court.now.wall = vantages[0].now);
        let hops = match links.bottleneck {
            Bottleneck::Senders => vec![Hop::new(links, 1, false)],
            Bottleneck::Servers => vec![Hop::new(links, SERVERS, false)],
            Bottleneck::Both => vec![Hop::new(links, CELLS, true), Hop::new(links, SERVERS, false)],
        };
        let (notes, valid_until) = (vec![Vec::new(); hops.len()], [vantages[0].now; CELLS]);
        Self { silent: 0, vantages, courts, hops, notes, valid_until, rng: SmallRng::seed_from_u64(1) }
    }

    pub fn play(&mut self, slots: usize, weather: Weather) -> Tally {
        let (mut tally, calm_load) = (Tally::default(), CALM_LOAD * slots as f64);
        for _ in 0..slots {
            let reports = self.send(weather);
            tally.load += reports.len() as f64 / calm_load;
            self.deliver(reports, weather);
            tally.notes += self.judge() as f64 / calm_load;
            let known = self.valid_until.iter().filter(|&&until| self.vantages[0].now < until);
            tally.known += known.count() as f64 / (slots * CELLS) as f64;
        }
        tally
    }

    fn send(&mut self, weather: Weather) -> Vec<Datagram<Report>> {
        let flooded = match weather {
            Weather::Flood(cells) => CELLS - cells..CELLS,
            _ => 0..0,
        };
        let (calm, flood, mut sent) = (normal(1.0), syn_flood(5.0), Vec::new());
        for (index, vantage) in self.vantages.iter_mut().enumerate() {
            let streams = if flooded.contains(&(index / SEATS)) { &flood } else { &calm };
            let outgoing = vantage.slot(Some(streams)).filter(|_| index % SEATS >= self.silent);
            let Some(outgoing) = outgoing else { continue };
            for (server, copies) in outgoing.copies.into_iter().enumerate() {
                sent.extend((0..copies).map(|_| Datagram { vantage: index, server, body: outgoing.report }));
            }
        }
        sent
    }

    fn deliver(&mut self, mut reports: Vec<Datagram<Report>>, weather: Weather) {
        self.courts.as_flattened_mut().iter_mut().for_each(|court| court.now = court.now + SLOT);
        if let Weather::Loss(of_reports, of_notes) = weather {
            reports.retain(|_| !self.rng.random_bool(of_reports));
            self.notes[0].retain(|_| !self.rng.random_bool(of_notes));
        }
        for (hop, notes) in self.hops.iter_mut().zip(&mut self.notes) {
            reports.shuffle(&mut self.rng);
            hop.carry(&mut reports, notes);
        }
        for Datagram { vantage, server, body } in reports {
            // Copies and late reports are refused.
            let _ = self.courts[vantage / SEATS][server].deliver((vantage % SEATS) as u32, body);
        }
        for Datagram { vantage, server, body } in self.notes.remove(0) {
            self.vantages[vantage].reporter.on_note(server, &body);
        }
    }

    /// Says how many notes were sent.
    fn judge(&mut self) -> usize {
        let mut notes = Vec::new();
        for (cell, (judges, until)) in self.courts.iter_mut().zip(&mut self.valid_until).enumerate() {
            for (server, Court { judge, now, .. }) in judges.iter_mut().enumerate() {
                *until = judge.poll(*now).map_or(*until, |finding| finding.valid_until.max(*until));
                let send = |seat, body| notes.push(Datagram { vantage: cell * SEATS + seat, server, body });
                judge.notes(*now, false, send);
            }
        }
        let count = notes.len();
        self.notes.push(notes);
        count
    }
}

fn warm_vantage(id: u32) -> Vantage {
    let mut vantage = Vantage::new(1000, id, None);
    vantage.reporter = Reporter::new(VantageId(id), SERVERS, phase_of(VantageId(id % SEATS as u32)), None);
    vantage.play(4.0, &normal(1.0));
    vantage
}

//! When a table's samples came, from where, and to whom. Few tables get this far.

use std::ops::RangeInclusive;

use floodwatch_judge::victims::rule::strays;
use floodwatch_judge::victims::tiers::{self, Demand};
use floodwatch_judge::victims::trim::{share_out, trimmed};
use floodwatch_model::attack::Vector;
use floodwatch_model::claim::Class::{self, Amplified, Bulk, Service};
use floodwatch_model::claim::{Row, Shape, Table};
use floodwatch_rule::sieve::Sieve;

use super::View;
use crate::watch::Entry;

/// Enough for any shape, even if a third are calm.
const SOURCES: usize = 64;
/// Enough addresses to see whether both halves of a block are hit.
const HOSTS: usize = 96;
/// Each half is trimmed by itself, so most rows must have an address in both, however many rows there are.
const HOSTS_EACH: usize = 4;
/// Among this many of a router's samples, one that repeats a source and port explains this many.
const PAIRS: usize = 512;
const REPEAT: f32 = 32.0;
/// The acknowledgements of a download at 50 Mbit/s.
const CONNECTION_PPS: f32 = 2e3;
/// With so many long NTP packets for each short one, the rule for `ntp` drops nearly all of a flood.
const LONG_FOR_EACH_SHORT: f32 = 8.0;

impl View<'_> {
    /// Fills in the rest of a table whose figures are promising. In a block, a flood that `is_wide` lasts only while it is.
    pub fn complete(&self, table: &mut Table, is_wide: bool) {
        let (sieve, mut shaped, rows) = (Sieve::new(table.shape, self), Vec::new(), &mut table.rows);
        let shared = table.normal / rows.iter().filter(|row| row.samples > 0).count() as f32;
        let mut strands = self.strands.iter();

        for row in rows.iter_mut().filter(|row| row.samples > 0) {
            let strand =
                strands.find(|strand| strand.router.vantage == row.vantage).expect("rows follow the strands");
            shaped.clear();
            shaped.extend(strand.entries.iter().filter(|entry| sieve.passes(&entry.header())));

            self.describe(row, &shaped, shared, is_wide);
            row.reflectors = reflectors(&shaped, strand.entries);
            row.lacks_flags = strand.router.lacks_flags;
            // Uploads show by their pushes, but not in cached flows.
            let is_pushed = table.shape == Shape::Only(Bulk) && !strand.router.is_slow;
            if Demand::of(table.shape).is_connected && !is_pushed {
                row.explained = row.explained.max(explained_by_connections(row, &shaped));
            }
            if self.watch.key.is_host() && tiers::vector(table.shape) == Vector::Ack {
                row.spread = connections(&shaped).into_iter().filter(|&samples| samples == 1).count() as u32;
            }
        }

        let enough = |most: usize| (most as f32 * self.part.max(0.4)) as usize;
        shorten(rows, |row| &mut row.sources, 1..=enough(SOURCES), self.liars);
        if !self.watch.key.is_host() {
            let mut distinct: Vec<_> = rows.iter().map(|row| row.hosts.clone()).collect();
            share_out(&mut distinct.iter_mut().collect::<Vec<_>>());
            rows.iter_mut().zip(distinct).for_each(|(row, distinct)| row.spread = distinct.len() as u32);
            rows.iter_mut().for_each(|row| row.unsent_hosts.clone_from(&row.hosts));
            shorten(rows, |row| &mut row.hosts, HOSTS_EACH..=enough(HOSTS), self.liars);
            rows.iter_mut().for_each(|row| drop(row.unsent_hosts.drain(..row.hosts.len())));
        }
    }

    /// Fills in when the samples came, from where, and to whom. `shared` is its part of the normal of no row.
    fn describe(&self, row: &mut Row, shaped: &[&Entry], shared: f32, is_wide: bool) {
        // Only the first few are sent. Steps of a large prime spread those over the window.
        let scattered = || (0..shaped.len()).map(|at| shaped[at * 1_000_003 % shaped.len()]);
        // A flood's samples are thinned where they are many, and the calm ones around it are not. So strays are
        // counted by their weight.
        let weight = shaped.iter().map(|entry| entry.weight).sum::<f32>() / shaped.len() as f32;
        let [early, late] = strays(row.samples as f32, row.normal + shared, self.window);
        let count = |strays: f32, entries: &mut dyn Iterator<Item = &&Entry>| {
            let mut packets = 0.0;
            let is_stray = |entry: &&&Entry| {
                packets += entry.weight;
                packets <= (strays + 0.01) * weight
            };
            entries.take(shaped.len() - 1).take_while(is_stray).count()
        };
        let (strays, before) = (count(late, &mut shaped.iter()), count(early, &mut shaped.iter().rev()));
        let (early, mut late) = (shaped[shaped.len() - 1 - before], shaped[strays]);
        if !self.watch.key.is_host() {
            row.hosts = scattered().map(|entry| entry.host).collect();
            // A carpet that has narrowed to a few hosts is over.
            let mut distinct = Vec::new();
            let wanted = if is_wide { (shaped.len() / 32).min(8) } else { 0 };
            let has_enough = |entry: &&&Entry| {
                if !distinct.contains(&entry.host) {
                    distinct.push(entry.host);
                }
                distinct.len() > wanted
            };
            late = shaped[strays..].iter().find(has_enough).unwrap_or(&early);
        }
        row.first_ms = early.age(self.now) as u16;
        row.latest_ms = late.age(self.now) as u16;
        row.last_ms = row.latest_ms.saturating_add(late.span_ms);
        row.sources = scattered().take(SOURCES).map(|entry| entry.source).collect();
    }
}

/// A bit for each reflector that a router's samples of a shape come from. `all` are its samples of any shape.
fn reflectors(shaped: &[&Entry], all: &[Entry]) -> u32 {
    if !shaped.iter().any(|entry| matches!(entry.class, Amplified | Service)) {
        return 0;
    }
    // The rule for `ntp` spares short packets, so a flood of those must not get that name. The few that end
    // the long answers of a heavy flood are no flood of their own.
    let is_short_ntp = |entry: &Entry| entry.class == Service && entry.source_port == 123;
    let ntp = |class: Class| -> f32 {
        all.iter().filter(|it| it.class == class && it.source_port == 123).map(|it| it.weight).sum()
    };
    let are_ends = 2 * shaped.iter().filter(|entry| is_short_ntp(entry)).count() > shaped.len()
        && ntp(Amplified) > LONG_FOR_EACH_SHORT * ntp(Service);
    let mut reflected = [0; 32];
    for entry in shaped.iter().filter(|it| matches!(it.class, Amplified | Service)) {
        if are_ends || !is_short_ntp(entry) {
            Class::reflector(entry.source_port).into_iter().for_each(|place| reflected[place] += 1);
        }
    }
    let named = (0..).zip(reflected).filter(|&(_, count)| count > shaped.len() / 16);
    named.fold(0, |bits, (place, _): (u32, usize)| bits | 1 << place)
}

/// How many of the latest samples each connection has.
fn connections(shaped: &[&Entry]) -> Vec<usize> {
    let mut ends: Vec<_> =
        shaped.iter().take(PAIRS).map(|it| (it.source, it.source_port, it.destination_port)).collect();
    ends.sort_unstable();
    ends.chunk_by(|a, b| a == b).map(<[_]>::len).collect()
}

/// How many of the samples open connections explain, judging by how often a source and port come back.
///
/// Floods draw a new port for each packet, or else send each pair far faster than a connection runs.
fn explained_by_connections(row: &Row, shaped: &[&Entry]) -> f32 {
    let each = connections(shaped).into_iter().map(|samples| samples * (samples - 1) / 2);
    let (taken, repeats) = (shaped.len().min(PAIRS) as f32, each.sum::<usize>() as f32);
    if repeats == 0.0 {
        return 0.0;
    }
    // By the birthday problem.
    let open = taken * (taken - 1.0) / 2.0 / repeats;
    let pps = row.packets * 1e3 / f32::from(row.first_ms.max(1));
    row.samples as f32 * (REPEAT * repeats / taken).min(open * CONNECTION_PPS / pps.max(1.0))
}

/// Cuts all rows' lists to one length, the least of `allowed` at which as many items as its end outlast the trimming.
fn shorten(
    rows: &mut [Row],
    list: fn(&mut Row) -> &mut Vec<u16>,
    allowed: RangeInclusive<usize>,
    liars: usize,
) {
    let (least, enough) = allowed.into_inner();
    let lengths: Vec<_> = rows.iter_mut().map(|row| list(row).len()).filter(|&length| length > 0).collect();
    let left = |most: usize| trimmed(lengths.iter().map(|&length| length.min(most) as f32), liars) as usize;
    let most = [1, 2, 4, 8, 12, 16, 24, 32, 48, 64].into_iter().find(|&most| left(most) >= enough);
    rows.iter_mut().for_each(|row| list(row).truncate(most.unwrap_or(enough).clamp(least, enough)));
}

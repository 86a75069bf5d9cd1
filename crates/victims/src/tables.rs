//! Turns a key's samples into the tables that the rule weighs.

use floodwatch_judge::victims::rule::strays;
use floodwatch_judge::victims::tiers::Demand;
use floodwatch_judge::victims::trim::{self, share_out, trimmed};
use floodwatch_model::claim::Class::{self, *};
use floodwatch_model::claim::{Row, Shape, Size, Table, WINDOWS_MS};
use floodwatch_model::names::VantageId;

use crate::classes::Care;
use crate::routers::{Millis, Router};
use crate::watch::{Entry, Normal, Watch};

/// Each router has this many votes on which length or port is the commonest.
const VOTES: usize = 8;
/// Twice as many as any shape demands.
const SOURCES: usize = 32;
/// Enough addresses to see whether both halves of a block are hit.
const HOSTS: usize = 96;
/// Voice, games and queries are often of one length. They are longer than the least frame, and shorter than this.
const SMALL_TALK: std::ops::Range<u16> = 72..300;
/// A size is taken from the shortest window with this many samples, which makes it good to 6%.
const SIZE_SAMPLES: usize = 256;

/// One router's samples and normals for a key.
#[derive(Clone, Copy)]
pub struct Strand<'a> {
    pub router: &'a Router,
    /// Newest first.
    pub entries: &'a [Entry],
    pub normals: &'a [Normal],
}

/// The routers of one group, in one window.
pub struct View<'a> {
    pub watch: &'a Watch,
    pub cares: &'a [Care],
    pub now: Millis,
    pub window: usize,
    pub strands: Vec<Strand<'a>>,
    pub liars: usize,
    /// Whether the pooled normals belong to the group.
    pub is_pooled: bool,
    /// The median router's sampling weight.
    pub weight: f32,
    /// What the prior is short of, in samples a second, because little time has been watched.
    pub doubt: f32,
/// Whether the shared normals say anything.
pub is_warm: bool,
}

impl View<'_> {
    fn seconds(&self) -> f32 {
        WINDOWS_MS[self.window] as f32 / 1e3
    }

    fn shared(&self, class: Class) -> f32 {
        let shared = &self.watch.shared[class as usize];
        (shared.prior + if self.is_pooled { shared.pool } else { 0.0 }) * self.seconds()
    }

    fn thinned(&self, class: Class, weight: f32) -> f32 {
        self.cares[class as usize].thinned(weight, self.watch.key.is_host())
    }

    /// The shapes that the risen classes could have.
    pub fn shapes(&self, is_volume_limited: bool) -> Vec<Shape> {
        let mut shapes = Vec::new();
        for class in Class::ALL.into_iter().filter(|&class| self.watch.risen >> class as u32 & 1 == 1) {
            let size = || self.commonest(class, |entry| entry.length);
            match class {
                Syn | SynAck | Rst | OddFlags | Icmp | Gre | Bulk => shapes.push(Shape::Only(class)),
                // A live stream is QUIC from many caches to a whole prefix.
                Quic => shapes.extend(self.watch.key.is_host().then_some(Shape::Only(Quic))),
                Ack => shapes.extend(
                    size().map(|size| Shape::OneSize(Ack, size)).into_iter().chain([Shape::Only(Ack)]),
                ),
                Request => shapes.extend(size().map(|size| Shape::OneSize(Request, size))),
                Amplified | Tail | Head => shapes.extend([Shape::Amplified, Shape::Fragments]),
                Service | Udp | Other => {
                    let size = size().filter(|size| !SMALL_TALK.contains(size));
                    shapes.extend(size.map(|size| Shape::OneSize(class, size)));
                    if class == Udp {
                        shapes.extend(size.map(Shape::Spray));
                        shapes.extend(self.commonest(Udp, |entry| entry.source_port).map(Shape::OnePort));
                    }
                    shapes.push(Shape::Surge);
                }
                Download => {}
            }
        }
        shapes.extend(is_volume_limited.then_some(Shape::Volume));
        shapes.sort_unstable();
        shapes.dedup();
        shapes
    }

    /// By trimmed votes, so that a liar cannot turn the test to another value. None if no two samples agree.
    fn commonest(&self, class: Class, value: fn(&Entry) -> u16) -> Option<u16> {
        let mut votes = Vec::new();
        for strand in &self.strands {
            let own = strand.entries.iter().filter(|entry| entry.class == class).take(VOTES);
            votes.extend(own.map(|entry| (value(entry), entry.router)));
        }
        votes.sort_unstable();
        let tally = |votes: &[(u16, u32)]| {
            let each = votes.chunk_by(|a, b| a.1 == b.1).map(|own| own.len() as f32);
            (trimmed(each, self.liars) as usize, votes.len(), votes[0].0)
        };
        votes.chunk_by(|a, b| a.0 == b.0).filter(|votes| votes.len() > 1).map(tally).max().map(|best| best.2)
    }

    /// None if it has too few samples to matter. Cold routers count only for shapes that need no normal.
    pub fn table(&self, shape: Shape, least: f32, with_cold: bool) -> Option<Table> {
        let (classes, demand) = (classes(shape), Demand::of(shape));
        let served = matches!(shape, Shape::Spray(_))
            .then(|| self.commonest(Udp, |entry| entry.port.into()))
            .flatten();
        let mut is_of = [false; Class::ALL.len()];
        classes.iter().for_each(|&class| is_of[class as usize] = true);
        let is_shaped = |entry: &Entry| {
            is_of[entry.class as usize]
                && match shape {
                    Shape::OneSize(_, length) => entry.length == length,
                    Shape::Spray(length) => entry.length == length && Some(entry.port.into()) != served,
                    Shape::OnePort(port) => entry.source_port == port,
                    _ => true,
                }
        };
        let strands =
            self.strands.iter().filter(|strand| with_cold || demand.is_certain || strand.router.is_warm());
        if strands
            .clone()
            .flat_map(|strand| strand.entries)
            .filter(|entry| is_shaped(entry))
            .nth(least as usize - 1)
            .is_none()
        {
            return None;
        }
        let explains =
            Class::ALL.map(|class| if shape == Shape::Volume { 0.0 } else { demand.explained_by(class) });
        // An operator's ceiling is on all traffic, not on its rise.
        let seconds = if shape == Shape::Volume { 0.0 } else { self.seconds() };
        let mut shaped = Vec::new();
        let mut rows = Vec::with_capacity(self.strands.len());
        for strand in strands {
            shaped.clear();
            let (mut packets, mut bits, mut explained, mut normal) = (0.0, 0.0, 0.0, 0.0);
            for entry in strand.entries {
                if is_shaped(entry) {
                    shaped.push(entry);
                    packets += entry.weight;
                    bits += entry.weight * 8.0 * f32::from(entry.length);
                } else {
                    explained += entry.weight * explains[entry.class as usize];
                }
            }
            // A class's normal is not split by length or port, so all of it counts against the shape.
            for own in strand.normals.iter().filter(|_| strand.router.is_warm()) {
                match is_of[own.class as usize] {
                    true => normal += own.pps * seconds,
                    false => explained -= own.pps * seconds * explains[own.class as usize],
                }
            }
            let samples = shaped.len() as f32;
            let weight = if shaped.is_empty() {
                self.thinned(classes[0], strand.router.weight)
            } else {
                packets / samples
            };
            let above = (1.0 - normal / packets.max(1.0)).max(0.0);
            let mut row = Row {
                vantage: strand.router.vantage,
                samples: shaped.len() as u32,
                normal: normal / weight,
                explained: explained / weight,
                packets: packets * above,
                bits: bits * above,
                ..Row::default()
            };
            self.describe(&mut row, &shaped);
            rows.push(row);
        }
        share_out(&mut rows.iter_mut().map(|row| &mut row.hosts).collect::<Vec<_>>());
        rows.iter_mut().for_each(|row| row.spread = row.hosts.len() as u32);
        share_out(&mut rows.iter_mut().map(|row| &mut row.sources).collect::<Vec<_>>());
        shorten(&mut rows, |row| &mut row.hosts, HOSTS, self.liars);
        shorten(&mut rows, |row| &mut row.sources, SOURCES, self.liars);

        let (mut normal, mut explained) = (self.doubt * seconds, 0.0);
        for class in Class::ALL.into_iter().filter(|_| self.is_warm && shape != Shape::Volume) {
            let scale = self.thinned(class, self.weight) / self.thinned(classes[0], self.weight);
            match is_of[class as usize] {
                true => normal += self.shared(class),
                false => explained -= self.shared(class) * scale * explains[class as usize],
            }
        }
        Some(Table { shape, window: self.window as u8, rows, normal, explained })
    }

    /// Fills in when the samples came, from where, and to whom.
    fn describe(&self, row: &mut Row, shaped: &[&Entry]) {
        if shaped.is_empty() {
            return;
        }
        let strays = strays(row.samples as f32, row.normal) as usize;
        let (early, mut late) = (shaped[shaped.len() - 1 - strays], shaped[strays]);
        if !self.watch.key.is_host() {
            row.hosts = shaped.iter().map(|entry| entry.host).collect();
            // A carpet that has narrowed to a few hosts is over.
            let mut distinct = Vec::new();
            let wanted = (shaped.len() / 32).min(8);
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
        row.sources = shaped.iter().take(4 * SOURCES).map(|entry| entry.source).collect();
        let mut reflected = [0; 32];
        for entry in shaped.iter().filter(|entry| matches!(entry.class, Amplified | Service)) {
            Class::reflector(entry.source_port).into_iter().for_each(|place| reflected[place] += 1);
        }
        let named = (0..).zip(reflected).filter(|&(_, count)| count > shaped.len() / 16);
        row.reflectors = named.fold(0, |bits, (place, _): (u32, usize)| bits | 1 << place);
    }

    /// Whether it has the samples for a good size.
    pub fn is_sized(&self) -> bool {
        let each = self.strands.iter().map(|strand| strand.entries.len() as f32);
        trimmed(each, self.liars) >= if self.window < 2 { SIZE_SAMPLES } else { SIZE_SAMPLES / 16 } as f32
    }

    /// Each router's rise in the classes that have risen. The flood began at most `first_ms` ago.
    pub fn sizes(&self, first_ms: u16) -> Vec<(VantageId, Size)> {
        let has_risen = |class: Class| self.watch.risen >> class as u32 & 1 == 1;
        let seconds = (f32::from(first_ms) / 1e3).clamp(self.seconds() / 4.0, self.seconds());
        let recent = |entry: &&Entry| has_risen(entry.class) && entry.age(self.now) as f32 <= seconds * 1e3;
        let size = |strand: &Strand| {
            let add = |sum: (f32, f32), entry: &Entry| {
                (sum.0 + entry.weight, sum.1 + entry.weight * 8.0 * f32::from(entry.length))
            };
            let (packets, bits) = strand.entries.iter().filter(recent).fold((0.0, 0.0), add);
            let normal: f32 =
                strand.normals.iter().filter(|own| has_risen(own.class)).map(|own| own.pps).sum();
            let pps = packets / seconds - normal;
            (pps > normal / 2.0).then(|| (strand.router.vantage, Size { pps, bps: pps * bits / packets }))
        };
        self.strands.iter().filter_map(size).collect()
    }

    pub fn size(&self, sizes: &[(VantageId, Size)]) -> Size {
        trim::size(sizes.iter().map(|size| size.1), self.liars)
    }
}

/// The classes that a shape draws on.
fn classes(shape: Shape) -> &'static [Class] {
    match shape {
        Shape::Only(class) | Shape::OneSize(class, _) => std::slice::from_ref(&Class::ALL[class as usize]),
        Shape::Amplified => &[Amplified, Tail],
        Shape::Fragments => &[Head, Tail],
        Shape::Spray(_) | Shape::OnePort(_) => &[Udp],
        Shape::Surge => &[Udp, Service, Other],
        Shape::Volume => &Class::ALL,
    }
}

/// Cuts all rows' lists to one length, the least at which `enough` items outlast the trimming.
fn shorten(rows: &mut [Row], list: fn(&mut Row) -> &mut Vec<u16>, enough: usize, liars: usize) {
    let lengths: Vec<_> = rows.iter_mut().map(|row| list(row).len()).filter(|&length| length > 0).collect();
    let left = |most: usize| trimmed(lengths.iter().map(|&length| length.min(most) as f32), liars) as usize;
    let most = [1, 2, 4, 8, 12, 16, 24, 32, 48, 64].into_iter().find(|&most| left(most) >= enough);
    rows.iter_mut().for_each(|row| list(row).truncate(most.unwrap_or(enough).min(enough)));
}

//! Turns a key's samples into the tables that the rule weighs.

mod details;
mod sizes;

use floodwatch_judge::victims::rule;
use floodwatch_judge::victims::tiers;
use floodwatch_judge::victims::trim::trimmed;
use floodwatch_model::attack::Vector;
use floodwatch_model::claim::Class::{self, *};
use floodwatch_model::claim::{Row, Shape, Size, Table, WINDOWS_MS};
use floodwatch_rule::sieve::{SMALL_TALK, Sieve, Sorted, classes};
use floodwatch_rule::survey::{Header, Survey};

use crate::classes::Care;
use crate::overrun::Overrun;
use crate::routers::{Millis, Router};
use crate::watch::{Entry, Normal, Watch};

/// So many reflectors' ports are weighed at most.
const REFLECTOR_PORTS: usize = 8;
/// So many of a router's latest samples tell which length or port has risen most.
const LATEST: usize = 32;
/// Large DNS answers, fragments and handshakes can each be this share of a network's calm packets.
const AMONG_OTHERS: f32 = 1.0 / 12.0;

/// One router's samples and normals for a key.
#[derive(Clone, Copy)]
pub struct Strand<'a> {
    pub router: &'a Router,
    /// Newest first.
    pub entries: &'a [Entry],
    pub normals: &'a [Normal],
}

/// How one shape is held against the normals.
struct Scale {
    sieve: Sieve,
    /// The class that the shape is sampled like.
    class: Class,
    /// The share of its classes' learned normal that can be of the shape. The rest is other traffic.
    share: f32,
    /// Likewise of their peak.
    peak_share: f32,
    /// How much of the normal counts.
    seconds: f32,
    /// The least normal, as a share of what the normal of other traffic explains.
    rare: f32,
}

/// The routers of one group, in one window.
pub struct View<'a> {
    pub watch: &'a Watch,
    pub cares: &'a [Care],
    pub now: Millis,
    pub window: usize,
    pub strands: Vec<Strand<'a>>,
    pub liars: usize,
    /// As many, but no more than a third of the routers that have shown anything.
    pub most_trimmed: usize,
    /// The share of the group that this tracker has.
    pub part: f32,
    pub routers_here: usize,
    /// Whether the pooled normals belong to the group.
    pub is_pooled: bool,
    /// The median router's sampling weight.
    pub weight: f32,
    /// What a rate in samples must be multiplied by, if it was learned before the routers sampled more finely.
    pub finer: f32,
    /// What the prior is short of, in samples a second, because little time has been watched.
    pub doubt: f32,
    /// Whether the shared normals say anything.
    pub is_warm: bool,
}

impl Survey for View<'_> {
    fn routers(&self) -> impl Iterator<Item = impl Iterator<Item = Header>> {
        self.strands.iter().map(|strand| strand.entries.iter().map(Entry::header))
    }

    /// A survey bears only on the rows of these routers, so it matters only if one of them is honest.
    fn liars(&self) -> usize {
        self.liars.min(self.routers_here.saturating_sub(1))
    }

    fn share_of_group(&self) -> f32 {
        self.part
    }
}

impl View<'_> {
    fn seconds(&self) -> f32 {
        WINDOWS_MS[self.window] as f32 / 1e3
    }

    /// The samples that the prior and the pool expect.
    fn shared(&self, class: Class) -> (f32, f32) {
        let (shared, seconds) = (&self.watch.shared[class as usize], self.seconds() * self.finer);
        (shared.prior * seconds, if self.is_pooled { shared.pool * seconds } else { 0.0 })
    }

    /// The samples of a shape that the pool expects, by its mean or by its peak.
    fn pooled(&self, class: Class, scale: &Scale) -> f32 {
        let peak = self.watch.peaks.pools[class as usize].baseline() * f32::from(self.is_pooled);
        f32::max(self.shared(class).1 * scale.share, peak * self.seconds() * self.finer * scale.peak_share)
    }

    fn share_of_length(&self, class: Class, length: u16) -> f32 {
        (self.watch.share_of_length(class, length, self.doubt) * self.finer).min(1.0)
    }

    fn thinned(&self, class: Class, weight: f32) -> f32 {
        self.cares[class as usize].thinned(weight, self.watch.key.is_host())
    }

    /// The shapes that the risen classes could have.
    pub fn shapes(&self, risen: u32, is_volume_limited: bool) -> Vec<Shape> {
        let mut shapes = Vec::new();
        for class in Class::ALL.into_iter().filter(|&class| risen >> class as u32 & 1 == 1) {
            // Usual traffic through many routers outvotes a flood through a few, so the greatest rise is tried too.
            let sizes = |is_sought: fn(&u16) -> bool| {
                let length = |entry: &Entry| Some(entry.length).filter(is_sought);
                let usual = |length| self.share_of_length(class, length);
                let commonest = self.commonest(class, |entry| entry.length).filter(is_sought);
                commonest.into_iter().chain(self.most_risen(class, length, usual))
            };
            match class {
                Syn | SynAck | Rst | OddFlags | Icmp | Gre | Bulk => shapes.push(Shape::Only(class)),
                // A live stream is QUIC from many caches to a whole prefix.
                Quic => shapes.extend(self.watch.key.is_host().then_some(Shape::Only(Quic))),
                Ack | Request => {
                    shapes.push(Shape::Only(class));
                    shapes.extend(sizes(|_| true).map(|size| Shape::OneSize(class, size)));
                }
                Amplified | Tail | Head => {
                    shapes.extend([Shape::Amplified, Shape::Fragments]);
                    // Where tunnels send fragments anyway, the answers stand out better without theirs.
                    let has_tails = self.shared(Tail).0 + self.watch.drain(Tail) * self.seconds() >= 0.5
                        || risen >> Head as u32 & 1 == 1;
                    shapes.extend((class == Amplified && has_tails).then_some(Shape::Only(Amplified)));
                }
                Service | Udp | Other => {
                    for size in sizes(|size| !SMALL_TALK.contains(size)) {
                        shapes.push(Shape::OneSize(class, size));
                        shapes.extend((class == Udp).then_some(Shape::Spray(size)));
                    }
                    if class == Udp {
                        let shared = self.shared_source_ports();
                        shapes.extend(shared.into_iter().take(REFLECTOR_PORTS).map(Shape::OnePort));
                        shapes.push(Shape::Scatter);
                        shapes.extend(self.commonest(Udp, |entry| entry.source_port).map(Shape::OnePort));
                        shapes.extend(
                            self.most_risen(Udp, |it| Some(it.source_port), |_| 1.0)
                                .into_iter()
                                .map(Shape::OnePort),
                        );
                    }
                    shapes.push(if class == Other { Shape::Only(Other) } else { Shape::Surge });
                }
                Download => {}
            }
        }
        shapes.extend(is_volume_limited.then_some(Shape::Volume));
        shapes.sort_unstable();
        shapes.dedup();
        shapes
    }

    /// The value with the most packets above the routers' normals, of which `usual` is the most that it can be.
    /// None unless it has most of some router's samples, as a flood of one size or port does.
    ///
    /// A sender with part of the group may have too few of a flood's routers for any to outlast the trimming. Each
    /// liar can then put one value ahead of the flood's, so it gives as many more.
    fn most_risen(
        &self,
        class: Class,
        value: impl Fn(&Entry) -> Option<u16>,
        usual: impl Fn(u16) -> f32,
    ) -> Vec<u16> {
        let (mut rises, mut values) = (Vec::new(), Vec::new());
        for strand in self.strands.iter().filter(|strand| strand.entries.len() > 1) {
            let own = || strand.entries.iter().filter(|entry| entry.class == class);
            values.clear();
            values.extend(own().take(LATEST).map(&value));
            values.sort_unstable();
            let Some(&Some(middle)) = values.get(values.len() / 2) else { continue };
            let count = values.iter().filter(|&&value| value == Some(middle)).count();
            if 2 * count > values.len().max(2) {
                let packets =
                    own().map(|entry| entry.weight).sum::<f32>() * count as f32 / values.len() as f32;
                let normal = strand.normals.iter().find(|own| own.class == class).map_or(0.0, |own| own.pps);
                rises.push((middle, (packets - 2.0 * normal * self.seconds() * usual(middle)).max(0.0)));
            }
        }
        rises.sort_unstable_by_key(|rise| rise.0);
        let pool = self.shared(class).1 * self.thinned(class, self.weight);
        let tally = |same: &[(u16, f32)]| {
            let (each, value) = (|| same.iter().map(|rise| rise.1), same[0].0);
            ((trimmed(each(), self.liars) - pool * usual(value)).max(0.0), each().sum::<f32>(), value)
        };
        let mut best: Vec<_> = rises.chunk_by(|a, b| a.0 == b.0).map(tally).filter(|it| it.1 > 0.0).collect();
        best.sort_unstable_by(|a, b| b.0.total_cmp(&a.0).then(b.1.total_cmp(&a.1)));
        best.into_iter().take(if self.part < 1.0 { 1 + self.liars } else { 1 }).map(|best| best.2).collect()
    }

    /// None if it cannot have `least` samples above the normal, or `unexplained` above what else explains them.
    ///
    /// A router with no normal is taken to have had a third of `presumed`, and a share of its other traffic. So a
    /// flood that is there from the start is found if it is that large, and standing traffic is not taken for one.
    /// One that only lacked room is short of no more than it remembers.
    pub fn table(&self, shape: Shape, least: f32, unexplained: f32, presumed: Option<Size>) -> Option<Table> {
        let scale = self.scale(shape);
        let is_new = |strand: &Strand| !self.is_warm || !strand.router.is_warm();
        let is_cold = |strand: &Strand| is_new(strand) || self.missed(strand).is_some();
        let is_bounded = presumed.is_none_or(|presumed| presumed.pps.is_finite());
        let strands = self.strands.iter().filter(|strand| is_bounded || !is_new(strand));
        let (mut normal, mut credit) = (self.doubt * scale.seconds, 0.0);
        if !self.watch.is_warm() && shape != Shape::Volume {
            normal += classes(shape).iter().map(|&class| self.pooled(class, &scale)).sum::<f32>();
        }
        for class in Class::ALL.into_iter().filter(|_| self.is_warm && shape != Shape::Volume) {
            let coarser = self.thinned(class, self.weight) / self.thinned(scale.class, self.weight);
            let (prior, pool) = self.shared(class);
            let is_own = scale.sieve.draws_on(class);
            normal += if is_own { prior + self.pooled(class, &scale) } else { 0.0 };
            let other = if is_own { pool * (1.0 - scale.share) } else { prior + pool };
            credit += other * coarser * scale.sieve.explained_by(class);
        }
        normal += scale.rare * credit;
        // Nearly all tables end here, on bounds that leave out what a liar could add against a flood.
        let (mut rise, mut left) = (-3.0 * normal, credit - normal);
        for row in
            strands.clone().filter(|strand| !strand.entries.is_empty()).map(|strand| self.row(strand, &scale))
        {
            rise += (row.samples as f32 - 3.0 * row.normal).max(0.0);
            left += rule::unexplained(&row).max(if self.liars == 0 { f32::MIN } else { 0.0 });
        }
        let idle = strands.clone().filter(|strand| strand.entries.is_empty()).count();
        if rise < least || left + (idle as f32) < unexplained {
            return None;
        }
        let mut rows: Vec<_> = strands.clone().map(|strand| self.row(strand, &scale)).collect();
        if let Some(presumed) = presumed.filter(|_| strands.clone().any(is_cold)) {
            let sum = |figure: fn(&Row) -> f32| trimmed(rows.iter().map(figure), self.most_trimmed);
            let times = (sum(|row| row.packets) / presumed.pps).max(sum(|row| row.bits) / presumed.bps)
                / self.seconds();
            let share = if presumed.pps > 0.0 { (1.0 / 3.0 / times).min(1.0) } else { 0.0 };
            let cold =
                rows.iter_mut().zip(strands).filter(|(row, strand)| row.samples > 0 && is_cold(strand));
            for (row, strand) in cold {
                let others = strand.entries.iter().filter(|entry| tiers::is_harmless(entry.class));
                let others: f32 = others
                    .filter(|entry| !scale.sieve.passes(&entry.header()))
                    .map(|entry| entry.weight)
                    .sum();
                let among_others =
                    if shape == Shape::Volume { 0.0 } else { AMONG_OTHERS * others / row.packets };
                let overrun = self.missed(strand).filter(|_| !is_new(strand));
                let most = overrun.map_or(f32::MAX, |overrun| self.most_normal(overrun, strand, &scale, row));
                row.normal = row.normal.max(most.min(row.samples as f32 * share.max(among_others)));
            }
        }
        // The shared normal of other traffic can only cancel other traffic that is there.
        let explained = -credit.min(trimmed(rows.iter().map(|row| row.explained.max(0.0)), self.liars));
        Some(Table { shape, window: self.window as u8, rows, normal, explained })
    }

    fn missed<'a>(&self, strand: &Strand<'a>) -> Option<&'a Overrun> {
        strand.router.missed(self.watch.picked, self.now)
    }

    /// In the samples of its `row`, at a router that may have had no room for the key.
    fn most_normal(&self, overrun: &Overrun, strand: &Strand, scale: &Scale, row: &Row) -> f32 {
        let (key, age_ms) = (self.watch.key, self.now.saturating_sub(self.watch.picked));
        let (mut packets, mut counts) = (0.0, 0.0);
        for entry in strand.entries.iter().filter(|entry| scale.sieve.passes(&entry.header())) {
            let each = self.cares[entry.class as usize].count_of_packet(strand.router.weight, key.is_host());
            (packets, counts) = (packets + entry.weight, counts + entry.weight * each);
        }
        let own = |&class: &Class| overrun.most_pps(key, class, &self.cares[class as usize], age_ms);
        let pps = classes(scale.sieve.shape()).iter().map(own).sum::<Option<f32>>().unwrap_or(f32::INFINITY);
        let samples = row.samples as f32 * self.seconds();
        // Where a service is spread thinly, the routers that happen to have a sample stand for those with none.
        row.normal + f32::min(samples * overrun.busiest() / counts, samples * pps / packets + 1.0)
    }

    fn scale(&self, shape: Shape) -> Scale {
        let (class, mut sieve) = (classes(shape)[0], Sieve::new(shape, self));
        // A service of UDP can bring some handshakes with it, but a flood of UDP is no service.
        if matches!(shape, Shape::Only(Syn | SynAck | Rst | OddFlags))
            && self.watch.open.is_some_and(|kinds| kinds.has(Vector::Udp))
        {
            [Udp, Service, Quic].into_iter().for_each(|class| sieve.take_no_excuse_from(class));
        }
        let (share, peak_share) = match shape {
            Shape::OneSize(_, length) | Shape::Spray(length) => (
                self.share_of_length(class, length),
                self.watch.peaks.share_of_length(class, length, self.doubt),
            ),
            // The later fragments of a tunnel that has paused are no excuse for amplifiers' answers.
            Shape::Amplified => (1.0, 0.0),
            _ => (1.0, 1.0),
        };
        Scale {
            sieve,
            class,
            share,
            peak_share,
            // A resolver has a few large answers, even if none has been sampled yet.
            rare: if shape.is_amplified() { 1.0 / 32.0 } else { 0.0 },
            // An operator's ceiling is on all traffic, not on its rise.
            seconds: if shape == Shape::Volume { 0.0 } else { self.seconds() },
        }
    }

    fn row(&self, strand: &Strand, scale: &Scale) -> Row {
        let (mut samples, mut packets, mut bits, mut explained, mut normal) = (0, 0.0, 0.0, 0.0, 0.0);
        let mut usual = 0.0;
        for entry in strand.entries {
            match scale.sieve.sort(&entry.header()) {
                Sorted::Shaped => {
                    samples += 1;
                    packets += entry.weight;
                    bits += entry.weight * 8.0 * f32::from(entry.length);
                }
                Sorted::Explains(each) => explained += entry.weight * each,
            }
        }
        for own in strand.normals.iter().filter(|_| strand.router.is_warm()) {
            let is_own = f32::from(scale.sieve.draws_on(own.class));
            let (share, peak_share) = (is_own * scale.share, is_own * scale.peak_share);
            normal += f32::max(own.pps * share, own.peak_pps.baseline() * peak_share) * scale.seconds;
            // A cold key's normals are only bounds, which must not take away what explains its shape.
            let explains = if self.is_warm { scale.sieve.explained_by(own.class) } else { 0.0 };
            usual += own.pps * scale.seconds * (1.0 - share) * explains;
        }
        let (normal, explained) = (f32::max(normal, scale.rare * usual), explained - usual);
        let weight = if samples == 0 {
            self.thinned(scale.class, strand.router.weight)
        } else {
            packets / samples as f32
        };
        let above = (1.0 - normal / f32::max(packets, 1.0)).max(0.0);
        Row {
            vantage: strand.router.vantage,
            samples,
            normal: normal / weight,
            explained: explained / weight,
            packets: packets * above,
            bits: bits * above,
            ..Row::default()
        }
    }

    /// The source port of most of a shape's samples, if one is.
    pub fn one_port(&self, shape: Shape) -> Option<u16> {
        let (sieve, port) = (Sieve::new(shape, self), self.commonest(Udp, |entry| entry.source_port)?);
        let count = |is_its: &dyn Fn(&Entry) -> bool| {
            let own = |strand: &Strand| {
                strand.entries.iter().filter(|it| sieve.passes(&it.header()) && is_its(it)).count()
            };
            trimmed(self.strands.iter().map(|strand| own(strand) as f32), self.liars)
        };
        let (its, others) = (count(&|it| it.source_port == port), count(&|it| it.source_port != port));
        (its > others && 4.0 * its > count(&|_| true)).then_some(port)
    }
}

/// A bit for each class that a shape draws on.
pub fn class_bits(shape: Shape) -> u32 {
    classes(shape).iter().fold(0, |bits, &class| bits | 1 << class as u32)
}

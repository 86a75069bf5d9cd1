//! A few of a flood's latest samples, which tell whether it still has the shape and the sources of one.
//!
//! A flood takes all samples of its class or length, also those of a service that starts meanwhile. So the end asks what
//! the beginning did, with the same sieves. It asks for half as much, and too few samples count as the flood's.

use std::ops::Range;

use floodwatch_model::shape::Class::{self, *};
use floodwatch_model::shape::{Shape, Size};
use floodwatch_rule::poisson::by_chance;
use floodwatch_rule::sieve::{self, Sieve, Sorted};
use floodwatch_rule::survey::{Header, Survey};
use floodwatch_rule::tiers::{self, Demand};
use floodwatch_rule::trim::trimmed;
use rustc_hash::FxHashMap;

use super::stretch::Stretch;
use crate::claim::{Mark, Selector};
use crate::classes::ClassSet;
use crate::intake::Entry;
use crate::routers::RouterIndex;
use crate::thresholds::BUSY_SOURCE_SAMPLES;
use crate::time::{Ms, WINDOWS_MS};

/// So many show the sources of a flood, and so many that a few thousand calls keep their ports.
const FOR_SOURCES: usize = 64;
const FOR_SHAPES: usize = 256;

#[derive(Clone, Copy)]
struct Specimen {
    at: Ms,
    router: RouterIndex,
    header: Header,
}

pub struct LatestSamples {
    list: Vec<Specimen>,
    /// The routers share this room evenly, so a liar crowds out nothing.
    room: usize,
    thinned_at_len: usize,
}

impl LatestSamples {
    /// None are kept of a flood that no service's packets could join.
    pub fn of(selector: &Selector, may_be_answers: bool) -> Self {
        let room = match selector.mark {
            _ if (selector.classes - ClassSet::NEVER_LEARNED).is_empty() && !may_be_answers => 0,
            Mark::Any if selector.classes.has(Udp) => FOR_SHAPES,
            _ => FOR_SOURCES,
        };
        Self { list: Vec::new(), room, thinned_at_len: 2 * room }
    }

    #[inline]
    pub fn add(&mut self, entry: &Entry) {
        if self.room > 0 {
            self.list.push(Specimen { at: entry.passed_at(), router: entry.router, header: entry.header() });
            if self.list.len() >= self.thinned_at_len {
                self.thin();
            }
        }
    }

    #[cold]
    fn thin(&mut self) {
        self.list.sort_by_key(|it| it.router);
        let by_router = self.list.chunk_by(|one, next| one.router == next.router);
        let each = self.room.div_ceil(by_router.clone().count());
        let spaced = |own: &[Specimen]| {
            let count = each.min(own.len());
            Vec::from_iter((1..=count).map(|place| own[place * own.len() / count - 1]))
        };
        self.list = by_router.flat_map(spaced).collect();
        self.thinned_at_len = 2 * self.room.max(self.list.len());
    }

    /// Those of a span, each router's standing for its rate in the `stretch`. Of a heavy flood only the newest are left,
    /// so those from just after the span count too.
    pub fn during(&self, span: Range<Ms>, stretch: &Stretch, loudest: usize) -> Mix {
        let rates = stretch.sums.iter().map(|it| (it.tally.router, it.tally.packets / it.seconds));
        self.at_rates(span, rates.collect(), stretch.excess_pps(loudest).max(0.0), loudest)
    }

    /// The same for these routers' packets a second, of which `excess_pps` are not usual.
    pub fn at_rates(
        &self,
        span: Range<Ms>,
        mut rates: Vec<(RouterIndex, f32)>,
        excess_pps: f32,
        loudest: usize,
    ) -> Mix {
        rates.sort_unstable_by_key(|&(router, _)| router);
        let mut routers = Vec::from_iter(rates.iter().map(|&(_, pps)| (pps, Vec::new())));
        for specimen in
            self.list.iter().rev().filter(|it| span.start < it.at && it.at <= span.end + WINDOWS_MS[2])
        {
            if let Ok(place) = rates.binary_search_by_key(&specimen.router, |&(router, _)| router) {
                routers[place].1.push(specimen.header);
            }
        }
        let usual_pps = (trimmed(rates.iter().map(|&(_, pps)| pps), loudest) - excess_pps).max(0.0);
        Mix { routers, loudest, usual_pps, excess_pps }
    }
}

/// What a flood consists of in one stretch.
pub struct Mix {
    /// Each one's packets a second, and its samples of those.
    routers: Vec<(f32, Vec<Header>)>,
    loudest: usize,
    usual_pps: f32,
    excess_pps: f32,
}

impl Survey for Mix {
    fn routers(&self) -> impl Iterator<Item = impl Iterator<Item = Header>> {
        self.routers.iter().map(|(_, own)| own.iter().copied())
    }

    fn liars(&self) -> usize {
        self.loudest
    }
}

impl Mix {
    /// Whether some hostile shape has a rate that `is_enough`, from more than a few sources.
    pub fn is_hostile(&self, named: Shape, selector: &Selector, is_enough: impl Fn(Size) -> bool) -> bool {
        let mut shapes = [named].into_iter().chain(selector.classes.iter().flat_map(|it| self.shapes_of(it)));
        let is_hostile = |shape| !tiers::is_service(shape) && !matches!(shape, Shape::Only(Udp | Service));
        // All samples of one length or port have the shape that named them.
        (matches!(selector.mark, Mark::Length(_) | Mark::SourcePort(_)) && is_hostile(named)
            || shapes.any(|it| is_hostile(it) && is_enough(self.unexplained(it, 0.5))))
            && !self.is_from_few_sources(Demand::of(named).sources / 2.0)
    }

    /// The port from which a part of it is reflected, if that part would begin a flood by itself.
    pub fn reflecting_port(&self, is_enough: impl Fn(Size) -> bool) -> Option<u16> {
        let port = self.commonest(Udp, |header| header.source_port)?;
        let shape = Shape::OnePort(port);
        (self.count(|it| it.class == Udp && it.source_port == port) >= Demand::of(shape).samples
            && self.shared_source_ports().contains(&port)
            && is_enough(self.unexplained(shape, 1.0)))
        .then_some(port)
    }

    fn shapes_of(&self, class: Class) -> impl Iterator<Item = Shape> {
        let length = self.commonest(class, |header| header.length);
        let one_size =
            length.filter(|&it| sieve::may_be_of_one_size(class, it)).map(|it| Shape::OneSize(class, it));
        let of_udp = (class == Udp).then(|| {
            [self.commonest(Udp, |header| header.source_port).map(Shape::OnePort), Some(Shape::Scatter)]
        });
        [Some(Shape::Only(class)), one_size].into_iter().chain(of_udp.into_iter().flatten()).flatten()
    }

    /// The shape's rise, less this `share` of what the rise in the other samples of its classes explains.
    fn unexplained(&self, shape: Shape, share: f32) -> Size {
        let sieve = Sieve::new(shape, self);
        let shaped_pps = self.rate(1.0, |header| f32::from(sieve.passes(header)));
        let shaped_bps = self.rate(0.0, |it| f32::from(sieve.passes(it)) * 8.0 * f32::from(it.length));
        let explained_pps = self.rate(0.0, |header| match sieve.sort(header) {
            Sorted::Explains(each) if sieve.draws_on(header.class) => each,
            _ => 0.0,
        });
        let explained_pps = explained_pps - self.usual_pps * sieve.explained_by(sieve::classes(shape)[0]);
        let pps = shaped_pps - self.usual_pps.min(self.excess_pps / 2.0) - share * explained_pps.max(0.0);
        Size { pps, bps: shaped_bps * pps / shaped_pps.max(1.0) }
    }

    /// The sum of a figure over a second's packets. It is `unsampled` for those of a router that has no samples left.
    fn rate(&self, unsampled: f32, figure: impl Fn(&Header) -> f32) -> f32 {
        let mean = |own: &[Header]| match own.len() {
            0 => unsampled,
            count => own.iter().map(&figure).sum::<f32>() / count as f32,
        };
        trimmed(self.routers.iter().map(|(pps, own)| pps * mean(own)), self.loudest)
    }

    /// Whether nearly all of the rise is from sources that each send more than one of so `many` would.
    fn is_from_few_sources(&self, many: f32) -> bool {
        let samples = self.count(|_| true);
        let least = BUSY_SOURCE_SAMPLES.max(samples / many);
        let mut busy = FxHashMap::<u16, f32>::default();
        self.routers().flatten().for_each(|header| *busy.entry(header.source).or_default() += 1.0);
        busy.retain(|&source, count| *count >= least && self.count(|it| it.source == source) >= least);
        let usual = by_chance(samples * self.usual_pps / (self.usual_pps + self.excess_pps));
        let others = self.count(|header| !busy.contains_key(&header.source));
        !busy.is_empty() && others < usual + many.min(samples / many)
    }
}

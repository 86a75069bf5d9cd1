//! Sorts a victim's samples into those of one shape, and those that would explain it.
//!
//! [`Demand`] says what each class explains in general. But other traffic is an excuse only if one service could
//! send both, on those ports and in those numbers. Otherwise the parts of a mixed flood would excuse each other.

use std::ops::Range;

use floodwatch_model::shape::Class::{self, *};
use floodwatch_model::shape::{CLASSES, Shape};
use rustc_hash::FxHashMap;

use crate::survey::{Header, Recurrence, Survey};
use crate::tiers::Demand;

/// Voice, games and queries are longer than the least frame, and shorter than this. They are often of one length.
pub const SMALL_TALK: Range<u16> = 72..300;

pub const DNS: u16 = 53;
const NTP: u16 = 123;
/// The frames of a resolver's usual answers. A shorter one has no room for a record, so it is truncated or a refusal,
/// which is how rate-limited reflectors answer. A longer one has over 512 bytes of DNS, like an amplifier's smallest.
pub const PLAIN_DNS: Range<u16> = 84..579;
/// The most large answers and fragments that a resolver gets for each plain answer, once chance plays no part.
pub const LARGE_FOR_EACH_PLAIN: f32 = 0.25;
/// Peers that run one program take their ports from one range, which is no wider than this.
const PEERS_RANGE: u16 = 64;

/// What a sample is to a shape.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Sorted {
    Shaped,
    /// It is other traffic, and each of its packets explains this many of the shape.
    Explains(f32),
}

pub struct Sieve {
    shape: Shape,
    is_drawn_on: [bool; CLASSES],
    explained_by: [f32; CLASSES],
    ports: Ports,
}

/// What a shape has to know about the ports of its window.
enum Ports {
    Ignored,
    /// Whether DNS and NTP are enough of the amplifiers' answers for their own short answers to explain those.
    Amplifiers {
        has_dns: bool,
        has_ntp: bool,
    },
    /// The commonest destination port, which a spray leaves out.
    Served(u16),
    /// The source ports that look like reflectors' themselves.
    SharedSources(Vec<u16>),
    /// How often each destination port comes up, and how much each sample of one that comes up twice explains.
    Destinations {
        ports: FxHashMap<u16, Recurrence>,
        by_one_source: f32,
        by_two_sources: f32,
    },
}

impl Sieve {
    pub fn new(shape: Shape, survey: &impl Survey) -> Self {
        let demand = Demand::of(shape);
        let mut sieve = Self {
            shape,
            is_drawn_on: Class::ALL.map(|class| classes(shape).contains(&class)),
            explained_by: Class::ALL.map(|class| demand.explained_by(class)),
            ports: Ports::Ignored,
        };
        let served = || survey.commonest(Udp, |header| header.destination_port);
        match shape {
            _ if shape.is_amplified() => sieve.fit_to_answers(survey, demand),
            Shape::Spray(_) => sieve.ports = served().map_or(Ports::Ignored, Ports::Served),
            Shape::OnePort(_) => {
                sieve.ports = Ports::SharedSources(survey.shared_source_ports());
                // Clients that send from the served port itself are of another class, and clients all the same.
                if survey
                    .commonest(Service, |header| header.source_port)
                    .is_some_and(|it| Some(it) == served())
                {
                    sieve.explained_by[Service as usize] = sieve.explained_by(Udp);
                }
            }
            Shape::Scatter => {
                // Ports that come up twice tell how many of those that came up once are in steady use too (Good, 1953).
                // A call keeps to one router. Two sources' samples meet only in this share of the cases, so each
                // that does also stands for those that pass for the shape elsewhere.
                sieve.ports = Ports::Destinations {
                    ports: survey.destination_ports(),
                    by_one_source: demand.repeat,
                    by_two_sources: 2.0 / survey.share_of_group() - 1.0,
                };
            }
            _ => {}
        }
        sieve
    }

    /// A few large answers can come in a row by chance, so at first each plain one explains several. That allowance
    /// shrinks as the large ones grow in number. For a resolver with one large answer in seven, no count is then
    /// likelier to pass than the least one is.
    fn fit_to_answers(&mut self, survey: &impl Survey, demand: Demand) {
        let samples = survey.count(|header| self.is_drawn_on[header.class as usize]);
        let allowance = (demand.explained_by(Service) - LARGE_FOR_EACH_PLAIN) * demand.samples
            / samples.max(demand.samples);
        self.explained_by[Service as usize] = LARGE_FOR_EACH_PLAIN + allowance;

        let is_among_answers = |port: u16| {
            let own = survey.count(|header| header.class == Amplified && header.source_port == port);
            let others = survey.count(|header| header.class == Amplified && header.source_port != port);
            others < demand.samples.max(3.0 * own)
        };
        self.ports = Ports::Amplifiers { has_dns: is_among_answers(DNS), has_ntp: is_among_answers(NTP) };
    }

    pub fn shape(&self) -> Shape {
        self.shape
    }

    pub fn draws_on(&self, class: Class) -> bool {
        self.is_drawn_on[class as usize]
    }

    /// How much a packet of the class explains, where no more is known of it. That is so for a baseline.
    pub fn explained_by(&self, class: Class) -> f32 {
        self.explained_by[class as usize]
    }

    /// For a class that is known to be a flood itself.
    pub fn take_no_excuse_from(&mut self, class: Class) {
        self.explained_by[class as usize] = 0.0;
    }

    #[inline]
    pub fn sort(&self, header: &Header) -> Sorted {
        if self.passes(header) { Sorted::Shaped } else { Sorted::Explains(self.explained_by_other(header)) }
    }

    /// Whether the sample is of the shape.
    #[inline]
    pub fn passes(&self, header: &Header) -> bool {
        let Header { class, length, source_port, destination_port, .. } = *header;
        self.draws_on(class)
            && match (self.shape, &self.ports) {
                (Shape::Spray(_), &Ports::Served(port)) if port == destination_port => false,
                (Shape::OneSize(_, sought) | Shape::Spray(sought), _) => length == sought,
                (Shape::OnePort(port), _) => source_port == port,
                (_, Ports::Destinations { ports, .. }) => {
                    !SMALL_TALK.contains(&length)
                        && matches!(ports.get(&destination_port), Some(Recurrence::Once { .. }))
                }
                _ => true,
            }
    }

    #[inline]
    fn explained_by_other(&self, header: &Header) -> f32 {
        let Header { class, length, source_port, destination_port, .. } = *header;
        let is_excuse = match &self.ports {
            Ports::Amplifiers { has_dns, .. } if source_port == DNS => {
                *has_dns && PLAIN_DNS.contains(&length)
            }
            Ports::Amplifiers { has_ntp, .. } if source_port == NTP => *has_ntp,
            Ports::SharedSources(ports) if class == Udp => {
                !ports.contains(&source_port) || source_port.abs_diff(destination_port) < PEERS_RANGE
            }
            Ports::Destinations { ports, by_one_source, by_two_sources }
                if class == Udp && !SMALL_TALK.contains(&length) =>
            {
                match ports.get(&destination_port) {
                    Some(Recurrence::Twice { is_one_source: true }) => return *by_one_source,
                    Some(Recurrence::Twice { is_one_source: false }) => return *by_two_sources,
                    _ => true,
                }
            }
            _ => true,
        };
        if is_excuse { self.explained_by(class) } else { 0.0 }
    }
}

/// Whether nothing but that length is a hostile shape of the class.
pub fn may_be_of_one_size(class: Class, length: u16) -> bool {
    matches!(class, Ack | Request) || matches!(class, Udp | Service | Other) && !SMALL_TALK.contains(&length)
}

/// The classes that a shape draws on. The first is the one that it is sampled like.
pub fn classes(shape: Shape) -> &'static [Class] {
    match shape {
        Shape::Only(class) | Shape::OneSize(class, _) => std::slice::from_ref(&Class::ALL[class as usize]),
        Shape::Amplified => &[Amplified, Tail],
        Shape::Fragments => &[Head, Tail],
        Shape::Spray(_) | Shape::OnePort(_) | Shape::Scatter => &[Udp],
        Shape::Surge => &[Udp, Service],
        Shape::Volume => &Class::ALL,
    }
}

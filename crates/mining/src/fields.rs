//! A rule as a box: a range in each numeric field of a header.
//!
//! A range ends on a coarse grid, or beside a value that is common. So no rule can slip between a few calm samples, and
//! other samples of the same flood give the same rule.

use std::ops::RangeInclusive;

use floodwatch_model::flowspec::{Match, Ports, TcpFlags};
use floodwatch_model::header::Header;

pub type Span = RangeInclusive<u16>;
pub const ANY: Span = 0..=u16::MAX;

/// Where each cell of the grid begins.
const PORT_GRID: [u16; 4] = [0, 1, 1_024, 32_768];
pub const LENGTH_GRID: [u16; 17] = [
    0,
    Header::PADDED_LENGTH + 1,
    52,
    57,
    65,
    85,
    129,
    201,
    301,
    401,
    577,
    701,
    901,
    1_101,
    1_281,
    1_401,
    1_501,
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Field {
    SourcePort,
    DestinationPort,
    Length,
}

impl Field {
    pub const ALL: [Self; 3] = [Self::SourcePort, Self::DestinationPort, Self::Length];

    /// None if the packet has none, or its export only a guess.
    pub fn value(self, header: &Header) -> Option<u16> {
        match self {
            Self::SourcePort => header.sure_ports()[0],
            Self::DestinationPort => header.sure_ports()[1],
            Self::Length => header.sure_length(),
        }
    }

    pub fn span(self, rule: Match) -> Span {
        match self {
            Self::SourcePort => rule.source_port.map_or(ANY, Ports::range),
            Self::DestinationPort => rule.destination_port.map_or(ANY, Ports::range),
            Self::Length => rule.lengths().unwrap_or(ANY),
        }
    }

    pub fn with(self, rule: Match, span: Span) -> Match {
        let ports = (span != ANY).then(|| Ports { first: *span.start(), last: *span.end() });
        match self {
            Self::SourcePort => Match { source_port: ports, ..rule },
            Self::DestinationPort => Match { destination_port: ports, ..rule },
            Self::Length => rule.with_lengths(span),
        }
    }

    /// None if nothing is left of the rule.
    pub fn narrow(self, rule: Match, span: &Span) -> Option<Match> {
        Some(overlap(&self.span(rule), span))
            .filter(|left| !left.is_empty())
            .map(|left| self.with(rule, left))
    }

    /// The parts of the rule on either side of `gap`.
    pub fn split(self, rule: Match, gap: &Span) -> impl Iterator<Item = Match> + use<> {
        let below = gap.start().checked_sub(1).map(|last| 0..=last);
        let above = gap.end().checked_add(1).map(|first| first..=u16::MAX);
        below.into_iter().chain(above).filter_map(move |side| self.narrow(rule, &side))
    }

    pub fn cell(self, value: u16) -> Span {
        let grid: &[u16] = if self == Self::Length { &LENGTH_GRID } else { &PORT_GRID };
        let next = grid.partition_point(|&first| first <= value);
        grid[next - 1]..=grid.get(next).map_or(u16::MAX, |first| first - 1)
    }

    /// The cells from `low` to `high`. Port zero and jumbo frames are too rare to be worth a test.
    pub fn cells(self, low: u16, high: u16) -> Span {
        let (first, last) = (*self.cell(low).start(), *self.cell(high).end());
        (if first == 1 { 0 } else { first })..=(if last == 1_500 { u16::MAX } else { last })
    }

    /// All that a header with this value may really have had.
    pub fn exactly(self, value: u16) -> Span {
        if self == Self::Length && value <= Header::PADDED_LENGTH { self.cell(value) } else { value..=value }
    }
}

pub fn overlap(a: &Span, b: &Span) -> Span {
    *a.start().max(b.start())..=*a.end().min(b.end())
}

/// A bit for each of the 32 combinations of flags that passes.
pub fn flag_set(flags: Option<TcpFlags>) -> u32 {
    (0..32).filter(|&bits| flags.is_none_or(|own| own.matches(bits))).map(|bits| 1 << bits).sum()
}

/// Whether `outer` matches every packet that `inner` does.
pub fn contains(outer: Match, inner: Match) -> bool {
    outer.protocol == inner.protocol
        && (outer.source, outer.icmp_type) == (inner.source, inner.icmp_type)
        && outer.fragment <= inner.fragment
        && outer.first_fragment <= inner.first_fragment
        && flag_set(inner.tcp_flags) & !flag_set(outer.tcp_flags) == 0
        && Field::ALL.iter().all(|field| overlap(&field.span(outer), &field.span(inner)) == field.span(inner))
}

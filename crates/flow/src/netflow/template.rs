//! A template, compiled to the few steps that read what we use of its records.

use std::hash::BuildHasher;
use std::sync::LazyLock;

use foldhash::quality::FixedState;
use smallvec::SmallVec;

use super::fields::{Field, Fields, TimeUnit, Values};
use super::flow::TRAFFIC_FIELDS;
use super::message::take_u16;
use crate::health::Format;

/// Real templates have under a hundred fields, and a few of varying length.
const MAX_FIELDS: u16 = 256;
const MAX_RUNS: usize = 32;
const VARIES: u16 = u16::MAX;
const ENTERPRISE: u16 = 0x8000;
/// Its elements are the standard ones of those numbers, for the other direction (RFC 5103).
const REVERSE_ENTERPRISE: u32 = 29_305;
/// It is the opposite of the forward half's, which is read in its place.
const REVERSE_DIRECTION: u16 = ENTERPRISE | 61;
pub const FIRST_ID: u16 = 256;

/// NetFlow 5's fixed record, as version 9 would describe it.
pub static V5: LazyLock<Template> = LazyLock::new(|| {
    let mut builder = Builder::default();
    let fields =
        [(8, 4), (12, 4), (15, 4), (10, 2), (14, 2), (2, 4), (1, 4), (22, 4), (21, 4), (7, 2), (11, 2)];
    for (element, length) in fields.into_iter().chain([(0, 1), (6, 1), (4, 1), (5, 1), (16, 2), (0, 6)]) {
        builder.add(element, Some(length));
    }
    builder.finish(false).expect("a valid template")
});

pub struct Template {
    /// Its records describe the exporter, not traffic.
    pub is_options: bool,
    pub fields: Fields,
    pub time_unit: Option<TimeUnit>,
    /// Whether an IPv6 destination comes before any of IPv4, so that it is the outer one of a record that has both.
    pub is_ipv6_first: bool,
    /// Of a record whose varying fields are all empty. Never zero.
    pub min_length: usize,
    /// Reads the same records as flows in the other direction, if they count that too.
    pub reverse: Option<Box<Self>>,
    runs: SmallVec<[Run; 1]>,
}

/// Fields of fixed length, and perhaps one of varying length behind them.
#[derive(Default)]
struct Run {
    length: usize,
    numbers: SmallVec<[Number; 16]>,
    /// Each with its offset and length.
    others: SmallVec<[(Field, u16, u16); 2]>,
    /// The same for its keys and details, which few records need.
    digested: Vec<(Field, u16, u16)>,
    then: Option<Field>,
}

struct Number {
    field: Field,
    /// Of the eight bytes at the offset, the bits that are not its own.
    spare_bits: u8,
    offset: u16,
}

impl Template {
    /// Takes one template record, after its number. `None` if it is invalid or cut short.
    pub fn parse(format: Format, is_options: bool, rest: &mut &[u8]) -> Option<Self> {
        let is_ipfix = format == Format::Ipfix;
        let (count, scopes) = match (is_options, take_u16(rest)?) {
            (false, count) => (count, 0),
            (true, count) if is_ipfix => (count, take_u16(rest).map(|_| 0)?),
            (true, scope_bytes) => (scope_bytes / 4 + take_u16(rest)? / 4, scope_bytes / 4),
        };
        if count > MAX_FIELDS {
            return None;
        }
        let (mut builder, mut reverse) = (Builder::default(), Builder::default());
        for place in 0..count {
            let (mut element, length) = (take_u16(rest)?, take_u16(rest)?);
            let mut in_reverse = Field::element_in_reverse(element);
            if is_ipfix && element & ENTERPRISE != 0 {
                if rest.split_off(..4)? == REVERSE_ENTERPRISE.to_be_bytes() && element != REVERSE_DIRECTION {
                    in_reverse = element & !ENTERPRISE;
                }
            } else if place < scopes {
                element = Field::element_of_scope(element);
            }
            let length = Some(length).filter(|_| length != VARIES);
            builder.add(element, length);
            reverse.add(in_reverse, length);
        }
        let reverse = (!is_options && reverse.fields.has_any(TRAFFIC_FIELDS)).then_some(reverse);
        Some(Self {
            reverse: reverse.and_then(|it| it.finish(false)).map(Box::new),
            ..builder.finish(is_options)?
        })
    }

    pub fn is_fixed(&self) -> bool {
        self.runs[0].then.is_none()
    }

    /// Takes one record. `None` if it is cut short.
    #[inline(always)]
    pub fn read<'a>(&self, rest: &mut &'a [u8], values: &mut Values<'a>) -> Option<()> {
        for run in &self.runs {
            // Each number is loaded as eight bytes, which may reach past the record.
            let (bytes, fixed) = (*rest, rest.split_off(..run.length)?);
            for number in &run.numbers {
                values.set(number.field, eight_at(bytes, number.offset.into()) >> number.spare_bits);
            }
            for &(field, offset, length) in &run.others {
                put(values, field, fixed.get(offset.into()..)?.get(..length.into())?);
            }
            if let Some(field) = run.then {
                put(values, field, take_varying(rest)?);
            }
        }
        Some(())
    }

    /// Of the record that `rest` begins with.
    pub fn digests(&self, mut rest: &[u8]) -> Digests {
        let mut digests = Digests::default();
        let mut add = |field, bytes: Option<&[u8]>| match field {
            Field::Key => digests.keys = FixedState::with_seed(digests.keys).hash_one(bytes),
            Field::Detail => digests.details = FixedState::with_seed(digests.details).hash_one(bytes),
            _ => {}
        };
        for run in &self.runs {
            let fixed = rest.split_off(..run.length).unwrap_or_default();
            for &(field, offset, length) in &run.digested {
                add(field, fixed.get(offset.into()..usize::from(offset + length)));
            }
            run.then.into_iter().for_each(|field| add(field, take_varying(&mut rest)));
        }
        digests
    }
}

/// Of a record's [`Field::Key`]s, and of its [`Field::Detail`]s.
#[derive(Clone, Copy, Default)]
pub struct Digests {
    pub keys: u64,
    pub details: u64,
}

/// Takes a field that begins with its length.
#[inline(always)]
fn take_varying<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = match *rest.split_off_first()? {
        255 => take_u16(rest)?,
        short => short.into(),
    };
    rest.split_off(..length.into())
}

#[inline(always)]
fn eight_at(bytes: &[u8], offset: usize) -> u64 {
    #[cold]
    fn near_the_end(tail: &[u8]) -> u64 {
        tail.iter().zip((0..8).rev()).map(|(&byte, place)| u64::from(byte) << (8 * place)).sum()
    }
    match bytes.get(offset..offset + 8).and_then(<[u8]>::first_chunk) {
        Some(&eight) => u64::from_be_bytes(eight),
        None => near_the_end(&bytes[offset..]),
    }
}

#[inline(always)]
fn put<'a>(values: &mut Values<'a>, field: Field, bytes: &'a [u8]) {
    let address = || bytes.first_chunk().map_or(0, |&address| u128::from_be_bytes(address));
    match field {
        Field::Source6 => values.ipv6[0] = address(),
        Field::Destination6 => values.ipv6[1] = address(),
        Field::InnerSource6 => values.inner_ipv6[0] = address(),
        Field::InnerDestination6 => values.inner_ipv6[1] = address(),
        Field::FrameSection | Field::IpSection => values.section = bytes,
        Field::InterfaceName => values.interface_name = bytes,
        _ => {}
    }
}

#[derive(Default)]
struct Builder {
    fields: Fields,
    time_unit: Option<TimeUnit>,
    is_ipv6_first: bool,
    runs: Vec<Run>,
    run: Run,
}

impl Builder {
    fn add(&mut self, element: u16, length: Option<u16>) {
        let mut field = Field::of(element, length);
        self.is_ipv6_first |= field == Field::Destination6 && !self.fields.has(Field::Destination4);
        // Of two that tell the same, the first counts.
        let is_repeat = match field {
            Field::Start | Field::End
                if self.time_unit.is_some_and(|unit| Some(unit) != TimeUnit::of(element)) =>
            {
                true
            }
            Field::FrameSection | Field::IpSection => {
                self.fields.has_any([Field::FrameSection, Field::IpSection])
            }
            Field::Key | Field::Detail => false,
            _ => self.fields.has(field),
        };
        if is_repeat {
            field = Some(field.repeated()).filter(|&inner| !self.fields.has(inner)).unwrap_or(Field::Unused);
        } else if matches!(field, Field::Start | Field::End) {
            self.time_unit = TimeUnit::of(element);
        }
        self.fields.insert(field);
        let Some(length) = length.map(usize::from) else {
            return self.runs.push(Run { then: Some(field), ..std::mem::take(&mut self.run) });
        };
        let offset = self.run.length;
        if field.is_number() {
            self.run.numbers.push(Number { field, spare_bits: 64 - 8 * length as u8, offset: offset as u16 });
        } else if matches!(field, Field::Key | Field::Detail) {
            self.run.digested.push((field, offset as u16, length as u16));
        } else if field != Field::Unused {
            self.run.others.push((field, offset as u16, length as u16));
        }
        self.run.length += length;
    }

    fn finish(mut self, is_options: bool) -> Option<Template> {
        if self.run.length > 0 {
            self.runs.push(self.run);
        }
        let min_length = self.runs.iter().map(|run| run.length + usize::from(run.then.is_some())).sum();
        let Self { fields, time_unit, is_ipv6_first, runs, .. } = self;
        let is_valid = (1..=usize::from(u16::MAX)).contains(&min_length) && runs.len() <= MAX_RUNS;
        is_valid.then(|| Template {
            is_options,
            fields,
            time_unit,
            is_ipv6_first,
            min_length,
            reverse: None,
            // A conversion would keep the vector's memory, and each datagram would miss the cache for it.
            runs: runs.into_iter().collect(),
        })
    }
}

#[test]
fn a_plain_template_has_its_fields_in_its_own_memory() {
    assert!(!V5.runs.spilled() && !V5.runs[0].numbers.spilled());
}

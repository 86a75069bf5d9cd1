//! Writes NetFlow and IPFIX.

use floodwatch_flow::Format;

use crate::build::words;

pub const VARIES: u16 = u16::MAX;
/// The exporter's clocks when a test's time begins. The uptime is about to wrap.
pub const UNIX_MS: u64 = 1_700_000_000_370;
pub const UPTIME_MS: u32 = u32::MAX - 20_000;

/// An element, its length, and its value.
pub type Element = (u16, u16, Vec<u8>);

pub fn number(element: u16, length: u16, value: u64) -> Element {
    (element, length, value.to_be_bytes()[8 - usize::from(length)..].to_vec())
}

pub fn varying(element: u16, value: &[u8]) -> Element {
    let length = u8::try_from(value.len()).ok().filter(|&length| length < 255);
    let prefix =
        length.map_or([&[255], &(value.len() as u16).to_be_bytes()[..]].concat(), |length| vec![length]);
    (element, VARIES, [&prefix, value].concat())
}

/// A flow of UDP from port 53 to 203.0.113.`host`.
pub fn flow(host: u8, packets: u64, more: &[Element]) -> Vec<Element> {
    let addresses = [number(8, 4, 0xc000_0201), number(12, 4, 0xcb00_7100 + u64::from(host))];
    let rest = [
        number(4, 1, 17),
        number(7, 2, 53),
        number(11, 2, 40_000),
        number(2, 4, packets),
        number(1, 8, 500 * packets),
    ];
    [&addresses[..], &rest, more].concat()
}

pub fn shorts(shorts: &[u16]) -> Vec<u8> {
    shorts.iter().flat_map(|short| short.to_be_bytes()).collect()
}

pub fn set(id: u16, body: &[u8]) -> Vec<u8> {
    let length = body.len().next_multiple_of(4);
    [&shorts(&[id, 4 + length as u16]), body, &[0; 3][..length - body.len()]].concat()
}

pub fn data(id: u16, records: &[Vec<Element>]) -> Vec<u8> {
    let body: Vec<u8> = records.iter().flatten().flat_map(|element| element.2.clone()).collect();
    [shorts(&[id, 4 + body.len() as u16]), body].concat()
}

#[derive(Clone, Copy)]
pub struct Exporter {
    pub format: Format,
    pub domain: u32,
    pub sequence: u32,
    /// Of each element from 0x8000 on.
    pub enterprise: u32,
}

impl Exporter {
    pub fn new(format: Format) -> Self {
        Self { format, domain: 1, sequence: 0, enterprise: 32_473 }
    }

    fn fields(&self, record: &[Element]) -> Vec<u8> {
        let enterprise = |element: u16| if element >= 0x8000 { words(&[self.enterprise]) } else { vec![] };
        record
            .iter()
            .flat_map(|&(element, length, _)| [shorts(&[element, length]), enterprise(element)].concat())
            .collect()
    }

    pub fn template(&self, id: u16, record: &[Element]) -> Vec<u8> {
        let kind = if self.format == Format::Ipfix { 2 } else { 0 };
        set(kind, &[shorts(&[id, record.len() as u16]), self.fields(record)].concat())
    }

    /// The first element is the scope.
    pub fn options_template(&self, id: u16, record: &[Element]) -> Vec<u8> {
        let count = record.len() as u16;
        let (kind, counts) =
            if self.format == Format::Ipfix { (3, [count, 1]) } else { (1, [4, 4 * (count - 1)]) };
        set(kind, &[shorts(&[id, counts[0], counts[1]]), self.fields(record)].concat())
    }

    pub fn options(&self, id: u16, records: &[Vec<Element>]) -> Vec<u8> {
        [self.options_template(id, &records[0]), data(id, records)].concat()
    }

    /// A datagram sent at `ms`, with so many data records in its sets.
    pub fn message(&mut self, ms: u64, records: u32, sets: &[&[u8]]) -> Vec<u8> {
        let (body, unix_s, uptime) =
            (sets.concat(), ((UNIX_MS + ms) / 1000) as u32, UPTIME_MS.wrapping_add(ms as u32));
        let Self { domain, sequence, .. } = *self;
        self.sequence += if self.format == Format::Netflow9 { 1 } else { records };
        let header = match self.format {
            Format::Ipfix => words(&[10 << 16 | (16 + body.len() as u32), unix_s, sequence, domain]),
            Format::Netflow9 => {
                words(&[9 << 16 | (records + sets.len() as u32), uptime, unix_s, sequence, domain])
            }
            // It samples one in 100.
            _ => words(&[5 << 16 | records, uptime, unix_s, 0, sequence, domain << 16 | 0x4000 | 100]),
        };
        [header, body].concat()
    }
}

/// The same flow as `flow` gives, in NetFlow 5.
pub fn v5_record(host: u8, packets: u32, uptimes: [u32; 2]) -> Vec<u8> {
    let destination = 0xcb00_7100 + u32::from(host);
    let [first, last] = uptimes;
    words(&[
        0xc000_0201,
        destination,
        0,
        3 << 16 | 4,
        packets,
        500 * packets,
        first,
        last,
        53 << 16 | 40_000,
        17 << 8,
        64_496 << 16 | 64_497,
        0,
    ])
}

//! A sender's records of the last hours, in a stated number of bytes.
//!
//! It is read by time, and nothing in it is ever released: the newest page overwrites the oldest. So no answer from an
//! owner, and no lack of one, changes how far back it reaches.
//!
//! Each slot has a checksum, its serial number, its date, the length of its page, and the page. That is all the state, so
//! the bytes can be a file's. A slot that a crash has torn reads as a hole.

use std::ops::Range;

use floodwatch_model::time::UnixMs;
use floodwatch_model::wire::MAX_BODY;
use siphasher::sip::SipHasher13;

const SLOT_HEAD_LEN: usize = 26;
const SLOT_LEN: usize = SLOT_HEAD_LEN + MAX_BODY;

pub struct Ring<B> {
    bytes: B,
    /// That of the next page.
    serial: u64,
}

/// A page in a ring.
pub struct Spooled<'a> {
    pub serial: u64,
    pub date: UnixMs,
    pub body: &'a [u8],
}

impl<B: AsRef<[u8]> + AsMut<[u8]>> Ring<B> {
    /// Carries on after whatever the bytes hold.
    pub fn open(bytes: B) -> Self {
        let newest =
            bytes.as_ref().chunks_exact(SLOT_LEN).filter_map(Spooled::read).map(|slot| slot.serial).max();
        Self { serial: newest.map_or(0, |serial| serial.saturating_add(1)), bytes }
    }

    pub fn into_bytes(self) -> B {
        self.bytes
    }

    /// Takes what a [`crate::Sender`] has spooled. `date` is that of the page's last record.
    pub fn push(&mut self, date: UnixMs, page: &[u8]) {
        let Some(place) = self.serial.checked_rem(self.slots()) else { return };
        let slot = &mut self.bytes.as_mut()[place as usize * SLOT_LEN..][..SLOT_HEAD_LEN + page.len()];
        slot[8..16].copy_from_slice(&self.serial.to_le_bytes());
        slot[16..24].copy_from_slice(&date.0.to_le_bytes());
        slot[24..26].copy_from_slice(&(page.len() as u16).to_le_bytes());
        slot[SLOT_HEAD_LEN..].copy_from_slice(page);
        let checksum = SipHasher13::new().hash(&slot[8..]);
        slot[..8].copy_from_slice(&checksum.to_le_bytes());
        self.serial += 1;
    }

    /// The date of its oldest page. Of the time before that it holds nothing.
    pub fn reaches_back_to(&self) -> Option<UnixMs> {
        Some(self.pages_from(self.serials().start).next()?.date)
    }

    /// The pages with the records of that time, in order, from that serial number on.
    pub fn read(&self, time: Range<UnixMs>, first: u64) -> impl Iterator<Item = Spooled<'_>> {
        let Range { start: mut low, end: mut high } = self.serials();
        while low < high {
            let middle = low.midpoint(high);
            match self.pages_from(middle).next() {
                Some(slot) if slot.date < time.start => low = slot.serial + 1,
                _ => high = middle,
            }
        }
        // The first page that is dated later holds the last of that time.
        let mut is_done =
            first > low && self.pages_from(first - 1).next().is_none_or(|it| it.date > time.end);
        self.pages_from(low.max(first))
            .take_while(move |it| !std::mem::replace(&mut is_done, it.date > time.end))
    }

    fn pages_from(&self, first: u64) -> impl Iterator<Item = Spooled<'_>> {
        (first..self.serial).filter_map(|serial| {
            let slot = &self.bytes.as_ref()[(serial % self.slots()) as usize * SLOT_LEN..][..SLOT_LEN];
            Spooled::read(slot).filter(|slot| slot.serial == serial)
        })
    }

    fn serials(&self) -> Range<u64> {
        self.serial.saturating_sub(self.slots())..self.serial
    }

    fn slots(&self) -> u64 {
        (self.bytes.as_ref().len() / SLOT_LEN) as u64
    }
}

impl<'a> Spooled<'a> {
    fn read(slot: &'a [u8]) -> Option<Self> {
        let word = |at: usize| u64::from_le_bytes(*slot[at..].first_chunk().expect("a slot is longer"));
        let used = slot.get(..SLOT_HEAD_LEN + usize::from(word(24) as u16))?;
        (SipHasher13::new().hash(&used[8..]) == word(0)).then(|| Self {
            serial: word(8),
            date: UnixMs(word(16)),
            body: &used[SLOT_HEAD_LEN..],
        })
    }
}

#[test]
fn it_keeps_the_newest_pages_across_a_restart_and_a_torn_write() {
    let mut ring = Ring::open(vec![0; 10 * SLOT_LEN + 5]);
    let read = |ring: &Ring<_>, from, until| {
        Vec::from_iter(ring.read(UnixMs(from)..UnixMs(until), 0).map(|page| page.body[0]))
    };
    assert_eq!((ring.reaches_back_to(), read(&ring, 0, 9999)), (None, vec![]));
    (0..25).for_each(|page| ring.push(UnixMs(100 * u64::from(page)), &[page; 700]));
    assert_eq!((ring.reaches_back_to(), read(&ring, 1650, 1850)), (Some(UnixMs(1500)), vec![17, 18, 19]));
    let mut bytes = ring.into_bytes();
    bytes[8 * SLOT_LEN + 600] ^= 1;
    let mut ring = Ring::open(bytes);
    ring.push(UnixMs(2500), &[25]);
    assert_eq!(read(&ring, 0, 9999), [16, 17, 19, 20, 21, 22, 23, 24, 25]);
    assert_eq!(read(&ring, 1750, 1950), [19, 20]);
}

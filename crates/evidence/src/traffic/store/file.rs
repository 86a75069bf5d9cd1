//! The form of one step's file: a head that can be read by itself, and 16 bytes for each account, sorted.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::archive::checksum;
use crate::traffic::{Account, Load, Row};

/// The last byte is the version.
const MAGIC: [u8; 8] = *b"FWTRAFF\x01";
/// The magic, the rank, the count of steps, the count of entries, and a checksum of those and the entries.
const HEAD_WORDS: usize = 5;
const HEAD_BYTES: usize = 8 * HEAD_WORDS;
/// Accounts are hashes, so among 20,000 an entry is within some 70 places of where its value puts it. One read of so
/// many entries nearly always has it.
const WINDOW: usize = 512;

type Entry = [[u8; 8]; 2];

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Head {
    pub rank: u64,
    pub steps: u32,
}

impl Head {
    pub fn of(row: &Row) -> Self {
        Self { rank: row.rank, steps: row.steps }
    }

    /// None unless a file of that length is whole.
    fn parse(bytes: &[u8], length: u64) -> Option<Self> {
        let words: &[[u8; 8]; HEAD_WORDS] = bytes.as_chunks().0.first_chunk()?;
        let [_, rank, steps, entries, _] = words.map(u64::from_le_bytes);
        let is_whole =
            entries.checked_mul(size_of::<Entry>() as u64) == length.checked_sub(HEAD_BYTES as u64);
        (words[0] == MAGIC && is_whole).then_some(Self { rank, steps: steps as u32 })
    }

    pub fn read(path: &Path) -> Option<Self> {
        let (file, mut head) = (File::open(path).ok()?, [0; HEAD_BYTES]);
        file.read_exact_at(&mut head, 0).ok()?;
        Self::parse(&head, file.metadata().ok()?.len())
    }

    /// None unless the file is whole and undamaged.
    pub fn checked(bytes: &[u8]) -> Option<Self> {
        let head = Self::parse(bytes, bytes.len() as u64)?;
        let ((covered, sum), body) = (bytes[..HEAD_BYTES].split_at(HEAD_BYTES - 8), &bytes[HEAD_BYTES..]);
        (sum == checksum(covered, body)).then_some(head)
    }
}

pub(super) fn encode(row: &Row) -> Vec<u8> {
    let entries = Vec::from_iter(row.loads.iter().map(|&(account, load)| [account.0, load.into()]));
    let [rank, steps, count] = [row.rank, row.steps.into(), entries.len() as u64].map(u64::to_le_bytes);
    let (head, body) = ([MAGIC, rank, steps, count], entries.as_flattened().as_flattened());
    [head.as_flattened(), &checksum(head.as_flattened(), body), body].concat()
}

/// Those of a file that has been checked.
pub(super) fn loads(bytes: &[u8]) -> impl Iterator<Item = (Account, Load)> {
    let entries: &[Entry] = bytes[HEAD_BYTES..].as_chunks().0.as_chunks().0;
    entries.iter().map(|&[account, load]| (Account(account), load.into()))
}

/// None if the file cannot be read, or is plainly damaged.
pub(super) fn find(path: &Path, account: Account) -> Option<Load> {
    let file = File::open(path).ok()?;
    let entries = file.metadata().ok()?.len().checked_sub(HEAD_BYTES as u64)? as usize / size_of::<Entry>();
    let guess = ((u128::from(u64::from_be_bytes(account.0)) * entries as u128) >> 64) as usize;
    let (mut places, mut middle, mut buffer) = (0..entries, guess, [Entry::default(); WINDOW]);
    while !places.is_empty() {
        let first = middle.saturating_sub(WINDOW / 2).max(places.start);
        let window = &mut buffer[..WINDOW.min(places.end - first)];
        let offset = HEAD_BYTES + first * size_of::<Entry>();
        file.read_exact_at(window.as_flattened_mut().as_flattened_mut(), offset as u64).ok()?;
        // A power loss can leave blocks of zeros.
        window.is_sorted_by(|one, next| one[0] < next[0]).then_some(())?;
        match window.binary_search_by_key(&account.0, |entry| entry[0]) {
            Ok(place) => return Some(window[place][1].into()),
            Err(0) => places.end = first,
            Err(place) if place == window.len() => places.start = first + place,
            Err(_) => break,
        }
        middle = places.start.midpoint(places.end);
    }
    Some(Load::default())
}

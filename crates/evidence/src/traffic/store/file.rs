//! The form of one step's file: a head that can be read by itself, and 16 bytes for each account, sorted.
//!
//! The entries lie in blocks of 4 KiB, each with a checksum. A graph reads one account from each of a thousand files, and
//! so checks only a block or two of each. Version 1 has no blocks, and one checksum for the whole file.

use std::borrow::Cow;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::archive::checksum;
use crate::traffic::{Account, Load, Row};

/// The last byte is the version.
const MAGIC: [u8; 8] = *b"FWTRAFF\x02";
const MAGIC_1: [u8; 8] = *b"FWTRAFF\x01";
/// The magic, the rank, the count of steps, the count of entries, and a checksum of those.
const HEAD_BYTES: usize = 40;
const SUM_BYTES: usize = 8;
/// Accounts are hashes, so among 20,000 an entry is within some 70 places of where its value puts it.
const BLOCK_ENTRIES: usize = 255;
const BLOCK_BYTES: usize = BLOCK_ENTRIES * size_of::<Entry>() + SUM_BYTES;

type Entry = [[u8; 8]; 2];

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Head {
    pub rank: u64,
    pub steps: u32,
    entries: usize,
    pub is_version_1: bool,
}

impl Head {
    pub fn of(row: &Row) -> Self {
        Self { rank: row.rank, steps: row.steps, entries: row.loads.len(), is_version_1: false }
    }

    fn bytes(self) -> Vec<u8> {
        let [rank, steps, count] = [self.rank, self.steps.into(), self.entries as u64].map(u64::to_le_bytes);
        let words = [MAGIC, rank, steps, count];
        [words.as_flattened(), &checksum(words.as_flattened(), &[])].concat()
    }

    fn blocks(self) -> usize {
        self.entries.div_ceil(BLOCK_ENTRIES)
    }

    /// None unless a file of that length is whole.
    fn parse(bytes: &[u8], length: u64) -> Option<Self> {
        let bytes = bytes.get(..HEAD_BYTES)?;
        let words: &[[u8; 8]; 4] = bytes.as_chunks().0.first_chunk()?;
        let [_, rank, steps, entries] = words.map(u64::from_le_bytes);
        let entries = u32::try_from(entries).ok()? as usize;
        let head = Self { rank, steps: steps as u32, entries, is_version_1: words[0] == MAGIC_1 };
        let sums = if head.is_version_1 { 0 } else { head.blocks() * SUM_BYTES };
        let is_whole = length == (HEAD_BYTES + entries * size_of::<Entry>() + sums) as u64;
        (is_whole && (head.is_version_1 || head.bytes() == bytes)).then_some(head)
    }

    pub fn read(path: &Path) -> Option<Self> {
        Self::of_open(&File::open(path).ok()?)
    }

    fn of_open(file: &File) -> Option<Self> {
        let mut head = [0; HEAD_BYTES];
        file.read_exact_at(&mut head, 0).ok()?;
        Self::parse(&head, file.metadata().ok()?.len())
    }

    /// It ties the block to its place, and to this version of the step.
    fn sum_of(self, block: usize, entries: &[u8]) -> [u8; SUM_BYTES] {
        checksum([self.rank, block as u64].map(u64::to_le_bytes).as_flattened(), entries)
    }

    /// None unless it is undamaged.
    fn entries_of(self, block: usize, bytes: &[u8]) -> Option<&[Entry]> {
        let (entries, sum) = bytes.split_last_chunk()?;
        (*sum == self.sum_of(block, entries)).then_some(entries.as_chunks().0.as_chunks().0)
    }

    fn encode(self, entries: &[Entry]) -> Vec<u8> {
        let mut bytes = self.bytes();
        for (block, entries) in entries.chunks(BLOCK_ENTRIES).enumerate() {
            bytes.extend(entries.as_flattened().as_flattened());
            bytes.extend(self.sum_of(block, entries.as_flattened().as_flattened()));
        }
        bytes
    }
}

pub(super) fn encode(row: &Row) -> Vec<u8> {
    Head::of(row).encode(&Vec::from_iter(row.loads.iter().map(|&(account, load)| [account.0, load.into()])))
}

/// The file in the present version. None unless it is whole and undamaged.
pub(super) fn checked(bytes: &[u8]) -> Option<(Head, Cow<'_, [u8]>)> {
    let (old, body) = (Head::parse(bytes, bytes.len() as u64)?, &bytes[HEAD_BYTES..]);
    let head = Head { is_version_1: false, ..old };
    if old.is_version_1 {
        let (covered, sum) = bytes[..HEAD_BYTES].split_at(HEAD_BYTES - SUM_BYTES);
        return (sum == checksum(covered, body))
            .then(|| (head, head.encode(body.as_chunks().0.as_chunks().0).into()));
    }
    let mut blocks = body.chunks(BLOCK_BYTES).enumerate();
    blocks.all(|(block, bytes)| head.entries_of(block, bytes).is_some()).then_some((head, bytes.into()))
}

/// Those of a file that has been checked.
pub(super) fn loads(bytes: &[u8]) -> impl Iterator<Item = (Account, Load)> {
    let entries = bytes[HEAD_BYTES..].chunks(BLOCK_BYTES).flat_map(|block| block.as_chunks().0.as_chunks().0);
    entries.map(|&[account, load]: &Entry| (Account(account), load.into()))
}

/// None if the file cannot be read, or the part that would have the account is damaged.
pub(super) fn find(path: &Path, account: Account) -> Option<Load> {
    let file = File::open(path).ok()?;
    let head = Head::of_open(&file)?;
    if head.is_version_1 {
        let found = loads(&checked(&fs::read(path).ok()?)?.1).find(|(own, _)| *own == account);
        return Some(found.map_or_else(Load::default, |(_, load)| load));
    }
    let guess =
        ((u128::from(u64::from_be_bytes(account.0)) * head.entries as u128) >> 64) as usize / BLOCK_ENTRIES;
    let (mut blocks, mut block, mut buffer) = (0..head.blocks(), guess, [0; BLOCK_BYTES]);
    while !blocks.is_empty() {
        let count = BLOCK_ENTRIES.min(head.entries - block * BLOCK_ENTRIES);
        let bytes = &mut buffer[..count * size_of::<Entry>() + SUM_BYTES];
        file.read_exact_at(bytes, (HEAD_BYTES + block * BLOCK_BYTES) as u64).ok()?;
        let entries = head.entries_of(block, bytes)?;
        let neighbour = match entries.binary_search_by_key(&account.0, |entry| entry[0]) {
            Ok(place) => return Some(entries[place][1].into()),
            Err(0) => {
                blocks.end = block;
                block.saturating_sub(1)
            }
            Err(place) if place == count => {
                blocks.start = block + 1;
                block + 1
            }
            Err(_) => break,
        };
        block = if block == guess { neighbour } else { blocks.start.midpoint(blocks.end) };
    }
    Some(Load::default())
}

//! A file of numbered rows, each with a checksum of its own.
//!
//! A row's place follows from its number. So rows can be written in any order and more than once, and
//! damage to one hides no other, as damage to a tree's inner page would.

use std::collections::BTreeMap;

use parking_lot::Mutex;

use crate::error::Result;
use crate::folder::Blocks;
use crate::frame::checksum;

/// Six bytes count further than any disk holds.
const COLUMN: usize = 6;
const CRC: usize = 4;
/// Some megabytes. The history cannot grow on a full disk either, so only an index that is built anew gets this far.
const MOST_UNWRITTEN: usize = 1 << 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Row<const N: usize> {
    Whole([u64; N]),
    /// Zeros, or past the file's end.
    Blank,
    Damaged,
}

impl<const N: usize> Row<N> {
    pub fn whole(self) -> Option<[u64; N]> {
        if let Self::Whole(columns) = self { Some(columns) } else { None }
    }
}

pub struct Table<const N: usize> {
    file: Blocks,
    /// The rows that wait for space, by number. None if a write to a full disk is to fail.
    unwritten: Option<Mutex<BTreeMap<u64, Vec<u8>>>>,
}

impl<const N: usize> Table<N> {
    const ROW: usize = N * COLUMN + CRC;

    pub fn new(file: Blocks) -> Self {
        Self { file, unwritten: None }
    }

    /// While the disk is full, new rows are read from memory, and only [`Self::sync`] fails.
    pub fn buffered(file: Blocks) -> Self {
        Self { file, unwritten: Some(Mutex::default()) }
    }

    pub fn put(&self, first: u64, rows: &[[u64; N]]) -> Result<()> {
        let mut bytes = Vec::with_capacity(rows.len() * Self::ROW);
        for (number, row) in (first..).zip(rows) {
            let start = bytes.len();
            row.iter().for_each(|column| bytes.extend(&column.to_le_bytes()[..COLUMN]));
            bytes.extend(checksum(number.to_le_bytes(), &bytes[start..]).to_le_bytes());
        }
        self.write(first, &bytes)
    }

    pub fn blank(&self, first: u64, count: usize) -> Result<()> {
        if self.rows(first, count).iter().all(|row| *row == Row::Blank) {
            return Ok(());
        }
        self.write(first, &vec![0; count * Self::ROW])
    }

    fn write(&self, first: u64, bytes: &[u8]) -> Result<()> {
        let (written, count) = (self.file.write(first * Self::ROW as u64, bytes), bytes.len() / Self::ROW);
        let Some(mut unwritten) = self.unwritten.as_ref().map(Mutex::lock) else { return written };
        match written {
            Ok(()) => unwritten.extract_if(first..first + count as u64, |_, _| true).for_each(drop),
            Err(error) if error.is_full() && unwritten.len() + count <= MOST_UNWRITTEN => {
                unwritten.extend((first..).zip(bytes.chunks(Self::ROW).map(Vec::from)));
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }

    pub fn sync(&self) -> Result<()> {
        if let Some(mut unwritten) = self.unwritten.as_ref().map(Mutex::lock) {
            while let Some(row) = unwritten.first_entry() {
                self.file.write(row.key() * Self::ROW as u64, row.get())?;
                row.remove();
            }
        }
        self.file.sync()
    }

    pub fn clear(&self) -> Result<()> {
        self.unwritten.iter().for_each(|unwritten| unwritten.lock().clear());
        self.file.clear()
    }

    pub fn rows(&self, first: u64, count: usize) -> Vec<Row<N>> {
        // They are copied first, since a row may reach the file and leave them while it is read.
        let wanted = first..first.saturating_add(count as u64);
        let copy = |rows: &Mutex<BTreeMap<u64, Vec<u8>>>| {
            Vec::from_iter(rows.lock().range(wanted).map(|(&number, row)| (number, Self::parse(number, row))))
        };
        let unwritten = self.unwritten.as_ref().map(copy).unwrap_or_default();
        let bytes = self.file.read(first.saturating_mul(Self::ROW as u64), count * Self::ROW);
        let mut rows: Vec<_> = bytes
            .chunks(Self::ROW)
            .zip(0..)
            .map(|(row, k)| Self::parse(first.saturating_add(k), row))
            .collect();
        unwritten.into_iter().for_each(|(number, row)| rows[(number - first) as usize] = row);
        rows
    }

    pub fn row(&self, number: u64) -> Row<N> {
        self.rows(number, 1)[0]
    }

    /// One past the last row that the file has room for.
    pub fn end(&self) -> Result<u64> {
        Ok(self.file.len()?.div_ceil(Self::ROW as u64))
    }

    pub fn uncache(&self, first: u64, count: usize) {
        self.file.uncache(first * Self::ROW as u64, (count * Self::ROW) as u64);
    }

    fn parse(number: u64, row: &[u8]) -> Row<N> {
        let (columns, crc) = row.split_at(N * COLUMN);
        if row.iter().all(|&byte| byte == 0) {
            return Row::Blank;
        }
        if checksum(number.to_le_bytes(), columns).to_le_bytes() != crc {
            return Row::Damaged;
        }
        Row::Whole(std::array::from_fn(|k| {
            let mut column = [0; 8];
            column[..COLUMN].copy_from_slice(&columns[k * COLUMN..][..COLUMN]);
            u64::from_le_bytes(column)
        }))
    }
}

//! A file of numbered rows, each with a checksum of its own.
//!
//! A row's place follows from its number. So rows can be written in any order and more than once, and
//! damage to one hides no other, as damage to a tree's inner page would.

use crate::error::Result;
use crate::folder::Blocks;
use crate::frame::checksum;

/// Six bytes count further than any disk holds.
const COLUMN: usize = 6;
const CRC: usize = 4;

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

pub struct Table<const N: usize>(pub Blocks);

impl<const N: usize> Table<N> {
    const ROW: usize = N * COLUMN + CRC;

    pub fn put(&self, first: u64, rows: &[[u64; N]]) -> Result<()> {
        let mut bytes = Vec::with_capacity(rows.len() * Self::ROW);
        for (number, row) in (first..).zip(rows) {
            let start = bytes.len();
            row.iter().for_each(|column| bytes.extend(&column.to_le_bytes()[..COLUMN]));
            bytes.extend(checksum(number.to_le_bytes(), &bytes[start..]).to_le_bytes());
        }
        self.0.write(first * Self::ROW as u64, &bytes)
    }

    pub fn blank(&self, first: u64, count: usize) -> Result<()> {
        if self.rows(first, count).iter().all(|row| *row == Row::Blank) {
            return Ok(());
        }
        self.0.write(first * Self::ROW as u64, &vec![0; count * Self::ROW])
    }

    pub fn rows(&self, first: u64, count: usize) -> Vec<Row<N>> {
        let bytes = self.0.read(first.saturating_mul(Self::ROW as u64), count * Self::ROW);
        bytes.chunks(Self::ROW).zip(0..).map(|(row, k)| Self::parse(first.saturating_add(k), row)).collect()
    }

    pub fn row(&self, number: u64) -> Row<N> {
        self.rows(number, 1)[0]
    }

    /// One past the last row that the file has room for.
    pub fn end(&self) -> Result<u64> {
        Ok(self.0.len()?.div_ceil(Self::ROW as u64))
    }

    pub fn uncache(&self, first: u64, count: usize) {
        self.0.uncache(first * Self::ROW as u64, (count * Self::ROW) as u64);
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

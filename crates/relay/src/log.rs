//! The last seconds of a stream's records, in order and back to back.

use std::collections::VecDeque;
use std::ops::Range;

use floodwatch_stream::time::Ms;

pub struct Log {
    /// The number of the oldest record.
    first: u64,
    /// Each record's time, and how many bytes were ever written before it.
    records: VecDeque<(Ms, u64)>,
    bytes: Vec<u8>,
    /// How many bytes were ever written before `bytes`.
    dropped: u64,
    most_bytes: u64,
}

impl Log {
    pub fn new(most_bytes: usize) -> Self {
        Self {
            first: 0,
            records: VecDeque::new(),
            bytes: Vec::new(),
            dropped: 0,
            most_bytes: most_bytes as u64,
        }
    }

    pub fn numbers(&self) -> Range<u64> {
        self.first..self.first + self.records.len() as u64
    }

    #[inline]
    pub fn push(&mut self, at: Ms, record: &[u8]) {
        self.records.push_back((at, self.written()));
        self.bytes.extend_from_slice(record);
        if self.bytes.len() as u64 > 2 * self.most_bytes {
            self.forget_before(Ms::MIN);
        }
    }

    /// It also forgets what is beyond its size.
    pub fn forget_before(&mut self, time: Ms) {
        let least_offset = self.written().saturating_sub(self.most_bytes);
        while self.records.pop_front_if(|&mut (at, offset)| at < time || offset < least_offset).is_some() {
            self.first += 1;
        }
        let unused = (self.offset(self.first) - self.dropped) as usize;
        if 2 * unused >= self.bytes.len() {
            self.bytes.drain(..unused);
            self.dropped += unused as u64;
        }
    }

    pub fn time_of(&self, number: u64) -> Option<Ms> {
        Some(self.records.get(number.checked_sub(self.first)? as usize)?.0)
    }

    /// The first record of that time or later.
    pub fn first_since(&self, time: Ms) -> u64 {
        self.first + self.records.partition_point(|&(at, _)| at < time) as u64
    }

    pub fn bytes(&self, numbers: Range<u64>) -> &[u8] {
        let [from, until] = [numbers.start, numbers.end].map(|it| (self.offset(it) - self.dropped) as usize);
        &self.bytes[from..until]
    }

    /// Where the most records from `start` on end, if they must fit in `room` bytes.
    pub fn end_within(&self, start: u64, room: usize) -> u64 {
        let limit = self.offset(start) + room as u64;
        match self.written() <= limit {
            true => self.numbers().end,
            false => self.first + self.records.partition_point(|&(_, offset)| offset <= limit) as u64 - 1,
        }
    }

    /// Where the most records before `end` start, likewise.
    pub fn start_within(&self, end: u64, room: usize) -> u64 {
        let limit = self.offset(end).saturating_sub(room as u64);
        self.first + self.records.partition_point(|&(_, offset)| offset < limit) as u64
    }

    pub fn iter(&self) -> impl Iterator<Item = (Ms, &[u8])> {
        self.numbers().zip(&self.records).map(|(number, &(at, _))| (at, self.bytes(number..number + 1)))
    }

    fn offset(&self, number: u64) -> u64 {
        self.records.get((number - self.first) as usize).map_or(self.written(), |&(_, offset)| offset)
    }

    fn written(&self) -> u64 {
        self.dropped + self.bytes.len() as u64
    }
}

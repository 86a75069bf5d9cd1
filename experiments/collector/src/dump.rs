//! A dump of one region's sFlow, as `lab/replay` reads it, and copies of it that stand for further regions.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};

pub struct Dump(Vec<u8>);

#[derive(Clone, Copy)]
pub struct Record<'a> {
    pub at: Duration,
    pub vantage: u32,
    pub bytes: &'a [u8],
}

impl Dump {
    pub fn read(dir: &Path) -> Result<Self> {
        Ok(Self(std::fs::read(dir.join("sflow")).context("cannot read the dump")?))
    }

    pub fn records(&self) -> impl Iterator<Item = Record<'_>> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let at = Duration::from_secs_f64(f64::from_le_bytes(*rest.split_off(..8)?.first_chunk()?));
            let mut word = || Some(u32::from_le_bytes(*rest.split_off(..4)?.first_chunk()?));
            let (vantage, length) = (word()?, word()?);
            Some(Record { at, vantage, bytes: rest.split_off(..length as usize)? })
        })
    }
}

/// The samples in a datagram whose agent has an IPv4 address.
pub fn samples(datagram: &[u8]) -> u64 {
    word(datagram, 24) as u64
}

/// Moves every destination up by so many IPv4 /16s or IPv6 /40s. It takes plain flow samples of untagged frames.
pub fn shift(datagram: &mut [u8], blocks: u8) {
    let mut sample = 28;
    for _ in 0..samples(datagram) {
        let mut record = sample + 40;
        while word(datagram, record) != 1 {
            record += 8 + word(datagram, record + 4);
        }
        let frame = &mut datagram[record + 24..];
        frame[if frame[12] == 8 { 31 } else { 42 }] += blocks;
        sample += 8 + word(datagram, sample + 4);
    }
}

fn word(bytes: &[u8], at: usize) -> usize {
    u32::from_be_bytes([bytes[at], bytes[at + 1], bytes[at + 2], bytes[at + 3]]) as usize
}

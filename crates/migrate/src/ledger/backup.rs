//! A backup of format 1: a header, each region's verdicts in order as JSON lines, and a checksum.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::os::unix::fs::FileExt;

use floodwatch_record::Entry;

use super::{Error, Result, Verdict, by_time};

/// In which a conversion has put the verdicts in slots.
#[derive(Clone, Copy)]
pub enum Order {
    ByTime,
    /// That of 0.4.0.
    ByRegion,
}

/// This release's comes first.
pub const ORDERS: [Order; 2] = [Order::ByTime, Order::ByRegion];

/// The entries that the `count` lines after the header become. The file's checksum must have been checked.
pub fn read_backup(
    file: &File,
    count: usize,
    order: Order,
) -> Result<Box<dyn Iterator<Item = Result<Entry>> + '_>> {
    let lines_from = move |offset| BufReader::new(Cursor(file, offset)).split(b'\n');
    let parse =
        |line: io::Result<Vec<u8>>| serde_json::from_slice::<Verdict>(&line?).map_err(|_| Error::BadBackup);
    let into_entry = |verdict: Result<Verdict>| verdict.map(Verdict::into_entry);
    let mut offset = lines_from(0).next().transpose()?.unwrap_or_default().len() as u64 + 1;
    let lines = lines_from(offset).take(count);
    if let Order::ByRegion = order {
        return Ok(Box::new(lines.map(parse).map(into_entry)));
    }
    let mut regions = BTreeMap::new();
    for line in lines {
        let len = line.as_ref().map_or(0, Vec::len) as u64;
        regions.entry(parse(line)?.region).or_insert((offset, 0)).1 += 1;
        offset += len + 1;
    }
    let verdicts_of = |(region, (first, count))| {
        let is_own = move |verdict: &Result<Verdict>| !verdict.as_ref().is_ok_and(|it| it.region != region);
        lines_from(first).map(parse).filter(is_own).take(count)
    };
    Ok(Box::new(by_time(regions.into_iter().map(verdicts_of).collect()).map(into_entry)))
}

/// One of several places at which a file is read.
struct Cursor<'a>(&'a File, u64);

impl Read for Cursor<'_> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        self.0.read_at(bytes, self.1).inspect(|&len| self.1 += len as u64)
    }
}

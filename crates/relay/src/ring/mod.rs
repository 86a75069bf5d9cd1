//! A sender's pages of the last hours, in a stated number of bytes.
//!
//! It is read by time, and no owner releases anything: the oldest pages make way for the newest. So no answer from an
//! owner, and no lack of one, changes how far back it reaches.
//!
//! It is a series of numbered segments, each of one cell and in a file of its own. Pages are added to and answered from
//! memory, and the shell does the [`Chore`]s that keep the files in step. So a slow, full or hung disk delays no page. It
//! only shortens the ring to what memory holds.

mod dates;
mod file;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{ControlFlow, Range};
use std::time::Duration;

use floodwatch_model::ids::CellId;
use floodwatch_model::time::{Mono, Now, UnixMs};
use floodwatch_runs::MachineBoot;
use floodwatch_stream::time::{Ms, millis};

use self::dates::Dates;
use self::file::{Heading, Page};
use crate::{LONGEST_UNWEIGHED_MS, REPEAT_FOR_MS};

/// Its segments are this part of its size, within these bounds. One is read in a few milliseconds.
const SEGMENTS: u64 = 128;
const SEGMENT_BYTES: Range<u64> = 4 << 10..1 << 20;
/// This part of its size may wait in memory for the disk.
const UNWRITTEN_PART: u64 = 16;
/// A segment that was read stays in memory for this long after the last recall, and so many at most.
const CACHED_FOR: Duration = Duration::from_secs(5);
const MOST_CACHED: usize = 256;
/// No owner recalls more than a day, and a segment fills in far less than another. So the addresses of a cell that is no
/// longer relayed do not stay for ever.
const LONGEST_KEPT: Duration = Duration::from_secs(2 * 86_400);
/// A cursor has its segment's number above these bits, and the place of the next page in them.
const PLACE_BITS: u32 = 16;
/// Stands for a clock that gives dates.
const DATED: MachineBoot = MachineBoot(0);

pub struct Ring {
    size: u64,
    /// What the disk has room for.
    room: u64,
    segments: BTreeMap<u64, Segment>,
    /// The segment that each cell's pages are added to.
    open: BTreeMap<CellId, u64>,
    next_number: u64,
    /// The cells with no time that is [unweighed](Self::unweighed_age).
    known: BTreeSet<CellId>,
    dates: Dates,
    deleted: VecDeque<u64>,
}

struct Segment {
    /// None for a file that cannot be read. It makes way in its turn.
    heading: Option<Heading>,
    bytes: u64,
    /// None while they are only on the disk.
    pages: Option<Vec<Page>>,
    /// Some until all of its pages are in its file.
    written: Option<Written>,
    recalled_at: Option<Mono>,
}

/// How much of a segment its file has.
#[derive(Clone, Copy, Debug, Default)]
pub struct Written {
    pages: usize,
    bytes: u64,
}

/// What the shell must do with the file of the segment that has this number.
#[derive(Debug)]
pub enum Chore {
    Delete(u64),
    /// Give its bytes to [`Ring::on_read`], or none if it cannot be read.
    Read(u64),
    /// Write the bytes at that offset, and then give `done` to [`Ring::on_written`].
    Write {
        number: u64,
        offset: u64,
        bytes: Vec<u8>,
        done: Written,
    },
}

impl Ring {
    /// `boot` names the monotonic clock: the machine's boot, or a random number if that is not known.
    pub fn new(now: Now, boot: MachineBoot, size: u64) -> Self {
        Self {
            size,
            room: u64::MAX,
            segments: BTreeMap::new(),
            open: BTreeMap::new(),
            next_number: 1,
            known: BTreeSet::new(),
            dates: Dates::new(now, boot),
            deleted: VecDeque::new(),
        }
    }

    /// Takes the lengths of its files, by their numbers. `read` gives up to so many of one's first bytes. Call it before
    /// any page is added.
    pub fn restore(&mut self, files: &BTreeMap<u64, u64>, mut read: impl FnMut(u64, u64) -> Vec<u8>) {
        for (&number, &bytes) in files.iter().rev() {
            let heading = file::read(&read(number, file::MAX_HEADING_BYTES)).0;
            if let Some(heading) = heading {
                self.dates.on_earlier(heading, || Some(file::read(&read(number, bytes)).1.last()?.at));
            }
            let segment = Segment { heading, bytes, pages: None, written: None, recalled_at: None };
            self.segments.insert(number, segment);
            self.next_number = self.next_number.max(number + 1);
        }
        let newest = self.segments.values().filter_map(|it| it.heading).map(|it| (it.cell, it.is_known));
        self.known =
            BTreeMap::from_iter(newest).into_iter().filter(|it| it.1).map(|(cell, _)| cell).collect();
    }

    pub fn set_size(&mut self, size: u64) {
        self.size = size;
    }

    /// The disk has so many bytes free. The ring leaves as many as it takes, so that it never crowds other files out.
    pub fn set_free_bytes(&mut self, free: u64) {
        self.room = self.bytes().saturating_add(free) / 2;
    }

    /// A judge has answered, which it does only if the wall clock agrees with its own.
    pub fn on_true_time(&mut self, now: Now) {
        self.dates.on_true_time(now);
        if let Some((&number, Segment { heading: Some(oldest), .. })) = self.segments.first_key_value()
            && now.wall.since(self.dates.date(*oldest, oldest.from)) > LONGEST_KEPT
        {
            self.remove(number);
        }
    }

    /// Takes what a [`crate::Sender`] has spooled, with the time of its last record.
    pub fn push(&mut self, cell: CellId, at: Mono, body: &[u8]) {
        self.add(self.dates.heading(cell, millis(at)), body);
    }

    /// For a page from before the present ones, whose sender's clock gave dates.
    pub fn push_dated(&mut self, cell: CellId, date: Mono, body: &[u8]) {
        self.known.remove(&cell);
        self.add(
            Heading { boot: DATED, origin_ms: 0, is_true: false, ..self.dates.heading(cell, millis(date)) },
            body,
        );
    }

    /// `heading` is for a segment that begins with this page.
    fn add(&mut self, heading: Heading, body: &[u8]) {
        if self.size == 0 {
            return;
        }
        let heading = Heading { is_known: self.known.contains(&heading.cell), ..heading };
        let most_bytes = (self.size / SEGMENTS).clamp(SEGMENT_BYTES.start, SEGMENT_BYTES.end);
        let takes_it = |it: &Segment| {
            it.bytes < most_bytes
                && it.heading.is_some_and(|own| heading == Heading { from: heading.from, ..own })
        };
        let number =
            self.open.get(&heading.cell).copied().filter(|it| self.segments.get(it).is_some_and(takes_it));
        let number = number.unwrap_or_else(|| self.begin_segment(heading));
        let segment = self.segments.get_mut(&number).expect("it is open");
        segment.bytes += (file::PAGE_OVERHEAD_BYTES + body.len()) as u64;
        segment.pages.get_or_insert_default().push(Page { at: heading.from, body: body.into() });
    }

    fn begin_segment(&mut self, heading: Heading) -> u64 {
        self.make_way();
        let (number, bytes) = (self.next_number, file::MAX_HEADING_BYTES);
        let (pages, written) = (Some(Vec::new()), Some(Written::default()));
        self.segments
            .insert(number, Segment { heading: Some(heading), bytes, pages, written, recalled_at: None });
        self.open.insert(heading.cell, number);
        self.next_number += 1;
        number
    }

    /// The age of a cell's first page, until an owner has heard or recalled that. A new owner looks back no further than
    /// its own start, so it must be told of the pages from before any owner ran. None while repeats still reach them.
    pub fn unweighed_age(&self, now: Mono, cell: CellId) -> Option<Duration> {
        let age = self.dates.present(now).since(self.unweighed_since(cell)?);
        (age.as_millis() as Ms > REPEAT_FOR_MS).then_some(age)
    }

    fn unweighed_since(&self, cell: CellId) -> Option<UnixMs> {
        let segments = self.segments.values().take_while(|_| !self.known.contains(&cell));
        let first = segments.filter_map(|it| it.heading).find(|heading| heading.cell == cell)?;
        Some(self.dates.date(first, first.from))
    }

    /// An owner hears the cell's new pages.
    pub fn on_ack(&mut self, now: Mono, cell: CellId) {
        if self.unweighed_age(now, cell).is_none() {
            self.known.insert(cell);
        }
    }

    /// An owner recalls the cell's pages from that date on.
    pub(crate) fn on_recall(&mut self, now: Mono, cell: CellId, from: UnixMs) {
        let longest = self.dates.present(now) - Duration::from_millis(LONGEST_UNWEIGHED_MS as u64);
        if self.unweighed_since(cell).is_some_and(|since| from <= since.max(longest)) {
            self.known.insert(cell);
        }
    }

    fn make_way(&mut self) {
        let most_unwritten = self.size / UNWRITTEN_PART;
        let most = self.size.min(self.room.max(most_unwritten));
        let (mut bytes, mut unwritten, mut gone) = (0, 0, Vec::new());
        for (&number, segment) in self.segments.iter().rev() {
            if let Some(written) = segment.written.filter(|_| segment.lacks_pages_on_disk()) {
                unwritten += segment.bytes.saturating_sub(written.bytes);
                if unwritten > most_unwritten {
                    gone.push(number);
                    continue;
                }
            }
            // A file takes a block at least.
            bytes += segment.bytes.max(SEGMENT_BYTES.start);
            gone.extend((bytes > most).then_some(number));
        }
        gone.into_iter().for_each(|number| self.remove(number));
    }

    fn remove(&mut self, number: u64) {
        // With no shell to do the chores, no segment has a file.
        let has_file = |it: &Segment| it.written.is_none_or(|written| written.bytes > 0);
        self.deleted.extend(self.segments.remove(&number).filter(has_file).map(|_| number));
    }

    /// None once the files are in step. A write is given again until it is done.
    pub fn next_chore(&mut self, now: Mono) -> Option<Chore> {
        if let Some(number) = self.deleted.pop_front() {
            return Some(Chore::Delete(number));
        }
        let (mut write, mut read, mut cached) = (None, None, 0);
        for (&number, segment) in &mut self.segments {
            segment.recalled_at.take_if(|at| now.since(*at) > CACHED_FOR);
            if segment.lacks_pages_on_disk() {
                write = write.or(Some(number));
            } else if segment.heading.is_none_or(|it| self.open.get(&it.cell) != Some(&number)) {
                segment.written = None;
                segment.pages.take_if(|_| segment.recalled_at.is_none());
                cached += usize::from(segment.pages.is_some());
                read = read.or((segment.pages.is_none() && segment.recalled_at.is_some()).then_some(number));
            }
        }
        read.filter(|_| cached < MOST_CACHED).map(Chore::Read).or_else(|| self.write(write?))
    }

    fn write(&self, number: u64) -> Option<Chore> {
        let Segment { heading, pages, written, .. } = &self.segments[&number];
        let (pages, written) = (pages.as_ref()?, (*written)?);
        let bytes = file::write(heading.filter(|_| written.bytes == 0), &pages[written.pages..]);
        let done = Written { pages: pages.len(), bytes: written.bytes + bytes.len() as u64 };
        Some(Chore::Write { number, offset: written.bytes, bytes, done })
    }

    pub fn on_written(&mut self, number: u64, done: Written) {
        match self.segments.get_mut(&number) {
            Some(segment) => segment.written = Some(done),
            None => self.deleted.push_back(number),
        }
    }

    pub fn on_read(&mut self, number: u64, bytes: &[u8]) {
        self.segments.get_mut(&number).into_iter().for_each(|it| it.pages = Some(file::read(bytes).1));
    }

    /// The date that a page would have which is added now.
    pub(crate) fn present(&self, now: Mono) -> UnixMs {
        self.dates.present(now)
    }

    pub fn bytes(&self) -> u64 {
        self.segments.values().map(|segment| segment.bytes).sum()
    }

    /// The date of its oldest page. Of the time before that it holds nothing.
    pub fn reaches_back_to(&self) -> Option<UnixMs> {
        self.segments.values().filter_map(|it| it.heading).map(|it| self.dates.date(it, it.from)).min()
    }

    /// Gives the pages with a cell's records of that time, in order, each with its date and the cursor after it. A cursor
    /// of 0 is the start. It breaks if `each` does, or at a segment that must be read first.
    pub(crate) fn read(
        &mut self,
        now: Mono,
        (cell, time): (CellId, Range<UnixMs>),
        cursor: u64,
        mut each: impl FnMut(u64, UnixMs, &[u8]) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        let (first, next_place) = (cursor >> PLACE_BITS, (cursor % (1 << PLACE_BITS)) as usize);
        let own = self.segments.range_mut(first..).filter_map(|(&number, segment)| {
            Some((number, segment.heading.filter(|heading| heading.cell == cell)?, segment))
        });
        let (mut own, dates) = (own.peekable(), &self.dates);
        while let Some((number, heading, segment)) = own.next() {
            if let Some((_, next_heading, next)) = own.peek_mut() {
                match dates.date(*next_heading, next_heading.from) {
                    from if from < time.start => continue,
                    from if from <= time.end => next.recalled_at = Some(now),
                    _ => {}
                }
            }
            segment.recalled_at = Some(now);
            let Some(pages) = &segment.pages else { return ControlFlow::Break(()) };
            let known = if number == first { next_place } else { 0 };
            for (place, page) in pages.iter().enumerate().skip(known.saturating_sub(1)) {
                let date = dates.date(heading, page.at);
                if place >= known && date >= time.start {
                    each(number << PLACE_BITS | (place as u64 + 1), date, &page.body)?;
                }
                // The first page that is dated later holds the last of that time.
                if date > time.end {
                    return ControlFlow::Continue(());
                }
            }
        }
        ControlFlow::Continue(())
    }
}

impl Segment {
    fn lacks_pages_on_disk(&self) -> bool {
        self.written.zip(self.pages.as_ref()).is_some_and(|(written, pages)| written.pages < pages.len())
    }
}

/// Files that are kept in memory, as in a simulation.
impl Ring {
    pub fn restore_from(&mut self, files: &BTreeMap<u64, Vec<u8>>) {
        let lengths = files.iter().map(|(&number, file)| (number, file.len() as u64)).collect();
        self.restore(&lengths, |number, most| files[&number].iter().copied().take(most as usize).collect());
    }

    pub fn do_chores_in(&mut self, now: Mono, files: &mut BTreeMap<u64, Vec<u8>>) {
        while let Some(chore) = self.next_chore(now) {
            match chore {
                Chore::Delete(number) => _ = files.remove(&number),
                Chore::Read(number) => self.on_read(number, files.get(&number).map_or(&[], |it| it)),
                Chore::Write { number, bytes, done, .. } => {
                    files.entry(number).or_default().extend(bytes);
                    self.on_written(number, done);
                }
            }
        }
    }
}

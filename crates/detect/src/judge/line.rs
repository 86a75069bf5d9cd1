//! How well one vantage is heard, and what it should be told about that.
//!
//! On a full host a note takes the place of a report, so asking for more can be what loses them. A vantage
//! is therefore not asked when that cannot help: when it sends all that it may, or its reports come too late.

use floodwatch_model::names::VantageId;
use floodwatch_model::note::{Hearing, is_in_pause};
use floodwatch_model::report::Report;

use crate::reporter::is_top_level_slot;

/// A vantage that sends in turn is due every third tick. This is two such reports missed.
const GAPS_BEATS: u8 = 7;
/// From here the judge asks in every beat, since its notes may be lost too.
const NOTHING_BEATS: u8 = 9;
/// From here it asks in every fourth, and then stops, since the vantage is probably down.
const DOUBT_BEATS: u8 = 30;
const GIVE_UP_BEATS: u8 = 80;
/// Behind a long queue it asks only this often, since no answer can come sooner.
const QUEUED_BEATS: u8 = 8;
/// Repetition is checked after this many reports. At about one a tick, a third as many would do.
const PLENTY_REPORTS: u8 = 16;
/// The reports of one pause arrive within this many beats, however long the queue that they stood in.
const PAUSE_BEATS: u8 = 6;
/// Two in five of the top level's reports show it. It is doubted after so many in a row that do not.
const TOP_REPORTS: u8 = 8;
/// A new witness uses the top level's slots for less than this, at any level.
const NEWS_BEATS: u8 = 5;
/// So many late reports in a row come from a queue, and not from a delay that varies.
const LATE_REPORTS: u8 = 3;

/// What holds for the whole cell in one beat.
#[derive(Clone, Copy, Debug)]
pub(super) struct Beat {
    /// The server has lately dropped datagrams itself.
    pub is_dropping: bool,
    pub hush_begins: bool,
    pub is_hushed: bool,
    /// Reports stand in a long queue.
    pub is_queued: bool,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Line {
    pub silent_beats: u8,
    /// Counts down from the last report that was sent in a pause.
    pub pause_beats: u8,
    /// And from a new witness's first.
    news_beats: u8,
    /// Counts down from the last report that showed the top level.
    top_reports: u8,
    late_reports: u8,
    reports: u8,
    /// Since `reports` was last reset.
    beats: u8,
}

impl Default for Line {
    /// A vantage that was never heard has no address to write to.
    fn default() -> Self {
        let [pause_beats, top_reports, news_beats, late_reports, reports, beats] = [0; _];
        Self { silent_beats: u8::MAX, pause_beats, top_reports, news_beats, late_reports, reports, beats }
    }
}

impl Line {
    pub fn on_report(&mut self, vantage: VantageId, report: &Report, last: &Report, is_late: bool) {
        if is_in_pause(report.end) {
            self.pause_beats = PAUSE_BEATS;
        }
        if last.anomalous.is_empty() && !report.anomalous.is_empty() {
            self.news_beats = NEWS_BEATS;
        }
        self.top_reports = if !report.repeating {
            0
        } else if self.news_beats == 0 && is_top_level_slot(vantage, report.end) {
            TOP_REPORTS
        } else {
            self.top_reports.saturating_sub(1)
        };
        self.late_reports = if is_late { self.late_reports.saturating_add(1) } else { 0 };
        self.silent_beats = 0;
        self.reports = self.reports.saturating_add(1);
    }

    pub fn is_up(&self) -> bool {
        self.silent_beats < GIVE_UP_BEATS
    }

    /// Whether the vantage sends this judge as many copies as it may.
    pub fn is_at_top(&self) -> bool {
        self.top_reports > 0
    }

    /// What the vantage needs to be told in this beat, if anything.
    pub fn on_beat(&mut self, repeating: bool, beat: Beat) -> Option<Hearing> {
        self.pause_beats = self.pause_beats.saturating_sub(1);
        self.news_beats = self.news_beats.saturating_sub(1);
        // All are told at once, since any that went on repeating would starve the rest.
        if beat.hush_begins && self.is_up() {
            return Some(self.stop_repeats());
        }
        // Reports that the judge dropped itself are not missed.
        self.silent_beats = self.silent_beats.saturating_add((!beat.is_dropping).into());
        self.beats = self.beats.saturating_add(1);
        let is_late = self.late_reports >= LATE_REPORTS;
        if is_late || beat.is_dropping || beat.is_hushed {
            let is_due = self.take_reports(PLENTY_REPORTS / if beat.is_queued { 2 } else { 4 }).is_some();
            return (is_due && (repeating || is_late)).then(|| self.stop_repeats());
        }
        match self.take_reports(PLENTY_REPORTS) {
            Some(often) => (repeating && often).then_some(Hearing::Plenty),
            None => self.ask(beat.is_queued),
        }
    }

    /// Under heavy loss, the reports that would show it to have left the top level take seconds to come.
    fn stop_repeats(&mut self) -> Hearing {
        self.top_reports = 0;
        Hearing::Overloaded
    }

    /// Once so many reports have come, starts a new count and says whether they came about once a beat.
    fn take_reports(&mut self, least: u8) -> Option<bool> {
        let often = (self.reports >= least).then_some(self.beats <= self.reports.saturating_add(2))?;
        (self.reports, self.beats) = (0, 0);
        Some(often)
    }

    fn ask(&self, is_queued: bool) -> Option<Hearing> {
        let period = match self.silent_beats {
            _ if self.is_at_top() => return None,
            GAPS_BEATS => return Some(Hearing::Gaps),
            ..NOTHING_BEATS | GIVE_UP_BEATS.. => return None,
            _ if is_queued => QUEUED_BEATS,
            ..DOUBT_BEATS => 1,
            _ => 4,
        };
        (self.silent_beats - NOTHING_BEATS).is_multiple_of(period).then_some(Hearing::Nothing)
    }
}

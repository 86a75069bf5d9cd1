//! Turns the times in an exporter's records into ages, so that its clock need not be right.

use super::fields::{Field, Fields, TimeUnit, Values};
use super::long_flows::{LEAST_TIMEOUT_MS, MAX_TIMEOUT_MS};
use super::message::Message;
use crate::timing::{MILLISECOND, Micros, SECOND};

const NTP_TO_UNIX_S: i64 = 2_208_988_800;
/// An estimate rests on the readings of the last one or two of these, so that a bad one is forgotten.
const WINDOW: Micros = 30 * SECOND;
/// The time of an export is known to about this, since its header has whole seconds.
const EXPORT_DOUBT_MS: i64 = 1500;
/// No cache keeps a flow for longer after its end.
const OLDEST_END_MS: i64 = 120_000;
/// Beyond any clock's error, and small enough that no sum overflows.
const ANY_AGE_MS: i64 = i64::MAX / 4;

#[derive(Default)]
pub struct Clock {
    unix: Offset,
    uptime: Offset,
    /// Whether its latest telling record had the flow's end in the place of its start.
    swaps_times: bool,
    /// By how much the newest end of any recent flow lay after its export, so usually less than zero.
    newest_end: Offset,
    /// Whether any flow has been exported within a cache's longest wait.
    has_been_prompt: bool,
    /// Whether any record has had a start before its end. Some exporters write one time in both fields.
    pub has_shown_duration: bool,
}

/// How far a remote clock is ahead of ours, in milliseconds. Every reading is a lower bound.
#[derive(Default)]
struct Offset {
    /// The highest in the present window, and in the one before.
    highest: Option<[i64; 2]>,
    lowest: [i64; 2],
    window_ends: Micros,
}

/// The exporter's clocks as one datagram left.
#[derive(Clone, Copy)]
pub struct ExportTime {
    unix_ms: i64,
    uptime_ms: Option<u32>,
}

/// How long before the export a flow began and ended, as far as its record says.
#[derive(Default)]
pub struct Times {
    start_ms: Option<i64>,
    end_ms: Option<i64>,
    /// What tells its start from another's, as it was written. `None` if the record has no credible one.
    pub written_start: Option<u64>,
}

impl Times {
    #[inline(always)]
    pub fn has_both(&self) -> bool {
        self.start_ms.is_some() && self.end_ms.is_some()
    }

    /// With no end, a flow lasted until its export. One that seems to end after that keeps its length.
    #[inline(always)]
    pub fn ages_ms(&self, is_single: bool) -> Option<[u32; 2]> {
        let end = self.end_ms.or(self.start_ms.map(|start| if is_single { start } else { 0 }))?;
        let start = self.start_ms.unwrap_or(end).max(end).saturating_sub(end.min(0));
        Some([start, end].map(|age| age.clamp(0, u32::MAX.into()) as u32))
    }
}

impl Clock {
    /// A header's Unix time is in whole seconds. The datagram that came soonest after a second began gives the rest.
    /// But a cache may always export at the same point of its second, which is then taken to be the middle.
    #[inline]
    pub fn on_message(&mut self, now: Micros, message: &Message) -> ExportTime {
        let unix_ms = self.unix.read(now, i64::from(message.unix_s) * 1000, EXPORT_DOUBT_MS);
        let doubt_ms = (1000 - self.unix.spread_ms()).max(0);
        ExportTime { unix_ms: unix_ms + doubt_ms / 2, uptime_ms: message.uptime_ms }
    }

    /// A time that is left zero says nothing.
    #[inline(always)]
    pub fn times(
        &mut self,
        now: Micros,
        export: ExportTime,
        unit: Option<TimeUnit>,
        fields: Fields,
        values: &Values,
    ) -> Times {
        let Some(unit) = unit else { return Times::default() };
        let is_given =
            |field| fields.has(field) && (values[field] != 0 || unit == TimeUnit::MicrosBeforeExport);
        let given = |field| is_given(field).then(|| values[field]);
        let (start, end) = (given(Field::Start), given(Field::End));
        let Some(newest) = end.or(start) else { return Times::default() };
        let ages = self.ages_ms(now, export, unit, [start.unwrap_or(newest), newest]);
        if let (Some(start), Some(end)) = (start, end)
            && self.are_swapped(ages, unit != TimeUnit::UptimeMs || export.uptime_ms.is_some())
        {
            let [start_ms, end_ms] = self.ages_ms(now, export, unit, [end, start]).map(Some);
            self.has_shown_duration = true;
            return Times { start_ms, end_ms, written_start: Some(end) };
        }
        let duration = Some(values[Field::DurationMs].min(u32::MAX.into()) as i64).filter(|&it| it > 0);
        let end_ms = end.map(|_| ages[1]).or(duration.map(|duration| ages[0].saturating_sub(duration)));
        let start_ms = start.map(|_| ages[0]).or(duration.map(|duration| ages[1].saturating_add(duration)));
        let start_ms = start_ms.filter(|&start| end_ms.is_none_or(|end| start >= end));
        self.has_shown_duration |= start_ms.zip(end_ms).is_some_and(|(start, end)| start > end);
        Times { start_ms, end_ms, written_start: start_ms.map(|_| start.unwrap_or(newest)) }
    }

    /// No cache holds all of its flows for longer than any timeout. If it always seems to, they are by another clock than its
    /// headers, and the newest end stands in for the time of the export.
    #[inline(always)]
    pub fn without_lag(&mut self, now: Micros, times: Times) -> Times {
        self.has_been_prompt |=
            times.end_ms.is_some_and(|end_ms| end_ms <= i64::from(MAX_TIMEOUT_MS) + EXPORT_DOUBT_MS);
        let Some(end_ms) = times.end_ms.filter(|_| !self.has_been_prompt) else { return times };
        let now_ms = (now / MILLISECOND) as i64;
        let lag_ms = now_ms - self.newest_end.read(now, now_ms - end_ms.clamp(0, ANY_AGE_MS), ANY_AGE_MS);
        let [start_ms, end_ms] = [times.start_ms, times.end_ms].map(|age| Some(age?.saturating_sub(lag_ms)));
        Times { start_ms, end_ms, ..times }
    }

    /// A start can lie after its end for two reasons. Some exporters swap the two fields in every record. Others have
    /// already begun the flow's next record, a moment after this one's last packet, and that start says nothing.
    /// A wide gap shows the first kind, and a record in the right order the second.
    ///
    /// No flow ends after its export. But the time of that is known only if the header has the flows' clock.
    #[inline(always)]
    fn are_swapped(&mut self, [start_age_ms, end_age_ms]: [i64; 2], is_export_dated: bool) -> bool {
        let gap_ms = end_age_ms.saturating_sub(start_age_ms);
        let is_credible =
            if is_export_dated { start_age_ms >= -EXPORT_DOUBT_MS } else { gap_ms <= OLDEST_END_MS };
        if gap_ms < 0 || is_credible && gap_ms >= LEAST_TIMEOUT_MS.into() {
            self.swaps_times = gap_ms > 0;
        }
        gap_ms > 0 && is_credible && self.swaps_times
    }

    #[inline(always)]
    fn ages_ms(&mut self, now: Micros, export: ExportTime, unit: TimeUnit, times: [u64; 2]) -> [i64; 2] {
        match unit {
            TimeUnit::UptimeMs => {
                let uptime = export.uptime_ms.unwrap_or_else(|| self.uptime_by(now, times[1] as u32));
                times.map(|time| uptime.wrapping_sub(time as u32).cast_signed().into())
            }
            TimeUnit::UnixS => times.map(|time| export.unix_ms - i64::from(time as u32) * 1000),
            TimeUnit::UnixMs => times.map(|time| export.unix_ms.saturating_sub_unsigned(time)),
            TimeUnit::Ntp => times.map(|time| {
                let seconds = i64::from(((time >> 32) as i64 - NTP_TO_UNIX_S) as u32);
                export.unix_ms - seconds * 1000 - ((i64::from(time as u32) * 1000) >> 32)
            }),
            TimeUnit::MicrosBeforeExport => times.map(|time| (time / 1000) as i64),
        }
    }

    /// IPFIX's header has no uptime, so the newest end of any flow stands in for it.
    fn uptime_by(&mut self, now: Micros, end: u32) -> u32 {
        let estimate = self.uptime.time(now);
        let unwrapped = estimate + i64::from(end.wrapping_sub(estimate as u32).cast_signed());
        self.uptime.read(now, unwrapped, OLDEST_END_MS) as u32
    }
}

impl Offset {
    /// The remote time now. A reading that is more than `slack_ms` behind means that the clock was set back.
    #[inline]
    fn read(&mut self, now: Micros, reading_ms: i64, slack_ms: i64) -> i64 {
        let offset = reading_ms - (now / MILLISECOND) as i64;
        let kept = self.highest.filter(|it| offset + slack_ms >= it[0].max(it[1]));
        let ([present, before], lowest) = kept.map_or(([offset; 2], [offset; 2]), |it| (it, self.lowest));
        let highest = if now < self.window_ends {
            self.lowest = [lowest[0].min(offset), lowest[1]];
            [present.max(offset), before]
        } else {
            self.window_ends = now + WINDOW;
            self.lowest = [offset, lowest[0]];
            [offset, present]
        };
        self.highest = Some(highest);
        self.time(now)
    }

    #[inline]
    fn spread_ms(&self) -> i64 {
        self.time(0) - self.lowest[0].min(self.lowest[1])
    }

    #[inline]
    fn time(&self, now: Micros) -> i64 {
        (now / MILLISECOND) as i64 + self.highest.map_or(0, |[present, before]| present.max(before))
    }
}

//! Turns the times in an exporter's records into ages, so that its clock need not be right.

use super::fields::TimeUnit;
use super::message::Message;
use crate::timing::{MILLISECOND, Micros, SECOND};

const NTP_TO_UNIX_S: i64 = 2_208_988_800;
/// An estimate rests on the readings of the last one or two of these, so that a bad one is forgotten.
const WINDOW: Micros = 30 * SECOND;

#[derive(Default)]
pub struct Clock {
    unix: Offset,
    uptime: Offset,
}

/// How far a remote clock is ahead of ours, in milliseconds. Every reading is a lower bound.
#[derive(Default)]
struct Offset {
    /// The highest in the present window, and in the one before.
    highest: Option<[i64; 2]>,
    window_ends: Micros,
}

/// The exporter's clocks as one datagram left.
#[derive(Clone, Copy)]
pub struct ExportTime {
    unix_ms: i64,
    uptime_ms: Option<u32>,
}

impl Clock {
    /// A header's Unix time is in whole seconds. The datagram that came soonest after a second began gives the rest.
    #[inline]
    pub fn on_message(&mut self, now: Micros, message: &Message) -> ExportTime {
        let unix_ms = self.unix.read(now, i64::from(message.unix_s) * 1000, 1500);
        ExportTime { unix_ms, uptime_ms: message.uptime_ms }
    }

    /// How long before the export a record's time lies. One that lies after it has no age.
    #[inline(always)]
    pub fn age_ms(&mut self, now: Micros, export: ExportTime, unit: TimeUnit, time: u64) -> u32 {
        let age = match unit {
            TimeUnit::UptimeMs => {
                // IPFIX's header has no uptime, so the newest time in any record stands in for it.
                let uptime = export
                    .uptime_ms
                    .unwrap_or_else(|| self.uptime.read(now, (time as u32).into(), 3_600_000) as u32);
                uptime.wrapping_sub(time as u32).cast_signed().into()
            }
            TimeUnit::UnixS => export.unix_ms - i64::from(time as u32) * 1000,
            TimeUnit::UnixMs => export.unix_ms.saturating_sub_unsigned(time),
            TimeUnit::Ntp => {
                let seconds = i64::from(((time >> 32) as i64 - NTP_TO_UNIX_S) as u32);
                export.unix_ms - seconds * 1000 - ((i64::from(time as u32) * 1000) >> 32)
            }
            TimeUnit::MicrosBeforeExport => (time / 1000) as i64,
        };
        age.clamp(0, u32::MAX.into()) as u32
    }
}

impl Offset {
    /// The remote time now. A reading that is more than `slack_ms` behind means that the clock was set back.
    #[inline]
    fn read(&mut self, now: Micros, reading_ms: i64, slack_ms: i64) -> i64 {
        let now_ms = (now / MILLISECOND) as i64;
        let offset = reading_ms - now_ms;
        let [present, before] =
            self.highest.filter(|it| offset + slack_ms >= it[0].max(it[1])).unwrap_or([offset; 2]);
        let highest = if now < self.window_ends {
            [present.max(offset), before]
        } else {
            self.window_ends = now + WINDOW;
            [offset, present]
        };
        self.highest = Some(highest);
        now_ms + highest[0].max(highest[1])
    }
}

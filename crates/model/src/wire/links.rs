//! A page of link reports: runs of vantages with consecutive numbers, and one byte for each that is calm.
//!
//! Several pages in a row read as one, so those that fit can share a datagram.

use std::hint::select_unpredictable;
use std::ops::Range;
use std::time::Duration;

use super::calm::MAX_HEAD_BYTES;
use super::{DropReason, MAX_BODY};
use crate::link::{Abstention, Level, LinkReport, Rise};
use crate::names::VantageId;

/// A run begins with its first vantage's number, and how many it holds.
const RUN_HEAD: usize = 5;
/// An age, the anomalous axes, the scores and the rises.
const LONGEST_ENTRY: usize = 8;
const AGE_STEP_MS: u64 = 9;
/// An entry's first byte is an age, an age plus this if scores follow, or an abstention plus twice this.
/// The highest age is past the lease, so it stands for all later ones.
const AGES: u8 = 120;
const ABSTENTIONS: [Abstention; 7] = [
    Abstention::NoSamples,
    Abstention::Learning,
    Abstention::Unreadable,
    Abstention::NoRate,
    Abstention::Sparse,
    Abstention::Slow,
    Abstention::Vanished,
];
/// The first byte of a router with a flow cache, if two more say how long ago it last showed all its traffic.
const DATED_CACHE: u8 = u8::MAX;
const LAG_STEP_MS: u64 = 100;
const QUIET: LinkReport = LinkReport::Voting { anomalous: 0, scores: 0, rises: [Rise::NONE; 2] };

/// Cuts a sorted roster into the fewest pages that fit whatever their vantages say.
pub fn pages(vantages: &[VantageId]) -> Vec<Range<usize>> {
    pages_after(0, vantages)
}

/// The same, for pages that begin with a head of up to `head_bytes`.
pub fn pages_after(head_bytes: usize, vantages: &[VantageId]) -> Vec<Range<usize>> {
    let (mut pages, mut start, mut used) = (Vec::new(), 0, 0);
    for (place, vantage) in vantages.iter().enumerate() {
        let follows = place > start && vantages[place - 1].0 + 1 == vantage.0;
        used += LONGEST_ENTRY + if follows { 0 } else { RUN_HEAD };
        if head_bytes + used > MAX_BODY {
            pages.push(start..place);
            (start, used) = (place, LONGEST_ENTRY + RUN_HEAD);
        }
    }
    pages.push(start..vantages.len());
    pages
}

/// Writes one of [`pages`]. `report` is asked by place in `vantages`, and gives an age with the report.
/// For a slow router that is the lag of its cache, or zero if none is known.
pub fn write(
    body: &mut [u8],
    vantages: &[VantageId],
    mut report: impl FnMut(usize) -> (Duration, LinkReport),
) -> usize {
    let (mut at, mut place) = (0, 0);
    let mut put = |bytes: &[u8]| {
        body[at..][..bytes.len()].copy_from_slice(bytes);
        at += bytes.len();
    };
    for run in vantages.chunk_by(|a, b| a.0 + 1 == b.0) {
        put(&run[0].0.to_le_bytes());
        put(&[run.len() as u8]);
        for _ in run {
            let (age, report) = report(place);
            let lag = || u16::try_from(age.as_micros().div_ceil(1000 * u128::from(LAG_STEP_MS)));
            // Rounded up, so that no lease is stretched.
            let age = (age.as_micros() as u64).div_ceil(1000 * AGE_STEP_MS).min(u64::from(AGES) - 1) as u8;
            match report {
                QUIET => put(&[age]),
                LinkReport::Voting { anomalous, scores, rises } => {
                    put(&[AGES + age, anomalous]);
                    put(&scores.to_le_bytes());
                    put(&rises.map(|rise| rise.0));
                }
                LinkReport::Abstaining(Abstention::Slow) if let Ok(lag @ 1..) = lag() => {
                    put(&[DATED_CACHE]);
                    put(&lag.to_le_bytes());
                }
                LinkReport::Abstaining(why) => put(&[2 * AGES + why as u8]),
            }
            place += 1;
        }
    }
    at
}

/// Adds one vantage's normal behind a page of `len` bytes, as a run of none, if there is room. Gives the new length.
pub fn add_level(body: &mut [u8], len: usize, vantage: VantageId, level: Level) -> usize {
    let Some(room) = body.get_mut(len..len + RUN_HEAD + 1) else { return len };
    room[..4].copy_from_slice(&vantage.0.to_le_bytes());
    room[4..].copy_from_slice(&[0, level.0]);
    len + room.len()
}

/// The most that one vantage's page adds to the relayed page that carries it: its length, and the page with a normal.
pub const MOST_CARRIED: usize = 1 + MAX_HEAD_BYTES + RUN_HEAD + LONGEST_ENTRY + RUN_HEAD + 1;

/// Gives the page of links, with its head, and the relayed page that follows it.
pub fn split_carried(body: &[u8]) -> Result<(&[u8], &[u8]), DropReason> {
    body.split_first().and_then(|(&len, rest)| rest.split_at_checked(len.into())).ok_or(DropReason::Malformed)
}

/// Hands each report to `each`, with its age in milliseconds. Those before a fault are handed over too.
#[inline]
pub fn read(body: &[u8], mut each: impl FnMut(VantageId, u64, LinkReport)) -> Result<(), DropReason> {
    read_with_lags(body, |vantage, age_ms, report, _| each(vantage, age_ms, report), |_, _| {})
}

/// As [`read`], but a slow router's report comes with the lag of its cache in milliseconds, if that is known.
/// `on_level` is given each normal.
///
/// Which vantages have scores follows no pattern that a processor can learn, so nothing branches on that.
#[inline]
pub fn read_with_lags(
    mut body: &[u8],
    mut each: impl FnMut(VantageId, u64, LinkReport, Option<u64>),
    mut on_level: impl FnMut(VantageId, Level),
) -> Result<(), DropReason> {
    while !body.is_empty() {
        let (&[first @ .., count], rest) =
            body.split_first_chunk::<RUN_HEAD>().ok_or(DropReason::Malformed)?;
        body = rest;
        if count == 0 {
            let &level = body.split_off_first().ok_or(DropReason::Malformed)?;
            on_level(VantageId(u32::from_le_bytes(first)), Level(level));
        }
        for offset in 0..u32::from(count) {
            let entry = u64::from_le_bytes(body.first_chunk().copied().unwrap_or_else(|| padded(body)));
            let code = entry as u8;
            let (len, age, report) = if code < 2 * AGES {
                let (is_quiet, scored) = (code < AGES, entry >> 8);
                let rest = select_unpredictable(is_quiet, 0, scored);
                let rises = ((rest >> 40) as u16).to_le_bytes().map(Rise);
                (
                    select_unpredictable(is_quiet, 1, LONGEST_ENTRY),
                    select_unpredictable(is_quiet, code, code.wrapping_sub(AGES)),
                    LinkReport::Voting { anomalous: rest as u8, scores: (rest >> 8) as u32, rises },
                )
            } else if code == DATED_CACHE {
                (3, 0, LinkReport::Abstaining(Abstention::Slow))
            } else {
                let why = ABSTENTIONS.get(usize::from(code - 2 * AGES)).ok_or(DropReason::Malformed)?;
                (1, 0, LinkReport::Abstaining(*why))
            };
            body = body.get(len..).ok_or(DropReason::Malformed)?;
            each(
                VantageId(u32::from_le_bytes(first).wrapping_add(offset)),
                u64::from(age) * AGE_STEP_MS,
                report,
                (code == DATED_CACHE).then(|| u64::from((entry >> 8) as u16) * LAG_STEP_MS),
            );
        }
    }
    Ok(())
}

#[cold]
fn padded(tail: &[u8]) -> [u8; 8] {
    std::array::from_fn(|at| tail.get(at).copied().unwrap_or(0))
}

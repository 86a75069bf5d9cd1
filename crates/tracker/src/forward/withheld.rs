//! The runs that a judge finds in time that it has not heard. Of that time it has only a few merged samples, which
//! misdate a flood, and a verdict cannot be taken back. So such a run waits for the senders' tapes, and takes its date
//! from those. If they have none, another judge has heard that time.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_model::run::{Period, Run, RunState, VectorSet};
use floodwatch_model::time::{CALM_BEFORE_CLEAR, LEASE, UnixMs};
use ipnet::IpNet;
use rustc_hash::FxHashMap;

use super::loss::Arrivals;
use super::received::Source;
use super::rise::IN_VAIN_AFTER_MS;
use super::tape::{CALM_MS, Deck};
use crate::report::Report;
use crate::time::{LATEST_MS, Ms};
use crate::tracker::Tracker;

/// While the judge is busy. Even the thinnest flood has ended by then if it is over, and one that goes on must be named.
const LONGEST_ACTIVE_MS: Ms = 15_000;
/// Neither long tapes nor liars delay the alarm of a flood that goes on by more than this.
const LONGEST_DELAY_MS: Ms = 3000;
const ON_TIME: Duration = Duration::from_millis(150);

#[derive(Default)]
pub struct Withheld {
    pub is_busy: bool,
    busy_at: Ms,
    /// When its server last had no quorum. No tape comes until it has one, and no verdict either.
    pub cut_off_at: Ms,
    arrivals: BTreeMap<Source, Arrivals>,
    /// Until then too many pages are lost for a tape to come soon.
    lossy_until: Ms,
    /// By number, each with the time at which it was found.
    runs: BTreeMap<u64, (Ms, Run)>,
    newest: Option<u64>,
    /// The numbers of such runs until they are closed, each with its date once it has been given out.
    dates: BTreeMap<u64, Option<UnixMs>>,
    /// When the floods on the tapes began, and when the last of them was played.
    onsets: FxHashMap<Option<IpNet>, Vec<(VectorSet, UnixMs)>>,
    played_at: Ms,
}

fn goes_on(run: &Run) -> bool {
    run.is_active() && run.confirmed_at <= run.last_seen_at + CALM_BEFORE_CLEAR
}

fn is_patchy(run: &Run, live: &Tracker) -> bool {
    !run.is_slow && (!goes_on(run) || began_unheard(run, live))
}

/// Whether an honest witness was not heard at its onset, or those that were are too few to confirm it.
fn began_unheard(run: &Run, live: &Tracker) -> bool {
    let unheard =
        live.unheard_witnesses(run, Period { from: run.first_seen_at - LEASE, until: run.first_seen_at });
    let liars = live.liars_of(run).unwrap_or(0);
    // Liars must not delay an alarm that is on time.
    let is_late = run.first_seen_at + ON_TIME < run.confirmed_at;
    unheard > liars || unheard > 0 && is_late && run.routers as usize <= unheard + liars
}

impl Withheld {
    pub fn on_page(&mut self, now: Ms, source: Source, number: u32) {
        if self.arrivals.entry(source).or_default().shows_loss(now, number) {
            self.lossy_until = now + IN_VAIN_AFTER_MS;
        }
    }

    pub fn on_played(&mut self, now: Ms, run: &Run) {
        if !matches!(run.state, RunState::Absent { .. }) {
            self.onsets.entry(run.victim).or_default().push((run.vectors, run.first_seen_at));
        }
        self.played_at = now;
    }

    pub fn delays_an_alarm(&self) -> bool {
        self.runs.values().any(|(_, run)| goes_on(run))
    }

    /// Takes out the runs that must wait, and adds those that have.
    pub fn sift(&mut self, now: Ms, live: &Tracker, deck: &Deck, reports: &mut Vec<Report>) {
        if self.is_busy {
            self.busy_at = now;
        }
        let known = self.newest;
        reports.retain(|report| {
            let Report::Run(run) = report else { return true };
            let number = run.id.number;
            self.newest = self.newest.max(Some(number));
            let is_new = Some(number) > known && !matches!(run.state, RunState::Absent { .. });
            let found_at = self.runs.get(&number).map(|(at, _)| *at);
            let found_at = found_at.or((is_new && (self.is_busy || is_patchy(run, live))).then_some(now));
            self.runs.extend(found_at.map(|at| (number, (at, run.clone()))));
            found_at.is_none()
        });
        let delay_ms = if now < self.lossy_until { 0 } else { LONGEST_DELAY_MS };
        let due = self.runs.extract_if(.., |_, (found_at, run)| {
            let (longest_ms, for_tapes_ms) =
                if goes_on(run) { (LONGEST_ACTIVE_MS, delay_ms) } else { (LATEST_MS, CALM_MS) };
            let may_lack_one = run.witnesses.iter().any(|it| deck.may_lack_tape_of(now, it.vantage));
            let awaits_tapes = (deck.has_more_to_tell() || may_lack_one)
                && (*found_at <= self.busy_at || is_patchy(run, live))
                && now < self.busy_at.max(self.cut_off_at).max(*found_at) + for_tapes_ms;
            !(self.is_busy || awaits_tapes) || now >= self.cut_off_at.max(*found_at) + longest_ms
        });
        for (number, (_, run)) in due {
            self.dates.insert(number, None);
            reports.push(Report::Run(run));
        }
        for report in reports {
            if let Report::Run(run) = report {
                self.date(run);
            }
        }
        if now > self.played_at + CALM_MS && self.runs.is_empty() {
            self.onsets = FxHashMap::default();
        }
    }

    /// Its few samples may reach back into an earlier flood. If its own began earlier, the tapes' run says so.
    fn date(&mut self, run: &mut Run) {
        let Some(date) = self.dates.get_mut(&run.id.number) else { return };
        let onsets = self.onsets.get(&run.victim).into_iter().flatten();
        let own =
            onsets.filter(|&&(vectors, at)| !(vectors & run.vectors).is_empty() && at <= run.last_seen_at);
        run.first_seen_at =
            *date.get_or_insert_with(|| own.map(|it| it.1).fold(run.first_seen_at, UnixMs::max));
        if !run.is_active() {
            self.dates.remove(&run.id.number);
        }
    }
}

//! From one region's findings to its next verdict and its lease.
//!
//! What is owed is a function of the findings and the ledger's head, and is worked out again whenever
//! either changes. A proposal names the slot after that head, so one made from a stale head loses its
//! slot, and is judged afresh against the verdict that won. That is why a healed server raises no
//! ghost: a flood is owed an alarm only if it was seen after the last recorded clear.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_model::finding::Finding;
use floodwatch_model::names::{CellName, RegionName};
use floodwatch_model::time::{CALM_BEFORE_CLEAR, Epoch, LEASE, Mono, Now, UnixMs};
use floodwatch_model::verdict::{Evidence, Ruling, Verdict};

use crate::clock::{ReportClock, Time};
use crate::floods::{self, Flood, Floods};
use crate::status::{Lease, Reason, is_alarm};

/// How long a region still reads clear after a flood is seen, while the alarm is being recorded.
/// Without it every onset would blink unknown for the length of a commit.
const RECORDING_GRACE: Duration = Duration::from_millis(500);
/// The least time between two verdicts that add targets to an alarm that has some.
const TARGETS_INTERVAL: Duration = Duration::from_millis(500);
/// How far ahead of the time an epoch can be, since each verdict takes a tick of its own.
const EPOCH_SLACK: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub(crate) struct Region {
    name: RegionName,
    /// For each configured cell, its unexpired clear findings merged over judges and ticks.
    calm: BTreeMap<CellName, Option<Finding>>,
    floods: Floods,
    clock: ReportClock,
    /// When this server learned of the head, which can be long after its epoch.
    recorded: Mono,
}

impl Region {
    pub(crate) fn new(name: RegionName, cells: impl Iterator<Item = CellName>) -> Self {
        let calm = cells.map(|cell| (cell, None)).collect();
        Self {
            name,
            calm,
            floods: Floods::default(),
            clock: ReportClock::default(),
            recorded: Mono::default(),
        }
    }

    /// Takes a finding straight from its judge. A flood counts even in a cell that this server's
    /// configuration does not have yet.
    pub(crate) fn on_finding(&mut self, now: Now, finding: &Finding) {
        self.clock.observe(finding.seen, now.mono);
        match (finding.ruling, self.calm.get_mut(&finding.cell)) {
            (Ruling::Attack, _) => self.floods.add(finding, finding.seen),
            (Ruling::Clear, Some(Some(calm))) => extend_calm(calm, finding),
            (Ruling::Clear, Some(calm)) => *calm = Some(finding.clone()),
            (Ruling::Clear, None) => {}
        }
    }

    /// Takes a flood that another server kept. It may be of any age, so it says nothing about the time.
    pub(crate) fn on_relayed(&mut self, flood: &Finding) {
        if flood.ruling == Ruling::Attack {
            self.floods.add(flood, flood.since);
        }
    }

    pub(crate) fn on_recorded(&mut self, now: Mono) {
        self.recorded = now;
    }

    pub(crate) fn time(&self, now: Now) -> Option<Time> {
        self.clock.read(now)
    }

    /// Drops the leases that have run out, so that no clock can revive them, and the floods that a
    /// closed alarm covers or that were stamped before the vantages' clocks were set back.
    pub(crate) fn expire(&mut self, now: Now, head: Option<&Verdict>) {
        if let Some(time) = self.time(now) {
            for calm in self.calm.values_mut() {
                calm.take_if(|calm| calm.valid_until <= time.now);
            }
            self.floods.retain(|flood| flood.seen <= time.now + LEASE);
        }
        if !is_alarm(head) {
            let covered = self.covered(now, head);
            self.floods.retain(|flood| flood.seen > covered);
        }
    }

    /// When `head` was decided. None if that is in the future, as after the vantages' clocks are set back.
    fn decided(&self, now: Now, head: Option<&Verdict>) -> Option<UnixMs> {
        let decided = head.map_or(UnixMs(0), |head| head.epoch.start());
        self.time(now).is_none_or(|time| decided <= time.now + EPOCH_SLACK).then_some(decided)
    }

    /// Up to when floods are covered by `head`. An epoch in the future must not hide fresh ones.
    fn covered(&self, now: Now, head: Option<&Verdict>) -> UnixMs {
        match is_alarm(head) {
            true => UnixMs(u64::MAX),
            false => {
                self.decided(now, head).or(self.time(now).map(|time| time.now - LEASE)).unwrap_or_default()
            }
        }
    }

    /// The floods that no recorded alarm overlaps.
    fn unrecorded(&self, now: Now, head: Option<&Verdict>) -> impl Iterator<Item = &Flood> {
        let covered = self.covered(now, head);
        self.floods.iter().filter(move |flood| flood.whole.seen > covered)
    }

    /// The unrecorded floods, as [`Self::on_relayed`] takes them.
    pub(crate) fn to_relay(&self, now: Now, head: Option<&Verdict>) -> impl Iterator<Item = Finding> {
        let covered = self.covered(now, head);
        self.unrecorded(now, head).map(move |flood| flood.relayed(covered))
    }

    /// The floods whose leases have not run out.
    fn ongoing(&self, now: Now) -> impl Iterator<Item = &Flood> {
        let time = self.time(now).map_or(now.wall, |time| time.now);
        self.floods.iter().filter(move |flood| flood.whole.valid_until > time)
    }

    /// The verdict that should follow `head`, if any.
    pub(crate) fn owed(&self, now: Now, head: Option<&Verdict>) -> Option<Verdict> {
        let (status, seen, evidence) = match head {
            Some(alarm) if alarm.status == Ruling::Attack => {
                self.more_targets(now, alarm).or_else(|| self.clear(now, head))?
            }
            Some(_) => self.alarm(now, head)?,
            None => self.alarm(now, head).or_else(|| self.clear(now, head))?,
        };
        let (seq, epoch) = head.map_or((1, Epoch(0)), |head| (head.seq + 1, Epoch(head.epoch.0 + 1)));
        Some(Verdict::plain(self.name.clone(), seq, epoch.max(seen.epoch()), status, evidence))
    }

    /// Dated and described by the first finding at hand, however long the ledger was away.
    fn alarm(&self, now: Now, head: Option<&Verdict>) -> Option<(Ruling, UnixMs, Evidence)> {
        let floods: Vec<_> = self.unrecorded(now, head).collect();
        let since = floods.iter().map(|flood| flood.whole.since).min()?;
        let covered = self.covered(now, head);
        let measured = floods.iter().map(|flood| flood.first_after(covered).at).min()?;
        let evidence = floods::evidence(&floods, |flood| flood.first_after(covered), measured, None);
        Some((Ruling::Attack, floods::date(since, measured), evidence))
    }

    fn more_targets(&self, now: Now, alarm: &Verdict) -> Option<(Ruling, UnixMs, Evidence)> {
        let named = &alarm.evidence.targets;
        let news =
            |flood: &Flood| flood.whole.evidence.targets.iter().any(|t| named.binary_search(t).is_err());
        let rest = if named.is_empty() { Duration::ZERO } else { TARGETS_INTERVAL };
        let due = self.decided(now, Some(alarm)).unwrap_or_default() + rest;
        let rested = self.time(now)?.now >= due && now.mono.since(self.recorded) >= rest;
        if !(named.is_empty() || rested) || named.len() >= floods::MAX_TARGETS || !self.ongoing(now).any(news)
        {
            return None;
        }
        let floods: Vec<_> = self.ongoing(now).collect();
        let seen = floods.iter().map(|flood| flood.whole.seen).max()?;
        let measured = floods.iter().map(|flood| flood.latest.at).max()?;
        let evidence = floods::evidence(&floods, |flood| &flood.latest, measured, Some(&alarm.evidence));
        // A flood that ended during the rest is named all the same, as it was last seen.
        Some((Ruling::Attack, seen.max(due), evidence))
    }

    /// Any judge's attack finding restarts the wait, so one that hears less overrules no one. The
    /// ledger records a clear only when a majority of its members owe one. A region's first
    /// clear ends no alarm, so it need not wait.
    fn clear(&self, now: Now, alarm: Option<&Verdict>) -> Option<(Ruling, UnixMs, Evidence)> {
        self.calm_lease(self.time(now)?).ok()?;
        let cells = self.calm.values().flatten();
        let seen = cells.clone().map(|calm| calm.seen).min()?;
        let disturbances =
            self.floods.iter().map(|flood| flood.whole.seen).chain(cells.clone().map(|calm| calm.since));
        let calm_since = disturbances.fold(self.decided(now, alarm).unwrap_or_default(), UnixMs::max);
        (alarm.is_none() || seen >= calm_since + CALM_BEFORE_CLEAR)
            .then(|| (Ruling::Clear, seen, floods::sum(cells.map(|calm| &calm.evidence))))
    }

    /// The shortest of the cells' leases, or a cell that has none.
    fn calm_lease(&self, time: Time) -> Result<UnixMs, &CellName> {
        self.calm.iter().try_fold(UnixMs(u64::MAX), |shortest, (cell, calm)| match calm {
            Some(calm) if calm.valid_until > time.now => Ok(shortest.min(calm.valid_until)),
            _ => Err(cell),
        })
    }

    /// How long the findings let `head` stand as the status, if the ledger's majority does for
    /// `confirmed_for`. An open alarm stands on calm findings too, until its clear is recorded.
    pub(crate) fn lease(
        &self,
        now: Now,
        head: Option<&Verdict>,
        confirmed_for: Duration,
        explain: impl Fn(&CellName) -> Reason,
    ) -> Lease {
        let Some(time) = self.time(now) else {
            return Err(self.calm.keys().next().map_or(Reason::CatchingUp, explain));
        };
        let calm = self.calm_lease(time);
        let until = if is_alarm(head) {
            match self.ongoing(now).map(|flood| flood.whole.valid_until).max() {
                Some(flooded) => flooded.max(calm.unwrap_or(flooded)),
                None => calm.map_err(explain)?,
            }
        } else if let Some(since) = self.unrecorded(now, head).map(|flood| flood.whole.since).min() {
            let grace = calm.ok().min(Some(since.max(self.covered(now, head)) + RECORDING_GRACE));
            grace.filter(|&until| until > time.now).ok_or(Reason::AlarmPending)?
        } else {
            calm.map_err(explain)?
        };
        head.ok_or(Reason::NoVerdict)?;
        Some(until.min(time.floor + confirmed_for)).filter(|&until| until > time.now).ok_or(Reason::NoQuorum)
    }
}

/// Calm that leases cover without a gap is one stretch, whichever judges found it.
fn extend_calm(calm: &mut Finding, finding: &Finding) {
    let (earlier, later) = if finding.seen > calm.seen { (&*calm, finding) } else { (finding, &*calm) };
    let since = if later.since <= earlier.valid_until { earlier.since.min(later.since) } else { later.since };
    *calm = Finding { since, valid_until: calm.valid_until.max(finding.valid_until), ..later.clone() };
}

//! What the judges' notes mean for the links.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_model::link::Alarm;
use floodwatch_model::time::{LEASE, Mono};
use floodwatch_model::wire::note::{Maintenance, Note, Relearn};
use floodwatch_score::Link;

use super::{Links, Vantage};

/// Twice the time between notes.
const OPEN_WORD_LIFE: Duration = Duration::from_millis(500);
/// A judge without a quorum is believed only once so many questions have had no better answer.
const NOTES_AWAITED: u32 = 4;
/// An order to relearn that is given again so soon, as to a second server, counts once.
const SAME_ORDER_MS: u64 = 1000;

#[derive(Clone, Copy, Default)]
pub(super) struct Notes {
    /// The judges' word, and when they gave it.
    alarm: Option<(Alarm, Mono)>,
    relearned: Option<Relearn>,
    /// When a judge with a quorum last answered, or any first did.
    quorum_heard: Option<Mono>,
}

impl Notes {
    pub fn lacks_alarm(&self) -> bool {
        self.alarm.is_none()
    }

    pub fn is_alarm_open(&self, now: Mono) -> bool {
        self.alarm.is_some_and(|(alarm, at)| alarm != Alarm::Closed && now.since(at) < OPEN_WORD_LIFE)
    }

    /// One judge's word that an alarm is open outlasts another's that lags behind.
    fn is_news(&self, now: Mono, alarm: Alarm) -> bool {
        self.alarm.is_none_or(|(known, at)| match alarm.cmp(&known) {
            Ordering::Less => now.since(at) >= LEASE,
            Ordering::Equal => now.since(at) >= LEASE / 4,
            Ordering::Greater => true,
        })
    }

    fn is_new(&self, order: &Relearn) -> bool {
        self.relearned.is_none_or(|last| {
            order.at.0.abs_diff(last.at.0) > SAME_ORDER_MS || (order.is_forced && !last.is_forced)
        })
    }
}

impl Links {
    /// Whether the note brings a new order to relearn by force.
    pub fn is_forced_by(&self, note: &Note) -> bool {
        note.relearn.is_some_and(|order| order.is_forced && self.notes.is_new(&order))
    }

    /// Says whether the rest of the note is to be believed too.
    pub fn on_note(&mut self, now: Mono, note: &Note) -> bool {
        for &(vantage, level) in &note.levels {
            self.link_of(vantage).into_iter().for_each(|link| link.recall(level));
        }
        if let Some(alarm) = note.alarm.filter(|&alarm| self.notes.is_news(now, alarm)) {
            self.notes.alarm = Some((alarm, now));
            for Vantage { link, .. } in &mut self.vantages {
                link.set_alarm(now, alarm);
                note.median.into_iter().for_each(|median| link.share_floor(self.roster, median));
            }
        }
        if !note.is_cut_off {
            self.follow_maintenance(now, &note.maintenance);
        }
        if let Some(ordered) = note.relearn.filter(|order| self.notes.is_new(order)) {
            self.notes.relearned = Some(ordered);
            let relearn = if ordered.is_forced { Link::force_relearn } else { Link::relearn };
            self.vantages.iter_mut().for_each(|vantage| relearn(&mut vantage.link));
        }
        if !note.is_cut_off {
            self.spells.on_note(now, note, self.note_period(), self.routers.len());
        }
        let since = self.notes.quorum_heard.get_or_insert(now);
        if !note.is_cut_off {
            *since = now;
        }
        !note.is_cut_off || now.since(*since) >= self.note_period() * NOTES_AWAITED
    }

    fn follow_maintenance(&mut self, now: Mono, told: &Maintenance) {
        let mut ends = BTreeMap::from_iter(self.out.keys().map(|&vantage| (vantage, now)));
        told.update(now, &mut self.out);
        ends.extend(&self.out);
        for (vantage, until) in ends {
            self.link_of(vantage).into_iter().for_each(|link| link.set_maintenance(until));
        }
    }
}

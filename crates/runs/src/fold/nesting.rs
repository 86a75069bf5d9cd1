//! Rule 4: how attacks on one victim bear on another's.
//!
//! A victim inside a wider attack is an attack of its own, and is only labelled. There are two exceptions, in which
//! both attacks would be the same packets: another owner's narrower name for a carpet, and a flood on whole links that
//! victims explain. Those are recorded only for the time that the other attack does not cover.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::ids::GroupId;
use floodwatch_model::run::{Period, Run};
use floodwatch_model::time::UnixMs;
use floodwatch_record::folded::{Admission, HeldRun, Victim, VictimEdit};
use floodwatch_record::{Begin, Key};
use ipnet::IpNet;

use super::MIN_REMEMBERED;
use super::context::Context;
use super::continuation::flood_onset;
use super::leg::{JOIN_WITHIN, LONGEST_CALM, sure_last_sight};
use super::senders::Senders;
use super::timeline::{Cover, FOR_EVER};
use super::verdict::Draft;
use crate::LIVE_FOR;

/// A victim's attack explains a flood on whole links if they began this close together.
const COINCIDENCE: Duration = Duration::from_secs(5);
/// So many of the attacks that ended last, and of the open ones that could explain such a flood, are asked.
const MAX_ASKED: usize = 4096;

/// The time in which a victim's attack must begin to explain a flood on whole links with this onset.
pub(super) fn coinciding_with(onset: UnixMs) -> Period {
    Period { from: onset - COINCIDENCE, until: onset + COINCIDENCE }
}

/// What is recorded, with the verdict that is being drafted.
#[derive(Clone, Copy)]
pub(super) struct Recorded<'a> {
    pub context: &'a Context<'a>,
    pub draft: &'a Draft<'a>,
    /// Of the victims that this fold has looked at, in order. Whole links are looked at last.
    pub edits: &'a [(Victim, VictimEdit)],
}

impl Recorded<'_> {
    /// Whether any victim has a flood, even one that has come with this fold and waits to be recorded.
    pub(super) fn has_victims(self) -> bool {
        let are_refused = |runs: &[Arc<HeldRun>]| {
            !runs.is_empty() && runs.iter().all(|it| it.admission == Admission::Refused)
        };
        let edited = self
            .edits
            .iter()
            .filter(|(_, edit)| !matches!(edit, VictimEdit::Changed { put, .. } if are_refused(put)));
        let held = self.context.folds().victims().iter().filter(|(_, state)| !are_refused(&state.runs));
        self.draft.open_count() > 0
            || held.map(|(victim, _)| victim).chain(edited.map(|(victim, _)| victim)).any(Option::is_some)
    }

    /// Of an attack that was open before this verdict, or begins in it.
    fn cover(self, key: Key) -> Cover {
        let open =
            || Cover { period: Period { from: self.began(key), until: FOR_EVER }, calm: Duration::ZERO };
        self.draft.ended().get(&key).map_or_else(open, Cover::from)
    }

    /// When its flood is known to have begun. That may be earlier than any verdict says yet.
    fn began(self, key: Key) -> UnixMs {
        let Begin { victim, began, .. } = *self.draft.attack(key);
        let place = self.edits.binary_search_by_key(&victim, |(victim, _)| *victim);
        let progress = match place.map(|place| &self.edits[place]) {
            Ok((_, VictimEdit::Changed { progress, .. })) => Some(progress),
            _ => self.context.folds().victims().get(&victim).map(|state| &state.progress),
        };
        let is_old = self.context.state.open().contains_key(&key);
        progress.and_then(|it| it.attack).filter(|_| is_old).map_or(began, |it| it.from.min(began))
    }

    /// The attacks on wider prefixes, open and ended.
    fn around(self, victim: IpNet) -> impl Iterator<Item = (Victim, Key, Cover)> {
        let recent =
            self.draft.around(victim).map(move |key| (self.draft.attack(key).victim, key, self.cover(key)));
        recent.chain(
            self.context
                .folds()
                .ended()
                .around(victim)
                .map(|attack| (attack.victim, attack.key, attack.into())),
        )
    }

    /// The narrowest wider attack that went on during this flood.
    pub(super) fn within(self, victim: Victim, flooded: Period) -> Option<Key> {
        let victim = victim?;
        // An open attack's end may only be waiting for its verdict.
        let was_over = |wider: &Victim| {
            let is_before =
                |held: &Arc<HeldRun>| held.run.calm().is_some_and(|calm| calm.until < flooded.from);
            let state = self.context.folds().victims().get(wider);
            flooded.from != FOR_EVER && state.is_some_and(|state| state.runs.iter().all(is_before))
        };
        let during = self
            .around(victim)
            .filter(|(wider, _, cover)| cover.period.overlaps(flooded) && !was_over(wider));
        let (wider, key, _) =
            during.max_by_key(|&(wider, key, _)| (wider.map(|net| net.prefix_len()), key))?;
        self.context.roster.share_a_prefix(wider?, victim).then_some(key)
    }

    /// The times in which the carpet stands for its narrower name.
    pub(super) fn covers_of_carpet(self, carpet: IpNet, alias: IpNet) -> Vec<Cover> {
        self.around(alias).filter(|&(wider, ..)| wider == Some(carpet)).map(|(.., cover)| cover).collect()
    }

    /// The times for which the region that the run's cell has moved to, or from, has its victim's floods already.
    pub(super) fn covers_in_other_region(self, run: &Run) -> Vec<Cover> {
        let Some(region) = self.context.other_region_of(run) else { return Vec::new() };
        let folds = self.context.ledger.region(region).folds();
        let open = folds.victims().get(&run.victim).and_then(|state| state.progress.attack);
        let open = open.map(|it| Cover { period: Period { until: FOR_EVER, ..it }, calm: Duration::ZERO });
        folds.ended().on(run.victim, run.first_seen_at).map(Cover::from).chain(open).collect()
    }

    /// The times in which victims' attacks explain this run on whole links. One that began at another time must come
    /// through a good share of the links' witnesses: a quarter for their attack not to begin, and half for it to end.
    pub(super) fn covers_of_links(
        self,
        held: &HeldRun,
        all: &[Arc<HeldRun>],
        open: Option<Period>,
        stopped_by: Option<UnixMs>,
    ) -> Vec<Cover> {
        let (run, is_open) = (&held.run, open.is_some());
        let mut cells = BTreeMap::new();
        for other in all {
            let routers: &mut u32 = cells.entry(other.run.group).or_default();
            *routers = other.run.routers.max(*routers);
        }
        let enough = cells.into_values().fold(0, u32::saturating_add) / if is_open { 2 } else { 4 };
        let onset = coinciding_with(run.first_seen_at);
        let inherited = Some(coinciding_with(flood_onset(held))).filter(|&earlier| earlier != onset);
        let onsets = inherited.into_iter().chain([onset]);
        let coincides =
            |cover: &Cover| onsets.clone().any(|it| (it.from..=it.until).contains(&cover.period.from));

        let index = self.context.state.open_index();
        let older = onsets.clone().flat_map(|onset| self.context.begun_in(onset).take(MAX_ASKED));
        let older = older.chain(index.through(enough).take(MAX_ASKED));
        let recent = older.chain(self.draft.begun()).filter(|&key| self.draft.attack(key).victim.is_some());
        let recent = recent.map(|key| (self.heard_cover(key), self.draft.profile(key).routers));
        // A run that has outlasted all but the last ended attacks was held against the others in their own time. One that
        // has only just come, or still waits, is held against as many as are sure to be remembered.
        let links =
            self.context.folds().victims().get(&None).filter(|it| it.progress.waiting_since.is_none());
        let was_held = links.is_some_and(|it| it.runs.iter().any(|other| other.run.id == run.id));
        let most_asked = if was_held { MAX_ASKED } else { MIN_REMEMBERED - MAX_ASKED };
        let ended = self.context.folds().ended().iter().rev();
        let settled_until = ended.clone().skip(most_asked).take(MAX_ASKED).map(|it| it.flooded.until).max();
        let settled_until = settled_until.filter(|&until| until < stopped_by.unwrap_or(FOR_EVER));
        let ended =
            ended.take(if settled_until.is_some() { most_asked } else { usize::MAX }).filter(|attack| {
                attack.victim.is_some()
                    && attack.flooded.from <= stopped_by.map_or(FOR_EVER, |at| at + LONGEST_CALM)
            });
        let before_folds = self.context.state.spans().filter(|span| span.victim.is_some());
        let asked = recent.chain(ended.map(|attack| (attack.into(), attack.routers)));
        let asked = asked.chain(before_folds.map(|span| (span.into(), 0)));
        let explaining = asked.filter(|(cover, routers)| {
            cover.period.until >= onset.from && (coincides(cover) || *routers >= enough)
        });
        // The victim was only confirmed later, so the time before it is no attack of its own.
        let from_onset = |(mut cover, _): (Cover, u32)| {
            if coincides(&cover) && !is_open {
                cover.period.from = onset.from;
            }
            // An attack stands for a past flood on whole links for as long as it was open.
            let open_until = cover.period.until + cover.calm;
            if !is_open && stopped_by.is_some_and(|at| at <= open_until) {
                cover.period.until = open_until;
            }
            cover
        };
        let settled = settled_until.map(|until| Cover {
            period: Period { from: UnixMs(0), until: open.map_or(until, |open| until.min(open.from)) },
            calm: Duration::ZERO,
        });
        let mut covers = Vec::from_iter(settled);
        for cover in explaining.map(from_onset) {
            // In a campaign the first one mostly covers the whole run.
            if cover.period.from <= run.first_seen_at && cover.period.until == FOR_EVER {
                return vec![cover];
            }
            covers.push(cover);
        }
        covers
    }

    /// An attack that only silence holds open explains nothing after its flood was last heard. An owner that has died
    /// may have heard it, and reported the links, for as long as it counted as live.
    fn heard_cover(self, key: Key) -> Cover {
        let (cover, folds) = (self.cover(key), self.context.folds());
        let is_old = self.context.state.open().contains_key(&key) && cover.period.until == FOR_EVER;
        let Some(state) = folds.victims().get(&self.draft.attack(key).victim).filter(|_| is_old) else {
            return cover;
        };
        let unowned = &state.progress.handovers;
        let is_followed = |held: &Arc<HeldRun>| held.run.is_active() && !unowned.contains(&held.run.id);
        if unowned.is_empty() || state.runs.iter().any(is_followed) {
            return cover;
        }
        let senders = Senders::new(folds, folds.position().uptime);
        let until = state
            .runs
            .iter()
            .map(|held| sure_last_sight(held, &senders))
            .fold(cover.period.from, UnixMs::max);
        let active = state.runs.iter().filter(|held| held.run.is_active());
        let unsure = active.map(|held| (senders.active_at(held) + LIVE_FOR).since(until));
        Cover { period: Period { until, ..cover.period }, calm: unsure.fold(JOIN_WITHIN, Duration::max) }
    }
}

/// Whether the run is a narrower name for the carpet that other owners follow with these runs.
pub(super) fn is_alias(run: &Run, carpet_runs: &[Arc<HeldRun>]) -> bool {
    let leg = || carpet_runs.iter().map(|held| &held.run).filter(|other| other.group == run.group);
    let is_same_flood = |other: &Run| {
        !(other.vectors & run.vectors).is_empty()
            && other.first_seen_at <= run.first_seen_at + JOIN_WITHIN
            && run.first_seen_at <= other.first_seen_at + JOIN_WITHIN
    };
    // A guard sees all of its carpet, and itself names any part that stands out. A cell may see too little to tell.
    let is_guards = |other: &Run| {
        matches!((other.group, run.group), (GroupId::Guard(_), GroupId::Cell(_)))
            && (run.vectors - other.vectors).is_empty()
            && other.first_seen_at <= run.first_seen_at + JOIN_WITHIN
            && other.calm().is_none_or(|calm| run.first_seen_at <= calm.from)
    };
    carpet_runs.iter().any(|held| is_guards(&held.run))
        || leg().any(is_same_flood) && leg().all(|other| other.id.by.owner != run.id.by.owner)
}

/// Whether the run is a part of a carpet that its owner had yet to find, because it started in mid-flood.
/// Another owner must have followed the carpet at that time, and have none of the `namesakes`, the runs on that part.
pub(super) fn is_latecomers(
    run: &Run,
    namesakes: &[Arc<HeldRun>],
    carpet_runs: &[Arc<HeldRun>],
    senders: &Senders,
) -> bool {
    let leg = || carpet_runs.iter().filter(|held| held.run.group == run.group);
    let was_known = |held: &Arc<HeldRun>| held.run.id.by == run.id.by && held.run.id.number < run.id.number;
    let saw_no_part = |held: &Arc<HeldRun>| {
        (run.vectors - held.run.vectors).is_empty()
            && held.run.first_seen_at <= run.first_seen_at + JOIN_WITHIN
            && run.first_seen_at <= sure_last_sight(held, senders) + JOIN_WITHIN
            && namesakes.iter().all(|part| part.run.id.by != held.run.id.by)
    };
    !leg().any(was_known) && leg().any(saw_no_part)
}

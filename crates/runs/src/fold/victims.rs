//! Goes through the victims that have news or are due, within the room of one fold.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodwatch_model::wire::runs::encoded_len;
use floodwatch_record::folded::{
    Admission, EndedAttack, HeldRun, Position, Progress, Victim, VictimEdit, VictimState,
};
use floodwatch_record::{Begin, Key, Profile};
use ipnet::IpNet;

use super::admission::{Groups, admits};
use super::context::Context;
use super::continuation::admission_on_links;
use super::description::Ending;
use super::intake::VICTIM_BYTES;
use super::layout::Case;
use super::leg::{merge, sure_last_sight};
use super::nesting::{Recorded, is_alias, is_latecomers};
use super::review::{Event, Outcome, Review};
use super::senders::Senders;
use super::verdict::Draft;

/// The most that an event's stored form adds to it: keys, victims and dates, in the verdict and beside it.
const EVENT_BYTES: usize = 90;

pub(super) struct Victims<'a> {
    context: &'a Context<'a>,
    now: Position,
    pub senders: Senders<'a>,
    pub draft: Draft<'a>,
    pub edits: Vec<(Victim, VictimEdit)>,
    /// The runs of the carpets that this fold has looked at, since another owner's name for one may follow.
    carpets: BTreeMap<IpNet, Vec<Arc<HeldRun>>>,
    groups: Groups,
    /// What is left, once room has been set aside for holding every run that has come.
    room_bytes: usize,
}

/// What has come for one victim.
#[derive(Default)]
struct Work {
    news: Vec<HeldRun>,
    holding_bytes: usize,
}

impl Work {
    fn new(news: Vec<HeldRun>) -> Self {
        Self { holding_bytes: if news.is_empty() { 0 } else { VICTIM_BYTES + encoded_len(&news) }, news }
    }
}

impl<'a> Victims<'a> {
    pub(super) fn new(
        context: &'a Context<'a>,
        now: Position,
        senders: Senders<'a>,
        room_bytes: usize,
    ) -> Self {
        let draft = Draft::new(context.state);
        Self {
            context,
            now,
            senders,
            draft,
            edits: Vec::new(),
            carpets: BTreeMap::new(),
            groups: Groups::default(),
            room_bytes,
        }
    }

    /// A prefix sorts before all that it holds, so each victim comes after the wider ones that bear on it. Any victim
    /// may bear on the whole links, which come last.
    pub(super) fn review_all(&mut self, work: BTreeMap<Victim, Vec<HeldRun>>) {
        let mut work = BTreeMap::from_iter(work.into_iter().map(|(victim, runs)| (victim, Work::new(runs))));
        let held = self.context.folds().victims();
        self.room_bytes = self.room_bytes.saturating_sub(work.values().map(|it| it.holding_bytes).sum());
        let links = work.remove(&None);
        while let Some((victim, news)) = work.pop_first() {
            let ends = self.draft.ended().len();
            self.review(victim, news);
            if let Some(carpet) = victim.filter(|_| self.draft.ended().len() > ends) {
                let inside = held
                    .range(victim..)
                    .take_while(|(inner, _)| inner.is_some_and(|net| carpet.contains(&net)));
                let has_alias = |state: &VictimState| {
                    state.runs.iter().any(|held| held.admission == Admission::AliasOf(carpet))
                };
                for (&alias, _) in inside.filter(|(_, state)| has_alias(state)) {
                    work.entry(alias).or_default();
                }
            }
        }
        if links.is_some() || (held.contains_key(&None) && !self.draft.is_empty()) {
            self.review(None, links.unwrap_or_default());
        }
    }

    fn review(&mut self, victim: Victim, Work { news, holding_bytes }: Work) {
        let none = VictimState::default();
        let before = self.context.folds().victims().get(&victim).map_or(&none, |state| state);
        self.room_bytes += holding_bytes;
        let runs = self.merged(&before.runs, news);
        let recorded = Recorded { context: self.context, draft: &self.draft, edits: &self.edits };
        let case = Case { recorded, senders: &self.senders, now: self.now, victim, runs: &runs };
        let mut outcome = Review::decide(case, &before.progress);
        let mut edit = edit_of(before, &runs, &outcome);
        let mut bytes = stored_bytes(victim, &edit, &outcome.events);
        if bytes > self.room_bytes && !self.edits.is_empty() {
            outcome = self.postponed(&runs, &before.progress);
            edit = edit_of(before, &runs, &outcome);
            bytes = stored_bytes(victim, &edit, &outcome.events);
        }
        self.room_bytes = self.room_bytes.saturating_sub(bytes);
        self.edits.extend(edit.map(|edit| (victim, edit)));
        for (held, _) in
            runs.iter().zip(outcome.keeps).filter(|(held, is_kept)| held.run.is_active() && !is_kept)
        {
            self.senders.on_abandoned(held);
        }
        for event in outcome.events {
            self.record(victim, event);
        }
        if let Some(carpet) = victim.filter(|net| net.prefix_len() < net.max_prefix_len()) {
            self.carpets.insert(carpet, runs);
        }
    }

    /// The runs are held, and the next fold decides.
    fn postponed(&self, runs: &[Arc<HeldRun>], before: &Progress) -> Outcome {
        let mut progress = before.clone();
        if before.review_at.is_none_or(|at| at > self.now.uptime) {
            progress.review_at = Some(self.now.uptime);
            progress.waiting_since.get_or_insert(self.now.uptime);
        }
        Outcome { events: Vec::new(), keeps: vec![true; runs.len()], progress }
    }

    fn merged(&mut self, before: &[Arc<HeldRun>], news: Vec<HeldRun>) -> Vec<Arc<HeldRun>> {
        let mut runs = before.to_vec();
        for new in news {
            match runs.iter_mut().find(|held| held.run.id == new.run.id) {
                Some(held) => *held = merge(held, new, &self.senders).into(),
                None => runs.push(new.into()),
            }
        }
        for place in 0..runs.len() {
            if runs[place].admission == Admission::Refused {
                let admission = self.admission_of(&runs[place], &runs);
                if admission != Admission::Refused {
                    Arc::make_mut(&mut runs[place]).admission = admission;
                }
            }
        }
        runs
    }

    fn admission_of(&mut self, held: &HeldRun, namesakes: &[Arc<HeldRun>]) -> Admission {
        let (context, run) = (self.context, &held.run);
        let is_listed = context.roster_of(run).lists(context.region, run)
            || context.predates_known_versions(run)
            || context.other_region_of(run).is_some();
        if !is_listed || !admits(context, &mut self.groups, run, sure_last_sight(held, &self.senders)) {
            return Admission::Refused;
        }
        if run.victim.is_none() {
            return admission_on_links(context, run, namesakes, &self.senders, self.now.at);
        }
        let is_new_carpet = |net: &IpNet| {
            net.prefix_len() < net.max_prefix_len() && context.state.key_of(run.victim).is_none()
        };
        let Some(name) = run.victim.filter(is_new_carpet) else { return Admission::Admitted };
        let runs_on =
            |net| self.carpets.get(&net).or_else(|| Some(&context.folds().victims().get(&Some(net))?.runs));
        let mut wider = std::iter::successors(name.supernet(), IpNet::supernet);
        let is_part =
            |runs: &Vec<_>| is_alias(run, runs) || is_latecomers(run, namesakes, runs, &self.senders);
        let carpet = wider.find(|&net| runs_on(net).is_some_and(is_part));
        carpet
            .filter(|&carpet| context.roster.share_a_prefix(carpet, name))
            .map_or(Admission::Admitted, Admission::AliasOf)
    }

    fn record(&mut self, victim: Victim, event: Event) {
        let open = || self.context.state.key_of(victim).expect("only an open attack changes or ends");
        match event {
            Event::Opens(begin) => _ = self.draft.begin(begin),
            Event::Changes(profile) => self.draft.change(open(), profile),
            Event::Ends(ending, profile) => self.end(open(), victim, ending, profile),
            Event::Passed(begin, ending) => {
                let profile = begin.profile.clone();
                let key = self.draft.begin(begin);
                self.end(key, victim, ending, profile);
            }
        }
    }

    fn end(
        &mut self,
        key: Key,
        victim: Victim,
        Ending { flooded, calm_ms, overruled, listeners }: Ending,
        profile: Profile,
    ) {
        let routers = profile.routers;
        self.draft.end(EndedAttack { key, victim, flooded, calm_ms, routers, overruled, listeners }, profile);
    }
}

/// None if nothing has changed.
fn edit_of(before: &VictimState, runs: &[Arc<HeldRun>], outcome: &Outcome) -> Option<VictimEdit> {
    if !outcome.keeps.contains(&true) && outcome.progress.attack.is_none() {
        return (*before != VictimState::default()).then_some(VictimEdit::Removed);
    }
    let (mut put, mut removed) = (Vec::new(), Vec::new());
    for (place, (held, is_kept)) in runs.iter().zip(&outcome.keeps).enumerate() {
        match before.runs.get(place) {
            Some(_) if !is_kept => removed.push(held.run.id),
            old if *is_kept && old != Some(held) => put.push(held.clone()),
            _ => {}
        }
    }
    let is_same = put.is_empty() && removed.is_empty() && outcome.progress == before.progress;
    (!is_same).then(|| VictimEdit::Changed { put, removed, progress: outcome.progress.clone() })
}

/// Never too low.
fn stored_bytes(victim: Victim, edit: &Option<VictimEdit>, events: &[Event]) -> usize {
    let profile_bytes = |profile: &Profile| encoded_len(&(profile, profile.reported_peak));
    let begin_bytes = |begin: &Begin| encoded_len(&(begin, begin.profile.reported_peak, begin.within));
    let event_bytes = |event: &Event| match event {
        Event::Opens(begin) => begin_bytes(begin),
        Event::Changes(profile) => profile_bytes(profile) + EVENT_BYTES / 2,
        Event::Ends(ending, profile) => encoded_len(ending) + profile_bytes(profile) + EVENT_BYTES,
        Event::Passed(begin, ending) => {
            begin_bytes(begin) + encoded_len(ending) + profile_bytes(&begin.profile) + EVENT_BYTES
        }
    };
    edit.as_ref().map_or(0, |edit| encoded_len(&(victim, edit)))
        + events.iter().map(event_bytes).sum::<usize>()
}

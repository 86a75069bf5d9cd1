//! Puts one sender's answer to one question together, and believes no more of it than is that sender's to say.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodwatch_model::keys::Sender;
use floodwatch_model::names::{VantageId, check_label};
use floodwatch_model::run::Period;
use floodwatch_model::time::UnixMs;

use super::Senders;
use crate::header::Header;
use crate::profile::{Profile, RouterSet, Side};
use crate::rates::RouterRate;
use crate::series::{FloodSeries, MOST_STEPS, Series, Step, origin_of, step_s_at};
use crate::wire::{
    AttackKey, DATE_MARGIN, MOST_NAMES, MOST_RATES, PIECE_HEADERS, Piece, Question, STEPS_IN_ITEM, Stretch,
    Subject, Watch,
};

/// More packets than any router forwards in a day. No sum of such weights overflows.
const MOST_WEIGHT: f32 = 1e15;
/// Enough for a collector with forty sets of routers.
const MOST_STRETCHES: usize = 256;
/// More routers than a collector has.
const MOST_HEARD: usize = 1 << 14;

pub(super) struct Answer {
    /// None for a search.
    pub watch: Option<Arc<Watch>>,
    pub question: Question,
    /// The first piece says how many there are, and what time they cover.
    whole: Option<(usize, Period)>,
    pieces: BTreeMap<u8, Vec<Header>>,
    names: BTreeMap<(VantageId, u32), String>,
    stretches: Vec<Stretch>,
    rates: Vec<RouterRate>,
    heard: Vec<VantageId>,
}

impl Answer {
    pub fn new(watch: Option<Arc<Watch>>, question: Question) -> Self {
        let (pieces, names, stretches, rates, heard) = Default::default();
        Self { watch, question, whole: None, pieces, names, stretches, rates, heard }
    }

    pub fn attack(&self) -> Option<&AttackKey> {
        self.watch.as_ref().map(|watch| &watch.attack)
    }

    pub fn watch(&self) -> &Watch {
        self.watch.as_ref().expect("only a search is of no attack")
    }

    pub fn on_heard(&mut self, routers: Vec<VantageId>) {
        self.heard.extend(routers.into_iter().take(MOST_HEARD - self.heard.len()));
    }

    pub fn on_name(&mut self, interface: (VantageId, u32), name: String) {
        if self.names.len() < MOST_NAMES && check_label(&name).is_ok() {
            self.names.insert(interface, name);
        }
    }

    pub fn on_stretch(&mut self, stretch: Stretch) {
        let count = stretch.series.steps.len();
        let is_sound = count <= STEPS_IN_ITEM && stretch.own.as_ref().is_none_or(|own| own.len() == count);
        if self.stretches.len() < MOST_STRETCHES && is_sound {
            self.stretches.push(stretch);
        }
    }

    pub fn on_rates(&mut self, rates: Vec<RouterRate>) {
        self.rates.extend(rates.into_iter().take(MOST_RATES - self.rates.len()));
    }

    /// Returns whether it is new.
    pub fn on_piece(&mut self, Piece { place, count, period, headers, .. }: Piece) -> bool {
        let most = usize::from(self.question.most_headers).div_ceil(PIECE_HEADERS);
        let (count, _) = *self.whole.get_or_insert((most.min(count.into()), period));
        usize::from(place) < count
            && headers.len() <= PIECE_HEADERS
            && self.pieces.insert(place, headers).is_none()
    }

    /// Where the period of its pieces begins.
    pub fn since(&self) -> Option<UnixMs> {
        self.whole.map(|(_, period)| period.from)
    }

    pub fn has_begun(&self) -> bool {
        !self.pieces.is_empty()
    }

    pub fn is_complete(&self) -> bool {
        self.whole.is_some_and(|(count, _)| self.pieces.len() == count)
    }

    /// The routers whose calm traffic it shows. Half of a sample's pieces will do, but a list needs all.
    pub fn heard(&self, sender: Sender, senders: &Senders) -> impl Iterator<Item = VantageId> {
        let is_half = self.whole.is_some_and(|(count, _)| 2 * self.pieces.len() >= count);
        let is_enough = if self.question.subject.is_trial() { self.is_complete() } else { is_half };
        self.heard
            .iter()
            .copied()
            .filter(move |&router| is_enough && senders.set_of(sender, router).is_some())
    }

    /// Whether it is a list that may have had no room for some addresses.
    pub fn is_crowded(&self) -> bool {
        self.question.subject.is_trial()
            && self.pieces.values().map(Vec::len).sum::<usize>() >= self.question.most_headers.into()
    }

    /// Those that are the sender's to give. The pieces that have come stand for those that are lost.
    pub fn headers(&self, now: UnixMs, sender: Sender, senders: &Senders) -> Vec<(RouterSet, Header)> {
        let Some((count, _)) = self.whole else { return Vec::new() };
        let victim = if let Subject::Search(search) = self.question.subject {
            search.prefix
        } else {
            self.watch().victim
        };
        let factor = count as f32 / self.pieces.len() as f32;
        let admit = |header: &Header| {
            let set = senders.set_of(sender, header.vantage)?;
            let is_sound =
                victim.contains(&header.destination) && (1.0..=MOST_WEIGHT).contains(&header.weight);
            is_sound.then_some((
                set,
                Header { at_ms: header.at_ms.min(now), weight: header.weight * factor, ..*header },
            ))
        };
        self.pieces.values().flatten().filter_map(admit).collect()
    }

    pub fn profile(&self, now: UnixMs, sender: Sender, senders: &Senders) -> Profile {
        let Some((_, period)) = self.whole else { return Profile::default() };
        let in_time = |at: UnixMs| at.min(now).max(self.watch().attack.began - DATE_MARGIN);
        let period = Period { from: in_time(period.from), until: in_time(period.until.max(period.from)) };
        let mut headers = self.headers(now, sender, senders);
        headers.iter_mut().for_each(|(_, header)| header.at_ms = in_time(header.at_ms));
        let mut profile = Profile::new(self.watch().victim, senders.topology.prefixes(), period, headers);
        profile.interface_names = self.names.clone();
        profile.interface_names.retain(|&(vantage, _), _| senders.set_of(sender, vantage).is_some());
        profile.series = self.series(now, sender, senders);
        profile
    }

    /// Steps may be no longer than the attack's age makes them, since the longest set those of the whole chart.
    fn series(
        &self,
        now: UnixMs,
        sender: Sender,
        senders: &Senders,
    ) -> BTreeMap<(RouterSet, Side), FloodSeries> {
        let (age, mut lanes) =
            (now.since(origin_of(self.watch().attack.began)), BTreeMap::<_, FloodSeries>::new());
        for Stretch { router, side, first, series: Series { step_s, steps, has_marks }, own } in
            &self.stretches
        {
            let Some(set) = senders.set_of(sender, *router) else { continue };
            if step_s.is_power_of_two() && *step_s <= step_s_at(age) {
                let begun = (age.as_secs() / u64::from(*step_s)) as usize + 1;
                let placed = |steps: &[Option<Step>]| {
                    let steps = std::iter::repeat_n(None, usize::from(*first)).chain(steps.iter().copied());
                    Series {
                        step_s: *step_s,
                        steps: steps.take(begun.min(MOST_STEPS)).collect(),
                        has_marks: *has_marks,
                    }
                };
                let series = FloodSeries { all: placed(steps), own: own.as_deref().map(placed) };
                lanes
                    .entry((set, *side, *router))
                    .and_modify(|own| own.merge(series.clone()))
                    .or_insert(series);
            }
        }
        // A sender may still sum apart some routers that are one set by now.
        let mut all = BTreeMap::<_, FloodSeries>::new();
        for ((set, side, _), series) in lanes {
            all.entry((set, side)).and_modify(|own| own.add(series.clone())).or_insert(series);
        }
        all
    }

    pub fn rates(&self, now: UnixMs, sender: Sender, senders: &Senders) -> impl Iterator<Item = RouterRate> {
        let is_sound =
            move |it: &&RouterRate| senders.set_of(sender, it.vantage).is_some() && it.per_second.is_sound();
        self.rates.iter().filter(is_sound).map(move |&rate| RouterRate { since: rate.since.min(now), ..rate })
    }
}

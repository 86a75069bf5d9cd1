//! One server's questions, and the datagrams that are on their way to it.
//!
//! An answer is made only when the last one has nearly left. So a backlog holds questions, and never stale headers.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use floodwatch_model::names::VantageId;
use floodwatch_model::run::Period;
use floodwatch_model::time::{Mono, UnixMs};
use floodwatch_relay::bucket::Bucket;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rustc_hash::{FxHashMap, FxHashSet};

use super::meter::Meter;
use super::{Routers, Setup};
use crate::header::{Header, packets};
use crate::rates::{Marks, RouterRate, Tally};
use crate::series::{FloodSeries, Series};
use crate::thinning::thin;
use crate::traffic::wire::Part;
use crate::wire::{
    AttackKey, BURST_PAGES, Item, MOST_NAMES, PIECE_HEADERS, PROFILE_HEADERS, Piece, Question, RATES_IN_ITEM,
    STEPS_IN_ITEM, Stretch, Watch, greeting_period, next_page,
};

/// No more leave at once, so that they cannot fill a socket that link reports and runs need.
const PAGES_AT_ONCE: u32 = 48;
/// More than any server has under way.
const MOST_QUESTIONS: usize = 128;
/// Enough to fill a datagram.
const ITEMS_AHEAD: usize = 32;
/// While readers keep asking, one datagram in so many is for the archive.
const ARCHIVE_TURN: usize = 4;
/// Otherwise the archive leaves so many in the bucket, which is a whole profile in IPv4.
const KEPT_FOR_READERS: u32 = 56;

/// The interfaces' names that the decoders have lately given. Asking one takes locks that the reading threads need.
pub(super) type KnownNames = FxHashMap<(VantageId, u32), Option<String>>;

#[derive(Default)]
struct Lane {
    /// By their numbers.
    questions: BTreeMap<u64, (Option<AttackKey>, Question)>,
    items: VecDeque<Item>,
}

pub(super) struct Answers {
    /// The urgent one is the second.
    lanes: [Lane; 2],
    /// Every greeting names them, and they are sent whenever they change.
    closed_steps: Range<u64>,
    bucket: Bucket,
    greet_at: Mono,
    turn: usize,
}

impl Answers {
    pub fn new(setup: &Setup) -> Self {
        let bucket = Bucket::new(setup.pages_per_s, BURST_PAGES);
        let (lanes, closed_steps, greet_at, turn) = Default::default();
        Self { lanes, closed_steps, bucket, greet_at, turn }
    }

    pub fn set_closed_steps(&mut self, steps: Range<u64>) {
        if steps != self.closed_steps {
            let items = &mut self.lanes[0].items;
            items.retain(|item| !matches!(item, Item::ClosedSteps(_)));
            items.extend((!steps.is_empty()).then(|| Item::ClosedSteps(steps.clone())));
            self.closed_steps = steps;
        }
    }

    pub fn set_parts(&mut self, parts: Vec<Part>) {
        let items = &mut self.lanes[0].items;
        items.retain(|item| !matches!(item, Item::Statement(_)));
        items.extend(parts.into_iter().map(Item::Statement));
    }

    pub fn on_question(&mut self, attack: Option<AttackKey>, question: Question) {
        let questions = &mut self.lanes[usize::from(question.is_urgent)].questions;
        if questions.len() < MOST_QUESTIONS {
            questions.insert(question.number, (attack, question));
        }
    }

    pub fn has_urgent_question(&self) -> bool {
        !self.lanes[1].questions.is_empty()
    }

    pub fn has_backlog(&self) -> bool {
        self.lanes.iter().any(|lane| !lane.questions.is_empty() || !lane.items.is_empty())
    }

    /// `answer` gives None for a question that must wait a moment.
    pub fn send(
        &mut self,
        now: Mono,
        (setup, servers): (&Setup, usize),
        mut answer: impl FnMut(Option<&AttackKey>, Question) -> Option<Vec<Item>>,
        mut send: impl FnMut(Vec<Item>),
    ) {
        for _ in 0..self.bucket.tokens(now).min(PAGES_AT_ONCE) {
            self.lanes.iter_mut().for_each(|lane| lane.fill(&mut answer));
            let [plain, urgent] = &mut self.lanes;
            self.turn += 1;
            let is_plain = match urgent.items.is_empty() {
                true => self.bucket.has_more_than(KEPT_FOR_READERS, now),
                false => self.turn.is_multiple_of(ARCHIVE_TURN) && !plain.items.is_empty(),
            };
            let mut page = next_page(if is_plain { &mut plain.items } else { &mut urgent.items });
            if page.is_empty() {
                if now < self.greet_at {
                    break;
                }
                page.push(Item::ClosedSteps(self.closed_steps.clone()));
            }
            self.greet_at = now + greeting_period(setup.pages_per_s, servers);
            self.bucket.spend(now);
            send(page);
        }
    }
}

impl Lane {
    fn fill(&mut self, answer: &mut impl FnMut(Option<&AttackKey>, Question) -> Option<Vec<Item>>) {
        while self.items.len() < ITEMS_AHEAD
            && let Some(first) = self.questions.first_entry()
            && let Some(items) = answer(first.get().0.as_ref(), first.get().1)
        {
            first.remove();
            self.items.extend(items);
        }
    }
}

/// `flood` has headers of all of it.
pub(super) fn items_of_steps(
    question: u64,
    period: Period,
    (watch, meter, flood): (&Watch, &mut Meter, &[Header]),
) -> Vec<Item> {
    let has_marks = 2.0 * packets(flood.iter().filter(|it| it.is_discarded.is_some())) > packets(flood);
    let mut items = Vec::new();
    for (router, side, FloodSeries { all, own }) in
        meter.series(period, (watch.attack.began, watch.ended), has_marks)
    {
        let each = if own.is_some() { STEPS_IN_ITEM / 2 } else { STEPS_IN_ITEM };
        for (steps, first) in all.steps.chunks(each).zip((0..).step_by(each)) {
            let own = own.as_ref().map(|own| own.steps[usize::from(first)..][..steps.len()].into());
            let series = Series { steps: steps.into(), ..all };
            items.push(Item::Steps(question, Stretch { router, side, first, series, own }));
        }
    }
    items
}

pub(super) fn items_of_rates(
    question: u64,
    batch_at: UnixMs,
    meter: &Meter,
    have_marked: &FxHashSet<VantageId>,
) -> Vec<Item> {
    let (since, rates) = meter.rates(batch_at).unwrap_or_default();
    let rates = Vec::from_iter(rates.into_iter().map(|(vantage, per_second): (_, Tally)| {
        // A router may mark the drops in one template's records, and not in those of this flood.
        let marks = match have_marked.contains(&vantage) {
            _ if 2 * per_second.without_status > per_second.samples => Marks::Impossible,
            true => Marks::Seen,
            false => Marks::Unseen,
        };
        RouterRate { vantage, per_second, marks, since }
    }));
    rates.chunks(RATES_IN_ITEM).map(|some| Item::Rates(question, some.into())).collect()
}

pub(super) fn items_of(
    question: Question,
    period: Period,
    mut headers: Vec<Header>,
    (routers, known): (&impl Routers, &mut KnownNames),
    rng: &mut SmallRng,
) -> Vec<Item> {
    thin(&mut headers, usize::from(question.most_headers).clamp(1, PROFILE_HEADERS), rng);
    headers.shuffle(rng);
    let (mut items, mut named) = (Vec::new(), BTreeSet::new());
    for &Header { vantage, ifindex, .. } in &headers {
        // The shuffle tends to put the busiest interfaces first.
        if named.len() < MOST_NAMES && named.insert((vantage, ifindex)) {
            let item = |name| Item::Interface { question: question.number, vantage, ifindex, name };
            let name =
                known.entry((vantage, ifindex)).or_insert_with(|| routers.interface_name(vantage, ifindex));
            items.extend(name.clone().map(item));
        }
    }
    let count = headers.len().div_ceil(PIECE_HEADERS).max(1);
    let piece = |place: usize| {
        let headers = headers.iter().skip(place * PIECE_HEADERS).take(PIECE_HEADERS).copied().collect();
        Item::Piece(Piece {
            question: question.number,
            place: place as u8,
            count: count as u8,
            period,
            headers,
        })
    };
    items.extend((0..count).map(piece));
    items
}

//! Which claims go next.
//!
//! The budget decides how many pages are written. News goes first, and is repeated quickly in case it is lost;
//! the rest is refreshed in turn. Within each of those, routers take turns, so decoys crowd out no victim.

use floodwatch_judge::victims::rule::unexplained;
use floodwatch_model::claim::{Claim, Finding, Group, Part, RosterTag, Shape, Table, WINDOWS_MS, Writer};
use floodwatch_model::names::VantageId;
use rustc_hash::FxHashMap;

use crate::blindness::Sights;
use crate::key::Key;
use crate::routers::{Millis, Unheard};

/// With 95% lost, one of the 40 repeats reaches one of three judges 998 times in 1,000.
const NEWS_MS: u64 = 320;
const NEWS_EVERY_MS: u64 = 8;
/// For a confirmed flood that no judge has answered.
const UNANSWERED_EVERY_MS: u64 = 50;
const REFRESH_EVERY_MS: u64 = 400;
/// The claims that one page leaves for the next, because other routers could be missing their floods.
const MOST_PASSED: usize = 64;
/// Fewer unexplained samples than this can be chance.
const STRAYS: f32 = 3.0;

/// The judges' word that a claim's attack is open.
#[derive(Clone, Copy, PartialEq)]
pub enum Answer {
    Given,
    Due,
    /// For all that this sender knows, they will record nothing.
    NotDue,
}

struct Item {
    claim: Claim,
    sights: Sights,
    /// The claim's ages count back from here.
    assessed: Millis,
    /// As the claims before it dated an unanswered flood. A refresh looks at a short window alone.
    began: Option<Millis>,
    news_until: Millis,
    answer: Answer,
    is_unsent_news: bool,
    sent: Option<Millis>,
}

impl Item {
    fn is_confirmed(&self) -> bool {
        self.claim.parts.iter().filter_map(|part| part.finding.as_ref()).any(|finding| finding.is_confirmed)
    }

    /// When its flood began at the latest, if that is confirmed and no judge has answered.
    fn unanswered_since(&self) -> Option<Millis> {
        let findings = self.claim.parts.iter().filter_map(|part| part.finding.as_ref());
        let ages = findings.filter(|it| it.is_confirmed && self.answer == Answer::Due).map(|it| it.first_ms);
        let began = self.assessed.saturating_sub(ages.max()?.into());
        Some(self.began.map_or(began, |before| before.min(began)))
    }

    /// The lower the more urgent, and when it is due.
    fn turn(&self, now: Millis, refresh_ms: u64) -> (u8, Millis) {
        let (rank, pause) = match (self.is_confirmed(), now < self.news_until) {
            _ if self.is_unsent_news => (0, 0),
            _ if self.answer == Answer::Given => (2, refresh_ms),
            (true, true) => (1, NEWS_EVERY_MS),
            (true, false) => (1, UNANSWERED_EVERY_MS),
            (false, true) if adds_up(&self.claim.parts) => {
                (1, NEWS_EVERY_MS.max((now + NEWS_MS - self.news_until) / 3))
            }
            (false, _) => (2, REFRESH_EVERY_MS),
        };
        (rank, self.sent.map_or(0, |sent| sent + pause))
    }
}

pub struct Outbox {
    /// How often a few open attacks are refreshed.
    refresh_ms: u64,
    items: FxHashMap<Key, Item>,
    /// The keys that are due, the most urgent last.
    queue: Vec<Key>,
    /// When the queue may next be drawn up.
    next_draw: Millis,
    has_news: bool,
    /// The start of the oldest confirmed flood that no judge has answered.
    pub unanswered_since: Option<Millis>,
}

impl Outbox {
    /// An end waits for a collector's word, but only for some of the lone vantages'. So the more routers a sender
    /// has, the more often it repeats itself against loss.
    pub fn new(routers: usize) -> Self {
        let refresh_ms = (REFRESH_EVERY_MS / routers.isqrt().max(1) as u64).max(25);
        Self {
            refresh_ms,
            items: FxHashMap::default(),
            queue: Vec::new(),
            next_draw: 0,
            has_news: false,
            unanswered_since: None,
        }
    }

    pub fn put(
        &mut self,
        now: Millis,
        key: Key,
        claim: Claim,
        sights: Sights,
        is_news: bool,
        answer: Answer,
    ) {
        let held = self.items.remove(&key);
        let began = held.as_ref().and_then(Item::unanswered_since);
        let (news_until, was_news, sent) =
            held.map_or((0, false, None), |it| (it.news_until, it.is_unsent_news, it.sent));
        let news_until = if is_news { now + NEWS_MS } else { news_until };
        let is_unsent_news = is_news || was_news;
        let item = Item { claim, sights, assessed: now, began, news_until, answer, is_unsent_news, sent };
        self.unanswered_since = self.unanswered_since.into_iter().chain(item.unanswered_since()).min();
        self.items.insert(key, item);
        if is_news {
            (self.has_news, self.next_draw) = (true, 0);
        }
    }

    pub fn on_answered(&mut self, key: Key) {
        self.items.entry(key).and_modify(|item| item.answer = Answer::Given);
    }

    pub fn remove(&mut self, key: Key) {
        self.items.remove(&key);
    }

    pub fn has_news(&self) -> bool {
        self.has_news
    }

    pub fn write(&mut self, now: Millis, roster: RosterTag, unheard: &Unheard, page: &mut [u8]) -> usize {
        if now >= self.next_draw {
            self.draw(now);
        }
        let Some(sights) = self.queue.iter().rev().find_map(|key| Some(self.items.get(key)?.sights.clone()))
        else {
            self.has_news = false;
            return 0;
        };
        let Some(mut writer) = Writer::new(page, roster, &unheard.runs(&sights)) else { return 0 };
        let (empty, mut passed) = (writer.written(), Vec::new());
        'page: while passed.len() < MOST_PASSED
            && let Some(key) = self.queue.pop()
        {
            let Some(item) = self.items.get_mut(&key) else { continue };
            // A host's confirmed flood is nobody's calm, so it can go on any page.
            if !(key.is_host() && item.is_confirmed() || unheard.are_the_same(&sights, &item.sights)) {
                passed.push(key);
                continue;
            }
            let mut claim = aged(item, now);
            let is_alone = writer.written() == empty;
            while !writer.push(&claim) {
                if !is_alone {
                    passed.push(key);
                    break 'page;
                }
                if !shorten(&mut claim) {
                    break;
                }
            }
            (item.sent, item.is_unsent_news) = (Some(now), false);
        }
        self.queue.extend(passed.into_iter().rev());
        self.has_news &= !self.queue.is_empty();
        if writer.written() == empty { 0 } else { writer.written() }
    }

    fn draw(&mut self, now: Millis) {
        let mut due = Vec::new();
        let refresh_ms = (self.refresh_ms * self.items.len().div_ceil(8) as u64).min(REFRESH_EVERY_MS);
        // Drawing costs some 100 ns an item, so it is done less often when there are thousands.
        self.next_draw = now + (self.items.len() as u64 / 200).max(NEWS_EVERY_MS / 4);
        self.unanswered_since = self.items.values().filter_map(Item::unanswered_since).min();
        for (&key, item) in &self.items {
            let (rank, at) = item.turn(now, refresh_ms);
            if at <= now {
                due.push((rank, 0, at, key));
            }
        }
        due.sort_unstable();
        // A claim waits behind those of its least busy router, so a liar cannot bury one by joining it.
        let mut waiting: FxHashMap<(u8, VantageId), u32> = FxHashMap::default();
        for (rank, behind, _, key) in &mut due {
            let routers = self.items[key].claim.parts.iter().flat_map(|part| &part.entrances);
            let routers = routers.filter(|entrance| entrance.1.pps > 0.0).map(|entrance| (*rank, entrance.0));
            let least_busy =
                routers.min_by_key(|router| waiting.get(router)).unwrap_or((*rank, VantageId(u32::MAX)));
            let count = waiting.entry(least_busy).or_default();
            (*behind, *count) = (*count, *count + 1);
        }
        due.sort_unstable_by(|a, b| b.cmp(a));
        self.has_news = due.last().is_some_and(|first| first.0 == 0);
        self.queue = due.into_iter().map(|item| item.3).collect();
    }
}

/// Whether the judges may confirm more than the sender can, with what other senders show.
pub fn adds_up(parts: &[Part]) -> bool {
    let is_partial = |finding: &Finding| !finding.is_confirmed && finding.left_out > 0;
    parts.iter().any(|part| !part.tables.is_empty() || part.finding.iter().any(is_partial))
}

/// The claim as it reads `now`. Its calm is no longer for that: nothing has been weighed since.
fn aged(item: &Item, now: Millis) -> Claim {
    let (mut claim, by) = (item.claim.clone(), now.saturating_sub(item.assessed));
    for age in claim.flooded_ms.iter_mut().chain(claim.carpets.iter_mut().map(|carpet| &mut carpet.1)) {
        *age = age.saturating_add(by.try_into().unwrap_or(u32::MAX));
    }
    // A judge that has missed a flood's start must still date it.
    let lasted = item.unanswered_since().map_or(0, |began| item.assessed - began);
    for finding in
        claim.parts.iter_mut().filter_map(|part| part.finding.as_mut()).filter(|it| it.is_confirmed)
    {
        finding.first_ms = finding.first_ms.max(lasted.try_into().unwrap_or(u32::MAX));
    }
    let add = |age: &mut u16| *age = age.saturating_add(by.try_into().unwrap_or(u16::MAX));
    for part in &mut claim.parts {
        if let Some(finding) = &mut part.finding {
            finding.first_ms = finding.first_ms.saturating_add(by.try_into().unwrap_or(u32::MAX));
            add(&mut finding.latest_ms);
        }
        let rows = part.tables.iter_mut().flat_map(|table| &mut table.rows);
        rows.flat_map(|row| [&mut row.first_ms, &mut row.last_ms, &mut row.latest_ms]).for_each(add);
    }
    claim
}

/// Leaves something out of a claim that is longer than a page: first the weakest table. Routers take turns with those,
/// so that liars' tables crowd out no flood's.
fn shorten(claim: &mut Claim) -> bool {
    // All senders must keep the same windows. The two in the middle serve most floods.
    const KEPT: [u8; WINDOWS_MS.len()] = [0, 2, 3, 1];
    let is_hostile = |table: &Table| table.rows.iter().any(|row| unexplained(row) > 0.0);
    let tables = claim.parts.iter().enumerate().flat_map(|(place, part)| {
        part.tables.iter().enumerate().map(move |(at, table)| {
            // A spray is scattered too, but takes far fewer samples to name by its length.
            let is_quick = table.shape != Shape::Scatter;
            (
                is_hostile(table),
                is_quick,
                part.group != Group::Cell,
                KEPT[usize::from(table.window)],
                place,
                at,
            )
        })
    });
    let mut tables: Vec<_> = tables.collect();
    tables.sort_unstable_by(|a, b| b.cmp(a));
    let mut turns = FxHashMap::<Option<VantageId>, usize>::default();
    let mut turn = |table: &Table| {
        // A stray sample must not cost its router a turn.
        let least = table.rows.iter().map(unexplained).fold(f32::MIN, f32::max).min(STRAYS);
        let routers = table.rows.iter().filter(|row| unexplained(row) >= least).map(|row| Some(row.vantage));
        let payer = routers.min_by_key(|router| turns.get(router)).flatten();
        *turns.entry(payer).and_modify(|turn| *turn += 1).or_default()
    };
    let last = tables
        .iter()
        .max_by_key(|&&(is_hostile, .., place, at)| (!is_hostile, turn(&claim.parts[place].tables[at])));
    if let Some(&(.., place, at)) = last.filter(|_| tables.len() > 1) {
        claim.parts[place].tables.remove(at);
        return true;
    }
    let mut rows = claim.parts.iter_mut().flat_map(|part| &mut part.tables);
    rows.any(|table| table.rows.pop().is_some())
        || claim
            .parts
            .iter_mut()
            .max_by_key(|part| part.entrances.len())
            .is_some_and(|part| part.entrances.pop().is_some())
        || claim.parts.len() > 1 && claim.parts.pop().is_some()
}

#[cfg(test)]
mod tests {
    use floodwatch_model::claim::{MAX_PAGE, Page, Size};

    use super::*;

    fn put(outbox: &mut Outbox, now: Millis, host: u128, routers: &[u32]) {
        let (key, size) = (Key::host(host), Size { pps: 1.0, bps: 1.0 });
        let entrances = routers.iter().map(|&router| (VantageId(router), size)).collect();
        let part = Part {
            group: Group::Cell,
            finding: None,
            tables: Vec::new(),
            size,
            routers: 1,
            entrances,
            is_slow: false,
        };
        outbox.put(
            now,
            key,
            Claim {
                key: key.net(),
                calm_ms: 0,
                flooded_ms: None,
                is_cold: false,
                carpets: Vec::new(),
                parts: vec![part],
            },
            Sights::default(),
            true,
            Answer::NotDue,
        );
    }

    fn next(outbox: &mut Outbox, now: Millis) -> Vec<Key> {
        let mut page = [0; MAX_PAGE];
        let length = outbox.write(now, RosterTag::default(), &Unheard::new(&[], now, 0), &mut page);
        Page::decode(&page[..length])
            .into_iter()
            .flat_map(|page| page.claims)
            .map(|claim| Key::of(claim.key))
            .collect()
    }

    #[test]
    fn a_victim_is_on_the_first_page_among_a_liars_decoys_even_if_the_liar_joins_it() {
        let mut outbox = Outbox::new(8);
        (1..5000).for_each(|host| put(&mut outbox, 0, host, &[0]));
        put(&mut outbox, 0, 9999, &[0, 1]);
        assert!(next(&mut outbox, 0).contains(&Key::host(9999)));
    }

    #[test]
    fn with_one_page_at_a_time_every_claim_has_its_turn() {
        let mut outbox = Outbox::new(8);
        (1..=2000).for_each(|host| put(&mut outbox, 0, host, &[host as u32 % 8]));
        for round in [0, 10_000] {
            let sent: std::collections::BTreeSet<_> =
                (0..100).flat_map(|turn| next(&mut outbox, round + 100 * turn)).collect();
            assert_eq!(sent.len(), 2000);
        }
    }
}

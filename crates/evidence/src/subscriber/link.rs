//! What a server has to say to one sender, and the answers that it awaits.
//!
//! Each sender has its own queues and its own window. So one that is slow, dead or lying holds up no other.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::time::{Mono, UnixMs};
use floodwatch_relay::bucket::Bucket;

use super::answer::Answer;
use super::queue::Queue;
use crate::traffic::wire::Ask;
use crate::wire::{
    AttackKey, BURST_PAGES, Item, Question, REACH, Request, Subject, Watch, greeting_period, next_page,
};

/// So many questions may be open at once for the archive, and for readers.
const MOST_PLAIN: usize = 64;
const MOST_URGENT: usize = 64;
/// An answer is given up after this long without progress, and the time of a few datagrams.
const PATIENCE: Duration = Duration::from_secs(1);
/// A collector that has restarted has forgotten its sets.
const TELL_SETS_EVERY: Duration = Duration::from_secs(2);
/// The archive takes one piece of an answer in this long, or about 200 datagrams a second, so that a campaign's profiles
/// leave the server's cores and link to its alarms. All that a sender can hold then takes under three minutes.
const PIECE_EVERY: Duration = Duration::from_micros(750);
/// What it has not taken in this long, it may take at once.
const SAVED_UP: Duration = Duration::from_secs(2);
const TRIES: u8 = 3;
const PAGES_AT_ONCE: u32 = 32;
/// More than a datagram holds.
const REQUESTS_AHEAD: usize = 64;

/// A profile that is to be fetched for the archive.
struct Fetch {
    watch: Arc<Watch>,
    most_headers: u16,
    queued_at: Mono,
    tries: u8,
}

struct Awaited {
    answer: Answer,
    until: Mono,
    tries: u8,
}

pub(super) struct Link {
    pages_per_s: f64,
    bucket: Bucket,
    heard_at: Option<Mono>,
    tell_sets_at: Mono,
    watches: Queue<(Arc<Watch>, Mono)>,
    /// Those of the largest attacks, which wait for nothing, and the others.
    fetches: [Queue<Fetch>; 2],
    /// When the others that have been asked for are due, each reckoned at as many pieces as the last answer had.
    paced_until: Mono,
    answer_pieces: u8,
    /// What leaves next.
    requests: VecDeque<Request>,
    /// By the questions' numbers.
    awaited: BTreeMap<u64, Awaited>,
    last_number: u64,
}

impl Link {
    /// Numbers begin with the time, so no answer to a former run's question is taken for one to this run's.
    pub fn new(now: UnixMs, pages_per_s: f64) -> Self {
        let (heard_at, tell_sets_at, watches, fetches, paced_until, requests, awaited) = Default::default();
        let bucket = Bucket::new(pages_per_s, BURST_PAGES);
        Self {
            pages_per_s,
            bucket,
            heard_at,
            tell_sets_at,
            watches,
            fetches,
            paced_until,
            answer_pieces: 1,
            requests,
            awaited,
            last_number: now.0 << 1,
        }
    }

    pub fn set_budget(&mut self, pages_per_s: f64) {
        if pages_per_s != self.pages_per_s {
            (self.pages_per_s, self.bucket) = (pages_per_s, Bucket::new(pages_per_s, BURST_PAGES));
        }
    }

    pub fn is_up(&self, now: Mono, servers: usize) -> bool {
        self.heard_at.is_some_and(|at| now.since(at) < 3 * greeting_period(self.pages_per_s, servers))
    }

    pub fn is_idle(&self) -> bool {
        let fetches: usize = self.fetches.iter().map(Queue::len).sum();
        self.watches.len() + fetches + self.requests.len() + self.awaited.len() == 0
    }

    pub fn tell(&mut self, now: Mono, watch: &Arc<Watch>) {
        self.watches.entry(&watch.attack, || (watch.clone(), now)).0 = watch.clone();
    }

    pub fn tell_sets(&mut self, now: Mono, requests: impl Iterator<Item = Request>) {
        if now >= self.tell_sets_at && self.requests.len() < 2 * REQUESTS_AHEAD {
            self.tell_sets_at = now + TELL_SETS_EVERY;
            self.requests.extend(requests);
        }
    }

    /// It takes the place of an earlier one that has not left.
    pub fn ask_for_parts(&mut self, ask: Ask) {
        self.requests.retain(|request| !matches!(request, Request::Statement(_)));
        self.requests.push_back(Request::Statement(ask));
    }

    pub fn fetch(&mut self, now: Mono, watch: &Arc<Watch>, most_headers: u16) {
        let new = || Fetch { watch: watch.clone(), most_headers, queued_at: now, tries: 0 };
        let fetch = self.fetches[usize::from(!watch.is_detailed)].entry(&watch.attack, new);
        (fetch.watch, fetch.most_headers) = (watch.clone(), most_headers);
    }

    /// For a reader. It is left out if too many are under way.
    pub fn ask(&mut self, now: Mono, watch: Option<&Arc<Watch>>, subject: Subject, most_headers: u16) {
        if self.count_awaited(true) < MOST_URGENT && self.requests.len() < 2 * REQUESTS_AHEAD {
            let request = self.question(now, watch.cloned(), (subject, most_headers, true), TRIES);
            self.requests.push_front(request);
        }
    }

    fn count_awaited(&self, is_urgent: bool) -> usize {
        self.awaited.values().filter(|it| it.answer.question.is_urgent == is_urgent).count()
    }

    fn question(
        &mut self,
        now: Mono,
        watch: Option<Arc<Watch>>,
        wanted: (Subject, u16, bool),
        tries: u8,
    ) -> Request {
        let (subject, most_headers, is_urgent) = wanted;
        self.last_number += 1;
        let question = Question { number: self.last_number, subject, most_headers, is_urgent };
        let request =
            watch.as_deref().map_or(Request::Search(question), |it| Request::Ask(it.clone(), question));
        let awaited = Awaited { answer: Answer::new(watch, question), until: self.deadline(now), tries };
        self.awaited.insert(question.number, awaited);
        request
    }

    fn deadline(&self, now: Mono) -> Mono {
        now + PATIENCE + Duration::from_secs_f64(8.0 / self.pages_per_s)
    }

    /// The answers about that attack, or to searches, which a reader waits for.
    pub fn urgent_answers<'a>(&'a self, attack: Option<&'a AttackKey>) -> impl Iterator<Item = &'a Answer> {
        let answers = self.awaited.values().map(|awaited| &awaited.answer);
        answers.filter(move |answer| answer.question.is_urgent && answer.attack() == attack)
    }

    /// Returns the answers that these complete.
    pub fn on_items(&mut self, now: Mono, items: Vec<Item>) -> Vec<Answer> {
        let (deadline, mut complete) = (self.deadline(now), Vec::new());
        self.heard_at = Some(now);
        for item in items {
            match item {
                Item::Interface { question, vantage, ifindex, name } => {
                    if let Some(own) = self.awaited.get_mut(&question) {
                        own.answer.on_name((vantage, ifindex), name);
                    }
                }
                Item::Steps(question, stretch) => {
                    if let Some(own) = self.awaited.get_mut(&question) {
                        own.answer.on_stretch(stretch);
                    }
                }
                Item::Rates(question, rates) => {
                    if let Some(own) = self.awaited.get_mut(&question) {
                        own.answer.on_rates(rates);
                    }
                }
                Item::Heard(question, routers) => {
                    if let Some(own) = self.awaited.get_mut(&question) {
                        own.answer.on_heard(routers);
                    }
                }
                Item::ClosedSteps(_) | Item::Statement(_) | Item::Explained(..) => {}
                Item::Piece(piece) => {
                    let (number, pieces) = (piece.question, piece.count);
                    let Some(Awaited { answer, .. }) = self.awaited.get_mut(&number) else { continue };
                    if !answer.on_piece(piece) {
                        continue;
                    }
                    let (is_urgent, is_complete) = (answer.question.is_urgent, answer.is_complete());
                    if !is_urgent && answer.watch.as_ref().is_some_and(|watch| !watch.is_detailed) {
                        self.answer_pieces = pieces;
                    }
                    // A sender answers each kind in order, so the later questions have come closer.
                    let later = self.awaited.range_mut(number..).map(|(_, it)| it);
                    later
                        .filter(|it| it.answer.question.is_urgent == is_urgent)
                        .for_each(|it| it.until = deadline);
                    complete.extend(
                        is_complete.then(|| self.awaited.remove(&number)).flatten().map(|it| it.answer),
                    );
                }
            }
        }
        complete
    }

    /// Returns what has come of the answers that are overdue. A profile of which nothing came is asked for again.
    pub fn give_up(&mut self, now: Mono) -> Vec<Answer> {
        while self.watches.first().is_some_and(|(_, at)| now.since(*at) > REACH) {
            self.watches.pop();
        }
        for fetches in &mut self.fetches {
            while fetches.first().is_some_and(|fetch| now.since(fetch.queued_at) > REACH) {
                fetches.pop();
            }
        }
        let mut partial = Vec::new();
        for (_, Awaited { answer, tries, .. }) in self.awaited.extract_if(.., |_, it| now >= it.until) {
            if answer.has_begun() {
                partial.push(answer);
            } else if let Some(watch) = answer.watch.filter(|_| tries < TRIES) {
                let most_headers = answer.question.most_headers;
                self.fetches[usize::from(!watch.is_detailed)].entry(&watch.attack.clone(), || Fetch {
                    watch,
                    most_headers,
                    queued_at: now,
                    tries,
                });
            }
        }
        partial
    }

    fn next_fetch(&mut self, now: Mono) -> Option<Fetch> {
        let [largest, others] = &mut self.fetches;
        if let Some((_, fetch)) = largest.pop() {
            return Some(fetch);
        }
        let (_, fetch) = (self.paced_until <= now + SAVED_UP).then(|| others.pop())??;
        self.paced_until = self.paced_until.max(now) + PIECE_EVERY * self.answer_pieces.into();
        Some(fetch)
    }

    /// Watches go before fetches, since a flood that is not watched is hardly sampled.
    pub fn send(&mut self, now: Mono, may_fetch: bool, mut send: impl FnMut(Vec<Request>)) {
        let window = ((self.pages_per_s / 4.0) as usize).clamp(1, MOST_PLAIN);
        let room = window.saturating_sub(self.count_awaited(false));
        // It waits until half of the window is free, so that questions share datagrams.
        let mut room = if may_fetch && 2 * room >= window { room } else { 0 };
        for _ in 0..self.bucket.tokens(now).min(PAGES_AT_ONCE) {
            while self.requests.len() < REQUESTS_AHEAD {
                if let Some((_, (watch, _))) = self.watches.pop() {
                    self.requests.push_back(Request::Watch(Arc::unwrap_or_clone(watch)));
                } else if let Some(fetch) = (room > 0).then(|| self.next_fetch(now)).flatten() {
                    let wanted = (Subject::Whole, fetch.most_headers, false);
                    let request = self.question(now, Some(fetch.watch), wanted, fetch.tries + 1);
                    self.requests.push_back(request);
                    room -= 1;
                } else {
                    break;
                }
            }
            if self.requests.is_empty() {
                return;
            }
            self.bucket.spend(now);
            send(next_page(&mut self.requests));
        }
    }
}

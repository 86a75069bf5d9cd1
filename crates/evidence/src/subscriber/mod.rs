//! A server's half: it has the senders watch each attack, and fetches their samples for the archive and for readers.
//!
//! A sender is believed only about its own routers, and is heard only when it answers a question. A lone vantage may
//! lie, so all that it can make a server hold is bounded by what the server has asked of it.

mod answer;
mod link;
mod queue;
mod reads;
mod senders;
mod traffic;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::attack::{Attack, AttackId};
use floodwatch_model::keys::Sender;
use floodwatch_model::names::VantageId;
use floodwatch_model::time::{Mono, Now, UnixMs};

use self::answer::Answer;
use self::link::Link;
use self::queue::Queue;
use self::reads::Read;
pub use self::reads::{Progress, Reading};
pub use self::senders::Senders;
pub use self::traffic::{calm_of, traffic_of};
use crate::profile::Profile;
use crate::traffic::Row;
use crate::traffic::busiest::Busiest;
use crate::traffic::fetches::Fetches;
use crate::wire::{AttackKey, Item, REACH, Request, Subject, Watch};

/// So many of the largest attacks are sampled in detail, and so is any that somebody reads.
pub const LARGEST: usize = 64;
const MOST_WATCHED: usize = 24_000;
/// An attack lists 32 entrances at a time, each with two collectors at most.
const MOST_SENDERS: usize = 64;
const RENEW_EVERY: Duration = Duration::from_secs(20);
/// A new watch is sent again after this long, in case it was lost.
const FIRST_RENEWAL: Duration = Duration::from_secs(1);
/// An open attack is fetched after this long, then each time that its age has doubled, up to a longest pause.
const FETCH_PAUSES: [Duration; 2] = [Duration::from_secs(4), Duration::from_mins(5)];
/// Its verdict says when an attack has ended. One that just leaves the list was undone by a restore.
const UNLISTED_FOR: Duration = Duration::from_secs(30);
/// Nothing more is fetched while so many profiles wait for the disk.
const MOST_UNSAVED: usize = 1024;
const REVIEW_EVERY: Duration = Duration::from_millis(500);
const BUSY_PAUSE: Duration = Duration::from_millis(50);

struct Watched {
    watch: Arc<Watch>,
    entrances: Vec<VantageId>,
    senders: BTreeSet<Sender>,
    /// Those that have been asked for its victim's calm. They must learn of its end, or would never see a calm there again.
    asked: BTreeSet<Sender>,
    since: Mono,
    listed_at: Mono,
    renew_at: Mono,
    fetch_at: Mono,
}

pub struct Subscriber {
    senders: Arc<Senders>,
    /// Whether this server keeps profiles. One that does not asks only for its readers.
    keeps: bool,
    open: HashMap<AttackId, Watched>,
    links: BTreeMap<Sender, Link>,
    reads: BTreeMap<Subject, HashMap<Option<AttackKey>, Read>>,
    unsaved: Queue<Profile>,
    /// None at a server that keeps no record of traffic.
    traffic: Option<Fetches>,
    reviewed_at: Mono,
}

impl Subscriber {
    pub fn new(senders: Arc<Senders>, keeps: bool) -> Self {
        let (open, links, reads, unsaved, reviewed_at) = Default::default();
        Self { senders, keeps, open, links, reads, unsaved, traffic: None, reviewed_at }
    }

    pub fn keep_traffic(&mut self, keeps: bool) {
        self.traffic = keeps.then(|| self.traffic.take().unwrap_or_default());
    }

    /// A step of every customer's traffic that is new or has grown, with its number.
    pub fn take_unsaved_step(&mut self) -> Option<(u64, Row)> {
        self.traffic.as_mut()?.take_unsaved()
    }

    pub fn busiest(&self) -> Arc<Busiest> {
        self.traffic.as_ref().map(Fetches::busiest).unwrap_or_default()
    }

    pub fn reconfigure(&mut self, senders: Arc<Senders>, keeps: bool) {
        self.links.iter_mut().for_each(|(&sender, link)| link.set_budget(senders.pages_per_s(sender)));
        // Their routers may have other senders now.
        self.open.values_mut().for_each(|own| own.entrances.clear());
        self.open.retain(|_, _| keeps);
        self.traffic.iter_mut().filter(|_| !senders.has_sets_of(&self.senders)).for_each(Fetches::begin_anew);
        (self.senders, self.keeps) = (senders, keeps);
    }

    /// Call it every second or so. `changed` must also have the [`LARGEST`] open attacks, and those that were so last time.
    pub fn on_changed_attacks(&mut self, now: Now, changed: &[Attack], is_open: impl Fn(&AttackId) -> bool) {
        let mut ranked = Vec::from_iter(changed);
        ranked.sort_by_key(|attack| Reverse(attack.peak_bps));
        ranked.into_iter().enumerate().for_each(|(rank, attack)| self.watch(now, attack, rank < LARGEST));
        self.open.retain(|id, own| {
            if now.mono.since(own.listed_at) >= UNLISTED_FOR / 2 && is_open(id) {
                own.listed_at = now.mono;
            }
            now.mono.since(own.listed_at) < UNLISTED_FOR
        });
    }

    /// An attack that has just begun, or that has ended without having been watched.
    pub fn on_attack(&mut self, now: Now, attack: &Attack) {
        if !self.open.contains_key(&attack.id) && attack.ended_ms.is_none_or(|at| now.wall.since(at) < REACH)
        {
            self.watch(now, attack, self.open.len() < LARGEST);
        }
        attack.ended_ms.into_iter().for_each(|at| _ = self.on_ended(now, &attack.id, at));
    }

    /// Returns whether the attack was watched.
    pub fn on_ended(&mut self, now: Now, id: &AttackId, at: UnixMs) -> bool {
        let Some(Watched { watch, senders, asked, .. }) = self.open.remove(id) else { return false };
        let watch = Arc::new(Watch { ended: Some(at), ..Arc::unwrap_or_clone(watch) });
        for &sender in asked.difference(&senders) {
            link_to(&mut self.links, &self.senders, now, sender).tell(now.mono, &watch);
        }
        for &sender in &senders {
            let link = link_to(&mut self.links, &self.senders, now, sender);
            link.tell(now.mono, &watch);
            link.fetch(now.mono, &watch, headers_each(Subject::Whole, &senders));
        }
        true
    }

    fn watch(&mut self, now: Now, attack: &Attack, is_detailed: bool) {
        let has_room = self.open.len() < MOST_WATCHED || is_detailed || self.open.contains_key(&attack.id);
        let Some(watch) = (self.keeps && has_room).then(|| Watch::of(attack, is_detailed)).flatten() else {
            return;
        };
        let own = self.open.entry(attack.id.clone()).or_insert_with(|| Watched {
            watch: watch.clone().into(),
            entrances: Vec::new(),
            senders: BTreeSet::new(),
            asked: BTreeSet::new(),
            since: now.mono,
            listed_at: now.mono,
            renew_at: now.mono + FIRST_RENEWAL,
            fetch_at: now.mono + FETCH_PAUSES[0],
        });
        own.listed_at = now.mono;
        let mut told = Vec::new();
        if *own.watch != watch {
            own.watch = watch.into();
            told.extend(&own.senders);
        }
        if own.entrances != attack.entrances {
            own.entrances.clone_from(&attack.entrances);
            let hearing = self.senders.hearing(&attack.entrances);
            told.extend(hearing.difference(&own.senders));
            // The present entrances come before the former ones.
            let former = Vec::from_iter(own.senders.difference(&hearing).copied());
            own.senders = hearing.into_iter().chain(former).take(MOST_SENDERS).collect();
        }
        for sender in told {
            link_to(&mut self.links, &self.senders, now, sender).tell(now.mono, &own.watch);
        }
    }

    /// Returns whether a reader's answer is now complete.
    pub fn on_items(
        &mut self,
        now: Now,
        sender: Sender,
        items: Vec<Item>,
        mut send: impl FnMut(Sender, Vec<Request>),
    ) -> bool {
        let link = link_to(&mut self.links, &self.senders, now, sender);
        let (of_traffic, items) =
            items.into_iter().partition(|it| matches!(it, Item::ClosedSteps(_) | Item::Statement(_)));
        let answers = link.on_items(now.mono, items);
        if let Some(ask) =
            self.traffic.as_mut().and_then(|it| it.on_items(now, sender, of_traffic, &self.senders))
        {
            link.ask_for_parts(ask);
        }
        link.tell_sets(now.mono, self.senders.requests_of_sets(sender));
        link.send(now.mono, self.unsaved.len() < MOST_UNSAVED, |page| send(sender, page));
        answers.iter().for_each(|answer| self.take(now, sender, answer));
        answers.iter().any(|answer| answer.question.is_urgent)
    }

    fn take(&mut self, now: Now, sender: Sender, answer: &Answer) {
        if answer.question.is_urgent {
            return self.take_for_readers(now, sender, answer);
        }
        let profile = answer.profile(now.wall, sender, &self.senders);
        if !profile.is_empty() {
            self.unsaved.entry(&answer.watch().attack, Profile::default).merge(profile);
        }
    }

    /// Sends the requests that are due, and returns the pause until the next call.
    pub fn poll(&mut self, now: Now, mut send: impl FnMut(Sender, Vec<Request>)) -> Duration {
        if now.mono.since(self.reviewed_at) >= REVIEW_EVERY {
            self.review(now);
        }
        let (servers, may_fetch) = (self.senders.topology.servers().len(), self.unsaved.len() < MOST_UNSAVED);
        let mut pause = REVIEW_EVERY;
        for (&sender, link) in
            self.links.iter_mut().filter(|(_, it)| !it.is_idle() && it.is_up(now.mono, servers))
        {
            link.send(now.mono, may_fetch, |page| send(sender, page));
            pause = BUSY_PAUSE;
        }
        pause
    }

    fn review(&mut self, now: Now) {
        self.reviewed_at = now.mono;
        for own in self.open.values_mut().filter(|own| now.mono >= own.renew_at.min(own.fetch_at)) {
            let is_fetched = now.mono >= own.fetch_at;
            for &sender in &own.senders {
                let link = link_to(&mut self.links, &self.senders, now, sender);
                match is_fetched {
                    true => link.fetch(now.mono, &own.watch, headers_each(Subject::Whole, &own.senders)),
                    false => link.tell(now.mono, &own.watch),
                }
            }
            match is_fetched {
                true => {
                    own.fetch_at =
                        now.mono + now.mono.since(own.since).clamp(FETCH_PAUSES[0], FETCH_PAUSES[1])
                }
                false => own.renew_at = now.mono + RENEW_EVERY,
            }
        }
        for (sender, ask) in self.traffic.iter_mut().flat_map(|it| it.review(now, &self.senders)) {
            link_to(&mut self.links, &self.senders, now, sender).ask_for_parts(ask);
        }
        let links = self.links.iter_mut();
        let partial =
            links.flat_map(|(&sender, link)| link.give_up(now.mono).into_iter().map(move |it| (sender, it)));
        Vec::from_iter(partial).iter().for_each(|(sender, answer)| self.take(now, *sender, answer));
        let servers = self.senders.topology.servers().len();
        self.links.retain(|_, link| !link.is_idle() || link.is_up(now.mono, servers));
        self.forget_reads(now.mono);
    }

    /// The profile that has waited longest for the disk.
    pub fn take_unsaved(&mut self) -> Option<(AttackKey, Profile)> {
        self.unsaved.pop()
    }
}

fn link_to<'a>(
    links: &'a mut BTreeMap<Sender, Link>,
    senders: &Senders,
    now: Now,
    sender: Sender,
) -> &'a mut Link {
    links.entry(sender).or_insert_with(|| Link::new(now.wall, senders.pages_per_s(sender)))
}

/// Twins report the same routers, and lone vantages each their own.
fn headers_each(subject: Subject, senders: &BTreeSet<Sender>) -> u16 {
    (2 * subject.headers()).div_ceil(senders.len().max(2)) as u16
}

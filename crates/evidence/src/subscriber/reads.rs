//! Questions that a reader waits for. The readers of one attack share their answers for a moment.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::attack::Attack;
use floodwatch_model::keys::Sender;
use floodwatch_model::names::VantageId;
use floodwatch_model::time::{Mono, Now, UnixMs};

use super::answer::Answer;
use super::{MOST_SENDERS, Senders, Subscriber, headers_each};
use crate::header::Header;
use crate::profile::{Profile, RouterSet};
use crate::rates::RouterRate;
use crate::wire::{AttackKey, Search, Subject, Watch};

const SHARED_FOR: Duration = Duration::from_millis(500);
/// A controller that waits for a flood's first samples asks again at once.
const TRAFFIC_SHARED_FOR: Duration = Duration::from_millis(20);
/// No reader waits longer.
const KEPT_FOR: Duration = Duration::from_secs(2);
/// For each subject, so that a script which reads every profile holds up no controller.
const MOST_READ: usize = 256;
/// Each search is a subject, and makes the senders look through all that they remember.
const MOST_SEARCHES: usize = 256;

/// What the senders have told a reader.
#[derive(Clone, Debug, Default)]
pub struct Reading {
    pub whole: Profile,
    /// The flood's last seconds. It is empty once the attack has ended.
    pub latest: Profile,
    pub rates: BTreeMap<VantageId, RouterRate>,
    /// Of the subjects that are more than the flood.
    pub(super) traffic: BTreeMap<Subject, BTreeMap<RouterSet, Vec<Header>>>,
    /// The routers whose calm traffic that has. None if no calm was asked for.
    pub(super) heard: Option<BTreeSet<VantageId>>,
    /// Where the later half of each router's calm headers' period begins.
    pub(super) calm_middles: BTreeMap<VantageId, UnixMs>,
    /// Whether a sender had no room for all the addresses at which a rule matches.
    pub(super) is_crowded: bool,
}

/// How far the senders have come with a reader's questions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Progress {
    Waiting,
    /// Only twins of those that have answered are missing, and may be dead.
    Covered,
    Answered,
}

pub(super) struct Read {
    asked_at: Mono,
    senders: BTreeSet<Sender>,
    answered: BTreeSet<RouterSet>,
    reading: Reading,
}

impl Subscriber {
    /// Asks the senders on a reader's behalf, unless that has just been done. Call [`Self::poll`] next.
    pub fn on_reader(&mut self, now: Now, attack: &Attack, subjects: &[Subject]) {
        // A controller asks about all attacks' rates in turn, which must not take the detail from the largest.
        let Some(watch) = Watch::of(attack, subjects != [Subject::Rates]).map(Arc::new) else { return };
        for &subject in subjects {
            if !self.may_ask(now.mono, Some(&watch.attack), subject) {
                continue;
            }
            let senders = match subject {
                Subject::Calm => self.all_senders(now.mono),
                _ => self.senders_for(now.mono, attack, subject),
            };
            if let Some(own) = self.open.get_mut(&attack.id).filter(|_| subject.is_traffic()) {
                own.asked.extend(&senders);
            }
            self.ask(now.mono, Some(&watch), subject, senders);
        }
    }

    /// The same for a search. Its progress and its reading are those of no attack.
    pub fn on_search(&mut self, now: Now, search: Search) {
        let searches = self.reads.keys().filter(|subject| matches!(subject, Subject::Search(_)));
        if searches.count() < MOST_SEARCHES && self.may_ask(now.mono, None, Subject::Search(search)) {
            self.ask(now.mono, None, Subject::Search(search), self.all_senders(now.mono));
        }
    }

    fn may_ask(&self, now: Mono, attack: Option<&AttackKey>, subject: Subject) -> bool {
        let Some(read) = self.read(attack, subject) else {
            return self.reads.get(&subject).is_none_or(|reads| reads.len() < MOST_READ);
        };
        match subject.is_traffic() {
            true => now.since(read.asked_at) >= TRAFFIC_SHARED_FOR,
            false => {
                now.since(read.asked_at) >= SHARED_FOR
                    && self.progress(attack, &[subject]) != Progress::Waiting
            }
        }
    }

    fn ask(&mut self, now: Mono, watch: Option<&Arc<Watch>>, subject: Subject, senders: BTreeSet<Sender>) {
        let least = if subject.is_calm() { (2 * subject.headers() / MOST_SENDERS) as u16 } else { 0 };
        for sender in &senders {
            // Each collector has a few routers' calm traffic to itself, which a rule must spare however many there are.
            let most = match sender {
                Sender::Collector(_) if subject.is_traffic() => subject.headers() as u16,
                _ => headers_each(subject, &senders).max(least),
            };
            self.links.get_mut(sender).into_iter().for_each(|link| link.ask(now, watch, subject, most));
        }
        let (reads, attack) = (self.reads.entry(subject).or_default(), watch.map(|it| it.attack.clone()));
        let whole = reads.remove(&attack).map(|read| read.reading.whole).unwrap_or_default();
        let (reading, answered) = (Reading { whole, ..Reading::default() }, BTreeSet::new());
        reads.insert(attack, Read { asked_at: now, senders, answered, reading });
    }

    /// Those that are up. A rule applies at every router, so every region is asked what it must spare. Each link's
    /// budget bounds what that costs.
    fn all_senders(&self, now: Mono) -> BTreeSet<Sender> {
        let up = self.links.iter().filter(|(_, link)| link.is_up(now, self.senders.topology.servers().len()));
        up.map(|(&sender, _)| sender).collect()
    }

    /// Those that are up, and hear the flood. For the victim's other traffic, the rest of its region too.
    fn senders_for(&self, now: Mono, attack: &Attack, subject: Subject) -> BTreeSet<Sender> {
        let (topology, mut senders) = (&self.senders.topology, BTreeSet::new());
        let watching = self.open.get(&attack.id).into_iter().flat_map(|own| own.senders.iter().copied());
        let cells = topology.cells_of(&attack.region).filter(|_| subject.is_traffic());
        let others =
            cells.flat_map(|cell| &cell.roster).flat_map(|seat| self.senders.hearing(&[seat.vantage]));
        for sender in self.senders.hearing(&attack.entrances).into_iter().chain(watching).chain(others) {
            if senders.len() == MOST_SENDERS {
                break;
            }
            let link = self.links.get(&sender).filter(|link| link.is_up(now, topology.servers().len()));
            senders.extend(link.map(|_| sender));
        }
        senders
    }

    fn read(&self, attack: Option<&AttackKey>, subject: Subject) -> Option<&Read> {
        self.reads.get(&subject)?.get(&attack.cloned())
    }

    fn awaited<'a>(
        &'a self,
        attack: Option<&'a AttackKey>,
        subject: Subject,
    ) -> impl Iterator<Item = (Sender, &'a Answer)> {
        let senders = self.read(attack, subject).into_iter().flat_map(|read| &read.senders);
        let links = senders.filter_map(|sender| self.links.get_key_value(sender));
        let answers =
            links.flat_map(move |(&sender, link)| link.urgent_answers(attack).map(move |it| (sender, it)));
        answers.filter(move |(_, answer)| answer.question.subject == subject)
    }

    pub fn progress<'a>(&self, attack: impl Into<Option<&'a AttackKey>>, subjects: &[Subject]) -> Progress {
        let attack = attack.into();
        let each = subjects.iter().flat_map(|&subject| {
            self.awaited(attack, subject).map(move |(sender, _)| {
                let is_answered =
                    |set| self.read(attack, subject).is_some_and(|it| it.answered.contains(&set));
                if self.senders.sets_of(sender).all(is_answered) {
                    Progress::Covered
                } else {
                    Progress::Waiting
                }
            })
        });
        each.min().unwrap_or(Progress::Answered)
    }

    /// All that is known of an attack and may not be in the archive, with the answers that have come only in part.
    pub fn reading<'a>(
        &self,
        now: Now,
        attack: impl Into<Option<&'a AttackKey>>,
        subjects: &[Subject],
    ) -> Reading {
        let (attack, mut all) = (attack.into(), Reading::unanswered(subjects));
        all.whole = attack.and_then(|attack| self.unsaved.get(attack)).cloned().unwrap_or_default();
        for &subject in subjects {
            all.merge(self.read(attack, subject).map(|read| read.reading.clone()).unwrap_or_default());
            for (sender, answer) in self.awaited(attack, subject) {
                all.merge(Reading::of(now.wall, sender, answer, &self.senders));
            }
        }
        all
    }

    pub(super) fn take_for_readers(&mut self, now: Now, sender: Sender, answer: &Answer) {
        let reads = self.reads.get_mut(&answer.question.subject);
        if let Some(read) = reads.and_then(|reads| reads.get_mut(&answer.attack().cloned())) {
            read.reading.merge(Reading::of(now.wall, sender, answer, &self.senders));
            // A collector that has just restarted knows no calm, so its twin is waited for.
            match answer.question.subject.is_calm() {
                true => read
                    .answered
                    .extend(answer.heard(sender, &self.senders).map(|it| self.senders.set_around(it))),
                false => read.answered.extend(self.senders.sets_of(sender)),
            }
        }
    }

    pub(super) fn forget_reads(&mut self, now: Mono) {
        self.reads.values_mut().for_each(|reads| reads.retain(|_, read| now.since(read.asked_at) < KEPT_FOR));
        self.reads.retain(|_, reads| !reads.is_empty());
    }
}

impl Reading {
    /// Nobody waits for the calm of routers in maintenance, since their exports are ignored.
    pub fn excusing(mut self, in_maintenance: Vec<VantageId>) -> Self {
        self.heard.iter_mut().for_each(|heard| heard.extend(&in_maintenance));
        self
    }

    pub fn unanswered(subjects: &[Subject]) -> Self {
        Self {
            heard: subjects.iter().any(|subject| subject.is_calm()).then(BTreeSet::new),
            ..Self::default()
        }
    }

    fn of(now: UnixMs, sender: Sender, answer: &Answer, senders: &Senders) -> Self {
        let (subject, mut reading) = (answer.question.subject, Self::default());
        match subject {
            Subject::Whole | Subject::Steps => reading.whole = answer.profile(now, sender, senders),
            Subject::Latest => reading.latest = answer.profile(now, sender, senders),
            Subject::Rates => {
                reading.rates.extend(answer.rates(now, sender, senders).map(|it| (it.vantage, it)))
            }
            Subject::Recent | Subject::Calm | Subject::NearbyCalm | Subject::Search(_) => {
                reading.heard = subject.is_calm().then(|| answer.heard(sender, senders).collect());
                reading.is_crowded = answer.is_crowded();
                let by_set = reading.traffic.entry(subject).or_default();
                for (set, header) in answer.headers(now, sender, senders) {
                    by_set.entry(set).or_default().push(header);
                    let middle = answer.since().filter(|_| subject.is_calm());
                    reading.calm_middles.extend(middle.map(|middle| (header.vantage, middle)));
                }
            }
        }
        reading
    }

    /// Twins report the same packets, so of their rates and their traffic only the one with more samples counts.
    fn merge(&mut self, other: Self) {
        self.whole.merge(other.whole);
        self.latest.merge(other.latest);
        other.heard.into_iter().for_each(|heard| self.heard.get_or_insert_default().extend(heard));
        self.is_crowded |= other.is_crowded;
        for (subject, by_set) in other.traffic {
            for (set, headers) in by_set {
                let own = self.traffic.entry(subject).or_default().entry(set).or_default();
                if headers.len() > own.len() {
                    let routers = headers.iter().map(|header| header.vantage).filter(|_| subject.is_calm());
                    self.calm_middles
                        .extend(routers.filter_map(|it| Some((it, *other.calm_middles.get(&it)?))));
                    *own = headers;
                }
            }
        }
        for (vantage, other) in other.rates {
            let own = self.rates.entry(vantage).or_insert(other);
            let better = if other.per_second.samples > own.per_second.samples { other } else { *own };
            *own = RouterRate { marks: own.marks.max(other.marks), ..better };
        }
    }
}

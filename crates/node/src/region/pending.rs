//! The floods that judges have confirmed and the ledger does not hold yet.
//!
//! Whether one is owed a verdict is a function of it and the ledger's state, and is worked out again
//! whenever either changes. So a server that was cut off begins nothing twice, and loses nothing that only
//! it saw.
//!
//! Silence ends none of them. Judges find calm only for open attacks, so they are told that a kept flood is one.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_model::attack::{Calm, Hold, Recorded};
use floodwatch_model::time::{Mono, UnixMs};
use floodwatch_record::RegionState;
use ipnet::IpNet;

use super::Contact;
use super::early::Early;
use super::episode::{Episode, GAP, Outlook, Standing};
use super::holds::Holds;
use crate::clock::Time;

/// The most victims that wait in one region. Judges repeat those that are turned away.
pub(super) const MAX_VICTIMS: usize = 16_384;
/// The most floods that wait for one victim. Further ones lengthen the last.
const MAX_PER_VICTIM: usize = 16;
/// Judges are asked about a flood only after this long without it. While it goes on unanswered, they repeat it
/// in each tick, and collectors remember its start.
pub(super) const ASK_AFTER: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, Default)]
pub(super) struct Pending {
    /// Each victim's, oldest first.
    floods: BTreeMap<Option<IpNet>, Vec<(Episode, Standing)>>,
    /// The victims whose calm is awaited, since when, and the date that the judges were given.
    asked: BTreeMap<Option<IpNet>, (Mono, UnixMs)>,
    holds: Holds<IpNet>,
    early: Early,
}

impl Pending {
    /// Takes what a judge has just said. Returns whether it is owed, and was not known.
    pub(super) fn add(&mut self, episode: Episode, outlook: Outlook) -> bool {
        let ahead = outlook.time.is_ahead_of_carried(episode.seen).then_some(outlook.time.mono);
        self.insert(Episode { ahead, ..episode }, outlook)
    }

    /// The same for one from a disk, a peer or an attack that has ended, whose arrival says nothing of its date.
    pub(super) fn add_kept(&mut self, episode: Episode, outlook: Outlook) -> bool {
        if outlook.time.is_ahead_of_carried(episode.seen) {
            self.early.add(episode, outlook.time);
            return false;
        }
        self.insert(episode, outlook)
    }

    fn insert(&mut self, mut episode: Episode, outlook: Outlook) -> bool {
        let time = outlook.time;
        episode.mend(time);
        let (victim, standing) = (episode.begin.victim, episode.assess(outlook));
        let is_full = self.floods.len() >= MAX_VICTIMS && !self.floods.contains_key(&victim);
        if standing == Standing::Covered || is_full {
            return false;
        }
        if time.is_future(episode.seen) {
            self.early.add(episode, time);
            return false;
        }
        let floods = self.floods.entry(victim).or_default();
        let is_crowded = floods.len() >= MAX_PER_VICTIM;
        let same = floods.iter().position(|(own, _)| own.joins(&episode, time));
        let same = same.or(is_crowded.then(|| floods.len() - 1));
        match same {
            Some(place) => floods[place].0.merge(&episode),
            None => floods.push((episode, standing)),
        }
        // It may have bridged the gap to the next.
        settle(floods, outlook, &self.holds, &mut self.early);
        same.is_none() && standing == Standing::Owed
    }

    /// Returns the floods that the ledger now covers.
    pub(super) fn review(&mut self, outlook: Outlook) -> Vec<Episode> {
        self.early.take_past(outlook.time).into_iter().for_each(|episode| _ = self.insert(episode, outlook));
        let mut covered = Vec::new();
        self.floods.retain(|_, floods| {
            settle(floods, outlook, &self.holds, &mut self.early);
            covered.extend(floods.extract_if(.., |(_, it)| *it == Standing::Covered).map(|(own, _)| own));
            !floods.is_empty()
        });
        covered
    }

    pub(super) fn retain(&mut self, keeps: impl Fn(&Episode) -> bool) {
        self.early.retain(&keeps);
        self.floods.retain(|_, floods| {
            floods.retain(|(own, _)| keeps(own));
            !floods.is_empty()
        });
    }

    /// Calm ends only the flood just before it. It says nothing of an earlier silence.
    fn last_before(&mut self, victim: Option<IpNet>, at: UnixMs) -> Option<&mut Episode> {
        self.floods.get_mut(&victim)?.iter_mut().map(|(own, _)| own).rfind(|own| own.start() < at)
    }

    /// A judge that is cut off may speak of an earlier attack, which came through other routers.
    pub(super) fn on_calm(&mut self, state: &RegionState, time: Time, calm: &Calm) {
        if self.floods.contains_key(&Some(calm.victim)) {
            self.holds.on_calm(time.mono, calm.victim, &calm.vouches);
        }
        let is_held = self.holds.is_held(calm.victim);
        let Some(own) = self.last_before(Some(calm.victim), calm.seen) else { return };
        let has_seen_it = calm.was_seen && calm.since >= own.begin.began;
        // That flood has returned since, and its open attack notes when.
        let is_later = own.is_calm() && calm.since > own.reach() && state.key_of(Some(calm.victim)).is_some();
        if is_later {
            return;
        }
        if has_seen_it && calm.began <= own.reach() && calm.since < calm.seen && time.allows(calm.seen) {
            own.seen = own.seen.max(calm.since);
        }
        if (has_seen_it || calm.began + GAP >= own.begin.began) && calm.since < calm.seen && !is_held {
            own.on_calm(calm.seen);
            own.on_vouches(&calm.vouches);
        }
    }

    /// Servers may date a kept flood differently, so a hold counts unless it is of one that came before.
    pub(super) fn on_hold(&mut self, now: Mono, hold: &Hold) {
        let last = self.floods.get(&Some(hold.victim)).and_then(|floods| floods.last());
        let latest = hold.carried.unwrap_or_default().max(hold.began);
        if last.is_some_and(|(own, _)| latest + GAP >= own.start()) {
            self.holds.on_hold(now, hold.victim, *hold);
        }
    }

    pub(super) fn holds(&self) -> impl Iterator<Item = Hold> {
        self.holds.all()
    }

    pub(super) fn early(&self) -> impl Iterator<Item = &Episode> {
        self.early.iter()
    }

    pub(super) fn expire_holds(&mut self, now: Mono) {
        self.holds.expire(now);
    }

    pub(super) fn on_links_calm(&mut self, until: UnixMs) {
        self.last_before(None, until).into_iter().for_each(|own| own.on_calm(until));
    }

    /// What the judges must be told, so that they watch just the floods whose calm is awaited.
    pub(super) fn ask(&mut self, state: &RegionState, time: Time) -> Vec<Recorded> {
        let (mut before, mut told) = (std::mem::take(&mut self.asked), Vec::new());
        for (&victim, floods) in self.floods.iter().filter(|(victim, _)| state.key_of(**victim).is_none()) {
            let Some((own, standing)) = floods.last().filter(|(own, _)| !own.is_calm()) else { continue };
            let is_silent = own.last_news() + ASK_AFTER <= time.best;
            let is_due = is_silent && !(*standing == Standing::Sheltered && own.is_live(time));
            let asked = before.remove(&victim);
            if asked.is_none() && !is_due {
                continue;
            }
            if victim.is_some() && asked.is_none_or(|(_, began)| began != own.begin.began) {
                told.push(Recorded::Open(own.begin.to_flood()));
            }
            self.asked.insert(victim, (asked.map_or(time.mono, |(since, _)| since), own.begin.began));
        }
        for victim in before.into_keys().flatten().filter(|&victim| state.key_of(Some(victim)).is_none()) {
            // Judges ignore what is older than an end, so only the ledger may date one.
            let ends = state.spans_around(victim).filter(|span| span.victim == Some(victim));
            told.push(Recorded::Ended { victim, at: ends.map(|span| span.to).max().unwrap_or_default() });
        }
        told
    }

    /// The ledger's word on the victim has replaced what the judges were told.
    pub(super) fn on_told(&mut self, victim: Option<IpNet>) {
        self.asked.remove(&victim);
    }

    pub(super) fn asked_since(&self, episode: &Episode) -> Option<Mono> {
        self.asked.get(&episode.begin.victim).map(|&(since, _)| since)
    }

    pub(super) fn with(&self, wanted: Standing) -> impl Iterator<Item = &Episode> + Clone {
        self.floods.values().flatten().filter(move |(_, standing)| *standing == wanted).map(|(own, _)| own)
    }

    fn beside(&self, episode: &Episode) -> impl Iterator<Item = &(Episode, Standing)> {
        self.floods.get(&episode.begin.victim).into_iter().flatten()
    }

    /// Whether a later flood on its victim waits too. It is then not going on, whatever the clocks say.
    pub(super) fn is_superseded(&self, episode: &Episode) -> bool {
        self.beside(episode).any(|(own, _)| own.seen > episode.seen)
    }

    /// Whether it is about to be joined to an earlier flood, unless another server tells of calm between them.
    pub(super) fn follows_silence(&self, episode: &Episode) -> bool {
        let earlier = self.beside(episode).filter(|(own, _)| own.seen < episode.seen);
        earlier.last().is_some_and(is_unended)
    }
}

fn is_unended((episode, standing): &(Episode, Standing)) -> bool {
    *standing == Standing::Owed && !episode.is_calm()
}

/// Brings one victim's floods up to date: each is believable, whole, and has its standing.
fn settle(floods: &mut Vec<(Episode, Standing)>, outlook: Outlook, holds: &Holds<IpNet>, early: &mut Early) {
    let time = outlook.time;
    // Without a quorum the time may come from messages that waited out a pause of this machine.
    if outlook.contact != Contact::Lost {
        for (own, _) in floods.iter_mut() {
            own.check_arrival(outlook);
            own.mend(time);
        }
        let is_early = |seen| time.is_future(seen) || time.is_ahead_of_carried(seen);
        let future = floods.extract_if(.., |(own, _)| own.ahead.is_none() && is_early(own.seen));
        future.for_each(|(own, _)| early.add(own, time));
    }
    floods.sort_by_key(|(own, _)| own.begin.began);
    floods.dedup_by(|(next, _), (own, _)| own.joins(next, time).then(|| own.merge(next)).is_some());
    // Its calm may come from a server that did not hear the judge which holds it.
    if let Some((last, _)) = floods.last_mut()
        && last.begin.victim.is_some_and(|victim| holds.is_held_against(victim, &last.vouches))
    {
        last.calm = UnixMs(0);
    }
    floods.iter_mut().for_each(|(own, standing)| *standing = own.assess(outlook));
    // An open attack would have lasted through the silence too. Until now, either part may have been recorded.
    if outlook.has_heard_all && time.is_known() {
        floods.dedup_by(|next, own| {
            let is_one = is_unended(own) && next.1 != Standing::Covered;
            if is_one {
                own.0.merge(&next.0);
                own.1 = own.0.assess(outlook);
            }
            is_one
        });
    }
}

//! Takes each kind of page, and works out how far its sender's calm counts.

use std::time::Duration;

use floodwatch_model::keys::Sender;
use floodwatch_model::run::{BatchId, Incarnation, Owner};
use floodwatch_model::time::{LEASE, Now, UnixMs};
use floodwatch_model::wire::calm::Calm;
use floodwatch_model::wire::runs::{News, RunsPage};
use floodwatch_model::wire::{DropReason, Kind};
use ipnet::IpNet;

use super::RegionJudge;
use crate::Verified;

/// How far one sender's calm counts.
#[derive(Clone, Copy, Debug, Default)]
pub struct Vouched {
    /// The ledger holds every flood that the sender could name by then.
    until: UnixMs,
    /// The oldest word that still waits for its batch. In a stream of new floods the newest batch is never held, so
    /// without this the calm would stand still.
    waiting: Option<(BatchId, UnixMs)>,
    /// The block for which it last held its calm back, and that page's stamp.
    unnamed: Option<(IpNet, UnixMs)>,
}

impl Vouched {
    /// Gives the time until which the sender's calm links count.
    pub fn on_page(&mut self, stamp: UnixMs, calm: Calm, is_held: impl Fn(BatchId) -> bool) -> UnixMs {
        if let Some((_, until)) = self.waiting.take_if(|(batch, _)| is_held(*batch)) {
            self.until = self.until.max(until);
        }
        if let Calm::Unnamed(block) = calm {
            self.unnamed = Some((block, stamp));
        }
        if let Calm::Relayed { age_ms } = calm {
            self.until = self.until.max(stamp - Duration::from_millis(age_ms.into()));
        }
        if let Calm::Tracked { age_ms, needs, .. } = calm {
            let until = stamp - Duration::from_millis(age_ms.into());
            // A batch of an earlier boot or round may never be held.
            self.waiting.take_if(|(batch, _)| (batch.sender, batch.round) != (needs.sender, needs.round));
            match is_held(needs) {
                true => self.until = self.until.max(until),
                false => _ = self.waiting.get_or_insert((needs, until)),
            }
        }
        self.until
    }

    pub(super) fn unnamed(&self, now: UnixMs) -> Option<IpNet> {
        self.unnamed.filter(|&(_, stamp)| now.since(stamp) < LEASE).map(|(block, _)| block)
    }
}

impl RegionJudge {
    /// `page` must be for this region. If it asks for a note, `answer` is given one, to send back the way it came.
    /// `is_held` says whether the ledger holds a batch of this region.
    /// A page of runs is given back, for the server's node. It may be of another region, where its sender has lost its
    /// last cell and must still empty its outbox.
    pub fn on_page(
        &mut self,
        now: Now,
        page: &Verified,
        is_held: impl Fn(BatchId) -> bool,
        answer: impl FnMut(&[u8]),
    ) -> Result<Option<RunsPage>, DropReason> {
        if page.is_relayed() {
            return self.admit_relayed(now, now.mono, page)?.deliver(now, answer).map(|()| None);
        }
        if page.header.kind == Kind::Spells {
            return self.on_spells(now, page).map(|()| None);
        }
        let is_own = |by: Incarnation| matches!((by.owner, page.holder.key.sender), (Owner::Collector(named), Sender::Collector(id)) if named == id);
        if page.header.kind == Kind::Runs {
            return match Some(RunsPage::read(page.body)?).filter(|runs| is_own(runs.sender())) {
                Some(RunsPage { region, news: News::Unconfirmed { sent_at, sightings, .. } })
                    if region == self.assignment.region =>
                {
                    self.admit(now, page)?;
                    self.unconfirmed.add(now, sent_at, sightings);
                    Ok(None)
                }
                None | Some(RunsPage { news: News::Unconfirmed { .. }, .. }) => Err(DropReason::Malformed),
                // The fold knows a repeat by its id and corrects a wrong clock, so the page's stamp does not matter.
                runs => Ok(runs),
            };
        }
        let (calm, links) = Calm::read(page.body)?;
        let owner = if let Calm::Tracked { needs, .. } = calm { Some(needs.sender) } else { None };
        if page.header.kind != Kind::Links || !owner.is_none_or(is_own) {
            return Err(DropReason::Malformed);
        }
        let (stamp, place) = (self.admit(now, page)?, page.holder.source as usize);
        let weighed_until = self.looked_until(now, place);
        self.widenings.follow(now.wall, self.assignment.version, &self.assignment.prefixes);
        // The links of a sender whose list lacks addresses can still show a flood.
        let is_stale = matches!(calm, Calm::Tracked { list, .. }
            if !list.is_fetching_next && self.widenings.is_stale(list, stamp));
        let (vouched, calm) = (&mut self.sources[place].vouched, if is_stale { Calm::Unknown } else { calm });
        let looked_until = vouched.on_page(stamp, calm, is_held).min(weighed_until);
        self.on_links(now, place, stamp, looked_until, links)?;
        self.answer(now, page, answer);
        Ok(None)
    }

    /// For the links on a relayed page that has been admitted. Its samples may wait longer than a report counts.
    pub(super) fn on_carried_links(
        &mut self,
        now: Now,
        place: usize,
        stamp: UnixMs,
        body: &[u8],
    ) -> Result<(), DropReason> {
        if now.wall.since(stamp) >= LEASE {
            return Ok(());
        }
        let ((calm, links), stamp) = (Calm::read(body)?, stamp.min(now.wall));
        let looked_until = self.sources[place].vouched.on_page(stamp, calm, |_| false);
        self.on_links(now, place, stamp, looked_until.min(self.looked_until(now, place)), links)
    }
}

#[test]
fn calm_counts_up_to_the_last_word_whose_batch_is_held() {
    use floodwatch_model::run::{Boot, Lane};

    let mut vouched = Vouched::default();
    let mut page = |stamp, boot, number, held| {
        let sender = Incarnation { owner: Owner::Collector(Default::default()), boot: Boot(boot) };
        let needs = BatchId { sender, round: 0, lane: Lane::New, number };
        let calm = Calm::Tracked { age_ms: 10, needs, list: Default::default() };
        vouched.on_page(UnixMs(stamp), calm, |batch| batch.sender == sender && batch.number <= held).0
    };
    assert_eq!([page(100, 1, 0, 0), page(200, 1, 1, 0), page(300, 1, 2, 0)], [90, 90, 90]);
    assert_eq!([page(400, 1, 3, 1), page(500, 1, 4, 3)], [190, 390]);
    assert_eq!([page(600, 2, 1, 0), page(700, 2, 2, 1), page(800, 2, 2, 2)], [390, 590, 790]);
}

//! Follows the open attacks and the unconfirmed floods, on streams that no route depends on.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use floodwatch_client::{Client, Error, Event, Subscription, clock, is_confirmed};
use floodwatch_model::growth::GrowthPage;
use floodwatch_model::names::RegionName;
use floodwatch_model::status::{RegionStatus, VerdictPage};
use floodwatch_model::time::{Mono, UnixMs};
use floodwatch_model::unconfirmed::UnconfirmedPage;
use serde::Deserialize;
use smol_str::SmolStr;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::notice::Flood;
use super::record::{Changed, Place, Record, Survey, survey};
use super::unconfirmed;
use crate::planner::is_watched;
use crate::sizes::Sizes;

const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(500);
const UNCONFIRMED_EVERY: Duration = Duration::from_secs(2);
/// A flood is listed as ended 10 s after it was last seen.
const UNCONFIRMED_SINCE: Duration = Duration::from_secs(30);

pub type Open = HashMap<SmolStr, Flood>;

/// A liar can make up unconfirmed floods, so they are summed up apart, and hide no attack.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    Attacks,
    Unconfirmed,
}

pub struct Change {
    pub lane: Lane,
    /// Those that are new, have grown or have ended.
    pub floods: Changed,
    /// Whether anything in the lane's open floods may have changed besides.
    pub is_replaced: bool,
}

enum Read {
    Sizes(Option<GrowthPage>),
    Unconfirmed(Option<UnconfirmedList>),
}

#[derive(Default, Deserialize)]
struct UnconfirmedList {
    #[serde(flatten)]
    page: UnconfirmedPage,
    /// Whether a hub has missed a zone.
    #[serde(default)]
    incomplete: bool,
}

enum History {
    Page(VerdictPage),
    Survey(Survey),
}

/// Whether the ledger has the verdict at the record's place in a region.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Footing {
    #[default]
    Unchecked,
    Firm,
    Lost,
}

#[derive(Default)]
struct Region {
    footing: Footing,
    is_reading: bool,
    /// Set once a read has brought nothing.
    next_read_at: Option<Mono>,
}

pub struct Floods {
    client: Client,
    subscription: Subscription,
    sizes: Sizes,
    with_unconfirmed: bool,
    reads: JoinSet<Read>,
    histories: JoinSet<(RegionName, Result<History, Error>)>,
    regions: BTreeMap<RegionName, Region>,
    pub record: Record,
    unconfirmed: Open,
    /// By lane: whether its open floods have been handed out.
    is_read: [bool; 2],
    /// In the last statuses.
    pub cluster_time: Option<UnixMs>,
}

impl Floods {
    pub fn new(client: Client, with_unconfirmed: bool, record: Record) -> Self {
        let (sizes, reads, histories, regions, unconfirmed, is_read, cluster_time) = Default::default();
        let subscription = Subscription::new(&client);
        let mut floods = Self {
            client,
            subscription,
            sizes,
            with_unconfirmed,
            reads,
            histories,
            regions,
            record,
            unconfirmed,
            is_read,
            cluster_time,
        };
        floods.read_sizes();
        floods.read_unconfirmed();
        if !with_unconfirmed {
            // Former rules may have had some told of, which must end.
            floods.reads.spawn(async { Read::Unconfirmed(Some(UnconfirmedList::default())) });
        }
        floods
    }

    pub fn open(&self, lane: Lane) -> &Open {
        match lane {
            Lane::Attacks => &self.record.open,
            Lane::Unconfirmed => &self.unconfirmed,
        }
    }

    pub fn is_read(&self, lane: Lane) -> bool {
        self.is_read[lane as usize]
    }

    /// Whether it has every region's verdicts up to `cluster_time`, but for those that are on their way.
    pub fn has_caught_up(&self) -> bool {
        let statuses = self.subscription.board().statuses(clock::now());
        let is_at_head = |status: &RegionStatus| {
            is_confirmed(status)
                && is_heard(status)
                && self.footing(&status.region) == Footing::Firm
                && self.record.places.get(&status.region).map(|own| own.seq) >= status.seq
        };
        self.is_read(Lane::Attacks) && !statuses.is_empty() && statuses.iter().all(is_at_head)
    }

    /// Those of whose open attacks the record knows nothing, as in a zone that has been cut off since a first start.
    pub fn unread_regions(&self) -> BTreeSet<RegionName> {
        let listed = self.subscription.board().statuses(clock::now()).into_iter().map(|status| status.region);
        listed.filter(|region| !self.record.places.contains_key(region)).collect()
    }

    /// Those whose verdicts reach it now.
    pub fn heard_regions(&self) -> BTreeSet<RegionName> {
        let statuses = self.subscription.board().statuses(clock::now());
        statuses.into_iter().filter(is_heard).map(|status| status.region).collect()
    }

    /// Safe to cancel.
    pub async fn next(&mut self) -> Change {
        loop {
            // At a first start, each region gets one try.
            let is_surveying = |(name, own): (_, &Region)| {
                own.is_reading && own.next_read_at.is_none() && !self.record.places.contains_key(name)
            };
            if !self.is_read(Lane::Attacks)
                && self.cluster_time.is_some()
                && !self.record.places.is_empty()
                && !self.regions.iter().any(is_surveying)
            {
                self.is_read[Lane::Attacks as usize] = true;
                return Change { lane: Lane::Attacks, floods: Vec::new(), is_replaced: true };
            }
            let change = tokio::select! {
                arrival = self.subscription.next() => self.on_event(arrival.event),
                Some(read) = self.histories.join_next() => {
                    let (region, history) = read.expect("a read does not panic");
                    let change = self.on_history(region, history);
                    self.read_histories();
                    change
                }
                Some(read) = self.reads.join_next() => match read.expect("a read does not panic") {
                    Read::Sizes(page) => Some(self.on_sizes(page)),
                    Read::Unconfirmed(page) => {
                        self.read_unconfirmed();
                        page.map(|page| self.on_unconfirmed(page))
                    }
                },
            };
            if let Some(change) = change {
                return Change { is_replaced: change.is_replaced && self.is_read(change.lane), ..change };
            }
        }
    }

    fn read_sizes(&mut self) {
        if let Some(read) = self.sizes.read(&self.client) {
            self.reads.spawn(async move { Read::Sizes(read.await) });
        }
    }

    fn read_unconfirmed(&mut self) {
        if !self.with_unconfirmed {
            return;
        }
        let (client, time) = (self.client.clone(), self.cluster_time);
        self.reads.spawn(async move {
            sleep(UNCONFIRMED_EVERY).await;
            let Some(UnixMs(since)) = time.map(|time| time - UNCONFIRMED_SINCE) else {
                return Read::Unconfirmed(None);
            };
            let path = format!("/v1/unconfirmed?links=true&since={since}&per_router=100&limit=1000");
            Read::Unconfirmed(client.fetch(&path).await.ok())
        });
    }

    fn on_event(&mut self, event: Event) -> Option<Change> {
        match event {
            Event::Verdict(verdict) if self.footing(&verdict.region) == Footing::Firm => {
                return Some(Change {
                    lane: Lane::Attacks,
                    floods: self.record.on_verdict(verdict),
                    is_replaced: false,
                });
            }
            Event::Statuses(statuses) => {
                self.cluster_time = Some(statuses.now_ms);
                self.read_histories();
            }
            Event::Restored(_) => (self.histories, self.regions) = Default::default(),
            _ => {}
        }
        None
    }

    fn footing(&self, region: &RegionName) -> Footing {
        self.regions.get(region).map(|own| own.footing).unwrap_or_default()
    }

    /// Reads what the streams have not brought. A region that is no longer listed may have had a last verdict.
    fn read_histories(&mut self) {
        let (now, board) = (clock::now(), self.subscription.board());
        let Some(time) = self.cluster_time.filter(|_| board.is_in_touch(now)) else { return };
        let first_start = self.record.since_ms.get_or_insert(time).epoch();
        let mut all = BTreeMap::from_iter(self.record.places.keys().map(|name| (name.clone(), None)));
        all.extend(board.statuses(now).into_iter().map(|status| (status.region.clone(), Some(status))));
        for (name, status) in all {
            let (region, place) =
                (self.regions.entry(name.clone()).or_default(), self.record.places.get(&name));
            if region.is_reading || region.next_read_at > Some(now.mono) {
                continue;
            }
            if let Some(&Place { seq, .. }) = place.filter(|_| region.footing != Footing::Lost) {
                let is_unchecked = region.footing == Footing::Unchecked;
                if is_unchecked || status.is_none_or(|own| own.seq > Some(seq)) {
                    let (client, after) = (self.client.clone(), seq.saturating_sub(is_unchecked.into()));
                    region.is_reading = true;
                    self.histories.spawn(async move {
                        (name.clone(), client.verdicts(&name, after).await.map(History::Page))
                    });
                }
            // A restored ledger lacks the floods that run until their collectors are heard.
            } else if let Some(status) =
                status.filter(if place.is_some() { is_watched } else { is_confirmed })
            {
                let (client, since) = (self.client.clone(), place.map_or(first_start, |own| own.epoch));
                region.is_reading = true;
                self.histories
                    .spawn(async move { (name, survey(&client, status, since).await.map(History::Survey)) });
            }
        }
    }

    fn on_history(&mut self, name: RegionName, history: Result<History, Error>) -> Option<Change> {
        let (now, board, region) = (clock::now(), self.subscription.board(), self.regions.get_mut(&name)?);
        let is_removed = board.is_in_touch(now) && board.statuses(now).iter().all(|own| own.region != name);
        let is_at_end = match &history {
            Ok(history) => matches!(history, History::Page(page) if page.verdicts.is_empty()),
            Err(error) => error.is_refused_with(&[404]),
        };
        region.is_reading = false;
        if is_at_end || history.is_err() {
            region.next_read_at = Some(now.mono + PAUSE_AFTER_FAILURE);
        }
        let mut change = Change { lane: Lane::Attacks, floods: Vec::new(), is_replaced: false };
        match history {
            Ok(History::Page(VerdictPage { verdicts, lost })) => {
                let place = *self.record.places.get(&name)?;
                let first = verdicts.first().map(|first| Place { seq: first.seq, epoch: first.epoch });
                if lost.is_none()
                    && (region.footing == Footing::Firm || place.seq == 0 || first == Some(place))
                {
                    region.footing = Footing::Firm;
                    change
                        .floods
                        .extend(verdicts.into_iter().flat_map(|verdict| self.record.on_verdict(verdict)));
                } else {
                    region.footing = Footing::Lost;
                }
            }
            Ok(History::Survey(survey)) => {
                region.footing = Footing::Firm;
                (change.floods, change.is_replaced) = (self.record.on_survey(name.clone(), survey), true);
            }
            Err(_) => {}
        }
        if is_removed && (is_at_end || region.footing == Footing::Lost) {
            self.record.forget(&name);
            change.is_replaced = true;
        }
        Some(change)
    }

    fn on_sizes(&mut self, page: Option<GrowthPage>) -> Change {
        self.sizes.on_page(page);
        self.read_sizes();
        let mut statuses = self.subscription.board().statuses(clock::now());
        for status in &mut statuses {
            let place = self.record.places.get(&status.region);
            status.seq = place.filter(|_| self.footing(&status.region) == Footing::Firm).map(|own| own.seq);
        }
        let floods = self.record.on_growth(&self.sizes.take_known(&statuses));
        Change { lane: Lane::Attacks, floods, is_replaced: false }
    }

    fn on_unconfirmed(&mut self, UnconfirmedList { page, incomplete }: UnconfirmedList) -> Change {
        let statuses = self.subscription.board().statuses(clock::now());
        let unheard = statuses.into_iter().filter(|status| !is_heard(status)).map(|status| status.region);
        let (now, unheard) = (self.cluster_time.unwrap_or_default(), unheard.collect());
        let ended =
            unconfirmed::update(&mut self.unconfirmed, page, incomplete, &self.record.open, &unheard, now);
        self.is_read[Lane::Unconfirmed as usize] = true;
        Change { lane: Lane::Unconfirmed, floods: ended, is_replaced: true }
    }
}

/// A board keeps a region's last `seq` through an outage, so that shows nothing.
fn is_heard(status: &RegionStatus) -> bool {
    is_watched(status) || status.alarm_open == Some(false)
}

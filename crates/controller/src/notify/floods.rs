//! Follows the open attacks and the unconfirmed floods, on streams that no route depends on.

use std::collections::HashMap;
use std::time::Duration;

use floodwatch_client::{AttackFeed, AttackUpdate, Client, begun, clock};
use floodwatch_model::attack::{Attack, AttackId, Rate};
use floodwatch_model::growth::GrowthPage;
use floodwatch_model::time::UnixMs;
use floodwatch_model::unconfirmed::{UnconfirmedFlood, UnconfirmedPage};
use floodwatch_model::verdict::Verdict;
use smol_str::{SmolStr, format_smolstr};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::notice::Flood;
use crate::sizes::Sizes;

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
    pub floods: Vec<(SmolStr, Flood)>,
    /// Whether anything in the lane's open floods may have changed besides.
    pub is_replaced: bool,
}

enum Read {
    Sizes(Option<GrowthPage>),
    Unconfirmed(Option<UnconfirmedPage>),
}

pub struct Floods {
    client: Client,
    feed: AttackFeed,
    sizes: Sizes,
    with_unconfirmed: bool,
    reads: JoinSet<Read>,
    /// By lane. None until it has been read.
    open: [Option<Open>; 2],
}

impl Floods {
    pub fn new(client: Client, with_unconfirmed: bool) -> Self {
        let (feed, (sizes, reads, open)) = (AttackFeed::new(&client), Default::default());
        let mut floods = Self { client, feed, sizes, with_unconfirmed, reads, open };
        floods.read_sizes();
        floods.read_unconfirmed();
        if !with_unconfirmed {
            // Former rules may have had some told of, which must end.
            let none = UnconfirmedPage { unconfirmed: Vec::new(), next: None };
            floods.reads.spawn(async { Read::Unconfirmed(Some(none)) });
        }
        floods
    }

    pub fn open(&self, lane: Lane) -> Option<&Open> {
        self.open[lane as usize].as_ref()
    }

    /// Safe to cancel.
    pub async fn next(&mut self) -> Change {
        loop {
            let change = tokio::select! {
                update = self.feed.next() => self.on_update(update),
                Some(read) = self.reads.join_next() => match read.expect("a read does not panic") {
                    Read::Sizes(page) => Some(self.on_sizes(page)),
                    Read::Unconfirmed(page) => {
                        self.read_unconfirmed();
                        page.map(|page| self.on_unconfirmed(page))
                    }
                },
            };
            if let Some(change) = change {
                return change;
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
        let (client, time) = (self.client.clone(), self.feed.cluster_time(clock::now()));
        self.reads.spawn(async move {
            sleep(UNCONFIRMED_EVERY).await;
            let Some(UnixMs(since)) = time.map(|time| time - UNCONFIRMED_SINCE) else {
                return Read::Unconfirmed(None);
            };
            Read::Unconfirmed(client.fetch(&format!("/v1/unconfirmed?since={since}&limit=1000")).await.ok())
        });
    }

    fn on_update(&mut self, update: AttackUpdate) -> Option<Change> {
        match update {
            AttackUpdate::Replaced => {
                let open = self.feed.open()?.values().map(flood_of).map(|flood| (flood.key(), flood));
                self.open[Lane::Attacks as usize] = Some(open.collect());
                Some(Change { lane: Lane::Attacks, floods: Vec::new(), is_replaced: true })
            }
            AttackUpdate::Verdict { verdict, .. } => self.on_verdict(verdict),
            _ => None,
        }
    }

    fn on_verdict(&mut self, Verdict { began, changed, ended, .. }: Verdict) -> Option<Change> {
        let open = self.open[Lane::Attacks as usize].as_mut()?;
        let mut floods = Vec::from_iter(
            began.into_iter().map(|began| flood_of(&begun(began))).map(|own| (own.key(), own)),
        );
        open.extend(floods.clone());
        for changed in changed {
            floods.extend(edit(open, &changed.id, changed.peak().reported, |own| {
                own.vectors.clone_from(&changed.vectors)
            }));
        }
        for ended in ended {
            floods.extend(edit(open, &ended.id, ended.peak().reported, |own| {
                own.ended_ms = Some(ended.ended_ms)
            }));
        }
        Some(Change { lane: Lane::Attacks, floods, is_replaced: false })
    }

    fn on_sizes(&mut self, page: Option<GrowthPage>) -> Change {
        self.sizes.on_page(page);
        self.read_sizes();
        let mut floods = Vec::new();
        if let Some(open) = self.open[Lane::Attacks as usize].as_mut().filter(|_| self.feed.is_current()) {
            let grown = self.sizes.take_known(&self.feed.board().statuses(clock::now()));
            floods.extend(
                grown.iter().filter_map(|growth| edit(open, &growth.id, growth.reported_peak, |_| {})),
            );
        }
        Change { lane: Lane::Attacks, floods, is_replaced: false }
    }

    fn on_unconfirmed(&mut self, page: UnconfirmedPage) -> Change {
        let all = page.unconfirmed.into_iter().map(unconfirmed_flood).map(|flood| (flood.key(), flood));
        let (open, mut ended): (Open, Open) = all.rev().partition(|(_, flood)| flood.ended_ms.is_none());
        let was_open = self.open[Lane::Unconfirmed as usize].take().unwrap_or_default();
        ended.retain(|key, _| was_open.contains_key(key) && !open.contains_key(key));
        self.open[Lane::Unconfirmed as usize] = Some(open);
        Change { lane: Lane::Unconfirmed, floods: ended.into_iter().collect(), is_replaced: true }
    }
}

/// Returns the flood as it is afterwards, if it was open.
fn edit(
    open: &mut Open,
    id: &AttackId,
    peak: Rate,
    change: impl FnOnce(&mut Flood),
) -> Option<(SmolStr, Flood)> {
    let (key, mut flood) = open.remove_entry(&format_smolstr!("{id}"))?;
    (flood.peak_pps, flood.peak_bps) = (flood.peak_pps.max(peak.pps), flood.peak_bps.max(peak.bps));
    change(&mut flood);
    if flood.ended_ms.is_none() {
        open.insert(key.clone(), flood.clone());
    }
    Some((key, flood))
}

fn flood_of(attack: &Attack) -> Flood {
    let Rate { pps, bps } = attack.peak().reported.at_least(attack.size().reported);
    Flood {
        id: Some(attack.id.clone()),
        region: attack.region.clone(),
        victim: attack.victim,
        customer: attack.customer.clone(),
        vectors: attack.vectors.clone(),
        began_ms: attack.began_ms,
        ended_ms: None,
        peak_pps: pps,
        peak_bps: bps,
    }
}

fn unconfirmed_flood(flood: UnconfirmedFlood) -> Flood {
    Flood {
        id: None,
        region: flood.region,
        victim: Some(flood.victim),
        customer: flood.customer,
        vectors: Vec::new(),
        began_ms: flood.began_ms,
        ended_ms: flood.ended_ms,
        peak_pps: flood.peak_reported_pps,
        peak_bps: flood.peak_reported_bps,
    }
}

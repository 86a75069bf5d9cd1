//! Which unconfirmed floods are news, and each router's allowance of messages. One router can forge any number of any size.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::time::Duration;

use floodwatch_client::words;
use floodwatch_model::names::RegionName;
use floodwatch_model::time::{Mono, UnixMs};
use floodwatch_model::unconfirmed::{ShownBy, UnconfirmedFlood, UnconfirmedPage};
use ipnet::IpNet;
use smol_str::{SmolStr, format_smolstr};

use super::floods::Open;
use super::notice::Flood;
use super::record::Changed;

/// Most attacks are unconfirmed for their first moments, and need no second message.
const NEWS_AFTER: Duration = Duration::from_secs(4);
const INCIDENTS_PER_ROUTER: usize = 2;
const ALLOWANCE_LASTS: Duration = Duration::from_hours(1);

/// Brings the `open` unconfirmed floods up to date, and returns those that have ended or become `attacks`. Those of the
/// `unheard` regions do not end, since nobody can tell. Nor does one that a page leaves out if that `is_incomplete`.
pub fn update(
    open: &mut Open,
    page: UnconfirmedPage,
    is_incomplete: bool,
    attacks: &Open,
    unheard: &BTreeSet<RegionName>,
    now: UnixMs,
) -> Changed {
    let all = page.unconfirmed.into_iter().map(flood_of).map(|flood| (flood.key(), flood));
    let (mut listed, mut ended): (Open, Open) = all.rev().partition(|(_, flood)| flood.ended_ms.is_none());
    listed.retain(|key, flood| open.contains_key(key) || flood.began_ms + NEWS_AFTER <= now);
    let attacks = attacks.values().take_while(|_| !open.is_empty() || !listed.is_empty());
    let attacks = HashMap::<_, _>::from_iter(attacks.map(|own| ((&own.region, own.victim), own)));
    let attack_of = |flood: &Flood| {
        let mut around = std::iter::successors(flood.victim, IpNet::supernet);
        // A flood inside an older attack's victim may be a new one.
        let explains =
            |own: &&&Flood| own.victim == flood.victim || flood.began_ms <= own.began_ms + NEWS_AFTER;
        around.find_map(|net| attacks.get(&(&flood.region, Some(net))).filter(explains)?.id.clone())
    };
    listed.retain(|_, flood| attack_of(flood).is_none());
    let mut over = Changed::new();
    let mut gone = std::mem::replace(open, listed);
    gone.retain(|key, _| !open.contains_key(key));
    for (key, flood) in gone {
        if let confirmed_as @ Some(_) = attack_of(&flood) {
            over.push((key, Flood { ended_ms: Some(now), confirmed_as, ..flood }));
        } else if unheard.contains(&flood.region) || is_incomplete && !ended.contains_key(&key) {
            open.insert(key, flood);
        } else {
            over.extend(ended.remove_entry(&key));
        }
    }
    over
}

fn flood_of(flood: UnconfirmedFlood) -> Flood {
    let name = |ShownBy { vantage, name, .. }| match name {
        Some(name) => words::printable(&name).into(),
        None => format_smolstr!("router {vantage}"),
    };
    Flood {
        also_in: BTreeSet::new(),
        id: None,
        region: flood.region,
        victim: flood.victim,
        customer: flood.customer,
        vectors: flood.vectors,
        began_ms: flood.began_ms,
        first_began_ms: None,
        ended_ms: flood.ended_ms,
        peak_pps: flood.peak_reported_pps,
        peak_bps: flood.peak_reported_bps,
        mitigation: None,
        routers: flood.shown_by.into_iter().map(name).collect(),
        confirmed_as: None,
    }
}

/// Which routers have lately been named in messages. Rises on links count as one router, with no name.
#[derive(Debug, Default)]
pub struct Allowances(VecDeque<(Mono, SmolStr)>);

impl Allowances {
    pub fn expire(&mut self, now: Mono) {
        while self.0.pop_front_if(|(at, _)| now.since(*at) >= ALLOWANCE_LASTS).is_some() {}
    }

    /// Whether the flood has a router that no message has named.
    pub fn has_new_router(&self, flood: &Flood) -> bool {
        self.least_named(flood).0 == 0
    }

    /// False if all its routers have used up their allowances.
    pub fn spend(&mut self, flood: &Flood, now: Mono) -> bool {
        let (times, router) = self.least_named(flood);
        self.0.extend((times < INCIDENTS_PER_ROUTER).then_some((now, router)));
        times < INCIDENTS_PER_ROUTER
    }

    fn least_named(&self, flood: &Flood) -> (usize, SmolStr) {
        let times = |router: SmolStr| (self.0.iter().filter(|(_, own)| *own == router).count(), router);
        let least = flood.routers.iter().cloned().map(times).min_by_key(|(times, _)| *times);
        least.unwrap_or_else(|| times(SmolStr::default()))
    }
}

//! Answers a server's question about the traffic now.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use floodwatch_model::shape::Class;
use floodwatch_model::time::{Mono, Now};
use floodwatch_model::traffic::Measure;
use rustc_hash::FxHashMap;

use super::past::Past;
use super::{Routers, Setup};
use crate::load::{Account, Load};
use crate::profile::network_of;
use crate::survey::MOST_TOP_ROWS;
use crate::wire::{ANSWER_ROWS, Item, Query, RouterSet, Sighting, Subject};

/// Rates are means over this long. It ends a little before now, since routers still hold the newest samples.
const WINDOW: Duration = Duration::from_secs(4);
const WINDOW_LAG: Duration = Duration::from_secs(1);
/// A flow cache reports each flow once in its timeout, so its rates are means over the longest usual one.
const CACHE_WINDOW: Duration = Duration::from_secs(60);

type Row = (RouterSet, Subject, Load);

pub(super) fn answer(
    now: Now,
    setup: &Setup,
    past: &Past,
    routers: &impl Routers,
    (number, query): (u32, Query),
) -> Vec<Item> {
    let rows = match query {
        Query::Top(measure) => top(setup, present(now, past), measure),
        Query::Address(address) => of_address(setup, present(now, past), routers, address),
    };
    let parts = rows.len().div_ceil(ANSWER_ROWS).max(1) as u16;
    let rows_of = |part: u16| rows.chunks(ANSWER_ROWS).nth(part.into()).unwrap_or_default().to_vec();
    (0..parts).map(|part| Item::Answer { number, part, parts, rows: rows_of(part) }).collect()
}

/// The recent picks, with their weights in packets a second.
fn present(now: Now, past: &Past) -> impl Iterator<Item = Sighting> {
    let heard_for = now.mono.since(past.heard_since.unwrap_or(now.mono));
    let lag = WINDOW_LAG.min(heard_for / 4);
    let (window, cache_window) = (WINDOW.min(heard_for - lag), CACHE_WINDOW.min(heard_for.max(WINDOW)));
    let (until, since) = (now.wall - lag, Mono(now.mono.0.saturating_sub(cache_window)));
    past.picks_since(since).filter_map(move |pick| {
        let mut sighting = pick.sighting;
        sighting.header.weight /= if pick.is_slow { cache_window } else { window }.as_secs_f32();
        (pick.is_slow || (until - window..until).contains(&sighting.header.at_ms)).then_some(sighting)
    })
}

fn top(setup: &Setup, present: impl Iterator<Item = Sighting>, measure: Measure) -> Vec<Row> {
    let (mut lists, mut accounts) =
        (BTreeMap::<_, [FxHashMap<Subject, Load>; 3]>::new(), FxHashMap::default());
    for sighting in present {
        let Some((row, load)) = setup.protected(&sighting) else { continue };
        let host = sighting.header.destination;
        let account = row
            .and_then(|row| row.customer.as_deref())
            .map(|name| Subject::Customer(*accounts.entry(name).or_insert_with(|| Account::of(Some(name)))));
        let subjects = [Subject::Host(host), Subject::Prefix(row.map_or(network_of(host), |row| row.net))];
        for (list, subject) in
            lists.entry(sighting.set).or_default().iter_mut().zip(subjects.into_iter().chain(account))
        {
            *list.entry(subject).or_default() += load;
        }
    }
    let busiest = |set, list: FxHashMap<Subject, Load>| {
        let mut rows = Vec::from_iter(list.into_iter().map(|(subject, load)| (set, subject, load)));
        rows.sort_by_cached_key(|(.., load)| Reverse(measure.of(load.rate())));
        rows.into_iter().take(MOST_TOP_ROWS)
    };
    lists
        .into_iter()
        .flat_map(|(set, lists)| lists.into_iter().flat_map(move |list| busiest(set, list)))
        .collect()
}

fn of_address(
    setup: &Setup,
    present: impl Iterator<Item = Sighting>,
    routers: &impl Routers,
    address: IpAddr,
) -> Vec<Row> {
    let row = setup.prefixes.longest(address.into());
    let is_guard = |vantage| row.is_some_and(|row| row.is_guard(vantage));
    let mut sums = BTreeMap::<_, Load>::new();
    for Sighting { set, vantage, header } in present.filter(|it| it.header.destination == address) {
        for subject in [Subject::Class(Class::of(&header.to_sample())), Subject::Router(vantage)] {
            *sums.entry((set, subject)).or_default() += Load::of(&header, is_guard(vantage));
        }
    }
    for (vantage, class, pps) in routers.baselines(address) {
        if let Some(&set) = setup.sets.get(&vantage) {
            *sums.entry((set, Subject::Baseline(class))).or_default() +=
                Load::of_packets(pps, is_guard(vantage));
        }
    }
    sums.into_iter().map(|((set, subject), load)| (set, subject, load)).collect()
}

//! Tells each zone what its own controllers cannot see: how large a flood is in all zones together, and what the other
//! zones' controllers need at a receiver that they share. It is all said again and again, so nothing is queued or saved.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use axum::http::Method;
use floodwatch_model::attack::{Attack, Basis, Rate};
use floodwatch_model::controller_report::{ControllerPage, ControllerRoutes, LastReport};
use floodwatch_model::names::RegionName;
use floodwatch_server::shared::other_zones::{CONTROLLERS, SUMS, Sum};
use futures_util::future::join_all;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};

use super::Hub;

/// As often as a server looks at the sizes.
const SUMS_EVERY: Duration = Duration::from_millis(500);
/// As often as a controller reports.
const CONTROLLERS_EVERY: Duration = Duration::from_secs(1);
/// After adding up, the next round waits this many times as long as that took, so that a campaign costs little.
const REST: u32 = 10;
const TOLD_WITHIN: Duration = Duration::from_millis(1_500);
/// Some 2 MB.
const SUMS_AT_ONCE: usize = 20_000;

pub async fn keep_telling_sums(hub: Arc<Hub>) {
    let mut pause = SUMS_EVERY;
    loop {
        sleep(pause).await;
        let view = hub.view();
        let heard =
            view.zones.iter().filter(|zone| zone.trouble.is_none()).filter_map(|zone| zone.open.as_ref());
        if heard.filter(|open| !open.newest(None, 1).is_empty()).count() < 2 {
            continue;
        }
        let Ok((_, open)) = hub.open_attacks().await else { continue };
        let began = Instant::now();
        let Ok(sums) = hub.compute(move || sums(&open, |region| view.zone_of(region))).await else {
            continue;
        };
        pause = SUMS_EVERY.max(REST * began.elapsed());
        let parts =
            sums.iter().flat_map(|(&zone, own)| own.chunks(SUMS_AT_ONCE).map(move |part| (zone, part)));
        join_all(Vec::from_iter(parts.map(|(zone, part)| hub.tell(zone, SUMS, json(&part))))).await;
    }
}

/// By zone, for the victims that are flooded in several.
fn sums(open: &[Attack], zone_of: impl Fn(&RegionName) -> Option<usize>) -> BTreeMap<usize, Vec<Sum>> {
    let (mut by_victim, mut sums) = (HashMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
    for attack in open {
        if let Some((victim, zone)) = attack.victim.zip(zone_of(&attack.region)) {
            by_victim.entry(victim).or_default().push((zone, attack));
        }
    }
    for (victim, all) in by_victim.into_iter().filter(|(_, all)| all.iter().any(|own| own.0 != all[0].0)) {
        let reported =
            Rate::reported(all.iter().map(|(_, own)| (own.size().reported, own.basis == Basis::Guard)));
        for (zone, attack) in all {
            sums.entry(zone).or_default().push(Sum { id: attack.id.clone(), victim, reported });
        }
    }
    sums
}

pub async fn keep_telling_controllers(hub: Arc<Hub>) {
    loop {
        sleep(CONTROLLERS_EVERY).await;
        let read = async |zone| hub.read_own::<ControllerPage>(zone, CONTROLLERS).await.unwrap_or_default();
        let pages = join_all(hub.all_zones().into_iter().map(read)).await;
        let pass_on = async |(from, name, to): (usize, String, Vec<usize>)| {
            let mut routes: ControllerRoutes = hub.read_own(from, &format!("{CONTROLLERS}/{name}")).await?;
            let shared = BTreeSet::from_iter(receivers(&routes.last).map(|(output, _)| output.to_owned()));
            routes.rows.retain(|row| row.diversion.output.as_deref().is_some_and(|own| shared.contains(own)));
            let body = json(&BTreeMap::from([(name, routes)]));
            Some(join_all(to.into_iter().map(|zone| hub.tell(zone, CONTROLLERS, body.clone()))).await)
        };
        join_all(strangers(&pages).into_iter().map(pass_on)).await;
    }
}

/// Each controller that is up, with its zone, and the zones that do not hear it although it shares a receiver with theirs.
fn strangers(pages: &[ControllerPage]) -> Vec<(usize, String, Vec<usize>)> {
    let mut strangers = Vec::new();
    for (from, page) in pages.iter().enumerate() {
        for (name, last) in page.controllers.iter().filter(|(_, last)| last.up) {
            let own = BTreeSet::from_iter(receivers(last).map(|(_, receiver)| receiver));
            let shares = |page: &ControllerPage| {
                !page.controllers.contains_key(name)
                    && page
                        .controllers
                        .values()
                        .flat_map(receivers)
                        .any(|(_, receiver)| own.contains(receiver))
            };
            let to = Vec::from_iter((0..pages.len()).filter(|&zone| shares(&pages[zone])));
            strangers.extend((!to.is_empty()).then(|| (from, name.clone(), to)));
        }
    }
    strangers
}

/// By output. A BGP peer keeps each session's routes apart, so it is none.
fn receivers(last: &LastReport) -> impl Iterator<Item = (&str, &str)> {
    let outputs = last.report.outputs.iter().filter(|output| output.session.is_none());
    outputs.filter_map(|output| Some((&*output.name, &**last.report.receivers.get(&output.name)?)))
}

fn json(body: &impl Serialize) -> Bytes {
    serde_json::to_vec(body).expect("it is plain data").into()
}

impl Hub {
    async fn read_own<T: DeserializeOwned + Send + 'static>(&self, index: usize, path: &str) -> Option<T> {
        let zone = Some(&self.zones[index]).filter(|zone| zone.is_answering())?;
        let reply = zone.ask_any(&zone.own_request(Method::GET, path, Bytes::new()), TOLD_WITHIN).await?;
        self.compute(move || reply.json()).await.ok()?
    }

    /// A controller may ask any server. One that misses this hears the next.
    async fn tell(&self, index: usize, path: &str, body: Bytes) {
        let zone = &self.zones[index];
        if zone.is_answering() {
            zone.ask_each(&zone.own_request(Method::PUT, path, body), TOLD_WITHIN).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json};

    use super::*;

    #[test]
    fn only_a_victim_of_several_zones_has_a_sum_and_each_of_them_is_told_it() {
        let open = [("eu-1-1", 1, 3), ("us-1-1", 1, 4), ("eu-2-1", 2, 5), ("uk-1-1", 2, 6)].map(|(id, host, bps)| {
            let attack = json!({"id": id, "region": id[..2], "victim": format!("192.0.2.{host}/32"), "vectors": [],
                "source_ports": [], "basis": "cell", "slow": false, "began_ms": 1, "pps": 1, "bps": bps, "peak_pps": 1,
                "peak_bps": bps, "routers": 2, "entrances": [], "entrance_rates": []});
            from_value::<Attack>(attack).unwrap()
        });
        let sums = sums(&open, |region| Some(usize::from(region.as_str() == "us")));
        let told = sums.iter().flat_map(|(zone, own)| {
            own.iter().map(move |it| format!("{zone} {} {}", it.id, it.reported.bps))
        });
        assert_eq!(Vec::from_iter(told), ["0 eu-1-1 7", "1 us-1-1 7"]);
    }

    #[test]
    fn a_zone_is_told_only_of_controllers_that_it_does_not_hear_and_that_share_a_receiver_other_than_a_bgp_peer()
     {
        let page = |controllers: &[(&str, &str)]| {
            let last = |&(name, receiver): &(&str, &str)| {
                let output = json!({"name": "out", "kind": "any", "routes": 0, "max_routes": 1, "rules": 0, "max_rules": 0,
                    "queued": 0, "session": (receiver == "peer").then(|| json!({"established": true}))});
                let report = json!({"outputs": [output], "revision": 1, "receivers": {"out": receiver}});
                (name.to_owned(), from_value(json!({"up": true, "heard_ms": 1, "report": report})).unwrap())
            };
            ControllerPage {
                controllers: controllers.iter().map(last).collect(),
                ..ControllerPage::default()
            }
        };
        let eu = page(&[("eu", "hook"), ("eu-bgp", "peer"), ("world", "other")]);
        let us = page(&[("us", "hook"), ("us-bgp", "peer"), ("world", "other")]);
        assert_eq!(
            strangers(&[eu, us, page(&[("asia", "own")])]),
            [(0, "eu".into(), vec![1]), (1, "us".into(), vec![0])]
        );
    }
}

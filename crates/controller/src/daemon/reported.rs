//! Reads back what controllers have reported: this one's last run, and others that share a receiver with it.

use std::collections::{BTreeMap, BTreeSet};

use floodwatch_client::{Client, Error};
use floodwatch_model::controller_report::{ControllerPage, ControllerReport, ControllerRoutes, LastReport};
use floodwatch_model::time::UnixMs;
use smol_str::SmolStr;

use crate::listing::{ReportedRoute, Senior, Seniors, Twin};
use crate::plan::WantedTwins;

#[derive(Clone)]
pub struct Identity {
    pub name: SmolStr,
    pub started_ms: UnixMs,
}

impl Identity {
    fn is_younger_than(&self, name: &str, last: &LastReport) -> bool {
        (last.report.started_ms, name) < (self.started_ms, self.name.as_str())
    }
}

fn routes_of(ControllerRoutes { last, rows }: &ControllerRoutes) -> impl Iterator<Item = ReportedRoute> {
    rows.iter().filter_map(|row| ReportedRoute::of(row, &last.report.receivers))
}

/// What the last run of this name may have left in force, and how far it had come.
#[derive(Default)]
pub struct LastRun {
    pub routes: Vec<ReportedRoute>,
    pub heard_at: UnixMs,
    pub report: ControllerReport,
}

pub async fn last_run(client: &Client, name: &str) -> Result<LastRun, Error> {
    let Some(own) = client.last_report(name).await? else { return Ok(LastRun::default()) };
    Ok(LastRun { routes: routes_of(&own).collect(), heard_at: own.last.heard_ms, report: own.last.report })
}

/// It reads the seniors' routes only at the `contested` receivers, and the twins' only as far as they are `wanted`.
pub async fn read_seniors(
    client: &Client,
    me: &Identity,
    contested: BTreeSet<SmolStr>,
    wanted: WantedTwins,
) -> Result<(Seniors, Vec<Twin>), Error> {
    let (mut page, mut all): (ControllerPage, _) = (client.fetch("/v1/controllers").await?, Seniors::new());
    let other_zones = std::mem::take(&mut page.other_zones);
    for (name, receivers) in seniors(page.clone(), me) {
        let LastReport { heard_ms, report, .. } = &page.controllers[&name];
        let list = if !receivers.is_disjoint(&contested) {
            Some(client.fetch(&format!("/v1/controllers/{name}")).await?)
        } else {
            None
        };
        for receiver in receivers {
            let output = report.outputs.iter().find(|own| report.receivers.get(&own.name) == Some(&receiver));
            let senior = Senior {
                is_working: report.trouble.is_none() && output.is_some_and(|own| own.error.is_none()),
                notifying: report.notifying.get(&receiver).map(|own| (*own, report.notified_regions.clone())),
                heard_ms: *heard_ms,
                routes: list
                    .as_ref()
                    .map(|list| routes_of(list).filter(|own| own.receiver == receiver).collect()),
            };
            all.insert(receiver, senior);
        }
    }
    let mut twins = Vec::new();
    for (name, last) in page.controllers.into_iter().filter(|(name, _)| *name != me.name) {
        let (is_older, sees_more) = (me.is_younger_than(&name, &last), wanted.sees_more(&last.report));
        let list: Option<ControllerRoutes> = match wanted.needs_routes(&name, &last) {
            true => client.fetch(&format!("/v1/controllers/{name}")).await.ok(),
            false => None,
        };
        let (routes, incidents) = (list.map(|list| routes_of(&list).collect()), last.report.incidents);
        let receivers = last.report.receivers.into_values().collect();
        twins.push(Twin { name, is_up: last.up, is_older, sees_more, incidents, receivers, routes });
    }
    twins.extend(other_zones.into_iter().map(|(name, list)| Twin {
        name,
        is_up: list.last.up,
        sees_more: true,
        routes: Some(routes_of(&list).collect()),
        ..Twin::default()
    }));
    Ok((all, twins))
}

/// The receivers at which each other controller leads, by its name.
fn seniors(page: ControllerPage, me: &Identity) -> BTreeMap<String, BTreeSet<SmolStr>> {
    let is_senior =
        |(name, last): &(String, LastReport)| last.up && *name != me.name && me.is_younger_than(name, last);
    let mut others = Vec::from_iter(page.controllers.into_iter().filter(is_senior));
    others.sort_by_key(|(_, last)| last.report.started_ms);
    let mut taken = BTreeSet::new();
    let leads = |(name, last): (_, LastReport)| {
        let receivers = last.report.receivers.into_values().chain(last.report.notifying.into_keys());
        (name, receivers.filter(|receiver| taken.insert(receiver.clone())).collect())
    };
    others.into_iter().map(leads).filter(|(_, receivers): &(_, BTreeSet<_>)| !receivers.is_empty()).collect()
}

#[cfg(test)]
#[test]
fn a_controller_follows_only_the_oldest_that_is_up_and_has_its_receiver() {
    let other = |up, started_ms, receiver| {
        serde_json::json!({"up": up, "heard_ms": 9,
            "report": {"outputs": [], "revision": 1, "started_ms": started_ms, "receivers": {"out": receiver}}})
    };
    let page = serde_json::json!({"controllers": {
        "down": other(false, 1, "a"), "me": other(true, 1, "a"), "middle": other(true, 3, "a"),
        "oldest": other(true, 2, "a"), "elsewhere": other(true, 1, "c"), "younger": other(true, 6, "b"),
    }});
    let me = Identity { name: "me".into(), started_ms: UnixMs(5) };
    let seniors = seniors(serde_json::from_value(page).unwrap(), &me);
    assert_eq!(
        seniors,
        [("elsewhere".into(), ["c".into()].into()), ("oldest".into(), ["a".into()].into())].into()
    );
}

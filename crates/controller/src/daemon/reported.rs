//! Reads back what controllers have reported: this one's last run, and others that share a receiver with it.

use std::collections::{BTreeMap, BTreeSet};

use floodwatch_client::{Client, Error};
use floodwatch_model::controller_report::{ControllerPage, ControllerRoutes, LastReport};
use floodwatch_model::time::UnixMs;
use smol_str::SmolStr;

use crate::listing::ReportedRoute;

#[derive(Clone)]
pub struct Identity {
    pub name: SmolStr,
    pub started_ms: UnixMs,
}

fn routes_of(ControllerRoutes { last, rows }: &ControllerRoutes) -> impl Iterator<Item = ReportedRoute> {
    rows.iter().filter_map(|row| ReportedRoute::of(row, &last.report.receivers))
}

/// What the last run of this name may have left in force.
pub async fn last_routes(client: &Client, name: &str) -> Result<Vec<ReportedRoute>, Error> {
    Ok(client.last_report(name).await?.iter().flat_map(routes_of).collect())
}

/// At each of these receivers, the routes of the controller that has run longest, unless that is this one.
pub async fn senior_routes(
    client: &Client,
    me: &Identity,
    receivers: BTreeSet<SmolStr>,
) -> Result<Vec<ReportedRoute>, Error> {
    let mut routes = Vec::new();
    for (name, receivers) in seniors(client.fetch("/v1/controllers").await?, me, receivers) {
        let report = client.fetch(&format!("/v1/controllers/{name}")).await?;
        routes.extend(routes_of(&report).filter(|route| receivers.contains(&route.receiver)));
    }
    Ok(routes)
}

/// The receivers at which each other controller leads, by its name.
fn seniors(
    page: ControllerPage,
    me: &Identity,
    receivers: BTreeSet<SmolStr>,
) -> BTreeMap<String, BTreeSet<SmolStr>> {
    let is_senior = |(name, last): &(String, LastReport)| {
        last.up
            && *name != me.name
            && (last.report.started_ms, name.as_str()) < (me.started_ms, me.name.as_str())
    };
    let mut others = Vec::from_iter(page.controllers.into_iter().filter(is_senior));
    others.sort_by_key(|(_, last)| last.report.started_ms);
    let mut seniors = BTreeMap::<_, BTreeSet<_>>::new();
    for receiver in receivers {
        if let Some((name, _)) =
            others.iter().find(|(_, last)| last.report.receivers.values().any(|own| *own == receiver))
        {
            seniors.entry(name.clone()).or_default().insert(receiver);
        }
    }
    seniors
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
    let seniors = seniors(serde_json::from_value(page).unwrap(), &me, ["a".into(), "b".into()].into());
    assert_eq!(seniors, [("oldest".into(), ["a".into()].into())].into());
}

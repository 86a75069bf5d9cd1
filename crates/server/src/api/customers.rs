//! The customers that are under attack, and how much of that is mitigated.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::response::{IntoResponse, Response};
use floodwatch_model::attack::{Attack, Basis, Rate};
use floodwatch_model::groups::PrefixList;
use floodwatch_model::mitigation::{ControllerStatus, Diversion};
use floodwatch_model::protection::RouteIndex;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use utoipa::{IntoParams, ToSchema};

use super::Api;
use super::error::{Answer, Refusal};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Selection {
    /// It must be true. `/v1/prefixes` names every customer.
    #[serde(default)]
    attacked: bool,
}

impl Selection {
    pub fn check(&self) -> Answer<()> {
        let refusal = || Refusal::bad_parameter("give attacked=true: /v1/prefixes names every customer");
        self.attacked.then_some(()).ok_or_else(refusal)
    }
}

/// The answer to `GET /v1/customers`.
#[derive(Debug, Serialize, ToSchema)]
pub struct CustomerPage {
    /// The largest `reported_bps` comes first.
    customers: Vec<AttackedCustomer>,
}

#[derive(Debug, Default, Serialize, ToSchema)]
pub struct AttackedCustomer {
    /// Null stands for all the victims that have none.
    #[schema(value_type = Option<String>)]
    customer: Option<SmolStr>,
    /// How many of its victims are under attack. A flood that several regions record counts once.
    attacks: usize,
    /// The sum of their sizes now.
    reported_bps: u64,
    /// How many of them have the protection `none` or `unknown` in any region.
    unmitigated: usize,
}

impl CustomerPage {
    pub fn of<'a>(
        mut open: Vec<Attack>,
        routes: impl Iterator<Item = &'a Diversion>,
        controllers: &[ControllerStatus],
        list: &'a PrefixList,
    ) -> Self {
        let index = RouteIndex::new(routes, list);
        let mut by_name = BTreeMap::<_, AttackedCustomer>::new();
        open.sort_unstable_by(|a, b| (a.victim, &a.customer).cmp(&(b.victim, &b.customer)));
        for regions in open.chunk_by(|a, b| (a.victim, &a.customer) == (b.victim, &b.customer)) {
            if regions[0].victim.is_none() {
                continue;
            }
            let sizes = regions.iter().map(|own| (own.measured(), own.basis == Basis::Guard));
            let is_bare = |own: &Attack| !index.reported_protection(own, controllers).is_some();
            let total = by_name.entry(&regions[0].customer).or_default();
            total.attacks += 1;
            total.reported_bps = total.reported_bps.saturating_add(Rate::reported(sizes).bps);
            total.unmitigated += usize::from(regions.iter().any(is_bare));
        }
        let named = |(name, total): (&Option<_>, _)| AttackedCustomer { customer: name.clone(), ..total };
        let mut customers = Vec::from_iter(by_name.into_iter().map(named));
        customers.sort_by_key(|own| Reverse((own.reported_bps, own.unmitigated)));
        Self { customers }
    }
}

/// The customers that are under attack, the worst hit first
#[utoipa::path(get, path = "/v1/customers", operation_id = "customers", params(Selection), responses(
    (status = 200, description = "By the open attacks, and the controllers' last reports", body = CustomerPage),
    (status = 400, description = "`attacked` is not true", body = Refusal),
    (status = 503, description = "This server cannot vouch for the open attacks", body = Refusal),
))]
pub async fn list(
    State(api): State<Arc<Api>>,
    query: Result<Query<Selection>, QueryRejection>,
) -> Answer<Response> {
    query?.check()?;
    let open = api.open_attacks(None).await?;
    let heard = api.controllers.heard.lock().clone();
    let controllers = Vec::from_iter(heard.iter().map(|(name, heard)| heard.status(name.clone())));
    let config = api.revisions.config();
    let answer = move || {
        let routes = heard.values().flat_map(|heard| heard.list.rows()).map(|row| &*row.diversion);
        Json(CustomerPage::of(
            open.newest(None, usize::MAX),
            routes,
            &controllers,
            config.topology.prefixes(),
        ))
        .into_response()
    };
    api.compute(answer).await
}

#[cfg(test)]
#[test]
fn adds_up_each_customers_attacks_and_counts_those_with_nothing_in_force() {
    use serde_json::{from_value, json};
    let attack = |(id, victim, customer, basis, bps): (&str, Option<&str>, Option<&str>, &str, u64)| {
        json!({"id": id, "region": &id[..2], "victim": victim, "customer": customer, "vectors": ["ntp"], "source_ports": [],
            "basis": basis, "slow": false, "began_ms": 1, "pps": 1, "bps": 1, "reported_pps": 1, "reported_bps": bps,
            "peak_pps": 1, "peak_bps": 999, "routers": 2, "entrances": [], "entrance_rates": []})
    };
    let open = [
        ("r0-1-1", Some("10.0.0.1/32"), Some("acme"), "cell", 10),
        ("r1-1-1", Some("10.0.0.1/32"), Some("acme"), "cell", 20),
        ("r2-1-1", Some("10.0.0.1/32"), Some("acme"), "guard", 25),
        ("r0-2-1", Some("10.0.1.1/32"), Some("acme"), "cell", 5),
        ("r0-3-1", Some("10.1.0.1/32"), Some("bank"), "cell", 40),
        ("r0-4-1", Some("10.2.0.1/32"), None, "cell", 2),
        ("r0-5-1", None, None, "links", 100),
    ];
    let routes = [("10.0.0.0/24", "announced"), ("10.1.0.0/24", "sending")].map(|(prefix, state)| {
        json!({"prefix": prefix, "action": "divert", "state": state, "controller": "one", "attacks": [], "since_ms": 1})
    });
    let routes: Vec<Diversion> = from_value(json!(routes)).unwrap();
    let mut open: Vec<Attack> = from_value(json!(open.map(attack))).unwrap();
    open[5].measured_bps = 3;
    let page = CustomerPage::of(open, routes.iter(), &[], &PrefixList::default());
    let rows = page
        .customers
        .iter()
        .map(|own| (own.customer.as_deref(), own.attacks, own.reported_bps, own.unmitigated));
    assert!(rows.eq([(Some("bank"), 1, 40, 1), (Some("acme"), 2, 35, 1), (None, 1, 3, 1)]), "{page:?}");
}

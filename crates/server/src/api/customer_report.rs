//! Gathers a customer's report: its attacks, the routes that were for them, and what routers dropped.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use floodwatch_evidence::effect::effect;
use floodwatch_evidence::profile::Profile;
use floodwatch_evidence::wire::{AttackKey, REACH, Subject};
use floodwatch_model::attack::{Attack, AttackId};
use floodwatch_model::customer::Mitigation;
use floodwatch_model::customer_report::{AttackOutcome, CustomerReport};
use floodwatch_model::effect::Effect;
use floodwatch_model::mitigation::Diversion;
use floodwatch_model::protection::Protection;
use floodwatch_model::sight::Sight;
use floodwatch_model::time::UnixMs;
use floodwatch_model::totals;
use floodwatch_store::Search;
use futures_util::future::join_all;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use utoipa::IntoParams;

use super::attacks::as_of;
use super::diversions::name_customers;
use super::error::{Answer, Refusal};
use super::past::was_for;
use super::{Api, parameters};
use crate::revisions::prefix_history::concerns;

/// A zone's [`Findings`].
pub const FOR_HUBS: &str = "/v1/replica/report";
const DEFAULT_PERIOD: Duration = Duration::from_hours(30 * 24);
/// In one zone. A campaign on 10,000 of one customer's hosts fits, in five regions.
const MOST_ATTACKS: usize = 50_000;
/// So many attacks or files are read in one turn, so that other requests get theirs in between.
const AT_ONCE: usize = 1000;
/// For so many of the newest attacks, the steps that this server's archive may lack are fetched.
const MOST_FETCHED: usize = 32;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Selection {
    /// Exactly as the prefix list has it. A customer's own token needs none.
    customer: Option<String>,
    /// Unix milliseconds, or RFC 3339. By default 30 days before `until`.
    since: Option<String>,
    /// By default now.
    until: Option<String>,
    /// List only so many of the newest attacks, and of the other routes. The totals are still those of all.
    limit: Option<usize>,
}

#[derive(Clone)]
pub struct Wanted {
    customer: String,
    since: UnixMs,
    until: UnixMs,
    limit: usize,
}

/// What one ledger and its servers know.
#[derive(Default, Serialize, Deserialize)]
pub struct Findings {
    pub outcomes: Vec<AttackOutcome>,
    #[serde(default)]
    pub dismissed: Vec<Attack>,
    /// All on the customer's addresses in the period.
    #[serde(default)]
    pub routes: Vec<Mitigation>,
    /// Whether the prefix list names the customer.
    pub is_listed: bool,
    pub is_incomplete: bool,
}

impl Selection {
    pub fn wanted(self) -> Answer<Wanted> {
        let customer = self.customer.ok_or_else(|| Refusal::bad_parameter("give the customer's name"))?;
        let (since, until) = parameters::period(self.since.as_deref(), self.until.as_deref())?;
        let now = UnixMs::from(SystemTime::now());
        let until = until.map_or(now, |until| until.min(now));
        let since = since.unwrap_or(until - DEFAULT_PERIOD);
        if since > now {
            return Err(Refusal::bad_parameter("since is in the future"));
        }
        Ok(Wanted { customer, since, until, limit: self.limit.unwrap_or(usize::MAX) })
    }
}

impl Wanted {
    pub fn path_for_hubs(&self) -> String {
        let customer = String::from_iter(form_urlencoded::byte_serialize(self.customer.as_bytes()));
        format!("{FOR_HUBS}?customer={customer}&since={}&until={}", self.since.0, self.until.0)
    }

    /// A misspelt name must not read as a month without attacks.
    pub fn answer(
        self,
        Findings { outcomes, dismissed, routes, is_listed, is_incomplete }: Findings,
    ) -> Answer<Response> {
        if outcomes.is_empty() && !is_listed && !is_incomplete {
            let why = format!(
                "the prefix list has no customer {:?}, in just that spelling and case",
                self.customer
            );
            return Err(Refusal::new(StatusCode::NOT_FOUND, why).with_code("no-customer"));
        }
        let mut report = CustomerReport::new(self.customer, (self.since, self.until), outcomes, routes);
        report.attacks.truncate(self.limit);
        report.other_mitigation.truncate(self.limit);
        let dismissed_count = totals::rows(&dismissed).len();
        Ok(Json(CustomerReport { dismissed_count, incomplete: is_incomplete, ..report }).into_response())
    }
}

/// A customer's attacks in a period, what was done about them, and what routers dropped
#[utoipa::path(get, path = "/v1/report", operation_id = "customer_report", params(Selection), responses(
    (status = 200, description = "The report, which names no router, person or other customer", body = CustomerReport),
    (status = 400, description = "A bad parameter, or a period with over 50,000 of the customer's attacks", body = Refusal),
    (status = 404, description = "The customer has no prefix, and no attack in that period", body = Refusal),
    (status = 503, description = "This server cannot vouch for the attacks", body = Refusal),
))]
pub(super) async fn report(
    State(api): State<Arc<Api>>,
    query: Result<Query<Selection>, QueryRejection>,
) -> Answer<Response> {
    let wanted = query?.0.wanted()?;
    let findings = findings(&api, &wanted).await?;
    api.compute(move || wanted.answer(findings)).await?
}

pub(super) async fn for_hub(
    State(api): State<Arc<Api>>,
    query: Result<Query<Selection>, QueryRejection>,
) -> Answer<Response> {
    let findings = findings(&api, &query?.0.wanted()?).await?;
    api.compute(move || Json(findings).into_response()).await
}

async fn findings(api: &Arc<Api>, wanted: &Wanted) -> Answer<Findings> {
    let (attacks, is_incomplete) = attacks_of(api, wanted).await?;
    let (dismissed, attacks): (Vec<_>, Vec<_>) = attacks.into_iter().partition(|it| it.dismissed.is_some());
    let (attacks, Wanted { customer, since, until, .. }) = (Arc::<[Attack]>::from(attacks), wanted.clone());
    let (config, name) = (api.revisions.config(), customer.clone());
    let listed = api.compute(move || {
        let rows = config.topology.prefixes().iter().filter(|row| row.customer.as_deref() == Some(&name));
        Vec::from_iter(rows.map(|row| row.net))
    });
    let listed = listed.await?;
    let is_listed = !listed.is_empty();
    let routes = api.routes_around(attacks.clone(), listed, since).await?;
    let (config, sought) = (api.revisions.config(), attacks.clone());
    let done = api.compute(move || {
        let (list, history) = (config.topology.prefixes(), RouteHistory::new(&routes));
        let named = |route: &Diversion| {
            let mut route = Arc::new(route.clone());
            name_customers(&mut route, list);
            route
        };
        let done_for = |attack: &Attack| {
            let own = history.of(attack).into_iter().filter(|route| concerns(route, attack));
            let own = Vec::from_iter(own.map(named));
            let own = || own.iter().map(Arc::as_ref);
            (Mitigation::of(attack, own()), Mitigation::protection(attack, own()))
        };
        // One from the ledger that has no stamp may be of a time when the addresses were another customer's.
        let is_own = |route: &&Arc<Diversion>| {
            route.customer.iter().chain(&route.other_customers).any(|it| *it == customer)
        };
        let all =
            routes.iter().filter(is_own).flat_map(|route| Mitigation::apart(&customer, list, &named(route)));
        let all = all.filter(|it| it.since_ms <= until && it.withdrawn_ms.is_none_or(|end| since <= end));
        (Vec::from_iter(sought.iter().map(done_for)), Mitigation::merged(all))
    });
    let (done, routes) = done.await?;
    Ok(Findings {
        outcomes: outcomes_of(api, &attacks, done).await?,
        dismissed,
        routes,
        is_listed,
        is_incomplete,
    })
}

/// The last to be recorded first. Also says whether a lost slot may hide others.
async fn attacks_of(
    api: &Api,
    Wanted { customer, since, until, .. }: &Wanted,
) -> Answer<(Vec<Attack>, bool)> {
    let open = api.open_attacks(None).await?;
    api.stored_up_to(open.last_slot()).await?;
    let search = Search {
        customer: Some(customer.clone()),
        since: Some(*since),
        until: Some(*until),
        ..Search::default()
    };
    let (mut attacks, mut is_incomplete, mut before) = (Vec::new(), false, None);
    loop {
        let search = search.clone();
        let page = api.stored(move |store| {
            Ok((store.search(&search, before.as_ref(), AT_ONCE)?, !store.lost().is_empty()))
        });
        let (found, has_lost) = page.await?;
        is_incomplete |= found.is_incomplete;
        for stored in found.attacks {
            if open.knows(&stored.id) {
                match as_of(&open, stored) {
                    Err(_) if has_lost => is_incomplete = true,
                    attack => attacks.push(attack?),
                }
            }
        }
        if attacks.len() > MOST_ATTACKS {
            return Err(Refusal::bad_parameter(format!(
                "that period has over {MOST_ATTACKS} of this customer's attacks: ask for a shorter one"
            )));
        }
        before = found.next;
        if before.is_none() {
            return Ok((attacks, is_incomplete));
        }
    }
}

/// Adds what routers dropped to what was `done` about each attack.
async fn outcomes_of(
    api: &Arc<Api>,
    attacks: &[Attack],
    done: Vec<(Vec<Mitigation>, Protection)>,
) -> Answer<Vec<AttackOutcome>> {
    let (now, keeps) = (UnixMs::from(SystemTime::now()), api.profiles.keeps());
    let may_lack = |attack: &Attack| !keeps || attack.ended_ms.is_none_or(|ended| now.since(ended) < REACH);
    let lacking = attacks.iter().filter(|attack| may_lack(attack)).take(MOST_FETCHED);
    let fetch = async |attack: &Attack| {
        (attack.id.clone(), api.profiles.read(&api.peers, attack, &[Subject::Steps]).await.whole)
    };
    let fetched: Arc<HashMap<AttackId, Profile>> =
        Arc::new(join_all(lacking.map(fetch)).await.into_iter().collect());
    let (mut all, mut done) = (Vec::new(), done.into_iter());
    for some in attacks.chunks(AT_ONCE) {
        let some = Vec::from_iter(some.iter().cloned().zip(done.by_ref()));
        let (profiles, fetched, history) =
            (api.profiles.clone(), fetched.clone(), api.revisions.prefix_history());
        let read = move || {
            let senders = profiles.senders();
            let effect_of = |attack: &Attack| -> Effect {
                let saved = || profiles.archive.profile(&AttackKey::of(attack));
                let mut profile = fetched.get(&attack.id).cloned().unwrap_or_else(saved);
                if let Some(victim) = attack.victim {
                    let sight = Sight::of_attack(history.present(), attack);
                    profile.narrow(sight, victim, history.had_whole_victim(attack));
                }
                effect(&profile, &Default::default(), attack, &senders)
            };
            Vec::from_iter(some.into_iter().map(|(attack, (mitigation, protection))| {
                let effect = effect_of(&attack);
                let attack = Attack { entrances: Vec::new(), entrance_rates: Vec::new(), ..attack };
                AttackOutcome::new(attack, mitigation, protection, &effect, now)
            }))
        };
        all.extend(api.compute(read).await?);
    }
    Ok(all)
}

/// Finds each attack's routes in a few steps, even if one host has had thousands of attacks.
#[derive(Default)]
struct RouteHistory<'a> {
    named: HashMap<&'a AttackId, Vec<&'a Diversion>>,
    /// The first to be sent first, each with the time by which it and all before it had been withdrawn.
    by_prefix: BTreeMap<IpNet, Vec<(UnixMs, &'a Diversion)>>,
    lengths: BTreeSet<u8>,
}

impl<'a> RouteHistory<'a> {
    fn new(routes: &'a [Arc<Diversion>]) -> Self {
        let (mut history, mut routes) = (Self::default(), Vec::from_iter(routes));
        routes.sort_by_key(|route| route.since_ms);
        for route in routes {
            route.attacks.iter().for_each(|id| history.named.entry(id).or_default().push(route));
            history.lengths.insert(route.prefix.prefix_len());
            let earlier = history.by_prefix.entry(route.prefix.trunc()).or_default();
            let end = route.withdrawn_ms.unwrap_or(UnixMs(u64::MAX));
            earlier.push((earlier.last().map_or(end, |last| last.0.max(end)), route));
        }
        history
    }

    /// Some come twice.
    fn of(&self, attack: &Attack) -> Vec<&'a Diversion> {
        let mut found = self.named.get(&attack.id).cloned().unwrap_or_default();
        let Some(victim) = attack.victim else { return found };
        let wider = self.lengths.range(..victim.prefix_len());
        let around =
            wider.filter_map(|&length| self.by_prefix.get(&IpNet::new(victim.addr(), length).ok()?.trunc()));
        let inside = self.by_prefix.range(victim..).take_while(|(prefix, _)| victim.contains(*prefix));
        for routes in around.chain(inside.map(|(_, routes)| routes)) {
            let later =
                routes[routes.partition_point(|(over, _)| *over < attack.began_ms)..].iter().map(|it| it.1);
            let met =
                later.take_while(|route| attack.ended_ms.is_none() || route.since_ms <= attack.ended_ms);
            found.extend(met.filter(|route| was_for(route, attack)));
        }
        found
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn the_history_finds_what_a_look_at_every_route_does(
        rows in proptest::collection::vec((0..5usize, 0..20u64, proptest::option::of(0..8u64), 0..4u8), 0..30),
        (victim, began, lasted) in (0..5usize, 0..20u64, proptest::option::of(0..5u64)),
    ) {
        use serde_json::{from_value, json};
        let nets = ["10.0.0.0/16", "10.0.0.0/24", "10.0.0.1/32", "10.0.1.1/32", "2001:db8::/48"];
        let route = |(net, since, lasted, named): (usize, u64, Option<u64>, u8)| {
            json!({"prefix": nets[net], "action": "divert", "state": "held", "controller": "one",
                "attacks": [format!("r0-{named}-1")], "since_ms": since, "withdrawn_ms": lasted.map(|it| since + it)})
        };
        let routes: Vec<Arc<Diversion>> = rows.into_iter().map(|row| from_value(route(row)).unwrap()).collect();
        let attack: Attack = from_value(json!({"id": "r0-1-1", "region": "r0", "victim": nets[victim], "vectors": [],
            "source_ports": [], "basis": "cell", "slow": false, "began_ms": began, "ended_ms": lasted.map(|it| began + it),
            "pps": 0, "bps": 0, "peak_pps": 1, "peak_bps": 1, "routers": 2, "entrances": [], "entrance_rates": []})).unwrap();
        let found = BTreeSet::from_iter(RouteHistory::new(&routes).of(&attack).into_iter().map(std::ptr::from_ref));
        assert_eq!(found, routes.iter().filter(|route| was_for(route, &attack)).map(Arc::as_ptr).collect());
    }
}

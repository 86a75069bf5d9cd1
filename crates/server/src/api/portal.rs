//! The API as a customer sees it, at a server or at a hub.
//!
//! A customer's request never reaches a handler. The portal knows a few paths and parameters, asks the API for those itself,
//! and copies the fields that are listed here. So a new path, filter or field stays hidden until somebody adds it.

use std::collections::{BTreeMap, HashMap};
use std::num::NonZeroUsize;
use std::sync::Arc;

use axum::body::{Body, to_bytes};
use axum::extract::{Request, State};
use axum::http::{HeaderMap, HeaderName, Method, StatusCode};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::{Json, Router};
use floodwatch_config::Role;
use floodwatch_model::attack::{Attack, AttackId};
use floodwatch_model::customer::Mitigation;
use floodwatch_model::groups::PrefixList;
use floodwatch_model::mitigation::{Diversion, DiversionPage, DiversionState};
use floodwatch_model::sight::Sight;
use ipnet::IpNet;
use parking_lot::Mutex;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tower::ServiceExt;
use tracing::warn;

use super::access::{Admission, FromPortal, Source};
use super::error::{Answer, Refusal};
use super::room::Place;
use super::spelling::EXACT_NAME;
use crate::revisions::prefix_history::{PrefixHistory, concerns};

/// Asks a handler for only what a customer may see, where the portal cannot sort that out. A hub passes it on to its zones.
pub(super) const FOR_CUSTOMER: HeaderName = HeaderName::from_static("floodwatch-for-customer");
const ATTACK_FIELDS: &str = "id region victim customer vectors source_ports basis slow began_ms first_began_ms ended_ms began_at ended_at \
    pps bps peak_pps peak_bps reported_pps reported_bps peak_reported_pps peak_reported_bps routers";
const SIZES_FIELDS: &str = "from_ms step_ms pps bps reported_pps reported_bps";
const PROFILE_FIELDS: &str = "samples sources asns protocols source_ports destination_ports lengths tcp_flags \
    fragment_share matched_share discarded_share";
const EFFECT_FIELDS: &str = "from_ms step_ms offered_bps discarded_bps";
const TRAFFIC_FIELDS: &str = "customer from_ms step_ms pps bps incomplete complete_from_ms";
const TRAFFIC_PARAMETERS: &str = "since until step_ms";
const LIST_PARAMETERS: &str = "open sort region prefix since until before limit";
const REPORT_PARAMETERS: &str = "since until limit";
const DEFAULT_PAGE: usize = 100;
const MAX_PAGE: usize = 1000;
/// Customers share the disk and the cores with operators and controllers, and with each other. So this many of their requests
/// are worked on at once, and the second number for any one customer. Each other one waits, on its own connection.
const TURNS: usize = 8;
const TURNS_EACH: usize = 2;

type Parameters = BTreeMap<String, String>;

struct Portal {
    api: Router,
    admission: Admission,
    turns: Semaphore,
    /// One for each customer that has shown a token.
    own_turns: Mutex<HashMap<String, Arc<Semaphore>>>,
}

/// One request of one customer.
struct Visit {
    api: Router,
    customer: String,
    mark: FromPortal,
}

pub fn with_portal(api: Router, admission: Admission) -> Router {
    let portal =
        Portal { api: api.clone(), admission, turns: Semaphore::new(TURNS), own_turns: Mutex::default() };
    api.layer(from_fn_with_state(Arc::new(portal), receive))
}

/// The page's files, the API's description and the probes hold no data.
pub fn needs_a_token(path: &str) -> bool {
    path.starts_with("/v1/") || path == "/metrics" || path.starts_with("/zones/") && path.contains("/v1/")
}

/// With the victim. None if the request is an operator's, who sees everything.
pub(super) fn sight_for<'a>(
    asked: &HeaderMap,
    attack: &'a Attack,
    list: &'a PrefixList,
) -> Option<(Sight<'a>, IpNet)> {
    attack
        .victim
        .filter(|_| asked.contains_key(FOR_CUSTOMER))
        .map(|victim| (Sight::of_attack(list, attack), victim))
}

/// The withdrawn `routes` must have been stamped where they were read.
pub(super) fn keep_own_routes(
    routes: &mut Vec<Arc<Diversion>>,
    asked: &HeaderMap,
    attack: &Attack,
    history: &PrefixHistory,
) {
    if asked.contains_key(FOR_CUSTOMER) {
        let standing = routes.iter_mut().filter(|route| route.state != DiversionState::Withdrawn);
        standing.for_each(|route| history.stamp(route));
        routes.retain(|route| concerns(route, attack));
    }
}

async fn receive(State(portal): State<Arc<Portal>>, request: Request, next: Next) -> Response {
    let Admission { callers, refused } = &portal.admission;
    if !needs_a_token(request.uri().path()) || !callers.borrow().is_customer(request.headers()) {
        return next.run(request).await;
    }
    let (request, _) = request.into_parts();
    let (caller, path) = (callers.borrow().admit(&request.headers, Role::Customer), request.uri.path());
    let answer = async {
        let customer = caller?.customer.ok_or_else(forbidden)?;
        request.extensions.get::<Arc<Place>>().expect("every connection has one").on_admitted();
        let query = request.uri.query().unwrap_or_default().as_bytes();
        let mut parameters: Parameters = form_urlencoded::parse(query).into_owned().collect();
        let is_own = parameters.remove("customer").is_none_or(|name| name == customer);
        let path = path
            .strip_prefix("/v1/")
            .filter(|_| is_own && request.method == Method::GET)
            .ok_or_else(forbidden)?;
        let new = || Semaphore::new(TURNS_EACH).into();
        let own_turns = portal.own_turns.lock().entry(customer.clone()).or_insert_with(new).clone();
        let _turns = (own_turns.acquire().await, portal.turns.acquire().await);
        let mark = FromPortal::new(callers.clone(), &request.headers);
        Visit { api: portal.api.clone(), customer, mark }.answer(path, parameters).await
    };
    let response = answer.await.into_response();
    if matches!(response.status(), StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN) {
        let from = request.extensions.get::<Source>().expect("every connection has one").0;
        refused.inc();
        warn!(
            "refused {} {path} from {from}, with a customer's token: {}",
            request.method,
            response.status()
        );
    }
    super::never_cached(response).await
}

fn forbidden() -> Refusal {
    Refusal::new(
        StatusCode::FORBIDDEN,
        "a customer's token reads only that customer's attacks, traffic and report",
    )
    .with_code("not-for-customers")
}

fn no_attack() -> Refusal {
    Refusal::new(StatusCode::NOT_FOUND, "there is no such attack").with_code("no-attack")
}

fn unreadable() -> Refusal {
    Refusal::unavailable("that cannot be read just now: try again")
}

/// Those fields of an answer. The lists in `emptied` name routers, and stay for the sake of programs that expect them.
fn only(answer: &Value, fields: &str, emptied: &[&str]) -> Value {
    let kept = fields.split_whitespace().filter_map(|name| Some((name, answer.get(name)?.clone())));
    kept.chain(emptied.iter().map(|&name| (name, json!([])))).collect()
}

fn shown(attack: &Value) -> Value {
    let mut own = only(attack, ATTACK_FIELDS, &["entrances", "entrance_rates"]);
    if let Some(dismissal) = attack.get("dismissed") {
        own["dismissed"] = json!({"by": "operator", "at_ms": dismissal["at_ms"]});
    }
    own
}

fn check_parameters(parameters: &Parameters, known: &str) -> Answer<()> {
    match parameters.keys().find(|name| known.split_whitespace().all(|own| own != *name)) {
        Some(name) => {
            Err(Refusal::bad_parameter(format!("this path takes no parameter {name:?} from a customer")))
        }
        None => Ok(()),
    }
}

impl Visit {
    async fn answer(&self, path: &str, parameters: Parameters) -> Answer<Response> {
        match Vec::from_iter(path.split('/'))[..] {
            ["attacks"] => Ok(Json(self.list(parameters).await?).into_response()),
            ["attacks", id, ref part @ ..]
                if matches!(part, [] | ["sizes" | "profile" | "effect" | "samples.pcap"]) =>
            {
                check_parameters(&parameters, "")?;
                self.attack(id, part.first().copied()).await
            }
            ["traffic"] => {
                check_parameters(&parameters, TRAFFIC_PARAMETERS)?;
                let series = self.read(&self.with_query("traffic", &parameters)).await?;
                Ok(Json(only(&series, TRAFFIC_FIELDS, &[])).into_response())
            }
            ["report"] => {
                check_parameters(&parameters, REPORT_PARAMETERS)?;
                // It is made to be handed to its customer. A hub's headers name zones.
                let report = self.get(&self.with_query("report", &parameters)).await?.into_body();
                Ok(([("content-type", "application/json")], report).into_response())
            }
            _ => Err(forbidden()),
        }
    }

    fn with_query(&self, path: &str, parameters: &Parameters) -> String {
        let mut query = form_urlencoded::Serializer::new(String::new());
        format!("{path}?{}", query.append_pair("customer", &self.customer).extend_pairs(parameters).finish())
    }

    /// The API's refusals may name servers and zones, so only those of a parameter are passed on.
    async fn get(&self, path: &str) -> Answer<Response> {
        let request = Request::get(format!("/v1/{path}"))
            .header(FOR_CUSTOMER, "1")
            .header(EXACT_NAME, "1")
            .extension(self.mark.clone());
        let Ok(response) =
            self.api.clone().oneshot(request.body(Body::empty()).map_err(Refusal::bad_parameter)?).await;
        match response.status() {
            StatusCode::OK => Ok(response),
            StatusCode::BAD_REQUEST => Err(Refusal::bad_parameter(
                parsed::<Value>(response).await?["error"].as_str().unwrap_or_default(),
            )),
            StatusCode::NOT_FOUND if path.starts_with("attacks") => Err(no_attack()),
            StatusCode::NOT_FOUND => Err(self.not_listed()),
            _ => Err(unreadable()),
        }
    }

    fn not_listed(&self) -> Refusal {
        let why = format!("no prefix is listed for the customer {:?}", self.customer);
        Refusal::new(StatusCode::NOT_FOUND, why).with_code("no-customer")
    }

    async fn read(&self, path: &str) -> Answer<Value> {
        parsed(self.get(path).await?).await
    }

    fn is_own(&self, attack: &Value) -> bool {
        attack["customer"] == *self.customer
    }

    /// Another customer's attack is refused just like one that does not exist. From a copy that may be old, a hub
    /// cannot say that there is no such attack, and so does not say it of another customer's either.
    async fn own_attack(&self, id: &str) -> Answer<(Attack, Value)> {
        let id: AttackId = id.parse().or(Err(no_attack()))?;
        let answer = self.read(&format!("attacks/{id}")).await?;
        if !self.is_own(&answer) {
            return Err(if answer["incomplete"] == true { unreadable() } else { no_attack() });
        }
        Ok((Attack::deserialize(&answer).map_err(Refusal::unavailable)?, answer))
    }

    async fn attack(&self, id: &str, part: Option<&str>) -> Answer<Response> {
        let (attack, whole) = self.own_attack(id).await?;
        let path = format!("attacks/{}/{}", attack.id, part.unwrap_or_default());
        let answer = match part {
            None => {
                let mut answer = shown(&whole);
                answer["mitigation"] = json!(self.mitigation(&attack).await?);
                answer
            }
            Some("sizes") => only(&self.read(&path).await?, SIZES_FIELDS, &["entrances"]),
            Some("profile") => only(&self.read(&path).await?, PROFILE_FIELDS, &["interfaces"]),
            Some("effect") => {
                let (effect, done) = tokio::try_join!(self.read(&path), self.mitigation(&attack))?;
                let mut actions = Vec::from_iter(done.iter().flatten().flat_map(Mitigation::changes));
                actions.sort_by_key(|change| change.at_ms);
                let mut answer = only(&effect, EFFECT_FIELDS, &["leaking"]);
                answer["actions"] = json!(actions);
                answer
            }
            // Its frames are built anew, from fields that say nothing of a router.
            Some(_) => return self.get(&path).await,
        };
        Ok(Json(answer).into_response())
    }

    /// None if a hub cannot reach the attack's zone.
    async fn mitigation(&self, attack: &Attack) -> Answer<Option<Vec<Mitigation>>> {
        let answer = self.read(&format!("diversions?attack={}&orders=false", attack.id)).await?;
        let page = DiversionPage::deserialize(&answer).map_err(Refusal::unavailable)?;
        let routes = page.diversions.iter().chain(&page.past).map(|route| &**route);
        Ok((answer["incomplete"] != true).then(|| Mitigation::of(attack, routes)))
    }

    /// The API's own `next` may be another customer's attack, so this reads on until it has a whole page.
    async fn list(&self, mut parameters: Parameters) -> Answer<Value> {
        check_parameters(&parameters, LIST_PARAMETERS)?;
        if let Some(before) = parameters.get("before") {
            self.own_attack(before).await?;
        }
        let default =
            if parameters.get("open").is_some_and(|open| open == "true") { MAX_PAGE } else { DEFAULT_PAGE };
        let limit = parameters.get("limit").map(|text| text.parse::<NonZeroUsize>()).transpose();
        let limit = limit
            .or(Err(Refusal::bad_parameter("limit must be a number from 1")))?
            .map_or(default, |it| it.get().min(MAX_PAGE));
        parameters.insert("limit".into(), (limit + 1).to_string());
        // The API's cursor counts every region's verdicts, and is of no use without the stream.
        let (mut attacks, mut answer) = (Vec::new(), json!({"cursor": ""}));
        let is_listed = |attack: &&Value| self.is_own(attack) && attack["dismissed"].is_null();
        while attacks.len() <= limit {
            let page = self.read(&self.with_query("attacks", &parameters)).await?;
            attacks.extend(page["attacks"].as_array().into_iter().flatten().filter(is_listed).map(shown));
            if page["incomplete"] == true {
                answer["incomplete"] = true.into();
            }
            let Some(next) = page["next"].as_str() else { break };
            parameters.insert("before".into(), next.into());
        }
        answer["next"] = attacks.get(limit).map_or(Value::Null, |_| attacks[limit - 1]["id"].clone());
        attacks.truncate(limit);
        answer["attacks"] = attacks.into();
        Ok(answer)
    }
}

/// Off the threads that carry the streams.
async fn parsed<T: DeserializeOwned + Send + 'static>(response: Response) -> Answer<T> {
    let body = to_bytes(response.into_body(), usize::MAX).await.map_err(Refusal::unavailable)?;
    let parsed = spawn_blocking(move || serde_json::from_slice(&body)).await.map_err(Refusal::unavailable)?;
    parsed.map_err(Refusal::unavailable)
}

//! The API as a customer sees it, at a server or at a hub.
//!
//! A customer's request never reaches a handler. The portal knows a few paths, asks the API for those itself, and copies
//! the fields that are listed here. So a new path or a new field stays hidden until somebody adds it.

use std::collections::{BTreeMap, HashSet};
use std::num::NonZeroUsize;
use std::sync::Arc;

use axum::body::{Body, to_bytes};
use axum::extract::{Request, State};
use axum::http::{Extensions, Method, StatusCode};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::{Json, Router};
use floodwatch_config::Role;
use floodwatch_model::attack::AttackId;
use floodwatch_model::customer::Mitigation;
use floodwatch_model::mitigation::DiversionPage;
use ipnet::IpNet;
use serde_json::{Value, json};
use tower::ServiceExt;

use super::access::{Admission, FromPortal, Source};
use super::error::{Answer, Refusal};
use super::room::Place;

/// With this parameter, a reader gets what that customer would.
const FOR_CUSTOMER: &str = "for_customer";
const ATTACK_FIELDS: &str = "id region victim customer vectors source_ports basis slow began_ms ended_ms began_at ended_at \
    pps bps peak_pps peak_bps reported_pps reported_bps peak_reported_pps peak_reported_bps routers";
const SIZES_FIELDS: &str = "from_ms step_ms pps bps reported_pps reported_bps before";
const PROFILE_FIELDS: &str = "samples sources asns protocols source_ports destination_ports lengths tcp_flags \
    fragment_share matched_share discarded_share";
const TRAFFIC_FIELDS: &str = "from_ms step_ms pps bps incomplete";
const DEFAULT_PAGE: usize = 100;
const MAX_PAGE: usize = 1000;

type Parameters = BTreeMap<String, String>;

/// One request for one customer.
struct Visit {
    api: Router,
    customer: String,
    connection: Extensions,
}

pub fn with_portal(api: Router, admission: Admission) -> Router {
    api.clone().layer(from_fn_with_state((api, admission), receive))
}

async fn receive(
    State((api, admission)): State<(Router, Admission)>,
    request: Request,
    next: Next,
) -> Response {
    let query = request.uri().query().unwrap_or_default().as_bytes();
    let mut parameters: Parameters = form_urlencoded::parse(query).into_owned().collect();
    let (named, path) = (parameters.remove(FOR_CUSTOMER), request.uri().path().to_owned());
    let customer = {
        let (callers, headers) = (admission.callers.borrow(), request.headers());
        callers
            .customer(headers)
            .or_else(|| named.clone().map(|name| callers.admit(headers, Role::Read).and(Ok(name))))
    };
    let (Some(customer), Some(path)) = (customer, path.strip_prefix("/v1/")) else {
        return next.run(request).await;
    };
    let mut connection = Extensions::new();
    request.extensions().get::<Source>().map(|&source| connection.insert(source));
    request.extensions().get::<Arc<Place>>().map(|place| connection.insert(place.clone()));
    let is_get = request.method() == Method::GET;
    let answer = async {
        let customer = customer?;
        match is_get
            && named.iter().chain(parameters.get("customer")).all(|it| it.eq_ignore_ascii_case(&customer))
        {
            true => Visit { api, customer, connection }.answer(path, parameters).await,
            false => Err(forbidden()),
        }
    };
    let response = answer.await.into_response();
    admission
        .refused
        .inc_by(matches!(response.status(), StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN).into());
    super::never_cached(response).await
}

fn forbidden() -> Refusal {
    Refusal::new(StatusCode::FORBIDDEN, "a customer can read only its own attacks and traffic")
        .with_code("not-for-customers")
}

fn no_attack() -> Refusal {
    Refusal::new(StatusCode::NOT_FOUND, "there is no such attack").with_code("no-attack")
}

/// Those fields of an answer. The lists in `emptied` name routers, and stay for the sake of programs that expect them.
fn only(answer: &Value, fields: &str, emptied: &[&str]) -> Value {
    let kept = fields.split_whitespace().filter_map(|name| Some((name, answer.get(name)?.clone())));
    kept.chain(emptied.iter().map(|&name| (name, json!([])))).collect()
}

fn shown(attack: &Value) -> Value {
    only(attack, ATTACK_FIELDS, &["entrances", "entrance_rates"])
}

fn with_query(path: &str, parameters: &Parameters) -> String {
    format!("{path}?{}", form_urlencoded::Serializer::new(String::new()).extend_pairs(parameters).finish())
}

impl Visit {
    async fn answer(&self, path: &str, mut parameters: Parameters) -> Answer<Response> {
        let answer = match Vec::from_iter(path.split('/'))[..] {
            ["attacks"] => self.list(parameters).await?,
            ["attacks", _] | ["attacks", _, "sizes" | "profile" | "samples.pcap"]
                if !parameters.is_empty() =>
            {
                return Err(Refusal::bad_parameter("this path takes no query parameters"));
            }
            ["attacks", id] => self.with_mitigation(id).await?,
            ["attacks", id, "sizes"] => {
                only(&parsed(self.part(id, "sizes").await?).await?, SIZES_FIELDS, &["entrances"])
            }
            ["attacks", id, "profile"] => {
                only(&parsed(self.part(id, "profile").await?).await?, PROFILE_FIELDS, &["interfaces"])
            }
            ["attacks", id, "samples.pcap"] => return self.part(id, "samples.pcap").await,
            ["traffic"] => {
                parameters
                    .extend([("customer".into(), self.customer.clone()), ("exact".into(), "true".into())]);
                only(&self.read(&with_query("traffic", &parameters)).await?, TRAFFIC_FIELDS, &[])
            }
            _ => return Err(forbidden()),
        };
        Ok(Json(answer).into_response())
    }

    /// The API's refusals may name servers and zones, so only those of a parameter are passed on.
    async fn get(&self, path: &str) -> Answer<Response> {
        let mut request =
            Request::get(format!("/v1/{path}")).body(Body::empty()).map_err(Refusal::bad_parameter)?;
        *request.extensions_mut() = self.connection.clone();
        request.extensions_mut().insert(FromPortal);
        let Ok(response) = self.api.clone().oneshot(request).await;
        match response.status() {
            StatusCode::OK => Ok(response),
            StatusCode::BAD_REQUEST => {
                Err(Refusal::bad_parameter(parsed(response).await?["error"].as_str().unwrap_or_default()))
            }
            StatusCode::NOT_FOUND if path.starts_with("attacks") => Err(no_attack()),
            StatusCode::NOT_FOUND => {
                Err(Refusal::new(StatusCode::NOT_FOUND, "no prefix is listed for this customer")
                    .with_code("no-customer"))
            }
            _ => Err(Refusal::unavailable("that cannot be read just now: try again")),
        }
    }

    async fn read(&self, path: &str) -> Answer<Value> {
        parsed(self.get(path).await?).await
    }

    /// Another customer's attack is refused just like one that does not exist.
    async fn own_attack(&self, id: &str) -> Answer<(AttackId, Value)> {
        let id: AttackId = id.parse().or(Err(no_attack()))?;
        let attack = self.read(&format!("attacks/{id}")).await?;
        (attack["customer"] == *self.customer).then_some((id, attack)).ok_or_else(no_attack)
    }

    async fn part(&self, id: &str, part: &str) -> Answer<Response> {
        let (id, _) = self.own_attack(id).await?;
        self.get(&format!("attacks/{id}/{part}")).await
    }

    async fn with_mitigation(&self, id: &str) -> Answer<Value> {
        let (id, attack) = self.own_attack(id).await?;
        let paths = [format!("diversions?attack={id}&orders=false"), format!("attacks/{id}/profile")];
        let (done, profile) = tokio::try_join!(self.read(&paths[0]), self.read(&paths[1]))?;
        let DiversionPage { diversions, past, .. } =
            serde_json::from_value(done).map_err(Refusal::unavailable)?;
        let victim: IpNet = serde_json::from_value(attack["victim"].clone()).map_err(Refusal::unavailable)?;
        // Another customer's prefix may lie inside the victim.
        let own = diversions.iter().chain(&past).filter(|it| {
            it.attacks.contains(&id)
                || it.prefix.contains(&victim)
                || it.customer.as_deref() == Some(&self.customer)
        });
        let mitigation = own.map(|it| Mitigation {
            action: it.action,
            prefix: it.prefix,
            rule: it.rule.clone(),
            since_ms: it.since_ms,
            withdrawn_ms: it.withdrawn_ms,
            in_force: it.state.is_in_force(),
        });
        let mut answer = shown(&attack);
        answer["mitigation"] = json!(Mitigation::merged(mitigation));
        ["matched_share", "discarded_share"]
            .into_iter()
            .for_each(|share| answer[share] = profile[share].clone());
        Ok(answer)
    }

    /// The API's own `next` may be another customer's attack, so this reads on until it has a whole page.
    async fn list(&self, mut parameters: Parameters) -> Answer<Value> {
        if let Some(before) = parameters.get("before") {
            self.own_attack(before).await?;
        }
        let default =
            if parameters.get("open").is_some_and(|open| open == "true") { MAX_PAGE } else { DEFAULT_PAGE };
        let limit = parameters.get("limit").map(|text| text.parse::<NonZeroUsize>()).transpose();
        let limit = limit
            .or(Err(Refusal::bad_parameter("limit must be a number from 1")))?
            .map_or(default, |it| it.get().min(MAX_PAGE));
        parameters
            .extend([("customer".into(), self.customer.clone()), ("limit".into(), (limit + 1).to_string())]);
        let (mut attacks, mut answer) = (Vec::new(), json!({"customer": self.customer, "cursor": ""}));
        let orders = self.read("orders?all=true").await?;
        let dismissed: HashSet<_> = orders["dismissed"].as_array().into_iter().flatten().collect();
        let is_listed = |it: &&Value| it["customer"] == *self.customer && !dismissed.contains(&it["id"]);
        while attacks.len() <= limit {
            let page = self.read(&with_query("attacks", &parameters)).await?;
            let found = page["attacks"].as_array().into_iter().flatten();
            attacks.extend(found.filter(is_listed).map(shown));
            if page["incomplete"] == true || orders["incomplete"] == true {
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

async fn parsed(response: Response) -> Answer<Value> {
    let body = to_bytes(response.into_body(), usize::MAX).await.map_err(Refusal::unavailable)?;
    serde_json::from_slice(&body).map_err(Refusal::unavailable)
}

//! An operator may search for a customer's name in either case. Everything behind this layer compares names exactly.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::request::Parts;
use axum::http::{HeaderName, HeaderValue};
use floodwatch_evidence::traffic::{Account, store};
use floodwatch_model::groups::PrefixList;
use floodwatch_model::run::Period;
use floodwatch_model::time::UnixMs;
use smol_str::SmolStr;
use tokio::task::spawn_blocking;

use super::Api;

/// The request's customer is a token's, or a hub has settled its spelling for all zones.
pub(super) const EXACT_NAME: HeaderName = HeaderName::from_static("floodwatch-exact-name");
const SEARCHES: [&str; 4] = ["/v1/attacks", "/v1/prefixes", "/v1/traffic", "/v1/unconfirmed"];

/// Puts a listed name in place of the request's `customer`, if that differs from it only in case and is nobody's own.
/// `is_stranger` says whether a name is known to have no record of traffic, which a customer that has left still has.
pub async fn respelled(
    request: Request,
    list: impl FnOnce() -> PrefixList,
    is_stranger: impl AsyncFnOnce(&Parts, &str) -> bool,
) -> Request {
    let (mut parts, body) = request.into_parts();
    let query = parts.uri.query().filter(|_| SEARCHES.contains(&parts.uri.path())).unwrap_or_default();
    let mut pairs = Vec::from_iter(form_urlencoded::parse(query.as_bytes()).into_owned());
    if let Some((_, typed)) = pairs.iter_mut().find(|(key, _)| key == "customer")
        && parts.headers.insert(EXACT_NAME, HeaderValue::from_static("1")).is_none()
        && let (list, name) = (list(), typed.clone())
        && let Ok(Some(listed)) = spawn_blocking(move || only_namesake(&list, &name)).await
        && is_stranger(&parts, typed).await
    {
        *typed = listed.into();
        let query = form_urlencoded::Serializer::new(String::new()).extend_pairs(pairs).finish();
        parts.uri = format!("{}?{query}", parts.uri.path()).parse().unwrap_or(parts.uri);
    }
    Request::from_parts(parts, body)
}

/// None if the name itself is listed.
fn only_namesake(list: &PrefixList, name: &str) -> Option<SmolStr> {
    let names = list.values().filter_map(|terms| terms.customer.as_ref());
    let mut alike = BTreeSet::from_iter(names.filter(|own| own.eq_ignore_ascii_case(name)));
    alike.pop_first().filter(|own| *own != name && alike.is_empty()).cloned()
}

pub(super) async fn at_server(State(api): State<Arc<Api>>, request: Request) -> Request {
    let is_stranger = async |_: &Parts, name: &str| {
        let period = Period { from: UnixMs(0), until: api.profiles.now() };
        let selection = store::Selection { account: Account::of(name), period, least_step_ms: 0 };
        api.profiles.series(&api.peers, selection).await.is_some_and(|series| !series.has_traffic())
    };
    respelled(request, || PrefixList::clone(api.revisions.config().topology.prefixes()), is_stranger).await
}

#[cfg(test)]
#[tokio::test]
async fn a_name_is_taken_for_another_only_if_it_is_nobodys_and_that_one_is_alone() {
    use floodwatch_model::groups::Listing;

    let listing = |(name, place): (&str, u8)| Listing {
        net: std::net::IpAddr::from([10, 0, 0, place]).into(),
        customer: Some(name.into()),
        ..Listing::default()
    };
    let names = ["acme", "ACME", "BANK", "Shop & Co"];
    let list = PrefixList::new(names.into_iter().zip(0..).map(listing).collect()).unwrap();
    let has_left = "bank";
    for (path, is_exact, meant) in [
        ("/v1/attacks?limit=1&customer=shop+%26+co", false, Some("/v1/attacks?limit=1&customer=Shop+%26+Co")),
        ("/v1/traffic?customer=Bank", false, Some("/v1/traffic?customer=BANK")),
        ("/v1/traffic?customer=Bank", true, None),
        ("/v1/report?customer=Bank", false, None),
        ("/v1/attacks?customer=bank", false, None),
        ("/v1/attacks?customer=acme", false, None),
        ("/v1/attacks?customer=Acme", false, None),
    ] {
        let mut request = Request::get(path).body(Default::default()).unwrap();
        request.headers_mut().extend(is_exact.then(|| (EXACT_NAME, HeaderValue::from_static("1"))));
        let request = respelled(request, || list.clone(), async |_, name| name != has_left).await;
        assert_eq!(request.uri(), meant.unwrap_or(path));
    }
}

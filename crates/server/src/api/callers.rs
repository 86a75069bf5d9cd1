//! Who is behind a request, by the tokens of one revision.

use std::collections::HashMap;
use std::time::SystemTime;

use axum::http::{HeaderMap, StatusCode, header};
use floodwatch_config::{
    Address, ClusterFile, Expiry, INITIAL_ADMIN, INITIAL_READER, InitialTokens, Role, Secret, ServerConfig,
    ServerFile, TokenDigest, TokenEntry, with_initial,
};
use serde::{Deserialize, Serialize};

use super::error::{Answer, Refusal};

const MAX_PERSON_LEN: usize = 128;

#[derive(Clone, Debug, PartialEq)]
pub struct Caller {
    /// The token's name, or `PERSON (TOKEN)` behind a proxy.
    pub name: String,
    pub role: Role,
    /// It is one of the tokens that `init` wrote, which says nothing of who holds it.
    pub is_shared: bool,
    /// For the role `customer`: whose attacks it may read.
    pub customer: Option<String>,
    pub expiry: Expiry,
}

/// What a request has shown, in a form that may be kept on disk.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Bearer {
    token: Option<TokenDigest>,
}

impl Bearer {
    pub fn of(headers: &HeaderMap) -> Self {
        Self { token: shown(headers) }
    }
}

pub struct Callers {
    /// The configuration version that defines these tokens, or 0.
    pub version: u64,
    /// They and the revision have been the same since this version at least.
    pub same_since: u64,
    /// Only digests are compared, so the time that a lookup takes says nothing about any token.
    by_digest: HashMap<TokenDigest, (Caller, Option<String>)>,
    /// On loopback, reading needs no token. Nor does reporting, until a controller has one.
    anybody: Option<Caller>,
    /// Until the server has fetched the configuration, it cannot tell a named token from a wrong one.
    has_only_seeds: bool,
    /// Later tokens were in force before a restart, and were not saved. So any of these may have been revoked.
    is_outdated: bool,
}

impl Callers {
    fn of_server(file: &ServerFile, cluster: &ClusterFile, tokens: Vec<TokenEntry>) -> Self {
        let digest = |token: &Secret| TokenDigest::of(token.expose());
        let initial =
            InitialTokens { reader: file.read_token.as_ref().map(digest), admin: digest(&file.admin_token) };
        Self { has_only_seeds: cluster.is_seeds(), ..Self::with(initial, tokens) }
    }

    /// Enough to admit or refuse that one bearer. It leaves out other customers, who may be 20,000.
    pub fn for_bearer(file: &ServerFile, cluster: &ClusterFile, Bearer { token }: Bearer) -> Self {
        let matters = |entry: &&TokenEntry| {
            entry.role != Role::Customer
                || [INITIAL_READER, INITIAL_ADMIN].contains(&entry.name.as_str())
                || token.is_some_and(|own| entry.digests.contains(&own))
        };
        Self::of_server(file, cluster, cluster.tokens.iter().filter(matters).cloned().collect())
    }

    /// For a hub: those whom every one of these zones admits, with the least of their roles.
    pub fn of_zones(initial: InitialTokens, zones: impl Iterator<Item = Vec<TokenEntry>>) -> Self {
        let of = |tokens| Self::with(initial, tokens);
        zones.map(of).reduce(Self::also_in).unwrap_or_else(|| Self { has_only_seeds: true, ..of(Vec::new()) })
    }

    fn also_in(mut self, other: Self) -> Self {
        let lesser = |own: &mut Caller, other: &Caller| {
            own.role = if own.role.includes(other.role) { other.role } else { own.role };
            own.expiry = own.expiry.min(other.expiry);
            other.role.includes(own.role) && own.customer == other.customer
        };
        self.by_digest.retain(|digest, (own, header)| {
            other.by_digest.get(digest).is_some_and(|other| *header == other.1 && lesser(own, &other.0))
        });
        self.anybody.iter_mut().zip(&other.anybody).for_each(|(own, other)| _ = lesser(own, other));
        self
    }

    fn with(initial: InitialTokens, tokens: Vec<TokenEntry>) -> Self {
        let shared = |name: &str, role| Caller {
            name: name.into(),
            role,
            is_shared: true,
            customer: None,
            expiry: Expiry::Never,
        };
        let has_controller_token = tokens.iter().any(|entry| entry.role == Role::Controller);
        let mut by_digest = HashMap::with_capacity(tokens.len());
        for entry in with_initial(tokens) {
            let caller = |expiry| Caller {
                name: entry.name.to_string(),
                role: entry.role,
                is_shared: [INITIAL_READER, INITIAL_ADMIN].contains(&entry.name.as_str()),
                customer: entry.customer.clone(),
                expiry,
            };
            let initial = match entry.name.as_str() {
                INITIAL_READER => initial.reader,
                _ => Some(initial.admin),
            };
            let tokens =
                entry.tokens().chain(initial.filter(|_| entry.initial).map(|it| (it, Expiry::Never)));
            by_digest
                .extend(tokens.map(|(it, expiry)| (it, (caller(expiry), entry.identity_header.clone()))));
        }
        let tokenless_role = if has_controller_token { Role::Read } else { Role::Controller };
        let anybody = initial.reader.is_none().then(|| shared("anybody", tokenless_role));
        Self { version: 0, same_since: 0, by_digest, anybody, has_only_seeds: false, is_outdated: false }
    }

    pub fn of(config: &ServerConfig) -> Self {
        let version = config.topology.version();
        Self {
            version,
            same_since: version,
            ..Self::of_server(&config.file, &config.cluster, config.cluster.tokens.clone())
        }
    }

    pub fn outdated_if(self, is_outdated: bool) -> Self {
        Self { is_outdated, ..self }
    }

    /// The caller, if it may do what needs that role.
    pub fn admit(&self, headers: &HeaderMap, needed: Role) -> Answer<Caller> {
        let caller = match shown(headers).map(|digest| self.by_digest.get(&digest)) {
            Some(known) if self.is_outdated || self.has_only_seeds && known.is_none() => {
                return Err(Refusal::unavailable("this server has yet to fetch the tokens: ask another"));
            }
            Some(Some((caller, None))) => caller.clone(),
            Some(Some((proxy, Some(header)))) => behind(proxy, header, headers, needed)?,
            Some(None) => {
                return Err(unauthorized(format!(
                    "that token is unknown or revoked: {}",
                    how_to_ask(needed)
                )));
            }
            None => self.stranger(headers, needed)?,
        };
        if caller.expiry.has_passed(SystemTime::now().into()) {
            let why = format!("the token of {} expired at {}: ask for a new one", caller.name, caller.expiry);
            return Err(unauthorized(why).with_code("expired"));
        }
        if !caller.role.includes(needed) {
            let Caller { name, role, .. } = caller;
            return Err(forbidden(format!("{name} has the role {role}: this needs {}", wanted(needed))));
        }
        Ok(caller)
    }

    /// Whether the request shows a customer's token, expired or not.
    pub fn is_customer(&self, headers: &HeaderMap) -> bool {
        let known = shown(headers).and_then(|digest| self.by_digest.get(&digest));
        known.is_some_and(|(caller, _)| caller.role == Role::Customer)
    }

    /// The token that the request shows, unless it is among these.
    pub fn unknown_token(&self, headers: &HeaderMap) -> Option<TokenDigest> {
        shown(headers).filter(|digest| !self.by_digest.contains_key(digest))
    }

    /// Whether one that was admitted earlier still has that role.
    pub fn gives(&self, bearer: Bearer, role: Role) -> bool {
        let known = |token| self.by_digest.get(&token).map(|(caller, _)| caller);
        bearer.token.map_or(self.anybody.as_ref(), known).is_some_and(|caller| caller.role.includes(role))
    }

    /// One who shows no token.
    fn stranger(&self, headers: &HeaderMap, needed: Role) -> Answer<Caller> {
        let Some(anybody) = self.anybody.as_ref().filter(|anybody| anybody.role.includes(needed)) else {
            return Err(unauthorized(how_to_ask(needed)));
        };
        // A web page could otherwise point its own name at loopback, and read through the browser.
        match headers.get(header::HOST).is_none_or(|host| is_loopback(host.as_bytes())) {
            true => Ok(anybody.clone()),
            false => Err(forbidden(
                "without a read_token this server answers only to localhost and loopback addresses",
            )),
        }
    }
}

fn behind(proxy: &Caller, header: &str, headers: &HeaderMap, needed: Role) -> Answer<Caller> {
    // Two of them would mean that the proxy has passed on its client's own.
    let values: Vec<_> =
        headers.get_all(header).iter().map(|value| str::from_utf8(value.as_bytes())).collect();
    let person = match values[..] {
        [Ok(person)]
            if (1..=MAX_PERSON_LEN).contains(&person.len()) && !person.contains(char::is_control) =>
        {
            person
        }
        _ => {
            return Err(unauthorized(format!(
                "the proxy {} must send one {header} header, with a name",
                proxy.name
            )));
        }
    };
    // A proxy goes by a cookie, which a browser also sends on behalf of other sites' pages.
    let is_foreign = headers.get("sec-fetch-site").is_some_and(|site| site != "same-origin");
    if is_foreign && !matches!(needed, Role::Read | Role::Customer) {
        return Err(forbidden("another site's page cannot give orders through a proxy"));
    }
    Ok(Caller { name: format!("{person} ({})", proxy.name), is_shared: false, ..proxy.clone() })
}

fn how_to_ask(needed: Role) -> String {
    format!("send {} as `Authorization: Bearer TOKEN`", wanted(needed))
}

fn wanted(role: Role) -> &'static str {
    match role {
        Role::Read => "the read token, or any other that may read",
        Role::Controller => "a controller's token, from `floodwatch token add DIR NAME --role controller`",
        Role::Operator => "an operator's token or the admin token",
        Role::Provisioner => "a provisioner's token or the admin token",
        Role::Admin => "the admin token",
        Role::Hub => "a hub's token",
        Role::Customer => "a customer's token",
    }
}

fn shown(headers: &HeaderMap) -> Option<TokenDigest> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| TokenDigest::of(token.trim()))
}

fn unauthorized(why: String) -> Refusal {
    Refusal::new(StatusCode::UNAUTHORIZED, why)
}

fn forbidden(why: impl ToString) -> Refusal {
    Refusal::new(StatusCode::FORBIDDEN, why)
}

/// Takes an origin, or the value of a `Host` header.
pub fn is_loopback(place: &[u8]) -> bool {
    let address = |uri: axum::http::Uri| format!("{}:80", uri.host()?).parse::<Address>().ok();
    axum::http::Uri::try_from(place).ok().and_then(address).is_some_and(|address| address.is_loopback())
}

#[cfg(test)]
mod tests {
    use axum::response::IntoResponse;

    use super::*;

    fn headers(token: Option<&str>) -> HeaderMap {
        token
            .map(|token| (header::AUTHORIZATION, format!("Bearer {token}").parse().unwrap()))
            .into_iter()
            .collect()
    }

    fn statuses(callers: &Callers) -> [u16; 3] {
        [None, Some("admin"), Some("revoked")].map(|token| {
            let admitted = callers.admit(&headers(token), Role::Read);
            admitted.map_or_else(|refusal| refusal.into_response().status().as_u16(), |_| 200)
        })
    }

    #[test]
    fn a_token_that_is_shown_grants_nothing_unless_it_is_known_to_count() {
        for (reader, anybody) in [(None, 200), (Some(TokenDigest::of("reader")), 401)] {
            let initial = InitialTokens { reader, admin: TokenDigest::of("admin") };
            let callers = Callers::with(initial, Vec::new());
            assert_eq!(statuses(&callers), [anybody, 200, 401]);
            assert!(!callers.gives(Bearer::of(&headers(Some("revoked"))), Role::Controller));
            assert_eq!(statuses(&callers.outdated_if(true)), [anybody, 503, 503]);
            assert_eq!(statuses(&Callers::of_zones(initial, std::iter::empty())), [anybody, 200, 503]);
        }
    }
}

//! Who may use the API. `cluster.toml` holds only digests, so tokens change with a revision, as all else does.

use std::collections::HashSet;
use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use floodwatch_model::names::{ServerName, check_label};
use floodwatch_model::time::UnixMs;
use serde::{Deserialize, Serialize};

/// The names of the two tokens that `init` writes into the servers' files.
pub const INITIAL_READER: &str = "reader";
pub const INITIAL_ADMIN: &str = "admin";

/// It follows the rules of every other name, so it is safe in a path and in a log.
pub type TokenName = ServerName;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Read everything but backups
    Read,
    /// Read, and report what is diverted
    Controller,
    /// Read, give orders, set maintenance, and have a cell relearn
    Operator,
    /// List, add and remove prefixes, add and remove routers, and nothing else
    Provisioner,
    /// All of that, and apply revisions and take backups
    Admin,
    /// Read, and copy the ledger and the configuration
    Hub,
    /// Read one customer's attacks and traffic, and nothing else
    Customer,
}

impl Role {
    pub fn includes(self, other: Self) -> bool {
        self == other
            || self == Self::Admin
            || other == Self::Read && !matches!(self, Self::Provisioner | Self::Customer)
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TokenDigest(#[serde(with = "hex")] [u8; 32]);

impl TokenDigest {
    pub fn of(token: &str) -> Self {
        Self(blake3::hash(token.as_bytes()).into())
    }
}

/// When a token stops counting. The earlier is the lesser.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub enum Expiry {
    At(UnixMs),
    Never,
}

impl Expiry {
    pub fn has_passed(self, now: UnixMs) -> bool {
        self <= Self::At(now)
    }
}

impl fmt::Display for Expiry {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::At(time) => time.timestamp().fmt(f),
            Self::Never => f.write_str("never"),
        }
    }
}

impl FromStr for Expiry {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let expiry = if text == "never" { Some(Self::Never) } else { UnixMs::from_plain(text).map(Self::At) };
        expiry.with_context(|| format!("{text:?} is no expiry: write 2027-04-01, 2027-04-01T14:00Z or never"))
    }
}

impl From<Expiry> for String {
    fn from(expiry: Expiry) -> Self {
        expiry.to_string()
    }
}

impl TryFrom<String> for Expiry {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

/// The digests of the tokens that `init` writes into the servers' files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InitialTokens {
    /// Without one, reading needs no token.
    pub reader: Option<TokenDigest>,
    pub admin: TokenDigest,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokenEntry {
    pub name: TokenName,
    pub role: Role,
    /// For the role `customer`: the name, exactly as the prefix list has it.
    pub customer: Option<String>,
    /// Oldest first: one, two during a rotation, or none once revoked.
    pub digests: Vec<TokenDigest>,
    /// One for each digest, or none if no token expires.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub expires: Vec<Expiry>,
    /// For `reader` and `admin`: the token in the servers' files counts too. Without a table it always does.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub initial: bool,
    /// The holder is a proxy, and names the person behind each request in this header.
    pub identity_header: Option<String>,
}

impl TokenEntry {
    /// With no token yet.
    pub fn new(name: TokenName, role: Role) -> Self {
        let (digests, expires) = Default::default();
        Self { name, role, customer: None, digests, expires, initial: false, identity_header: None }
    }

    /// What holds for `reader` or `admin` while it has no table. None for any other name.
    pub fn initial(name: &str) -> Option<Self> {
        let role = [(INITIAL_READER, Role::Read), (INITIAL_ADMIN, Role::Admin)]
            .into_iter()
            .find(|it| it.0 == name)?
            .1;
        Some(Self { initial: true, ..Self::new(name.parse().ok()?, role) })
    }

    /// The oldest first. The token in the servers' files is not among them.
    pub fn tokens(&self) -> impl Iterator<Item = (TokenDigest, Expiry)> {
        let expires = self.expires.iter().copied().chain(std::iter::repeat(Expiry::Never));
        self.digests.iter().copied().zip(expires)
    }

    pub fn set_tokens(&mut self, tokens: Vec<(TokenDigest, Expiry)>) {
        (self.digests, self.expires) = tokens.into_iter().unzip();
        if self.expires.iter().all(|&expiry| expiry == Expiry::Never) {
            self.expires.clear();
        }
    }

    /// Its role, with the customer's name if it has one.
    pub fn rights(&self) -> String {
        self.customer.as_ref().map_or(self.role.to_string(), |name| format!("{} {name:?}", self.role))
    }
}

/// Adds `reader` and `admin`, if they have no table.
pub fn with_initial(mut tokens: Vec<TokenEntry>) -> Vec<TokenEntry> {
    for name in [INITIAL_READER, INITIAL_ADMIN] {
        if tokens.iter().all(|entry| entry.name.as_str() != name) {
            tokens.extend(TokenEntry::initial(name));
        }
    }
    tokens
}

pub(crate) fn check(tokens: &[TokenEntry]) -> Result<()> {
    let (mut names, mut digests) = (HashSet::new(), HashSet::new());
    for TokenEntry { name, role, customer, digests: own, expires, initial, identity_header } in tokens {
        ensure!(
            (*role == Role::Customer) == customer.is_some(),
            "token {name} needs both the role customer and a customer's name, or neither: give --role customer --customer NAME"
        );
        customer
            .as_deref()
            .map(check_label)
            .transpose()
            .with_context(|| format!("in the customer of token {name}"))?;
        ensure!(
            expires.is_empty() || expires.len() == own.len(),
            "token {name} needs as many times in `expires` as it has digests"
        );
        ensure!(names.insert(name.as_str().to_lowercase()), "two tokens are named {name}: remove one");
        ensure!(own.iter().all(|digest| digests.insert(digest)), "a digest of token {name} is listed twice");
        let has_initial = [INITIAL_READER, INITIAL_ADMIN].contains(&name.as_str());
        ensure!(has_initial || !initial, "token {name} cannot have initial = true: `init` did not write it");
        let is_a_header =
            |text: &String| !text.is_empty() && text.bytes().all(|b| b.is_ascii_alphanumeric() || b == b'-');
        ensure!(
            identity_header.iter().all(is_a_header),
            "identity_header of token {name} must be a header's name, such as X-Forwarded-User"
        );
        let is_the_token = identity_header.iter().any(|header| header.eq_ignore_ascii_case("authorization"));
        ensure!(
            !is_the_token,
            "identity_header of token {name} would put the token in the log: choose another"
        );
    }
    let admins = || tokens.iter().filter(|entry| entry.role == Role::Admin);
    let lasts =
        |entry: &TokenEntry| entry.initial || entry.tokens().any(|(_, expiry)| expiry == Expiry::Never);
    ensure!(
        admins().all(|entry| entry.expires.is_empty())
            || admins().any(lasts)
            || !names.contains(INITIAL_ADMIN),
        "every admin token would expire, and then nobody could add another: keep one that never does"
    );
    Ok(())
}

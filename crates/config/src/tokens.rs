//! Who may use the API. `cluster.toml` holds only digests, so tokens change with a revision, as all else does.

use std::collections::HashSet;
use std::fmt;

use anyhow::{Result, ensure};
use floodwatch_model::names::ServerName;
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
}

impl Role {
    pub fn includes(self, other: Self) -> bool {
        self == other || self == Self::Admin || other == Self::Read && self != Self::Provisioner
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
    /// Oldest first: one, two during a rotation, or none once revoked.
    pub digests: Vec<TokenDigest>,
    /// For `reader` and `admin`: the token in the servers' files counts too. Without a table it always does.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub initial: bool,
    /// The holder is a proxy, and names the person behind each request in this header.
    pub identity_header: Option<String>,
}

impl TokenEntry {
    /// With no token yet.
    pub fn new(name: TokenName, role: Role) -> Self {
        Self { name, role, digests: Vec::new(), initial: false, identity_header: None }
    }
}

pub(crate) fn with_initial(mut tokens: Vec<TokenEntry>) -> Vec<TokenEntry> {
    for (name, role) in [(INITIAL_READER, Role::Read), (INITIAL_ADMIN, Role::Admin)] {
        if tokens.iter().all(|entry| entry.name.as_str() != name) {
            tokens.push(TokenEntry {
                initial: true,
                ..TokenEntry::new(name.parse().expect("it is a name"), role)
            });
        }
    }
    tokens
}

pub(crate) fn check(tokens: &[TokenEntry]) -> Result<()> {
    let (mut names, mut digests) = (HashSet::new(), HashSet::new());
    for TokenEntry { name, digests: own, initial, identity_header, .. } in tokens {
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
    Ok(())
}

//! Expected traffic: an operator's word that one signature on one prefix is no attack, for a time and up to a ceiling.

mod ceiling;
mod list;
mod offer;
mod signature;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use self::ceiling::{DefaultCeiling, LOOKS_BACK};
pub use self::list::ExpectedList;
pub use self::offer::ExpectationOffer;
pub use self::signature::{PacketTraits, Signature};
use crate::base::Base;
use crate::mitigation::{MAX_NAME_CHARS, MAX_NOTE_CHARS, is_one_line};
use crate::time::UnixMs;

pub const LIST_PATH: &str = "/v1/expectations";
pub const EDIT_PATH: &str = "/v1/admin/expectations";
/// So many can stand. Every sender gets them all.
pub const MOST_EXPECTATIONS: usize = 1_000;
const LONGEST_S: u32 = 366 * 86_400;
/// It is exact in JSON, and fits TOML.
const HIGHEST_CEILING: u64 = 1_000_000_000_000_000;

/// A row of the configuration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Expectation {
    #[schema(value_type = String)]
    pub prefix: IpNet,
    /// In a filter's words, such as `udp to port 27015`.
    #[schema(value_type = String)]
    pub traffic: Signature,
    /// For all of the prefix's matching traffic in one cell or guard. Above either ceiling, none of it is excused.
    pub ceiling_pps: u64,
    pub ceiling_bps: u64,
    pub given_ms: UnixMs,
    pub expires_ms: UnixMs,
    pub by: String,
    pub note: Option<String>,
}

/// What tells one row from another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ExpectationKey {
    #[schema(value_type = String)]
    pub prefix: IpNet,
    /// In a filter's words, such as `udp to port 27015`.
    #[schema(value_type = String)]
    pub traffic: Signature,
}

/// A row as a request adds it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewExpectation {
    #[schema(value_type = String)]
    pub prefix: IpNet,
    /// In a filter's words, such as `udp to port 27015`.
    #[schema(value_type = String)]
    pub traffic: Signature,
    pub ceiling_pps: u64,
    pub ceiling_bps: u64,
    /// How long it stands: a year at most.
    pub for_s: u32,
    /// Who gives it. It counts only with a shared token.
    pub by: Option<String>,
    pub note: Option<String>,
}

/// The answer to `GET /v1/expectations`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ExpectationPage {
    /// Those that stand, sorted by prefix.
    pub expectations: Vec<Expectation>,
    /// For a change.
    pub base: Base,
}

impl Expectation {
    pub fn key(&self) -> ExpectationKey {
        ExpectationKey { prefix: self.prefix, traffic: self.traffic }
    }
}

impl std::fmt::Display for ExpectationKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} on {}", self.traffic, self.prefix)
    }
}

impl NewExpectation {
    pub fn key(&self) -> ExpectationKey {
        ExpectationKey { prefix: self.prefix, traffic: self.traffic }
    }

    pub fn check(&self) -> Result<(), String> {
        let Self { prefix, ceiling_pps, ceiling_bps, for_s, by, note, .. } = self;
        Err(if *prefix != prefix.trunc() {
            format!("{prefix} has host bits: did you mean {}?", prefix.trunc())
        } else if prefix.prefix_len() == 0 {
            "traffic cannot be expected on a default route: name its destination".into()
        } else if ![ceiling_pps, ceiling_bps].iter().all(|it| (1..=HIGHEST_CEILING).contains(it)) {
            "each ceiling must be from 1 to 1e15".into()
        } else if !(1..=LONGEST_S).contains(for_s) {
            "traffic can be expected for a second at least, and for 366 days at most".into()
        } else if by.as_ref().is_some_and(|by| !is_one_line(by, MAX_NAME_CHARS)) {
            format!("by must be one line of 1 to {MAX_NAME_CHARS} characters")
        } else if note.as_ref().is_some_and(|note| !note.is_empty() && !is_one_line(note, MAX_NOTE_CHARS)) {
            format!("note must be one line of at most {MAX_NOTE_CHARS} characters")
        } else {
            return Ok(());
        })
    }

    pub fn given(&self, by: String, now: UnixMs) -> Expectation {
        let &Self { prefix, traffic, ceiling_pps, ceiling_bps, for_s, ref note, .. } = self;
        let (expires_ms, note) =
            (UnixMs(now.0 + 1000 * u64::from(for_s)), note.clone().filter(|it| !it.is_empty()));
        Expectation { prefix, traffic, ceiling_pps, ceiling_bps, given_ms: now, expires_ms, by, note }
    }
}

//! Identities. They outlast configuration changes, so no format holds an index into a configuration.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use utoipa::ToSchema;

pub const MAX_NAME_LEN: usize = 48;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "{0:?} is not a valid name: use 1 to {MAX_NAME_LEN} ASCII letters, digits, '-', '_' or '.', \
     starting and ending with a letter or digit"
)]
pub struct BadName(String);

/// Names go into URLs, file names, cursors and metric labels, so they hold nothing that needs escaping.
fn checked(text: SmolStr) -> Result<SmolStr, BadName> {
    let valid = text.len() <= MAX_NAME_LEN
        && text.starts_with(|c: char| c.is_ascii_alphanumeric())
        && text.ends_with(|c: char| c.is_ascii_alphanumeric())
        && text.bytes().all(|b| b.is_ascii_alphanumeric() || b"-_.".contains(&b));
    if valid { Ok(text) } else { Err(BadName(text.chars().take(2 * MAX_NAME_LEN).collect())) }
}

macro_rules! name {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema)]
        #[serde(try_from = "SmolStr")]
        #[schema(value_type = String)]
        pub struct $name(SmolStr);

        impl $name {
            pub fn as_str(&self) -> &str {
                &self.0
            }
        }

        impl TryFrom<SmolStr> for $name {
            type Error = BadName;

            fn try_from(text: SmolStr) -> Result<Self, BadName> {
                checked(text).map(Self)
            }
        }

        impl FromStr for $name {
            type Err = BadName;

            fn from_str(text: &str) -> Result<Self, BadName> {
                SmolStr::new(text).try_into()
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(&self.0)
            }
        }
    };
}

name! {
    /// Tells one deployment from another.
    ClusterName
}
name! {
    /// What a verdict is about.
    RegionName
}
name! {
    /// Unique in the whole cluster, not only in its region.
    CellName
}
name! {
    /// One server process.
    ServerName
}
name! {
    /// A cluster that decides some regions by itself. Hubs show all zones together.
    ZoneName
}

const MAX_LABEL_LEN: usize = 128;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} cannot be a name: use one line of 1 to {MAX_LABEL_LEN} bytes, with no control character")]
pub struct BadLabel(String);

/// A router's or a customer's name is free text, but it goes to terminals and logs.
pub fn check_label(text: &str) -> Result<(), BadLabel> {
    let is_valid = (1..=MAX_LABEL_LEN).contains(&text.len()) && !text.contains(char::is_control);
    if is_valid { Ok(()) } else { Err(BadLabel(text.chars().take(MAX_LABEL_LEN).collect())) }
}

/// Names for a message to a person, separated by commas.
pub fn list(names: impl IntoIterator<Item: fmt::Display>) -> String {
    names.into_iter().map(|name| name.to_string()).collect::<Vec<_>>().join(", ")
}

/// A vantage's number, unique in the cluster.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
pub struct VantageId(pub u32);

impl fmt::Display for VantageId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
